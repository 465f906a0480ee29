package io.weft.testing.formats;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.weft.core.view.Upgrade;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Unsent;
import io.weft.protocol.wire.Wire;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every type that is sent or stored by its declaration. To be read, a type must be named by a class literal, be a
 * request's reply, or be part of one that is.
 */
public final class WireTypes {
    public static final List<Class<?>> ALL = find();

    private WireTypes() {}

    /** All that decides a type's bytes, and the names that say what they mean. */
    static String form(Class<?> type) {
        String name = type.getName().substring(type.getName().lastIndexOf('.') + 1);
        if (type.isEnum()) {
            return name + " = " + join(Arrays.stream(type.getEnumConstants()).map(String::valueOf), ", ");
        }
        if (!type.isRecord()) {
            Stream<String> members = Stream.of(type.getPermittedSubclasses()).map(Class::getSimpleName);
            return name + " = " + join(members.sorted(), " | ");
        }
        return (type.isAnnotationPresent(Sized.class) ? name + " sized" : name) + "("
                + join(
                        Stream.of(type.getRecordComponents())
                                .filter(part -> !part.isAnnotationPresent(Unsent.class))
                                .map(WireTypes::form),
                        ", ")
                + ")"
                + join(replies(type).map(reply -> " -> " + name(reply)), "")
                + (type.isAnnotationPresent(Tag.class) ? " #%08X".formatted(Wire.tag(type)) : "");
    }

    private static String form(RecordComponent component) {
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return (component.isAnnotationPresent(Added.class) ? "+" : "")
                + name(component.getGenericType())
                + (nullable ? "? " : " ")
                + component.getName();
    }

    private static String name(Type type) {
        return type.getTypeName().replaceAll("\\w+\\.", "").replace("ByteBuf", "byte[]");
    }

    private static String join(Stream<String> parts, String between) {
        return parts.collect(Collectors.joining(between));
    }

    private static List<Class<?>> find() {
        Set<Class<?>> found = new TreeSet<>(Comparator.comparing(Class::getName));
        add(FrameType.class, found);
        add(Entry.class, found);
        add(Epoch.class, found);
        // Only release 0.3 reads it.
        add(Upgrade.Ended.class, found);
        for (JavaClass user : new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.weft.protocol", "io.weft.client", "io.weft.core", "io.weft.node")) {
            user.getReferencedClassObjects().stream()
                    .map(literal -> literal.getValue().reflect())
                    .filter(type -> type.isRecord() || type.isSealed())
                    .forEach(type -> add(type, found));
        }
        return List.copyOf(found);
    }

    private static void add(Type type, Set<Class<?>> found) {
        if (type instanceof ParameterizedType list) {
            add(list.getActualTypeArguments()[0], found);
        } else if (type instanceof Class<?> plain && isDeclared(plain) && found.add(plain)) {
            if (plain.isRecord()) {
                Stream.of(plain.getRecordComponents()).forEach(part -> add(part.getGenericType(), found));
                replies(plain).forEach(reply -> add(reply, found));
            } else if (!plain.isEnum()) {
                Stream.of(plain.getPermittedSubclasses()).forEach(member -> add(member, found));
            }
        }
    }

    private static boolean isDeclared(Class<?> type) {
        return type.getName().startsWith("io.weft.") && type != io.weft.core.epoch.Epoch.class;
    }

    private static Stream<Type> replies(Class<?> type) {
        return Stream.of(type.getGenericInterfaces())
                .filter(ParameterizedType.class::isInstance)
                .map(ParameterizedType.class::cast)
                .filter(face -> Request.class.isAssignableFrom((Class<?>) face.getRawType()))
                .map(face -> face.getActualTypeArguments()[0]);
    }
}
