package io.weft.testing.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.BatchCallback;
import io.weft.client.LostException;
import io.weft.client.Message;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Header;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message that the brokers refuse for good costs only itself. */
class RefusalTest {
    private static final int BATCH_LIMIT = 20_000;
    private static final int BYTES = 500_000;

    private final List<Message> sent = new ArrayList<>();
    /** A position or an exception for each message, in the order in which they were given. */
    private final List<Object> outcomes = new ArrayList<>();

    private final Rights rights = new Rights();
    private SimCluster cluster;
    private Weft weft;

    @ParameterizedTest
    @EnumSource(Compression.class)
    void oneForbiddenMessageAmongAThousand(Compression compression) {
        start(new SimCluster(1, 1));
        Publisher publisher = open(weft.publisher().compression(compression));

        IntStream.range(0, 1000).forEach(i -> publish(publisher, i == 300 ? "secret" : "t" + i % 3, 100));
        cluster.await(publisher.flushAsync());

        assertOnlyLost(i -> i == 300, "no right to publish to 'secret'");
        assertThat(publisher.hasRoom()).isTrue();
    }

    @Test
    void aMessageThatIsTooLargeForTheBrokersAndBatchesThatAre() {
        start(new SimCluster(2, 1).set("batch.max.bytes", "" + BATCH_LIMIT));
        Publisher publisher = open(weft.publisher());

        IntStream.range(0, 1000).forEach(i -> publish(publisher, "t", i == 300 ? BATCH_LIMIT : 500));
        cluster.await(publisher.flushAsync());

        assertOnlyLost(i -> i == 300, "batch.max.bytes");
    }

    @Test
    void aTopicBeyondTheQuota() {
        start(new SimCluster(3, 1).set("topics.max", "1"));
        Publisher publisher = open(weft.publisher());
        for (int i = 0; i < 6; i++) {
            publish(publisher, "t", 100);
            cluster.world().run(ofMillis(100));
        }

        IntStream.range(6, 100).forEach(i -> publish(publisher, i == 50 ? "more" : "t", 100));
        cluster.await(publisher.flushAsync());

        assertOnlyLost(i -> i == 50, "topics.max");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 600})
    void everyTopicThatHasAMessageIsListed(int quota) {
        start(new SimCluster(7, 1).set("topics.max", "" + quota));
        Publisher publisher = open(weft.publisher());

        for (int i = 0; i < quota + 20; i++) {
            publish(publisher, "t" + i, 100);
            cluster.world().run(Duration.ofNanos(i < quota - 3 ? 100_000 : 50_000_000));
        }
        cluster.await(publisher.flushAsync());

        assertThat(IntStream.range(0, sent.size())
                        .filter(i -> outcomes.get(i) instanceof Long)
                        .mapToObj(i -> "t" + i))
                .containsExactlyInAnyOrderElementsOf(cluster.await(weft.topicsAsync()))
                .hasSize(quota);
    }

    @Test
    void aPublisherThatStopsAtALossStopsAtThatMessage() {
        start(new SimCluster(4, 1));
        Publisher publisher = open(weft.publisher().name("n"));

        IntStream.range(0, 1000).forEach(i -> publish(publisher, i == 300 ? "secret" : "t", 100));
        cluster.await(publisher.closeAsync());

        assertOnlyLost(i -> i >= 300, "");
        assertThat(open(weft.publisher().name("n")).orderedBefore()).isEqualTo(300);
    }

    @Test
    void aBatchThatTheCallerBuiltIsStillAllOrNone() {
        start(new SimCluster(5, 1));
        Publisher publisher = open(weft.publisher());
        MessageBatch batch = publisher.newBatch().add("t", null, null).add("secret", null, null);

        publisher.publish(batch, new BatchCallback() {
            @Override
            public void onOrdered(long firstPosition, int messages) {
                outcomes.add(firstPosition);
            }

            @Override
            public void onFailed(PublishException failure, int messages) {
                outcomes.add("lost " + messages);
            }
        });
        cluster.await(publisher.flushAsync());

        assertThat(outcomes).containsExactly("lost 2");
        assertThat(cluster.status().end()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void manyRefusalsOfEveryKindWhileANodePausesAndFramesAreLostOrRepeated(long seed) {
        start(new SimCluster(seed, 1).set("batch.max.bytes", "" + BATCH_LIMIT));
        Random random = new Random(seed);
        List<Verdict> faults = List.of(Verdict.DROP, Verdict.DUPLICATE, Verdict.delay(ofMillis(300)));
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.BROKER && random.nextInt(50) == 0
                        ? faults.get(random.nextInt(faults.size()))
                        : Verdict.DELIVER);
        Publisher publisher = open(weft.publisher());

        for (int i = 0; i < 3000; i++) {
            publish(publisher, i % 37 == 0 ? "secret" + i % 2 : "t", i % 401 == 0 ? BATCH_LIMIT : 400);
            if (i % 60 == 0) {
                cluster.world().run(ofMillis(5));
            }
            if (i == 1500) {
                cluster.machine(2).pause();
                cluster.world().after(ofSeconds(1), cluster.machine(2)::resume);
            }
        }
        cluster.await(publisher.flushAsync());

        assertOnlyLost(i -> i % 37 == 0 || i % 401 == 0, "");
    }

    @Test
    void aBatchThatOneBrokerTookIsNotSplitWhenAnotherRefusesIt() {
        Publisher publisher = startWithEveryRight();
        SimMachine app = cluster.clientMachine("app");
        SimMachine[] taker = {null};
        cluster.world().network().intercept(frame -> {
            if (taker[0] == null
                    && frame.from() == app
                    && !Sender.payloadsIn(frame).isEmpty()) {
                taker[0] = frame.to();
                cluster.world().after(ofMillis(50), () -> rights.keepsSecrets = true);
            }
            return frame.from() == taker[0] && frame.type() == FrameType.OUTCOMES ? Verdict.DROP : Verdict.DELIVER;
        });

        IntStream.range(0, 10).forEach(i -> publish(publisher, i == 5 ? "secret" : "t", 100));
        cluster.await(publisher.flushAsync());

        assertOnlyLost(i -> false, "");
    }

    /** As at the quota of topics, of which brokers learn one by one. The copy that was taken is slow to reach the shard. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchThatOneBrokerTookReachesTheShardAfterItWasSplit(boolean beforeItsParts) {
        Publisher publisher = startWithEveryRight();
        SimMachine app = cluster.clientMachine("app");
        SimMachine[] taker = {null};
        boolean[] split = {false};
        cluster.world().network().intercept(frame -> {
            List<Long> payloads = frame.from() == app ? Sender.payloadsIn(frame) : List.of();
            if (taker[0] == null && !payloads.isEmpty()) {
                taker[0] = frame.to();
                cluster.world().after(ofMillis(20), () -> rights.keepsSecrets = true);
            }
            if (frame.type() == FrameType.DESCRIPTORS && frame.from() == taker[0] && !rights.keepsSecrets) {
                return Verdict.delay(ofSeconds(2));
            }
            split[0] |= payloads.stream().anyMatch(sequence -> sequence > 1);
            boolean late = beforeItsParts
                    ? frame.type() == FrameType.DESCRIPTORS
                    : frame.type() == FrameType.OUTCOMES && frame.from() != taker[0];
            return split[0] && late && frame.from() != taker[0] ? Verdict.delay(ofSeconds(3)) : Verdict.DELIVER;
        });

        IntStream.range(0, 10).forEach(i -> publish(publisher, i == 5 ? "secret" : "t", 100));
        cluster.await(publisher.flushAsync());
        publish(publisher, "t", 100);
        cluster.await(publisher.flushAsync());

        assertThat(split[0]).isTrue();
        assertOnlyLost(i -> i == 6 && !beforeItsParts, "");
    }

    /**
     * A message that breaks one of the cluster's limits takes longer to upload than the root's word on that limit
     * holds.
     */
    @ParameterizedTest
    @CsvSource({"batch.max.bytes, 64KiB, t, batch.max.bytes", "topics.max, 1, other, no room"})
    void aSlowUploadIsRefusedAtItsFirstCopyAndCostsOnlyItself(
            String setting, String limit, String topic, String cause) {
        SimCluster cluster = new SimCluster(1, 1)
                .set("segment.bytes", "8MiB")
                .set(setting, limit)
                .start();
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        cluster.await(publisher.publish("t", new byte[1]));
        cluster.world().run(ofSeconds(2));
        SimMachine app = cluster.clientMachine("app");
        cluster.world()
                .network()
                .intercept(frame -> frame.from() == app && frame.body().readableBytes() >= 1_500
                        ? Verdict.trickle(
                                ofSeconds(3L * frame.body().readableBytes()).dividedBy(BYTES))
                        : Verdict.DELIVER);

        CompletableFuture<Long> large = publisher.publish(topic, new byte[BYTES]);
        // In one batch they would be split, and the large one would go again alone.
        cluster.world().run(ofSeconds(1));
        CompletableFuture<Long> next = publisher.publish("t", new byte[1]);
        cluster.world().run(ofSeconds(4));

        assertThat(large).isDone();
        assertThatThrownBy(() -> cluster.await(large)).hasMessageContaining(cause);
        assertThat(cluster.await(next)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aBrokerThatIsCutOffRefusesNothingByALimitThatHasBeenRaised(int node) {
        SimCluster cluster =
                new SimCluster(1, 1).set("batch.max.bytes", "64KiB").start();
        SimMachine absent = cluster.machine(node);
        List<SimMachine> others =
                cluster.machines().stream().filter(each -> each != absent).toList();
        cluster.world().network().partition(List.of(cluster.clientMachine("app")), others);
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        assertThatThrownBy(() -> cluster.await(publisher.publish("t", new byte[100_000])))
                .hasMessageContaining("batch.max.bytes");

        cluster.world().network().partition(List.of(absent), others);
        cluster.world().run(ofSeconds(2));
        cluster.await(cluster.client("admin").admin().changeSettings(Map.of("batch.max.bytes", "16MiB")));
        CompletableFuture<Long> outcome = publisher.publish("t", new byte[100_000]);
        cluster.world().run(ofSeconds(3));
        cluster.world().network().heal();

        assertThat(cluster.await(outcome)).isZero();
    }

    private Publisher startWithEveryRight() {
        start(new SimCluster(6, 1));
        rights.keepsSecrets = false;
        Publisher publisher = open(weft.publisher());
        publish(publisher, "t", 100);
        cluster.await(publisher.flushAsync());
        return publisher;
    }

    private void start(SimCluster described) {
        cluster = described.start();
        weft = cluster.client("app");
        cluster.clientMachine("app").actAs(rights);
    }

    private Publisher open(PublisherBuilder builder) {
        return cluster.await(builder.openAsync());
    }

    private void publish(Publisher publisher, String topic, int valueBytes) {
        int number = sent.size();
        byte[] key = ("key" + number).getBytes(UTF_8);
        byte[] value = new byte[valueBytes];
        value[0] = (byte) number;
        List<Header> headers = List.of(new Header("h", key));
        sent.add(new Message(
                0, topic, key, value, headers, number, publisher.id(), routingOf(number), partitionOf(number)));
        publisher
                .publish(topic, routingOf(number), partitionOf(number), number, key, headers, value)
                .whenComplete((position, failure) -> {
                    outcomes.add(outcomes.size() != number ? "out of turn" : failure == null ? position : failure);
                });
    }

    /** Every third message has a partition of its own, which must survive the splitting of its batch. */
    private static int partitionOf(int number) {
        return number % 3 == 0 ? number % 7 : Publisher.BY_ROUTING;
    }

    private static int routingOf(int number) {
        return number % 3 == 0 ? Batches.pin(number, partitionOf(number)) : number;
    }

    /** The others are in the log once each, in order, unchanged and where they were acknowledged. */
    private void assertOnlyLost(IntPredicate refused, String cause) {
        assertThat(IntStream.range(0, sent.size()).filter(i -> !(outcomes.get(i) instanceof Long)))
                .containsExactlyElementsOf(
                        IntStream.range(0, sent.size()).filter(refused).boxed().toList());
        Reader reader =
                cluster.await(cluster.client("reader").reader().untilEnd().openAsync());
        List<Message> log = new ArrayList<>();
        cluster.world().runUntil("the log is read", ofSeconds(60), () -> {
            log.addAll(reader.poll(Duration.ZERO));
            return reader.isFinished();
        });
        long position = 0;
        for (int i = 0; i < sent.size(); i++) {
            if (refused.test(i)) {
                assertThat((Throwable) outcomes.get(i))
                        .isInstanceOf(LostException.class)
                        .hasMessageContaining(cause);
            } else {
                Message was = sent.get(i);
                assertThat(outcomes.get(i)).isEqualTo(position);
                assertThat(log.get((int) position))
                        .isEqualTo(new Message(
                                position++,
                                was.topic(),
                                was.key(),
                                was.value(),
                                was.headers(),
                                i,
                                was.publisher(),
                                was.routing(),
                                was.partition()));
            }
        }
        assertThat(log).hasSize((int) position);
    }

    private static final class Rights implements Principal {
        boolean keepsSecrets = true;

        @Override
        public long id() {
            return 7;
        }

        @Override
        public boolean may(Right right, String name) {
            return !keepsSecrets || !name.startsWith("secret");
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }
}
