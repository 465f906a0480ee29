package io.weft.testing.fuzz;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Something that takes any bytes, and throws only if it has found a bug. */
public interface Target {
    void run(byte[] input) throws IOException;

    /** Stops what it has started. */
    default void close() throws IOException {}

    /** Inputs that get deep, to start from. Random bytes do, for a target that makes choices with them. */
    default List<byte[]> seeds() {
        return IntStream.range(0, 10)
                .mapToObj(seed -> {
                    byte[] bytes = new byte[600];
                    new Random(seed).nextBytes(bytes);
                    return bytes;
                })
                .toList();
    }
}
