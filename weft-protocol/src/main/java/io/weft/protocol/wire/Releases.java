package io.weft.protocol.wire;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds which release a reader needs for a value, from the {@link Since} marks of all that is in it. */
public final class Releases {
    private static final ClassValue<Field[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
            Field[] fields = Stream.of(type.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .toArray(Field[]::new);
            Field.setAccessible(fields, true);
            return fields;
        }
    };

    private Releases() {}

    /** 0 if nothing in it is marked. An added component counts only where it is not zero. */
    public static int neededFor(@Nullable Object value) {
        try {
            if (value instanceof List<?> list) {
                return list.stream().mapToInt(Releases::neededFor).max().orElse(0);
            } else if (value instanceof Enum<?> constant) {
                return markOf(constant.getDeclaringClass().getDeclaredField(constant.name()));
            } else if (value instanceof Record) {
                int release = markOf(value.getClass());
                for (Field component : COMPONENTS.get(value.getClass())) {
                    Object part = component.get(value);
                    release = Math.max(release, Math.max(isZero(part) ? 0 : markOf(component), neededFor(part)));
                }
                return release;
            }
            return 0;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static int markOf(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null ? 0 : since.value();
    }

    private static boolean isZero(@Nullable Object part) {
        return part == null
                || List.of(false, "", List.of()).contains(part)
                || (part instanceof Number number && number.doubleValue() == 0)
                || (part instanceof Enum<?> constant && constant.ordinal() == 0)
                || (part.getClass().isArray() && Array.getLength(part) == 0);
    }
}
