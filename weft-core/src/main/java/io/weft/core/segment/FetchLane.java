package io.weft.core.segment;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FileRange;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.Records;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop of a replica's {@code FETCH} service. It sends bytes as they are on the disk, and readers check them.
 *
 * <p>Recent bytes go from the page cache to the socket without a copy. Older ones are read by disk loops, so neither
 * appends nor readers at the tail wait behind them. Those wait their turn for the node's memory. A reader that stops
 * reading holds a few MiB and a queue of requests.
 */
final class FetchLane {
    private static final int DISK_LOOPS = 4;

    /** A session's next range waits while this much is being read or sent for it. */
    private static final int MAX_BUSY_BYTES = 4 << 20;

    /** What a range counts for at least, which bounds the files that a session pins. */
    private static final int LEAST_BUSY_BYTES = 64 << 10;

    /** A session is not read while this many of its requests wait. */
    private static final int MAX_QUEUED = 1024;

    /** A shorter range is copied, since one write of many frames costs less than two system calls for each. */
    private static final int LEAST_ZERO_COPY_BYTES = 16 << 10;

    private final Shelf shelf;
    private final Loop loop;
    private final MemoryShare memory;
    private final DiskLoops disks;
    private final LongConsumer onSuspect;
    private final Counter servedBytes;

    private record Range(int id, long segment, int offset, int length) {
        long fileOffset() {
            return (long) SegmentFiles.HEADER_BYTES + offset;
        }

        int cost() {
            return Math.max(length, LEAST_BUSY_BYTES);
        }
    }

    /** {@code onSuspect} hears, on this loop, of copies that may be damaged. */
    FetchLane(Host host, Loop loop, Shelf shelf, String name, LongConsumer onSuspect) {
        this.shelf = shelf;
        this.loop = loop;
        this.memory = host.memory().share(MemoryUse.DISK_READS);
        this.disks = new DiskLoops(host, loop, name + "-disk", DISK_LOOPS);
        this.onSuspect = onSuspect;
        this.servedBytes = host.metrics().counter("weft.store.served.bytes");
    }

    Routes routes() {
        return new Routes()
                .onFrame(FrameType.FETCH, (session, body) -> reader(session).onFetch(body))
                .onNotice(FetchMessages.Damaged.class, (session, damaged) -> {
                    if (reader(session).allowed && shelf.has(damaged.segment())) {
                        onSuspect.accept(damaged.segment());
                    }
                })
                .onWritable(session -> reader(session).serve());
    }

    private Reader reader(Session session) {
        return session.attachment(Reader::new);
    }

    /** One session's requests. */
    private final class Reader {
        private final Session session;
        private final Connection connection;
        private final boolean allowed;
        private final ArrayDeque<Range> queued = new ArrayDeque<>();
        private long busyBytes;
        private boolean paused;
        private boolean serving;

        Reader(Session session) {
            this.session = session;
            this.connection = session.connection();
            this.allowed = connection.principal().mayAll(Principal.Right.READ);
        }

        void onFetch(ByteBuf body) {
            MalformedException.require(body.readableBytes() == FetchMessages.FETCH_BYTES, "wrong size of FETCH frame");
            Range range = new Range(body.readInt(), body.readLong(), body.readInt(), body.readInt());
            MalformedException.require(
                    range.offset >= 0 && range.length > 0 && range.length <= Records.MAX_BYTES, "FETCH out of range");
            if (!allowed) {
                MalformedException.require(connection.isWritable(), "FETCH without the right to read every topic");
                session.tell(new FetchMessages.FetchDenied(
                        "fetching raw bytes needs the right to read every topic: name the topics to read"));
                return;
            }
            queued.add(range);
            serve();
        }

        void serve() {
            if (serving) {
                return;
            }
            serving = true;
            while (!queued.isEmpty() && busyBytes < MAX_BUSY_BYTES && session.isOpen() && connection.isWritable()) {
                serve(queued.removeFirst());
            }
            serving = false;
            if (paused != queued.size() >= MAX_QUEUED) {
                paused = !paused;
                connection.setReading(!paused);
            }
        }

        private void serve(Range range) {
            Copy copy = shelf.pin(range.segment);
            if (copy == null) {
                sendNotHere(range);
                return;
            }
            busyBytes += range.cost();
            Disk.File file = copy.file;
            if (range.length > copy.readableBytes - (long) range.offset) {
                sendNotHere(range);
                finish(range, copy);
            } else if (file == null || !shelf.isWarm(copy)) {
                Runnable read = () -> disks.submit(new Read(range, copy, range.length));
                if (memory.takeOrWait(range.length, loop, read)) {
                    read.run();
                }
            } else if (range.length < LEAST_ZERO_COPY_BYTES) {
                new Read(range, copy, 0).runHere();
            } else {
                servedBytes.increment(range.length);
                FileRange bytes = new FileRange(file, range.fileOffset(), range.length);
                connection.send(frame(range, 0), bytes, () -> finish(range, copy));
            }
        }

        private void finish(Range range, Copy copy) {
            shelf.unpin(copy);
            busyBytes -= range.cost();
            serve();
        }

        private void sendNotHere(Range range) {
            connection.send(frame(range, 0));
        }

        private ByteBuf frame(Range range, int bytes) {
            return connection.frame(FrameType.BYTES, Integer.BYTES + bytes).writeInt(range.id);
        }

        /** Reads a range into its frame. */
        private final class Read implements DiskLoops.Job {
            private final Range range;
            private final Copy copy;
            private final ByteBuf frame;
            private final int takenBytes;
            private int readBytes;

            Read(Range range, Copy copy, int takenBytes) {
                this.takenBytes = takenBytes;
                this.range = range;
                this.copy = copy;
                this.frame = frame(range, range.length);
            }

            void runHere() {
                try {
                    run();
                } catch (IOException e) {
                    onDone(e);
                    return;
                }
                onDone(null);
            }

            @Override
            public void run() throws IOException {
                readBytes = shelf.open(copy).read(range.fileOffset(), frame, range.length);
            }

            @Override
            public void onDone(@Nullable IOException failure) {
                if (failure == null && readBytes == range.length) {
                    servedBytes.increment(range.length);
                    connection.send(frame);
                } else {
                    frame.release();
                    sendNotHere(range);
                    onSuspect.accept(range.segment);
                }
                if (takenBytes > 0) {
                    memory.giveBack(takenBytes);
                }
                finish(range, copy);
            }
        }
    }
}
