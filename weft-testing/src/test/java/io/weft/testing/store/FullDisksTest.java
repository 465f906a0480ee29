package io.weft.testing.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.Publisher;
import io.weft.core.host.Disk;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What status says of full disks, and what nodes can still do on them. */
class FullDisksTest {
    private static final long RESERVE = 64 << 20;

    /** Four of six disks are left with about their reserve, at f = 2. */
    @ParameterizedTest
    @ValueSource(ints = {-1 << 20, 1 << 20, 3 << 20, 8 << 20})
    void statusSaysFullExactlyWhenPublishesAreRefused(int beyondReserve) throws IOException {
        SimCluster cluster =
                new SimCluster(1, 2).set("disk.reserved.bytes", "64MiB").set("segment.bytes", "128MiB");
        cluster.addNode("broker");
        Publisher publisher = cluster.await(cluster.start()
                .client("app")
                .publisher()
                .deliveryTimeout(ofSeconds(3))
                .openAsync());
        cluster.await(publisher.publish("t", null, new byte[1]));
        cluster.machines().subList(0, 4).forEach(machine -> leave(machine, RESERVE + beyondReserve));
        cluster.world().run(ofSeconds(1));

        boolean ready = cluster.status().ready();
        String value = "the message whose copies are counted";
        boolean acknowledged = cluster.await(
                publisher.publish("t", null, value.getBytes(ISO_8859_1)).handle((position, lost) -> lost == null));
        if (acknowledged) {
            assertThat(syncedCopies(cluster, value)).isGreaterThanOrEqualTo(3);
        }
        assertThat(acknowledged).isEqualTo(beyondReserve > 0);
        assertThat(ready).as("what status said").isEqualTo(acknowledged);
    }

    private static void leave(SimMachine machine, long freeBytes) {
        machine.disk().setCapacity(machine.disk().usedBytes() + freeBytes);
    }

    /** It cuts the power, and counts the disks that have the text. */
    private static int syncedCopies(SimCluster cluster, String text) throws IOException {
        int copies = 0;
        for (SimMachine machine : cluster.machines()) {
            machine.cutPower();
            Disk folder = machine.disk().folder("data/segments");
            ByteBuf all = Unpooled.buffer();
            for (String name : folder.list()) {
                folder.open(name).read(0, all, Integer.MAX_VALUE);
            }
            copies += all.toString(ISO_8859_1).contains(text) ? 1 : 0;
        }
        return copies;
    }
}
