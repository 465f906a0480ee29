package io.weft.protocol.wire;

import static io.weft.protocol.wire.MalformedException.require;
import static io.weft.protocol.wire.Wire.readLength;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.weft.protocol.wire.Wire.Codec;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the codec of a type, as {@link Wire} describes. */
final class Codecs {
    private static final Codec BYTES = codec(Wire::writeBytes, Wire::readBytes);
    private static final Codec INT = Codecs.<Integer>codec(ByteBuf::writeInt, ByteBuf::readInt);
    private static final Codec LONG = Codecs.<Long>codec(ByteBuf::writeLong, ByteBuf::readLong);
    private static final Map<Type, Codec> SIMPLE = Map.ofEntries(
            Map.entry(boolean.class, Codecs.<Boolean>codec(ByteBuf::writeBoolean, ByteBuf::readBoolean)),
            Map.entry(double.class, Codecs.<Double>codec(ByteBuf::writeDouble, ByteBuf::readDouble)),
            Map.entry(int.class, INT),
            Map.entry(Integer.class, INT),
            Map.entry(long.class, LONG),
            Map.entry(Long.class, LONG),
            Map.entry(byte[].class, BYTES),
            Map.entry(ByteBuf.class, codec(Codecs::writeView, in -> in.readSlice(readLength(in, 1)))),
            Map.entry(int[].class, codec(Codecs::writeInts, Codecs::readInts)),
            Map.entry(long[].class, codec(Codecs::writeLongs, Codecs::readLongs)),
            Map.entry(String.class, codec(Wire::writeString, Wire::readString)));

    /** A record has one codec wherever it is nested, since making one and running it cold takes milliseconds. */
    private static final ClassValue<Codec> RECORDS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            return Handwritten.class.isAssignableFrom(type) ? handwritten(type) : declared(type);
        }
    };

    private Codecs() {}

    static Codec of(Type type) {
        Codec simple = SIMPLE.get(type);
        if (simple != null) {
            return simple;
        }
        if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
            return list(nested(generic.getActualTypeArguments()[0]));
        }
        if (type instanceof Class<?> plain && plain.isEnum()) {
            return enumeration(plain.getEnumConstants());
        }
        if (type instanceof Class<?> plain && (plain.isRecord() || Handwritten.class.isAssignableFrom(plain))) {
            return RECORDS.get(plain);
        }
        if (type instanceof Class<?> plain && plain.isSealed()) {
            return sealed(plain);
        }
        throw new IllegalArgumentException("no wire form for " + type);
    }

    /** For a type that other bytes may follow. */
    private static Codec nested(Type type) {
        if (type instanceof Class<?> plain && endsWithItsBuffer(plain)) {
            throw new IllegalArgumentException(type + " has added components and no length, so it cannot be nested");
        }
        return of(type);
    }

    private static boolean endsWithItsBuffer(Class<?> type) {
        if (type.isRecord()) {
            return !type.isAnnotationPresent(Sized.class)
                    && Arrays.stream(type.getRecordComponents())
                            .anyMatch(part -> part.isAnnotationPresent(Added.class));
        }
        return type.isSealed() && Arrays.stream(type.getPermittedSubclasses()).anyMatch(Codecs::endsWithItsBuffer);
    }

    private static Codec declared(Class<?> type) {
        Codec components = new RecordCodec(type);
        if (!type.isAnnotationPresent(Sized.class)) {
            return components;
        }
        return codec(
                (out, value) -> {
                    int start = out.writeInt(0).writerIndex();
                    components.write(out, value);
                    out.setInt(start - Integer.BYTES, out.writerIndex() - start);
                },
                in -> components.read(in.readSlice(readLength(in, 1))));
    }

    private static Codec handwritten(Class<?> type) {
        Function<ByteBuf, Object> reader;
        try {
            Field field = type.getDeclaredField("READER");
            field.setAccessible(true);
            reader = ((Handwritten.Reader<?>) field.get(null))::read;
        } catch (NoSuchFieldException e) {
            reader = declared(type)::read;
        } catch (IllegalAccessException e) {
            throw new IllegalArgumentException(e);
        }
        return codec((out, value) -> ((Handwritten) value).write(out), reader);
    }

    private static Codec enumeration(Object[] constants) {
        return Codecs.<Enum<?>>codec((out, value) -> out.writeByte(value.ordinal()), in -> {
            int ordinal = in.readUnsignedByte();
            require(ordinal < constants.length, "unknown enum constant");
            return (Enum<?>) constants[ordinal];
        });
    }

    private static Codec list(Codec element) {
        return Codecs.<List<?>>codec(
                (out, values) -> {
                    out.writeInt(values.size());
                    for (Object value : values) {
                        element.write(out, value);
                    }
                },
                in -> {
                    List<Object> values = new ArrayList<>();
                    for (int left = readLength(in, 1); left > 0; left--) {
                        values.add(element.read(in));
                    }
                    return Collections.unmodifiableList(values);
                });
    }

    private static Codec sealed(Class<?> type) {
        IntObjectMap<Codec> byTag = new IntObjectHashMap<>();
        for (Class<?> member : type.getPermittedSubclasses()) {
            if (byTag.put(Wire.tag(member), RECORDS.get(member)) != null) {
                throw new IllegalArgumentException("two members of " + type + " share a tag");
            }
        }
        return codec(
                (out, value) -> {
                    int tag = Wire.tag(value.getClass());
                    Objects.requireNonNull(byTag.get(tag)).write(out.writeInt(tag), value);
                },
                in -> {
                    Codec member = byTag.get(in.readInt());
                    if (member == null) {
                        throw new MalformedException("unknown kind of " + type.getSimpleName());
                    }
                    return member.read(in);
                });
    }

    private static void writeView(ByteBuf out, ByteBuf bytes) {
        out.writeInt(bytes.readableBytes()).writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
    }

    private static void writeInts(ByteBuf out, int[] values) {
        out.writeInt(values.length);
        for (int value : values) {
            out.writeInt(value);
        }
    }

    private static int[] readInts(ByteBuf in) {
        int[] values = new int[readLength(in, Integer.BYTES)];
        Arrays.setAll(values, i -> in.readInt());
        return values;
    }

    private static void writeLongs(ByteBuf out, long[] values) {
        out.writeInt(values.length);
        for (long value : values) {
            out.writeLong(value);
        }
    }

    private static long[] readLongs(ByteBuf in) {
        long[] values = new long[readLength(in, Long.BYTES)];
        Arrays.setAll(values, i -> in.readLong());
        return values;
    }

    private static <T> Codec codec(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
        return new Codec() {
            @Override
            @SuppressWarnings("unchecked")
            public void write(ByteBuf out, Object value) {
                writer.accept(out, (T) value);
            }

            @Override
            public Object read(ByteBuf in) {
                return reader.apply(in);
            }
        };
    }

    private record Component(
            Method accessor, Codec codec, boolean nullable, boolean added, boolean unsent, boolean omitted) {}

    private static final class RecordCodec implements Codec {
        /** What an absent component is read from. */
        private static final byte[] ZEROS = new byte[Long.BYTES];

        private final List<Component> components = new ArrayList<>();
        private final Constructor<?> constructor;

        RecordCodec(Class<?> type) {
            RecordComponent[] declared = type.getRecordComponents();
            for (RecordComponent component : declared) {
                Method accessor = component.getAccessor();
                accessor.setAccessible(true);
                boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
                boolean added = component.isAnnotationPresent(Added.class);
                if (!added && components.stream().anyMatch(Component::added)) {
                    throw new IllegalArgumentException("the added components of " + type + " must come last");
                }
                components.add(new Component(
                        accessor,
                        nested(component.getGenericType()),
                        nullable,
                        added,
                        component.isAnnotationPresent(Unsent.class),
                        component.isAnnotationPresent(Omitted.class)));
            }
            try {
                constructor = type.getDeclaredConstructor(
                        Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
            } catch (NoSuchMethodException e) {
                throw new IllegalArgumentException(e);
            }
            constructor.setAccessible(true);
        }

        @Override
        public void write(ByteBuf out, Object record) {
            int end = out.writerIndex();
            for (Component component : components) {
                if (component.unsent) {
                    continue;
                }
                Object value;
                try {
                    value = component.accessor.invoke(record);
                } catch (ReflectiveOperationException e) {
                    throw new IllegalStateException(e);
                }
                if (component.nullable) {
                    out.writeBoolean(value != null);
                }
                if (value != null || !component.nullable) {
                    component.codec.write(out, Objects.requireNonNull(value));
                }
                end = value == null && component.omitted ? end : out.writerIndex();
            }
            out.writerIndex(end);
        }

        @Override
        public Object read(ByteBuf in) {
            Object[] values = new Object[components.size()];
            for (int i = 0; i < values.length; i++) {
                Component component = components.get(i);
                ByteBuf source =
                        component.unsent || (component.added && !in.isReadable()) ? Unpooled.wrappedBuffer(ZEROS) : in;
                if (!component.nullable || source.readBoolean()) {
                    values[i] = component.codec.read(source);
                }
            }
            try {
                return constructor.newInstance(values);
            } catch (ReflectiveOperationException e) {
                String name = constructor.getDeclaringClass().getSimpleName();
                throw new MalformedException("invalid " + name + ": " + e.getCause(), e);
            }
        }
    }
}
