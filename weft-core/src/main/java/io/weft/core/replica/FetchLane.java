package io.weft.core.replica;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FileRange;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.FetchMessages.DefineFilter;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop of a replica's {@code FETCH} service. It sends bytes as they are on the disk, and readers check them. For
 * a filtered reader it checks them itself, and sends what that wants. Either needs the right to read every topic.
 *
 * <p>Recent bytes go from the page cache to the socket without a copy. Older ones are read by disk loops, so neither
 * appends nor readers at the tail wait behind them. Those wait their turn for the node's memory. A reader that is
 * behind is paced by a {@link CatchUpQueue}. A reader that stops
 * reading holds a few MiB and a queue of requests.
 */
public final class FetchLane {
    private static final int DISK_LOOPS = 4;

    /** A session's next range waits while this much is being read or sent for it. */
    private static final int MAX_BUSY_BYTES = 4 << 20;

    /** What a range counts for at least, which bounds the files that a session pins. */
    private static final int LEAST_BUSY_BYTES = 64 << 10;

    /** A session is not read while this many of its requests wait. */
    private static final int MAX_QUEUED = 1024;

    /** A shorter range is copied, since one write of many frames costs less than two system calls for each. */
    private static final int LEAST_ZERO_COPY_BYTES = 16 << 10;

    /** A longer range is filtered on a disk loop, so that pushes do not wait for it. */
    private static final int MOST_FILTERED_HERE_BYTES = 128 << 10;

    private final LocalCopies localCopies;
    private final Loop loop;
    private final BackgroundBudget background;
    private final MemoryShare memory;
    private final MemoryShare filterMemory;
    private final MessageSelector selector = new MessageSelector();
    private final DiskLoops disks;
    private final LongConsumer onSuspect;
    private final Counter servedBytes;
    private final Counter readBytes;

    /** Its filter is a number, which is negative for raw bytes. */
    private record Range(int id, long segment, int offset, int length, int filter) {
        long fileOffset() {
            return (long) SegmentFiles.HEADER_BYTES + offset;
        }

        int cost() {
            return Math.max(length, LEAST_BUSY_BYTES);
        }
    }

    /** {@code onSuspect} hears, on this loop, of copies that may be damaged. */
    public FetchLane(Host host, Loop loop, LocalCopies localCopies, String name, LongConsumer onSuspect) {
        this.localCopies = localCopies;
        this.loop = loop;
        this.background = host.background();
        this.memory = host.memory().share(MemoryUse.DISK_READS);
        this.filterMemory = host.memory().share(MemoryUse.FILTERS);
        this.disks = new DiskLoops(host, loop, name + "-disk", DISK_LOOPS);
        this.onSuspect = onSuspect;
        this.readBytes = host.metrics().counter("weft.store.read.bytes");
        this.servedBytes = host.metrics().counter("weft.store.served.bytes");
    }

    public Routes routes() {
        return new Routes()
                .onFrame(FrameType.FETCH, (session, body) -> reader(session).onFetch(body))
                .onNotice(FetchMessages.Damaged.class, (session, damaged) -> {
                    if (reader(session).allowed && localCopies.has(damaged.segment())) {
                        onSuspect.accept(damaged.segment());
                    }
                })
                .onNotice(
                        DefineFilter.class, (session, define) -> reader(session).onDefine(define))
                .onWritable(session -> reader(session).serve())
                .onClose((session, cause) -> reader(session).onClose());
    }

    private Reader reader(Session session) {
        return session.attachment(Reader::new);
    }

    /** One session's requests. */
    private final class Reader {
        private final Session session;
        private final Connection connection;
        private final boolean allowed;

        /** Ranges, and the definitions of filters between them. */
        private final ArrayDeque<Record> queued = new ArrayDeque<>();

        private final @Nullable Filter[] filters = new Filter[FetchMessages.FILTERS];
        private final CatchUpQueue catchingUp = new CatchUpQueue(background, loop, this::serve);
        private long filterBytes;
        private long busyBytes;
        private boolean paused;
        private boolean serving;

        Reader(Session session) {
            this.session = session;
            this.connection = session.connection();
            this.allowed = connection.principal().mayAll(Principal.Right.READ);
        }

        void onFetch(ByteBuf body) {
            boolean raw = body.readableBytes() == FetchMessages.FETCH_BYTES;
            MalformedException.require(
                    raw || body.readableBytes() == FetchMessages.FETCH_BYTES + Integer.BYTES,
                    "wrong size of FETCH frame");
            Range range = new Range(
                    body.readInt(), body.readLong(), body.readInt(), body.readInt(), raw ? -1 : body.readInt());
            MalformedException.require(
                    range.offset >= 0 && range.length > 0 && range.length <= Records.MAX_BYTES, "FETCH out of range");
            MalformedException.require(raw || isFilterNumber(range.filter), "FETCH with no such filter");
            if (!allowed) {
                deny();
            } else {
                queued.add(range);
                serve();
            }
        }

        void onDefine(DefineFilter define) {
            MalformedException.require(isFilterNumber(define.number()), "no such filter");
            if (!allowed) {
                deny();
            } else if (filterMemory.tryTake(define.filter().memoryBytes())) {
                filterBytes += define.filter().memoryBytes();
                queued.add(define);
                serve();
            } else {
                filterMemory.noteShortage();
                session.close();
            }
        }

        void onClose() {
            filterMemory.giveBack(filterBytes);
        }

        private static boolean isFilterNumber(int number) {
            return number >= 0 && number < FetchMessages.FILTERS;
        }

        private void deny() {
            MalformedException.require(connection.isWritable(), "FETCH without the right to it");
            session.tell(new FetchMessages.FetchDenied("fetching from a replica needs the right to read every topic"));
        }

        private void define(DefineFilter define) {
            Filter replaced = filters[define.number()];
            if (replaced != null) {
                filterBytes -= replaced.memoryBytes();
                filterMemory.giveBack(replaced.memoryBytes());
            }
            filters[define.number()] = define.filter();
        }

        void serve() {
            if (serving) {
                return;
            }
            serving = true;
            while (busyBytes < MAX_BUSY_BYTES && session.isOpen() && connection.isWritable()) {
                // A filter is not replaced while fetches are held, since its memory is counted only until then.
                Record next = queued.peekFirst() instanceof DefineFilter define
                                && filters[define.number()] != null
                                && catchingUp.size() > 0
                        ? null
                        : queued.pollFirst();
                if (next instanceof Range range) {
                    serve(range, range.filter < 0 ? null : filters[range.filter], true);
                } else if (next != null) {
                    define((DefineFilter) next);
                } else {
                    Runnable held = catchingUp.poll();
                    if (held == null) {
                        break;
                    }
                    held.run();
                }
            }
            serving = false;
            if (paused != queued.size() + catchingUp.size() >= MAX_QUEUED) {
                paused = !paused;
                connection.setReading(!paused);
            }
        }

        private void serve(Range range, @Nullable Filter filter, boolean mayWait) {
            Copy copy = range.filter >= 0 && filter == null ? null : localCopies.pin(range.segment);
            if (copy == null) {
                sendNotHere(range);
                return;
            }
            if (mayWait && catchingUp.isBehind(copy, range.offset + (long) range.length)) {
                localCopies.unpin(copy);
                catchingUp.add(() -> serve(range, filter, false), range.length);
                return;
            }
            busyBytes += range.cost();
            readBytes.increment(range.length);
            Disk.File file = copy.file;
            if (range.length > copy.readableBytes - (long) range.offset) {
                sendNotHere(range);
                finish(range, copy);
            } else if (file == null
                    || !localCopies.isWarm(copy)
                    || (filter != null && range.length > MOST_FILTERED_HERE_BYTES)) {
                int bytes = filter == null ? range.length : 2 * range.length;
                Runnable read = () -> disks.submit(new Read(range, filter, copy, bytes));
                if (memory.takeOrWait(bytes, loop, read)) {
                    read.run();
                }
            } else if (filter != null || range.length < LEAST_ZERO_COPY_BYTES) {
                DiskLoops.runHere(new Read(range, filter, copy, 0));
            } else {
                servedBytes.increment(range.length);
                FileRange bytes = new FileRange(file, range.fileOffset(), range.length);
                connection.send(frame(range, 0), bytes, () -> finish(range, copy));
            }
        }

        private void finish(Range range, Copy copy) {
            localCopies.unpin(copy);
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
            private final @Nullable Filter filter;
            private final Copy copy;
            private final ByteBuf frame;
            private final int takenBytes;
            private boolean intact;

            Read(Range range, @Nullable Filter filter, Copy copy, int takenBytes) {
                this.filter = filter;
                this.takenBytes = takenBytes;
                this.range = range;
                this.copy = copy;
                this.frame = frame(range, filter == null ? range.length : likelyBytes(filter));
            }

            @Override
            public void run() throws IOException {
                if (filter == null) {
                    intact = readInto(frame);
                    return;
                }
                ByteBuf records = loop.allocator().directBuffer(range.length);
                try {
                    intact = readInto(records)
                            && select(takenBytes == 0 ? selector : new MessageSelector(), records, filter);
                } finally {
                    records.release();
                }
            }

            private int likelyBytes(Filter wanted) {
                return (int) ((long) range.length * wanted.slots().size() / Slots.COUNT) + range.length / 64;
            }

            private boolean readInto(ByteBuf out) throws IOException {
                return localCopies.open(copy).read(range.fileOffset(), out, range.length) == range.length;
            }

            /** Returns false if a record is damaged, or holds no batch. */
            private boolean select(MessageSelector messages, ByteBuf records, Filter wanted) throws IOException {
                if (messages.checksums().intactPrefix(records, range.segment, range.offset) < range.length) {
                    return false;
                }
                SelectionFrame selected = new SelectionFrame(frame, range.segment, wanted);
                int length;
                for (int at = 0; at < range.length; at += length) {
                    length = Records.claimedLength(records, at);
                    try {
                        messages.batch().wrap(records, at + Records.HEADER_BYTES, length - Records.HEADER_BYTES);
                    } catch (MalformedException e) {
                        return false;
                    }
                    if (!selected.add(messages, records, at, range.offset + at)) {
                        break;
                    }
                }
                return true;
            }

            @Override
            public void onDone(@Nullable IOException failure) {
                if (failure == null && intact) {
                    servedBytes.increment(frame.readableBytes() - Connection.HEADER_BYTES - Integer.BYTES);
                    connection.send(frame);
                } else if (failure != null && failure.getCause() instanceof LinkageError) {
                    frame.release();
                    session.tell(new FetchMessages.FetchDenied(String.valueOf(failure.getMessage())));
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
