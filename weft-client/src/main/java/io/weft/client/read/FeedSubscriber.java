package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Stripes;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log through one standing pull, from a feed server that assembles it. Readers of the same topic rank
 * the servers alike, so they meet at one. When that fails or is slow they go on at the next, and come back once it answers.
 */
final class FeedSubscriber implements ChunkSource, ChunkSource.Listener {
    private static final int RETURN_TICKS = 20;
    private static final Stripes RANKING = new Stripes(1);

    private final FeedClient client;
    private final long to;
    private final Filter filter;
    private final long readScope;
    private final int creditBytes;
    private final BooleanSupplier hasRoom;
    private final Listener listener;
    private final Loop.Timer ticker;
    private ReadPlan plan;
    private long nextPosition;
    private @Nullable Pull pull;
    private String server = "";
    private int pullTicks;
    private int stalledTicks;
    private boolean flowing;

    /** A pull is opened only while {@code hasRoom} holds, since each begins with all the credit. */
    FeedSubscriber(
            FeedClient client,
            ReadPlan plan,
            long from,
            long to,
            Filter filter,
            long readScope,
            int creditBytes,
            BooleanSupplier hasRoom,
            Listener listener) {
        this.client = client;
        this.plan = plan;
        this.nextPosition = from;
        this.to = to;
        this.filter = filter;
        this.readScope = readScope;
        this.creditBytes = creditBytes;
        this.hasRoom = hasRoom;
        this.listener = listener;
        this.ticker = client.loop().every(TICK_NS, this::tick);
        open();
    }

    /** The first usable server in the ranking for a filter. */
    static @Nullable String serverFor(Filter filter, List<String> servers, Predicate<String> usable) {
        return RANKING.serverOf(filter.firstTopic().hashCode(), servers, usable, 0);
    }

    void replan(ReadPlan newPlan) {
        plan = newPlan;
    }

    @Override
    public int stalledTicks() {
        return stalledTicks;
    }

    @Override
    public void close() {
        ticker.cancel();
        closePull();
    }

    @Override
    public void onChunk(Chunk chunk) {
        nextPosition = chunk.endPosition();
        stalledTicks = 0;
        flowing |= chunk.batches() > 0;
        if (nextPosition >= to) {
            close();
        }
        listener.onChunk(chunk);
    }

    @Override
    public void onProgress() {
        stalledTicks = 0;
    }

    @Override
    public void onFailure(Failure failure) {
        pull = null;
        if (Pull.isLasting(failure)) {
            close();
            listener.onFailure(failure);
        } else if (usableServer() != null) {
            open();
        }
    }

    private void tick() {
        pullTicks++;
        boolean waiting = (pull == null || pullTicks < Pull.SETTLED_TICKS) && hasRoom.getAsBoolean();
        stalledTicks = waiting ? stalledTicks + 1 : 0;
        if (pull == null) {
            open();
        } else if (pullTicks % RETURN_TICKS == 0) {
            tryBetterServer(pull);
        }
        if (flowing) {
            client.watch(server, plan.ring(), client::leave);
        }
        flowing = false;
    }

    private void tryBetterServer(Pull current) {
        String better = usableServer();
        if (better != null && !better.equals(server)) {
            Runnable move = () -> {
                if (pull == current && hasRoom.getAsBoolean()) {
                    closePull();
                    open();
                }
            };
            client.linkTo(better).session.call(new Echo(), RETURN_TICKS * TICK_NS, done -> move.run(), silence -> {});
        }
    }

    private void open() {
        String usable = usableServer();
        String chosen = usable != null ? usable : client.anyOf(plan);
        if (chosen != null && hasRoom.getAsBoolean()) {
            server = chosen;
            pullTicks = 0;
            pull = Pull.standing(client, chosen, nextPosition, to, filter, readScope, creditBytes, this);
        }
    }

    private @Nullable String usableServer() {
        String inRing = serverFor(filter, plan.ring(), client::isUsable);
        return inRing != null ? inRing : serverFor(filter, plan.spares(), client::isUsable);
    }

    private void closePull() {
        if (pull != null) {
            pull.close();
            pull = null;
        }
    }
}
