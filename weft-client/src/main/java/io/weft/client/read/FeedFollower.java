package io.weft.client.read;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Stripes;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log through feed servers. It pulls the current stripe and a few after it, each from its own
 * server, and delivers one stripe after the other. When a server fails or is slow, the rest of its stripe goes to the
 * next in rank. While stripes pass quickly, their pulls take turns on all the workers' loops.
 *
 * <p>A pull is opened while its credit, that of the others and what the reader holds leave an eighth of the buffer. It
 * gets about what recent stripes took, and more if it runs out. Once it has all, it counts for what it holds. So a reader
 * whose stripes are small, as filtered ones are, reads as far past a slow server as its buffer can hold.
 */
final class FeedFollower implements ChunkSource {
    private static final int MIN_LEGS = 2;
    private static final int MANY_LEGS = 64;
    private static final int MAX_LEGS = 1024;
    private static final int LEGS_FOR_A_SERVER = 4;

    /** How many times as many legs may wait, whole, for an earlier one. */
    private static final int MOST_WAITING = 4;

    private static final int MOST_PATIENCE = 8;

    /** How long a frame counts as on its way after its last bytes. */
    private static final int PROGRESS_TICKS = (int) (Connection.WAITING_NS / TICK_NS);

    /** This many always fit the buffer. */
    private static final int USUAL_LEGS = 10;

    private final List<ReadContext> workers;
    private final FeedClient client;
    private final Loop loop;
    private final long to;
    private final Filter filter;
    private final long readScope;
    private final int bufferBytes;
    private final Listener listener;
    private final ArrayDeque<Leg> legs = new ArrayDeque<>();
    private final Loop.Timer ticker;
    private final Laggard laggard;
    private final Spread spread;
    private final BatchReader batch = new BatchReader();
    private ReadPlan plan;
    private long plannedPosition;
    private long heldBytes;
    private long grantedBytes;

    /** What recent stripes took on average. */
    private long stripeBytes;

    /** The positions of the longest batch since the last finished leg began. */
    private int longestBatch;

    private int wantedLegs;
    private int wholeLegs;
    private int worker;
    private boolean flowing;
    private boolean quick;
    private int stalledTicks;
    private boolean closed;

    FeedFollower(
            List<ReadContext> workers,
            ReadPlan plan,
            long from,
            long to,
            Filter filter,
            long readScope,
            int bufferBytes,
            Listener listener) {
        this.workers = workers;
        this.client = workers.get(0).feeds();
        this.loop = client.loop();
        this.plan = plan;
        this.to = to;
        this.filter = filter;
        this.readScope = readScope;
        this.bufferBytes = bufferBytes;
        this.listener = listener;
        this.plannedPosition = from;
        this.wantedLegs = Math.max(MIN_LEGS, legsForAllServers() / MANY_LEGS);
        this.stripeBytes = creditOfOneIn(Math.max(USUAL_LEGS, 2 * wantedLegs));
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

    private long spareBytes() {
        return bufferBytes - grantedBytes - heldBytes;
    }

    private void openLegs() {
        int creditBytes =
                (int) Math.min(creditOfOneIn(USUAL_LEGS), Math.max(creditOfOneIn(mostLegs()), stripeBytes * 5 / 4));
        while (!closed && wantsLeg() && spareBytes() - creditBytes >= bufferBytes / 8 && plannedPosition < to) {
            int stretch = stretch();
            long end = Math.min(to, stripes(stretch).endOf(plannedPosition));
            Leg leg = new Leg(plannedPosition, end, stretch);
            leg.charge(creditBytes);
            plannedPosition = end;
            legs.add(leg);
            leg.open();
        }
    }

    private boolean wantsLeg() {
        return legs.size() - wholeLegs < wantedLegs && wholeLegs < MOST_WAITING * mostLegs();
    }

    /** Only readers that all choose the first server may pull stripes together, since each of those is read from the brokers. */
    private int stretch() {
        int servers = plan.ring().size();
        int forServers = filter.isAll() || spread.place(servers) > 0 ? 1 : Stripes.stretchFor(servers);
        return Math.max(forServers, stripes(1).stretchForBatch(longestBatch));
    }

    private Stripes stripes(int stretch) {
        return new Stripes(plan.stripePositions()).stretched(stretch);
    }

    private void tick() {
        Leg head = legs.peek();
        boolean waiting = head != null && head.ticks < Pull.SETTLED_TICKS && heldBytes <= bufferBytes / 4;
        stalledTicks = waiting ? stalledTicks + 1 : 0;
        if (head != null) {
            head.watch();
            if (flowing && head.pull != null) {
                client.watch(head.server, plan.ring(), this::leaveOnAllLoops);
            }
            flowing = false;
            if (head.ticks > Pull.SETTLED_TICKS) {
                dropIdleLegs();
            }
        }
        legs.forEach(Leg::open);
    }

    private void leaveOnAllLoops(String server) {
        workers.forEach(each -> each.loop().execute(() -> each.feeds().leave(server)));
    }

    /** If the log stops just as a reader catches up, its many pulls would cost the servers heartbeats for nothing. */
    private void dropIdleLegs() {
        while (legs.size() > USUAL_LEGS && legs.getLast().receivedBytes == 0) {
            Leg last = legs.removeLast();
            last.drop();
            last.charge(0);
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

    /** The window must widen without waiting for the slowest server, so it does when a stripe overtakes another. */
    private void onWhole(Leg leg) {
        wholeLegs++;
        leg.charge(Math.min(leg.receivedBytes, bufferBytes));
        stripeBytes += (Math.min(creditOfOneIn(USUAL_LEGS), leg.receivedBytes) - stripeBytes) / 8;
        if (leg != legs.peek()) {
            wantedLegs = Math.min(mostLegs(), wantedLegs + 2);
        }
    }

    /** A reader pulls more stripes at once while they pass quickly or it is behind, and fewer at a quiet tail. */
    private void finish(Leg head) {
        legs.poll();
        wholeLegs--;
        head.charge(0);
        longestBatch = head.longestBatch;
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
        int cost = cost(chunk);
        spread.onChunk(chunk);
        heldBytes += cost;
        leg.heldBytes += cost;
        stalledTicks = 0;
        chunk.afterRelease(() -> loop.execute(() -> {
            heldBytes -= cost;
            leg.heldBytes -= cost;
            openLegs();
        }));
        listener.onChunk(chunk);
    }

    /** Its later stripes would each hold up the reader in turn, so they move too. */
    private void leave(String server) {
        client.avoid(server);
        legs.stream()
                .filter(leg -> leg.server.equals(server) && leg.pull != null && leg.failure == null && !leg.isWhole())
                .toList()
                .forEach(Leg::moveOn);
    }

    private static int cost(Chunk chunk) {
        int itemBytes = chunk.bytes() + chunk.batches() * Chunks.ITEM_HEADER_BYTES;
        return Chunks.cost(chunk.firstPosition(), chunk.endPosition(), itemBytes);
    }

    private @Nullable String usableServer(long position, int stretch) {
        Stripes stripes = stripes(stretch);
        int place = stretch > 1 ? 0 : spread.place(plan.ring().size());
        String server = stripes.serverOf(position, plan.ring(), client::isUsable, place);
        return server != null ? server : stripes.serverOf(position, plan.spares(), client::isUsable, 0);
    }

    /** The part of one stripe that is wanted, with the chunks that wait for earlier stripes. */
    private final class Leg implements Listener {
        private final long end;
        private final int stretch;
        private final ArrayDeque<Chunk> ready = new ArrayDeque<>();
        private long deliveredPosition;
        private int creditBytes;
        private long receivedBytes;
        private @Nullable RemotePull pull;
        private @Nullable Failure failure;
        private long heldBytes;
        private int ticks;

        /** The last of its ticks at which a frame was on its way. */
        private int progressTick = -PROGRESS_TICKS;

        private int longestBatch;

        /** Doubles each time it leaves a slow server, in case the stripe takes that long on any. */
        private int patience = 1;

        private String server = "";

        Leg(long from, long end, int stretch) {
            this.stretch = stretch;
            this.deliveredPosition = from;
            this.end = end;
        }

        /** Sets the share of the buffer that it counts for. */
        void charge(long bytes) {
            grantedBytes += bytes - creditBytes;
            creditBytes = (int) bytes;
        }

        void open() {
            if (pull != null || failure != null || closed || FeedFollower.this.heldBytes >= bufferBytes) {
                return;
            }
            String usable = usableServer(deliveredPosition, stretch);
            String chosen = usable != null ? usable : client.anyOf(plan);
            if (chosen != null) {
                server = chosen;
                ticks = 0;
                progressTick = -PROGRESS_TICKS;
                worker = quick ? (worker + 1) % workers.size() : 0;
                long from = deliveredPosition;
                int credit = creditBytes;
                pull = new RemotePull(
                        loop,
                        workers.get(worker),
                        this,
                        (feeds, heard) -> new Pull(
                                feeds,
                                chosen,
                                from,
                                end,
                                filter,
                                readScope,
                                credit,
                                Math.min(Stripes.MAX_STRETCH, stretch),
                                heard));
            }
        }

        void drop() {
            if (pull != null) {
                pull.close();
                pull = null;
            }
            ready.forEach(Chunk::release);
            ready.clear();
            receivedBytes = 0;
        }

        boolean isWhole() {
            return !ready.isEmpty() && ready.getLast().endPosition() == end;
        }

        /** Whether it has all, or as much as its credit allows, before its turn has come. */
        boolean isFull() {
            return !ready.isEmpty() && receivedBytes >= creditBytes / 2;
        }

        /** Runs at each tick while this is the first leg. */
        void watch() {
            if (pull == null) {
                return;
            }
            if (++ticks % patience != 0) {
                return;
            }
            boolean overtaken = legs.stream().anyMatch(leg -> leg.receivedBytes > 0 && !leg.server.equals(server));
            // Another server would begin the same frame again. If it is this one's link that is thin, its echoes show
            // that.
            boolean blocks = overtaken && heldBytes < creditBytes / 2 && ticks - progressTick >= PROGRESS_TICKS;
            if (laggard.isSlow(server, blocks) && hasOtherInRing()) {
                patience = Math.min(MOST_PATIENCE, 2 * patience);
                leave(server);
            }
        }

        /** When a whole ring is overloaded each server seems slow in turn, and its readers must not fall on the brokers. */
        private boolean hasOtherInRing() {
            return plan.ring().stream().anyMatch(other -> !other.equals(server) && client.isUsable(other));
        }

        @Override
        public void onChunk(Chunk chunk) {
            receivedBytes += cost(chunk);
            progressTick = -PROGRESS_TICKS;
            flowing = true;
            if (chunk.batches() > 0) {
                batch.wrapChecked(chunk.buffer(0), chunk.index(0), chunk.length(0));
                longestBatch = Math.max(longestBatch, batch.place(batch.messages() - 1) + 1);
                FeedFollower.this.longestBatch = Math.max(FeedFollower.this.longestBatch, longestBatch);
            }
            laggard.onBytes(server, chunk.bytes());
            ready.add(chunk);
            if (isWhole()) {
                onWhole(this);
            } else if (this != legs.peek() && receivedBytes >= creditBytes && receivedBytes <= spareBytes() / 2) {
                Objects.requireNonNull(pull).grant((int) receivedBytes);
                charge(creditBytes + receivedBytes);
            }
            deliver();
        }

        @Override
        public void onProgress() {
            if (this == legs.peek()) {
                progressTick = ticks;
                stalledTicks = 0;
                flowing = true;
                client.onReceiving();
            }
        }

        @Override
        public void onFailure(Failure cause) {
            if (Pull.isLasting(cause)) {
                failure = cause;
                deliver();
            } else {
                leave(server);
            }
        }

        void moveOn() {
            drop();
            if (usableServer(deliveredPosition, stretch) != null) {
                open();
            }
        }
    }
}
