package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.TopicAdmin;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When compaction may drop a message, and that it then does. */
class CompactionTest {
    private static final Map<String, String> BRIEF_TOMBSTONES =
            Map.of("compact", "true", "delete.retention.ms", "1000");
    private static final int KEYS = 10;
    private static final int TOMBSTONE = 0;

    // The tags of two results of jobs.
    private static final int COPIED = 0x41C4B020;
    private static final int REPLACED = 0x41C4B021;

    private final SimCluster cluster = KeptLog.clusterOf(1, false);
    private KeptLog log;

    @Test
    void aStepOfTheClockDropsNoTombstoneEarly() {
        start(1, Map.of("compact", "true", "delete.retention.ms", "3600000"));
        write(0, 10);
        write(0, TOMBSTONE);
        run(20);
        stepClocks(Duration.ofHours(2));
        run(20);

        assertThat(log.read("t")).hasSize(KEYS);
    }

    @Test
    void aStepOfTheClockDropsNothingWithinTheLeastLag() {
        start(1, Map.of("compact", "true", "kafka.min.compaction.lag.ms", "3600000"));
        write(0, 10);
        write(0, 10);
        run(20);
        stepClocks(Duration.ofHours(2));
        run(20);

        assertThat(log.read("t")).hasSize(2 * KEYS);
    }

    @Test
    void tombstonesGoOnAgingOnceTheClockIsSetRightAndAcrossRestarts() {
        start(1, Map.of("compact", "true", "delete.retention.ms", "60000"));
        stepClocks(Duration.ofHours(2));
        write(0, 10);
        write(0, TOMBSTONE);
        run(20);
        stepClocks(Duration.ofHours(-2));
        assertThat(log.read("t")).hasSize(KEYS);
        for (int restarts = 0; restarts < 3; restarts++) {
            cluster.machines().forEach(SimMachine::kill);
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            run(25);
        }

        assertThat(log.read("t")).isEmpty();
    }

    @Test
    void keysThatWereDeletedAfterPartitionsWereAddedStayDeleted() {
        start(2, BRIEF_TOMBSTONES);
        write(2, 10);
        cluster.await(log.weft.admin().topics().setPartitions("t", 3));
        write(2, TOMBSTONE);
        run(30);

        assertThat(KeptLog.live(log.read("t"))).isEmpty();
    }

    @Test
    void aTombstoneDeletesAValueInAnotherPartitionForGood() {
        start(4, BRIEF_TOMBSTONES);
        write(0, 10);
        write(1, TOMBSTONE);
        log.send("t", "alone", TOMBSTONE);
        for (int seconds = 0; seconds < 30; seconds++) {
            run(1);
            assertThat(KeptLog.live(log.read("t"))).isEmpty();
        }
        assertThat(log.read("t")).isEmpty();

        double writtenBytes = cluster.metric("weft.archive.written.bytes");
        run(30);
        assertThat(cluster.metric("weft.archive.written.bytes")).isEqualTo(writtenBytes);

        write(0, TOMBSTONE);
        run(30);
        assertThat(log.read("t")).isEmpty();
    }

    @Test
    void aPartitionsSizeHidesNoTombstoneBeforeItHasDeletedItsKeyInAnEarlierPartition() {
        start(1, Map.of("compact", "true", "retention.bytes", "10000"));
        String moved = KeptLog.keyOf(1, 2);
        log.send("t", moved, 10);
        run(20);
        cluster.await(log.weft.admin().topics().setPartitions("t", 2));
        log.world.network().intercept(frame -> hasTag(frame.body(), COPIED) ? Verdict.DROP : Verdict.DELIVER);
        log.send("t", "first", 10);
        run(5);
        log.send("t", moved, TOMBSTONE);
        IntStream.range(0, KEYS).forEach(i -> log.send("t", 1, "filler-" + i, 2000));
        run(5);
        assertThat(KeptLog.live(log.read("t"))).extracting(Sent::key).doesNotContain(moved);

        log.world.network().intercept(frame -> Verdict.DELIVER);
        run(40);
        assertThat(log.read("t")).extracting(Sent::key).doesNotContain(moved, "filler-0");
    }

    @Test
    void norOneThatItsWriterPutInAnotherPartitionThanTheValue() {
        start(2, Map.of("compact", "true", "retention.bytes", "10000"));
        deleteInAnotherPartitionWhileCopiesAreHeldUp("split");
        IntStream.range(0, KEYS).forEach(i -> log.send("t", 1, "filler-" + i, 2000));

        assertStaysDeleted("split");
    }

    @Test
    void aKeyStaysDeletedWhenAnAdminDeletesItsTombstoneInAnotherPartition() {
        start(2, Map.of("compact", "true"));
        deleteInAnotherPartitionWhileCopiesAreHeldUp("split");
        hide(0, cluster.status().end());

        assertStaysDeleted("split");
    }

    @Test
    void aHiddenTombstoneTakesItsKeysOlderValueWithIt() {
        start(2, Map.of("compact", "true"));
        log.send("t", 0, "split", 10);
        log.send("t", 1, "early", 10);
        log.send("t", 1, "split", TOMBSTONE);
        log.send("t", 1, "alone", TOMBSTONE);
        log.publish("other", 10);
        log.send("t", 1, "hidden", 10);
        log.send("t", 1, "kept", 10);
        log.flush();
        List<Sent> sent = log.sent("t");
        long kept = sent.get(5).position();
        run(20);

        hide(0, kept);

        assertThat(KeptLog.live(log.read("t"))).containsExactly(sent.get(5));
        log.trimAll();
        run(20);
        assertThat(log.read("t")).containsExactly(sent.get(5));
        Place start = cluster.await(log.weft
                        .log()
                        .placesAsync(AskPlaces.FRESH, List.of(new Question("t", List.of(Lookup.start(1))))))
                .orElseThrow()
                .get(0)
                .places()
                .get(0);
        assertThat(start.isExact()).isTrue();
        assertThat(List.of(start.offsetAfterLast(), start.lastEnd())).containsExactly(4L, kept);

        hide(1, kept);
        run(20);
        assertThat(log.read("t")).containsExactly(sent.get(5));
    }

    @Test
    void anArchiverThatIsHeldUpAfterItsWorkShortensNoTombstonesTime() {
        start(1, Map.of("compact", "true", "delete.retention.ms", "20000"));
        log.world.network().intercept(frame -> hasTag(frame.body(), REPLACED) ? Verdict.DROP : Verdict.DELIVER);
        write(0, 10);
        write(0, TOMBSTONE);
        run(12);
        assertThat(log.read("t")).hasSize(2 * KEYS);

        log.world.network().intercept(frame -> Verdict.DELIVER);
        run(19);
        assertThat(log.read("t")).hasSize(KEYS);
        run(15);
        assertThat(log.read("t")).isEmpty();
    }

    @Test
    void aQuietTopicIsCompactedOnceThatIsSwitchedOn() {
        start(2, KeptLog.FOR_EVER);
        IntStream.range(0, 5).forEach(round -> write(0, 10));
        log.trimAll();
        cluster.await(log.weft
                .admin()
                .topics()
                .change(List.of(new TopicChange.RaiseFloors("t", 0, 0, new long[] {KEYS})), false));
        run(20);
        log.set("t", Map.of("compact", "true"));
        run(20);

        assertThat(log.read("t")).hasSize(KEYS);
    }

    @Test
    void aBacklogWithMoreKeysThanFitInMemoryIsRewrittenOnlyAFewTimes() {
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.COMPACTION_KEYS, 16 << 10));
        start(1, KeptLog.FOR_EVER);
        IntStream.range(0, 40).forEach(round -> log.publish("t", 260));
        log.trimAll();
        long backlogBytes = log.archive().bytes();
        log.set("t", Map.of("compact", "true"));
        run(60);

        assertThat(cluster.metric("weft.archive.written.bytes")).isLessThan(3.0 * backlogBytes);
        assertThat(log.read("t").stream().map(Sent::position))
                .containsExactlyElementsOf(
                        KeptLog.live(log.sent()).stream().map(Sent::position).toList());
    }

    private void start(int partitions, Map<String, String> settings) {
        log = new KeptLog(cluster);
        cluster.await(log.weft.admin().topics().create("t", partitions, settings));
    }

    /** Writes every key with a routing number. */
    private void write(int routing, int bytes) {
        IntStream.range(0, KEYS).forEach(key -> log.send("t", routing, "key-" + key, bytes));
        log.flush();
    }

    private void deleteInAnotherPartitionWhileCopiesAreHeldUp(String key) {
        log.send("t", 0, key, 10);
        run(20);
        log.world.network().intercept(frame -> hasTag(frame.body(), COPIED) ? Verdict.DROP : Verdict.DELIVER);
        log.send("t", "first", 10);
        run(5);
        log.send("t", 1, key, TOMBSTONE);
        log.flush();
    }

    private void hide(long... floors) {
        TopicAdmin topics = log.weft.admin().topics();
        long created = cluster.await(topics.records(List.of("t"))).get(0).created();
        cluster.await(topics.change(List.of(new TopicChange.RaiseFloors("t", created, 0, floors)), false));
    }

    private void assertStaysDeleted(String key) {
        run(5);
        assertThat(KeptLog.live(log.read("t"))).extracting(Sent::key).doesNotContain(key);
        log.world.network().intercept(frame -> Verdict.DELIVER);
        run(40);
        assertThat(KeptLog.live(log.read("t"))).extracting(Sent::key).doesNotContain(key);
    }

    private void stepClocks(Duration step) {
        cluster.machines().forEach(machine -> machine.stepClock(step));
    }

    private void run(int seconds) {
        log.world.run(Duration.ofSeconds(seconds));
    }

    private static boolean hasTag(ByteBuf frame, int tag) {
        return ByteBufUtil.indexOf(Unpooled.copyInt(tag), frame) >= 0;
    }
}
