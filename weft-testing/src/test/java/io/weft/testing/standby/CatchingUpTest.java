package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A standby that comes back while the primary has large segments open. */
class CatchingUpTest {
    private static final int MESSAGE_BYTES = 256 << 10;

    private final Sites sites = new Sites(new SimCluster(1, 1).set("segment.bytes", "64MiB"), 1).start();
    private final List<Publisher> publishers = Stream.generate(
                    () -> sites.east.await(sites.client(sites.east).publisher().openAsync()))
            .limit(6)
            .toList();

    @Test
    void oneThatWasKilledWholeFetchesOnlyWhatItLacksAndIsNeverBusy() {
        publish(240);
        sites.awaitCaughtUp(sites.west);
        sites.west.machines().forEach(SimMachine::kill);
        sites.separate();
        publish(12);
        sites.west.ids().forEach(sites.west::start);
        sites.world.run(ofSeconds(3));
        long before = sites.fetchedAcross;

        sites.world.network().heal();
        long end = sites.east.status().end();
        sites.west.awaitStatus("it has caught up", report -> {
            assertThat(report.pairing().problem()).doesNotContain("busy");
            return report.end() == end;
        });
        publish(12);
        sites.awaitCaughtUp(sites.west);

        assertThat(sites.fetchedAcross - before).isBetween(24L * MESSAGE_BYTES, 36L * MESSAGE_BYTES);
        assertThat(sites.readAll(sites.west)).hasSize(264);
    }

    @Test
    void aBacklogCrossesOnceThoughThePrimaryTakesAWhileToAnswer() {
        sites.west.machines().forEach(SimMachine::kill);
        publish(96);
        sites.east.machines().forEach(machine -> sites.world.network().shape(machine, 2 << 20));
        sites.setOneWayDelay(ofMillis(100));

        sites.west.ids().forEach(sites.west::start);
        sites.awaitCaughtUp(sites.west);

        assertThat(sites.fetchedAcross).isBetween(96L * MESSAGE_BYTES, 100L * MESSAGE_BYTES);
    }

    private void publish(int messages) {
        for (int i = 0; i < messages; i++) {
            sites.east.await(publishers.get(i % publishers.size()).publish("orders", new byte[MESSAGE_BYTES]));
            sites.world.run(ofMillis(2));
        }
    }
}
