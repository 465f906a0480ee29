package io.weft.core.broker;

import io.netty.buffer.ByteBuf;
import io.weft.core.shard.Descriptors;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.BrokerOutcomes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lane's side of one publishing connection. It gathers a turn's reports into one frame. A client that does not read
 * them is not read from either, so what waits for it is bounded by what it has in the ring and the parked table.
 *
 * <p>A client counts a batch against its window until it has the outcome, but the window is for bytes that are not yet
 * stored. So it is widened by those that are. While the ordering stalls, storing then goes on, and leaves no backlog.
 */
final class Client {
    private static final long SIGN_OF_LIFE_NS = 20_000_000L;
    /** Less than the silence after which a client leaves a broker. */
    private static final long ARRIVING_PERIOD_NS = 10_000_000L;
    /** A thin link can leave this long between two packets. */
    private static final long ARRIVING_GAP_NS = 1_000_000_000L;

    /** What the lane says at the start of each frame. */
    interface Header {
        void write(ByteBuf frame, boolean withLoad, int residenceUs, long nowNs);
    }

    private final Loop loop;
    private final Connection connection;
    private final Header header;
    private final OncePerTurn flush;
    private @Nullable ByteBuf frame;
    private int lastFrameBytes;
    private long sentNs = Long.MIN_VALUE;
    private long heardNs = Long.MIN_VALUE;
    /** Until when a frame counts as arriving. */
    private long arrivesUntilNs = Long.MIN_VALUE;

    private boolean watchesArrival;

    /** What it has in the ring, which {@link Share} keeps count of. */
    int units;
    /** The sum of {@link Slot#storedUnits}. */
    int storedUnits;

    private int toldStoredUnits;
    private int headerAt;

    Client(Loop loop, Connection connection, Header header) {
        this.loop = loop;
        this.connection = connection;
        this.header = header;
        this.flush = new OncePerTurn(loop, this::flush);
    }

    Principal principal() {
        return connection.principal();
    }

    void report(byte code, long publisher, long sequence, long value) {
        BrokerOutcomes.write(frame(BrokerOutcomes.UNTIMED), code, publisher, sequence, value);
    }

    /** Passes on a shard's answer. The first of a frame says how long it was here, which tells the client the rest. */
    void answer(Slot slot, byte code, long value) {
        if (frame == null && slot.kind == Descriptors.ORDER) {
            frame(BrokerOutcomes.micros(loop.nowNs() - slot.admittedNs));
        }
        report(code, slot.publisher, slot.sequence, value);
    }

    /**
     * Answers a ping. A ping may be queued behind much else, so a steady stream of batches that gets no reports is
     * answered now and then too.
     */
    void onHeard(boolean ping, long nowNs) {
        if (ping || (sentNs < nowNs - SIGN_OF_LIFE_NS && heardNs > sentNs)) {
            frame(ping ? BrokerOutcomes.PONG : BrokerOutcomes.UNTIMED);
        }
        heardNs = nowNs;
        arrivesUntilNs = Long.MIN_VALUE;
    }

    /** A part of a frame has come. Pings wait behind it, and its sender cannot see how far it has got. */
    void onArriving(long nowNs) {
        arrivesUntilNs = nowNs + ARRIVING_GAP_NS;
        if (!watchesArrival) {
            watchesArrival = true;
            watchArrival(nowNs);
        }
    }

    private void watchArrival(long sinceNs) {
        loop.schedule(ARRIVING_PERIOD_NS, () -> {
            watchesArrival = loop.nowNs() < arrivesUntilNs;
            if (watchesArrival) {
                if (heardNs <= sinceNs && connection.isWritable()) {
                    frame(BrokerOutcomes.ARRIVING);
                }
                watchArrival(loop.nowNs());
            }
        });
    }

    /** A batch has been stored. The next outcome may be far off, so it is told before it can run out of window. */
    void onStored(int windowUnits) {
        if (storedUnits - toldStoredUnits > windowUnits / 2) {
            frame(BrokerOutcomes.UNTIMED);
        }
    }

    private ByteBuf frame(int residenceUs) {
        if (frame == null) {
            frame = connection.frame(
                    FrameType.OUTCOMES, Math.max(lastFrameBytes, BrokerOutcomes.HEADER_BYTES + BrokerOutcomes.BYTES));
            headerAt = frame.writerIndex();
            header.write(frame, BrokerOutcomes.hasLoad(connection.peerRelease()), residenceUs, loop.nowNs());
            flush.request();
        }
        return frame;
    }

    private void flush() {
        ByteBuf ready = Objects.requireNonNull(frame);
        frame = null;
        BrokerOutcomes.addToWindow(ready, headerAt, storedUnits);
        toldStoredUnits = storedUnits;
        lastFrameBytes = ready.readableBytes();
        sentNs = loop.nowNs();
        connection.send(ready);
        if (!connection.isWritable()) {
            connection.setReading(false);
        }
    }
}
