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
import java.util.Comparator;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log through one standing pull, from a feed server that assembles it. Readers of the same topic rank
 * the servers alike, so they meet at one, unless they are advised otherwise. When that fails or is slow they go on at the next, and come back once it answers.
 */
final class FeedSubscriber implements ChunkSource, ChunkSource.Listener {
    private static final int RETURN_TICKS = 20;

    /** How long it keeps away from a server on which it lost ground. It leaves no other for that meanwhile. */
    private static final int PASS_OVER_TICKS = 60 * RETURN_TICKS;

    /** As many servers may be down at once by default. */
    private static final int QUICK_MOVES = 2;

    private final FeedClient client;
    private final long to;
    private final Filter filter;
    private final int key;
    private final long readScope;
    private final int creditBytes;
    private final BooleanSupplier hasRoom;
    private final Listener listener;
    private final Loop.Timer ticker;
    private ReadPlan plan;
    private long nextPosition;
    private @Nullable Pull pull;
    private String server = "";
    private String advised;
    private String passedOver = "";
    private int passedOverTicks;

    /** Since a frame last took a whole tick. A move would waste what is on its way. */
    private int calmTicks;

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
        this.listener = listener;
        this.ticker = client.loop().every(TICK_NS, this::tick);
        open();
    }

    void replan(ReadPlan newPlan, String newAdvised) {
        plan = newPlan;

        advised = newAdvised;
        if (pull != null) {
            pull.among(plan.ring());
        }
    }

    /** Whether it has found the advised server silent or slow. */
    boolean shunsAdvised() {
        return plan.ring().contains(advised) && !advised.equals(usableServer());
    }

    /** Whether server after server has had no room for it. Those who have room may keep it for ever. */
    boolean isCrowdedOut() {
        return refusals > QUICK_MOVES;
    }

    /** Does not wait for a calm moment to follow the latest advice. */
    void moveNow() {
        if (pull != null) {
            tryBetterServer(pull);
        }
    }

    /** The reader is far behind, wants more, and still loses ground. Echoes do not show a server that cannot take its bytes in. */
    void onLosingGround() {
        if (pull != null
                && passedOver.isEmpty()
                && calmTicks == pullTicks
                && plan.ring().size() > 1) {
            passedOver = server;
            passedOverTicks = PASS_OVER_TICKS;
            tryBetterServer(pull);
        }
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
        }
        listener.onChunk(chunk);
    }

    @Override
    public void onProgress() {
        calmTicks = 0;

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
        calmTicks++;
        if (passedOverTicks > 0 && --passedOverTicks == 0) {
            passedOver = "";
        }
        boolean waiting = (pull == null || pullTicks < Pull.SETTLED_TICKS) && hasRoom.getAsBoolean();
        stalledTicks = waiting ? stalledTicks + 1 : 0;
        if (pauseTicks > 0) {
            pauseTicks--;
        } else if (pull == null) {
            open();
        } else if (pullTicks % RETURN_TICKS == 0 && calmTicks >= Math.min(pullTicks, Pull.SETTLED_TICKS)) {
            tryBetterServer(pull);
        }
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
            client.linkTo(endpoint(better))
                    .session
                    .call(new Echo(), RETURN_TICKS * TICK_NS, done -> move.run(), silence -> {});
        }
    }

    private void open() {
        String usable = usableServer();
        String chosen = usable != null ? usable : client.anyOf(plan);
        if (chosen != null && hasRoom.getAsBoolean()) {
            server = chosen;
            pullTicks = 0;
            calmTicks = 0;
            pull = new Pull(client, endpoint(chosen), nextPosition, to, filter, readScope, creditBytes, this)
                    .among(plan.ring());
        }
    }

    private @Nullable String usableServer() {
        Stream<String> ring = Ranking.of(key, plan.ring()).stream()
                .sorted(Comparator.comparing(passedOver::equals).thenComparing(each -> !advised.equals(each)));
        return client.firstUsable(Stream.concat(ring, Ranking.of(key, plan.spares()).stream()));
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
