package io.weft.testing.topic;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log's {@code retention.time} also bounds the topics that have only a {@code retention.bytes}. */
class InheritedRetentionTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));

    @ParameterizedTest
    @ValueSource(strings = {"1GB", "unlimited"})
    void theirMessagesAgeOnlyWhileItIsSet(String size) {
        log.create("audit", Map.of("retention.time", "365d"));
        log.create("sized", Map.of("retention.bytes", size));
        log.publish("sized", 10);
        log.trimAll();

        for (int seconds : new int[] {3, 15}) {
            setLogRetention("unlimited");
            log.world.run(ofSeconds(25));
            setLogRetention("20s");
            log.world.run(ofSeconds(seconds));
            assertThat(log.read("sized")).hasSize(10);
        }

        log.world.run(ofSeconds(10));
        assertThat(log.read("sized")).isEmpty();
    }

    private void setLogRetention(String time) {
        log.cluster.await(log.weft.admin().changeSettings(Map.of("retention.time", time)));
    }
}
