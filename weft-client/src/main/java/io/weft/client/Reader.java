package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.DeliveryCounts;
import io.weft.client.read.FirstDeliveries;
import io.weft.client.read.Floors;
import io.weft.client.read.Inbox;
import io.weft.client.read.MemberOptions;
import io.weft.client.read.Membership;
import io.weft.client.read.PollWatch;
import io.weft.client.read.ReadLoop;
import io.weft.client.read.ReadOptions;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.PassedFloors;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log in its one order. The client's threads fetch and check messages ahead of the application, up to the
 * reader's buffer, and find their way around failed nodes.
 *
 * <p>One thread uses a reader at a time, except for {@link #wakeup}. A poll with a timeout of zero, and the methods that
 * return futures, never block.
 *
 * <p>In a group, a reader's share changes only at the start of a poll. So a loop that polls, does its work and commits
 * sees no message that another such member sees, unless one of them fails between its work and its commit.
 */
public final class Reader implements AutoCloseable {
    private final Weft weft;
    private final ReadLoop home;
    private volatile Runnable onNews = () -> {};
    final Inbox inbox = new Inbox(() -> onNews.run());
    private final Cursor cursor;
    final AssignedSlots owned;
    final Floors floors;
    private final AcceptedLosses accepted;
    private final Delivery delivery;
    private final @Nullable Commits commits;
    private final @Nullable ReaderTransactions transactions;
    private final SlotAnnouncer announcer;
    private final @Nullable Membership membership;
    private final PollWatch polls;
    private final ReaderSource supply;
    private final Seeker seeker;
    private final @Nullable Reassigning reassigning;

    /** Whether {@link #position} has been called since the last poll. */
    private boolean watched;

    private boolean polled;
    private boolean polling;
    private boolean closing;
    private boolean closed;

    private Reader(
            Weft weft,
            ReadLoop home,
            ReadOptions options,
            MemberOptions member,
            Floors floors,
            PassedFloors passed,
            GroupListener listener,
            long until) {
        this.accepted = new AcceptedLosses(home, floors, inbox, passed);
        this.floors = floors;
        this.weft = weft;
        this.home = home;
        this.owned = new AssignedSlots(options.slots());
        this.cursor = new Cursor(owned);
        this.announcer = new SlotAnnouncer(this, listener);
        this.polls = new PollWatch(member);
        this.membership = options.group().isEmpty() ? null : new Membership(home, options, polls, inbox, until);
        FirstDeliveries first = new FirstDeliveries(home, owned, accepted, floors, membership);
        DeliveryCounts counts =
                membership != null && member.counts() ? new DeliveryCounts(home, inbox, owned, membership) : null;
        this.delivery = new Delivery(inbox, cursor, owned, floors, accepted, first, counts, this::onLost);
        this.supply = new ReaderSource(home, options, delivery, membership, until);
        this.seeker = new Seeker(delivery, supply, membership);
        this.reassigning = membership == null
                ? null
                : new Reassigning(home, options.group(), membership, delivery, supply, seeker, announcer);
        this.commits =
                membership == null ? null : new Commits(owned, accepted, cursor, home, membership, seeker::sought);
        this.transactions = commits == null ? null : new ReaderTransactions(this, options.group(), commits, seeker);
    }

    static CompletableFuture<Reader> open(
            Weft weft,
            ReadLoop home,
            ReadOptions options,
            MemberOptions member,
            Floors floors,
            PassedFloors passed,
            GroupListener listener,
            long from,
            long until) {
        Reader reader = new Reader(weft, home, options, member, floors, passed, listener, until);
        if (reader.membership == null) {
            reader.owned.seek(options.slots(), from, 0);
            reader.supply.subscribe(from, false);
            return CompletableFuture.completedFuture(reader);
        }
        return Weft.start(home.loop(), reader.membership.join(from)).thenApply(joined -> {
            inGroup(reader.reassigning).adoptLatest();
            return reader;
        });
    }

    /**
     * Returns the next messages, a few MiB at most, and waits up to the timeout if there are none yet. If it throws, the
     * next poll begins with the same message.
     *
     * <p>If you have asked for {@link #position} since the last poll, it also returns when that gets to the end which {@link
     * Log#bounds} last gave this client. So a loop that catches up does not wait if the last messages are not for this reader.
     *
     * @throws TrimmedException if a message that it has yet to return has been deleted
     * @throws UnreadableException if the next message was published damaged
     * @throws WeftException if it lacks a right, or was sent past the end of the log
     */
    public List<Message> poll(Duration timeout) {
        return poll(timeout, Integer.MAX_VALUE);
    }

    public List<Message> poll(Duration timeout, int maxMessages) {
        return copy(timeout, maxMessages, MessageView::toMessage);
    }

    /** Polls for copies. They count as handed to the application only once all have been made. */
    List<Message> copy(Duration timeout, int maxMessages, Function<MessageView, Message> copier) {
        PolledCopies copies = new PolledCopies();
        List<Message> messages = copies.messages;
        try {
            read(timeout, maxMessages, view -> copies.add(copier.apply(view)));
        } catch (UnreadableException e) {
            if (messages.isEmpty()) {
                throw e;
            }
        } catch (RuntimeException | Error e) {
            if (!messages.isEmpty()) {
                long first = messages.get(0).position();
                messages.clear();
                supply.subscribe(first, false);
            }
            throw e;
        }
        messages.forEach(message -> owned.hand(message.slot(), message.position()));
        return messages;
    }

    /**
     * Shows the next messages to a handler, without a copy or an object for each, and returns how many there were. If
     * the handler throws, so does this, and the next poll begins with the same message.
     */
    public int poll(Duration timeout, Consumer<MessageView> handler) {
        return poll(timeout, Integer.MAX_VALUE, handler);
    }

    public int poll(Duration timeout, int maxMessages, Consumer<MessageView> handler) {
        return show(timeout, maxMessages, view -> {
            handler.accept(view);
            return true;
        });
    }

    int show(Duration timeout, int maxMessages, Predicate<MessageView> taker) {
        return read(timeout, maxMessages, view -> {
            owned.hand(view.slot(), view.position());
            polls.onWork();
            return taker.test(view) && (transactions == null || !transactions.isAborted());
        });
    }

    /** {@code taker} says whether it has room for another message. */
    private int read(Duration timeout, int maxMessages, Predicate<MessageView> taker) {
        checkIdle();
        if (maxMessages < 1) {
            throw new IllegalArgumentException("maxMessages is " + maxMessages + ": it must be at least 1");
        }
        long timeoutNs = TimeUnit.NANOSECONDS.convert(timeout);
        if (timeoutNs > 0) {
            weft.checkMayBlock();
        }
        long startNs = home.loop().nowNs();
        if (!supply.isRunning() && isActive()) {
            supply.subscribe(cursor.position(), cursor.position() <= seeker.sought());
        }
        polling = true;
        polled = true;
        polls.onWork();
        long goal = watched && weft.lastEnd.get() > cursor.position() ? weft.lastEnd.get() : Long.MAX_VALUE;
        watched = false;
        seeker.forgetTold();
        try {
            for (boolean waited = false; ; waited = true) {
                takeNews();
                if (transactions != null) {
                    transactions.settleInPoll();
                }
                if (membership != null && !isActive() && membership.groupHasFinished() && cursor.position() < end()) {
                    supply.stop(end());
                }
                supply.keepToNewBorders();
                boolean leaseless = membership != null && !membership.hasLease();
                boolean waits = leaseless || floors.isAwaited();
                int count = waits ? 0 : delivery.deliver(maxMessages, taker);
                boolean held = count == Delivery.HELD;
                if (supply.noteEnd() || count > 0 || cursor.position() >= goal) {
                    return held ? 0 : count;
                }
                delivery.checkEnding(held || leaseless);
                long leftNs = timeoutNs - (home.loop().nowNs() - startNs);
                long patienceNs = supply.checkGroupAnswers(leaseless, held);
                if (leftNs <= 0 && !waited) {
                    inbox.recallLoop();
                }
                if (leftNs <= 0 || !polls.await(inbox, Math.min(leftNs, patienceNs), waits || held)) {
                    return 0;
                }
            }
        } finally {
            polling = false;
        }
    }

    /** Every wanted message below this position has been returned. It also moves over messages that are not wanted. */
    public long position() {
        settle();
        owned.tell(cursor.position());
        watched = !polling;
        seeker.onTold(polled && !polling ? cursor.position() : Seeker.NOWHERE);
        return cursor.position();
    }

    /**
     * Whether it has returned all up to a position, and whatever compaction has replaced those messages with. Only then is a state that
     * is built from a compacted topic whole. It counts as a call of {@link #position}.
     */
    public boolean hasCaughtUp(long position) {
        return position() >= Math.max(position, floors.compactedTo());
    }

    /** The position before which it stops, or {@link Long#MAX_VALUE}. */
    public long end() {
        return supply.until();
    }

    /** Its {@link #position}, with the losses that it has accepted, for a program that stores its own place. */
    public Bookmark bookmark() {
        settle();
        long position = cursor.position();
        return new Bookmark(
                position, accepted.forBookmark(owned.slots(), slot -> owned.positionOf(slot, position), position));
    }

    /** The receipt for all that has been returned so far. After a poll, that is the poll's receipt. */
    public Receipt receipt() {
        settle();
        return new Receipt(owned.pass(), cursor.position());
    }

    /**
     * Whether it has reached the position at which it was told to stop, also in the keys that its group is about to give it.
     * A standby has, once its group has committed that far.
     */
    public boolean isFinished() {
        settle();
        supply.moveEnd();
        if (cursor.position() == end()) {
            owned.tell(end());
        }
        return supply.noteEnd();
    }

    /** False for a standby, and for a member that has no keys for the moment. It changes only during a poll. */
    public boolean isActive() {
        return !owned.slots().isEmpty();
    }

    /** The slots that it reads now: see {@link Message#slot}. They change only during a poll. */
    public Set<Integer> slots() {
        return SlotAnnouncer.toSet(owned.slots());
    }

    /**
     * Goes on from another position. If that lies outside the log, the next polls throw. In a group this moves the keys
     * that the reader has now, and the next commit stores that. A commit of earlier work passes no later message that was returned.
     *
     * <p>After a poll, {@code seek(position())} moves no slot back behind its commit, and earlier positions can still be
     * committed. The same holds for a seek to what is kept after a {@link TrimmedException}.
     */
    public void seek(long position) {
        settle();
        if (seeker.isToldPosition(position)) {
            checkIdle();
            seeker.repeatFrom(position);
        } else {
            idleSeeker().seek(position);
        }
    }

    /** Moves just these slots, back or forth, as for positions that the application stores itself. */
    public void seek(Set<Integer> slots, long position) {
        Slots moved = Slots.where(slot -> slots.contains(slot) && owned.slots().has(slot));
        if (moved.size() != slots.size()) {
            throw new IllegalArgumentException("this reader does not have all of those slots: see slots()");
        }
        idleSeeker().seek(moved, position);
    }

    /** Goes on from the first message that was ordered at or after a time. */
    public void seek(Instant time) {
        seekToKept(weft.log().positionAt(time, floors.topics()));
    }

    /** Goes on with whatever its topics keep from a position, and is not told what they have dropped there. */
    public void seekToKept(long position) {
        idleSeeker().seekToKept(position);
    }

    /**
     * Stores, for the group, that every message returned so far has been dealt with.
     *
     * @throws WeftException as {@code FENCED} if the group has given some of those messages to another member, or as
     *     {@code UNREACHABLE} or {@code UNAVAILABLE} if it is not known whether they were stored. It can go on polling. From the
     *     listener in a {@link #close}, it fails as {@code INVALID} if any message is uncommitted: commit a receipt there
     */
    public void commit() {
        weft.await(commitAsync());
    }

    /** Commits take effect in the order in which they were asked for. If none has been waited for yet, one may be answered 0.1 s late. */
    public CompletableFuture<Void> commitAsync() {
        return commits().all(closing);
    }

    /**
     * Stores that all that was returned up to a receipt has been dealt with. That counts for those of its slots that the reader has
     * held ever since, and not sought back. Receipts may come in any order, and no key's position moves back.
     *
     * @throws IllegalArgumentException if another reader gave it
     * @throws WeftException as {@link #commit()} does, and as {@code FENCED} if it counts for none of its slots
     */
    public void commit(Receipt receipt) {
        weft.await(commitAsync(receipt));
    }

    public CompletableFuture<Void> commitAsync(Receipt receipt) {
        return commits().upTo(receipt);
    }

    /**
     * Stores that the messages which were returned before the reader got to a position have been dealt with. After a
     * message, that is its position plus one. Give positions in the order in which they were reached, which is not always
     * rising: a member goes back for the keys that it gains. A position from before that does not count for those keys.
     * No key's position moves back, which takes a seek.
     *
     * @throws IllegalArgumentException if the reader has not got that far, or not since a seek back
     * @throws WeftException as {@link #commit()} does, and as {@code FENCED} if none of the keys that it had then is left,
     *     or all have begun again. It fails as {@code INVALID} if the position may be from before or after keys were gained.
     *     {@link #commit(Receipt)} never has that doubt
     */
    public void commit(long position) {
        weft.await(commitAsync(position));
    }

    public CompletableFuture<Void> commitAsync(long position) {
        return commits().upTo(Bounds.checkPosition(position), announcer.isCalling());
    }

    /** Frees what it has fetched ahead, and fetches nothing until the next poll. That goes on from the same message. */
    public void freeBuffers() {
        checkIdle();
        supply.stop(cursor.position());
        floors.lastMessage().askNow();
    }

    /** Makes the poll that is waiting, or else the next one that would wait, return. Any thread may call it. */
    public void wakeup() {
        inbox.wakeup();
    }

    /**
     * For an event loop, which polls with a timeout of zero: has a task run whenever a poll may have become worth while.
     * It runs on one of the client's threads, or within a poll that waits, so it should only wake that loop.
     */
    public void onNews(Runnable wake) {
        onNews = wake;
    }

    /** Frees its buffers and leaves its group. It commits nothing, but its listener hears that its keys are revoked. */
    @Override
    public void close() {
        if (!closed) {
            weft.awaitIfAllowed(leave());
            announcer.rethrow();
        }
    }

    /** If the group cannot be told, this completes all the same, and the group drops the reader after its timeout. */
    public CompletableFuture<Void> closeAsync() {
        return closed ? CompletableFuture.completedFuture(null) : leave().thenRun(announcer::rethrow);
    }

    private CompletableFuture<?> leave() {
        checkNotPolling();
        closing = true;
        if (!weft.isClosed()) {
            announcer.revoke(owned.slots());
        }
        closed = true;
        supply.close();
        CompletableFuture<?> left = membership == null || weft.isClosed()
                ? CompletableFuture.completedFuture(null)
                : Weft.start(home.loop(), membership.leave());
        return left.handle((done, failure) -> true);
    }

    /** A listener may seek, though it is called in a poll. */
    private Seeker idleSeeker() {
        checkOpen();
        if (!announcer.isCalling()) {
            checkNotPolling();
        }
        return seeker;
    }

    private void onLost(long kept) {
        seeker.onLost(kept);
    }

    /** How each poll begins. */
    void takeNews() {
        if (reassigning != null) {
            reassigning.adoptLatest();
        }
        announcer.hold(owned.slots());
        announcer.rethrow();
    }

    private Commits commits() {
        checkOpen();
        inGroup(transactions).checkNone();
        return inGroup(commits);
    }

    /** Another client may be of another cluster or user, whose groups could not ask about its transactions. */
    ReaderTransactions transactions(Weft of) {
        if (!weft.equals(of)) {
            throw new IllegalArgumentException("a transactor and its reader must be opened from the same Weft");
        }
        checkIdle();
        return inGroup(transactions);
    }

    private static <T> T inGroup(@Nullable T part) {
        if (part == null) {
            throw new IllegalStateException("only a reader in a group can commit: open it with group(name)");
        }
        return part;
    }

    /** Not from a poll's handler, which is shown the cursor itself. */
    boolean mayMove() {
        return !closed && !weft.isClosed() && (!polling || announcer.isCalling());
    }

    void checkIdle() {
        checkOpen();
        checkNotPolling();
    }

    private void checkNotPolling() {
        if (polling || announcer.isCalling()) {
            throw new IllegalStateException("the reader is in a poll: wait until that has returned");
        }
    }

    private void checkOpen() {
        if (closed || weft.isClosed()) {
            throw new IllegalStateException((closed ? "this reader" : "this reader's Weft") + " has been closed");
        }
        settle();
    }

    private void settle() {
        if (transactions != null) {
            transactions.settle();
        }
    }
}
