package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.LostException;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishers that name their zone, on a {@link Fleet} of nine brokers in three. Times are simulated. */
class OwnZoneTest {
    private static final int ZONES = 3;

    private final Fleet fleet = new Fleet(Long.getLong("weft.seed", 1), 9, ZONES);
    private final Map<SimMachine, Integer> zones = new HashMap<>();
    private final Map<Service, Long> crossed = new EnumMap<>(Service.class);
    private long published;
    private long publishedAbroad;

    @ParameterizedTest
    @CsvSource({"0.05, false", "0.6, false", "0.6, true"})
    void onlyTheTwoCopiesCrossZones(double share, boolean ownConnections) {
        fleet.evenOutLinks();
        assertOnlyCopiesCross(share, ownConnections);
        assertThat(crossed.getOrDefault(Service.FETCH, 0L)).isLessThan(published / 20);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.05, 0.5})
    void soItIsOnUnevenLinks(double share) {
        assertOnlyCopiesCross(share, false);
    }

    @Test
    void alsoWithConnectionsOfThePublishersOwn() {
        assertOnlyCopiesCross(0.5, true);
    }

    private void assertOnlyCopiesCross(double share, boolean ownConnections) {
        Fleet.Period period = measure(client -> client % ZONES, share, ownConnections);

        assertThat(publishedAbroad).isLessThan(published / 20);
        assertThat(publishedAbroad + crossed.get(Service.STORE)).isLessThan(published * 205 / 100);
        assertThat(period.ackP99Ms()).isLessThan(60);
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }

    /** The zone's brokers send this load to the readers, and could send the copies of only half of it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAZoneCannotTakeGoesToTheOthers(boolean ownConnections) {
        Fleet.Period period = measure(client -> 0, 0.5, ownConnections);

        assertThat(period.carried()).isGreaterThan(0.47);
        assertThat(period.ackP99Ms()).isLessThan(100);
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishersOutliveTheirZonesBrokersAndReturnToThem(boolean ownConnections) {
        measure(client -> client % ZONES, 0.2, ownConnections);
        List<SimMachine> lost = fleet.brokers.stream()
                .map(fleet.cluster::machine)
                .filter(broker -> zones.get(broker) == 0)
                .toList();

        fleet.offer(0.2, ofSeconds(14));
        lost.forEach(SimMachine::pause);
        Fleet.Period without = fleet.run(ofSeconds(2));
        lost.forEach(SimMachine::resume);
        fleet.run(ofSeconds(11));
        count();

        System.out.println("without a zone: " + without);
        assertThat(without.ackMaxMs()).isLessThan(600);
        assertThat(publishedAbroad).isLessThan(published / 20);
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }

    /** From the third second on, the backlog is longer than the publishers wait. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void halfAsMuchAgainAsTheLinksAllowStillFillsThem(boolean ownConnections) {
        fleet.evenOutLinks();
        fleet.publishers = builder -> builder.deliveryTimeout(ofSeconds(1));
        fleet.rackOfClient = client -> "z" + client % ZONES;
        fleet.connect(ownConnections, Integer.MAX_VALUE);
        fleet.offer(1.5, ofSeconds(7));
        fleet.run(ofSeconds(3));

        Fleet.Period period = fleet.run(ofSeconds(4));
        fleet.run(ofSeconds(3));

        System.out.println("overloaded: " + period);
        assertThat(period.carried()).isGreaterThan(0.85);
        assertThat(fleet.senders).allMatch(sender -> sender.outstanding() == 0);
        assertThat(fleet.senders.stream().flatMap(sender -> sender.failures.stream()))
                .isNotEmpty()
                .allMatch(LostException.class::isInstance);
    }

    /** Each zone stores everything, so the slowest sets the limit. Its clients must get no less than the others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unevenZonesShareAnOverloadFairlyAndNoOutcomeIsUnknown(boolean ownConnections) {
        fleet.publishers = builder -> builder.deliveryTimeout(ofSeconds(1)).giveUpTimeout(ofSeconds(1));
        fleet.rackOfClient = client -> "z" + client % ZONES;
        fleet.connect(ownConnections, Integer.MAX_VALUE);
        double limit = fleet.slowestZonesShare(ZONES);
        fleet.offer(1.5 * limit, ofSeconds(5));
        fleet.run(ofSeconds(3));
        fleet.senders.forEach(sender -> sender.positions.clear());
        Fleet.Period period = fleet.run(ofSeconds(2));
        long[] byZone = new long[ZONES];
        for (int i = 0; i < fleet.senders.size(); i++) {
            byZone[i * fleet.clients.size() / fleet.senders.size() % ZONES] +=
                    fleet.senders.get(i).positions.size();
        }
        fleet.run(ofSeconds(3));
        System.out.printf("overloaded: %s, where %.2f fit; by zone %s%n", period, limit, Arrays.toString(byZone));
        assertThat(period.carried()).isGreaterThan(0.85 * limit);
        LongSummaryStatistics shares = Arrays.stream(byZone).summaryStatistics();
        assertThat(shares.getMin()).isGreaterThan(shares.getMax() * 85 / 100);
        assertThat(fleet.senders).allMatch(sender -> sender.outstanding() == 0);
        assertThat(fleet.senders.stream().flatMap(sender -> sender.failures.stream()))
                .isNotEmpty()
                .allMatch(LostException.class::isInstance);
    }

    private Fleet.Period measure(IntUnaryOperator zoneOfClient, double share, boolean ownConnections) {
        fleet.cluster.ids().forEach(id -> zones.put(fleet.cluster.machine(id), id % ZONES));
        fleet.rackOfClient = client -> {
            zones.put(fleet.cluster.clientMachine("app" + client), zoneOfClient.applyAsInt(client));
            return "z" + zoneOfClient.applyAsInt(client);
        };
        fleet.connect(ownConnections, Integer.MAX_VALUE);
        fleet.world.network().intercept(frame -> {
            long bytes = frame.body().readableBytes();
            long abroad = Objects.equals(zones.get(frame.from()), zones.get(frame.to())) ? 0 : bytes;
            crossed.merge(frame.service(), abroad, Long::sum);
            published += frame.service() == Service.BROKER ? bytes : 0;
            publishedAbroad += frame.service() == Service.BROKER ? abroad : 0;
            return Verdict.DELIVER;
        });
        fleet.offer(share, ofSeconds(3));
        fleet.run(ofSeconds(2));
        return count();
    }

    private Fleet.Period count() {
        published = publishedAbroad = 0;
        crossed.clear();
        Fleet.Period period = fleet.run(ofSeconds(1));
        System.out.printf(
                "%s; %.3f sent abroad, %.2f bytes across zones for each: %s%n",
                period, (double) publishedAbroad / published, (double) crossedBytes() / published, crossed);
        return period;
    }

    private long crossedBytes() {
        return crossed.values().stream().mapToLong(Long::longValue).sum();
    }
}
