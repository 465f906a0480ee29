package io.weft.client.read;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connections that all readers on one loop share. Other threads may use only its loop and its load. */
public final class ReadContext {
    private static final long LOCATE_TIMEOUT_NS = 2_000_000_000L;

    private final Loop loop;
    private final Supplier<List<String>> indexServers;
    private final boolean ranked;
    private final IntSupplier lane;
    private final AtomicLong fetchingBytes = new AtomicLong();
    private final AtomicInteger pushLinks = new AtomicInteger();
    private volatile MemoryShare memory = MemoryBudget.unlimited().share(MemoryUse.FEED_READS);
    private @Nullable IndexClient index;
    private @Nullable Fetcher fetcher;
    private @Nullable FeedClient feeds;
    private @Nullable FeedClient subscriptions;
    private String ownNode = "";

    /**
     * @param indexServers gives the addresses of those that are up, or none while they are not known
     * @param lane asked on the loop, for the lane of its connections to replicas and feed servers
     */
    ReadContext(Loop loop, Supplier<List<String>> indexServers, IntSupplier lane) {
        this(loop, indexServers, lane, false);
    }

    private ReadContext(Loop loop, Supplier<List<String>> indexServers, IntSupplier lane, boolean ranked) {
        this.loop = loop;
        this.indexServers = indexServers;
        this.lane = lane;
        this.ranked = ranked;
    }

    /** A context that tries its index servers from the first on, where others begin at random. */
    public static ReadContext ranked(Loop loop, Supplier<List<String>> indexServers) {
        return new ReadContext(loop, indexServers, () -> loop.random().nextInt(1 << 20), true);
    }

    public Loop loop() {
        return loop;
    }

    /** Has the readers that are opened from now on draw on a share of a node's memory. */
    public void drawOn(MemoryShare share) {
        memory = share;
    }

    MemoryShare memory() {
        return memory;
    }

    /** What all readers together are having this loop fetch. */
    AtomicLong fetchingBytes() {
        return fetchingBytes;
    }

    /** How many connections all readers together have for pushes on this loop. */
    AtomicInteger pushLinks() {
        return pushLinks;
    }

    List<String> indexServers() {
        return indexServers.get();
    }

    /** Where in that list to begin, modulo its size. */
    int firstIndexServer() {
        int place = ownNode.isEmpty() ? -1 : indexServers().indexOf(ownNode);
        return ranked ? 0 : place >= 0 ? place : loop.random().nextInt(1 << 20);
    }

    /** The servers that read for subscribers are few. If they share a lane, a broker passes over its batches once for all. */
    int pushLane() {
        return ownNode.isEmpty() ? loop.random().nextInt(1 << 20) : 0;
    }

    /** Names the node that it runs in, whose index server it tries first. */
    void runIn(String address) {
        ownNode = address;
    }

    public IndexClient index() {
        if (index == null) {
            index = new IndexClient(loop, indexServers, firstIndexServer());
        }
        return index;
    }

    public FeedClient feeds() {
        if (feeds == null) {
            feeds = new FeedClient(loop, lane.getAsInt(), true);
        }
        return feeds;
    }

    /** All readers use the same loop of a server for these, so that it takes each topic from the brokers once. */
    FeedClient subscriptions() {
        if (subscriptions == null) {
            subscriptions = new FeedClient(loop, 0, false);
        }
        return subscriptions;
    }

    Fetcher fetcher() {
        if (fetcher == null) {
            fetcher = new Fetcher(
                    loop,
                    lane.getAsInt(),
                    (locate, onReply, onFailure) -> index().ask(locate, LOCATE_TIMEOUT_NS, onReply, onFailure));
        }
        return fetcher;
    }

    public void close() {
        if (fetcher != null) {
            fetcher.close();
        }
        if (feeds != null) {
            feeds.close();
        }
        if (subscriptions != null) {
            subscriptions.close();
        }
        index().close();
    }
}
