package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code weft status} against a stand-in for a node, since real processes of one release are never in an upgrade. */
class StatusInAnUpgradeTest {
    private static final String REASON = "which disks have failed is not known";

    @Test
    void failedDisksAreShownAsUnknownWhileTheRootDoesNotHearOfThem() throws IOException {
        Cli.Ran status = statusWith(new UnfitBrokers(List.of(), List.of(), false));

        assertThat(status.out()).contains("\"unfit_brokers\":null");
        assertThat(status.err()).contains(REASON);
    }

    @Test
    void afterwardsNoneIsShownAsNone() throws IOException {
        Cli.Ran status = statusWith(UnfitBrokers.NONE);

        assertThat(status.out()).contains("\"unfit_brokers\":[]");
        assertThat(status.err()).doesNotContain(REASON);
    }

    private static Cli.Ran statusWith(UnfitBrokers disks) throws IOException {
        Status.Report report =
                new Status.Report("test", 1, 1, 1, 0, 0, true, "", List.of(), List.of(), 0, 0, List.of());
        Routes answers = new Routes()
                .onRequest(Status.class, (request, reply) -> reply.send(report))
                .onRequest(ListUnfitBrokers.class, (request, reply) -> reply.send(disks));
        MemoryBudget memory = MemoryBudget.unlimited();
        try (Transport node = new Transport(new Credentials("test", "", null), Throwable::printStackTrace)) {
            Listener listener = new Listener(
                    node,
                    new Listener.Options(
                            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                            "stand-in:1",
                            null,
                            Gate.OPEN,
                            new ConnectionLimit(10, memory.share(MemoryUse.CONNECTIONS), false),
                            memory));
            listener.serve(Service.FRONT, List.of(new Listener.Lane(node.newLoop("front"), answers)));
            return Cli.at("127.0.0.1:" + listener.port()).run("status --json").expect(0);
        }
    }
}
