package io.weft.testing.scale;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.FeedMessages.Interest;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Wire;
import io.weft.testing.publish.Weights;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import io.weft.testing.sim.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Links on which one small message stands for a whole batch. Wherever a frame has its mark, the batch's real size is counted, and queues.
 * Readers' reported rates are enlarged on their way. Lanes' weights are taken out, since the lanes would take the load for a light one.
 */
final class StandIns implements Function<Frame, Verdict> {
    static final int BATCH_BYTES = 64 << 10;
    static final double LINK_BYTES_PER_S = 250e6;
    static final int IN = 0;
    static final int OUT = 1;
    private static final long MARK = 0x9E3779B97F4A7C15L;
    /** A frame's header, and those of TCP, IP and Ethernet. */
    private static final int PACKET_BYTES = 80;

    private final SimWorld world;
    private final Map<SimMachine, Use> uses = new HashMap<>();

    /** One machine's traffic, by direction and service. */
    static final class Use {
        final long[][] bytes = new long[2][Service.values().length];
        final long[] frames = new long[2];
        private final long[] freeAtNs = new long[2];

        private long pass(int direction, Service service, long size, long nowNs) {
            bytes[direction][service.ordinal()] += size;
            frames[direction]++;
            freeAtNs[direction] = Math.max(nowNs, freeAtNs[direction]) + (long) (size * 1e9 / LINK_BYTES_PER_S);
            return freeAtNs[direction] - nowNs;
        }
    }

    StandIns(SimWorld world) {
        this.world = world;
    }

    static byte[] value(long nowNs) {
        return ByteBuffer.allocate(2 * Long.BYTES).putLong(MARK).putLong(nowNs).array();
    }

    static long sentNs(byte[] value) {
        return ByteBuffer.wrap(value).getLong(Long.BYTES);
    }

    Use of(SimMachine machine) {
        return uses.computeIfAbsent(machine, unused -> new Use());
    }

    void forget() {
        for (Use use : uses.values()) {
            for (int direction = IN; direction <= OUT; direction++) {
                Arrays.fill(use.bytes[direction], 0);
                use.frames[direction] = 0;
            }
        }
    }

    @Override
    public Verdict apply(Frame frame) {
        ByteBuf body = frame.body();
        Weights.zero(frame);
        if (frame.type() == FrameType.REQUEST && body.getInt(0) == Wire.tag(Interest.class)) {
            enlarge(body.slice(2 * Integer.BYTES, body.readableBytes() - 2 * Integer.BYTES));
        }
        if (frame.from() == frame.to()) {
            return Verdict.DELIVER;
        }
        long size = PACKET_BYTES + (long) bytesOf(body.array());
        long outNs = of(frame.from()).pass(OUT, frame.service(), size, world.nowNs());
        long inNs = of(frame.to()).pass(IN, frame.service(), size, world.nowNs());
        return Verdict.delay(Duration.ofNanos(Math.max(outNs, inNs)));
    }

    private static void enlarge(ByteBuf request) {
        Interest small = Wire.read(request, Interest.class);
        Wire.write(
                request.clear(),
                Interest.class,
                new Interest(
                        small.reader(),
                        small.filter(),
                        small.maySubscribe(),
                        small.server(),
                        small.batchesPerS() * BATCH_BYTES,
                        small.batchesPerS(),
                        small.rack(),
                        small.delayNs(),
                        small.standing()));
    }

    /** How many a frame's body stands for. */
    static int bytesOf(byte[] body) {
        return body.length + marks(body) * BATCH_BYTES;
    }

    private static int marks(byte[] bytes) {
        int marks = 0;
        long last = 0;
        for (byte next : bytes) {
            last = last << Byte.SIZE | (next & 0xFF);
            marks += last == MARK ? 1 : 0;
        }
        return marks;
    }
}
