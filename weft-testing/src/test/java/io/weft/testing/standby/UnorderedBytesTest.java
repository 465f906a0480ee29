package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Transaction;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a standby has copied counts for {@code retention.bytes} only as far as it has positions there. */
class UnorderedBytesTest {
    private static final int MESSAGE_BYTES = 20_000;

    private final Sites sites = new Sites(3);
    private Weft weft;
    private Publisher publisher;

    @Test
    void whatWasCopiedForNoCutTrimsNothingAfterAPromotionAndIsDeleted() {
        start();
        publish(60);
        sites.awaitCaughtUp(sites.west);
        SortedMap<Long, String> had = sites.readAll(sites.west);
        sites.separate();
        publish(100);
        long before = sites.fetchedAcross;
        // The newest cross first, and the others never do.
        sites.dropIf(frame -> sites.fetchedAcross - before > 70 * MESSAGE_BYTES
                && frame.type() == FrameType.BYTES
                && sites.east.machines().contains(frame.from()));
        sites.world.network().heal();
        sites.world.run(ofSeconds(40));
        assertThat(sites.west.status().end()).isEqualTo(60);
        long files = files(sites.west, "");

        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.world.run(ofSeconds(30));

        assertThat(sites.readAll(sites.west)).hasSize(60).isEqualTo(had);
        assertThat(files(sites.west, "")).isLessThan(files - 20);
    }

    @Test
    void abortedBytesTrimNothingAtEitherSiteAndBothThinThemOut() {
        start();
        Transaction open = sites.east.await(sites.east
                .await(weft.transactor("import").batchBytes(4 << 10).openAsync())
                .beginAsync());
        for (int turn = 0; turn < 300; turn++) {
            open.publish("bulk", new byte[MESSAGE_BYTES / 2]);
            sites.publish(publisher, "orders", turn, 1);
            sites.world.run(ofMillis(30));
        }
        sites.awaitCaughtUp(sites.west);

        sites.east.await(open.abortAsync());
        sites.world.run(ofSeconds(30));
        assertThat(files(sites.west, ".thin")).isGreaterThan(20);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.world.run(ofSeconds(20));

        assertThat(sites.readAll(sites.west)).hasSize(300);
    }

    @Test
    void aNewStandbyNeedsRoomOnlyForWhatHasPositions() {
        Stream.of(sites.east, sites.west)
                .forEach(site -> site.set("segment.bytes", "1MiB").set("disk.reserved.bytes", "8MiB"));
        sites.east.start();
        weft = sites.client(sites.east);
        sites.east.await(weft.admin().topics().create("claims", Map.of("conditional", "true")));
        for (int call = 0; call < 2_000; call++) {
            sites.east.await(weft.publishIf("claims", new byte[] {(byte) (call / 10)}, 0, new byte[40_000]));
        }
        sites.world.run(ofSeconds(30));

        sites.west.machines().forEach(node -> node.disk().setCapacity(32 << 20));
        sites.west.start();
        sites.awaitCaughtUp(sites.west);

        assertThat(sites.readAll(sites.west)).hasSize(200).isEqualTo(sites.readAll(sites.east));
    }

    private void start() {
        sites.east.set("retention.bytes", "1500KiB");
        sites.west.set("retention.bytes", "1500KiB");
        weft = sites.start().client(sites.east);
        publisher = sites.east.await(weft.publisher().openAsync());
    }

    private void publish(int count) {
        for (int i = 0; i < count; i++) {
            sites.east.await(publisher.publish("orders", new byte[MESSAGE_BYTES]));
        }
    }

    private static long files(SimCluster cluster, String suffix) {
        return cluster.machines().stream()
                .flatMap(node -> node.disk().paths().stream())
                .filter(path -> path.endsWith(suffix))
                .count();
    }
}
