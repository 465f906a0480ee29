package io.weft.testing.process;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The most topics with the longest names, on the smallest node. */
@Timeout(300)
@Isolated
class FullTopicTableTest {
    @Test
    void allRolesOfANodeCanFollowTheTable(@TempDir Path folder) throws IOException {
        int port = Layout.freePorts(2);
        Layout layout = new Layout()
                .nodes(1)
                .faults(0)
                .port(port)
                .set("kafka.port", "" + (port + 1))
                .set("topics.max", "100000")
                .jvmOption(1, "-XX:MaxRAM=1g");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft weft = cluster.connect()) {
            Cli commands = Cli.at(cluster.servers());
            commands.run("topics create kept --set compact=true").expect(0);
            for (int first = 0; first < 99_000; first += 1000) {
                List<String> names = IntStream.range(first, first + 1000)
                        .mapToObj(i -> "t".repeat(240) + i)
                        .toList();
                assertThat(weft.admin().topics().use(names)).succeedsWithin(ofSeconds(120));
            }

            commands.feed("k:old\nk:new\n", "publish --topic kept --key-separator :");
            commands.run("admin trim 2");
            Cli.Ran read = commands.run("read --topic kept --group g");
            commands.run("topics describe kept");
            commands.run("groups list");

            assertThat(Files.readString(cluster.node(1).log()).contains("OutOfMemoryError"))
                    .as("it ran out of memory")
                    .isFalse();
            assertThat(read.out()).contains("new");
        }
    }
}
