package io.weft.core.replica;

import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.Host;
import io.weft.core.replica.FreeFiles.Use;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.StoreMessages;
import io.weft.core.writer.Spares;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One loop of a replica's {@code STORE} service: it takes appends, and says so once they are synced.
 *
 * <p>A segment is taken from offset 0, without gaps, through one session, and under the incarnation that it was
 * registered with. So no offset is written twice. All that arrives for a segment during one sync goes into the next.
 * After any failure the segment takes nothing more, and nothing written since its last good sync is acknowledged.
 *
 * <p>Under a light load, one commit of the {@link Journal} serves all segments, and this loop waits for it itself while the
 * disk is quick. Otherwise each segment's own file is synced by a disk loop.
 */
public final class AppendLane {
    public static final int NO_JOURNAL = -1;

    private static final Logger LOG = LoggerFactory.getLogger(AppendLane.class);
    private static final int DISK_LOOPS = 6;

    /** A session is not read while one of its segments has this much waiting for the disk, or any beyond the node's share. */
    private static final int MAX_WAITING_BYTES = 16 << 20;

    /** The journal writes each byte twice, so it is left alone above this many bytes a second, and for a larger commit. */
    private static final long MAX_JOURNAL_RATE = 24 << 20;

    private static final int MAX_JOURNAL_COMMIT_BYTES = 256 << 10;
    private static final long HALF_LIFE_NS = 250_000_000;

    /** After a commit that took this long, the next ones are left to disk loops until the disk has been quick for a while. */
    private static final long SLOW_COMMIT_NS = 20_000_000;

    private static final long SLOW_FOR_NS = 2_000_000_000L;

    private static final Failure CLOSED = new Failure(Failure.Code.NOT_FOUND, "the segment takes no more appends");

    private final Cluster cluster;
    private final LocalCopies localCopies;
    private final Use use;
    private final MemoryShare memory;
    private final DiskLoops disks;
    private final Timer syncTime;
    private final BackgroundBudget.Signal delays;
    private final OncePerTurn commit;
    private final Long2ObjectLinkedOpenHashMap<Appender> appenders = new Long2ObjectLinkedOpenHashMap<>();
    private final List<Appender> due = new ArrayList<>();
    private final @Nullable GroupCommit group;
    /** The bytes that have arrived, halved every {@link #HALF_LIFE_NS}. */
    private long recentBytes;

    private long halvedNs;

    /** @param journalLane the number of its journal, or {@link #NO_JOURNAL} */
    public AppendLane(Host host, Cluster cluster, LocalCopies localCopies, Use use, String name, int journalLane) {
        this.cluster = cluster;
        this.localCopies = localCopies;
        this.use = use;
        this.memory = host.memory().share(MemoryUse.APPENDS);
        this.disks = new DiskLoops(host, cluster.loop(), name + "-disk", DISK_LOOPS);
        this.syncTime = host.metrics().timer("weft.store.sync", "use", use == Use.BATCHES ? "batches" : "system");
        this.delays = host.background().signal();
        this.commit = new OncePerTurn(cluster.loop(), this::commit);
        this.group = journalLane == NO_JOURNAL
                ? null
                : new GroupCommit(new Journal(host, cluster, localCopies, disks, journalLane));
        this.halvedNs = cluster.loop().nowNs();
        cluster.onChange(() -> endWhere(appender -> Spares.isOver(cluster.view(), appender.segment)));
    }

    public Routes routes() {
        return new Routes()
                .onFrame(FrameType.APPEND, this::onAppend)
                .onRequest(StoreMessages.AskRoom.class, this::onAskRoom)
                .onClose((session, cause) -> endWhere(appender -> appender.session == session));
    }

    public static Failure failure(IOException cause) {
        return cause instanceof FreeFiles.FullException
                ? new Failure(Failure.Code.FULL, String.valueOf(cause.getMessage()))
                : new Failure(Failure.Code.UNAVAILABLE, "the disk failed: " + cause.getMessage());
    }

    private void onAppend(Session session, ByteBuf body) {
        MalformedException.require(body.readableBytes() > StoreMessages.APPEND_HEADER_BYTES, "truncated APPEND frame");
        long segment = body.readLong();
        long incarnation = body.readLong();
        int offset = body.readInt();
        MalformedException.require(
                segment > 0 && offset >= 0 && offset + body.readableBytes() > 0, "APPEND out of range");
        if (incarnation != cluster.self().incarnation()) {
            Failure fenced = new Failure(Failure.Code.FENCED, "the segment is for another incarnation of the replica");
            session.tell(new StoreMessages.AppendRefused(segment, fenced));
            return;
        }
        Appender appender = appenders.get(segment);
        if (appender == null && offset == 0 && !Spares.isOver(cluster.view(), segment)) {
            appender = new Appender(segment, session);
            appenders.put(segment, appender);
        }
        if (appender == null || appender.session != session || offset != appender.received) {
            session.tell(new StoreMessages.AppendRefused(segment, CLOSED));
        } else {
            appender.add(body);
        }
    }

    private void commit() {
        if (group == null || !isLight() || !group.start()) {
            due.forEach(disks::submit);
            due.clear();
        }
    }

    private void countRecent(int bytes) {
        long halvings = (cluster.loop().nowNs() - halvedNs) / HALF_LIFE_NS;
        halvedNs += halvings * HALF_LIFE_NS;
        recentBytes = (recentBytes >> Math.min(halvings, Long.SIZE - 1)) + bytes;
    }

    /** At a steady rate, the recent bytes rise to those of two half-lives. */
    private boolean isLight() {
        return recentBytes < MAX_JOURNAL_RATE * 2 * HALF_LIFE_NS / 1_000_000_000L;
    }

    /** A disk that has failed or hangs counts as having room only once it has synced a write again. */
    private void onAskRoom(StoreMessages.AskRoom request, Reply<Done> reply) {
        String obstacle = localCopies.probe().obstacle();
        if (obstacle != null) {
            reply.fail(failure(new IOException(obstacle)));
            return;
        }
        disks.submit(
                () -> {
                    localCopies.requireRoom(use);
                    return new Done();
                },
                reply::send,
                cause -> reply.fail(failure(cause)));
    }

    /** Readers go to a segment's first replica while it keeps up, so only that one spends memory on batches. */
    private boolean isReadHere(long segment) {
        SegmentInfo info = cluster.view().unclosedSegments().get(segment);
        return use != Use.BATCHES
                || info == null
                || info.replicas().get(0).node() == cluster.self().id();
    }

    private void endWhere(Predicate<Appender> over) {
        for (Appender appender : appenders.values().stream().filter(over).toList()) {
            appender.end(CLOSED);
        }
    }

    /** One commit of the journal, for all the segments that are due. */
    private final class GroupCommit implements DiskLoops.Job {
        private final Journal journal;
        private final List<Appender> members = new ArrayList<>();
        private long startedNs;
        private long slowUntilNs = cluster.loop().nowNs();

        GroupCommit(Journal journal) {
            this.journal = journal;
        }

        /** Returns whether it will see to all that is due, now or after the commit that is under way. */
        boolean start() {
            if (!members.isEmpty()) {
                return true;
            }
            long bytes = 0;
            int entryBytes = 0;
            for (int i = due.size() - 1; i >= 0; i--) {
                Appender appender = due.get(i);
                // A replay finds a file by its header, which the first sync of the file itself makes durable.
                if (appender.writingEnd == 0 || appender.ended) {
                    disks.submit(due.remove(i));
                } else {
                    bytes += appender.received - appender.writingEnd;
                    entryBytes += appender.copy.entryBytes();
                }
            }
            if (due.isEmpty() || bytes > MAX_JOURNAL_COMMIT_BYTES || !journal.begin(entryBytes, (int) bytes)) {
                return false;
            }
            members.addAll(due);
            due.clear();
            members.forEach(Appender::onStart);
            startedNs = cluster.loop().nowNs();
            if (startedNs - slowUntilNs >= 0) {
                DiskLoops.runHere(this);
            } else {
                disks.submit(this);
            }
            return true;
        }

        @Override
        public void run() throws IOException {
            for (Appender member : members) {
                member.copy.addTo(journal, member.writing, member.writingEnd);
            }
            journal.commit();
            for (Appender member : members) {
                member.copy.onCommitted(member.writing, member.writingEnd);
            }
        }

        @Override
        public void onDone(@Nullable IOException failure) {
            long nowNs = cluster.loop().nowNs();
            slowUntilNs = nowNs - startedNs > SLOW_COMMIT_NS ? nowNs + SLOW_FOR_NS : slowUntilNs;
            if (failure == null) {
                syncTime.record(nowNs - startedNs, TimeUnit.NANOSECONDS);
            }
            journal.end(failure != null);
            members.forEach(member -> member.answer(failure));
            members.clear();
            if (!due.isEmpty()) {
                commit.request();
            }
        }
    }

    /** One open segment. While it is being written, the loop that does so owns {@code writing} and {@code copy}. */
    private final class Appender implements DiskLoops.Job {
        private final long segment;
        private final Session session;
        private final CopyWriter copy;
        private List<ByteBuf> waiting = new ArrayList<>();
        private List<ByteBuf> writing = new ArrayList<>();
        private int received;
        private int writingEnd;
        private int writingBytes;
        private long startedNs;
        private boolean submitted;
        private boolean paused;
        private boolean ended;

        Appender(long segment, Session session) {
            this.segment = segment;
            this.session = session;
            this.copy = new CopyWriter(localCopies, segment, use, isReadHere(segment));
        }

        void add(ByteBuf records) {
            waiting.add(records.retainedSlice());
            countRecent(records.readableBytes());
            received += records.readableBytes();
            boolean fits = memory.take(records.readableBytes()) || use != Use.BATCHES;
            if (!fits) {
                memory.noteShortage();
            }
            if (!paused && (!fits || received - writingEnd > MAX_WAITING_BYTES)) {
                setPaused(true);
            }
            submit();
        }

        void end(Failure cause) {
            ended = true;
            appenders.remove(segment);
            release(waiting);
            memory.giveBack(received - writingEnd);
            if (paused) {
                setPaused(false);
            }
            session.tell(new StoreMessages.AppendRefused(segment, cause));
            if (!submitted) {
                close();
            }
        }

        @Override
        public void onStart() {
            List<ByteBuf> taken = waiting;
            waiting = writing;
            writing = taken;
            writingBytes = ended ? 0 : received - writingEnd;
            writingEnd = received;
            startedNs = cluster.loop().nowNs();
            if (paused) {
                setPaused(false);
            }
        }

        @Override
        public void run() throws IOException {
            if (!writing.isEmpty()) {
                copy.appendAndSync(writing, writingEnd);
            }
        }

        @Override
        public void onDone(@Nullable IOException failure) {
            if (failure == null) {
                syncTime.record(cluster.loop().nowNs() - startedNs, TimeUnit.NANOSECONDS);
            }
            answer(failure);
        }

        void answer(@Nullable IOException failure) {
            submitted = false;
            localCopies.probe().writes().onEnd();
            release(writing);
            memory.giveBack(writingBytes);
            if (ended) {
                close();
            } else if (failure != null) {
                LOG.warn("Refusing appends to segment {}: {}", segment, failure.getMessage());
                if (!(failure instanceof FreeFiles.FullException)) {
                    localCopies.probe().doubt();
                }
                end(failure(failure));
            } else {
                long nowNs = cluster.loop().nowNs();
                if (use == Use.BATCHES) {
                    copy.onBatches(nowNs);
                    delays.onDelay(nowNs - startedNs, writingBytes, nowNs);
                }
                Connection connection = session.connection();
                ByteBuf frame = connection.frame(FrameType.SYNCED, StoreMessages.SYNCED_BYTES);
                connection.send(frame.writeLong(segment).writeInt(writingEnd));
                if (!waiting.isEmpty()) {
                    submit();
                }
            }
        }

        private void submit() {
            if (!submitted) {
                submitted = true;
                localCopies.probe().writes().onBegin();
                due.add(this);
                commit.request();
            }
        }

        private void setPaused(boolean pause) {
            paused = pause;
            session.connection().setReading(!pause);
        }

        private void close() {
            disks.submit(
                    () -> {
                        copy.close();
                        return new Done();
                    },
                    done -> {},
                    e -> LOG.warn("Cannot close the file of segment {}: {}", segment, e.getMessage()));
        }

        private static void release(List<ByteBuf> buffers) {
            for (int i = 0; i < buffers.size(); i++) {
                buffers.get(i).release();
            }
            buffers.clear();
        }
    }
}
