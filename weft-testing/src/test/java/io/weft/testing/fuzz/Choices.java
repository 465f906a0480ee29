package io.weft.testing.fuzz;

import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Epoch;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.wire.Wire;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Turns a fuzzer's bytes into values, mostly small ones and those at the edges. Past the end, every byte is 0. */
final class Choices {
    private static final long[] EDGES = {
        -1,
        -2,
        255,
        256,
        1023,
        1024,
        65_536,
        1 << 24,
        1_000_000_000,
        10_000_000_000L,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MAX_VALUE - 1,
        Long.MIN_VALUE
    };
    private static final List<String> TEXTS = List.of("a", "a", "a", "b", "", "*", "é\n\0", "x".repeat(300));

    private final byte[] input;
    private final List<Long> learned = new ArrayList<>(List.of(0L));
    private int next;

    Choices(byte[] input) {
        this.input = input;
    }

    boolean hasMore() {
        return next < input.length;
    }

    /** From 0 to below a bound of at most 65,536. */
    int below(int bound) {
        return (bound > 256 ? nextByte() << 8 | nextByte() : nextByte()) % bound;
    }

    <T> T among(List<T> values) {
        return values.get(below(values.size()));
    }

    /** Makes a number that cannot be guessed, such as an id from a reply, one of the choices. */
    void learn(long number) {
        if (!learned.contains(number)) {
            learned.add(number);
        }
    }

    long number() {
        return switch (below(8)) {
            case 0, 1 -> EDGES[below(EDGES.length)];
            case 2, 3 -> learned.get(learned.size() - 1 - below(Math.min(256, learned.size())));
            case 4 -> below(65_536);
            default -> below(4);
        };
    }

    /** A value of a type that has a wire form. It throws if a record's constructor refuses what was chosen. */
    Object value(Type type) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType list) {
            List<Object> values = new ArrayList<>();
            for (int left = below(3); left > 0; left--) {
                values.add(value(list.getActualTypeArguments()[0]));
            }
            return values;
        }
        Class<?> plain = (Class<?>) type;
        return switch (plain.getSimpleName()) {
            case "boolean" -> below(2) == 1;
            case "int", "Integer" -> (int) number();
            case "long", "Long" -> number();
            case "double" -> (double) number();
            case "String" -> among(TEXTS);
            case "byte[]" -> new byte[below(40)];
            case "ByteBuf" -> Unpooled.wrappedBuffer(among(TEXTS).getBytes(StandardCharsets.UTF_8));
            case "int[]" ->
                IntStream.range(0, below(5)).map(i -> (int) number()).toArray();
            case "long[]" -> longs(among(List.of(0, 1, 4, 256)));
            default -> composite(plain);
        };
    }

    private long[] longs(int count) {
        long[] few = {number(), number()};
        return LongStream.range(0, count).map(i -> few[(int) i % 2]).toArray();
    }

    private Object composite(Class<?> type) throws ReflectiveOperationException {
        if (type.isEnum()) {
            return among(List.of(type.getEnumConstants()));
        }
        if (type == Epoch.class) {
            Class<?> declared = io.weft.testing.formats.Epoch.class;
            return Wire.fromBytes(Wire.toBytes(declared, composite(declared)), type);
        }
        if (!type.isRecord()) {
            return value(among(List.of(type.getPermittedSubclasses())));
        }
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            // A filter's partitions would have to match its topics.
            boolean isPartitions = components[i].getGenericType().getTypeName().contains(Partitions.class.getName());
            values[i] = isPartitions ? List.of() : value(components[i].getGenericType());
        }
        Constructor<?> constructor = type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
    }

    private int nextByte() {
        return hasMore() ? input[next++] & 0xff : 0;
    }
}
