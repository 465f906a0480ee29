package io.weft.core.relay;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundCredit;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.feed.FeedMessages.CancelPull;
import io.weft.protocol.feed.FeedMessages.MoreChunks;
import io.weft.protocol.feed.FeedMessages.OpenPull;
import io.weft.protocol.feed.FeedMessages.OpenScopedPull;
import io.weft.protocol.feed.FeedMessages.PullFailed;
import io.weft.protocol.feed.FeedMessages.Subscribe;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.ThrottledTask;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The readers' sessions on one loop of a feed server. For each pull it asks the head for what comes next, filters that
 * by the reader's wishes and rights, and sends it. Pulls do the first two in {@link Cohorts}. The frames of a pull cover its range in order and without gaps.
 *
 * <p>A pull with no credit or quota, or on a connection that is not writable, holds no bytes here and makes no demand. When the
 * connection drains, the pull that has waited longest goes first. Nor does a pull hold bytes while it waits for room for a large
 * frame: it asks for them again when its turn has come.
 *
 * <p>A range in which a pull wants nothing gets no frame of its own. It joins the pull's next frame, which the session's
 * next heartbeat brings at the latest.
 */
final class FeedLane {
    /** The heap that a pull may take besides its filter, with the first entries of a gathering of its own. */
    private static final int FILTERED_PULL_BYTES = 24 << 10;

    /** A pull that is cancelled at once must not have begun to read, since replicas would keep its filter for a minute. */
    private static final long SETTLE_NS = FeedMessages.HEARTBEAT_NS / 50;

    /** The loop beats so many times in a heartbeat. It says nothing to a pull that has had a frame within the last of those. */
    private static final int QUIET_BEATS = 2;

    /** A pull that is far behind waits until it may be sent so much. */
    private static final int LEAST_LATE_BYTES = 16 << 10;

    private final Loop loop;
    private final Head head;
    private final @Nullable BackgroundBudget background;
    private final Cohorts cohorts;
    private final Pulses pulses;
    private final MemoryShare filters;
    private final Throttle quotas;
    private final Counter sentBytes;
    private final Set<Session> beating = new LinkedHashSet<>();
    private long beats;
    private long turns;

    /** Pulls that are far behind are sent what {@code background} pays for. A relay has none, since no publisher needs its link. */
    FeedLane(
            Loop loop,
            Head head,
            Pulses pulses,
            MemoryShare filters,
            Throttle quotas,
            @Nullable BackgroundBudget background,
            Counter sentBytes) {
        this.head = head;
        this.background = background;
        this.loop = loop;
        this.cohorts = new Cohorts(loop, head);
        this.pulses = pulses;
        this.quotas = quotas;
        this.filters = filters;
        this.sentBytes = sentBytes;
    }

    Routes routes() {
        return new Routes()
                .limitMessages(Filter.MAX_MESSAGE_BYTES)
                .onNotice(Subscribe.class, (session, subscribe) -> open(session, subscribe.pull()))
                .onNotice(OpenScopedPull.class, this::openScoped)
                .onNotice(MoreChunks.class, (session, more) -> with(session, more.pull(), pull -> pull.grant(more)))
                .onNotice(CancelPull.class, (session, cancel) -> with(session, cancel.pull(), Served::close))
                .onWritable(session -> {
                    Peer peer = peer(session);
                    List<Served> blocked = List.copyOf(peer.blocked);
                    peer.blocked.clear();
                    blocked.forEach(Served::pump);
                })
                .onClose((session, cause) ->
                        List.copyOf(peer(session).pulls.values()).forEach(Served::close));
    }

    /** The refusal passes, since it may be this node that has missed a change of rights. If not, the member's group ends it. */
    private void openScoped(Session session, OpenScopedPull scoped) {
        if (session.connection().principal().readScope() == scoped.readScope()) {
            open(session, scoped.pull());
        } else {
            Failure refusal =
                    new Failure(Failure.Code.UNAVAILABLE, "this reader has other rights here than in its group");
            session.tell(new PullFailed(scoped.pull().pull(), refusal));
        }
    }

    private void open(Session session, OpenPull open) {
        Peer peer = peer(session);
        MalformedException.require(open.from() >= 0 && open.from() < open.to(), "a pull of no positions");
        MalformedException.require(!peer.pulls.containsKey(open.pull()), "a pull that is open already");
        Failure refusal = open.filter().denialFor(session.connection().principal());
        if (refusal == null && peer.pulls.size() >= FeedMessages.MAX_PULLS) {
            refusal = new Failure(Failure.Code.UNAVAILABLE, "too many readers on one connection");
        } else if (refusal == null && !filters.tryTakeDependent(memoryBytes(open))) {
            refusal = filters.refusal(Failure.Code.UNAVAILABLE, "use another, or name fewer topics");
        }
        if (refusal != null) {
            session.tell(new PullFailed(open.pull(), refusal));
            return;
        }
        Served pull = new Served(session, open);
        peer.pulls.put(open.pull(), pull);
        keepBeating(session);
        pull.settling = loop.schedule(open.filter().isAll() ? 0 : SETTLE_NS, () -> {
            pull.settling = null;
            pull.pump();
        });
    }

    private static long memoryBytes(OpenPull open) {
        return open.filter().memoryBytes() + (open.filter().isAll() ? 0 : FILTERED_PULL_BYTES);
    }

    private void keepBeating(Session session) {
        if (beating.isEmpty()) {
            loop.schedule(FeedMessages.HEARTBEAT_NS / QUIET_BEATS, this::beatAll);
        }
        beating.add(session);
    }

    /** One timer serves all sessions, since each would wake the loop. */
    private void beatAll() {
        beats++;
        List.copyOf(beating).forEach(session -> beat(session, peer(session)));
        beating.removeIf(session -> peer(session).pulls.isEmpty());
        if (!beating.isEmpty()) {
            loop.schedule(FeedMessages.HEARTBEAT_NS / QUIET_BEATS, this::beatAll);
        }
    }

    private void beat(Session session, Peer peer) {
        for (Served pull : peer.pulls.values()) {
            if (pull.late != null && pull.late.isWaiting()) {
                pull.onProgress();
            }
            boolean hasNews = pull.sentPosition < pull.position && pull.isQuiet();
            boolean isSilent = pull.creditBytes > 0 && beats - peer.spokenBeat >= QUIET_BEATS;
            if ((hasNews || isSilent) && session.connection().isWritable()) {
                pull.sendRange();
            }
        }
    }

    private static void with(Session session, int id, Consumer<Served> action) {
        Served pull = peer(session).pulls.get(id);
        if (pull != null) {
            action.accept(pull);
        }
    }

    private static Peer peer(Session session) {
        return session.attachment(unused -> new Peer());
    }

    private static final class Peer {
        final Map<Integer, Served> pulls = new HashMap<>();
        final TreeSet<Served> blocked = new TreeSet<>(Comparator.comparingLong(pull -> pull.lastTurn));

        /** Any chunk shows that the server lives, so a heartbeat is due only that long after the last one. */
        long spokenBeat;

        long waitingBeat;
        long pulseRound;
    }

    /** One open pull. */
    private final class Served implements Cohorts.Member {
        private final Session session;
        private final String user;
        private final Throttle.Waiter waiter;
        private final OpenPull open;
        private final Part part;
        private final @Nullable BackgroundCredit late =
                background == null ? null : new BackgroundCredit(background, loop, this::pump);
        private Loop.@Nullable Timer settling;
        private Reservation room = Reservation.NONE;
        private long position;
        private long sentPosition;
        private long spokenBeat = beats;
        private long creditBytes;
        /** What its user's quota lets it send of the pieces that it has asked for. */
        private long turnBytes;

        /** The size of a piece that came when others had spent the quota. Its next turn sets so much aside, and cannot be lost. */
        private long missedBytes;

        private long reservedBytes;

        /** What must be paid for before it asks, if it is far behind. A crowd that sent first and paid later would do so all at once. */
        private long unpaidBytes = LEAST_LATE_BYTES;

        private long lastTurn = ++turns;

        private boolean demanding;

        Served(Session session, OpenPull open) {
            this.session = session;
            this.user = session.connection().principal().name();
            this.waiter = Throttle.waiter(session.connection(), this::pump);
            this.open = open;
            this.part = cohorts.open(open.filter());
            this.position = open.from();
            this.sentPosition = open.from();
            this.creditBytes = open.creditBytes();
        }

        void grant(MoreChunks more) {
            creditBytes += more.creditBytes();
            pump();
        }

        void pump() {
            Peer peer = peer(session);
            if (creditBytes <= 0) {
                // A frame with no messages may have spent the last of it while this pull waited for room.
                releaseRoom();
                return;
            }
            if (demanding || settling != null || !room.isGranted() || !isOpen() || peer.blocked.contains(this)) {
                return;
            }
            if (!maySend()) {
                peer.blocked.add(this);
                return;
            }
            if (late != null && isLate() && !late.covers(unpaidBytes, Long.MAX_VALUE)) {
                releaseRoom();
                return;
            }
            if (!(missedBytes > 0 ? quotas.admitsBegun(user, waiter) : quotas.admits(user, waiter))) {
                releaseRoom();
                return;
            }
            demanding = true;
            reserve(missedBytes);
            cohorts.read(part, position, open.to(), this);
        }

        @Override
        public void onFailure(Failure failure) {
            if (endDemand()) {
                fail(failure);
            }
        }

        private void fail(Failure failure) {
            session.tell(new PullFailed(open.pull(), failure));
            close();
        }

        /** Returns whether the pull is still open. */
        private boolean endDemand() {
            demanding = false;
            if (!isOpen()) {
                free();
            }
            return isOpen();
        }

        private void free() {
            cohorts.close(part);
            filters.giveBack(memoryBytes(open));
        }

        void close() {
            if (peer(session).pulls.remove(open.pull(), this) && !demanding) {
                free();
            }
            if (settling != null) {
                settling.cancel();
            }
            peer(session).blocked.remove(this);
            quotas.leave(user, waiter);
            if (late != null) {
                late.close();
            }
            reserve(0);
            releaseRoom();
        }

        private void reserve(long bytes) {
            quotas.reserve(user, bytes - reservedBytes);
            reservedBytes = bytes;
        }

        private void releaseRoom() {
            room.cancel();
            room = Reservation.NONE;
        }

        /** Whoever has been given room must use it, or those who wait for it would wait for this reader's backlog too. */
        private boolean maySend() {
            return room.takesTurn() ? room.isGranted() : session.connection().isWritable();
        }

        private boolean hasRoomFor(int bytes) {
            if (room.bytes() < bytes) {
                releaseRoom();
                room = session.connection().reserve(bytes, this::pump);
            }
            return room.isGranted();
        }

        private boolean isLate() {
            return head.isOld(position);
        }

        boolean isQuiet() {
            return beats - spokenBeat >= QUIET_BEATS;
        }

        private boolean isOpen() {
            return peer(session).pulls.get(open.pull()) == this;
        }

        /** Otherwise the reader would take this server's thin link for a stall. */
        @Override
        public void onProgress() {
            Peer peer = peer(session);
            if (peer.waitingBeat != beats) {
                peer.waitingBeat = beats;
                session.connection().sayWaiting();
            }
        }

        @Override
        public void onAnswer(Cohorts.Answer answer) {
            if (!endDemand()) {
                return;
            }
            boolean hasTurn = reservedBytes > 0 || quotas.spareBytes(user) > 0;
            reserve(0);
            turnBytes = hasTurn ? quotas.turnBytes(user) : 0;
            missedBytes = 0;
            BackgroundCredit paying = isLate() ? late : null;
            turnBytes = paying == null ? turnBytes : Math.min(turnBytes, paying.bytes());
            long allowedBytes = turnBytes;
            try {
                if (answer.end() == position && isQuiet()) {
                    sendRange();
                } else if (answer.end() != position && !hasTurn) {
                    missedBytes = select(answer).items().readableBytes();
                }
                boolean goesOn = true;
                long expandedBytes = 0;
                while (goesOn && position < answer.end() && creditBytes > 0 && turnBytes > 0 && maySend()) {
                    Piece piece = select(answer);
                    int pieceBytes = piece.items().readableBytes();
                    if (paying != null && pieceBytes > paying.bytes() - (allowedBytes - turnBytes)) {
                        unpaidBytes = pieceBytes;
                        break;
                    }
                    unpaidBytes = LEAST_LATE_BYTES;
                    expandedBytes += piece.expandedBytes();
                    goesOn = send(piece) && expandedBytes < Selector.ENOUGH_EXPANDED_BYTES;
                }
            } catch (IOException e) {
                fail(new Failure(Failure.Code.DENIED, String.valueOf(e.getMessage())));
            }
            if (paying != null) {
                paying.take(allowedBytes - turnBytes);
            }
            if (room.isGranted()) {
                releaseRoom();
            }
            if (position == open.to()) {
                close();
            }
            pump();
        }

        private Piece select(Cohorts.Answer answer) throws IOException {
            return answer.select(position, session.connection().principal(), Math.min(creditBytes, turnBytes));
        }

        /** Returns false if it must wait for room. */
        private boolean send(Piece piece) {
            int bytes = piece.items().readableBytes();
            if (!hasRoomFor(bytes)) {
                return false;
            }
            position = piece.end();
            if (piece.count() > 0 || position == open.to()) {
                session.connection()
                        .send(header(piece.count(), bytes), piece.items().retainedSlice(), piece.crc());
                session.connection().releaseWhenSent(room);
                room = Reservation.NONE;
                lastTurn = ++turns;
            }
            return true;
        }

        private void sendRange() {
            session.connection().send(header(0, 0));
        }

        /** Begins the frame that covers all up to the pull's position, and charges for it. */
        private ByteBuf header(int items, int itemBytes) {
            spokenBeat = beats;
            Peer peer = peer(session);
            peer.spokenBeat = beats;
            if (items > 0 && beating.size() > ThrottledTask.FEW) {
                peer.pulseRound = pulses.precede(session, peer.pulseRound);
            }
            ByteBuf frame = session.connection().frame(FrameType.CHUNK, Chunks.HEADER_BYTES);
            Chunks.writeHeader(frame, new Chunks.Header(open.pull(), sentPosition, position, items));
            sentBytes.increment(itemBytes + Chunks.HEADER_BYTES);
            quotas.spend(user, itemBytes);
            turnBytes -= itemBytes;
            creditBytes -= Chunks.cost(sentPosition, position, itemBytes);
            sentPosition = position;
            return frame;
        }
    }
}
