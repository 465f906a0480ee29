package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Reader;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does about a group that is stuck, against a real node. */
class GroupCommandsTest {
    @TempDir
    private Path folder;

    private LocalCluster cluster;
    private Cli weft;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
        weft = Cli.at(cluster.node(1).address());
        weft.feed("a\nb\nc\n", "publish").expect(0);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void oneMessageIsSkipped() throws IOException {
        weft.run("groups reset g --to start").expect(0);
        assertThat(weft.run("groups skip g 3").expect(1).err()).contains("no message at 3");
        weft.run("groups skip g x").expect(2);

        weft.run("groups skip g 1").expect(0);

        assertThat(weft.run("groups describe g --json").expect(0).out())
                .containsPattern("\"behind_ms\":[1-9][0-9]*,\"oldest_unread\":0,")
                .contains("\"skipped\":[1]");
        assertThat(weft.run("read --group g").expect(0).lines()).containsExactly("a", "c");
        assertThat(weft.run("groups describe g --json").expect(0).out()).contains("\"behind_ms\":0,");
        assertThat(weft.run("status --json").expect(0).out()).contains("\"groups_behind\":[]");
        assertThat(weft.run("groups skip g 0").expect(1).err()).contains("committed past 0");
    }

    @Test
    void aMemberIsFoundByItsNameAndEvicted() throws IOException {
        try (Weft client = cluster.connect();
                Reader hung = client.reader().group("g").memberName("worker-é").open()) {
            assertThat(hung.isActive()).isTrue();
            assertThat(weft.run("groups describe g --json").expect(0).out())
                    .containsPattern("\"name\":\"worker-é\",\"host\":\"127.0.0.1\",\"last_poll_ms\":[0-9]+");
            assertThat(weft.run("groups evict g nobody").expect(1).err()).contains("no such member");

            long id = client.groups().describe("g").members().get(0).id();
            weft.run("groups evict g", Long.toHexString(id)).expect(0);

            assertThat(weft.run("read --group g").expect(0).lines()).containsExactly("a", "b", "c");
        }
        try (Weft client = cluster.connect();
                Reader unnamed = client.reader().group("g").open()) {
            assertThat(unnamed.isActive()).isTrue();
            weft.run("groups evict g pid-" + ProcessHandle.current().pid()).expect(0);
            assertThat(client.groups().describe("g").members()).isEmpty();
        }
    }
}
