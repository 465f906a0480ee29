package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.record.Records;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster;
import io.weft.testing.formats.StoredKafkaCluster.Commit;
import io.weft.testing.kafka.OffsetModel.Entry;
import io.weft.testing.kafka.SimFetching.Connection;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The listener's offsets in the simulator, against a plain model. Run more with {@code -Dweft.seeds=N}, from {@code -Dweft.seed=FIRST}. */
class KafkaOffsetsTest {
    private static final Map<String, Integer> TOPICS = Map.of("orders", 3, "single", 1);
    private static final byte[] SPOILED = "spoiled".getBytes(UTF_8);
    private static final TopicPartition ORDERS = new TopicPartition("orders", 1);
    private static final TopicPartition WHOLE_LOG = new TopicPartition(TopicTable.WHOLE_LOG, 0);

    static LongStream seeds() {
        long first = Long.getLong("weft.seed", 0);
        return LongStream.range(first, first + Long.getLong("weft.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyAreDenseAndExactThroughFaultsTrimsAndAddedPartitions(long seed) {
        SimCluster cluster = new SimCluster(seed, 1 + (int) (seed & 1)).set("shards", "" + (1 << seed % 3));
        List<Integer> fragile = cluster.ids();
        List<Integer> steady = List.of(cluster.addNode("relay"), cluster.addNode("relay"));
        OffsetLoad load = startLoad(create(cluster.start()), steady, Map.of());

        SplittableRandom random = cluster.world().random().split();
        for (int step = 0; step < 24; step++) {
            cluster.world().run(ofMillis(random.nextInt(600)));
            load.administer();
            if (random.nextInt(3) == 0) {
                stageFault(cluster, fragile.get(random.nextInt(fragile.size())), random);
                load.reviveListeners();
            }
        }
        cluster.awaitHealthy();
        OffsetModel model = load.finish(() -> new OffsetModel(0, 0));

        assertThat(load.history.counts())
                .containsKeys("produce", "fetch", "latest", "earliest", "time", "latest time", "trim");
        for (TopicPartition partition : load.partitions()) {
            assertThat(load.consumers)
                    .allMatch(offsets ->
                            offsets.get(partition) == model.of(partition).size());
            assertThat(latest(new SimFetching(cluster, 1).connect(), cluster, partition))
                    .isEqualTo(model.of(partition).size());
        }
    }

    private static void stageFault(SimCluster cluster, int id, SplittableRandom random) {
        SimMachine machine = cluster.machine(id);
        List<SimMachine> others =
                cluster.machines().stream().filter(other -> other != machine).toList();
        switch (random.nextInt(6)) {
            case 0 -> machine.kill();
            case 1 -> cluster.machines().subList(0, 2 * cluster.faults() + 1).forEach(SimMachine::cutPower);
            case 2 -> machine.pause();
            case 3 -> cluster.world().network().partition(List.of(machine), others);
            case 4 -> cluster.world().network().slow(machine, ofMillis(1 + random.nextInt(100)));
            default -> cluster.client("operator").admin().reshard(1 + random.nextInt(8));
        }
        cluster.world().run(ofMillis(random.nextInt(1500)));
        cluster.world().network().heal();
        machine.resume();
        cluster.ids().stream()
                .filter(node -> !cluster.machine(node).isRunning())
                .forEach(cluster::start);
    }

    /** The log is trimmed, and one partition has lost all its records. One node restarts under the load. */
    @ParameterizedTest
    @MethodSource("seeds")
    void oldCommitsStayValidAndClientsWorkThroughAnUpgrade(long seed) throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        SimCluster cluster = stored.load();
        int last = 1 + (int) (seed % 3);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofMillis(seed));
        OffsetLoad load = startLoad(
                cluster, cluster.ids().stream().filter(id -> id != last).toList(), StoredKafkaCluster.PARTITIONS);
        stored.commits().stream()
                .collect(Collectors.groupingBy(
                        Commit::group,
                        TreeMap::new,
                        Collectors.toMap(commit -> partitionOf(commit.name()), Commit::offset)))
                .values()
                .forEach(commits -> load.startConsumer(commits, 200));
        cluster.world().run(ofSeconds(3));
        long before = stored.messages().size();
        assertThat(load.history.counts())
                .containsKeys("produce", "fetch", "out of range", "latest", "earliest", "time", "latest time");
        assertThat(load.consumers.get(0).get(new TopicPartition("gone", 0)))
                .isGreaterThan(stored.messages().size());

        cluster.stop(last);
        cluster.start(last);
        load.reviveListeners();
        cluster.world().run(ofSeconds(5));
        OffsetModel model = load.finish(() -> {
            OffsetModel old = modelOf(cluster);
            stored.messages().stream()
                    .limit(stored.start())
                    .forEach(message -> old.add(
                            new TopicPartition(message.topic(), message.partition()),
                            message.position(),
                            -1,
                            message.value()));
            return old;
        });

        assertThat(model.between(ORDERS, 0, before)).allMatch(entry -> entry.offset() == entry.position());
        assertThat(model.of(ORDERS)).last().matches(entry -> entry.offset() < entry.position());
    }

    /** Earlier releases gave the log's end as a quiet partition's latest offset. */
    @Test
    void aCommitBeyondTheLastOldRecordIsGivenAsTheLatestOffset() throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        SimCluster cluster = stored.load();
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(5));
        SimFetching listener = new SimFetching(cluster, 1);
        long latest = latest(listener.connect(), cluster, ORDERS);
        long end = stored.messages().size();
        assertThat(latest).isLessThan(end);
        Groups groups = cluster.client("app").groups();
        Map<Long, Long> given = new HashMap<>();

        for (long offset : List.of(latest - 1, end, end + 1000)) {
            String group = "at-" + offset;
            long fence = cluster.await(groups.fenceAsync(group));
            cluster.await(groups.commitOffsetsAsync(
                    group, fence, Map.of(ORDERS.topic() + "/" + ORDERS.partition(), new GroupInfo.Offset(offset, ""))));
            given.put(offset, cluster.await(listener.committed(group, ORDERS)));
        }

        assertThat(given).isEqualTo(Map.of(latest - 1, latest - 1, end, latest, end + 1000, end + 1000));
    }

    /** The brokers lose what was written in the middle, and keep what came before and after. */
    @ParameterizedTest
    @MethodSource("seeds")
    void afterARecoveryConsumersRepeatAndNeverSkip(long seed) {
        SimCluster cluster = new SimCluster(seed, 1).set("segment.bytes", "16KiB");
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List<Integer> brokers = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        OffsetLoad first = startLoad(create(cluster.start()), List.of(1, 2), Map.of());
        cluster.world().run(ofSeconds(2));
        List<SimDisk.Backup> copies =
                brokers.stream().map(id -> cluster.machine(id).disk().backUp()).toList();
        cluster.world().run(ofSeconds(2));
        OffsetModel before = first.finish(() -> new OffsetModel(0, 0));
        int oldEpoch = new SimFetching(cluster, 1).epoch();

        for (int i = 0; i < brokers.size(); i++) {
            cluster.machine(brokers.get(i)).cutPower();
            cluster.machine(brokers.get(i)).disk().restore(copies.get(i));
        }
        brokers.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));
        recover(cluster);
        cluster.awaitHealthy();

        Connection connection = new SimFetching(cluster, 1).connect();
        List<Seen> kept = readToLatest(connection, cluster, ORDERS, 0);
        assertThat(kept).hasSizeBetween(1, before.of(ORDERS).size() - 1);
        assertThat(readToLatest(connection, cluster, WHOLE_LOG, 0)).isNotEmpty();
        for (Entry read : before.of(ORDERS)) {
            assertThat(readToLatest(connection, cluster, ORDERS, read.offset()))
                    .containsAll(kept.stream()
                            .filter(seen -> seen.position() >= read.position())
                            .toList());
        }
        long fork = cluster.await(connection.endOfEpoch(ORDERS, oldEpoch));

        OffsetLoad second = new OffsetLoad(cluster, TOPICS);
        second.startPublisher();
        second.startTool();
        second.startConsumer(first.consumers.get(0), 20);
        cluster.world().run(ofSeconds(3));
        OffsetModel after = second.finish(() -> modelOf(cluster));
        assertThat(after.from(ORDERS, fork, 1)).containsExactly(after.of(ORDERS).get(kept.size()));
        assertThat(cluster.await(connection.endOfEpoch(ORDERS, oldEpoch))).isEqualTo(fork);
    }

    @Test
    void theWholeLogEndsAtTheLastRecordThatItsUserMayRead() {
        SimCluster cluster = create(new SimCluster(1, 1).start());
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        List<Long> positions = Stream.of("orders", "single", "orders", "single", "orders", "single")
                .map(topic -> cluster.await(publisher.publish(topic, new byte[1])))
                .toList();
        cluster.await(cluster.client("operator").admin().trim(positions.get(2)));
        SimFetching listener = new SimFetching(cluster, 1);
        Connection limited = listener.new Connection(new ReaderOf("orders"), "plain");

        assertThat(cluster.await(limited.list(WHOLE_LOG, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                        .offset())
                .isEqualTo(1);
        assertThat(latest(limited, cluster, WHOLE_LOG)).isEqualTo(5);
        assertThat(readToLatest(limited, cluster, WHOLE_LOG, 1))
                .extracting(Seen::offset, Seen::position)
                .containsExactly(tuple(2L, -1L), tuple(4L, -1L));
        assertThat(readToLatest(listener.connect(), cluster, WHOLE_LOG, 4))
                .extracting(Seen::offset, Seen::position)
                .containsExactly(tuple(4L, 4L), tuple(5L, 5L));
    }

    @Test
    void anOffsetBeyondThePartitionsEndIsOutOfRange() {
        SimCluster cluster = create(new SimCluster(1, 1).start());
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        Stream.of("others", "single", "others", "others")
                .forEach(topic -> cluster.await(publisher.publish(topic, new byte[1])));
        Connection connection = new SimFetching(cluster, 1).connect();

        assertThat(Stream.of(1L, 2L).map(offset -> fetch(connection, cluster, new TopicPartition("single", 0), offset)))
                .extracting(Fetched::error, Fetched::watermark)
                .containsExactly(tuple(Errors.NONE, 1L), tuple(Errors.OFFSET_OUT_OF_RANGE, 1L));
    }

    /** The damage is done to what the listener fetches, with a checksum to match, as if a broker had stored it unchecked. */
    @Test
    void aMalformedRecordStopsOnlyItsOwnPartition() {
        SimCluster cluster = new SimCluster(1, 1);
        int node = cluster.addNode("relay");
        Publisher publisher =
                cluster.await(create(cluster.start()).client("app").publisher().openAsync());
        cluster.await(publisher.publish("single", new byte[1]));
        cluster.await(publisher.publish("single", SPOILED));
        cluster.await(publisher.publish("orders", 1, 0, null, List.of(), new byte[1]));
        cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.BYTES && frame.to() == cluster.machine(node)) {
                spoil(frame.body());
            }
            return Verdict.DELIVER;
        });
        Connection connection = new SimFetching(cluster, node).connect();

        assertThat(Stream.of(0L, 1L).map(offset -> fetch(connection, cluster, new TopicPartition("single", 0), offset)))
                .extracting(Fetched::error, Fetched::next)
                .containsExactly(tuple(Errors.NONE, 1L), tuple(Errors.CORRUPT_MESSAGE, 1L));
        assertThat(readToLatest(connection, cluster, ORDERS, 0)).hasSize(1);
    }

    /** A body is a timestamp, three lengths and here the value. */
    private static void spoil(ByteBuf bytes) {
        int lengths = ByteBufUtil.indexOf(Unpooled.wrappedBuffer(SPOILED), bytes) - 3;
        if (lengths > 0) {
            int at = lengths - Long.BYTES - Batches.HEADER_BYTES;
            int length = Records.claimedLength(bytes, at - Records.HEADER_BYTES) - Records.HEADER_BYTES;
            int place = bytes.getInt(at - Integer.BYTES) ^ new Records().crc(bytes, at, length);
            bytes.setInt(lengths, -1);
            bytes.setInt(at - Integer.BYTES, place ^ new Records().crc(bytes, at, length));
        }
    }

    /** The listener is on a node of its own, so the indexer is a full round trip away. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 700})
    void aProducerWaitsForOneMoreRoundTripThanAPublisher(int pauseMs) {
        Duration roundTrip = ofMillis(2);
        // The network's jitter moves the median of one short run by up to a third of a round trip.
        long[] atFirstNs = LongStream.rangeClosed(1, 10)
                .flatMap(seed -> Arrays.stream(extraWaitsNs(seed, 21, pauseMs, roundTrip)))
                .toArray();
        for (long[] moreNs : List.of(atFirstNs, extraWaitsNs(1, 201, pauseMs, roundTrip))) {
            Arrays.sort(moreNs);
            assertThat(moreNs[moreNs.length / 2]).isLessThan(roundTrip.toNanos() * 5 / 4);
        }
    }

    private long[] extraWaitsNs(long seed, int sends, int pauseMs, Duration roundTrip) {
        SimCluster cluster = new SimCluster(seed, 1);
        int node = cluster.addNode("relay");
        create(cluster.start()).world().network().setDelay(roundTrip.dividedBy(2));
        SimListener.Connection producer = new SimListener(cluster, node).connect(Software.JAVA);
        // A publisher waits from when its batch leaves until half a round trip after its outcome has.
        List<Long> publishingNs = new ArrayList<>();
        cluster.world().network().intercept(frame -> {
            int bytes = frame.body().readableBytes();
            if ((frame.type() == FrameType.BATCHES && bytes > 0)
                    || (frame.type() == FrameType.OUTCOMES && bytes > BrokerOutcomes.HEADER_BYTES)) {
                publishingNs.add(cluster.world().nowNs());
            }
            return Verdict.DELIVER;
        });

        long[] moreNs = new long[sends];
        for (int i = 0; i < moreNs.length; i++) {
            cluster.world().run(ofMillis(pauseMs));
            publishingNs.clear();
            long startNs = cluster.world().nowNs();
            assertThat(cluster.await(producer.appendAsync("orders", 1, OnThreeListeners.batch(7, 0, 2 * i))))
                    .isEqualTo(2L * i);
            long publishNs = Collections.max(publishingNs) - Collections.min(publishingNs) + roundTrip.toNanos() / 2;
            moreNs[i] = cluster.world().nowNs() - startNs - publishNs;
        }

        return moreNs;
    }

    private record ReaderOf(String topic) implements Principal {
        @Override
        public long id() {
            return 7;
        }

        @Override
        public boolean may(Right right, String name) {
            return name.equals(topic);
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }

    private static SimCluster create(SimCluster cluster) {
        new TreeMap<>(TOPICS)
                .forEach((topic, count) -> cluster.await(
                        cluster.client("operator").admin().topics().create(topic, count, Map.of())));
        return cluster;
    }

    /** The producers' listeners must not be killed. */
    private static OffsetLoad startLoad(SimCluster cluster, List<Integer> producersNodes, Map<String, Integer> topics) {
        List<SimListener> listeners =
                producersNodes.stream().map(id -> new SimListener(cluster, id)).toList();
        OffsetLoad load = new OffsetLoad(cluster, topics.isEmpty() ? TOPICS : topics);
        for (int index = 0; index < 2; index++) {
            long id = cluster.await(cluster.client("producer").publisher().openAsync())
                    .id();
            load.startProducer(
                    id,
                    new TopicPartition("orders", index),
                    listeners.stream().map(each -> each.connect(Software.JAVA)).toList());
            load.startPublisher();
            load.startTool();
        }
        load.startConsumer(Map.of(), 5);
        load.startConsumer(Map.of(), 800);
        return load;
    }

    /** Where offsets jump is the cluster's choice, and all else follows from it. */
    private static OffsetModel modelOf(SimCluster cluster) {
        List<Question> question = List.of(new Question("orders", List.of()));
        long[] ranges = cluster.await(
                        cluster.client("model" + cluster.world().nowNs()).log().placesAsync(AskPlaces.FRESH, question))
                .orElseThrow()
                .get(0)
                .numbering()
                .ranges();
        assertThat(ranges).hasSize(2);
        return new OffsetModel(ranges[0], ranges[1]);
    }

    private static List<Seen> readToLatest(
            Connection connection, SimCluster cluster, TopicPartition partition, long from) {
        long latest = latest(connection, cluster, partition);
        List<Seen> records = new ArrayList<>();
        for (long offset = from; offset < latest; ) {
            Fetched fetched = fetch(connection, cluster, partition, offset);
            assertThat(fetched.records()).as("%s, below %d", fetched, latest).isNotEmpty();
            assertThat(fetched.watermark()).isEqualTo(latest);
            records.addAll(fetched.records());
            offset = fetched.next();
        }
        return records;
    }

    private static Fetched fetch(Connection connection, SimCluster cluster, TopicPartition partition, long offset) {
        return cluster.await(connection.fetch(Map.of(partition, offset), 1 << 20, 2000))
                .get(0);
    }

    /** Shards that still run replace their lost checkpoints, which outdates a plan. An operator then makes another. */
    static void recover(SimCluster cluster) {
        Weft operator = cluster.client("operator");
        for (int plans = 1; ; plans++) {
            PlannedRecovery planned = cluster.await(operator.admin().planRecovery(work -> {}));
            Throwable refusal = catchThrowable(() -> cluster.await(planned.accept()));
            if (refusal == null) {
                return;
            }
            assertThat(refusal).hasMessageContaining("changed since the plan was made");
            assertThat(plans).isLessThan(5);
        }
    }

    private static long latest(Connection connection, SimCluster cluster, TopicPartition partition) {
        return cluster.await(connection.list(partition, ListOffsetsRequest.LATEST_TIMESTAMP))
                .offset();
    }

    private static TopicPartition partitionOf(String name) {
        return new TopicPartition(name.split("/")[0], Integer.parseInt(name.split("/")[1]));
    }
}
