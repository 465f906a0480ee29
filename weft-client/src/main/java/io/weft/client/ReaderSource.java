package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.Floors;
import io.weft.client.read.Inbox;
import io.weft.client.read.Membership;
import io.weft.client.read.Pass;
import io.weft.client.read.ReadLoop;
import io.weft.client.read.ReadOptions;
import io.weft.client.read.Subscription;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Principal;
import org.jspecify.annotations.Nullable;

/** Starts and stops the subscriptions that feed a reader's {@link Delivery}, up to the reader's end. It belongs to the application's thread. */
final class ReaderSource {
    private final ReadLoop home;
    private final Delivery delivery;
    private final ReadOptions options;
    private final Inbox inbox;
    private final Cursor cursor;
    private final AssignedSlots owned;
    private final Floors floors;
    private final AcceptedLosses accepted;
    private final @Nullable Membership membership;
    private @Nullable Subscription subscription;
    private long until;
    private long compactionsBegun;
    private boolean closed;

    /** The pass whose end the group has been told of. */
    private Pass finishedPass = Pass.NONE;

    ReaderSource(ReadLoop home, ReadOptions options, Delivery delivery, @Nullable Membership membership, long until) {
        this.home = home;
        this.delivery = delivery;
        this.options = options;
        this.inbox = delivery.inbox();
        this.cursor = delivery.cursor();
        this.owned = delivery.owned();
        this.floors = delivery.floors();
        this.accepted = delivery.accepted();
        this.membership = membership;
        this.until = until;
        floors.endAt(until);
    }

    long until() {
        return until;
    }

    boolean isRunning() {
        return subscription != null;
    }

    void subscribe(long position, boolean check) {
        stop(position);
        compactionsBegun = floors.compactionsBegun();
        if (!owned.slots().isEmpty()) {
            Filter filter = new Filter(options.topics(), owned.slots(), options.partitions());
            cursor.use(filter, options.key());
            long readScope = membership == null ? Principal.UNKNOWN_SCOPE : membership.readScope();
            if (membership != null && options.readScope() != Principal.ALL_TOPICS) {
                // A gateway has joined with its user's rights. It reads with its own, and leaves out the rest itself.
                readScope = Principal.ALL_TOPICS;
            }
            subscription = new Subscription(home, options, filter, readScope, position, until, inbox);
            subscription.open(check, owned, floors, accepted);
            floors.refreshIfStale(inbox);
        }
    }

    /** What it has fetched before a topic was compacted may have values whose successors it passes over. */
    void keepToNewBorders() {
        if (compactionsBegun != floors.compactionsBegun() && isRunning() && cursor.position() < floors.end()) {
            subscribe(cursor.position(), false);
        }
    }

    void stop(long position) {
        delivery.onStopped();
        inbox.newRound();
        cursor.reset(position);
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
    }

    /** Returns whether it is at its end. The group hears of each change, so that it gives keys to members that still poll. */
    boolean noteEnd() {
        moveEnd();
        boolean atEnd = cursor.position() >= until && !owned.awaitsSlotsBelow(until, inbox.peekAssignment());
        Pass finished = atEnd ? owned.pass() : Pass.NONE;
        if (membership != null && finished != finishedPass && !closed) {
            finishedPass = finished;
            membership.setFinished(atEnd ? owned.assignment() : null);
        }
        return atEnd;
    }

    /** A read up to the present follows messages that compaction has replaced with later ones. */
    void moveEnd() {
        if (options.endMoves() && cursor.position() == until && floors.compactedTo() > until && !closed) {
            until = floors.compactedTo();
            subscribe(cursor.position(), false);
        }
    }

    /** Throws if the reader has had to wait for its group for too long. Otherwise returns when to look again. */
    long checkGroupAnswers(boolean leaseless, boolean noting) {
        if (membership == null) {
            return Long.MAX_VALUE;
        }
        long waitedNs = noting ? delivery.heldNs() : membership.unansweredNs();
        long leftNs = options.stallTimeoutNs() - waitedNs;
        if (leftNs < 0 && (leaseless || noting || owned.slots().isEmpty())) {
            throw Groups.unanswered(options.group(), waitedNs);
        }
        return leftNs < 0 ? options.stallTimeoutNs() : leftNs;
    }

    void close() {
        closed = true;
        accepted.close();
        floors.lastMessage().cancel();
        stop(cursor.position());
    }
}
