package io.weft.core.broker;

import io.netty.buffer.ByteBuf;
import io.weft.core.shard.Descriptors;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lane's side of one publishing connection. It gathers a turn's reports and its credit into one frame. A client that does not read
 * them is not read from either, so what waits for it is bounded by what it has in the ring and the parked table.
 */
final class LaneClient {
    private static final long SIGN_OF_LIFE_NS = 20_000_000L;
    /** Less than the silence after which a client leaves a broker. */
    private static final long ARRIVING_PERIOD_NS = 10_000_000L;
    /** A client of release 0.3 bears silence only for as long as its frame has been arriving. It is spoken to after this part of that. */
    private static final int PATIENCE_PART = 8;

    /** What the lane says at the start of each frame. */
    interface Header {
        void write(ByteBuf frame, int residenceUs, long nowNs);
    }

    final Credit credit;
    /** What it has in the ring, which that keeps count of. */
    int units;
    /** The sum of {@link Slot#storedUnits}. */
    int storedUnits;
    /** How many of its batches are being stored. */
    int writing;
    /** The rest of a frame that the ring had no room for. Nothing more is read meanwhile. */
    @Nullable
    ByteBuf rest;

    private final Loop loop;
    private final Session session;
    private final Connection connection;
    private final Header header;
    private final CreditPool pool;
    private final OncePerTurn flush;
    private @Nullable ByteBuf frame;
    private int lastFrameBytes;
    private int headerAt;
    private long sentNs = Long.MIN_VALUE;
    private long heardNs = Long.MIN_VALUE;
    /** Until when a frame counts as arriving. */
    private long arrivesUntilNs = Long.MIN_VALUE;

    private long arrivesSinceNs;
    private Loop.@Nullable Timer watch;
    private boolean closed;

    LaneClient(Loop loop, Session session, Header header, CreditPool pool) {
        this.loop = loop;
        this.session = session;
        this.connection = session.connection();
        this.header = header;
        this.pool = pool;
        this.flush = new OncePerTurn(loop, this::flush);
        this.credit = pool.open(this);
    }

    Principal principal() {
        return connection.principal();
    }

    /** Its batches that the shard has yet to answer, by their size. */
    int unansweredUnits() {
        return units + storedUnits;
    }

    void report(byte code, long publisher, long sequence, long value) {
        BrokerOutcomes.write(frame(BrokerOutcomes.UNTIMED), code, publisher, sequence, value);
    }

    /** Passes on a shard's answer. The first of a frame says how long it was here, which tells the client the rest. */
    void answer(Slot slot, byte code, long value) {
        if (frame == null && slot.kind == Descriptors.ORDER) {
            frame(BrokerOutcomes.micros(loop.nowNs() - slot.admittedNs));
        }
        if (slot.key != null && slot.key.wasSentAgain()) {
            report(BrokerOutcomes.DESCRIBED_AGAIN, slot.publisher, slot.sequence, 0);
        }
        report(code, slot.publisher, slot.isRelayed() ? slot.confirmed : slot.sequence, value);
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
        if (watch != null && nowNs - arrivesSinceNs > ARRIVING_PERIOD_NS) {
            watch.cancel();
            watch = null;
        }
    }

    /** A part of a frame has come, or it waits unread. Pings wait behind it, and its sender cannot see how far it has got. */
    void onArriving(long nowNs) {
        arrivesSinceNs = nowNs < arrivesUntilNs ? arrivesSinceNs : nowNs;
        arrivesUntilNs = nowNs + BrokerOutcomes.ARRIVING_GAP_NS;
        if (watch == null) {
            watchArrival(nowNs, false);
        }
    }

    boolean isUploading(long nowNs) {
        return !closed && (nowNs < arrivesUntilNs || credit.unread > 0 || rest != null);
    }

    void tellCredit() {
        frame(BrokerOutcomes.UNTIMED);
    }

    void resumeReading() {
        if (!closed && connection.isWritable()) {
            connection.setReading(true);
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        session.close();
    }

    void onClosed() {
        closed = true;
    }

    /** Frames arrive slowly where the client's link is full, and each word takes more of that. */
    private void watchArrival(long sinceNs, boolean hasSaidSo) {
        long periodNs = hasSaidSo
                ? BrokerOutcomes.ARRIVING_AGAIN_NS
                : Math.min((sinceNs - arrivesSinceNs) / PATIENCE_PART, BrokerOutcomes.ARRIVING_AGAIN_NS);
        watch = loop.schedule(Math.max(ARRIVING_PERIOD_NS, periodNs), () -> {
            watch = null;
            if (isUploading(loop.nowNs())) {
                boolean says = heardNs <= sinceNs && connection.isWritable();
                if (says) {
                    frame(BrokerOutcomes.ARRIVING);
                }
                watchArrival(loop.nowNs(), says);
            }
        });
    }

    private ByteBuf frame(int residenceUs) {
        if (frame == null) {
            frame = connection.frame(
                    FrameType.OUTCOMES, Math.max(lastFrameBytes, BrokerOutcomes.HEADER_BYTES + BrokerOutcomes.BYTES));
            headerAt = frame.writerIndex();
            header.write(frame, residenceUs, loop.nowNs());
            flush.request();
        }
        return frame;
    }

    private void flush() {
        ByteBuf ready = Objects.requireNonNull(frame);
        frame = null;
        BrokerOutcomes.setCredit(ready, headerAt, credit.received + pool.offer(credit));
        lastFrameBytes = ready.readableBytes();
        sentNs = loop.nowNs();
        connection.send(ready);
        if (!connection.isWritable()) {
            connection.setReading(false);
        }
    }
}
