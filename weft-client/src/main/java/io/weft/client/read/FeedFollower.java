package io.weft.client.read;

import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Stripes;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log through feed servers. It pulls the current stripe and a few after it, each from its own
 * server, and delivers one stripe after the other. When a server fails or is slow, the rest of its stripe goes to the
 * next in rank. While stripes pass quickly, their pulls take turns on all the workers' loops.
 *
 * <p>Three quarters of the buffer are the credit of the open pulls. None is opened while the reader holds the rest. A pull
 * gets about what recent stripes took, so a reader whose stripes are small, as filtered ones are, can pull more at once.
 */
final class FeedFollower implements ChunkSource {
    private static final int MIN_LEGS = 2;
    private static final int MANY_LEGS = 64;
    private static final int MAX_LEGS = 1024;
    private static final int LEGS_FOR_A_SERVER = 4;

    /** This many always fit the buffer. */
    private static final int USUAL_LEGS = 10;

    /** A server that cannot read gives up on its pulls sooner than this, so one that keeps a pull has nothing new. */
    private static final int SETTLED_TICKS = 60;

    private final List<ReadContext> workers;
    private final FeedClient client;
    private final Loop loop;
    private final long to;
    private final Filter filter;
    private final int bufferBytes;
    private final Listener listener;
    private final ArrayDeque<Leg> legs = new ArrayDeque<>();
    private final Loop.Timer ticker;
    private final Laggard laggard;
    private final Spread spread;
    private ReadPlan plan;
    private long plannedPosition;
    private long heldBytes;
    private long grantedBytes;

    /** The most that a recent stripe took. */
    private long stripeBytes;

    private int wantedLegs = MIN_LEGS;
    private int worker;
    private boolean quick;
    private int stalledTicks;
    private boolean closed;

    FeedFollower(
            List<ReadContext> workers,
            ReadPlan plan,
            long from,
            long to,
            Filter filter,
            int bufferBytes,
            Listener listener) {
        this.workers = workers;
        this.client = workers.get(0).feeds();
        this.loop = client.loop();
        this.plan = plan;
        this.to = to;
        this.filter = filter;
        this.bufferBytes = bufferBytes;
        this.listener = listener;
        this.plannedPosition = from;
        this.stripeBytes = creditOfOneIn(USUAL_LEGS);
        this.laggard = new Laggard(creditOfOneIn(USUAL_LEGS));
        this.spread = new Spread(loop.random().nextDouble(), filter.isAll() ? 1 : 0, loop.nowNs());
        this.ticker = loop.every(TICK_NS, this::tick);
        openLegs();
    }

    /** Applies to the pulls that are opened from now on. */
    void replan(ReadPlan newPlan) {
        plan = newPlan;
    }

    @Override
    public int stalledTicks() {
        return stalledTicks;
    }

    @Override
    public void close() {
        closed = true;
        ticker.cancel();
        legs.forEach(Leg::drop);
        legs.clear();
    }

    private int creditOfOneIn(int pulls) {
        return Math.max(1, bufferBytes / 4 * 3 / pulls);
    }

    private boolean hasRoom() {
        return !closed && heldBytes <= bufferBytes / 4;
    }

    private void openLegs() {
        int creditBytes = (int) Math.max(creditOfOneIn(mostLegs()), stripeBytes);
        long roomBytes = Math.max(creditOfOneIn(1), creditBytes) - creditBytes;
        while (hasRoom() && legs.size() < wantedLegs && grantedBytes <= roomBytes && plannedPosition < to) {
            long end = Math.min(to, new Stripes(plan.stripePositions()).endOf(plannedPosition));
            Leg leg = new Leg(plannedPosition, end, creditBytes);
            grantedBytes += creditBytes;
            plannedPosition = end;
            legs.add(leg);
            leg.open();
        }
    }

    private void tick() {
        Leg head = legs.peek();
        stalledTicks = head != null && head.ticks < SETTLED_TICKS && hasRoom() ? stalledTicks + 1 : 0;
        if (head != null) {
            head.watch();
            if (head.ticks > SETTLED_TICKS) {
                dropIdleLegs();
            }
        }
        legs.forEach(Leg::open);
    }

    /** If the log stops just as a reader catches up, its many pulls would cost the servers heartbeats for nothing. */
    private void dropIdleLegs() {
        while (legs.size() > USUAL_LEGS && !legs.getLast().received) {
            Leg last = legs.removeLast();
            last.drop();
            grantedBytes -= last.creditBytes;
            plannedPosition = last.deliveredPosition;
            wantedLegs = USUAL_LEGS;
        }
    }

    private void deliver() {
        for (Leg head = legs.peek(); head != null; head = legs.peek()) {
            for (Chunk chunk = head.ready.poll(); chunk != null; chunk = head.ready.poll()) {
                head.deliveredPosition = chunk.endPosition();
                handOver(head, chunk);
            }
            Failure failure = head.failure;
            if (failure != null) {
                close();
                listener.onFailure(failure);
            } else if (head.deliveredPosition < head.end) {
                break;
            } else {
                finish(head);
            }
        }
        openLegs();
    }

    /** A reader pulls more stripes at once while they pass quickly or it is behind, and fewer at a quiet tail. */
    private void finish(Leg head) {
        legs.poll();
        grantedBytes -= head.creditBytes;
        stripeBytes = Math.min(creditOfOneIn(USUAL_LEGS), Math.max(head.deliveredBytes, stripeBytes - stripeBytes / 8));
        laggard.onStripeDone(head.server);
        spread.onStripeDone(loop.nowNs());
        quick = head.ticks <= 1;
        boolean behind = legs.stream().anyMatch(Leg::isFull);
        int aim = behind ? mostLegs() : quick ? quickLegs() : MIN_LEGS;
        wantedLegs += Integer.signum(aim - wantedLegs);
    }

    /** A filtered reader passes the log faster than one link carries it, so it needs many servers at work at once. */
    private int legsForAllServers() {
        return filter.isAll()
                ? 0
                : Math.min(MAX_LEGS, LEGS_FOR_A_SERVER * plan.ring().size());
    }

    private int mostLegs() {
        return Math.max(MANY_LEGS, legsForAllServers());
    }

    private int quickLegs() {
        return Math.max(USUAL_LEGS, legsForAllServers() / 2);
    }

    private void handOver(Leg leg, Chunk chunk) {
        int cost = Chunks.cost(chunk.firstPosition(), chunk.endPosition(), chunk.bytes());
        spread.onChunk(chunk);
        heldBytes += cost;
        leg.heldBytes += cost;
        leg.deliveredBytes += cost;
        stalledTicks = 0;
        chunk.afterRelease(() -> loop.execute(() -> {
            heldBytes -= cost;
            leg.heldBytes -= cost;
            openLegs();
        }));
        listener.onChunk(chunk);
    }

    private @Nullable String usableServer(long position) {
        Stripes stripes = new Stripes(plan.stripePositions());
        String server = stripes.serverOf(
                position,
                plan.ring(),
                client::isUsable,
                spread.place(plan.ring().size()));
        return server != null ? server : stripes.serverOf(position, plan.spares(), client::isUsable, 0);
    }

    private @Nullable String anyServer() {
        List<String> all =
                Stream.concat(plan.ring().stream(), plan.spares().stream()).toList();
        return all.isEmpty() ? null : all.get(loop.random().nextInt(all.size()));
    }

    /** The part of one stripe that is wanted, with the chunks that wait for earlier stripes. */
    private final class Leg implements Listener {
        private final long end;
        private final int creditBytes;
        private final ArrayDeque<Chunk> ready = new ArrayDeque<>();
        private long deliveredPosition;
        private long deliveredBytes;
        private @Nullable RemotePull pull;
        private @Nullable Failure failure;
        private boolean received;
        private long heldBytes;
        private int ticks;
        private String server = "";

        Leg(long from, long end, int creditBytes) {
            this.creditBytes = creditBytes;
            this.deliveredPosition = from;
            this.end = end;
        }

        void open() {
            if (pull != null || failure != null || !hasRoom()) {
                return;
            }
            String usable = usableServer(deliveredPosition);
            String chosen = usable != null ? usable : anyServer();
            if (chosen != null) {
                server = chosen;
                ticks = 0;
                worker = quick ? (worker + 1) % workers.size() : 0;
                long from = deliveredPosition;
                pull = new RemotePull(
                        loop,
                        workers.get(worker),
                        this,
                        (feeds, heard) -> new Pull(feeds, chosen, from, end, filter, creditBytes, heard));
            }
        }

        void drop() {
            if (pull != null) {
                pull.close();
                pull = null;
            }
            ready.forEach(Chunk::release);
            ready.clear();
            received = false;
        }

        /** Whether it has all, or as much as its credit allows, before its turn has come. */
        boolean isFull() {
            return !ready.isEmpty()
                    && (ready.getLast().endPosition() == end
                            || ready.stream().mapToLong(Chunk::bytes).sum() >= creditBytes / 2);
        }

        /** Runs at each tick while this is the first leg. */
        void watch() {
            if (pull == null) {
                return;
            }
            ticks++;
            boolean overtaken = legs.stream().anyMatch(leg -> leg.received && !leg.server.equals(server));
            if (laggard.isSlow(server, overtaken && heldBytes < creditBytes / 2) && hasOtherInRing()) {
                onFailure(new Failure(Failure.Code.UNAVAILABLE, server + " is slow"));
            }
        }

        /** When a whole ring is overloaded each server seems slow in turn, and its readers must not fall on the brokers. */
        private boolean hasOtherInRing() {
            return plan.ring().stream().anyMatch(other -> !other.equals(server) && client.isUsable(other));
        }

        @Override
        public void onChunk(Chunk chunk) {
            received = true;
            laggard.onBytes(server, chunk.bytes());
            ready.add(chunk);
            deliver();
        }

        @Override
        public void onFailure(Failure cause) {
            if (Pull.isLasting(cause)) {
                failure = cause;
                deliver();
            } else {
                client.avoid(server);
                drop();
                if (usableServer(deliveredPosition) != null) {
                    open();
                }
            }
        }
    }
}
