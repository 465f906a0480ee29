package io.weft.core.relay;

import io.micrometer.core.instrument.Counter;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.Pull;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of the whole log that one loop of a feed server is responsible for. It owns pieces, and the fills that are building more.
 * No position lies in two of these, so each is pulled and built once for all the readers that want it at about the same
 * time. A fill ends with its block, or with the pull that began it, and builds only on demand.
 *
 * <p>Beyond its size it drops the piece that was used longest ago. Each fill reads ahead by a small share of that size.
 * When there are too many fills and none can be spared, a demand that needs another waits for the next heartbeat.
 */
final class ChunkCache {
    private static final int MAX_FILLS = 64;
    private static final int MAX_FILL_BYTES = 16 << 20;
    private static final int ANSWER_BYTES = 1 << 20;
    private static final int IDLE_FILL_BEATS = 30;
    private static final int QUIET_FILL_BEATS = 5;
    private static final int IDLE_PIECE_BEATS = 300;

    /** After this many of its ticks without progress, a source's readers are told to try another server. */
    private static final int STALLED_TICKS = 40;

    private final Loop loop;

    private final long limitBytes;
    private final int fillBytes;
    private final MemoryShare reads;
    private final Upstream upstream;
    private final Counter pulledBytes;
    private final TreeMap<Long, Piece> pieces = new TreeMap<>();

    /** For each piece's first position, the beat of its last use. The oldest use comes first. */
    private final Map<Long, Long> uses = new LinkedHashMap<>(16, 0.75f, true);

    /** By the first position that they have not built. */
    private final TreeMap<Long, Fill> fills = new TreeMap<>();

    private final List<PieceRequest> putOff = new ArrayList<>();
    private long cachedBytes;
    private long beats;
    private boolean beating;

    /** Opens a source of whole batches. It is asked again after a passing failure. {@code direct} rules out relays. */
    interface Upstream {
        ChunkSource open(long from, long to, int bufferBytes, boolean direct, ChunkSource.Listener listener);
    }

    /** The upstream's sources draw on {@code reads}. While any waits for it, fills that nobody is asking are closed. */
    ChunkCache(Loop loop, long limitBytes, MemoryShare reads, Upstream upstream, Counter pulledBytes) {
        this.loop = loop;

        this.limitBytes = limitBytes;
        this.fillBytes = (int) Math.min(MAX_FILL_BYTES, Math.min(limitBytes / 4, reads.limitBytes() / 16));
        this.reads = reads;
        this.upstream = upstream;
        this.pulledBytes = pulledBytes;
    }

    void read(PieceRequest request) {
        if (answer(request)) {
            return;
        }
        keepBeating();
        Fill fill = fillFor(request.from(), request.to());
        if (fill == null) {
            putOff.add(request);
        } else {
            fill.askedBeat = beats;
            fill.waiting.add(request);
            fill.serve();
        }
    }

    void clear() {
        List.copyOf(fills.values()).forEach(fill -> putOff.addAll(fill.close()));
        pieces.values().forEach(Piece::release);
        pieces.clear();
        uses.clear();
        cachedBytes = 0;
    }

    private boolean answer(PieceRequest request) {
        List<Piece> found = new ArrayList<>();
        long position = request.from();
        for (int bytes = 0; bytes < ANSWER_BYTES && position < request.to(); ) {
            Map.Entry<Long, Piece> floor = pieces.floorEntry(position);
            if (floor == null || floor.getValue().end() <= position) {
                break;
            }
            uses.put(floor.getKey(), beats);
            Piece part = floor.getValue().retainedPart(position, request.to());
            found.add(part);
            bytes += part.memoryBytes();
            position = part.end();
        }
        if (!found.isEmpty()) {
            request.onPieces().accept(found);
        }
        return !found.isEmpty();
    }

    /** The fill that will reach a position without fetching anything else first. Another one that would is cut short. */
    private @Nullable Fill fillFor(long position, long to) {
        Map.Entry<Long, Fill> floor = fills.floorEntry(position);
        Fill before = floor == null || position >= floor.getValue().limit ? null : floor.getValue();
        if (before != null && position <= before.fetchedPosition) {
            return before;
        }
        if (fills.size() >= MAX_FILLS && !closeSpareFill()) {
            return null;
        }
        if (before != null) {
            before.limit = position;
        }
        long nextPiece = Objects.requireNonNullElse(pieces.higherKey(position), Long.MAX_VALUE);
        long nextFill = Objects.requireNonNullElse(fills.higherKey(position), Long.MAX_VALUE);
        long end = position
                + Math.min(to - position, FeedServers.BLOCK_POSITIONS - position % FeedServers.BLOCK_POSITIONS);
        Fill fill = new Fill(position, Math.min(end, Math.min(nextPiece, nextFill)));
        fills.put(position, fill);
        return fill;
    }

    private boolean closeSpareFill() {
        Fill spare = null;
        for (Fill fill : fills.values()) {
            boolean needed = !fill.waiting.isEmpty() && beats - fill.builtBeat < QUIET_FILL_BEATS;
            if (!needed && (spare == null || fill.builtBeat < spare.builtBeat)) {
                spare = fill;
            }
        }
        if (spare != null) {
            putOff.addAll(spare.close());
        }
        return spare != null;
    }

    private void evict() {
        while (!uses.isEmpty()) {
            Map.Entry<Long, Long> oldest = uses.entrySet().iterator().next();
            if (cachedBytes <= limitBytes && beats - oldest.getValue() < IDLE_PIECE_BEATS) {
                return;
            }
            Piece piece = Objects.requireNonNull(pieces.remove(oldest.getKey()));
            uses.remove(piece.first());
            cachedBytes -= piece.memoryBytes();
            piece.release();
        }
    }

    private void keepBeating() {
        if (!beating) {
            beating = true;
            loop.schedule(FeedMessages.HEARTBEAT_NS, this::beat);
        }
    }

    private void beat() {
        beating = false;
        beats++;
        List.copyOf(fills.values()).forEach(Fill::beat);
        drain(putOff).forEach(request -> request.onPieces().accept(List.of()));
        evict();
        if (!fills.isEmpty() || !pieces.isEmpty()) {
            keepBeating();
        }
    }

    private static List<PieceRequest> drain(List<PieceRequest> demands) {
        List<PieceRequest> all = List.copyOf(demands);
        demands.clear();
        return all;
    }

    /** Builds the pieces from {@code position} up to {@code limit}. */
    private final class Fill implements ChunkSource.Listener {
        private final ArrayDeque<ReadChunk> fetched = new ArrayDeque<>();
        private final List<PieceRequest> waiting = new ArrayList<>();
        private final long from;
        private ChunkSource source;
        private long position;
        private long fetchedPosition;
        private long limit;
        private long askedBeat = beats;
        private long builtBeat = beats;
        private boolean progressed;

        Fill(long from, long limit) {
            this.from = from;
            this.position = from;
            this.fetchedPosition = from;
            this.limit = limit;
            this.source = openSource(false);
        }

        @Override
        public void onChunk(ReadChunk chunk) {
            pulledBytes.increment(chunk.bytes());
            boolean fits = !(source instanceof Pull) || count(chunk);
            fetched.add(chunk);
            fetchedPosition = chunk.endPosition();
            if (fetchedPosition >= limit) {
                source.close();
            }
            serve();
            if (!fits && !fetched.isEmpty()) {
                reads.noteShortage();
                putOff.addAll(close());
            }
        }

        /** A pull cannot know a batch's size beforehand. So it is counted once it is here, and kept unasked only if it fits. */
        private boolean count(ReadChunk chunk) {
            int bytes = chunk.bytes();
            chunk.afterRelease(() -> reads.giveBack(bytes));
            return reads.take(bytes);
        }

        @Override
        public void onProgress() {
            progressed = true;
        }

        @Override
        public void onFailure(Failure failure) {
            if (failure.isPassing()) {
                // The next relay may not have begun either, and would wait as long for the same silent one.
                source = openSource(fetchedPosition == from && source instanceof Pull pull && pull.wentSilent());
            } else {
                close().forEach(request -> request.onFailure().accept(failure));
            }
        }

        void serve() {
            while (!waiting.isEmpty() && !fetched.isEmpty() && position < limit) {
                build();
                waiting.removeIf(request -> request.from() < position && answer(request));
            }
            if (position >= limit) {
                putOff.addAll(close());
            }
            evict();
        }

        void beat() {
            if (progressed && beats - builtBeat >= PieceRequest.SLOW_BEATS) {
                waiting.forEach(request -> request.onProgress().run());
            }
            progressed = false;
            if (source.stalledTicks() > STALLED_TICKS) {
                Failure failure = new Failure(Failure.Code.UNAVAILABLE, "this node cannot read the log just now");
                drain(waiting).forEach(request -> request.onFailure().accept(failure));
            }
            if (reads.isAwaited() && !fetched.isEmpty()) {
                putOff.addAll(close());
            } else if (beats % PieceRequest.MOST_BEATS == 0) {
                putOff.addAll(beats - askedBeat > IDLE_FILL_BEATS ? close() : drain(waiting));
            }
        }

        /** Returns the demands that it leaves unanswered. */
        List<PieceRequest> close() {
            fills.remove(position, this);
            source.close();
            fetched.forEach(ReadChunk::release);
            fetched.clear();
            return drain(waiting);
        }

        private void build() {
            List<ReadChunk> chunks = new ArrayList<>();
            for (int bytes = 0; !fetched.isEmpty() && bytes < ANSWER_BYTES / 2; ) {
                chunks.add(fetched.element());
                bytes += fetched.remove().bytes();
            }
            Piece piece = Piece.of(chunks, limit, loop.allocator());
            chunks.forEach(ReadChunk::release);
            pieces.put(piece.first(), piece);
            uses.put(piece.first(), beats);
            cachedBytes += piece.memoryBytes();
            fills.remove(position);
            position = piece.end();
            builtBeat = beats;
            if (position < limit) {
                fills.put(position, this);
            }
        }

        private ChunkSource openSource(boolean direct) {
            return upstream.open(fetchedPosition, limit, fillBytes, direct, this);
        }
    }
}
