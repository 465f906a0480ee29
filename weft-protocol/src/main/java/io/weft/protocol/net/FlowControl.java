package io.weft.protocol.net;

import io.weft.protocol.memory.FrameQueue;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.memory.PeerSpeed;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one client's frames take on a node, in both directions. Closing a connection for room throws away what
 * has crossed the link, and its client begins again at once. So when memory is short, frames wait their turn instead, and
 * each that has begun runs to its end. Slow peers get only a part of each {@link FrameQueue}.
 *
 * <ul>
 *   <li>An arriving frame reserves its whole length, or the socket is not read until it can. Small frames have a queue of
 *       their own.
 *   <li>A service reserves room before it builds a large frame. While that is short, a connection has one turn at a time.
 *   <li>Other frames are counted once the socket will not take them. Streams pause long before their share is spent.
 *   <li>A client that is kept waiting is told so at each tick. One that keeps others waiting must keep a {@link Pace}.
 * </ul>
 */
public final class FlowControl {
    /** This much counts as part of the connection, each way, so that requests and answers pass when the shares are spent. */
    public static final int FREE_BYTES = 4 << 10;

    /** A peer that only announces a frame gets no place in the queue. */
    private static final int BEGUN_BYTES = 1 << 10;

    private static final int SMALL_ARRIVING_BYTES = 128 << 10;

    /** So many bytes of answers take no turn while the share for unsent frames is ample. */
    private static final int SMALL_ANSWER_BYTES = 64 << 10;

    /** What a backlog may grow by while its share is spent. Streams pause before that. */
    private static final int PAUSING_BYTES = 64 << 10;

    /** Streams pause far below this. Only a client that asks and asks without reading the answers gets here. */
    private static final long MAX_UNSENT_BYTES = 2L * Connection.MAX_FRAME_BYTES;

    /** The connection under it, real or simulated. */
    public interface Socket {
        long receivedBytes();

        /** How much the network has taken so far. */
        long sentBytes();

        /** The memory of what it has not taken yet. */
        long unsentBytes();

        /** {@link #wantsToRead} may have changed. */
        void updateReading();

        /** Tells the receiver that a frame is on its way, though none of it is being read. */
        void tellArriving();

        /** See {@link Connection#sayWaiting}. */
        void sayWaiting();

        void cutOff(Failure why);
    }

    private final Loop loop;
    private final Socket socket;
    private final MemoryShare smallFrames;
    private final MemoryShare largeFrames;
    private final MemoryShare reads;
    private final MemoryShare unsent;
    private final PeerSpeed arrivalSpeed;
    private final PeerSpeed sendSpeed;
    private final Pace arrivalPace = new Pace();
    private final Pace sendPace = new Pace();

    /** Reservations for frames to send: those that have asked the share, and those that wait for these to end. */
    private final List<Reservation> requested = new ArrayList<>(0);

    private final List<Reservation> deferred = new ArrayList<>(0);
    /** Of small answers that have been given room, and have yet to be sent. They may all be sent at once. */
    private int promisedBytes;

    private final Consumer<Reservation> onPromiseKept = this::onPromiseKept;
    private @Nullable Reservation arriving;
    private long chargedBytes;

    /** How much of that it had before the share was spent. */
    private long fittedBytes;

    private boolean paused;
    private boolean hasSpoken;
    private boolean ticking;
    private boolean closed;

    public FlowControl(Loop loop, MemoryBudget memory, Socket socket) {
        this.loop = loop;
        this.socket = socket;
        this.arrivalSpeed = new PeerSpeed(loop, loop::nowNs);
        this.sendSpeed = new PeerSpeed(loop, loop::nowNs);
        this.smallFrames = memory.share(MemoryUse.UNFINISHED_SMALL_FRAMES);
        this.largeFrames = memory.share(MemoryUse.UNFINISHED_FRAMES);
        this.reads = memory.share(MemoryUse.UNSENT_READS);
        this.unsent = memory.share(MemoryUse.UNSENT_FRAMES);
    }

    /** Whether an unfinished frame may have a buffer of its whole length. If it has to wait, reading stops. */
    public boolean hasRoomFor(int frameBytes, int arrivedBytes) {
        if (arriving == null && frameBytes > FREE_BYTES && arrivedBytes >= BEGUN_BYTES && !closed) {
            arriving = new Reservation(
                    shareFor(frameBytes).frameQueue(), arrivalSpeed, frameBytes, socket::updateReading, ended -> {});
            if (!arriving.request()) {
                socket.updateReading();
            }
            keepTicking();
        }
        return arriving == null ? frameBytes <= FREE_BYTES : arriving.isGranted();
    }

    /** A frame is whole, and its receiver has had it. */
    public void onFrame() {
        Reservation ended = arriving;
        if (ended != null) {
            boolean waited = !ended.isGranted();
            arriving = null;
            ended.release();
            if (waited) {
                socket.updateReading();
            }
        }
    }

    /** Whether some client's frame waits. Sockets are then read in small steps, since the next frame may have to wait too. */
    public boolean isCrowded() {
        return smallFrames.frameQueue().isAwaited() || largeFrames.frameQueue().isAwaited();
    }

    public boolean wantsToRead() {
        return !paused && (arriving == null || arriving.isGranted());
    }

    /** The service has stopped reading, or goes on. */
    public void setPaused(boolean pause) {
        paused = pause;
        keepTicking();
    }

    /** See {@link Connection#reserve}. */
    public Reservation reserve(int bytes, Runnable onGranted) {
        if (closed) {
            return Reservation.NONE;
        }
        if (bytes <= (isBacklogged() ? FREE_BYTES : SMALL_ANSWER_BYTES) - promisedBytes) {
            promisedBytes += bytes;
            return Reservation.withoutTurn(bytes, onPromiseKept);
        }
        Reservation room = new Reservation(reads.frameQueue(), sendSpeed, bytes, onGranted, this::onReleased);
        if (deferred.isEmpty() && mayRequest(room)) {
            requested.add(room);
            room.request();
        } else {
            deferred.add(room);
        }
        if (!room.isGranted() && !hasSpoken) {
            hasSpoken = true;
            socket.sayWaiting();
        }
        keepTicking();
        return room;
    }

    /** Whether clients have left so much unread that streams must pause at a small backlog. */
    public boolean isBacklogged() {
        return unsent.isHalfSpent();
    }

    /** See {@link Connection#sendableBytes}. */
    public long sendableBytes() {
        return unsent.usedBytes() == 0 ? Connection.MAX_FRAME_BYTES : Math.max(FREE_BYTES, unsent.spareBytes());
    }

    /** Counts what waits to be sent without a reservation, and returns false if that has grown and does not fit. */
    public boolean chargeUnsent() {
        long bytes = closed ? 0 : socket.unsentBytes();
        long growth = (bytes <= FREE_BYTES ? 0 : Math.max(0, bytes - grantedBytes() - FREE_BYTES)) - chargedBytes;
        chargedBytes += growth;
        if (growth < 0) {
            unsent.giveBack(-growth);
        } else if (growth > 0) {
            unsent.take(growth);
            keepTicking();
        }
        if (chargedBytes < fittedBytes || unsent.usedBytes() <= Math.max(chargedBytes, unsent.limitBytes())) {
            fittedBytes = chargedBytes;
        }
        return growth <= 0 || unsentFits();
    }

    /** Ends the connection if its backlog still does not fit, now that the network has taken what it will. No service that heeds the limits gets here. */
    public void enforceUnsent() {
        chargeUnsent();
        if (!unsentFits()) {
            cutOffReader(unsent);
        }
    }

    public void close() {
        closed = true;
        onFrame();
        List.copyOf(deferred).forEach(Reservation::cancel);
        List.copyOf(requested).forEach(Reservation::cancel);
        chargeUnsent();
    }

    private MemoryShare shareFor(int frameBytes) {
        return frameBytes <= SMALL_ARRIVING_BYTES ? smallFrames : largeFrames;
    }

    private boolean unsentFits() {
        return chargedBytes <= Math.min(MAX_UNSENT_BYTES, fittedBytes + promisedBytes + PAUSING_BYTES);
    }

    /** A large answer was promised while the share was ample, so it fits whatever others have taken since. */
    private void onPromiseKept(Reservation room) {
        promisedBytes -= room.bytes();
        if (room.bytes() > FREE_BYTES) {
            fittedBytes = Math.min(chargedBytes, fittedBytes + room.bytes());
        }
    }

    /** A slow reader with many turns would keep the room from quick ones. */
    private boolean mayRequest(Reservation room) {
        return requested.isEmpty() || (!reads.frameQueue().isAwaited() && room.bytes() <= reads.spareBytes());
    }

    private void onReleased(Reservation room) {
        if (!requested.remove(room)) {
            deferred.remove(room);
        }
        while (!closed && !deferred.isEmpty() && mayRequest(deferred.get(0))) {
            Reservation next = deferred.remove(0);
            requested.add(next);
            next.requestLater();
        }
    }

    private long grantedBytes() {
        long bytes = 0;
        for (Reservation room : requested) {
            bytes += room.isGranted() ? room.bytes() : 0;
        }
        return bytes;
    }

    private void keepTicking() {
        if (!ticking && !closed && (paused || arriving != null || !requested.isEmpty() || chargedBytes > 0)) {
            ticking = true;
            loop.schedule(Pace.TICK_NS, this::tick);
        }
    }

    private void tick() {
        if (!closed) {
            judgeArrival();
        }
        if (!closed) {
            judgeSending();
        }
        if (!closed) {
            speak();
        }
        ticking = false;
        keepTicking();
    }

    /** From half on, one that stands still goes even before anybody has to wait. */
    private static boolean isWanted(MemoryShare share, boolean hasMoved) {
        return share.frameQueue().isAwaited() || (!hasMoved && share.isHalfSpent());
    }

    private void judgeArrival() {
        int heldBytes = arriving != null && wantsToRead() ? arriving.bytes() : 0;
        MemoryShare share = shareFor(heldBytes);
        long receivedBytes = socket.receivedBytes();
        if (arrivalPace.isTooSlow(receivedBytes, heldBytes, isWanted(share, arrivalPace.hasMoved(receivedBytes)))) {
            socket.cutOff(share.refusal(
                    Failure.Code.UNAVAILABLE, "a frame stood still half sent, or came too slowly. Send it again"));
        }
    }

    private void judgeSending() {
        chargeUnsent();
        long sentBytes = socket.sentBytes();
        boolean hasMoved = sendPace.hasMoved(sentBytes);
        boolean holdsReads = grantedBytes() > 0 && isWanted(reads, hasMoved);
        boolean holdsOthers = chargedBytes > 0
                && (isWanted(unsent, hasMoved) || unsent.usedBytes() - chargedBytes > unsent.limitBytes() / 2);
        if (sendPace.isTooSlow(sentBytes, socket.unsentBytes(), holdsReads || holdsOthers)) {
            cutOffReader(holdsReads ? reads : unsent);
        }
    }

    private void cutOffReader(MemoryShare share) {
        share.noteShortage();
        socket.cutOff(new Failure(Failure.Code.UNREACHABLE, "the client does not read its answers"));
    }

    private void speak() {
        hasSpoken = !wantsToRead() || !deferred.isEmpty() || !requested.stream().allMatch(Reservation::isGranted);
        if (hasSpoken) {
            socket.sayWaiting();
        }
        if (arriving != null && !arriving.isGranted()) {
            socket.tellArriving();
        }
    }
}
