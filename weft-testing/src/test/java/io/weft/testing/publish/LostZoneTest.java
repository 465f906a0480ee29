package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients outlive the servers of their zone, on a {@link Fleet} of nine brokers in three. Times are simulated. */
class LostZoneTest {
    private static final int ZONES = 3;

    @ParameterizedTest
    @CsvSource({
        "false, false, false",
        "false, true, false",
        "true, false, false",
        "true, true, false",
        "false, true, true",
        "true, true, true"
    })
    void nobodyStallsFor600Ms(boolean withLeader, boolean readersApart, boolean withRelays) {
        Fleet fleet = new Fleet(Long.getLong("weft.seed", 1), 9, ZONES, cluster -> {
            for (int i = 0; withRelays && i < 3 * ZONES; i++) {
                cluster.addNode("relay");
            }
        });
        fleet.readers = builder -> builder.useRelays(withRelays);
        fleet.rackOfClient = client -> "z" + client % ZONES;
        fleet.readersApart = readersApart;
        fleet.connect(false, Integer.MAX_VALUE);
        fleet.offer(0.1, ofSeconds(5));
        fleet.run(ofSeconds(2));
        int zone = (fleet.cluster.status().rootLeader() + (withLeader ? 0 : 1)) % ZONES;
        fleet.cluster.ids().stream()
                .filter(node -> node % ZONES == zone)
                .forEach(node -> fleet.cluster.machine(node).pause());
        Fleet.Period period = fleet.run(ofSeconds(3));
        System.out.println("without a zone: " + period);
        assertThat(period.ackMaxMs()).isLessThan(600);
        assertThat(period.deliveryMaxMs()).isBetween(1L, 600L);
        assertThat(fleet.trimmedReaders).isZero();
        Sender.assertAllOrdered(fleet.cluster, fleet.senders);
    }
}
