package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.cli.local.LocalStandby;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two secure clusters of real processes, each with its own CA. */
@Timeout(400)
class StandbyCommandsTest {
    @Test
    void aPublisherGoesOnThroughASwitchAndAPromotionKeepsItsMessages(@TempDir Path folder) throws Exception {
        try (LocalCluster east = LocalCluster.temporary(folder, small().secure(true));
                LocalCluster west = LocalCluster.temporary(folder, LocalStandby.follow(east, small()))) {
            Path token = east.folder().resolve("admin.token");
            Path both = Files.writeString(
                    folder.resolve("both.pem"),
                    Files.readString(east.folder().resolve("ca.pem"))
                            + Files.readString(west.folder().resolve("ca.pem")));
            String secure = "--tls-ca " + both + " --token-file " + token;
            Cli atEast = Cli.at(east.servers());
            Cli atWest = Cli.at(west.servers());
            assertThat(atWest.feed("x\n", "publish --topic orders", secure)
                            .expect(1)
                            .err())
                    .contains("only serves readers", east.node(1).address());
            assertThat(atWest.run("admin switch", secure).expect(1).err()).contains("set follow.token.file");
            assertThat(LocalStandby.prepareSwitch(east, west)).isTrue();
            east.down();
            east.up();

            int count = 0;
            try (Weft weft = Weft.builder(east.servers())
                            .token(both, Files.readString(token).strip())
                            .connect();
                    Publisher publisher = weft.publisher().open()) {
                Process switching = atWest.start("admin switch", secure);
                for (int after = 0; after < 200; after += switching.isAlive() ? 0 : 1) {
                    assertThat(publisher
                                    .publish("orders", String.valueOf(count).getBytes(UTF_8))
                                    .join())
                            .isEqualTo(count++);
                }
                assertThat(Cli.finish(switching).expect(0).err()).contains("is the primary now");
            }
            assertThat(atWest.run(
                                    "read --tls-ca",
                                    both,
                                    "--token-file",
                                    east.folder().resolve("follow.token"))
                            .expect(1)
                            .err())
                    .contains("may read no topic");
            List<String> values =
                    IntStream.range(0, count).mapToObj(String::valueOf).toList();
            assertThat(atWest.run("status --json", secure).expect(0).out())
                    .contains("\"standby\":{\"role\":\"primary\"");
            assertThat(atEast.run("read --from 0 --count", count, "--follow", secure)
                            .expect(0)
                            .lines())
                    .isEqualTo(values);

            for (LocalNode node : west.nodes()) {
                node.kill();
            }
            assertThat(atEast.run("admin promote", secure).expect(0).out()).contains("every position below " + count);
            assertThat(atEast.run("status", secure).expect(0).out()).contains("It is a standby");
            atEast.run("admin promote --accept-data-loss", secure).expect(0);
            atEast.feed(count + "\n", "publish --topic orders", secure).expect(0);
            assertThat(atEast.run("read --from 0", secure).expect(0).lines())
                    .startsWith(values.toArray(String[]::new))
                    .hasSize(count + 1);
            atEast.run("admin detach", secure).expect(0);
            assertThat(atEast.run("status --json", secure).expect(0).out()).contains("\"standby\":null");
        }
    }

    @Test
    void anOldPrimarySavesItsTailFailsBackAndIsSwitchedBack(@TempDir Path folder) throws Exception {
        try (LocalCluster east = LocalCluster.temporary(folder, small().secure(true));
                LocalCluster west = LocalCluster.temporary(folder, LocalStandby.follow(east, small()))) {
            Path both = Files.writeString(
                    folder.resolve("both.pem"),
                    Files.readString(east.folder().resolve("ca.pem"))
                            + Files.readString(west.folder().resolve("ca.pem")));
            String secure =
                    "--tls-ca " + both + " --token-file " + east.folder().resolve("admin.token");
            Cli atEast = Cli.at(east.servers());
            Cli atWest = Cli.at(west.servers());
            LocalStandby.prepareSwitch(east, west);
            atEast.feed("shared\n", "publish --topic orders", secure).expect(0);
            atWest.run("read --from 0 --count 1 --follow", secure).expect(0);
            west.down();
            atEast.feed("lost\n", "publish --topic orders", secure).expect(0);
            east.down();
            west.up();
            atWest.run("admin promote --accept-data-loss", secure).expect(0);
            atWest.feed("new\n", "publish --topic orders", secure).expect(0);
            east.up();

            assertThat(atEast.run("admin failback", secure).expect(0).out()).contains("below position 1.", "ends at 2");
            assertThat(atEast.run("admin failback --tail", both, secure)
                            .expect(2)
                            .err())
                    .contains("never overwritten");
            Path tail = folder.resolve("tail.jsonl");
            assertThat(atEast.run("admin failback --tail", tail, secure)
                            .expect(0)
                            .out())
                    .contains("Saved 1 messages");
            assertThat(Files.readAllLines(tail))
                    .singleElement()
                    .asString()
                    .contains("\"position\":1,", "\"value\":\"lost\"");
            assertThat(east.nodes()).noneMatch(LocalNode::isRunning);
            east.up();
            atEast.run("admin switch", secure).expect(0);
            west.down();
            atEast.feed("back\n", "publish --topic orders", secure).expect(0);

            assertThat(atEast.run("read --from 0", secure).expect(0).lines()).containsExactly("shared", "new", "back");
        }
    }

    private static Layout small() {
        return new Layout().nodes(3).faults(1);
    }
}
