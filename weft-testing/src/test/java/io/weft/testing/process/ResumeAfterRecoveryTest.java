package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** `weft publish --resume` under a name that has had a message given up. */
@Isolated
class ResumeAfterRecoveryTest {
    private static final String RESUME = "publish --name loader --resume";

    @TempDir
    private Path folder;

    @Test
    void itPublishesAgainFromTheFirstLineThatWasGivenUp() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(1).faults(0))) {
            Cli weft = Cli.at(cluster.servers());
            LocalNode node = cluster.node(1);
            String input = "";
            // Each process writes to segments of its own.
            for (String line : new String[] {"first", "given-up", "third", "fourth"}) {
                input += line + "\n";
                cluster.up();
                weft.feed(input, RESUME).expect(0);
                node.kill();
            }
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.filter(path -> path.toString().endsWith(".segment"))
                        .toList()) {
                    if (Files.readString(file, ISO_8859_1).contains("given-up")) {
                        Files.delete(file);
                    }
                }
            }
            node.start();
            for (int tries = 0; !weft.run("status").out().contains("lost all their copies"); tries++) {
                assertThat(tries).isLessThan(60);
            }

            assertThat(weft.run("admin recover --accept-data-loss").expect(0).out())
                    .contains("name \"loader\" goes back to a count of 1");

            assertThat(weft.feed(input, RESUME).expect(1).err()).contains("a recovery has set the name back");
            weft.feed(input, RESUME + " --trust-input").expect(0);
            assertThat(weft.run("read").expect(0).lines())
                    .containsExactly("first", "third", "fourth", "given-up", "third", "fourth");
        }
    }
}
