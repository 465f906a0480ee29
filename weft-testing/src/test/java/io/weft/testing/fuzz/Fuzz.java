package io.weft.testing.fuzz;

import io.weft.core.shard.ShardStateTarget;
import io.weft.protocol.net.netty.FramesTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** The fuzz targets, and the entry points that Jazzer looks for. {@code weft-testing/fuzz} runs them. */
public enum Fuzz {
    FRAMES(FramesTarget::new),
    RECORDS(RecordsTarget::new),
    BATCHES(BatchesTarget::new),
    SHARDS(ShardStateTarget::new),
    HTTP(HttpBodyTarget::new),
    FILES(FilesTarget::new),
    REQUESTS(RequestsTarget::new),
    KAFKA(KafkaTarget::new);

    private static Target chosen;

    final Supplier<Target> target;

    Fuzz(Supplier<Target> target) {
        this.target = target;
    }

    /** Takes a target's name, and the folder of its corpus, to which it adds the seeds. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        chosen = valueOf(arguments[0].toUpperCase(Locale.ROOT)).target.get();
        List<byte[]> seeds = chosen.seeds();
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(arguments[1], "seed-" + i), seeds.get(i));
        }
    }

    public static void fuzzerTearDown() throws IOException {
        chosen.close();
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        chosen.run(input);
    }
}
