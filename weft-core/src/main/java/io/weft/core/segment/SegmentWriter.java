package io.weft.core.segment;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.ClusterView;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.Records;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores records on f+1 replicas. It lives on one loop, on any node.
 *
 * <p>A record is reported once, in the order of appending, and only after every replica of its segment has synced it.
 * Until then the writer keeps it, and writes it again to another segment if a replica is slow, full or gone. It never
 * gives up, so its owner must bound {@link #backlogBytes}.
 *
 * <p>While the replicas sync, new records gather here, and go out together when that is done or when they are many. They
 * would have waited for the next sync anyway, and this way the replicas stay in step and their disks see fewer, larger
 * writes.
 */
public final class SegmentWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final int MAX_CHUNK_BYTES = 512 << 10;
    private static final int MOST_GATHERED_BYTES = 128 << 10;
    private static final int MAX_IDLE_CHUNKS = 256;
    private static final int MAX_LINGERS = 25;
    private static final long MAX_SYSTEM_SEGMENT_BYTES = 32 << 20;
    private static final long REVIEW_NS = 200_000_000;
    private static final long IDLE_NS = 10_000_000_000L;
    private static final long MAX_AGE_NS = 600_000_000_000L;

    private final Cluster cluster;
    private final Loop loop;
    private final Listener listener;
    private final Peers peers;
    private final Spares spares;
    private final OncePerTurn flush;
    private final Loop.Timer reviews;
    private final Counter moves;
    private final Records records = new Records();
    private final SettingsInForce.Follower retention;
    private int segmentBytes;
    private int chunkBytes;
    private long maxAgeNs;
    /** How long a finished segment stays open, for the references to it that are still on their way to the root. */
    private final long lingerNs;

    /** Every chunk that has not been reported, oldest first. */
    private final ArrayDeque<Chunk> backlog = new ArrayDeque<>();

    private final ArrayDeque<Chunk> unsent = new ArrayDeque<>();
    private final ArrayDeque<Chunk> idleChunks = new ArrayDeque<>();
    /** The current segment, and earlier ones that still have chunks in the backlog. */
    private final List<OpenSegment> active = new ArrayList<>();

    private @Nullable Chunk filling;
    private @Nullable OpenSegment current;
    private long backlogBytes;
    private long gatheredBytes;
    private int usualBytes;
    private long viewVersion = -1;
    private boolean started;
    private boolean sparesChanged;
    private boolean checking;
    private boolean full;
    private boolean closed;

    /** Hears of records that are synced on f+1 replicas. It may call the writer. */
    public interface Listener {
        /** The offset and the length take in the record's header. */
        void onStored(long token, long segment, int offset, int length);

        /** Borrows records that are on their way to the replicas, and may never be reported at this place. */
        default void onSent(long segment, int offset, ByteBuf records) {}

        /** Whether records of a finished segment still wait to be ordered. If so, it stays open for some seconds more. */
        default boolean awaitsOrder(long segment) {
            return false;
        }
    }

    /** A writer of batches registers its segments at once, and any other at its first append. */
    public SegmentWriter(Host host, Cluster cluster, Kind kind, int lane, Listener listener) {
        Settings settings = host.settings();
        boolean batches = kind == Kind.BATCHES;
        int segmentLane = Records.lane(lane);
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.listener = listener;
        this.retention = new SettingsInForce.Follower(settings, inForce -> {
            segmentBytes = segmentBytes(inForce, kind);
            chunkBytes = Math.min(MAX_CHUNK_BYTES, segmentBytes / 2);
            maxAgeNs = Math.min(MAX_AGE_NS, inForce.get(StoreSettings.RETENTION_TIME) / 4);
        });
        retention.onView(cluster.view());
        this.lingerNs = batches ? 200_000_000 : 1_000_000_000;
        this.moves =
                host.metrics().counter("weft.store.moves", "kind", kind.name().toLowerCase(Locale.ROOT));
        this.flush = new OncePerTurn(loop, this::flush);
        Routes routes = new Routes()
                .onFrame(FrameType.SYNCED, this::onSynced)
                .onNotice(StoreMessages.AppendRefused.class, this::onRefused)
                .onClose(this::onDisconnected);
        int copies = settings.get(NodeSettings.FAULTS) + 1;
        this.peers = new Peers(cluster, routes, batches ? segmentLane : StoreMessages.SYSTEM_LANE, copies);
        this.spares = new Spares(cluster, peers, kind, segmentLane, () -> {
            sparesChanged = true;
            flush.request();
        });
        this.reviews = loop.every(REVIEW_NS, this::review);
        this.started = batches;
        flush.request();
    }

    static int segmentBytes(Settings settings, Kind kind) {
        long most = kind == Kind.BATCHES ? StoreSettings.mostSegmentBytes(settings) : MAX_SYSTEM_SEGMENT_BYTES;
        return (int) Math.min(settings.get(StoreSettings.SEGMENT_BYTES), Math.max(256, most));
    }

    /** Copies a payload, whose CRC-32C the caller has computed or checked. The token comes back to the listener. */
    public void append(ByteBuf payload, int index, int length, int payloadCrc, long token) {
        int recordBytes = Records.HEADER_BYTES + length;
        if (closed || length > Records.MAX_BYTES - Records.HEADER_BYTES) {
            throw new IllegalStateException(closed ? "the writer is closed" : "a record of " + length + " bytes");
        }
        Chunk chunk = filling;
        if (chunk == null || chunk.bytes.writableBytes() < recordBytes) {
            chunk = startChunk(recordBytes);
        }
        chunk.add(payload, index, length, payloadCrc, token);
        backlogBytes += recordBytes;
        gatheredBytes += recordBytes;
        started = true;
        flush.request();
    }

    public void append(byte[] payload, long token) {
        append(Unpooled.wrappedBuffer(payload), token);
    }

    /** Copies all that a buffer holds, from its start. */
    public void append(ByteBuf payload, long token) {
        int length = payload.writerIndex();
        append(payload, 0, length, length == 0 ? 0 : records.crc(payload, 0, length), token);
    }

    /** The bytes that have been appended and not yet reported. */
    public long backlogBytes() {
        return backlogBytes;
    }

    /** Whether nothing can be stored because too many disks are full. The backlog waits until there is room. */
    public boolean isFull() {
        return full;
    }

    /** Stops using a segment that the caller has learnt is closed, perhaps before the view shows it. */
    public void leave(long segment) {
        abandon(open -> open.id() == segment);
    }

    /** Drops the backlog and gives the segments back. The listener hears nothing more. */
    public void close() {
        if (!closed) {
            closed = true;
            reviews.cancel();
            backlog.forEach(Chunk::clear);
            backlog.clear();
            unsent.clear();
            abandon(open -> true);
            spares.close();
            peers.close();
        }
    }

    private Chunk startChunk(int recordBytes) {
        Chunk chunk = idleChunks.isEmpty() ? new Chunk() : idleChunks.removeLast();
        int expectedBytes = (int) Math.min(chunkBytes, 2 * Math.max(usualBytes, gatheredBytes));
        chunk.bytes = loop.allocator().directBuffer(Math.max(recordBytes, expectedBytes));
        backlog.add(chunk);
        unsent.add(chunk);
        filling = chunk;
        return chunk;
    }

    private void flush() {
        if (closed || !started) {
            return;
        }
        followView();
        if (peers.refresh()) {
            sparesChanged = true;
            if (current != null && !peers.isSpread(current.info)) {
                finishCurrent();
            }
        }
        boolean syncing = !backlog.isEmpty() && backlog.getFirst().segment != null;
        if (!unsent.isEmpty() && (!syncing || gatheredBytes >= MOST_GATHERED_BYTES)) {
            send();
        }
        if (sparesChanged) {
            sparesChanged = false;
            spares.replenish(current == null ? null : current.info.replicas());
            full = !spares.hasPlace() && peers.isAnyFull();
        }
        keepChecking();
    }

    private void send() {
        usualBytes += ((int) Math.min(gatheredBytes, chunkBytes) - usualBytes) / 4;
        gatheredBytes = 0;
        long nowNs = loop.nowNs();
        while (!unsent.isEmpty()) {
            OpenSegment segment = segmentFor(unsent.getFirst(), nowNs);
            if (segment == null) {
                break;
            }
            Chunk chunk = unsent.removeFirst();
            segment.append(chunk, nowNs);
            listener.onSent(segment.id(), chunk.offset, chunk.bytes);
        }
        if (filling != null && filling.segment != null) {
            filling = null;
        }
    }

    private void followView() {
        ClusterView view = cluster.view();
        if (view.version() != viewVersion) {
            viewVersion = view.version();
            sparesChanged |= spares.dropClosed(view);
            abandon(segment -> Spares.isOver(view, segment.id()));
        }
    }

    private @Nullable OpenSegment segmentFor(Chunk chunk, long nowNs) {
        if (current != null && chunk.length() > segmentBytes - current.length) {
            finishCurrent();
        }
        if (current == null) {
            SegmentInfo spare = spares.take();
            if (spare != null) {
                current = peers.open(spare, nowNs);
                active.add(current);
                sparesChanged = true;
            }
        }
        return current;
    }

    private void finishCurrent() {
        current = null;
        retireFinished();
    }

    private void retireFinished() {
        for (int i = active.size() - 1; i >= 0; i--) {
            OpenSegment segment = active.get(i);
            if (segment != current
                    && segment.confirmed() == segment.length
                    && backlog.stream().noneMatch(chunk -> chunk.segment == segment)) {
                retire(segment);
            }
        }
    }

    private void retire(OpenSegment segment) {
        active.remove(segment);
        linger(segment.id(), MAX_LINGERS);
    }

    private void linger(long segment, int times) {
        loop.schedule(lingerNs, () -> {
            if (times > 1 && listener.awaitsOrder(segment)) {
                linger(segment, times - 1);
            } else {
                spares.retire(segment);
            }
        });
    }

    private void onSynced(Session session, ByteBuf body) {
        MalformedException.require(body.readableBytes() == StoreMessages.SYNCED_BYTES, "wrong size of SYNCED frame");
        OpenSegment segment = find(body.readLong());
        int replica = segment == null ? -1 : segment.indexOf(session);
        if (segment != null && replica >= 0) {
            segment.onSynced(replica, body.readInt(), loop.nowNs());
            report();
        }
    }

    private void report() {
        while (!backlog.isEmpty()) {
            Chunk chunk = backlog.getFirst();
            OpenSegment segment = chunk.segment;
            if (segment == null || segment.confirmed() < chunk.offset + chunk.length()) {
                break;
            }
            backlog.removeFirst();
            backlogBytes -= chunk.length();
            for (int i = 0, index = 0; i < chunk.count && !closed; i++) {
                int length = Records.claimedLength(chunk.bytes, index);
                listener.onStored(chunk.tokens[i], segment.id(), chunk.offset + index, length);
                index += length;
            }
            chunk.clear();
            if (idleChunks.size() < MAX_IDLE_CHUNKS) {
                idleChunks.add(chunk);
            }
        }
        retireFinished();
        if (!unsent.isEmpty()) {
            flush.request();
        }
    }

    private void onRefused(Session session, StoreMessages.AppendRefused refused) {
        OpenSegment segment = find(refused.segment());
        int replica = segment == null ? -1 : segment.indexOf(session);
        if (segment == null || replica < 0) {
            return;
        }
        Failure failure = refused.failure();
        if (failure.code() == Failure.Code.NOT_FOUND) {
            leave(segment.id());
        } else {
            peers.bar(segment.peers[replica], failure.code() == Failure.Code.FULL, loop.nowNs());
            moveFrom(segment.peers[replica], failure.message());
        }
    }

    private void onDisconnected(Session session, Failure cause) {
        for (OpenSegment segment : active) {
            int replica = segment.indexOf(session);
            if (replica >= 0) {
                peers.bar(segment.peers[replica], false, loop.nowNs());
                moveFrom(segment.peers[replica], cause.message());
                return;
            }
        }
    }

    private void noteMove(Peer peer, String reason) {
        LOG.info("Writing elsewhere than to node {}: {}", peer.replica.node(), reason);
        moves.increment();
    }

    private void moveFrom(Peer peer, String reason) {
        noteMove(peer, reason);
        abandon(segment -> Arrays.asList(segment.peers).contains(peer));
    }

    /** Gives up some segments, and queues their unreported records to be written again. */
    private void abandon(Predicate<OpenSegment> doomed) {
        for (int i = active.size() - 1; i >= 0; i--) {
            OpenSegment segment = active.get(i);
            if (!doomed.test(segment)) {
                continue;
            }
            retire(segment);
            if (segment == current) {
                current = null;
            }
            unsent.clear();
            for (Chunk chunk : backlog) {
                if (chunk.segment == segment) {
                    chunk.unplace(segment, loop.allocator());
                }
                if (chunk.segment == null) {
                    unsent.add(chunk);
                }
            }
            flush.request();
        }
    }

    private @Nullable OpenSegment find(long id) {
        for (int i = 0; i < active.size(); i++) {
            if (active.get(i).id() == id) {
                return active.get(i);
            }
        }
        return null;
    }

    private void keepChecking() {
        if (!checking && !backlog.isEmpty()) {
            checking = true;
            loop.schedule(Peers.CHECK_NS, this::check);
        }
    }

    /** Only the oldest record's segment is judged, since that is the one that everything waits for. */
    private void check() {
        checking = false;
        OpenSegment oldest = backlog.isEmpty() ? current : backlog.getFirst().segment;
        Peers.Laggard laggard = oldest == null ? null : peers.laggard(oldest, loop.nowNs());
        if (laggard != null && laggard.stalled()) {
            moveFrom(laggard.peer(), "it is stalled or silent");
        } else if (laggard != null) {
            noteMove(laggard.peer(), "it is slow");
            finishCurrent();
        }
        flush.request();
    }

    private void review() {
        long nowNs = loop.nowNs();
        retention.onView(cluster.view());
        peers.review(nowNs);
        if (current != null && (nowNs - current.lastAppendNs > IDLE_NS || nowNs - current.openedNs > maxAgeNs)) {
            finishCurrent();
        }
        flush.request();
    }
}
