package io.weft.testing.index;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.epochlog.ListedTopics;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestFeedTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Publisher> publishers = new ArrayList<>();
    private SimCluster cluster =
            new SimCluster(1, 1).set("segment.bytes", "16MiB").set("index.cache.bytes", "8MiB");
    private IntSupplier messages = () -> 64;
    private IntSupplier routing = () -> random.nextInt(Integer.MAX_VALUE);
    private IntFunction<String> topicOfBatch = batch -> "t";
    private int valueBytes = 1024;
    private int unanswered;
    private long end;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void feedsThatDivideTheTopicsAgreeWithAReaderThroughFaults(int seed) {
        cluster = new SimCluster(seed, 1).set("shard.inline.bytes", seed % 2 == 0 ? "4KiB" : "64");
        cluster.addNode("broker");
        start(Compression.values());
        messages = () -> 1 + random.nextInt(2) * random.nextInt(30);
        topicOfBatch = batch -> "topic-" + (batch % 3 == 0 ? random.nextInt(20) : batch % 20);
        valueBytes = 50;
        List<FeedProbe> probes = IntStream.range(0, 2)
                .mapToObj(half -> new FeedProbe(cluster, 0, bucket -> bucket * 2 / Topics.BUCKETS == half, any -> true))
                .toList();
        SplittableRandom faults = cluster.world().random();

        for (int round = 0; round < 5; round++) {
            int victim = 1 + faults.nextInt(4);
            boolean killed = faults.nextBoolean();
            probes.get(0).setPulling(faults.nextBoolean());
            probes.get(1).hurry();
            cluster.world()
                    .after(
                            ofMillis(faults.nextInt(100)),
                            killed ? cluster.machine(victim)::kill : cluster.machine(victim)::pause);
            publish(200);
            if (killed) {
                cluster.start(victim);
            } else {
                cluster.machine(victim).resume();
            }
            cluster.awaitHealthy();
        }

        probes.get(0).setPulling(true);
        probes.forEach(probe -> probe.assertAgreesWithAReader(0));
        assertThat(probes.get(1).digests)
                .as("markers after its own first")
                .filteredOn(FeedProbe.Seen::isMarker)
                .hasSizeGreaterThan(1);
        new FeedProbe(cluster, end / 2).assertAgreesWithAReader(end / 2);
    }

    @Test
    void singleMessagesAndBatchesOfOnePartitionNeedNoFetch() {
        start(Compression.NONE, Compression.LZ4);
        messages = () -> 1 + 9 * random.nextInt(2);
        routing = () -> 5 + 12 * random.nextInt(1 << 20);
        FeedProbe probe = new FeedProbe(
                cluster, 0, bucket -> true, batch -> batch.header().partition(12) < 0);

        publish(100);
        probe.await(end);

        assertThat(probe.digests.stream().filter(FeedProbe.Seen::isBatch))
                .hasSize(100)
                .allMatch(batch -> batch.header().topic() == Topics.id("t")
                        && batch.header().partition(12) == 5)
                .allMatch(batch -> batch.hasRows() == (batch.messages() == 1));
        assertThat(probe.machine.traffic().frames(Service.FETCH)).isZero();
    }

    @Test
    void rowsComeInBulkAndEachFeedFetchesOnlyItsOwn() {
        start(Compression.NONE);
        topicOfBatch = batch -> "topic-" + batch % 40;
        // Creating a topic makes an epoch at which feeds stop.
        cluster.await(cluster.client("operator")
                .admin()
                .topics()
                .use(IntStream.range(0, 40).mapToObj(topicOfBatch::apply).toList()));
        List<FeedProbe> probes = IntStream.range(0, 4)
                .mapToObj(part -> new FeedProbe(cluster, 0, bucket -> bucket * 4 / Topics.BUCKETS == part, any -> true))
                .toList();
        cluster.world().run(ofSeconds(1));

        publish(1000);
        probes.forEach(probe -> probe.await(end));

        assertThat(probes.stream().mapToLong(FeedProbe::fetchedBytes).sum()).isBetween(6 * end, 9 * end);
        assertThat(probes.stream()
                        .mapToLong(probe -> probe.machine.traffic().frames(Service.FETCH))
                        .sum())
                .as("a request and its answer for each feed, broker and heartbeat")
                .isLessThan(2 * 4 * 3 * 20);
    }

    @Test
    void aHurriedFeedIsOneFetchBehindTheAcknowledgement() {
        start(Compression.NONE);
        FeedProbe probe = new FeedProbe(cluster, 0);
        for (int batch = 0; batch < 30; batch++) {
            probe.hurry();
            publish(1);
            long acknowledgedNs = cluster.world().nowNs();
            probe.await(end);
            if (batch >= 10) {
                assertThat(cluster.world().nowNs() - acknowledgedNs)
                        .isLessThan(ofMillis(2).toNanos());
            }
        }
    }

    @Test
    void aFeedThatIsNotPulledFetchesLittle() {
        start(Compression.NONE);
        messages = () -> 2000;
        valueBytes = 0;
        FeedProbe probe = new FeedProbe(cluster, 0);
        probe.setPulling(false);

        publish(200);
        cluster.world().run(ofSeconds(1));

        assertThat(probe.fetchedBytes()).isBetween(1L << 19, (1L << 20) + 10_000);
        probe.setPulling(true);
        probe.await(end);
        assertThat(probe.fetchedBytes()).isGreaterThan(2L << 20);
    }

    @Test
    void rowsAreFetchedLateIfTheHintWasWrong() {
        start(Compression.NONE);
        boolean[] needed = {false};
        FeedProbe probe = new FeedProbe(cluster, 0, bucket -> true, batch -> needed[0]);
        probe.setPulling(false);
        publish(100);
        cluster.world().run(ofSeconds(1));

        needed[0] = true;
        probe.setPulling(true);

        probe.assertAgreesWithAReader(0);
        assertThat(probe.machine.traffic().frames(Service.FETCH)).isLessThan(20);
    }

    @Test
    void rowsThatAreDamagedOnTheWayAreNeverGiven() {
        start(Compression.NONE);
        FeedProbe probe = new FeedProbe(cluster, 0);
        int[] answers = {0};
        cluster.world().network().intercept(frame -> {
            if (frame.to() == probe.machine && frame.type() == FrameType.BYTES && answers[0]++ % 3 == 0) {
                ByteBuf body = frame.body();
                int index = random.nextInt(body.readerIndex() + Integer.BYTES, body.writerIndex());
                body.setByte(index, body.getByte(index) ^ 1 << random.nextInt(8));
            }
            return Verdict.DELIVER;
        });

        publish(1000);

        probe.assertAgreesWithAReader(0);
        assertThat(answers[0]).isGreaterThan(15);
    }

    @Test
    void aFeedWhoseRowsAreDeletedEndsAsTrimmed() {
        cluster.set("segment.bytes", "64KiB");
        start(Compression.NONE);
        boolean[] needed = {false};
        FeedProbe probe = new FeedProbe(cluster, 0, bucket -> true, batch -> needed[0]);
        probe.setPulling(false);
        publish(50);
        cluster.await(cluster.client("admin").admin().trim(end - 10));
        cluster.world().run(ofSeconds(30));

        needed[0] = true;
        probe.setPulling(true);

        cluster.world().runUntil("it ends", ofSeconds(10), probe::isTrimmed);
        assertThat(probe.position()).isLessThan(end - 10);
        new FeedProbe(cluster, end - 10).assertAgreesWithAReader(end - 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.3.0"})
    void batchesFromBeforeTheUpgradeAreReadInstead(String release) throws IOException {
        cluster = StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve(release + ".zip")));
        StoredCluster.check(cluster);

        new FeedProbe(cluster, 10).assertAgreesWithAReader(10);
        new FeedProbe(cluster, 10, bucket -> bucket == Topics.bucket(Topics.id("topic-1")), any -> false)
                .assertAgreesWithAReader(10);
    }

    @Test
    void butNotThoseOfOtherFeedsTopics() throws IOException {
        cluster = StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve("0.3.0.zip")));
        StoredCluster.check(cluster);
        int own = Topics.bucket(Topics.id("topic-1"));
        FeedProbe unaided = new FeedProbe(cluster, 10, bucket -> bucket == own, any -> false);
        FeedProbe aided = new FeedProbe(cluster, 10, bucket -> bucket == own, any -> false);
        FeedProbe partly = new FeedProbe(cluster, 10, bucket -> bucket == own, any -> false);
        aided.listed = new ListedTopics(600, List.of("topic-0", "topic-1"));
        partly.listed = new ListedTopics(10, List.of("topic-0"));

        List.of(unaided, aided, partly).forEach(probe -> probe.assertAgreesWithAReader(10));

        long othersBytes = 295 * 100;
        assertThat(aided.fetchedBytes()).isLessThan(unaided.fetchedBytes() - othersBytes);
    }

    private void start(Compression... compressions) {
        Weft weft = cluster.start().client("publishers");
        for (Compression compression : compressions) {
            publishers.add(
                    cluster.await(weft.publisher().compression(compression).openAsync()));
        }
    }

    /** One batch a millisecond, and then it waits for them all. */
    private void publish(int batches) {
        BatchCallback callback = new BatchCallback() {
            @Override
            public void onOrdered(long firstPosition, int count) {
                unanswered--;
                end = Math.max(end, firstPosition + count);
            }

            @Override
            public void onFailed(PublishException cause, int count) {
                throw new AssertionError("a batch failed", cause);
            }
        };
        for (int number = 0; number < batches; number++) {
            Publisher publisher = publishers.get(number % publishers.size());
            MessageBatch batch = publisher.newBatch();
            for (int left = messages.getAsInt(); left > 0; left--) {
                String topic = topicOfBatch.apply(number);
                long timestampMs = 1_800_000_000_000L + random.nextInt(50);
                batch.add(topic, routing.getAsInt(), timestampMs, null, List.of(), new byte[valueBytes], 0, valueBytes);
            }
            assertThat(publisher.tryPublish(batch, callback)).isTrue();
            unanswered++;
            cluster.world().run(ofMillis(1));
        }
        cluster.world().runUntil("all is acknowledged", ofSeconds(60), () -> unanswered == 0);
    }
}
