package io.weft.testing.topic;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredArchive;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One node still runs release 0.4, whose rules the root must follow. */
class TopicsInAnUpgradeTest {
    private final SimCluster cluster = new StoredArchive("e084fb6b", StoredArchive.Kind.BROKERS).load();
    private final KeptLog log;

    TopicsInAnUpgradeTest() throws IOException {
        cluster.machine(3).speakRelease(4);
        log = new KeptLog(cluster);
    }

    @Test
    void aSizedTopicKeepsTheAgeThatItsMessagesHad() {
        cluster.await(log.weft.admin().changeSettings(Map.of("retention.time", "40s")));
        log.create("own-sized", Map.of("retention.bytes", "1GB"));
        log.publish("own-sized", 10);
        log.world.run(ofSeconds(25));

        endUpgrade();

        assertThat(log.read("own-sized")).hasSize(10);
        log.world.run(ofSeconds(20));
        assertThat(log.read("own-sized")).isEmpty();
    }

    @Test
    void onlyChangesThatThoseRulesGetWrongWaitForItsEnd() {
        Map<String, String> unlimited = Map.of("retention.bytes", "unlimited");
        log.create("own-sized", Map.of("retention.bytes", "1GB"));
        log.create("own-kept", KeptLog.FOR_EVER);
        log.create("own-plain", Map.of());
        log.publish("own-sized", 10);
        log.trimAll();

        log.set("own-sized", Map.of("retention.bytes", "1MB"));
        assertThat(cluster.await(log.weft.admin().deleteEmptyTopics(List.of("own-plain"))))
                .containsExactly("own-plain");
        assertThatThrownBy(() -> log.set("own-sized", unlimited)).hasMessageContaining("upgrade");
        assertThatThrownBy(() -> cluster.await(log.weft.admin().deleteEmptyTopics(List.of("own-kept"))))
                .hasMessageContaining("upgrade");

        endUpgrade();
        log.world.run(ofSeconds(3));
        log.set("own-sized", unlimited);
        assertThat(cluster.await(log.weft.admin().deleteEmptyTopics(List.of("own-kept", "own-sized"))))
                .containsExactly("own-kept");
        assertThat(log.read("own-sized")).hasSize(10);
    }

    private void endUpgrade() {
        cluster.machine(3).kill();
        cluster.machine(3).speakRelease(5);
        cluster.start(3);
        cluster.awaitHealthy();
    }
}
