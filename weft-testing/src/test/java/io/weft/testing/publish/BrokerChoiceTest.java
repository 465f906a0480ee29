package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which brokers a publisher uses, and when it sends a payload again. Times are simulated. */
class BrokerChoiceTest {
    private final SimCluster cluster =
            new SimCluster(5, 2).set("segment.bytes", "8MiB").start();
    private final Weft weft = cluster.client("app");
    private final SimMachine app = cluster.clientMachine("app");
    private final Map<SimMachine, Integer> payloads = new LinkedHashMap<>();
    private boolean weightless;

    @Test
    void withNoWeightsAPublisherTakesThreeBrokersInTurnAndMoreForALargeBacklog() {
        weightless = true;
        countPayloads(frame -> Verdict.DELIVER);
        Sender sender = Sender.open(cluster, weft.publisher());

        sender.sendFor(ofSeconds(1), 300);
        cluster.world().run(ofSeconds(1));
        assertThat(payloads.values()).hasSize(3).allMatch(count -> count > 70);

        for (int i = 0; i < 300; i++) {
            sender.send(64 << 10);
        }
        Sender.assertAllOrdered(cluster, List.of(sender));
        assertThat(payloads).hasSize(5);
    }

    @Test
    void separateClientsPutALightLoadOnOneBrokerAndEachBrokerHasItsTurn() {
        List<Sender> senders = IntStream.range(0, 10)
                .mapToObj(i -> Sender.open(
                        cluster, cluster.client("app" + i).publisher().ownConnections(i % 2 == 0)))
                .toList();
        countPayloads(frame -> Verdict.DELIVER);
        Set<SimMachine> busiest = new HashSet<>();

        for (int turn = 0; turn < 5; turn++) {
            senders.forEach(sender -> sender.sendFor(ofSeconds(12), 50));
            cluster.world().run(ofSeconds(11));
            payloads.clear();
            Sender.assertAllOrdered(afterRunning(1), senders);

            SimMachine first = Collections.max(payloads.keySet(), Comparator.comparing(payloads::get));
            assertThat(payloads.get(first)).as("%s", payloads).isGreaterThan(430);
            busiest.add(first);
            IntStream.range(0, 10).forEach(i -> cluster.clientMachine("app" + i).stepClock(ofSeconds(48)));
        }

        assertThat(busiest).hasSize(5);
    }

    @Test
    void onCrowdedLinksSmallBatchesGoInRunsAndStillThroughThreeBrokers() {
        Sender sender = Sender.open(cluster, weft.publisher());
        sender.sendFor(ofSeconds(1), 100);
        cluster.world().run(ofSeconds(2));
        SimMachine[] brokerOf = new SimMachine[3000];
        cluster.world().network().intercept(frame -> {
            Sender.payloadsIn(frame).forEach(sequence -> brokerOf[sequence.intValue()] = frame.to());
            return Verdict.DELIVER;
        });

        int first = sender.positions.size();
        for (int i = first; i < brokerOf.length; i++) {
            sender.send();
        }
        Sender.assertAllOrdered(cluster, List.of(sender));

        List<SimMachine> late = Arrays.asList(brokerOf).subList(first + 500, brokerOf.length);
        assertThat(Set.copyOf(late).size()).isGreaterThanOrEqualTo(3);
        assertThat(IntStream.range(1, late.size())
                        .filter(i -> late.get(i) != late.get(i - 1))
                        .count())
                .isLessThan(late.size() / 10);
    }

    @Test
    void aSilentBrokerIsLeftWithin200Ms() {
        List<Sender> senders = warmSenders();

        cluster.world().network().partition(List.of(app), List.of(cluster.machine(2)));
        senders.forEach(sender -> sender.sendFor(ofSeconds(2), 100));
        Sender.assertAllOrdered(afterRunning(2), senders);

        assertThat(senders).allMatch(sender -> Collections.max(sender.latenciesNs) < 200_000_000L);
    }

    /** With weights, some brokers have no other connection in use, and only the probe hears them. So its answers are not delayed then. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokerThatIsHeardOnOtherConnectionsIsNotSilent(boolean evenLoad) {
        List<Sender> senders = Sender.open(cluster, weft.publisher().ownConnections(), 100);
        cluster.world().run(ofSeconds(1));
        int[] frames = {0};
        weightless = evenLoad;
        countPayloads(frame -> frame.type() == FrameType.OUTCOMES
                        && (evenLoad
                                || frame.body().getInt(BrokerOutcomes.HEADER_BYTES - 2 * Integer.BYTES)
                                        != BrokerOutcomes.PONG)
                        && ++frames[0] % 100 == 0
                        && frames[0] <= 2000
                ? Verdict.delay(ofMillis(180))
                : Verdict.DELIVER);

        senders.forEach(sender -> sender.sendFor(ofSeconds(2), 20));
        Sender.assertAllOrdered(afterRunning(2), senders);

        assertThat(frames[0]).as("the others went on after the last delay").isGreaterThan(3000);
        assertThat(weft.publishStats().resends()).isZero();
    }

    @Test
    void aSilentBrokerIsLeftWithin200MsOnOwnConnectionsToo() {
        List<Sender> senders = Sender.open(cluster, weft.publisher().ownConnections(), 20);
        senders.forEach(sender -> sender.sendFor(ofSeconds(4), 50));
        cluster.world().run(ofSeconds(2));
        senders.forEach(sender -> sender.latenciesNs.clear());

        cluster.world().network().partition(List.of(app), List.of(cluster.machine(2)));
        Sender.assertAllOrdered(afterRunning(2), senders);

        assertThat(senders).allMatch(sender -> Collections.max(sender.latenciesNs) < 200_000_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void batchesThatWereParkedAtASilentBrokerAreAskedAboutPromptly(int silent) {
        List<Sender> senders = Sender.open(cluster, weft.publisher().spread(5), 2);
        SimMachine late = cluster.machine(silent % 5 + 1);
        senders.forEach(sender -> sender.sendFor(ofSeconds(1), 5000));
        cluster.world().run(ofMillis(300));

        cluster.world()
                .network()
                .intercept(frame ->
                        frame.from() == app && frame.to() == late ? Verdict.delay(ofMillis(40)) : Verdict.DELIVER);
        cluster.world().run(ofMillis(30));
        cluster.world().network().partition(List.of(app), List.of(cluster.machine(silent)));
        Sender.assertAllOrdered(afterRunning(1), senders);

        senders.forEach(
                sender -> assertThat(Collections.max(sender.latenciesNs)).isLessThan(300_000_000L));
    }

    /** The first word after a silence says that the batch's segment has been closed, as after the loss of a replica. */
    @Test
    void aSilentBrokerDoesNotTakeBackWhatItHasDropped() {
        Sender sender = Sender.open(cluster, weft.publisher());
        sender.send();
        cluster.world().run(ofSeconds(1));
        long speaksNs = cluster.world().nowNs() + ofMillis(400).toNanos();
        boolean[] dropped = {false};
        cluster.world().network().intercept(frame -> {
            if (frame.type() != FrameType.OUTCOMES) {
                return Verdict.DELIVER;
            } else if (!dropped[0] && frame.body().readableBytes() > BrokerOutcomes.HEADER_BYTES) {
                dropped[0] = true;
                frame.body().setByte(BrokerOutcomes.HEADER_BYTES, Outcomes.RESEND);
                return Verdict.delay(ofMillis(390));
            }
            return Verdict.delay(ofNanos(Math.max(0, speaksNs - cluster.world().nowNs())));
        });

        sender.send();
        Sender.assertAllOrdered(cluster, List.of(sender));

        assertThat(sender.latenciesNs.get(1)).isLessThan(ofMillis(550).toNanos());
    }

    @Test
    void batchesThatAreHeldBehindAMissingOneShowThatACongestionHasEnded() {
        Sender sender = Sender.open(cluster, weft.publisher());
        cluster.world().network().intercept(frame -> Verdict.delay(ofMillis(frame.from() == app ? 700 : 0)));
        sender.sendFor(ofSeconds(1), 5);
        Sender.assertAllOrdered(afterRunning(6), List.of(sender));
        Set<Long> toDrop = new HashSet<>(Set.of((long) sender.positions.size()));
        countPayloads(frame -> toDrop.removeAll(Sender.payloadsIn(frame)) ? Verdict.DROP : Verdict.DELIVER);
        sender.latenciesNs.clear();

        sender.send();
        sender.sendFor(ofSeconds(1), 20);
        Sender.assertAllOrdered(afterRunning(1), List.of(sender));

        assertThat(toDrop).isEmpty();
        assertThat(Sender.longestNs(List.of(sender))).isLessThan(ofSeconds(1).toNanos());
    }

    @Test
    void aBatchParkedAtASilentBrokerIsAcknowledgedSoonAfterItsGapIsFilled() {
        Sender sender = Sender.open(cluster, weft.publisher());
        cluster.world()
                .network()
                .intercept(frame -> Sender.payloadsIn(frame).contains(0L) ? Verdict.DROP : Verdict.DELIVER);
        sender.send();
        cluster.world().run(ofMillis(20));
        countPayloads(frame -> Sender.payloadsIn(frame).contains(0L) ? Verdict.DROP : Verdict.DELIVER);
        sender.send();
        cluster.world().run(ofMillis(20));

        cluster.world().network().partition(List.of(app), List.copyOf(payloads.keySet()));
        cluster.world().run(ofSeconds(1));
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.world().runUntil("the gap is filled", ofSeconds(5), () -> !sender.positions.isEmpty());
        cluster.world().run(ofMillis(30));

        assertThat(sender.positions).containsExactly(0L, 1L);
    }

    @Test
    void aSlowBrokerIsPassedOver() {
        List<Sender> senders = warmSenders();
        SimMachine slow = cluster.machine(2);

        countPayloads(
                frame -> frame.from() == app && frame.to() == slow ? Verdict.delay(ofMillis(40)) : Verdict.DELIVER);
        senders.forEach(sender -> sender.sendFor(ofSeconds(4), 100));
        Sender.assertAllOrdered(afterRunning(4), senders);

        assertThat(payloads.get(slow)).isLessThan(payloads.get(cluster.machine(1)) / 3);
    }

    @Test
    void outcomesThatAreOnlyLateCauseNoResends() {
        List<Sender> senders = warmSenders();

        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.ANSWERS ? Verdict.delay(ofMillis(700)) : Verdict.DELIVER);
        senders.forEach(sender -> sender.sendFor(ofSeconds(3), 20));
        Sender.assertAllOrdered(afterRunning(3), senders);

        assertThat(weft.publishStats().resends()).isZero();
    }

    @Test
    void aBrokerBehindAFullLinkIsNotSilent() {
        List<Sender> senders = warmSenders();

        countPayloads(frame -> Sender.payloadsIn(frame).isEmpty() ? Verdict.DELIVER : Verdict.delay(ofMillis(170)));
        senders.forEach(Sender::send);
        Sender.assertAllOrdered(cluster, senders);

        assertThat(weft.publishStats().resends()).isZero();
    }

    @Test
    void falseAlarmsAboutSomeBrokersMakeAClientPatientWithAll() {
        List<Sender> senders = warmSenders();
        long[] resends = new long[6];

        for (int broker = 1; broker <= 5; broker++) {
            cluster.world().network().partition(List.of(app), List.of(cluster.machine(broker)));
            senders.forEach(sender -> sender.send(9000)); // Smaller ones would all go to one broker.
            cluster.world().run(ofMillis(135));
            cluster.world().network().heal();
            cluster.world().run(ofMillis(20));
            resends[broker] = weft.publishStats().resends();
        }
        Sender.assertAllOrdered(afterRunning(1), senders);

        assertThat(resends[1]).isPositive();
        assertThat(resends[5]).isEqualTo(resends[3]);
    }

    @Test
    void aSegmentThatFillsUpWaitsForItsBatchesToBeOrdered() {
        SimCluster small = new SimCluster(5, 2).start();
        Weft client = small.client("app");
        List<Sender> senders = Sender.open(small, client.publisher(), 20);
        small.world()
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.DESCRIPTORS ? Verdict.delay(ofMillis(700)) : Verdict.DELIVER);

        senders.forEach(sender -> sender.sendFor(ofSeconds(1), 20, 4096));
        small.world().run(ofSeconds(1));
        Sender.assertAllOrdered(small, senders);

        assertThat(client.publishStats().resends()).isZero();
    }

    @Test
    void aDroppedOutcomeIsAskedForWithoutThePayload() {
        List<Sender> senders = warmSenders();
        int[] drops = {1};
        countPayloads(frame -> frame.type() == FrameType.OUTCOMES && drops[0]-- > 0 ? Verdict.DROP : Verdict.DELIVER);

        senders.get(0).send();
        Sender.assertAllOrdered(cluster, senders);

        assertThat(drops[0]).isNegative();
        assertThat(payloads.values()).containsExactly(1);
    }

    @Test
    void aPauseOfTheClientIsNotBlamedOnItsBrokers() {
        List<Sender> senders = warmSenders();

        senders.forEach(Sender::send);
        cluster.world().run(ofMillis(1).dividedBy(4));
        app.pause();
        cluster.world().run(ofSeconds(1));
        app.resume();
        Sender.assertAllOrdered(cluster, senders);

        assertThat(weft.publishStats().resends()).isZero();
    }

    @Test
    void withNoWeightsANewBrokerIsUsedAtOnce() {
        weightless = true;
        countPayloads(frame -> Verdict.DELIVER);
        aNewBrokerIsUsedAtOnce();
    }

    @Test
    void aNewBrokerIsUsedAtOnce() {
        List<Sender> senders = warmSenders();
        int added = cluster.addNode("broker");
        countPayloads(frame -> Verdict.DELIVER);

        cluster.start(added);
        senders.forEach(sender -> sender.sendFor(ofSeconds(3), 50));
        Sender.assertAllOrdered(afterRunning(3), senders);

        assertThat(payloads.get(cluster.machine(added))).isGreaterThan(200);
    }

    @Test
    void aNewBrokerSharesALargeBacklogAtOnce() {
        Sender sender = Sender.open(cluster, weft.publisher());
        sender.sendFor(ofSeconds(1), 300);
        Sender.assertAllOrdered(afterRunning(2), List.of(sender));
        int added = cluster.addNode("broker");
        cluster.start(added);
        sender.sendFor(ofSeconds(1), 300);
        Sender.assertAllOrdered(afterRunning(1), List.of(sender));
        countPayloads(frame -> Verdict.DELIVER);

        for (int burst = 0; burst < 20; burst++) {
            for (int i = 0; i < 300; i++) {
                sender.send(64 << 10);
            }
            Sender.assertAllOrdered(cluster, List.of(sender));
        }

        assertThat(payloads.get(cluster.machine(added))).as("%s", payloads).isGreaterThan(200);
    }

    @Test
    void aNewBrokerHasItsTurnAtALightLoad() {
        Sender sender = Sender.open(cluster, weft.publisher());
        int added = cluster.addNode("broker");
        cluster.start(added);
        countPayloads(frame -> Verdict.DELIVER);

        for (int turn = 0; turn < 6; turn++) {
            sender.sendFor(ofSeconds(6), 500);
            Sender.assertAllOrdered(afterRunning(6), List.of(sender));
            app.stepClock(ofSeconds(54));
        }

        assertThat(payloads.get(cluster.machine(added))).as("%s", payloads).isGreaterThan(1000);
    }

    @Test
    void anIdleClientClosesItsConnectionsAndCarriesOnLater() {
        List<Sender> senders = warmSenders();

        cluster.world().run(ofSeconds(62));
        assertThat(app.traffic().connections(Service.FRONT)).isZero();
        assertThat(app.traffic().connections(Service.BROKER)).isZero();

        senders.forEach(Sender::send);
        Sender.assertAllOrdered(cluster, senders);
    }

    private List<Sender> warmSenders() {
        List<Sender> senders = Sender.open(cluster, weft.publisher(), 20);
        senders.forEach(sender -> sender.sendFor(ofMillis(500), 100));
        Sender.assertAllOrdered(afterRunning(1), senders);
        return senders;
    }

    private SimCluster afterRunning(int seconds) {
        cluster.world().run(ofSeconds(seconds));
        return cluster;
    }

    private void countPayloads(Function<Frame, Verdict> fate) {
        cluster.world().network().intercept(frame -> {
            Sender.payloadsIn(frame).forEach(sequence -> payloads.merge(frame.to(), 1, Integer::sum));
            if (weightless) {
                Weights.zero(frame);
            }
            return fate.apply(frame);
        });
    }
}
