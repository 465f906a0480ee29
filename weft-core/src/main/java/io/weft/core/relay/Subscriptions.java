package io.weft.core.relay;

import io.weft.client.read.Chunk;
import io.weft.client.read.Ending;
import io.weft.client.read.Inbox;
import io.weft.client.read.ReadLoop;
import io.weft.client.read.ReadOptions;
import io.weft.client.read.RelayUse;
import io.weft.client.read.Subscription;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The standing pulls of one loop. It reads for each as a client would, so those at the tail share one stream from the
 * brokers, and each gets one frame for all that an epoch brings it.
 *
 * <p>A pull that has asked for nothing for two heartbeats, for lack of credit or of room on its socket, holds no bytes here.
 * It begins afresh with its next demand.
 */
final class Subscriptions {
    /** The heap that one takes besides its filter, with its first entries. */
    static final int OVERHEAD_BYTES = 24 << 10;

    private static final int MOST_BUFFER_BYTES = 16 << 20;
    private static final int LEAST_BUFFER_BYTES = 256 << 10;
    private static final int PIECE_BYTES = 512 << 10;
    private static final int IDLE_BEATS = 2;

    /** With the half second before a source counts as stalled, a reader is sent to another server after one to two seconds. */
    private static final long STALL_NS = 400_000_000;

    private final Loop loop;
    private final ReadLoop home;
    private final MemoryShare memory;
    private final Set<Source> reading = new LinkedHashSet<>();
    private boolean beating;

    Subscriptions(Loop loop, String ownAddress, MemoryShare memory) {
        this.loop = loop;
        this.home = ReadLoop.inNode(loop, ownAddress, memory);
        this.memory = memory;
    }

    PieceSource open(Filter filter) {
        return new Source(filter);
    }

    private void keepBeating() {
        if (!beating && !reading.isEmpty()) {
            beating = true;
            loop.schedule(FeedMessages.HEARTBEAT_NS, () -> {
                beating = false;
                List.copyOf(reading).forEach(Source::beat);
                keepBeating();
            });
        }
    }

    private final class Source implements PieceSource {
        private final Filter filter;
        private final Inbox inbox = new Inbox(this::onSignal);
        private @Nullable Subscription subscription;

        /** The last that it built, of which the pull may have used only a part. */
        private @Nullable Piece piece;

        private @Nullable Demand waiting;

        /** Chunks wait in the inbox for its signal, which the shared tail throttles. */
        private boolean signalled;

        /** Since the last demand. */
        private int beats;

        Source(Filter filter) {
            this.filter = filter;
        }

        @Override
        public void read(Demand demand) {
            waiting = demand;
            beats = 0;
            if (subscription == null) {
                subscribe(demand.from(), demand.to());
            } else if (piece != null && piece.end() <= demand.from()) {
                dropPiece();
            }
            answer();
        }

        @Override
        public void close() {
            waiting = null;
            if (subscription != null) {
                subscription.close();
                subscription = null;
            }
            inbox.newRound();
            dropPiece();
            reading.remove(this);
        }

        private void subscribe(long from, long to) {
            long fairBytes = memory.limitBytes() / (reading.size() + 8);
            int bufferBytes = (int) Math.max(LEAST_BUFFER_BYTES, Math.min(MOST_BUFFER_BYTES, fairBytes));
            ReadOptions options = new ReadOptions(
                    filter.topics(), filter.slots(), "", false, 0, RelayUse.NEVER, bufferBytes, STALL_NS);
            subscription = new Subscription(home, options, filter, from, to, inbox);
            subscription.open(false);
            reading.add(this);
            keepBeating();
        }

        private void beat() {
            beats++;
            if (waiting == null && beats >= IDLE_BEATS) {
                close();
            }
            onSignal();
            Demand unanswered = waiting;
            if (unanswered != null && beats >= Demand.MOST_BEATS) {
                waiting = null;
                beats = 0;
                unanswered.onPieces().accept(List.of());
            }
        }

        private void onSignal() {
            signalled = true;
            answer();
        }

        private void answer() {
            Demand demand = waiting;
            if (demand == null || (piece == null && !signalled)) {
                return;
            }
            piece = piece == null ? build(demand.to()) : piece;
            Ending ending = piece == null ? inbox.ending() : null;
            if (piece != null) {
                waiting = null;
                beats = 0;
                demand.onPieces().accept(List.of(piece.retainedPart(demand.from(), demand.to())));
            } else if (ending != null) {
                close();
                demand.onFailure().accept(failureOf(ending));
            }
        }

        private @Nullable Piece build(long to) {
            List<Chunk> chunks = new ArrayList<>(2);
            int bytes = 0;
            for (Chunk chunk = inbox.takeChunk();
                    chunk != null;
                    chunk = bytes < PIECE_BYTES ? inbox.takeChunk() : null) {
                chunks.add(chunk);
                bytes += chunk.bytes();
            }
            signalled = bytes >= PIECE_BYTES;
            if (chunks.isEmpty()) {
                return null;
            }
            Piece built = Piece.of(chunks, to, loop.allocator());
            memory.take(built.memoryBytes());
            return built;
        }

        private void dropPiece() {
            if (piece != null) {
                memory.giveBack(piece.memoryBytes());
                piece.release();
                piece = null;
            }
        }
    }

    private static Failure failureOf(Ending ending) {
        return ending instanceof Ending.Outside outside
                ? new Failure(Failure.Code.TRIMMED, "the first position kept is " + outside.start())
                : ((Ending.Failed) ending).cause();
    }
}
