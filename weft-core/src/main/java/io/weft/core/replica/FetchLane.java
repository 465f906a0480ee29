package io.weft.core.replica;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.DigestRows;
import io.weft.protocol.index.Entries;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.FetchMessages.DefineFilter;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One loop of a replica's {@code FETCH} service. It sends bytes as they are on the disk, and readers check them. For
 * a filtered reader it checks them itself, and sends what that wants. Either needs the right to read every topic.
 *
 * <p>Recent bytes come from the store's tail cache. Older ones are read by disk loops, so neither
 * appends nor readers at the tail wait behind them. A range first waits for room
 * on its connection, and then goes to its end. A reader that is behind is paced by a {@link CatchUpQueue}. A reader that stops
 * reading holds a few MiB and a queue of requests.
 */
public final class FetchLane {
    private static final int DISK_LOOPS = 8;

    /** A session's next range waits while this much is being read or sent for it. */
    private static final int MAX_BUSY_BYTES = 4 << 20;

    /** What a range counts for at least, which bounds the reads that a session has under way. */
    private static final int LEAST_BUSY_BYTES = 64 << 10;

    /** A session is not read while this many of its requests wait. */
    private static final int MAX_QUEUED = 1024;

    /** A longer range is filtered on a disk loop, so that pushes do not wait for it. */
    private static final int MOST_FILTERED_HERE_BYTES = 128 << 10;

    private final SegmentStore store;
    private final Loop loop;
    private final BackgroundBudget background;
    private final Throttle quotas;
    private final MemoryShare memory;
    private final MemoryShare filterMemory;
    private final MessageSelector selector = new MessageSelector();
    private final DiskLoops disks;
    private final ReplayReads<Reader> replays = new ReplayReads<>(DISK_LOOPS / 2, Reader::sayWaiting);
    private final LongConsumer onSuspect;
    private final Counter servedBytes;
    private final Counter readBytes;

    /** {@code onSuspect} hears, on this loop, of copies that may be damaged. */
    public FetchLane(Host host, Loop loop, SegmentStore store, String name, LongConsumer onSuspect) {
        this.store = store;
        this.loop = loop;
        this.background = host.background();
        this.quotas = new Throttle(loop, host.accounts(), Direction.READ);
        this.memory = host.memory().share(MemoryUse.DISK_READS);
        this.filterMemory = host.memory().share(MemoryUse.FILTERS);
        this.disks = new DiskLoops(host, loop, name + "-disk", DISK_LOOPS);
        this.onSuspect = onSuspect;
        this.readBytes = host.metrics().counter("weft.store.read.bytes");
        this.servedBytes = host.metrics().counter(ReaderLoad.SERVED_BYTES);
    }

    public Routes routes() {
        return new Routes()
                .limitMessages(Filter.MAX_MESSAGE_BYTES)
                .onFrame(FrameType.FETCH, (session, body) -> reader(session).onFetch(body))
                .onNotice(FetchMessages.Damaged.class, (session, damaged) -> {
                    if (reader(session).allowed && store.has(damaged.segment())) {
                        onSuspect.accept(damaged.segment());
                    }
                })
                .onNotice(
                        DefineFilter.class, (session, define) -> reader(session).onDefine(define))
                .onWritable(session -> reader(session).serve())
                .onClose((session, cause) -> reader(session).onClose());
    }

    private static int cost(FetchRequest fetch) {
        return Math.max(fetch.length, LEAST_BUSY_BYTES);
    }

    private Reader reader(Session session) {
        return session.attachment(Reader::new);
    }

    /** One session's requests. */
    private final class Reader {
        private final Session session;
        private final Connection connection;
        private final String user;
        private final Throttle.Waiter waiter;
        private final boolean allowed;

        /** Other segments than those of batches hold every user's groups, names and notes. */
        private final boolean mayHaveAnyKind;

        /** Ranges, and the definitions of filters between them. */
        private final ArrayDeque<Object> queued = new ArrayDeque<>();

        private final DefinedFilters filters;
        private final CatchUpQueue catchingUp = new CatchUpQueue(background, loop, this::serve);

        /** The ranges that wait for room, or are being read. */
        private final Set<Answer> answers = new LinkedHashSet<>();

        private long busyBytes;
        private long saidWaitingNs = loop.nowNs() - Connection.WAITING_NS;
        private boolean paused;
        private boolean serving;
        private boolean reassuring;

        Reader(Session session) {
            this.session = session;
            this.connection = session.connection();
            this.user = connection.principal().name();
            this.waiter = Throttle.waiter(connection, this::serve);
            this.filters = new DefinedFilters(
                    loop, session, filterMemory, () -> busyBytes == 0 && queued.isEmpty() && catchingUp.size() == 0);
            this.mayHaveAnyKind = connection.principal().mayAll(Principal.Right.ADMIN)
                    || connection.principal().mayAll(Principal.Right.FOLLOW);
            this.allowed = mayHaveAnyKind || connection.principal().mayAll(Principal.Right.READ);
        }

        void onFetch(ByteBuf body) {
            FetchRequest fetch = new FetchRequest(body);
            if (!allowed) {
                deny();
            } else {
                queued.add(fetch);
                serve();
            }
        }

        void onDefine(DefineFilter define) {
            MalformedException.require(FetchRequest.isFilterNumber(define.number()), "no such filter");
            if (!allowed) {
                deny();
            } else if (filters.tryReserve(define.filter())) {
                queued.add(define);
                serve();
            } else {
                session.close();
            }
        }

        void onClose() {
            filters.close();
            catchingUp.close();
            quotas.leave(user, waiter);
            List.copyOf(answers).forEach(Answer::abandon);
        }

        private void deny() {
            MalformedException.require(connection.isWritable(), "FETCH without the right to it");
            session.tell(new FetchMessages.FetchDenied("fetching from a replica needs the right to read every topic"));
        }

        void serve() {
            if (serving) {
                return;
            }
            serving = true;
            while (busyBytes < MAX_BUSY_BYTES && session.isOpen() && connection.isWritable() && isWithinQuota()) {
                // A filter is not replaced while fetches are held, since its memory is counted only until then.
                Object next = queued.peekFirst() instanceof DefineFilter define
                                && filters.has(define.number())
                                && catchingUp.size() > 0
                        ? null
                        : queued.pollFirst();
                if (next instanceof FetchRequest fetch) {
                    serve(fetch, fetch.filter < 0 ? null : filters.use(fetch.filter), true);
                } else if (next != null) {
                    filters.define((DefineFilter) next);
                } else {
                    Runnable held = catchingUp.poll();
                    if (held == null) {
                        break;
                    }
                    held.run();
                }
            }
            serving = false;
            if (!reassuring) {
                reassure();
            }
            if (paused != queued.size() + catchingUp.size() >= MAX_QUEUED) {
                paused = !paused;
                connection.setReading(!paused);
            }
        }

        private void reassure() {
            reassuring = catchingUp.isWaiting() && session.isOpen();
            if (reassuring) {
                sayWaiting();
                loop.schedule(Connection.WAITING_NS / 4, this::reassure);
            }
        }

        /** Otherwise the reader would ask the other replicas too, and spend their budgets on copies. */
        void sayWaiting() {
            if (session.isOpen() && loop.nowNs() - saidWaitingNs >= Connection.WAITING_NS / 4) {
                saidWaitingNs = loop.nowNs();
                connection.sayWaiting();
            }
        }

        private boolean isWithinQuota() {
            return (queued.isEmpty() && catchingUp.size() == 0) || quotas.admits(user, waiter);
        }

        private void serve(FetchRequest fetch, @Nullable Filter filter, boolean mayWait) {
            SegmentStore.CopyState copy = fetch.filter >= 0 && filter == null ? null : store.find(fetch.segment);
            if (copy == null) {
                sendNotHere(fetch);
                return;
            }
            if (mayWait && canWait(fetch, copy)) {
                if (isOfRepair(fetch)) {
                    catchingUp.chargeTo(BackgroundBudget.Work.REPAIR);
                } else if (fetch.isOfStandby()
                        && connection.peerRelease() >= 7
                        && connection.principal().mayAll(Principal.Right.FOLLOW)) {
                    catchingUp.chargeTo(BackgroundBudget.Work.STANDBY);
                }
                catchingUp.add(() -> serve(fetch, filter, false), fetch.length, fetch.likelyBytes(filter));
                return;
            }
            if (fetch.end > copy.readableBytes() || !(copy.hasBatches() || mayHaveAnyKind)) {
                sendNotHere(fetch);
                return;
            }
            Answer answer = new Answer(fetch, filter, !mayWait);
            answers.add(answer);
            busyBytes += cost(fetch);
            quotas.reserve(user, fetch.length);
            answer.begin();
        }

        /** Release 0.5 does not mark the fetches of readers at the tail, so the age of the segment has to tell. */
        private boolean canWait(FetchRequest fetch, SegmentStore.CopyState copy) {
            return copy.hasBatches()
                    && (!fetch.isUnpaced() || isOfRepair(fetch))
                    && (connection.peerRelease() >= 6 || loop.nowNs() - copy.writtenNs() > Entries.RECENT_NS);
        }

        private boolean isOfRepair(FetchRequest fetch) {
            return fetch.isOfRepair() && connection.peerRelease() >= 7 && mayHaveAnyKind;
        }

        private void sendNotHere(FetchRequest fetch) {
            connection.send(frame(fetch, 0));
        }

        private ByteBuf frame(FetchRequest fetch, int bytes) {
            return connection.frame(FrameType.BYTES, Integer.BYTES + bytes).writeInt(fetch.id);
        }

        /** One range, from when its turn comes until the connection has its bytes. */
        private final class Answer {
            private final FetchRequest fetch;
            private final @Nullable Filter filter;
            private final boolean wasHeld;
            private Reservation room = Reservation.NONE;
            private boolean begun;

            Answer(FetchRequest fetch, @Nullable Filter filter, boolean wasHeld) {
                this.wasHeld = wasHeld;
                this.fetch = fetch;
                this.filter = filter;
            }

            void begin() {
                room = connection.reserve(fetch.length, this::send);
                if (room.isGranted()) {
                    send();
                }
            }

            void abandon() {
                if (!begun) {
                    finish();
                }
            }

            private void send() {
                begun = true;
                readBytes.increment(fetch.length);
                if ((filter == null || fetch.length <= MOST_FILTERED_HERE_BYTES)
                        && store.isCached(fetch.segment, fetch.offsets[0])) {
                    DiskLoops.runHere(new Read(this, 0));
                } else if (wasHeld) {
                    replays.submit(Reader.this, this::readFromDisk);
                } else {
                    readFromDisk();
                }
            }

            private void readFromDisk() {
                int bytes = filter == null ? fetch.length : 2 * fetch.length;
                Runnable read = () -> disks.submit(new Read(this, bytes));
                if (memory.takeOrWait(bytes, loop, read)) {
                    read.run();
                }
            }

            private void finish() {
                connection.releaseWhenSent(room);
                answers.remove(this);
                busyBytes -= cost(fetch);
                quotas.reserve(user, -fetch.length);
                serve();
            }
        }

        /** Reads a range into its frame. */
        private final class Read implements DiskLoops.Job {
            private final Answer answer;
            private final FetchRequest fetch;
            private final @Nullable Filter filter;
            private final Disk.Reader copy;
            private final ByteBuf frame;
            private final int takenBytes;
            private boolean intact;

            Read(Answer answer, int takenBytes) {
                this.answer = answer;
                this.takenBytes = takenBytes;
                this.fetch = answer.fetch;
                this.filter = answer.filter;
                this.copy = store.read(fetch.segment);
                this.frame = frame(fetch, fetch.likelyBytes(filter));
            }

            @Override
            public void run() throws IOException {
                try (copy) {
                    fill();
                }
            }

            private void fill() throws IOException {
                if (filter == null) {
                    intact = true;
                    for (int part = 0; intact && part < fetch.offsets.length; part++) {
                        intact = readInto(frame, part);
                    }
                    return;
                }
                ByteBuf records = loop.allocator().directBuffer(fetch.length);
                try {
                    intact = select(takenBytes == 0 ? selector : new MessageSelector(), records, filter);
                } finally {
                    records.release();
                }
            }

            private boolean readInto(ByteBuf out, int part) throws IOException {
                int length = fetch.lengths[part];
                return copy.read(fetch.offsets[part], out, length) == length;
            }

            /** Returns false if a record is damaged, or holds no batch. */
            private boolean select(MessageSelector messages, ByteBuf records, Filter wanted) throws IOException {
                SelectionFrame selected = new SelectionFrame(frame, fetch.segment, wanted);
                for (int part = 0; part < fetch.offsets.length; part++) {
                    int offset = fetch.offsets[part];
                    if (!readInto(records.clear(), part)
                            || messages.checksums().intactPrefix(records, fetch.segment, offset)
                                    < fetch.lengths[part]) {
                        return false;
                    }
                    int length;
                    for (int at = 0; at < fetch.lengths[part]; at += length) {
                        length = Records.claimedLength(records, at);
                        if (DigestRows.isRecord(records, at)) {
                            continue;
                        }
                        try {
                            messages.batch().wrap(records, at + Records.HEADER_BYTES, length - Records.HEADER_BYTES);
                        } catch (MalformedException e) {
                            return false;
                        }
                        if (!selected.add(messages, records, at, offset + at, length)) {
                            return true;
                        }
                    }
                }
                return true;
            }

            @Override
            public void onDone(@Nullable IOException failure) {
                if (failure == null && intact) {
                    int sentBytes = frame.readableBytes() - Connection.HEADER_BYTES - Integer.BYTES;
                    servedBytes.increment(sentBytes);
                    if (answer.wasHeld) {
                        catchingUp.onSent(fetch.length, fetch.likelyBytes(filter), sentBytes);
                    }
                    quotas.spend(user, frame.readableBytes());
                    connection.send(frame);
                } else if (failure != null && failure.getCause() instanceof LinkageError) {
                    frame.release();
                    session.tell(new FetchMessages.FetchDenied(String.valueOf(failure.getMessage())));
                } else {
                    frame.release();
                    sendNotHere(fetch);
                    onSuspect.accept(fetch.segment);
                }
                if (takenBytes > 0) {
                    memory.giveBack(takenBytes);
                    if (answer.wasHeld) {
                        replays.onEnded();
                    }
                }
                answer.finish();
            }
        }
    }
}
