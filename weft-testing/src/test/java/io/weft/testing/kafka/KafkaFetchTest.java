package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Connection;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What fetches cost a listener, in the simulator. */
class KafkaFetchTest {
    private static final int RUN = 3000;
    private static final int VALUE_BYTES = 1000;
    private static final int RECORDS = 400;

    @Test
    void aBusyPartitionThatGetsNothingInOneFetchIsNotLookedUpAgain() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.await(cluster.client("operator").admin().topics().create("two", 2, Map.of()));
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        for (int i = 0; i < 4 * RUN; i++) {
            var position = publisher.publish("two", 0, i / RUN % 2, 0, null, List.of(), new byte[1000]);
            if (i % 50 == 49) {
                cluster.await(position);
            }
        }
        cluster.world().network().setDelay(Duration.ofMillis(10));
        Connection consumer = new SimFetching(cluster, 1).connect();
        Map<TopicPartition, Long> offsets =
                new HashMap<>(Map.of(new TopicPartition("two", 0), 0L, new TopicPartition("two", 1), 0L));

        double replayedAtFirst = -1;
        int empty = 0;
        while (offsets.values().stream().anyMatch(offset -> offset < 2 * RUN)) {
            for (Fetched fetched : cluster.await(consumer.fetch(new HashMap<>(offsets), 16 << 20, 500))) {
                empty += fetched.records().isEmpty() && fetched.from() < 2 * RUN ? 1 : 0;
                offsets.merge(fetched.partition(), (long) fetched.records().size(), Long::sum);
            }
            replayedAtFirst = replayedAtFirst < 0 ? cluster.metric("weft.indexer.replayed") : replayedAtFirst;
        }

        assertThat(empty).isPositive();
        assertThat(cluster.metric("weft.indexer.replayed")).isEqualTo(replayedAtFirst);
    }

    /** Consumers on thin links share a listener's memory for responses with quick ones. */
    @Test
    void onceHalfIsSpentOnlyThoseThatReadQuicklyGetLargeResponses() {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.start();
        cluster.await(cluster.client("operator").admin().topics().create("single", 1, Map.of()));
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        IntStream.range(0, RECORDS).forEach(i -> cluster.await(publisher.publish("single", new byte[VALUE_BYTES])));
        SimFetching listener = new SimFetching(cluster, 1);
        Connection consumer = listener.connect();
        int unhindered = fetch(cluster, consumer);
        assertThat(unhindered).isGreaterThan(RECORDS / 2);

        listener.leaveUnsent(0.6);
        assertThat(fetch(cluster, consumer)).isBetween(50, 66);
        for (int round = 0; round < 4; round++) {
            consumer.onSent(fetch(cluster, consumer) * VALUE_BYTES, ofMillis(10));
        }
        assertThat(fetch(cluster, consumer)).isGreaterThanOrEqualTo(unhindered);

        consumer.onSent(RECORDS * VALUE_BYTES, ofSeconds(5));
        assertThat(fetch(cluster, consumer)).isBetween(50, 66);
    }

    /** The listener reaches the index, and no broker's bytes. */
    @Test
    void aFetchThatEndsBeforeItHasReadAnythingHasTheExactWatermark() {
        SimCluster cluster = new SimCluster(1, 1);
        int listener = cluster.addNode("root");
        cluster.start();
        cluster.await(cluster.client("operator").admin().topics().create("single", 1, Map.of()));
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        for (String topic : List.of("single", "other", "single", "other")) {
            cluster.await(publisher.publish(topic, new byte[1]));
        }
        cluster.world().run(ofSeconds(5));
        Connection consumer = new SimFetching(cluster, listener).connect();
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH && frame.from() == cluster.machine(listener)
                        ? Verdict.DROP
                        : Verdict.DELIVER);

        for (long offset : List.of(2L, 1L, 0L)) {
            Fetched fetched = cluster.await(consumer.fetch(Map.of(new TopicPartition("single", 0), offset), 1 << 20, 0))
                    .get(0);
            assertThat(fetched)
                    .extracting(Fetched::error, Fetched::records, Fetched::next, Fetched::watermark)
                    .containsExactly(Errors.NONE, List.of(), offset, 2L);
        }
    }

    private static int fetch(SimCluster cluster, Connection consumer) {
        return cluster.await(consumer.fetch(Map.of(new TopicPartition("single", 0), 0L), 1 << 20, 500))
                .get(0)
                .records()
                .size();
    }
}
