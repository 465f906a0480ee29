package io.weft.testing.publish;

import static io.weft.testing.publish.ThinCluster.BATCH_BYTES;
import static io.weft.testing.publish.ThinCluster.acknowledged;
import static io.weft.testing.publish.ThinCluster.outstanding;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.client.Internals;
import io.weft.client.LostException;
import io.weft.client.Weft;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Stalls, bursts and lasting overload on a {@link ThinCluster}. Times are simulated. */
class OverloadTest {
    private static final int CROWD = 1500;
    private static final int UPLINK_BYTES_PER_S = 500_000;

    enum Stall {
        ALL_NODES,
        LEADER,
        OTHER_NODE,
        CLIENTS_CUT_OFF,
        CLIENTS_PAUSED
    }

    @ParameterizedTest
    @MethodSource
    void aBacklogDrainsNearThePeak(Stall stall, int seconds, int faults, long seed) {
        ThinCluster thin = new ThinCluster(seed, faults, 0);
        double peak = thin.measurePeak();
        List<Sender> crowd = thin.open(CROWD);
        thin.offer(crowd, 0.75 * peak, ofSeconds(3 + seconds + 11));
        thin.world.run(ofSeconds(3));

        stall(thin, stall, ofSeconds(seconds));
        long backlog = outstanding(crowd);
        thin.world.run(ofSeconds(1)); // The root elects a leader, and connections come back.
        long before = acknowledged(crowd);
        int tenths = 0;
        for (; tenths < 100 && outstanding(crowd) * BATCH_BYTES > peak / 4; tenths++) {
            thin.world.run(ofMillis(100));
        }
        double drained = (acknowledged(crowd) - before) * BATCH_BYTES * 10.0 / Math.max(1, tenths) / peak;

        System.out.printf(
                "%s for %d s, f = %d, seed %d: %d batches drained at %.2f of %.1f MB/s, %d resent (simulated)%n",
                stall, seconds, faults, seed, backlog, drained, peak / 1e6, thin.resends());
        // The others may have carried the load meanwhile.
        if (tenths > 0 || stall != Stall.OTHER_NODE) {
            assertThat(drained).isGreaterThan(0.9);
        }
        thin.world.run(ofSeconds(10));
        Sender.assertAllOrdered(thin.cluster, thin.senders);
    }

    /** The timeout is short, so that for most of the time every batch is called for at its last moment. */
    @ParameterizedTest
    @MethodSource
    void lastingOverloadIsCarriedNearThePeakAndSharedFairly(int moreBrokers, long seed) {
        ThinCluster thin = new ThinCluster(seed, 1, moreBrokers);
        double peak = thin.measurePeak();
        List<Sender> crowd = thin.open(
                moreBrokers == 0 ? 500 : CROWD, machine -> {}, builder -> builder.deliveryTimeout(ofSeconds(4)));

        thin.offer(crowd, 1.5 * peak, ofSeconds(20));
        double carried = thin.carried(crowd, ofSeconds(20)) / peak;
        crowd.forEach(sender -> thin.cluster.await(sender.publisher.flushAsync()));

        double leastShare = crowd.stream()
                .mapToDouble(sender -> sender.positions.size()
                        / Math.min(
                                sender.positions.size() + sender.failures.size(),
                                20 * peak / BATCH_BYTES / crowd.size()))
                .min()
                .orElseThrow();
        System.out.printf(
                "%d more brokers, seed %d: %.2f of %.1f MB/s, least share %.2f, %d resent (simulated)%n",
                moreBrokers, seed, carried, peak / 1e6, leastShare, thin.resends());
        assertThat(carried).isGreaterThan(0.9);
        assertThat(leastShare).isGreaterThan(0.5);
        assertThat(crowd.stream().flatMap(sender -> sender.failures.stream()))
                .allMatch(LostException.class::isInstance);
    }

    /** The cluster is idle, so every publisher has credit. */
    @ParameterizedTest
    @CsvSource({"1, 100, 10000, true", "1, 30, 200000, true", "1, 100, 10000, false", "100, 100, 10000, false"})
    void aBacklogDrainsOnTheClientsOwnThinLink(int clients, int publishers, int bytes, boolean ownConnections) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        List<Sender> crowd = thin.openBehind(UPLINK_BYTES_PER_S, clients, publishers / clients, ownConnections);
        crowd.forEach(sender -> sender.sendFor(ofSeconds(40), 0.75 * UPLINK_BYTES_PER_S / bytes / publishers, bytes));
        thin.world.run(ofSeconds(5));

        stall(thin, Stall.CLIENTS_CUT_OFF, ofSeconds(10));
        thin.world.run(ofSeconds(2));
        double drained = thin.carried(crowd, ofSeconds(20)) / BATCH_BYTES * bytes / UPLINK_BYTES_PER_S;

        System.out.printf(
                "%d x %d bytes: drained at %.2f of the uplink, %d resent (simulated)%n",
                publishers, bytes, drained, thin.resends());
        assertThat(drained).isGreaterThan(0.9);
        thin.world.run(ofSeconds(20));
        Sender.assertAllOrdered(thin.cluster, crowd);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 100, 2000, true",
        "1, 30, 50000, true",
        "1, 10, 500000, true",
        "1, 1, 500000, false",
        "50, 50, 2000, false",
        "20, 20, 50000, false",
        "10, 10, 200000, false"
    })
    void lastingOverloadFillsTheClientsOwnThinLink(int clients, int publishers, int bytes, boolean ownConnections) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        List<Sender> crowd = thin.openBehind(UPLINK_BYTES_PER_S, clients, publishers / clients, ownConnections);
        crowd.forEach(
                sender -> sender.sendExactly(ofSeconds(120), 1.5 * UPLINK_BYTES_PER_S / bytes / publishers, bytes));

        double carried = thin.carried(crowd, ofSeconds(120)) / BATCH_BYTES * bytes / UPLINK_BYTES_PER_S;
        thin.world.run(ofSeconds(60));

        System.out.printf(
                "%d x %d bytes: %.2f of the uplink, %d resent (simulated)%n",
                publishers, bytes, carried, thin.resends());
        assertThat(carried).isGreaterThan(0.9);
        assertThat(outstanding(crowd)).isZero();
        assertThat(crowd).allMatch(sender -> sender.positions.size() > acknowledged(crowd) / publishers / 2);
        assertThat(crowd.stream().flatMap(sender -> sender.failures.stream()))
                .allMatch(LostException.class::isInstance);
    }

    /** The crowd has been idle, so all of it holds credit. The clients' link or the nodes' is the limit. */
    @ParameterizedTest
    @MethodSource
    void aBurstIsUploadedOnceAndAQuietPublisherGetsThrough(int publishers, int bytes, boolean thinClient, long seed) {
        ThinCluster thin = new ThinCluster(seed, 1, 0);
        double peak = thin.measurePeak();
        List<Sender> quiet = thin.open(1);
        List<Sender> crowd = thin.open(
                publishers,
                machine -> thin.world.network().shape(machine, (long) (thinClient ? peak / 20 : 10 * peak)),
                builder -> builder.maxMessageBytes(8 << 20));
        thin.world.run(ofSeconds(2));

        long startNs = thin.world.nowNs();
        crowd.forEach(sender -> sender.send(bytes));
        quiet.get(0).sendFor(ofSeconds(2), 20);
        thin.world.runUntil(
                "the burst is over", ofSeconds(60), () -> crowd.stream().allMatch(sender -> sender.outstanding() == 0));

        double carried = (double) publishers * bytes * 1e9 / (thin.world.nowNs() - startNs) / peak;
        double uploads = (double) thin.uploadedBytes() / publishers / bytes;
        System.out.printf(
                "%d x %d bytes, seed %d: %.2f of the peak, uploaded %.2f times, quiet at most %d ms (simulated)%n",
                publishers, bytes, seed, carried, uploads, Sender.longestNs(quiet) / 1_000_000);
        assertThat(uploads).isLessThan(1.15);
        // The clients' thin links carry half of the peak. A burst's time takes in its start, and its last copies.
        assertThat(carried).isGreaterThan((thinClient ? 0.5 : 1) * 0.6);
        assertThat(Sender.longestNs(quiet)).isLessThan(ofSeconds(4).toNanos());
        Sender.assertAllOrdered(thin.cluster, thin.senders);
    }

    /** One user has many more connections than the other, and one of its clients has far larger batches. */
    @ParameterizedTest
    @MethodSource("seeds")
    void usersShareEquallyAndSoDoTheClientsOfOne(long seed) {
        ThinCluster thin = new ThinCluster(seed, 1, 0);
        thin.measurePeak();
        List<Sender> few = openBusy(thin, 1, 8, BATCH_BYTES);
        List<Sender> many = openBusy(thin, 2, 30, BATCH_BYTES);
        List<Sender> large = openBusy(thin, 2, 10, 8 * BATCH_BYTES);
        thin.world.run(ofSeconds(4));
        long[] before = {acknowledged(few), acknowledged(many), acknowledged(large)};
        thin.world.run(ofSeconds(6));

        double ofFew = acknowledged(few) - before[0];
        double ofMany = acknowledged(many) - before[1];
        double ofLarge = 8.0 * (acknowledged(large) - before[2]);
        System.out.printf("seed %d: shares of %.0f, %.0f and %.0f (simulated)%n", seed, ofFew, ofMany, ofLarge);
        assertThat(ofFew / (ofMany + ofLarge)).isBetween(0.8, 1.25);
        assertThat(ofLarge / large.size() / (ofMany / many.size())).isBetween(0.8, 1.25);
    }

    /** As a Kafka listener's does, one client publishes for twenty. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aGatewayGetsAShareForEachOfItsClients(long seed) {
        ThinCluster thin = new ThinCluster(seed, 1, 0);
        Weft gateway = thin.cluster.client("gateway");
        Internals.publishFor(gateway, () -> 20);
        List<Sender> behind = Sender.open(thin.cluster, gateway.publisher().bufferBytes(64L * BATCH_BYTES), 20);
        List<Sender> direct = thin.open(20, machine -> {}, builder -> builder.bufferBytes(64L * BATCH_BYTES));
        thin.offer(behind, 3e7, ofSeconds(10));
        thin.offer(direct, 3e7, ofSeconds(10));
        thin.world.run(ofSeconds(4));
        long[] before = {acknowledged(behind), acknowledged(direct)};
        thin.world.run(ofSeconds(6));

        double ratio = (double) (acknowledged(behind) - before[0]) / (acknowledged(direct) - before[1]);
        System.out.printf("seed %d: the gateway got %.2f of what the others did (simulated)%n", seed, ratio);
        assertThat(ratio).isBetween(0.7, 1.4);
    }

    static Stream<Arguments> clientsThatDieWhileTheyWaitHoldNobodyUp() {
        return seeded(List.of(100, BATCH_BYTES), List.of(200, 1_000_000));
    }

    @ParameterizedTest
    @MethodSource
    void clientsThatDieWhileTheyWaitHoldNobodyUp(int publishers, int bytes, long seed) {
        ThinCluster thin = new ThinCluster(seed, 1, 0);
        double peak = thin.measurePeak();
        thin.open(publishers)
                .forEach(sender ->
                        IntStream.range(0, bytes > BATCH_BYTES ? 1 : 50).forEach(i -> sender.send(bytes)));
        List<SimMachine> doomed = List.copyOf(thin.clientMachines);
        List<Sender> living = openBusy(thin, 1, 40, BATCH_BYTES);
        thin.world.run(ofSeconds(2));

        doomed.forEach(SimMachine::cutPower);
        thin.world.run(ofSeconds(2));

        assertThat(thin.carried(living, ofSeconds(3))).isGreaterThan(0.85 * peak);
    }

    @Test
    void slowUploadsOfLargeBatchesHoldUpNoSmallerOne() {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        List<Sender> quick = thin.open(1);
        List<Sender> slow = thin.open(
                30,
                machine -> thin.world.network().shape(machine, 1_000_000),
                builder -> builder.maxMessageBytes(8 << 20));
        slow.forEach(sender -> sender.send(6 << 20));
        thin.world.run(ofSeconds(3));

        quick.get(0).sendFor(ofSeconds(5), 2, 300_000);
        thin.world.run(ofSeconds(7));

        assertThat(quick.get(0).outstanding()).isZero();
        assertThat(Sender.longestNs(quick)).isLessThan(ofSeconds(1).toNanos());
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 1"})
    void aSaturatedLaneAnswersEveryQuestionButNoPadding(boolean overloaded, int pongs) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        thin.measurePeak();
        long publisher =
                thin.open(1, machine -> {}, builder -> builder).get(0).publisher.id();
        Loop loop = thin.clientMachines.get(0).newLoop();
        openBusy(thin, 1, overloaded ? 40 : 0, BATCH_BYTES);
        thin.world.run(ofSeconds(3));
        List<Integer> residences = new ArrayList<>();
        AtomicInteger answers = new AtomicInteger();
        Routes routes = new Routes().onFrame(FrameType.OUTCOMES, (session, body) -> {
            residences.add(BrokerOutcomes.residenceUs(body));
            answers.addAndGet((body.readableBytes() - BrokerOutcomes.HEADER_BYTES) / BrokerOutcomes.BYTES);
        });

        loop.execute(() -> {
            Endpoint broker = new Endpoint(thin.cluster.machine(1).address(), Service.BROKER);
            Connection raw = Session.connect(loop, broker, routes).connection();
            raw.send(raw.frame(FrameType.BATCHES, 0));
            ByteBuf questions = raw.frame(FrameType.BATCHES, 0);
            for (int sequence = 0; sequence < 500; sequence++) {
                Submissions.writeQuestion(questions, Submissions.ASK, 0, publisher, sequence, 1);
            }
            raw.send(questions);
            loop.schedule(ofSeconds(1).toNanos(), () -> {
                ByteBuf padding = raw.frame(FrameType.BATCHES, 0);
                Submissions.writePadding(padding, 500, loop.random());
                raw.send(padding);
            });
        });
        thin.world.run(ofSeconds(3));

        assertThat(residences).filteredOn(us -> us == BrokerOutcomes.PONG).hasSize(pongs);
        assertThat(answers).hasValue(500);
    }

    /** A few send batches of the default size, and a crowd sends small ones. All are idle for seconds in between. */
    @ParameterizedTest
    @CsvSource({"10, 131072", "1000, 1024"})
    void aLightLoadNeverAsksForCreditAndAnIdleOneIsSilent(int publishers, int bytes) {
        ThinCluster thin = new ThinCluster(1, 1, 0);
        List<Sender> senders = thin.open(publishers);
        thin.world.run(ofSeconds(1));
        AtomicInteger wants = new AtomicInteger();
        thin.world.network().intercept(frame -> {
            wants.addAndGet(Sender.submissionsIn(frame, Submissions.WANT).size());
            return Verdict.DELIVER;
        });

        senders.forEach(sender -> sender.sendFor(ofSeconds(10), 0.3, bytes));
        thin.world.run(ofSeconds(12));
        long sentBytes = thin.uploadedBytes();
        thin.world.run(ofSeconds(10));

        assertThat(acknowledged(senders)).isGreaterThan(publishers);
        assertThat(wants).hasValue(0);
        assertThat(thin.uploadedBytes()).isEqualTo(sentBytes);
        Sender.assertAllOrdered(thin.cluster, senders);
    }

    static LongStream seeds() {
        return LoadedCluster.seeds();
    }

    static Stream<Arguments> aBacklogDrainsNearThePeak() {
        return seeded(
                List.of(Stall.ALL_NODES, 10, 1),
                List.of(Stall.ALL_NODES, 4, 2),
                List.of(Stall.LEADER, 10, 1),
                List.of(Stall.OTHER_NODE, 10, 1),
                List.of(Stall.CLIENTS_CUT_OFF, 10, 1),
                List.of(Stall.CLIENTS_PAUSED, 4, 1));
    }

    static Stream<Arguments> lastingOverloadIsCarriedNearThePeakAndSharedFairly() {
        return seeded(List.of(0), List.of(9));
    }

    static Stream<Arguments> aBurstIsUploadedOnceAndAQuietPublisherGetsThrough() {
        return seeded(
                List.of(CROWD, 64 << 10, false),
                List.of(150, 1 << 20, false),
                List.of(100, 1 << 20, true),
                List.of(30, 6 << 20, false));
    }

    private static Stream<Arguments> seeded(List<?>... cases) {
        return seeds().boxed()
                .flatMap(seed -> Stream.of(cases)
                        .map(values -> Arguments.of(
                                Stream.concat(values.stream(), Stream.of(seed)).toArray())));
    }

    /** Publishers of one user that always have batches waiting, for ten seconds. */
    private static List<Sender> openBusy(ThinCluster thin, long user, int publishers, int bytes) {
        List<Sender> senders = thin.open(
                publishers, machine -> machine.actAs(new User(user)), builder -> builder.bufferBytes(64L * bytes));
        senders.forEach(sender -> sender.sendFor(ofSeconds(10), 300.0 * BATCH_BYTES / bytes, bytes));
        return senders;
    }

    private record User(long id) implements Principal {
        @Override
        public boolean may(Right right, String name) {
            return true;
        }

        @Override
        public boolean mayAll(Right right) {
            return true;
        }
    }

    private static void stall(ThinCluster thin, Stall stall, Duration time) {
        int leader = thin.cluster.status().rootLeader();
        List<SimMachine> paused = switch (stall) {
            case ALL_NODES -> thin.cluster.machines();
            case LEADER -> List.of(thin.cluster.machine(leader));
            case OTHER_NODE -> List.of(thin.cluster.machine(leader % 3 + 1));
            case CLIENTS_PAUSED -> thin.clientMachines;
            case CLIENTS_CUT_OFF -> List.of();
        };
        if (stall == Stall.CLIENTS_CUT_OFF) {
            thin.world.network().partition(thin.clientMachines, thin.cluster.machines());
        }
        paused.forEach(SimMachine::pause);
        thin.world.run(time);
        paused.forEach(SimMachine::resume);
        thin.world.network().heal();
    }
}
