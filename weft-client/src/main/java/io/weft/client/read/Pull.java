package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.FeedMessages.CancelPull;
import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.FeedMessages.MoreChunks;
import io.weft.protocol.feed.FeedMessages.OpenPull;
import io.weft.protocol.feed.FeedMessages.OpenScopedPull;
import io.weft.protocol.feed.FeedMessages.Subscribe;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A range of positions from one feed server. It takes only frames that begin where the last one ended, and returns
 * credit only for chunks that have been released. It fails, and has its server avoided, if the server goes silent.
 */
public final class Pull implements ChunkSource {
    /** A server that cannot read gives up on its pulls sooner than this, so one that keeps a pull has nothing new. */
    static final int SETTLED_TICKS = 60;

    /** Other pulls may keep the connection busy, so its silence counts for more than this pull's. */
    private static final int LINK_PATIENCE_TICKS = 4;

    private static final int PULL_PATIENCE_TICKS = 60;

    /** TCP stands still after a loss, so a link on which frames take whole ticks gets from one to five seconds more. */
    private static final int LEAST_GRACE_TICKS = 20;

    private static final int MOST_GRACE_TICKS = 100;

    /** A server keeps more than this waiting for a connection before it stops. */
    private static final int QUEUE_BYTES = 1 << 20;

    private final FeedClient client;
    private final String server;
    private final FeedClient.Link link;
    private final int id;
    private final long to;
    private final int limitBytes;
    private final Listener listener;
    private final Loop.Timer ticker;
    private final AtomicInteger releasedBytes = new AtomicInteger();
    private long nextPosition;
    private int creditBytes;
    private long linkFrames;
    private long receivedBytes;

    /** For how long the unfinished frame has been arriving, plus a fading part of what those before it took. */
    private int investedTicks;

    private int linkSilentTicks;
    private int silentTicks;
    private List<String> ring = List.of();
    private @Nullable Ground ground;
    private long framedBytes;

    /** For how many ticks its last echo was out, and how many bytes came meanwhile. */
    private int echoTicks;

    private long echoBytes;

    private boolean isSounding;
    private boolean hasDelivered;
    private boolean wentSilent;
    private boolean closed;

    public Pull(
            FeedClient client,
            Endpoint server,
            long from,
            long to,
            Filter filter,
            long readScope,
            int limitBytes,
            Listener listener) {
        this.client = client;
        this.server = server.address();
        this.link = client.linkTo(server);
        this.id = client.nextPull();
        this.to = to;
        this.limitBytes = limitBytes;
        this.listener = listener;
        this.nextPosition = from;
        this.creditBytes = limitBytes;
        this.linkFrames = link.frames;
        this.receivedBytes = link.session.connection().receivedBytes();
        this.ticker = client.loop().every(TICK_NS, this::tick);
        link.pulls.put(id, this);
        OpenPull open = new OpenPull(id, from, to, filter, limitBytes);
        // A server that lacks the right to a named topic denies the pull, but would silently leave out an unnamed one.
        boolean scoped = readScope != Principal.UNKNOWN_SCOPE && filter.topics().isEmpty();
        link.session.tell(scoped ? new OpenScopedPull(open, true, readScope) : new Subscribe(open));
    }

    /** Has its server timed against some others while messages flow, and left if it alone is slow. */
    public Pull among(List<String> servers) {
        ring = servers;
        return this;
    }

    /** Has it measured how it keeps up. */
    public Pull on(Ground measure) {
        ground = measure;
        measure.reset();
        return this;
    }

    public String server() {
        return server;
    }

    long position() {
        return nextPosition;
    }

    /** Whether most of what it has delivered has been taken. */
    boolean wantsMore() {
        return creditBytes + releasedBytes.get() > limitBytes - limitBytes / 4;
    }

    /** With its share of a frame that is still arriving. */
    long arrivedBytes() {
        return framedBytes + (link.session.connection().receivedBytes() - link.framedBytes) / link.pulls.size();
    }

    /** Sends an echo behind the frames that are on their way, unless one is out. */
    void sound() {
        if (!isSounding) {
            isSounding = true;
            echoTicks = 0;
            long before = link.session.connection().receivedBytes();
            Runnable onAnswer = () -> {
                isSounding = false;
                echoBytes = link.session.connection().receivedBytes() - before;
            };
            echoBytes = 0;
            link.session.call(new Echo(), Times.REQUEST_NS, done -> onAnswer.run(), failure -> onAnswer.run());
        }
    }

    /** Whether its last echo has been out for so many ticks, or came behind as much as the server will send ahead. */
    boolean isQueued(int ticks) {
        return echoTicks >= ticks || echoBytes >= Math.min(QUEUE_BYTES, limitBytes / 2);
    }

    /** Closes it. Frames that are still queued for it would hold up the server's other readers, so the connection goes too if it can. */
    public void abandon() {
        close();
        if (link.pulls.isEmpty() && ground != null && ground.isBehind()) {
            link.session.close();
        }
    }

    /** Whether it has failed for its server's silence. */
    public boolean wentSilent() {
        return wentSilent;
    }

    @Override
    public int stalledTicks() {
        return silentTicks;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            ticker.cancel();
            link.pulls.remove(id);
            if (nextPosition < to) {
                link.session.tell(new CancelPull(id));
            }
        }
    }

    /** Whether every other server would say the same. */
    static boolean isLasting(Failure failure) {
        return failure.code() == Failure.Code.TRIMMED || failure.code() == Failure.Code.DENIED;
    }

    /** False while the server is waiting for the reader. */
    private boolean hasCredit() {
        return creditBytes > 0;
    }

    void onFrame(Chunks.Header header, ByteBuf items, ChunkDecoder decoder) {
        MalformedException.require(header.first() == nextPosition && header.end() <= to, "a chunk out of order");
        silentTicks = 0;
        int cost = Chunks.cost(header.first(), header.end(), items.readableBytes());
        if (cost == 0) {
            return;
        }
        ReadChunk chunk = decoder.decode(header, items, client.loop().isLent());
        chunk.markPulled();
        hasDelivered |= chunk.batches() > 0;
        framedBytes += chunk.bytes();
        if (ground != null) {
            ground.count(chunk);
        }
        creditBytes -= cost;
        nextPosition = header.end();
        if (nextPosition == to) {
            close();
        } else {
            chunk.afterRelease(() -> onReleased(cost));
        }
        listener.onChunk(chunk);
    }

    void fail(Failure failure) {
        if (!isLasting(failure)) {
            client.avoid(server);
        }
        close();
        listener.onFailure(failure);
    }

    /** On any thread. Waking the loop for each chunk would cost as much as receiving it. */
    private void onReleased(int cost) {
        if (releasedBytes.addAndGet(cost) >= limitBytes / 4) {
            int bytes = releasedBytes.getAndSet(0);
            client.loop().execute(() -> grant(bytes));
        }
    }

    void grant(int bytes) {
        if (!closed) {
            link.session.tell(new MoreChunks(id, bytes));
            creditBytes += bytes;
        }
    }

    private void tick() {
        Connection connection = link.session.connection();
        long receivedBefore = receivedBytes;
        receivedBytes = connection.receivedBytes();
        boolean flows = link.frames == linkFrames && receivedBytes > receivedBefore;
        investedTicks = link.frames != linkFrames ? investedTicks / 2 : investedTicks + (flows ? 1 : 0);
        if (hasDelivered) {
            hasDelivered = false;
            client.watch(server, ring);
        }
        echoTicks += isSounding ? 1 : 0;
        if (ground != null && !closed) {
            ground.tick(this);
        }
        if (closed) {
            return;
        } else if (flows || connection.isKeptWaiting()) {
            // The next server would begin the same frame again.
            linkSilentTicks = 0;
            listener.onProgress();
            return;
        }
        // Leaving wastes as much time as the frame has taken so far.
        int graceTicks = investedTicks == 0 ? 0 : Math.min(MOST_GRACE_TICKS, LEAST_GRACE_TICKS + 2 * investedTicks);
        silentTicks = hasCredit() ? silentTicks + 1 : 0;
        linkSilentTicks = hasCredit() && link.frames == linkFrames ? linkSilentTicks + 1 : 0;
        linkFrames = link.frames;
        if (linkSilentTicks > LINK_PATIENCE_TICKS * client.patience() + graceTicks
                || silentTicks > PULL_PATIENCE_TICKS + graceTicks) {
            wentSilent = true;
            client.onSilence(server);
            link.session.close();
            fail(new Failure(Failure.Code.UNREACHABLE, server + " has gone silent"));
        }
    }
}
