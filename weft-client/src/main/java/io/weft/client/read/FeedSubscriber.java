package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Ranking;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log through one standing pull, from a feed server that assembles it. Readers of the same topic rank
 * the servers alike, so they meet at one, unless they are advised otherwise. When that fails or is slow they go on at the next, and come back once it answers.
 */
final class FeedSubscriber implements ChunkSource, ChunkSource.Listener {
    private static final int RETURN_TICKS = 20;

    /** As many servers may be down at once by default. */
    private static final int QUICK_MOVES = 2;

    private final FeedClient client;
    private final long to;
    private final Filter filter;
    private final int key;
    private final long readScope;
    private final int creditBytes;
    private final BooleanSupplier hasRoom;
    private final Ground ground;
    private final Listener listener;
    private final Loop.Timer ticker;
    private ReadPlan plan;
    private long nextPosition;
    private @Nullable Pull pull;
    private String server = "";
    private String advised;
    private boolean isFirm;

    /** Whether a frame has been arriving for a whole tick. A move would waste it. */
    private boolean isInFrame;

    private boolean isAsking;

    /** Pulls that have failed since the last chunk. Each makes a server begin afresh, so the next ones wait longer. */
    private int failures;

    /** Those of them that found no memory. */
    private int refusals;

    private int pauseTicks;
    private int pullTicks;
    private int stalledTicks;

    /** {@code key} ranks the servers. A pull is opened only while {@code hasRoom} holds, since each begins with all the credit. */
    FeedSubscriber(
            FeedClient client,
            ReadPlan plan,
            int key,
            String advised,
            long from,
            long to,
            Filter filter,
            long readScope,
            int creditBytes,
            BooleanSupplier hasRoom,
            Ground ground,
            Listener listener) {
        this.client = client;
        this.plan = plan;
        this.key = key;
        this.advised = advised;
        this.nextPosition = from;
        this.to = to;
        this.filter = filter;
        this.readScope = readScope;
        this.creditBytes = creditBytes;
        this.hasRoom = hasRoom;
        this.ground = ground;
        this.listener = listener;
        this.ticker = client.loop().every(TICK_NS, this::tick);
        open();
    }

    /** {@code firm} advice holds even if that server's echoes are late. */
    void replan(ReadPlan newPlan, String newAdvised, boolean firm) {
        boolean changes = !advised.equals(newAdvised) || firm != isFirm;
        plan = newPlan;
        advised = newAdvised;
        isFirm = firm;
        if (firm && changes) {
            client.pardon(advised);
        }
        if (pull != null) {
            pull.among(rivals());
        }
        if (changes) {
            tryBetterServer();
        }
    }

    /** Whether it has found the advised server silent or slow. */
    boolean shunsAdvised() {
        return isAdvised() && !advised.equals(usableServer());
    }

    /** Whether server after server has had no room for it. Those who have room may keep it for ever. */
    boolean isCrowdedOut() {
        return refusals > QUICK_MOVES;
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
    public void onChunk(ReadChunk chunk) {
        nextPosition = chunk.endPosition();
        failures = 0;
        refusals = 0;
        stalledTicks = 0;
        if (nextPosition >= to) {
            close();
        } else if (isInFrame && isFirm && !advised.equals(server)) {
            client.loop().execute(this::tryBetterServer);
        }
        isInFrame = false;
        listener.onChunk(chunk);
    }

    @Override
    public void onProgress() {
        isInFrame = true;
        stalledTicks = 0;
    }

    @Override
    public void onFailure(Failure failure) {
        pull = null;
        refusals += MemoryShare.isRefusal(failure) ? 1 : 0;
        if (Pull.isLasting(failure)) {
            close();
            listener.onFailure(failure);
        } else if (++failures > QUICK_MOVES) {
            pauseTicks = client.loop().random().nextInt(Math.min(Pull.SETTLED_TICKS, failures * failures));
        } else if (usableServer() != null) {
            open();
        }
    }

    private void tick() {
        pullTicks++;
        boolean waiting = (pull == null || pullTicks < Pull.SETTLED_TICKS) && hasRoom.getAsBoolean();
        stalledTicks = waiting ? stalledTicks + 1 : 0;
        if (pauseTicks > 0) {
            pauseTicks--;
        } else if (pull == null) {
            open();
        } else if (pullTicks % RETURN_TICKS == 0) {
            tryBetterServer();
        }
    }

    private void tryBetterServer() {
        Pull current = pull;
        String better = usableServer();
        boolean isAsGood = isAdvised() && !advised.equals(better) && plan.ring().contains(server);
        if (current == null || better == null || isAsGood || better.equals(server) || isAsking || !mayMove()) {
            return;
        }
        isAsking = true;
        Runnable move = () -> {
            isAsking = false;
            if (pull == current && hasRoom.getAsBoolean() && !server.equals(usableServer())) {
                current.abandon();
                pull = null;
                open();
            }
        };
        client.linkTo(endpoint(better))
                .session
                .call(new Echo(), RETURN_TICKS * TICK_NS, done -> move.run(), failure -> {
                    // A relay refuses echoes while it loses packets, and so does any whose link is full.
                    if (isFirm && failure.code() == Failure.Code.UNAVAILABLE) {
                        move.run();
                    } else {
                        isAsking = false;
                        client.avoid(better);
                    }
                });
    }

    /** A move wastes what is on its way. That is worth it for one that is held back, or whose place another needs. */
    private boolean mayMove() {
        return ground.isHeld()
                || (!isInFrame && (isFirm || !ground.isBehind() || plan.spares().contains(server)));
    }

    private void open() {
        String usable = usableServer();
        String chosen = usable != null ? usable : client.anyOf(plan);
        if (chosen != null && hasRoom.getAsBoolean()) {
            server = chosen;
            pullTicks = 0;
            isInFrame = false;
            pull = new Pull(client, endpoint(chosen), nextPosition, to, filter, readScope, creditBytes, this)
                    .among(rivals())
                    .on(ground);
        }
    }

    private @Nullable String usableServer() {
        return client.firstUsable(Stream.of(
                        isAdvised() ? List.of(advised) : List.<String>of(),
                        Ranking.of(key, plan.ring()),
                        Ranking.of(key, plan.spares()))
                .flatMap(List::stream)
                .distinct());
    }

    /** Advice may name a server of another zone. One that has left the zone's own ring will soon be replaced. */
    private boolean isAdvised() {
        return plan.ring().contains(advised)
                || (!advised.isEmpty() && !plan.zone().isEmpty() && !plan.zone().contains(advised));
    }

    /** Those against which its server's echoes are timed. */
    private List<String> rivals() {
        return isFirm ? List.of() : plan.ring();
    }

    private Endpoint endpoint(String address) {
        return new Endpoint(address, Service.FEED, client.lane());
    }

    private void closePull() {
        if (pull != null) {
            pull.close();
            pull = null;
        }
    }
}
