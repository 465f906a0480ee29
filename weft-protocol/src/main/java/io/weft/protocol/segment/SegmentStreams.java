package io.weft.protocol.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.RequestWindow;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads long stretches of segments as fast as the links allow, on one loop. One {@link RequestWindow} runs through all of them in the
 * order in which they were asked for, so the next is on its way before the last has come.
 *
 * <p>Nobody knows where records begin before they have come. So it asks all replicas for <em>pieces</em> that are cut anywhere, joins those,
 * and checks the records. Where that fails it takes the next records from any one replica that has them intact, and then goes on with its pieces.
 */
public final class SegmentStreams {
    private static final int SIDE_BY_SIDE = 4;

    private final Loop loop;
    private final Fetcher fetcher;
    private final RequestWindow window;
    private final Pace pace;
    private final long silenceNs;
    private final Records checksums = new Records();
    private final OncePerTurn asking;

    /** Those that have more to ask for. */
    private final Set<Stream> unasked = new LinkedHashSet<>();

    private boolean awaitsPace;

    /** Holds requests back, for the sake of other work. */
    public interface Pace {
        Pace NONE = new Pace() {
            @Override
            public long waitNs(long nowNs) {
                return 0;
            }

            @Override
            public void spend(int bytes, long nowNs) {}
        };

        /** Zero if a request may go now. Otherwise the time after which to ask again. */
        long waitNs(long nowNs);

        void spend(int bytes, long nowNs);

        /** A longer answer would hold up publishers' bytes on the link. */
        default long stepBytes() {
            return Long.MAX_VALUE;
        }
    }

    /** Hears of one stream, never inside a call to it. */
    public interface Sink {
        /** Takes over the next whole, checked records. They count against the window's memory until {@code onStored} is run, on this loop. */
        void onRecords(int offset, ByteBuf records, Runnable onStored);

        /** The stream has been closed. */
        void onFailure(Failure failure);
    }

    /** A stream fails once its replicas have owed it bytes for {@code silenceNs}, and have shown no life. */
    public SegmentStreams(Loop loop, Fetcher fetcher, RequestWindow window, Pace pace, long silenceNs) {
        this.loop = loop;
        this.fetcher = fetcher;
        this.window = window;
        this.pace = pace;
        this.silenceNs = silenceNs;
        this.asking = new OncePerTurn(loop, this::ask);
    }

    /** Both offsets lie between records. Close the stream when no more is wanted. */
    public Stream open(long segment, int from, int to, Sink sink) {
        Stream stream = new Stream(segment, from, sink);
        stream.extendTo(to);
        return stream;
    }

    private int stepBytes() {
        return (int) Math.min(window.stepBytes(), Math.max(RequestWindow.LEAST_STEP_BYTES, pace.stepBytes()));
    }

    private void ask() {
        while (!awaitsPace && !unasked.isEmpty() && window.hasRoom()) {
            long waitNs = pace.waitNs(loop.nowNs());
            if (waitNs > 0) {
                awaitsPace = true;
                loop.schedule(waitNs, () -> {
                    awaitsPace = false;
                    ask();
                });
            } else {
                next().askForPiece();
            }
        }
    }

    /**
     * A segment's few replicas may be busy with other readers, so the first segments share the window by the queues at theirs. Earlier ones
     * get more, or all would end at once and leave the link idle.
     */
    private Stream next() {
        Iterator<Stream> streams = unasked.iterator();
        Stream best = streams.next();
        long least = fetcher.queueFor(best.segment);
        for (int place = 2; place <= SIDE_BY_SIDE && least > 0 && streams.hasNext(); place++) {
            Stream stream = streams.next();
            long queue = fetcher.queueFor(stream.segment);
            if (queue < 0 ? stream.pieces.isEmpty() : place * queue < least) {
                best = stream;
                least = place * queue;
            }
        }
        return best;
    }

    /** One segment's records, in order. */
    public final class Stream {
        private final long segment;
        private final Sink sink;
        private final ArrayDeque<Piece> pieces = new ArrayDeque<>();

        /** What has come of the record at {@link #checked}. */
        private ByteBuf begun = Unpooled.EMPTY_BUFFER;

        /** Whether the first piece stands in for bytes that were missing or wrong. */
        private boolean mending;

        private Loop.@Nullable Timer watch;
        private long heardNs;
        private int checked;
        private int asked;
        private int end;
        private boolean closed;

        private Stream(long segment, int from, Sink sink) {
            this.segment = segment;
            this.sink = sink;
            this.checked = from;
            this.asked = from;
            this.end = from;
        }

        /** Also reads up to this offset, if it lies further on. */
        public void extendTo(int to) {
            end = Math.max(end, to);
            queue();
        }

        /** The sink hears no more. */
        public void close() {
            closed = true;
            pieces.forEach(Piece::drop);
            pieces.clear();
            dropBegun();
            queue();
        }

        private void queue() {
            if (closed || asked == end || mending) {
                unasked.remove(this);
            } else {
                unasked.add(this);
            }
            asking.request();
        }

        private void askForPiece() {
            int step = stepBytes();
            Piece piece = new Piece(asked, end - asked < step + Records.HEADER_BYTES ? end - asked : step);
            asked += piece.length;
            pieces.add(piece);
            queue();
            piece.fetch = fetcher.fetchUnchecked(
                    segment, piece.offset, piece.length, piece::onBytes, failure -> piece.onMissing());
        }

        private void join() {
            while (!pieces.isEmpty() && pieces.element().hasEnded) {
                Piece piece = pieces.element();
                int known = checked + begun.readableBytes() - piece.offset;
                if (piece.bytes == null || known >= piece.length) {
                    pieces.remove().drop();
                } else if (known < 0) {
                    mend(piece.offset);
                } else {
                    take(pieces.remove(), piece.bytes.skipBytes(known));
                }
            }
            if (!closed && pieces.isEmpty() && checked + begun.readableBytes() < asked) {
                mend(asked);
            }
            queue();
        }

        private void take(Piece piece, ByteBuf bytes) {
            if (begun.isReadable()) {
                begun.writeBytes(bytes);
                bytes.release();
            } else {
                begun = bytes;
            }
            ByteBuf all = begun.slice();
            int offset = checked;
            int intact = checksums.intactPrefix(all, segment, offset);
            checked += intact;
            if (intact > 0 || begun == bytes) {
                int left = all.readableBytes() - intact;
                begun = left == 0
                        ? Unpooled.EMPTY_BUFFER
                        : loop.allocator().directBuffer(left + piece.length).writeBytes(all, intact, left);
                if (intact == 0) {
                    all.release();
                }
            }
            if (!mayBecomeWhole()) {
                dropBegun();
            }
            if (intact == 0) {
                piece.slot.end();
            } else {
                sink.onRecords(offset, all.writerIndex(intact), () -> {
                    piece.slot.end();
                    asking.request();
                });
            }
        }

        private boolean mayBecomeWhole() {
            int has = begun.readableBytes();
            int length = has < Records.HEADER_BYTES ? Records.HEADER_BYTES : Records.claimedLength(begun, 0);
            return has == 0 || (has < length && length <= Math.min(Records.MAX_BYTES, end - checked));
        }

        /** The fetcher checks what it gets here, so it finds the replica that is at fault, and tells it. */
        private void mend(int upTo) {
            dropBegun();
            int wanted = Math.min(upTo - checked, stepBytes());
            Piece piece = new Piece(checked, Math.max(Records.HEADER_BYTES, wanted));
            mending = true;
            pieces.addFirst(piece);
            piece.fetch = fetcher.fetchSome(segment, checked, piece.length, end, piece::onMended, this::fail);
        }

        private void dropBegun() {
            begun.release();
            begun = Unpooled.EMPTY_BUFFER;
        }

        private void checkSilence() {
            watch = null;
            Piece first = pieces.peek();
            if (first == null) {
                return;
            }
            if (first.fetch != null && first.fetch.isProgressing()) {
                heardNs = loop.nowNs();
            }
            if (loop.nowNs() - heardNs > silenceNs) {
                fail(new Failure(
                        Failure.Code.UNAVAILABLE,
                        "no replica has sent good bytes of segment " + segment + " for offset " + checked));
            } else {
                watch = loop.schedule(Times.SLOW_TICK_NS, this::checkSilence);
            }
        }

        private void fail(Failure failure) {
            close();
            sink.onFailure(failure);
        }

        /** One request, until its bytes are joined to those before them. */
        private final class Piece {
            final int offset;
            final RequestWindow.Slot slot;
            int length;
            Fetcher.@Nullable Fetch fetch;

            @Nullable
            ByteBuf bytes;

            boolean hasEnded;

            Piece(int offset, int length) {
                this.offset = offset;
                this.length = length;
                this.slot = window.begin(length, loop.nowNs());
                pace.spend(length, loop.nowNs());
                if (watch == null) {
                    heardNs = loop.nowNs();
                    watch = loop.schedule(Times.SLOW_TICK_NS, Stream.this::checkSilence);
                }
            }

            void onBytes(ByteBuf borrowed) {
                heardNs = loop.nowNs();
                bytes = borrowed.retainedSlice();
                slot.onAnswer(length, heardNs);
                hasEnded = true;
                join();
            }

            void onMended(ByteBuf borrowed) {
                mending = false;
                length = borrowed.readableBytes();
                asked = Math.max(asked, offset + length);
                onBytes(borrowed);
            }

            void onMissing() {
                slot.end();
                hasEnded = true;
                join();
            }

            void drop() {
                slot.end();
                if (bytes != null) {
                    bytes.release();
                } else if (fetch != null) {
                    fetch.cancel();
                }
            }
        }
    }
}
