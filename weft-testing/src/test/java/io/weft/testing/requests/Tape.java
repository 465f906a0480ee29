package io.weft.testing.requests;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Propose;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The requests that clients sent during a call, and those that nodes sent to the root, to be delivered again later. */
final class Tape {
    private static final Set<Service> SERVICES = Set.of(Service.FRONT, Service.LAG, Service.ROOT);

    private final SimCluster cluster;
    private final List<Copy> copies = new ArrayList<>();

    private record Copy(SimMachine from, Endpoint to, byte[] bytes) {
        boolean isOf(Class<?> type) {
            ByteBuf body = Unpooled.wrappedBuffer(bytes);
            int tag = body.readInt();
            return tag == Wire.tag(type)
                    || (tag == Wire.tag(ChangeCluster.class)
                            && Wire.read(body.skipBytes(Integer.BYTES), ChangeCluster.class)
                                            .tag()
                                    == Wire.tag(type));
        }
    }

    Tape(SimCluster cluster, Runnable call) {
        this.cluster = cluster;
        cluster.world().network().intercept(this::record);
        call.run();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
    }

    boolean has(Class<?> request) {
        return copies.stream().anyMatch(copy -> copy.isOf(request));
    }

    /** Sends each on a connection of its own, which its sender has closed by the time that it arrives. */
    void replay(Runnable afterEach) {
        for (Copy copy : copies) {
            Loop loop = copy.from.newLoop();
            loop.execute(() -> {
                Connection connection = loop.connect(copy.to, new Deaf());
                connection.send(
                        connection.frame(FrameType.REQUEST, copy.bytes.length).writeBytes(copy.bytes));
                connection.close();
            });
            cluster.world().run(Duration.ofMillis(200));
            afterEach.run();
        }
    }

    private Verdict record(SimNetwork.Frame frame) {
        if (frame.type() == FrameType.REQUEST && SERVICES.contains(frame.service())) {
            Copy copy = new Copy(
                    frame.from(),
                    new Endpoint(frame.to().address(), frame.service()),
                    ByteBufUtil.getBytes(frame.body()));
            if (!copy.isOf(Propose.class)) {
                copies.add(copy);
            }
        }
        return Verdict.DELIVER;
    }

    private static final class Deaf implements Receiver {
        @Override
        public void onFrame(FrameType type, ByteBuf body) {}

        @Override
        public void onClose(Failure cause) {}
    }
}
