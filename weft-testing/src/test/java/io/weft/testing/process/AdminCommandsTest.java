package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** {@code weft admin} against three real nodes. */
@Isolated
class AdminCommandsTest {
    private static final String LINES = "a\nb\nc\n";

    @TempDir
    private Path folder;

    private LocalCluster cluster;
    private Cli weft;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
        weft = Cli.at(cluster.node(2).address());
        weft.feed(LINES, "publish").expect(0);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void shardsAreRecutAndMovedAndTheLogIsTrimmed() throws IOException {
        weft.run("admin reshard 9").expect(0);
        weft.run("admin move 4 1").expect(0);
        assertThat(cluster.status().shards()).hasSize(9).anyMatch(shard -> shard.id() == 4 && shard.node() == 1);
        assertThat(weft.run("admin move 4 7").expect(1).err()).contains("node 7 cannot take a shard");

        weft.feed(LINES, "publish").expect(0);
        assertThat(weft.run("admin trim 2").expect(0).lines()).containsExactly("2");
        assertThat(weft.run("read").expect(0).out()).isEqualTo("c\n" + LINES);
    }

    @Test
    void aTrimNamesTheGroupsThatLoseUnreadMessagesAndIsLogged() throws IOException {
        weft.run("read --group slow --count 1").expect(0);
        weft.run("read --group done").expect(0);
        try (Weft client = cluster.connect()) {
            client.groups()
                    .commitOffsets("kafka", 1, Map.of("#idle", new Offset(0, ""), "default/0", new Offset(2, "")));
            client.groups().commitOffsets("elsewhere", 1, Map.of("#idle", new Offset(0, ""), "t/0", new Offset(2, "")));
            client.groups().commitOffsets("counters", 1, Map.of("any", new Offset(0, "")));
        }
        assertThat(weft.run("admin trim 3 --dry-run").expect(0).err())
                .contains("slow is at 1, and would lose 2 unread", "kafka would lose 1 unread")
                .doesNotContain("done", "elsewhere", "counters");
        assertThat(cluster.status().start()).isZero();

        assertThat(weft.run("admin trim 2").expect(0).err())
                .contains("slow is at 1, and loses 1 unread")
                .doesNotContain("kafka");
        assertThat(logs()).contains("Trimmed 2 messages, up to position 2, because of an admin's request");
    }

    @Test
    void aDryRunDoesNotCountKeptMessagesAsDeleted() throws IOException {
        weft.run("topics set default retention.time=7d").expect(0);

        assertThat(weft.run("admin trim 3 --dry-run").expect(0).err()).contains("would delete up to 3", "keep theirs");
    }

    @Test
    void clusterUpSaysThatFilesDoNotChangeTheClustersSettings() throws IOException {
        assertThat(weft.run("cluster up --set retention.time=30d --dir", cluster.folder())
                        .expect(0)
                        .err())
                .contains("retention.time stays unlimited", "weft admin settings retention.time=30d");
    }

    @Test
    void aResetGroupsFirstReaderIsNotToldOfEarlierReads() throws IOException {
        weft.run("groups reset fresh --to start").expect(0);

        assertThat(weft.run("read --group fresh --topic default").expect(0).err())
                .doesNotContain("last read");
    }

    @Test
    void retentionIsChangedLiveAndShown() throws Exception {
        assertThat(weft.run("status").expect(0).out()).contains("retention.time=unlimited");
        assertThat(weft.run("admin settings retention.time=1").expect(2).err()).contains("expected a duration");
        assertThat(weft.run("admin settings retention.time=1s").expect(0).out())
                .containsPattern("retention.time +1s +admin");
        assertThat(weft.run("status --json").expect(0).out()).contains("\"retention.time\":\"1s\"", "\"root_leader\":");
        for (int tries = 0; tries < 300 && !logs().contains("Trimmed"); tries++) {
            Thread.sleep(100);
        }
        assertThat(logs()).contains("Trimmed 3 messages, up to position 3, because of retention.time, which is 1s");
    }

    @Test
    void statusWithoutALeaderShowsNothingUnknownAsGood() throws IOException {
        cluster.node(1).kill();
        cluster.node(3).kill();

        assertThat(weft.run("status --json").expect(1).out())
                .contains("\"under_replicated_segments\":-1", "\"unfit_brokers\":null", "\"retention_behind\":null")
                .containsPattern("\"absent_voters\":\\[1,(2,)?3]");
    }

    @Test
    void aTopicCanBeDeletedOnceItHoldsNoMessages() throws IOException {
        weft.feed(LINES, "publish --topic old").expect(0);
        weft.feed(LINES, "publish --topic new").expect(0);
        assertThat(weft.run("topics delete old").expect(1).err()).contains("may still hold messages of old");
        weft.run("admin trim 6").expect(0);
        assertThat(weft.run("topics delete old").expect(0).lines()).containsExactly("old");
        assertThat(weft.run("topics delete old").expect(1).err()).contains("there is no topic old");
        weft.run("topics delete").expect(2);
        assertThat(weft.run("topics delete --empty").expect(0).lines()).hasSize(1);
        assertThat(weft.run("topics").expect(0).lines()).containsExactly("new");
    }

    private String logs() throws IOException {
        StringBuilder all = new StringBuilder();
        for (LocalNode node : cluster.nodes()) {
            all.append(Files.readString(node.log()));
        }
        return all.toString();
    }

    @Test
    void aNodeIsReplacedByANewOne() throws Exception {
        String settings =
                weft.run("admin add 127.0.0.1:" + Layout.freePorts(1)).expect(0).out();
        Path file = Files.writeString(folder.resolve("added.conf"), settings);
        Process added = weft.start("node --config", file, "--set", "data.dir=" + folder.resolve("added"));
        try {
            while (added.isAlive() && cluster.status().nodes().size() < 4) {
                Thread.sleep(100);
            }
            weft.run("admin drain 1").expect(0);
            assertThat(weft.run("admin remove 1").expect(1).err()).contains("stop it first");
            cluster.node(1).stop(Duration.ofSeconds(30));
            weft.run("admin remove 1").expect(0);

            assertThat(cluster.status().nodes())
                    .allMatch(Status.Node::voter)
                    .extracting(Status.Node::id)
                    .containsExactly(2, 3, 4);
            assertThat(weft.run("read").expect(0).out()).isEqualTo(LINES);
        } finally {
            added.destroyForcibly().waitFor();
        }
    }

    @Test
    void aColdStartWithoutAVoterGoesOnOnlyAtTheOperatorsRisk() throws Exception {
        String history = weft.run("status").expect(0).out().replaceAll("(?s).*History (\\S+).*", "$1");
        assertThat(weft.run("read --history-id " + history).expect(0).out()).isEqualTo(LINES);
        for (int node = 1; node <= 3; node++) {
            cluster.node(node).kill();
        }
        cluster.node(1).start();
        cluster.node(2).start();
        Cli.Ran refused = weft.run("admin recover");
        for (int tries = 0;
                tries < 30
                        && (refused.status() != 2
                                || refused.err().contains(cluster.node(1).address()));
                tries++) {
            refused = weft.run("admin recover");
        }
        assertThat(refused.expect(2).err()).contains(cluster.node(3).address(), "--accept-data-loss");

        weft.run("admin recover --accept-data-loss").expect(0);

        weft.feed(LINES, "publish").expect(0);
        assertThat(weft.run("read").expect(0).out()).isEqualTo(LINES + LINES);
        assertThat(weft.run("read --history-id " + history).expect(1).err()).contains("replaced or recovered", history);
        assertThat(weft.run("status --json").expect(0).out())
                .contains("\"history\":")
                .doesNotContain(history);
    }
}
