package io.weft.core.segment;

import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.cluster.Cluster;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.segment.FreeFiles.Use;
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
 */
final class AppendLane {
    private static final Logger LOG = LoggerFactory.getLogger(AppendLane.class);
    private static final int DISK_LOOPS = 6;
    private static final String TEST_FILE = "write-test";

    /** A session is not read while one of its segments has this much waiting for the disk, or any beyond the node's share. */
    private static final int MAX_WAITING_BYTES = 16 << 20;

    private static final Failure CLOSED = new Failure(Failure.Code.NOT_FOUND, "the segment takes no more appends");

    private final Cluster cluster;
    private final Shelf shelf;
    private final Use use;
    private final MemoryShare memory;
    private final Disk folder;
    private final DiskLoops disks;
    private final Timer syncTime;
    private final OncePerTurn commit;
    private final Long2ObjectLinkedOpenHashMap<Appender> appenders = new Long2ObjectLinkedOpenHashMap<>();
    private final List<Appender> due = new ArrayList<>();
    private boolean hasFailed;

    AppendLane(Host host, Cluster cluster, Shelf shelf, Use use, String name) {
        this.cluster = cluster;
        this.shelf = shelf;
        this.use = use;
        this.memory = host.memory().share(MemoryUse.APPENDS);
        this.folder = host.disk();
        this.disks = new DiskLoops(host, cluster.loop(), name + "-disk", DISK_LOOPS);
        this.syncTime = host.metrics().timer("weft.store.sync", "use", use == Use.BATCHES ? "batches" : "system");
        this.commit = new OncePerTurn(cluster.loop(), () -> {
            due.forEach(disks::submit);
            due.clear();
        });
        cluster.onChange(() -> endWhere(appender -> Spares.isOver(cluster.view(), appender.segment)));
    }

    Routes routes() {
        return new Routes()
                .onFrame(FrameType.APPEND, this::onAppend)
                .onRequest(StoreMessages.AskRoom.class, this::onAskRoom)
                .onClose((session, cause) -> endWhere(appender -> appender.session == session));
    }

    static Failure failure(IOException cause) {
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

    private void onAskRoom(StoreMessages.AskRoom request, Reply<Done> reply) {
        boolean inDoubt = hasFailed;
        disks.submit(
                () -> {
                    shelf.requireRoom(use);
                    if (inDoubt) {
                        tryWriting();
                    }
                    return new Done();
                },
                done -> {
                    hasFailed &= !inDoubt;
                    reply.send(done);
                },
                cause -> reply.fail(failure(cause)));
    }

    /** A disk that has failed counts as having room only once it has synced a write again. */
    private void tryWriting() throws IOException {
        try (Disk.File file = folder.open(TEST_FILE)) {
            file.write(0, Unpooled.wrappedBuffer(new byte[1]));
            file.sync();
        }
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

    /** One open segment. While it is with a disk loop, that loop owns {@code writing}, {@code copy} and {@code file}. */
    private final class Appender implements DiskLoops.Job {
        private final long segment;
        private final Session session;
        private final boolean cached;
        private List<ByteBuf> waiting = new ArrayList<>();
        private List<ByteBuf> writing = new ArrayList<>();
        private @Nullable Copy copy;
        private Disk.@Nullable Appender file;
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
            this.cached = isReadHere(segment);
        }

        void add(ByteBuf records) {
            waiting.add(records.retainedSlice());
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
                unpin();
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
            if (writing.isEmpty()) {
                return;
            }
            Copy target = copy != null ? copy : create();
            shelf.claim(target, writingEnd, use);
            if (file == null) {
                file = shelf.overwrite(target);
                writing.add(0, SegmentFiles.header(segment));
            }
            file.appendAndSync(writing);
            shelf.onSynced(target, writingEnd);
        }

        @Override
        public void onDone(@Nullable IOException failure) {
            submitted = false;
            release(writing);
            memory.giveBack(writingBytes);
            if (ended) {
                unpin();
            } else if (failure != null) {
                LOG.warn("Refusing appends to segment {}: {}", segment, failure.getMessage());
                hasFailed |= !(failure instanceof FreeFiles.FullException);
                end(failure(failure));
            } else {
                syncTime.record(cluster.loop().nowNs() - startedNs, TimeUnit.NANOSECONDS);
                Connection connection = session.connection();
                ByteBuf frame = connection.frame(FrameType.SYNCED, StoreMessages.SYNCED_BYTES);
                connection.send(frame.writeLong(segment).writeInt(writingEnd));
                if (!waiting.isEmpty()) {
                    submit();
                }
            }
        }

        private Copy create() throws IOException {
            Copy created = shelf.create(segment, use, cached);
            copy = created;
            if (!shelf.add(created)) {
                throw new IOException("segment " + segment + " has been written before");
            }
            return created;
        }

        private void submit() {
            if (!submitted) {
                submitted = true;
                due.add(this);
                commit.request();
            }
        }

        private void setPaused(boolean pause) {
            paused = pause;
            session.connection().setReading(!pause);
        }

        private void unpin() {
            try {
                if (file != null) {
                    file.close();
                }
            } catch (IOException e) {
                LOG.warn("Cannot close the file of segment {}: {}", segment, e.getMessage());
            }
            if (copy != null) {
                shelf.unpin(copy);
                copy = null;
            }
        }

        private static void release(List<ByteBuf> buffers) {
            for (int i = 0; i < buffers.size(); i++) {
                buffers.get(i).release();
            }
            buffers.clear();
        }
    }
}
