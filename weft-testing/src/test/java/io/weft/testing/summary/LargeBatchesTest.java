package io.weft.testing.summary;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log has a few batches of many messages. One partition has none, so the root's leader must read all that a trim takes. */
class LargeBatchesTest {
    private static final int BATCHES = 6;
    private static final int BATCH = 15_000;
    private static final int END = BATCHES * BATCH;
    private static final int MESSAGE_BYTES = 100;
    private static final long LOG_BYTES = (long) END * MESSAGE_BYTES;
    private static final List<Partitioned> PLAIN = List.of(new Partitioned("plain", 5));

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;
    private long fetchedBytes;

    @BeforeEach
    void start() {
        List.of(1, 2, 3).forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List.of(4, 5, 6).forEach(id -> cluster.addNode("broker"));
        weft = cluster.start().client("client");
        set("kafka.partitions", "5");
    }

    /** A hole is read once for the summaries, and once more for the partitions. */
    @ParameterizedTest
    @CsvSource({"1200, false", "6000, false", "1200, true", "6000, true"})
    void retentionGetsOnHoweverLongOneBatchTakes(int fetchMs, boolean inHole) {
        publish(inHole);
        delayFetches(fetchMs);
        set("retention.time", "1s");
        cluster.world().run(ofMillis(5000 + (inHole ? 3L : 2L) * BATCHES * fetchMs));

        assertThat(cluster.status().start()).isEqualTo(END);
        assertThat(earliest()).containsExactly(END - 3L, END - 2L, END - 1L, (long) END, 0L);
    }

    @Test
    void retentionFetchesEachBatchOnce() {
        publish(false);
        delayFetches(0);
        set("retention.time", "1s");
        cluster.world().run(ofSeconds(30));

        assertThat(cluster.status().start()).isEqualTo(END);
        assertThat(fetchedBytes).isBetween(LOG_BYTES, LOG_BYTES * 3 / 2);
    }

    @Test
    void soDoesAnAdminsTrim() {
        publish(false);
        delayFetches(0);
        cluster.await(weft.admin().trim(END));

        assertThat(fetchedBytes).isBetween(LOG_BYTES, LOG_BYTES * 3 / 2);
    }

    /** Such a hole is read from its end, for a quarter of the time. */
    @Test
    void aHoleThatNoTrimWaitsForIsReadToo() {
        publish(true);
        delayFetches(1200);
        cluster.await(weft.log().summarizeAsync(PLAIN));
        cluster.world().run(ofSeconds(60));

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("plain", (long) END);
    }

    /** If the brokers' tallies are lost, the summaries get a hole. */
    private void publish(boolean inHole) {
        cluster.world()
                .network()
                .intercept(frame -> inHole && frame.service() == Service.SUMMARY ? Verdict.DROP : Verdict.DELIVER);
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        for (int round = 0; round < BATCHES; round++) {
            MessageBatch batch = publisher.newBatch();
            for (int i = 0; i < BATCH; i++) {
                batch.add("plain", i % 4, 0, null, List.of(), new byte[MESSAGE_BYTES], 0, MESSAGE_BYTES);
            }
            publisher.publish(batch, new BatchCallback() {
                @Override
                public void onOrdered(long firstPosition, int messages) {}

                @Override
                public void onFailed(PublishException failure, int messages) {
                    throw new AssertionError(failure);
                }
            });
            cluster.await(publisher.flushAsync());
        }
        cluster.world().run(ofSeconds(inHole ? 40 : 2));
    }

    private void delayFetches(int fetchMs) {
        cluster.world().network().intercept(frame -> {
            boolean isBatch = frame.type() == FrameType.BYTES && frame.body().readableBytes() > BATCH * MESSAGE_BYTES;
            fetchedBytes += isBatch ? frame.body().readableBytes() : 0;
            return isBatch ? Verdict.delay(ofMillis(fetchMs)) : Verdict.DELIVER;
        });
    }

    private List<Long> earliest() {
        Summary summary = cluster.await(weft.log().summarizeAsync(PLAIN)).get(0);
        return IntStream.range(0, 5)
                .mapToObj(summary::contents)
                .map(Contents::earliest)
                .toList();
    }

    private void set(String key, String value) {
        cluster.await(weft.admin().changeSettings(Map.of(key, value)));
    }
}
