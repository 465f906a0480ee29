package io.weft.testing.summary;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A trim waits to learn what it takes, but never for ever. */
class TrimProgressTest {
    private static final List<Integer> BROKERS = List.of(4, 5, 6);
    private static final List<Partitioned> ORDERS = List.of(new Partitioned("orders", 4));

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;
    private Publisher publisher;

    /** The brokers' notes overflow in every round, and the leader reads only about twice as fast as the log grows. */
    @Test
    void retentionKeepsUpThoughNewHolesNeverStopComing() {
        start(8 << 10);
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        List.of(1, 2, 3).forEach(id -> cluster.world().network().cap(cluster.machine(id), 2 << 20));
        load("orders", 200);

        assertThat(cluster.status().start()).as("less than 5 s of 20 are kept").isGreaterThan(75_000);
        assertThat(cluster.metric("weft.summary.scanned")).isGreaterThan(50_000);
    }

    @Test
    void retentionKeepsUpThoughTheLogGrowsFasterThanTheLeaderReads() {
        start(8 << 10);
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        List.of(1, 2, 3).forEach(id -> cluster.world().network().cap(cluster.machine(id), 512 << 10));
        load("orders", 200);

        assertThat(cluster.status().end() - cluster.status().start())
                .as("messages kept")
                .isLessThan(25_000);
    }

    @Test
    void aLoadThatOverflowsTheNotesIsNotReadAgainIfItsTopicHasNoPartitions() {
        start(8 << 10);
        load("plain", 30);
        cluster.world().run(ofSeconds(2));

        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsEntry("plain", 15_000L);
        assertThat(cluster.metric("weft.summary.scanned")).isZero();
    }

    @Test
    void briefNotesAreNotTakenForThoseOfAPartition() {
        start(8 << 10);
        load("plain", 3);
        List<Partitioned> plain = List.of(new Partitioned("plain", 4));
        cluster.await(weft.log().setPartitionsAsync(plain));
        cluster.world().run(ofSeconds(5));

        assertThat(IntStream.range(0, 4)
                        .mapToLong(partition -> cluster.await(weft.log().summarizeAsync(plain))
                                .get(0)
                                .contents(partition)
                                .countFrom(0)))
                .containsOnly(375L);
    }

    @Test
    void retentionPassesMessagesThatAreLost() {
        start(1 << 20);
        publish("orders", 1000, 1).forEach(cluster::await);
        for (int id : BROKERS) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
        }
        BROKERS.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));

        cluster.awaitStatus("all is trimmed", report -> report.start() == 1000);
    }

    /** One partition has no message, so all that goes must be read, which takes longer than a request may. */
    @Test
    void anAdminsTrimThatIsRepeatedGoesOnWithItsReading() {
        publishWhatMustAllBeRead();
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.delay(ofSeconds(1)) : Verdict.DELIVER);

        assertThat(refusalsOfTrim()).isPositive();
    }

    /** The reading takes all of the brokers' links, so they count as down. Then the log is stopped, and its trim may not be refused. */
    @Test
    void anAdminsTrimEndsThoughItsReadingStopsTheLog() {
        publishWhatMustAllBeRead();
        BROKERS.forEach(id -> cluster.world().network().cap(cluster.machine(id), 256 << 10));
        refusalsOfTrim();
        cluster.world().run(ofSeconds(180));

        assertThat(cluster.awaitHealthy().start()).isEqualTo(3999);
        Summary summary = cluster.await(weft.log().summarizeAsync(List.of(new Partitioned("plain", 5))))
                .get(0);
        assertThat(IntStream.range(0, 5)
                        .mapToLong(index -> summary.contents(index).earliest()))
                .containsExactly(3997L, 3998L, 3999L, 3996L, 0L);
    }

    private void publishWhatMustAllBeRead() {
        start(1 << 20);
        cluster.await(weft.admin().changeSettings(Map.of("kafka.partitions", "5")));
        publish("plain", 4000, 4000).forEach(cluster::await);
        cluster.world().run(ofSeconds(2));
    }

    private int refusalsOfTrim() {
        int refusals = 0;
        while (cluster.await(weft.admin().trim(3999).exceptionally(thrown -> 0L)) == 0) {
            assertThat(++refusals).isLessThan(20);
        }
        return refusals;
    }

    private void start(long notesBytes) {
        List.of(1, 2, 3).forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.BATCH_NOTES, notesBytes));
        weft = cluster.start().client("client");
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        publisher = cluster.await(weft.publisher().openAsync());
    }

    private void load(String topic, int tenthsOfSeconds) {
        for (int round = 0; round < tenthsOfSeconds; round++) {
            publish(topic, 500, 200);
            cluster.world().run(ofMillis(100));
        }
    }

    private List<CompletableFuture<Long>> publish(String topic, int messages, int bytes) {
        return IntStream.range(0, messages)
                .mapToObj(i -> publisher.publish(topic, i % 4, 0, null, List.of(), new byte[bytes]))
                .toList();
    }
}
