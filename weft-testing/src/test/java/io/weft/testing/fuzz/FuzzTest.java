package io.weft.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import io.weft.protocol.batch.Batches;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each target on its seeds and on every input that ever found a bug, and each parser on fixed mutations too. */
class FuzzTest {
    private static final Path FINDINGS = Path.of("src/test/resources/fuzz");
    private static final int MUTATIONS = 10_000;
    /** A small compressed batch may rightly expand to the largest, and be copied a few times. */
    private static final long MAX_ALLOCATED_BYTES = 8L * Batches.MAX_BYTES;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @ParameterizedTest
    @EnumSource
    void seedsAndFindingsPass(Fuzz fuzz) throws IOException {
        Target target = fuzz.target.get();
        List<byte[]> inputs = new ArrayList<>(target.seeds());
        try (Stream<Path> files = Files.isDirectory(FINDINGS) ? Files.list(FINDINGS) : Stream.empty()) {
            for (Path file : files.sorted().toList()) {
                if (file.getFileName().toString().startsWith(fuzz.name().toLowerCase(Locale.ROOT) + "-")) {
                    inputs.add(Files.readAllBytes(file));
                }
            }
        }
        try {
            inputs.forEach(input -> assertPasses(target, input));
        } finally {
            target.close();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FRAMES", "RECORDS", "BATCHES", "SHARDS", "HTTP"})
    void mutatedInputTakesLittleMemory(Fuzz fuzz) {
        Target target = fuzz.target.get();
        List<byte[]> seeds = target.seeds();
        Random random = new Random(1);
        for (int i = 0; i < MUTATIONS; i++) {
            byte[] input = mutate(seeds.get(i % seeds.size()), random);
            long before = threads.getCurrentThreadAllocatedBytes();
            assertPasses(target, input);
            assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                    .as(() -> HexFormat.of().formatHex(input))
                    .isLessThan(MAX_ALLOCATED_BYTES);
        }
    }

    private static void assertPasses(Target target, byte[] input) {
        assertThatCode(() -> target.run(input))
                .as(() -> HexFormat.of().formatHex(input))
                .doesNotThrowAnyException();
    }

    private static byte[] mutate(byte[] seed, Random random) {
        byte[] bytes = Arrays.copyOf(seed, random.nextInt(8) == 0 ? 1 + random.nextInt(seed.length) : seed.length);
        int[] values = {0, 1, 0x7f, 0x80, 0xff, random.nextInt()};
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = (byte) values[random.nextInt(values.length)];
        }
        return bytes;
    }
}
