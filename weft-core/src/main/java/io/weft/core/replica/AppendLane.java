package io.weft.core.replica;

import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Stage;
import io.weft.core.host.Host;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.core.writer.Spares;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One loop of a replica's {@code STORE} service: it takes appends, and says so once they are synced.
 *
 * <p>A segment is taken from offset 0, without gaps, through one session, and under the incarnation that it was
 * registered with. So no offset is written twice. After any failure the segment takes nothing more, and nothing that was not
 * durable by then is acknowledged.
 */
public final class AppendLane {
    private static final Logger LOG = LoggerFactory.getLogger(AppendLane.class);

    /** A session is not read while one of its segments has this much waiting for the disk, or any beyond the node's share. */
    private static final int MAX_WAITING_BYTES = 16 << 20;

    private static final Failure CLOSED = new Failure(Failure.Code.NOT_FOUND, "the segment takes no more appends");

    private final Cluster cluster;
    private final DiskSet store;
    private final Use use;
    private final MemoryShare memory;
    private final DiskLoops disks;
    private final Timer syncTime;
    private final BackgroundBudget background;
    private final SegmentStore.Lane lane;
    private final Long2ObjectLinkedOpenHashMap<Appender> appenders = new Long2ObjectLinkedOpenHashMap<>();

    public AppendLane(Host host, Cluster cluster, DiskSet store, Use use, String name) {
        this.cluster = cluster;
        this.store = store;
        this.use = use;
        this.memory = host.memory().share(MemoryUse.APPENDS);
        this.disks = new DiskLoops(host, cluster.loop(), name + "-disk", 1);
        this.syncTime = host.metrics().timer("weft.store.sync", "use", use == Use.BATCHES ? "batches" : "system");
        this.background = host.background();
        this.lane = store.lane(cluster.loop(), use);
        cluster.onChange(() -> endWhere(appender -> Spares.isOver(cluster.view(), appender.segment)));
    }

    public Routes routes() {
        return new Routes()
                .onFrame(FrameType.APPEND, this::onAppend)
                .onNotice(StoreMessages.AppendsTook.class, this::onAppendsTook)
                .onRequest(StoreMessages.AskRoom.class, this::onAskRoom)
                .onClose((session, cause) -> endWhere(appender -> appender.session == session));
    }

    /** For other work on the same loop that appends. */
    public SegmentStore.Lane storeLane() {
        return lane;
    }

    public static Failure failure(IOException cause) {
        return cause instanceof SegmentStore.FullException
                ? new Failure(Failure.Code.FULL, String.valueOf(cause.getMessage()))
                : new Failure(Failure.Code.UNAVAILABLE, StoreMessages.DISK_FAILED + cause.getMessage());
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
            try {
                appender = new Appender(segment, session);
            } catch (IOException e) {
                session.tell(new StoreMessages.AppendRefused(segment, failure(e)));
                return;
            }
            appenders.put(segment, appender);
        }
        if (appender == null || appender.session != session || offset != appender.received) {
            session.tell(new StoreMessages.AppendRefused(segment, CLOSED));
        } else {
            appender.add(body);
        }
    }

    private void onAppendsTook(Session session, StoreMessages.AppendsTook report) {
        background.onDelay(Stage.REPLICA, report.meanNs(), 0, cluster.loop().nowNs());
    }

    /** A disk that has failed or hangs counts as having room only once it has synced a write again. */
    private void onAskRoom(StoreMessages.AskRoom request, Reply<Done> reply) {
        String obstacle = store.obstacle();
        if (obstacle != null) {
            reply.fail(failure(new IOException(obstacle)));
            return;
        }
        disks.submit(
                () -> {
                    store.requireRoom(use);
                    return new Done();
                },
                reply::send,
                cause -> reply.fail(failure(cause)));
    }

    private Use useOf(long segment) {
        SegmentInfo info = cluster.view().unclosedSegments().get(segment);
        return use == Use.SYSTEM && info != null && info.kind() == Kind.ARCHIVE ? Use.REPAIR : use;
    }

    private void endWhere(Predicate<Appender> over) {
        for (Appender appender : appenders.values().stream().filter(over).toList()) {
            appender.end(CLOSED);
        }
    }

    /** One open segment. */
    private final class Appender implements SegmentStore.Listener {
        private final long segment;
        private final Session session;
        private final SegmentStore.Appender copy;
        private int received;
        private int durable;
        private boolean paused;

        Appender(long segment, Session session) throws IOException {
            this.segment = segment;
            this.session = session;
            this.copy = lane.begin(segment, useOf(segment), this);
        }

        void add(ByteBuf records) {
            received += records.readableBytes();
            boolean fits = memory.take(records.readableBytes()) || use != Use.BATCHES;
            if (!fits) {
                memory.noteShortage();
            }
            copy.append(records.retainedSlice());
            if (!fits || received - durable > MAX_WAITING_BYTES) {
                setPaused(true);
            }
        }

        void end(Failure cause) {
            copy.close();
            appenders.remove(segment);
            memory.giveBack(received - durable);
            setPaused(false);
            session.tell(new StoreMessages.AppendRefused(segment, cause));
        }

        @Override
        public void onDurable(int end, long writeNs) {
            syncTime.record(writeNs, TimeUnit.NANOSECONDS);
            if (use == Use.BATCHES) {
                background.onDelay(
                        Stage.DISK, writeNs, end - durable, cluster.loop().nowNs());
            }
            memory.giveBack(end - durable);
            durable = end;
            Connection connection = session.connection();
            ByteBuf frame = connection.frame(FrameType.SYNCED, StoreMessages.SYNCED_BYTES);
            connection.send(frame.writeLong(segment).writeInt(end));
            boolean fits = memory.usedBytes() <= memory.limitBytes() && received - durable <= MAX_WAITING_BYTES;
            if (fits || durable == received) {
                setPaused(false);
            }
        }

        @Override
        public void onFailure(IOException cause) {
            LOG.warn("Refusing appends to segment {}: {}", segment, cause.getMessage());
            end(store.hasBetterDiskThan(segment) ? CLOSED : failure(cause));
        }

        private void setPaused(boolean pause) {
            if (paused != pause) {
                paused = pause;
                session.connection().setReading(!pause);
            }
        }
    }
}
