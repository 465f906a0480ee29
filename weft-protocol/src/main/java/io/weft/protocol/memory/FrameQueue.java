package io.weft.protocol.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose frame gets a {@link MemoryShare}'s room next. A frame holds its room for as long as its peer's link needs, so in one
 * queue a few slow or stuck peers would keep all others waiting. Hence three lanes, of which each may also use what those before it leave:
 *
 * <ul>
 *   <li>Half of the share goes to all frames in the order of their arrival, so each gets its turn.
 *   <li>Up to three quarters go to peers whose speed is not known yet, if they leave room for another frame of their size.
 *   <li>All of it goes to frames that will soon be through.
 * </ul>
 *
 * The last two serve the newest first, since those who have waited long may be a crowd that has stopped. Any thread may use it.
 */
public final class FrameQueue {
    /** After so long a wait, it says nothing that a peer once was quick. */
    private static final long QUICK_WAIT_NS = 16 * Pace.TICK_NS;

    enum Lane {
        IN_ORDER(2),
        NEWCOMERS(3),
        QUICK(4);

        /** It takes no further frame once it and the lanes before it hold more than this. */
        final int quarters;

        Lane(int quarters) {
            this.quarters = quarters;
        }
    }

    private static final Lane[] LANES = Lane.values();

    private final MemoryShare share;
    private final long[] heldBytes = new long[LANES.length];

    /** By lane. A frame waits in order, and in its best lane as well. */
    private final List<TreeSet<Ticket>> waiting = new ArrayList<>();

    private long arrivals;
    private volatile boolean awaited;

    /** One frame's claim. Its other fields are guarded by the {@link FrameQueue}. */
    static final class Ticket {
        final int bytes;
        final Lane best;
        final long sinceNs;

        /** Runs on any thread, and must only hand over to the frame's loop. */
        final Runnable onServed;

        private long number;
        private @Nullable Lane held;

        Ticket(int bytes, Lane best, long sinceNs, Runnable onServed) {
            this.bytes = bytes;
            this.best = best;
            this.sinceNs = sinceNs;
            this.onServed = onServed;
        }
    }

    /** Nothing else may take from the share. */
    FrameQueue(MemoryShare share) {
        this.share = share;
        while (waiting.size() < LANES.length) {
            waiting.add(new TreeSet<>(Comparator.comparingLong(ticket -> ticket.number)));
        }
    }

    public boolean isAwaited() {
        return awaited;
    }

    /** Takes the room and returns true, or returns false and tells the ticket once it has. */
    synchronized boolean request(Ticket ticket) {
        if (!awaited && tryTake(ticket, Lane.IN_ORDER)) {
            return true;
        }
        ticket.number = arrivals++;
        waiting(Lane.IN_ORDER).add(ticket);
        waiting(ticket.best).add(ticket);
        serve(ticket.sinceNs, ticket);
        if (ticket.held == null) {
            share.noteShortage();
        }
        return ticket.held != null;
    }

    /** Gives the room back, or leaves the queue. */
    synchronized void leave(Ticket ticket, long nowNs) {
        if (ticket.held == null) {
            stopWaiting(ticket);
        } else {
            heldBytes[ticket.held.ordinal()] -= ticket.bytes;
            share.giveBack(ticket.bytes);
        }
        if (awaited) {
            serve(nowNs, null);
        }
    }

    private void serve(long nowNs, @Nullable Ticket asking) {
        for (Lane lane = nextLane(nowNs); lane != null; lane = nextLane(nowNs)) {
            Ticket next = head(lane);
            if (!tryTake(next, lane)) {
                break;
            }
            stopWaiting(next);
            if (next != asking) {
                next.onServed.run();
            }
        }
        awaited = !waiting(Lane.IN_ORDER).isEmpty();
    }

    /** The oldest frame is not overtaken while its own lane has room for it, or quick peers could keep it out for ever. */
    private @Nullable Lane nextLane(long nowNs) {
        TreeSet<Ticket> quick = waiting(Lane.QUICK);
        while (!quick.isEmpty() && nowNs - quick.first().sinceNs > QUICK_WAIT_NS) {
            quick.pollFirst();
        }
        if (!waiting(Lane.IN_ORDER).isEmpty() && isOpen(Lane.IN_ORDER)) {
            return Lane.IN_ORDER;
        } else if (!quick.isEmpty()) {
            return Lane.QUICK;
        }
        boolean leavesRoom = !waiting(Lane.NEWCOMERS).isEmpty()
                && share.usedBytes() + 2L * head(Lane.NEWCOMERS).bytes <= share.limitBytes();
        return leavesRoom ? Lane.NEWCOMERS : null;
    }

    private Ticket head(Lane lane) {
        return lane == Lane.IN_ORDER ? waiting(lane).first() : waiting(lane).last();
    }

    private boolean tryTake(Ticket ticket, Lane lane) {
        if (!isOpen(lane) || !share.tryTake(ticket.bytes)) {
            return false;
        }
        ticket.held = lane;
        heldBytes[lane.ordinal()] += ticket.bytes;
        return true;
    }

    private boolean isOpen(Lane lane) {
        long bytes = 0;
        for (int before = 0; before <= lane.ordinal(); before++) {
            bytes += heldBytes[before];
        }
        return bytes <= share.limitBytes() * lane.quarters / Lane.QUICK.quarters;
    }

    private void stopWaiting(Ticket ticket) {
        waiting(Lane.IN_ORDER).remove(ticket);
        waiting(ticket.best).remove(ticket);
    }

    private TreeSet<Ticket> waiting(Lane lane) {
        return waiting.get(lane.ordinal());
    }
}
