package io.weft.core.writer;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Stage;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.HedgeBudget;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Pacer;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores records on f+1 replicas. It lives on one loop, on any node.
 *
 * <p>A record is reported once, in the order of appending, and only after every replica of its segment has synced it.
 * Until then the writer keeps it, and writes it again to another segment if a replica is full or gone. It never gives up,
 * so its owner must bound {@link #backlogBytes}.
 *
 * <p>A record that a late replica holds up is hedged: it is written to a second segment too, and reported in whichever is
 * whole first. That is safe because only the report can make a reference. The other copy is bytes that nothing refers to,
 * like those of a batch that was never ordered, and a segment's length is its highest reference. {@code spec/hedging.pml}
 * models it.
 *
 * <p>While the replicas sync, new records gather here, and go out together when that is done or when they are many. They
 * would have waited for the next sync anyway, and this way the replicas stay in step and their disks see fewer, larger
 * writes. Slices go at once, since their shard paces them. A writer whose appends queue on the links does not wait, and divides its chunks among copy sets: see {@link SegmentBalancer}.
 * Only a writer of batches does that. It then reports out of order, or one slow broker would hold up all of its many writers. Shards restore the order.
 */
public final class SegmentWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final int MAX_CHUNK_BYTES = 512 << 10;
    private static final int MAX_IDLE_CHUNKS = 256;
    private static final long UNREPORTED = Long.MIN_VALUE;
    /** A hedge that lost is paid for this many times more. Hedges lose where everything queues, and there they do harm. */
    private static final int LOST_HEDGE_FINE = 15;

    private static final long REVIEW_NS = 200_000_000;

    private final Cluster cluster;
    private final Loop loop;
    private final Listener listener;
    private final SegmentLifetime lifetime;
    private final Peers peers;
    private final WriterSegments segments;
    private final SyncLatency syncLatency;
    private final HedgeBudget hedgeBudget;
    private final Runnable check;
    private final OncePerTurn flush;
    private final Pacer pacer;
    private final Loop.Timer reviews;
    private final boolean batches;
    private final boolean slices;
    private final Counter moves;
    private final Counter hedgedBytes;
    private final Counter wonBytes;
    private final BackgroundBudget background;
    private final Records records = new Records();
    private final SegmentLimits limits;

    /** Every chunk that has not been reported, oldest first. */
    private final ArrayDeque<AppendChunk> backlog = new ArrayDeque<>();

    private final ArrayDeque<AppendChunk> unsent = new ArrayDeque<>();
    private final ArrayDeque<AppendChunk> idleChunks = new ArrayDeque<>();

    private @Nullable AppendChunk filling;
    private long backlogBytes;
    private long gatheredBytes;
    private int usualBytes;
    private long viewVersion = -1;
    private boolean spreading;
    private boolean started;
    private boolean checking;
    private boolean closed;

    /** Hears of records that are synced on f+1 replicas. It may call the writer. */
    public interface Listener {
        /** The offset and the length take in the record's header. */
        void onStored(long token, long segment, int offset, int length);

        /** Borrows records that are on their way to the replicas, and may never be reported at this place. Storing takes that long at least. */
        default void onSent(long segment, int offset, ByteBuf records, long storeNs) {}

        /** Whether records of a finished segment still wait to be ordered. If so, it stays open for some seconds more. */
        default boolean awaitsOrder(long segment) {
            return false;
        }

        /** Whether its batches are yet to be acknowledged, so that {@code racks.min} holds for them. */
        default boolean storesNewMessages() {
            return true;
        }

        /** Its part of one lane's room for open segments. */
        default double roomShare() {
            return 1;
        }
    }

    /** A writer of batches registers its segments at once, and any other at its first append. */
    public SegmentWriter(Host host, Cluster cluster, Kind kind, int lane, Listener listener) {
        Settings settings = host.settings();
        this.batches = kind == Kind.BATCHES;
        this.slices = kind == Kind.SLICES;
        int segmentLane = Records.lane(lane);
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.listener = listener;
        this.lifetime = new SegmentLifetime(loop.nowNs());
        String label = kind.name().toLowerCase(Locale.ROOT);
        this.moves = host.metrics().counter("weft.store.moves", "kind", label);
        this.hedgedBytes = host.metrics().counter("weft.store.hedged.bytes", "kind", label);
        this.wonBytes = host.metrics().counter("weft.store.hedges.won.bytes", "kind", label);
        this.hedgeBudget = new HedgeBudget(loop.nowNs());
        this.background = host.background();
        this.flush = new OncePerTurn(loop, this::flush);
        this.pacer = new Pacer(loop, flush::request);
        Routes routes = new Routes()
                .onFrame(FrameType.SYNCED, this::onSynced)
                .onNotice(StoreMessages.AppendRefused.class, this::onRefused)
                .onClose(this::onDisconnected);
        int faults = settings.get(NodeSettings.FAULTS);
        this.peers =
                new Peers(cluster, host.metrics(), routes, kind, segmentLane, faults, listener.storesNewMessages());
        this.segments = new WriterSegments(cluster, peers, kind, segmentLane, listener::awaitsOrder, flush::request);
        this.limits = new SegmentLimits(settings, kind, segments, lifetime);
        limits.follow(cluster.view(), listener.roomShare());
        this.syncLatency = new SyncLatency(segments.all, peers, batches);
        this.check = () -> {
            checking = false;
            flush.request();
        };
        this.reviews = loop.every(REVIEW_NS, this::review);
        this.started = batches;
        flush.request();
    }

    public static int segmentBytes(Settings settings, Kind kind) {
        return SegmentLimits.segmentBytes(settings, kind, 1);
    }

    /** Copies a payload, whose CRC-32C the caller has computed or checked. The token comes back to the listener. */
    public void append(ByteBuf payload, int index, int length, int payloadCrc, long token) {
        int recordBytes = Records.HEADER_BYTES + length;
        if (closed || length > Records.MAX_BYTES - Records.HEADER_BYTES) {
            throw new IllegalStateException(closed ? "the writer is closed" : "a record of " + length + " bytes");
        }
        AppendChunk chunk = chunkWithRoom(recordBytes);
        pacer.onWork(backlog.getFirst().segment != null);
        chunk.add(payload, index, length, payloadCrc, token);
        backlogBytes += recordBytes;
        gatheredBytes += recordBytes;
        started = true;
        flush.request();
    }

    /**
     * Copies a payload, unless it is empty, into a record that is not reported. It lies just before the record that the
     * caller appends next, whose payload has the given length, wherever that ends up.
     */
    public void prepend(ByteBuf payload, int nextLength) {
        int length = payload.writerIndex();
        if (length > 0) {
            int recordBytes = Records.HEADER_BYTES + length;
            chunkWithRoom(recordBytes + Records.HEADER_BYTES + nextLength)
                    .add(payload, 0, length, records.crc(payload, 0, length), UNREPORTED);
            backlogBytes += recordBytes;
            gatheredBytes += recordBytes;
        }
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

    public SyncLatency latency() {
        return syncLatency;
    }

    /** Whether nothing can be stored because too many disks are full. The backlog waits until there is room. */
    public boolean isFull() {
        return segments.isFull();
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
            backlog.forEach(AppendChunk::clear);
            backlog.clear();
            unsent.clear();
            abandon(open -> true);
            segments.close();
            peers.close();
        }
    }

    private int chunkBytes() {
        return Math.min(MAX_CHUNK_BYTES, limits.segmentBytes() / 2);
    }

    private AppendChunk chunkWithRoom(int recordBytes) {
        if (filling != null && filling.bytes.writableBytes() >= recordBytes) {
            return filling;
        }
        AppendChunk chunk = idleChunks.isEmpty() ? new AppendChunk() : idleChunks.removeLast();
        int expectedBytes = (int) Math.min(chunkBytes(), 2 * Math.max(usualBytes, gatheredBytes));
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
        long nowNs = loop.nowNs();
        followView();
        leaveFailing(nowNs);
        spreading = batches && syncLatency.spreads(nowNs);
        segments.setSpreading(spreading);
        if (peers.refresh()) {
            segments.onPeersChange();
        }
        AppendChunk oldest = backlog.peekFirst();
        OpenSegment awaited = oldest == null ? null : oldest.segment;
        boolean late = oldest != null && awaited != null && awaited.hasLateReplica();
        if (late) {
            hedge(backlog.getFirst(), nowNs);
        }
        // Smaller chunks keep a thin link busy, and divide more evenly among copy sets.
        boolean many = gatheredBytes >= (syncLatency.isCongested(nowNs) ? MAX_CHUNK_BYTES / 4 : MAX_CHUNK_BYTES);
        if (!unsent.isEmpty() && (late || many || slices || ((awaited == null || spreading) && pacer.tryStart()))) {
            send(nowNs);
        }
        retireFinished();
        segments.replenish();
        keepChecking(nowNs);
    }

    private void send(long nowNs) {
        usualBytes += ((int) Math.min(gatheredBytes, chunkBytes()) - usualBytes) / 4;
        gatheredBytes = 0;
        while (!unsent.isEmpty()) {
            OpenSegment segment = segments.placeFor(unsent.getFirst(), nowNs);
            if (segment == null) {
                break;
            }
            AppendChunk chunk = unsent.removeFirst();
            hedgeBudget.onFirstSend(chunk.length(), nowNs);
            send(chunk, segment, nowNs);
        }
        if (filling != null && filling.segment != null) {
            filling = null;
        }
    }

    private void send(AppendChunk chunk, OpenSegment segment, long nowNs) {
        segment.append(chunk, nowNs);
        listener.onSent(segment.id(), chunk.offset, chunk.bytes, syncLatency.leastNs());
    }

    /** Writes all that late replicas hold up to other segments as well. Part of it would not help, as reports keep order. */
    private void hedge(AppendChunk oldest, long nowNs) {
        boolean overdue = syncLatency.isOverdue(oldest, nowNs);
        if ((oldest.hedges > 0 || syncLatency.isSaturated()) && !overdue) {
            return;
        }
        boolean anyRacks = overdue && nowNs - oldest.sentNs > DelayEstimator.overdueNs(0);
        if (segments.detourFor(oldest, anyRacks) == null) {
            if (overdue) {
                segments.needDetour();
            }
            return;
        }
        List<AppendChunk> held = backlog.stream()
                .filter(chunk -> chunk.segment != null && chunk.segment.hasLateReplica() && chunk.storedIn() == null)
                .toList();
        int heldBytes = held.stream().mapToInt(AppendChunk::length).sum();
        if (!hedgeBudget.trySpend(heldBytes, nowNs) && !(overdue && syncLatency.isStalled(oldest, heldBytes, nowNs))) {
            return;
        }
        for (AppendChunk chunk : held) {
            OpenSegment detour = segments.detourFor(chunk, anyRacks);
            if (detour != null) {
                chunk.hedge(Objects.requireNonNull(chunk.segment), loop.allocator());
                hedgedBytes.increment(chunk.length());
                send(chunk, detour, nowNs);
            }
        }
    }

    private void followView() {
        ClusterView view = cluster.view();
        if (view.version() != viewVersion) {
            viewVersion = view.version();
            segments.onViewChange();
            abandon(segment -> Spares.isOver(view, segment.id()));
        }
    }

    private void leaveFailing(long nowNs) {
        for (Peer peer = syncLatency.judge(nowNs); peer != null; peer = syncLatency.judge(nowNs)) {
            leave(peer, nowNs);
        }
    }

    /** One that is only slow may finish what it was sent, since writing that again would add to the load. */
    private void leave(Peer peer, long nowNs) {
        if (peer.isUsable()) {
            moveFrom(peer, new Failure(Failure.Code.UNREACHABLE, "its connection hangs"));
            return;
        }
        if (segments.finish(segment -> segment.has(peer))) {
            noteMove(peer, "it is slow or silent");
        }
        if (syncLatency.isOverdue(peer, nowNs)) {
            peer.disconnect();
            abandon(segment -> segment.has(peer));
        }
    }

    private void retireFinished() {
        for (int i = segments.all.size() - 1; i >= 0; i--) {
            OpenSegment segment = segments.all.get(i);
            if (!segment.writable
                    && segment.confirmed() == segment.length
                    && backlog.stream().noneMatch(chunk -> chunk.isIn(segment))) {
                segments.retire(segment);
            }
        }
    }

    private void onSynced(Session session, ByteBuf body) {
        MalformedException.require(body.readableBytes() == StoreMessages.SYNCED_BYTES, "wrong size of SYNCED frame");
        OpenSegment segment = segments.find(body.readLong());
        int replica = segment == null ? -1 : segment.indexOf(session);
        if (segment != null && replica >= 0) {
            long nowNs = loop.nowNs();
            syncLatency.onSynced(segment, replica, body.readInt(), segments.isDetour(segment), nowNs);
            report(nowNs);
            flush.request();
        }
    }

    private void report(long nowNs) {
        for (AppendChunk chunk = takeStored(); chunk != null; chunk = takeStored()) {
            OpenSegment segment = Objects.requireNonNull(chunk.storedIn());
            backlogBytes -= chunk.length();
            if (batches) {
                background.onDelay(Stage.WRITER, nowNs - chunk.sentNs, chunk.length(), nowNs);
            }
            if (chunk.hedges > 0 && segment == chunk.segment) {
                wonBytes.increment(chunk.length());
            } else if (chunk.hedges > 0) {
                hedgeBudget.fine((long) LOST_HEDGE_FINE * chunk.length());
            }
            int offset = chunk.offsetIn(segment);
            for (int i = 0, index = 0; i < chunk.count && !closed; i++) {
                int length = Records.claimedLength(chunk.bytes, index);
                if (chunk.tokens[i] != UNREPORTED) {
                    listener.onStored(chunk.tokens[i], segment.id(), offset + index, length);
                }
                index += length;
            }
            chunk.clear();
            if (idleChunks.size() < MAX_IDLE_CHUNKS) {
                idleChunks.add(chunk);
            }
        }
    }

    private @Nullable AppendChunk takeStored() {
        if (!spreading) {
            return backlog.isEmpty() || backlog.getFirst().storedIn() == null ? null : backlog.removeFirst();
        }
        for (AppendChunk chunk : backlog) {
            if (chunk.storedIn() != null) {
                backlog.remove(chunk);
                return chunk;
            }
        }
        return null;
    }

    private void onRefused(Session session, StoreMessages.AppendRefused refused) {
        OpenSegment segment = segments.find(refused.segment());
        int replica = segment == null ? -1 : segment.indexOf(session);
        if (segment == null || replica < 0) {
            return;
        }
        if (refused.failure().code() == Failure.Code.NOT_FOUND) {
            leave(segment.id());
        } else {
            moveFrom(segment.peers[replica], refused.failure());
        }
    }

    private void onDisconnected(Session session, Failure cause) {
        for (OpenSegment segment : segments.all) {
            int replica = segment.indexOf(session);
            if (replica >= 0) {
                moveFrom(segment.peers[replica], cause);
                return;
            }
        }
    }

    private void moveFrom(Peer peer, Failure cause) {
        peers.onRefusal(peer, cause);
        noteMove(peer, cause.message());
        abandon(segment -> segment.has(peer));
    }

    private void noteMove(Peer peer, String reason) {
        LOG.info("Writing elsewhere than to node {}: {}", peer.replica.node(), reason);
        moves.increment();
    }

    /** Gives up some segments, and queues their unreported records to be written again. */
    private void abandon(Predicate<OpenSegment> doomed) {
        for (int i = segments.all.size() - 1; i >= 0; i--) {
            OpenSegment segment = segments.all.get(i);
            if (!doomed.test(segment)) {
                continue;
            }
            segments.retire(segment);
            unsent.clear();
            for (AppendChunk chunk : backlog) {
                chunk.leave(segment, loop.allocator());
                if (chunk.segment == null) {
                    unsent.add(chunk);
                }
            }
            flush.request();
        }
    }

    /** The judging itself comes after the loop's turn, so that answers that waited in the sockets are seen first. */
    private void keepChecking(long nowNs) {
        long delayNs = checking ? 0 : syncLatency.nextCheckNs(nowNs);
        if (delayNs > 0) {
            checking = true;
            loop.schedule(delayNs, check);
        }
    }

    private void review() {
        long nowNs = loop.nowNs();
        limits.follow(cluster.view(), listener.roomShare());
        peers.review(nowNs, segments::uses);
        if (batches) {
            background.onWriter(peers.copies(), peers.isPressed(), syncLatency.isSaturated(), nowNs);
        }
        segments.finish(segment -> lifetime.ends(segment, nowNs));
        flush.request();
    }
}
