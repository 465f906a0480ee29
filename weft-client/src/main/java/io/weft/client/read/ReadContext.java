package io.weft.client.read;

import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Silences;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Selections;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connections that all readers on one loop share. Other threads may use only its loop and its load. */
public final class ReadContext {
    static final int FEW_SERVERS = 8;
    /** Each fetches every stored slice, from the same few replicas. */
    public static final int MOST_INDEX_SERVERS = 16;

    /** For all pushes on this loop, since a reader may have a thousand connections for them. */
    final Selections selections = new Selections();

    final Records checksums = new Records();
    final Silences silences;

    private final Loop loop;
    private final Supplier<List<String>> allServers;
    private final IntSupplier lane;
    private final AtomicLong fetchingBytes = new AtomicLong();
    private final AtomicInteger pushLinks = new AtomicInteger();
    private volatile MemoryShare memory = MemoryBudget.unlimited().share(MemoryUse.FEED_READS);
    private @Nullable IndexClient index;
    private @Nullable Fetcher fetcher;
    private @Nullable FeedClient feeds;
    private volatile Set<String> zone = Set.of();
    private Supplier<List<String>> indexServers;
    private boolean ranked;

    /**
     * @param indexServers gives the addresses of those that are up, or none while they are not known
     * @param lane asked on the loop, for the lane of its connections to replicas
     */
    ReadContext(Loop loop, Silences silences, Supplier<List<String>> indexServers, IntSupplier lane) {
        this.loop = loop;
        this.silences = silences;
        this.allServers = indexServers;
        this.indexServers = indexServers;
        this.lane = lane;
    }

    /** A context that tries its index servers from the first on, where others begin at random. */
    public static ReadContext ranked(Loop loop, Supplier<List<String>> indexServers) {
        return ranked(loop, indexServers, indexServers);
    }

    /** The same for readers that ask the brokers to push. */
    public static ReadContext ranked(Loop loop, Supplier<List<String>> indexServers, Supplier<List<String>> brokers) {
        ReadContext context = new ReadContext(
                loop, new Silences(), brokers, () -> loop.random().nextInt(1 << 20));
        context.rank(indexServers);
        return context;
    }

    public Loop loop() {
        return loop;
    }

    /** Has the readers that are opened from now on draw on a share of a node's memory. */
    public void drawOn(MemoryShare share) {
        memory = share;
    }

    /** Has replicas serve all that it fetches from now on outside their background budget. Call it on the loop. */
    public void fetchUnpaced() {
        fetcher().unpaced();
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

    /**
     * Where in that list to begin, modulo its size. A server takes in the whole index for its first reader, however little that wants.
     * So filtered readers keep to a quarter of the servers, and to few of very many.
     */
    int firstIndexServer(boolean filtered) {
        if (ranked) {
            return 0;
        }
        int any = loop.random().nextInt(1 << 20);
        List<String> servers = zone.isEmpty() && !filtered ? List.of() : indexServers();
        List<String> near = servers.stream().filter(this::isNear).toList();
        int few = Math.max(FEW_SERVERS, Math.min(MOST_INDEX_SERVERS, near.size() / 4));
        int choices = filtered ? Math.min(near.size(), few) : near.size();
        return near.isEmpty() ? any : servers.indexOf(near.get(any % choices));
    }

    /** Where a filtered reader should go after a server, so that failures do not scatter them all in the end. */
    int indexServerAfter(int server) {
        int next = ranked || indexServers().size() <= FEW_SERVERS ? server : firstIndexServer(true);
        return next == server ? server + 1 : next;
    }

    /** Names the servers of its readers' zone, or none. Any thread may call it. */
    public void setZone(List<String> servers) {
        zone = Set.copyOf(servers);
    }

    /** True of every server if there is no zone. */
    boolean isNear(String server) {
        Set<String> near = zone;
        return near.isEmpty() || near.contains(server);
    }

    /** A replica in another zone is better than one that may be silent. */
    private int remoteness(String replica) {
        return (isNear(replica) ? 0 : 1)
                + 2 * silences.doubt(replica, loop.nowNs()).ordinal();
    }

    /** The servers that read for subscribers are few. If they share a lane, a broker passes over its batches once for all. */
    int pushLane() {
        return ranked ? 0 : loop.random().nextInt(1 << 20);
    }

    /** Those of its zone. What other brokers take is fetched from its copy there. */
    List<String> pushServers() {
        return allServers.get().stream().filter(this::isNear).toList();
    }

    /** Has it use only these index servers, from the first on. Call it before any reader is opened. */
    void rank(Supplier<List<String>> servers) {
        indexServers = servers;
        ranked = true;
    }

    public IndexClient index() {
        if (index == null) {
            index = new IndexClient(loop, silences, indexServers, firstIndexServer(false));
        }
        return index;
    }

    public FeedClient feeds() {
        if (feeds == null) {
            feeds = new FeedClient(loop, silences);
        }
        return feeds;
    }

    Fetcher fetcher() {
        if (fetcher == null) {
            fetcher = new Fetcher(
                    loop,
                    lane.getAsInt(),
                    (locate, onReply, onFailure) -> index().ask(locate, Times.RELAYED_CALL_NS, onReply, onFailure));
            fetcher.prefer(this::remoteness);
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

        index().close();
    }
}
