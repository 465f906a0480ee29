package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.LostException;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What an application sees of its publisher. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class PublisherTest {
    private static final byte[] VALUE = {1, 2, 3};

    private final SimCluster cluster;
    private final Weft weft;

    PublisherTest(int faults) {
        cluster = new SimCluster(6, faults)
                .set("publisher.expiry", "20s")
                .set("batch.max.bytes", "2MiB")
                .set("topics.max", "3")
                .start();
        weft = cluster.client("app");
    }

    @Test
    void aBurstOfMessagesSharesBatchesAndCompletesInSendOrder() {
        Publisher publisher = open(weft.publisher());
        List<Long> positions = new ArrayList<>();

        for (int i = 0; i < 5000; i++) {
            publisher.publish("t", new byte[100]).thenAccept(positions::add);
        }
        cluster.await(publisher.closeAsync());

        assertThat(positions).isEqualTo(LongStream.range(0, 5000).boxed().toList());
        assertThat(weft.publishStats().batches()).isLessThan(20);
        assertThatThrownBy(() -> publisher.publish("t", VALUE)).hasMessageContaining("closed");
    }

    @Test
    void lingerGathersMessagesAndFlushCutsItShort() {
        Publisher publisher = open(weft.publisher().linger(ofSeconds(1)));

        CompletableFuture<Long> first = publisher.publish("t", VALUE);
        cluster.world().run(ofMillis(900));
        publisher.publish("t", VALUE);
        assertThat(first).isNotDone();
        cluster.world().run(ofMillis(200));
        assertThat(first).isCompletedWithValue(0L);
        assertThat(weft.publishStats().batches()).isOne();

        CompletableFuture<Long> third = publisher.publish("t", VALUE);
        publisher.flushAsync();
        cluster.world().run(ofMillis(200));
        assertThat(third).isCompletedWithValue(2L);
    }

    @Test
    void aMessageThatCannotBeSentIsRefusedAtOnceAndThePublisherCarriesOn() {
        Publisher publisher = open(weft.publisher().name("n"));

        assertThatThrownBy(() -> publisher.publish("t", new byte[(1 << 20) + 1]))
                .hasMessageContaining("1048576");
        assertThatThrownBy(() -> publisher.publish("no spaces", VALUE)).hasMessageContaining("cannot name a topic");

        assertThat(cluster.await(publisher.publish("t", new byte[1 << 20]))).isZero();
    }

    @Test
    void aBatchThatTimesOutIsLostAndLaterOnesFollowItsReport() {
        Sender sender = Sender.open(cluster, weft.publisher().deliveryTimeout(ofSeconds(2)));

        withholdSecondOfThree(sender);

        assertThat(sender.positions).containsExactly(0L, 1L);
        assertThat(sender.failures).singleElement().isInstanceOf(LostException.class);
        assertThat(cluster.status().end()).isEqualTo(2);
    }

    @Test
    void aNamedPublisherStopsAtALossAndItsSuccessorResumesThere() {
        Sender sender = Sender.open(cluster, weft.publisher().name("n").deliveryTimeout(ofSeconds(2)));

        withholdSecondOfThree(sender);
        sender.send();
        cluster.await(sender.publisher.closeAsync());

        assertThat(sender.positions).containsExactly(0L);
        assertThat(sender.failures).hasSize(3).allMatch(failure -> failure instanceof LostException);
        assertThat(open(weft.publisher().name("n")).orderedBefore()).isOne();
        assertThat(cluster.status().end()).isOne();
    }

    @Test
    void withNoAnswerTheOutcomeIsUnknownAndNothingIsAcknowledgedAfterIt() {
        Sender sender = Sender.open(
                cluster,
                weft.publisher().name("n").deliveryTimeout(ofSeconds(1)).giveUpTimeout(ofSeconds(1)));
        sender.send();
        cluster.await(sender.publisher.flushAsync());

        cluster.machines().forEach(node -> cluster.world().network().cut(node, cluster.clientMachine("app")));
        sender.send();
        cluster.await(sender.publisher.flushAsync());
        cluster.world().network().heal();
        sender.send();
        cluster.await(sender.publisher.closeAsync());

        assertThat(sender.positions).containsExactly(0L);
        assertThat(sender.failures).hasExactlyElementsOfTypes(OutcomeUnknownException.class, LostException.class);
        Publisher successor = open(weft.publisher().name("n"));
        assertThat(successor.orderedBefore()).isEqualTo(2);
        assertThat(successor.unconfirmedBefore())
                .last()
                .satisfies(outcome -> assertThat(outcome.position()).isOne());
    }

    @Test
    void anOutageThatLosesOnlyUnsentBatchesDoesNotEndThePublisher() {
        Publisher publisher =
                open(weft.publisher().deliveryTimeout(ofSeconds(1)).giveUpTimeout(ofSeconds(1)));
        assertThat(cluster.await(publisher.publish("t", null, VALUE))).isZero();
        cluster.machines().forEach(machine -> machine.kill());
        cluster.world().run(ofSeconds(1));

        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(() -> cluster.await(publisher.publish("t", null, VALUE)))
                    .hasCauseInstanceOf(LostException.class);
        }
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(4));

        assertThat(cluster.await(publisher.publish("t", null, VALUE))).isEqualTo(1);
    }

    @Test
    void aFullLinkToABrokerThatHasRestartedIsNotTakenForSilence() {
        Sender sender = Sender.open(cluster, weft.publisher().spread(5));
        for (int node : cluster.ids()) {
            sender.sendFor(ofSeconds(2), 50);
            cluster.world().run(ofMillis(500));
            cluster.stop(node);
            cluster.world().run(ofSeconds(2));
            cluster.start(node);
            cluster.awaitHealthy();
        }
        sender.sendFor(ofSeconds(4), 50);
        cluster.world().run(ofSeconds(16));
        long resends = weft.publishStats().resends();

        cluster.world()
                .network()
                .intercept(
                        frame -> Sender.payloadsIn(frame).isEmpty() ? Verdict.DELIVER : Verdict.delay(ofMillis(160)));
        sender.send();

        Sender.assertAllOrdered(cluster, List.of(sender));
        assertThat(weft.publishStats().resends()).isEqualTo(resends);
    }

    @Test
    void aNoteOutlivesItsPublisherAndEveryNodeAndGoesWithTheCount() {
        Publisher first = open(weft.publisher().name("n").term(1));
        assertThat(cluster.await(first.noteAsync())).isEmpty();
        assertThat(cluster.await(first.keepNoteAsync(new byte[] {1}))).isTrue();
        cluster.world().run(ofSeconds(3));
        Publisher other = open(weft.publisher().name("other"));
        cluster.await(other.keepNoteAsync(VALUE));

        cluster.machines().forEach(machine -> machine.cutPower());
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Publisher second = open(weft.publisher().name("n").term(1));

        assertThatThrownBy(() -> cluster.await(first.keepNoteAsync(VALUE))).hasMessageContaining("no longer has");
        assertThat(cluster.await(second.noteAsync())).contains(new byte[] {1});
        assertThat(cluster.await(other.noteAsync())).contains(VALUE);
        assertThat(cluster.await(open(weft.publisher().name("n").term(2)).noteAsync()))
                .isEmpty();
        assertThatThrownBy(() -> other.keepNoteAsync(new byte[513])).hasMessageContaining("at most 512");
    }

    @Test
    void aFencedPublisherIsToldSo() {
        Sender first = Sender.open(cluster, weft.publisher().name("n"));
        open(cluster.client("other").publisher().name("n"));

        first.send();
        cluster.await(first.publisher.flushAsync());

        assertThat(first.failures)
                .singleElement()
                .satisfies(f -> assertThat(f.code()).isEqualTo(Failure.Code.FENCED));
        assertThat(cluster.status().end()).isZero();
    }

    @Test
    void anIdlePublisherNeverNoticesExpiry() {
        Sender sender = Sender.open(cluster, weft.publisher());
        long firstId = sender.publisher.id();

        for (int idleSeconds : new int[] {0, 9, 9, 9, 45}) {
            assertThat(sender.publisher.id()).isEqualTo(firstId);
            cluster.world().run(ofSeconds(idleSeconds));
            sender.send();
            sender.send();
            Sender.assertAllOrdered(cluster, List.of(sender));
        }

        assertThat(sender.publisher.id()).isNotEqualTo(firstId);
    }

    @Test
    void aQuietReopenThatTimesOutCostsOnlyTheBatchesThatWaitedForIt() {
        Sender sender = Sender.open(cluster, weft.publisher().deliveryTimeout(ofSeconds(2)));
        cluster.world().run(ofSeconds(45));

        cluster.world().network().partition(List.of(cluster.clientMachine("app")), cluster.machines());
        sender.send();
        sender.send();
        cluster.await(sender.publisher.flushAsync());
        cluster.world().network().heal();
        sender.send();
        cluster.await(sender.publisher.flushAsync());

        assertThat(sender.failures).hasExactlyElementsOfTypes(LostException.class, LostException.class);
        assertThat(sender.positions).containsExactly(0L);
    }

    @Test
    void aBatchThatWaitsForAReopenIsNotLostBeforeItsDeliveryTimeout() {
        Publisher publisher = open(weft.publisher().deliveryTimeout(ofSeconds(5)));
        cluster.world().run(ofSeconds(45));
        cluster.machines().forEach(SimMachine::kill);

        CompletableFuture<Long> position = publisher.publish("t", VALUE);
        cluster.world().run(ofMillis(4999));

        assertThat(position).isNotDone();
        cluster.world().run(ofMillis(2));
        assertThat(position).isCompletedExceptionally();
        assertLost(position, "");
    }

    @Test
    void aLateOutcomeOfTheOldIdentityIsNotTakenForTheNewOnesFirstBatch() {
        Sender sender = Sender.open(cluster, weft.publisher());
        int[] delays = {1};
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.OUTCOMES
                                && frame.body().readableBytes() > BrokerOutcomes.HEADER_BYTES
                                && delays[0]-- > 0
                        ? Verdict.delay(ofMillis(1000))
                        : frame.service() == Service.FRONT ? Verdict.delay(ofMillis(200)) : Verdict.DELIVER);
        sender.send();
        cluster.world().run(ofMillis(800));
        assertThat(sender.positions).containsExactly(0L);

        cluster.clientMachine("app").stepClock(ofSeconds(3600));
        sender.send();

        Sender.assertAllOrdered(cluster, List.of(sender));
        assertThat(sender.positions).containsExactly(0L, 1L);
    }

    @Test
    void theBufferPushesBackAtItsLimit() {
        Sender sender = Sender.open(cluster, weft.publisher().bufferBytes(1 << 20));

        for (int i = 0; i < 30; i++) {
            sender.send(100_000);
        }

        assertThat(sender.outstanding()).isEqualTo(11);
        Sender.assertAllOrdered(cluster, List.of(sender));
        assertThat(sender.publisher.hasRoom()).isTrue();
    }

    @Test
    void lastingRefusalsAreLossesThatNameTheirCause() {
        cluster.clientMachine("app").actAs(new AllBut("secret"));
        Publisher publisher = open(weft.publisher().maxMessageBytes(4 << 20));

        assertLost(publisher.publish("secret", VALUE), "no right to publish to 'secret'");
        assertLost(publisher.publish("t", new byte[3 << 20]), "batch.max.bytes");

        assertThat(cluster.await(publisher.publish("t", VALUE))).isZero();
    }

    @Test
    void topicsAreListedAfterTheirFirstUseUpToTheQuota() {
        Publisher publisher = open(weft.publisher());
        for (String topic : List.of("b", "a", "c", "a", "b", "c", "a", "b", "c")) {
            cluster.await(publisher.publish(topic, VALUE));
            cluster.world().run(ofMillis(100));
        }

        assertThat(topicsSeenBy(Principal.TRUSTED)).containsExactly("a", "b", "c");
        assertThat(topicsSeenBy(new AllBut("b"))).containsExactly("a", "c");
        assertLost(publisher.publish("d", VALUE), "topics.max");
        assertThat(cluster.await(publisher.publish("a", VALUE))).isEqualTo(9);
    }

    @Test
    void aMalformedFrameClosesOnlyItsOwnConnection() {
        cluster.world().network().expectMalformedFrames();
        Sender sender = Sender.open(cluster, weft.publisher());
        List<ByteBuf> frames = new ArrayList<>();
        cluster.world().network().intercept(frame -> {
            if (frames.isEmpty() && !Sender.payloadsIn(frame).isEmpty()) {
                frames.add(Unpooled.copiedBuffer(frame.body()));
            }
            return Verdict.DELIVER;
        });
        sender.send();
        cluster.await(sender.publisher.flushAsync());
        ByteBuf good = frames.remove(0);
        for (int i = 9; i < good.readableBytes(); i++) {
            frames.add(good.copy(0, i));
            frames.add(good.copy().setByte(i, good.getByte(i) ^ 0x40));
        }

        List<Failure> refusals = new ArrayList<>();
        Loop loop = cluster.clientMachine("broken").newLoop();
        Routes routes = new Routes().onClose((session, cause) -> refusals.add(cause));
        loop.execute(() -> frames.forEach(body -> {
            Endpoint broker = new Endpoint(cluster.machine(1).address(), Service.BROKER);
            Connection connection = Session.connect(loop, broker, routes).connection();
            connection.send(connection.frame(FrameType.BATCHES, 0), body);
        }));
        sender.sendFor(ofSeconds(1), 100);
        cluster.world().run(ofSeconds(1));

        assertThat(refusals).hasSameSizeAs(frames).allMatch(cause -> cause.code() == Failure.Code.INVALID);
        Sender.assertAllOrdered(cluster, List.of(sender));
    }

    @Test
    void keysHashAsInKafka() {
        Random random = new Random(1);
        for (int length = 0; length < 200; length++) {
            byte[] key = new byte[length];
            random.nextBytes(key);
            assertThat(Routing.ofKey(key)).isEqualTo(Utils.toPositive(Utils.murmur2(key)));
        }
    }

    private Publisher open(PublisherBuilder builder) {
        return cluster.await(builder.openAsync());
    }

    private void withholdSecondOfThree(Sender sender) {
        cluster.world()
                .network()
                .intercept(frame -> Sender.payloadsIn(frame).contains(1L) ? Verdict.DROP : Verdict.DELIVER);
        for (int i = 0; i < 3; i++) {
            sender.send();
            cluster.world().run(ofMillis(500));
        }
        cluster.await(sender.publisher.flushAsync());
    }

    private void assertLost(CompletableFuture<Long> position, String cause) {
        assertThatThrownBy(() -> cluster.await(position))
                .cause()
                .isInstanceOf(LostException.class)
                .hasMessageContaining(cause);
    }

    private List<String> topicsSeenBy(Principal principal) {
        cluster.clientMachine("lister").actAs(principal);
        Loop loop = cluster.clientMachine("lister").newLoop();
        CompletableFuture<ListTopics.Names> names = new CompletableFuture<>();
        loop.execute(() -> Session.connect(
                        loop, new Endpoint(cluster.machine(2).address(), Service.FRONT), new Routes())
                .call(new ListTopics(), ofSeconds(5).toNanos(), names::complete, failure -> names.cancel(false)));
        return cluster.await(names).topics();
    }

    private record AllBut(String topic) implements Principal {
        @Override
        public long id() {
            return 7;
        }

        @Override
        public boolean may(Right right, String name) {
            return !name.equals(topic);
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }
}
