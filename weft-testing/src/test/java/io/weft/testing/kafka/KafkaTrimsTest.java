package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.core.context.ShardRequests.ListBatches;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Tag;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster;
import io.weft.testing.formats.StoredKafkaCluster.Stored;
import io.weft.testing.kafka.SimFetching.Connection;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever way a record is trimmed, a consumer that had yet to read it is told. */
class KafkaTrimsTest {
    private static final TopicPartition WORK = new TopicPartition("work", 0);

    private SimCluster cluster;
    private Admin admin;
    private Connection consumer;

    @Test
    void amongTensOfThousandsOfPartitionsTheEarliestOffsetIsExact() {
        connect(new SimCluster(1, 1).start());
        IntStream.range(0, 8).forEach(i -> cluster.await(admin.topics().create("wide-" + i, 4096, Map.of())));
        cluster.await(admin.topics().create("work", 4096, Map.of()));
        List<Long> positions = publishAmongOthers(200);

        cluster.await(admin.trim(positions.get(103)));

        assertThat(fetch(WORK, 102))
                .extracting(Fetched::error, Fetched::earliest)
                .containsExactly(Errors.OFFSET_OUT_OF_RANGE, 103L);
        assertThat(fetch(WORK, 103).records().get(0).position()).isEqualTo(positions.get(103));
    }

    @Test
    void theLatestOffsetIsNotBelowTheEarliestAfterACrashThatFollowsATrimOfEverything() {
        connect(new SimCluster(1, 1).start());
        cluster.await(admin.topics().create("work", 4, Map.of()));
        for (int victim = 1; victim <= 3; victim++) {
            cluster.await(admin.trim(publishAmongOthers(24).get(23) + 1));
            cluster.machine(victim).kill();
            cluster.world().run(ofSeconds(3));
            cluster.start(victim);
            cluster.awaitHealthy();

            consumer = new SimFetching(cluster, victim).connect();
            long end = 24L * victim;
            assertThat(fetch(WORK, end - 1).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
            assertThat(fetch(WORK, end))
                    .extracting(Fetched::error, Fetched::earliest, Fetched::watermark)
                    .containsExactly(Errors.NONE, end, end);
        }
    }

    @Test
    void laterTrimsThatTakeNothingOfAPartitionKeepItsBounds() {
        connect(new SimCluster(1, 1).start());
        cluster.await(admin.topics().create("work", 4, Map.of()));
        cluster.await(admin.topics().create("wide", 4096, Map.of()));
        Publisher wide = cluster.await(cluster.client("wide").publisher().openAsync());
        long firstEnd = publishAmongOthers(50).get(49) + 1;
        IntStream.range(0, 8000).forEach(i -> wide.publish("wide", i % 4096, 0, null, List.of(), null));
        cluster.await(wide.flushAsync());

        long latest = 50;
        for (long position = firstEnd; position < firstEnd + 8000; position += 777) {
            cluster.await(admin.trim(position));
            latest += publishAmongOthers(20).size();

            assertThat(fetch(WORK, 49).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
            assertThat(fetch(WORK, 50))
                    .extracting(Fetched::error, Fetched::earliest, Fetched::watermark)
                    .containsExactly(Errors.NONE, 50L, latest);
        }
    }

    /** The offsets are those that consumers had before the forced trim made them jump. */
    @ParameterizedTest
    @ValueSource(ints = {1, 12, 30})
    void afterAForcedTrimAndTheNextNoOffsetSkipsARecord(int trimmed) {
        connect(new SimCluster(1, 1).start());
        cluster.await(admin.topics().create("work", 1, Map.of()));
        List<Long> positions = publishAmongOthers(40);

        long forced = cluster.await(admin.forceTrim(positions.get(trimmed)));
        assertNoneSkips(positions, forced, forced);
        assertNoneSkips(positions, forced, cluster.await(admin.trim(positions.get(trimmed + 5))));
    }

    @Test
    void everyRecordThatRelease3TrimmedIsOutOfRange() throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        connect(stored.load().start());
        cluster.await(cluster.client("app").log().topicTotalsAsync());

        assertThat(stored.messages().subList(0, (int) stored.start()))
                .filteredOn(message -> StoredKafkaCluster.PARTITIONS.containsKey(message.topic()))
                .isNotEmpty()
                .allMatch(message -> fetch(message).error() == Errors.OFFSET_OUT_OF_RANGE);
    }

    /** The leader does not hear that they have, so listeners still know only what the earlier release trimmed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatIsTrimmedBeforeTheIndexersHaveCaughtUpWithAnUpgrade(boolean forced) throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        cluster = stored.load();
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.TOPIC_INDEX ? Verdict.DROP : Verdict.DELIVER);
        connect(cluster.start());
        cluster.world().run(ofSeconds(2));
        long end = stored.messages().size();
        Stored last = stored.messages().stream()
                .filter(message -> message.topic().equals("orders"))
                .reduce((earlier, later) -> later)
                .orElseThrow();

        (forced ? admin.forceTrim(end) : admin.trim(end)).exceptionally(waits -> 0L);
        cluster.world().run(ofSeconds(20));

        Fetched early = fetch(last);
        assertThat(early.error() != Errors.NONE || !early.records().isEmpty())
                .as("%s", early)
                .isTrue();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.awaitStatus("it is trimmed", report -> report.start() == end);
        assertThat(fetch(last).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    /** A long topic's name is hashed in the names of its producers. */
    @ParameterizedTest
    @ValueSource(ints = {4, 200})
    void aRetryOfATrimmedBatchGetsItsFirstOffset(int topicChars) {
        connect(new SimCluster(1, 1).start());
        String topic = "t".repeat(topicChars);
        cluster.await(admin.topics().create(topic, 3, Map.of()));
        SimListener.Connection first = new SimListener(cluster, 1).connect(Software.JAVA);
        for (int sequence = 0; sequence < 6; sequence++) {
            publishAmongOthers(2);
            assertThat(first.append(topic, 2, batch(7, sequence))).isEqualTo(2L * sequence);
            assertThat(first.append(topic, 2, batch(8, sequence))).isEqualTo(2L * sequence + 1);
            if (sequence % 3 == 2) {
                cluster.await(admin.trim(publishAmongOthers(1).get(0)));
            }
        }
        assertThat(first.append(topic, 2, batch(8, 5))).isEqualTo(11L);

        for (int node = 1; node <= 3; node++) {
            cluster.machine(node).kill();
            cluster.start(node);
            cluster.world().run(ofSeconds(10));
        }

        SimListener.Connection second = new SimListener(cluster, 2).connect(Software.JAVA);
        for (int sequence = 1; sequence <= 6; sequence++) {
            assertThat(second.append(topic, 2, batch(7, sequence))).isEqualTo(2L * sequence);
        }
    }

    @Test
    void soDoesOneWhoseShardIsOutOfReachWhenItsTrimIsDue() {
        connect(new SimCluster(1, 1)
                .set("shard.gather.batches", "0")
                .set("retention.time", "2s")
                .start());
        cluster.await(admin.topics().create("orders", 16, Map.of()));
        SimListener.Connection producer = new SimListener(cluster, 1).connect(Software.JAVA);
        cluster.world().run(ofSeconds(10));
        for (int partition = 0; partition < 16; partition++) {
            producer.append("orders", partition, batch(7, 0));
            producer.append("orders", partition, batch(7, 1));
        }
        long end = publishAmongOthers(1).get(0);

        int question = ListBatches.class.getAnnotation(Tag.class).value();
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.SHARD
                                && ByteBufUtil.indexOf(Unpooled.copyInt(question), frame.body()) >= 0
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        cluster.world().run(ofSeconds(20));
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.awaitStatus("it has trimmed", report -> report.start() >= end);

        for (int partition = 0; partition < 16; partition++) {
            assertThat(producer.append("orders", partition, batch(7, 1))).isEqualTo(1L);
        }
    }

    @Test
    void soDoesOneThatCompactionHasRemoved() {
        connect(new SimCluster(1, 1).start());
        cluster.await(admin.topics().create("state", 1, Map.of("compact", "true")));
        SimListener.Connection producer = new SimListener(cluster, 1).connect(Software.JAVA);
        for (int sequence = 0; sequence < 5; sequence++) {
            assertThat(producer.append("state", 0, batch(7, sequence))).isEqualTo((long) sequence);
        }

        cluster.await(admin.trim(publishAmongOthers(1).get(0)));
        cluster.world().run(ofSeconds(30));

        for (int sequence = 0; sequence <= 5; sequence++) {
            assertThat(producer.append("state", 0, batch(7, sequence))).isEqualTo((long) sequence);
        }
    }

    /** The topics' indexers hear of a trim at different moments. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aLimitedConsumerOfTheWholeLogSkipsNothingDuringATrim(int seed) {
        connect(new SimCluster(seed, 1).start());
        IntStream.range(0, 8).forEach(i -> cluster.await(admin.topics().create("shop-" + i, 1, Map.of())));
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        IntStream.range(0, 17).forEach(i -> cluster.await(publisher.publish("shop-" + i % 8, new byte[1])));
        SimFetching listener = new SimFetching(cluster, seed);
        TopicPartition whole = new TopicPartition(TopicTable.WHOLE_LOG, 0);
        for (long next = 0; next < 16; next++) {
            long offset = next;
            List<CompletableFuture<List<Fetched>>> fetches = new ArrayList<>();
            CompletableFuture<?> trimmed = admin.trim(offset + 1);
            while (!trimmed.isDone()) {
                fetches.add(
                        listener.new Connection(new ShopReader(), "plain").fetch(Map.of(whole, offset), 1 << 20, 100));
                cluster.world().run(Duration.ofNanos(300_000));
            }

            for (CompletableFuture<List<Fetched>> fetch : fetches) {
                assertThat(cluster.await(fetch).get(0).records().stream().limit(1))
                        .allMatch(first -> first.offset() == offset);
            }
        }
    }

    @Test
    void aPartitionThatStaysOutOfRangeStarvesNoOther() {
        connect(new SimCluster(1, 1).start());
        cluster.await(admin.topics().create("work", 2, Map.of()));
        publishAmongOthers(3);

        Map<TopicPartition, Long> offsets = Map.of(WORK, 0L, new TopicPartition("work", 1), 1000L);
        List<Seen> records = new ArrayList<>();
        for (int i = 0; i < 20 && records.isEmpty(); i++) {
            cluster.await(consumer.fetch(offsets, 1 << 20, 500)).forEach(part -> records.addAll(part.records()));
            cluster.world().run(Duration.ofMillis(100));
        }

        assertThat(records).isNotEmpty();
    }

    private record ShopReader() implements Principal {
        @Override
        public long id() {
            return 7;
        }

        @Override
        public boolean may(Right right, String name) {
            return name.startsWith("shop-");
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }

    private MemoryRecords batch(long producer, int sequence) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producer,
                (short) 0,
                sequence,
                new SimpleRecord(SimMachine.FIRST_WALL_MS, new byte[1], new byte[1]));
    }

    /** The numbers from the forced trim up to the start may also be the new offsets of lost records. */
    private void assertNoneSkips(List<Long> positions, long forced, long start) {
        for (int offset = 0; offset < positions.size(); offset++) {
            Fetched fetched = fetch(WORK, offset);
            boolean hasLost = positions.get(offset) < start;
            if (hasLost || (offset >= forced && offset < fetched.earliest())) {
                assertThat(fetched.error())
                        .as("offset %d", offset)
                        .isEqualTo(hasLost ? Errors.OFFSET_OUT_OF_RANGE : Errors.CORRUPT_MESSAGE);
                assertThat(fetch(WORK, fetched.earliest()).records().get(0).position())
                        .isEqualTo(start);
            } else {
                assertThat(fetched.records()).extracting(Seen::position).contains(positions.get(offset));
            }
        }
    }

    private void connect(SimCluster started) {
        cluster = started;
        admin = cluster.client("operator").admin();
        consumer = new SimFetching(cluster, 1).connect();
    }

    private List<Long> publishAmongOthers(int count) {
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        return IntStream.range(0, count)
                .mapToObj(i -> {
                    publisher.publish("others", new byte[1]);
                    return cluster.await(publisher.publish(WORK.topic(), 0, 0, null, List.of(), new byte[1]));
                })
                .toList();
    }

    private Fetched fetch(Stored message) {
        return fetch(new TopicPartition(message.topic(), message.partition()), message.position());
    }

    private Fetched fetch(TopicPartition partition, long offset) {
        return cluster.await(consumer.fetch(Map.of(partition, offset), 1 << 20, 2000))
                .get(0);
    }
}
