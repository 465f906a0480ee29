package io.weft.core.broker;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.shard.Descriptors;
import io.weft.core.shard.ShardOutcomes;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Tags;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Pacer;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A lane's connection to one generation of one shard, or of all the gathered ones. Every stored descriptor of the shard's buckets has been sent on
 * the current connection, or is waiting for the retry timer: a new connection is sent all of them again.
 */
final class ShardLink implements Receiver {
    private static final long MS = 1_000_000L;
    private static final long STALLED_NS = 100 * MS;
    private static final long SILENT_NS = 2_000 * MS;
    /** The slots of this many answers are read ahead of their use, so that their cache misses overlap. */
    private static final int RUN_BYTES = 64 * ShardOutcomes.BYTES;

    /** Gets what the shard says about a descriptor that is still in the ring or parked. */
    interface Listener {
        void onAnswer(Slot slot, byte code, long value);
    }

    private final Cluster cluster;
    private final Loop loop;
    private final Ring ring;
    private final Listener listener;
    private final @Nullable Endpoint endpoint;
    private final OncePerTurn flush;
    private final Pacer pacer;
    private final IntSupplier peers;
    private final LongArrayList deferred = new LongArrayList();
    private @Nullable Connection connection;
    private @Nullable ByteBuf frame;
    private int lastFrameBytes;
    private Loop.@Nullable Timer retry;
    private final Backoff backoff = new Backoff(MS, 16 * MS);
    /** Answers on their way are lost with their connection, so each that brings none gives the next twice as long. */
    private final Backoff patience = new Backoff(SILENT_NS, 4 * SILENT_NS);

    private boolean reconnecting;
    private int inRing;
    private int aside;
    private boolean answered;
    private long waitingSinceNs = Long.MAX_VALUE;
    private long connectedNs = Long.MIN_VALUE;
    private long tickedNs;
    private long silentNs;
    private boolean stalled;
    /** Keeps the compiler from dropping the reads ahead. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** With no endpoint, it only keeps count of descriptors until their buckets have an owner. */
    ShardLink(Cluster cluster, Ring ring, Listener listener, @Nullable Endpoint endpoint, IntSupplier peers) {
        this.peers = peers;
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.ring = ring;
        this.listener = listener;
        this.endpoint = endpoint;
        this.flush = new OncePerTurn(loop, this::flushIfDue);
        this.pacer = new Pacer(loop, flush::request);
    }

    /** How many descriptors it has yet to answer. */
    int unanswered() {
        return inRing + aside;
    }

    int inRing() {
        return inRing;
    }

    /** Counts a slot in, with 1, or out, with -1. */
    void count(Slot slot, int sign) {
        inRing += slot.state == Slot.State.ORDERING ? sign : 0;
        aside += slot.state == Slot.State.ASIDE ? sign : 0;
    }

    /** Whether the shard has been sent descriptors and has not answered any for a while. */
    boolean isStalled() {
        return stalled;
    }

    void send(Slot slot) {
        if (endpoint == null || reconnecting) {
            return;
        }
        if (connection == null) {
            connection = loop.connect(endpoint, this);
        }
        if (frame == null) {
            frame = connection.frame(
                    FrameType.DESCRIPTORS, Math.max(lastFrameBytes, Descriptors.BYTES + DigestHeader.BYTES));
            pacer.setPeers(peers.getAsInt());
            pacer.onWork(unanswered() > 1);
            flush.request();
        }
        Descriptors.write(
                frame,
                slot.kind,
                slot.token,
                slot.publisher,
                slot.sequence,
                Tags.messagesWord(slot.messages, slot.tag),
                slot.confirmed,
                slot.principal,
                slot.segment,
                slot.offset,
                Tags.lengthWord(slot.length, slot.tag));
        if (slot.digest.isKnown()) {
            Descriptors.addDigest(frame, slot.digest);
        }
        if (slot.key != null) {
            slot.key.addTo(frame);
        }
        if (frame.readableBytes() >= Connection.MAX_FRAME_BYTES / 32) {
            flush();
        }
    }

    /** Notices a stall, and replaces a connection that has long been silent, since it may be dead without saying so. */
    void onTick(long nowNs) {
        if (answered) {
            patience.reset();
        }
        if (answered || unanswered() == 0) {
            answered = false;
            waitingSinceNs = Long.MAX_VALUE;
        } else if (waitingSinceNs == Long.MAX_VALUE) {
            waitingSinceNs = nowNs;
        }
        stalled = waitingSinceNs <= nowNs - STALLED_NS;
        if (stalled && endpoint != null) {
            cluster.onStalled(endpoint.address());
        }
        // A lane that is held up itself is likely among others that are, and a new connection would only lose their
        // late answers.
        silentNs = Math.max(waitingSinceNs, connectedNs) > tickedNs
                ? 0
                : silentNs + Math.min(nowNs - tickedNs, STALLED_NS);
        tickedNs = nowNs;
        if (stalled && connection != null && silentNs >= patience.peekNs()) {
            patience.nextNs();
            reconnectLater();
        }
    }

    void close() {
        flush();
        if (connection != null) {
            connection.close();
            connection = null;
        }
        if (retry != null) {
            retry.cancel();
            retry = null;
        }
        deferred.clear();
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        MalformedException.require(
                type == FrameType.ANSWERS && body.readableBytes() % ShardOutcomes.BYTES == 0, "bad answers");
        for (int at = body.readerIndex(); at < body.writerIndex(); at += RUN_BYTES) {
            onAnswers(body, at, Math.min(at + RUN_BYTES, body.writerIndex()));
        }
    }

    private void onAnswers(ByteBuf body, int from, int to) {
        for (int at = from; at < to; at += ShardOutcomes.BYTES) {
            sink += ring.touch(ShardOutcomes.token(body, at));
        }
        for (int at = from; at < to; at += ShardOutcomes.BYTES) {
            Slot slot = ring.find(ShardOutcomes.token(body, at));
            byte code = ShardOutcomes.code(body, at);
            if (code == ShardOutcomes.GRANTED) {
                cluster.onGranted(ShardOutcomes.sequence(body, at), ShardOutcomes.value(body, at));
                continue;
            } else if (slot == null) {
                continue;
            }
            if (slot.publisher != ShardOutcomes.publisher(body, at)
                    || slot.sequence != ShardOutcomes.sequence(body, at)) {
                throw new IllegalStateException("a shard's answer is not for the batch in its ring slot");
            }
            if (code == ShardOutcomes.NOT_NOW) {
                if (slot.key != null && ShardOutcomes.value(body, at) == ShardOutcomes.NOT_TAKEN) {
                    slot.key.onNotTaken();
                }
                deferred.add(slot.token);
                retryLater();
            } else {
                answered = true;
                backoff.reset();
                boolean isOtherCopy = slot.isRelayed() && ShardOutcomes.wasOrderedBefore(body, at);
                listener.onAnswer(
                        slot, isOtherCopy ? BrokerOutcomes.ORDERED_BEFORE : code, ShardOutcomes.value(body, at));
            }
        }
    }

    @Override
    public void onClose(Failure cause) {
        reconnectLater();
    }

    private void reconnectLater() {
        close();
        reconnecting = true;
        retryLater();
    }

    private void retryLater() {
        if (retry == null) {
            retry = loop.schedule(backoff.nextNs(), this::retry);
        }
    }

    private void retry() {
        retry = null;
        if (reconnecting) {
            reconnecting = false;
            connectedNs = loop.nowNs();
            for (Slot slot : ring.inUse()) {
                if (slot.shard() == this && slot.state != Slot.State.WRITING) {
                    send(slot);
                }
            }
        }
        for (int i = 0; i < deferred.size(); i++) {
            Slot slot = ring.find(deferred.getLong(i));
            if (slot != null) {
                send(slot);
            }
        }
        deferred.clear();
    }

    /** A shard hears from every broker, so each sends it less often in a larger cluster. */
    private void flushIfDue() {
        if (frame != null && pacer.tryStart()) {
            flush();
        }
    }

    private void flush() {
        if (frame != null && connection != null) {
            lastFrameBytes = frame.readableBytes();
            connection.send(frame);
            frame = null;
        }
    }
}
