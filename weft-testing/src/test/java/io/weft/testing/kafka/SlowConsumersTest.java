package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Connection;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Consumers on thin links share a listener's memory for responses with quick ones. */
class SlowConsumersTest {
    private static final int VALUE_BYTES = 1000;
    private static final int RECORDS = 400;

    private final SimCluster cluster = new SimCluster(1, 1);

    @Test
    void onceHalfIsSpentOnlyThoseThatReadQuicklyGetLargeResponses() {
        cluster.start();
        cluster.await(cluster.client("operator").admin().topics().create("single", 1, Map.of()));
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        IntStream.range(0, RECORDS).forEach(i -> cluster.await(publisher.publish("single", new byte[VALUE_BYTES])));
        SimFetching listener = new SimFetching(cluster, 1);
        Connection consumer = listener.connect();
        assertThat(fetch(consumer)).isGreaterThan(RECORDS / 2);

        listener.leaveUnsent(0.6);
        assertThat(fetch(consumer)).isBetween(50, 66);
        for (int round = 0; round < 4; round++) {
            consumer.onSent(fetch(consumer) * VALUE_BYTES, ofMillis(10));
        }
        assertThat(fetch(consumer)).isGreaterThan(RECORDS / 2);

        consumer.onSent(RECORDS * VALUE_BYTES, ofSeconds(5));
        assertThat(fetch(consumer)).isBetween(50, 66);
    }

    private int fetch(Connection consumer) {
        return cluster.await(consumer.fetch(Map.of(new TopicPartition("single", 0), 0L), 1 << 20, 500))
                .get(0)
                .records()
                .size();
    }
}
