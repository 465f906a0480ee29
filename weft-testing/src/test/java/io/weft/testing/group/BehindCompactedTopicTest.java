package io.weft.testing.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Behind;
import io.weft.client.Groups;
import io.weft.client.Lag;
import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group stands at the start of a compacted topic, whose keys have been replaced since and which the log has trimmed. */
class BehindCompactedTopicTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));

    @Test
    @ExpectedToFail(
            value = "journal/bugs/use-lag-of-compacted-topic-is-called-exact.md",
            withExceptions = AssertionError.class)
    void theLagIsWhatCanBeReadOrABound() {
        fallBehind();
        long unread = log.read("table").size();

        Lag lag = log.lag("g");

        assertThat(lag.messages())
                .as("%s", lag)
                .isBetween(unread, lag.exact() ? unread : log.sent().size());
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/use-dead-reader-of-table-stops-looking-behind.md",
            withExceptions = AssertionError.class)
    void theAgeOutlastsARestart() {
        fallBehind();
        log.cluster.ids().forEach(log.cluster::stop);
        log.cluster.ids().forEach(log.cluster::start);
        log.cluster.awaitHealthy();
        Groups groups = log.weft.groups();

        Behind behind = log.cluster
                .await(groups.describeAsync("g").thenCompose(group -> groups.behindAsync(List.of(group))))
                .get(0)
                .behind()
                .orElseThrow();

        assertThat(behind.age()).as("%s", behind).isGreaterThan(ofSeconds(100));
    }

    private void fallBehind() {
        log.create("table", Map.of("compact", "true"));
        log.cluster.await(log.cluster
                .await(log.weft.reader().topics("table").group("g").from(0).openAsync())
                .closeAsync());
        for (int round = 0; round < 12; round++) {
            log.publish("table", 10);
            log.world.run(ofSeconds(10));
        }
        log.trimAll();
        log.world.run(ofSeconds(20));
    }
}
