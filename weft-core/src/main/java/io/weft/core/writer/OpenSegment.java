package io.weft.core.writer;

import io.netty.buffer.ByteBuf;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.StoreMessages;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import java.util.Arrays;

/**
 * A segment that a writer has begun, and how far each replica has synced it.
 *
 * <p>Each replica is written through one session only, so no offset is sent twice. One append at a time is timed.
 */
final class OpenSegment {
    final SegmentInfo info;
    final Peer[] peers;
    final long openedNs;

    int length;
    long lastAppendNs;
    /** Whether it takes more records. */
    boolean writable = true;
    /** How long the timed append took on all replicas but the last, or 0. */
    long othersNs;
    /** The shortest time in which another segment has stored an append sent after the timed one, or 0. */
    long detourNs;
    /** When the first of those was sent. */
    long detourSinceNs;
    /** How far it is behind its share, for the {@link SegmentBalancer}. */
    double dueBytes;

    private final Records checksums = new Records();
    private final Session[] sessions;
    private final int[] synced;
    private int timedEnd;
    private long timedSinceNs;

    OpenSegment(SegmentInfo info, Peer[] peers, Session[] sessions, long nowNs) {
        this.info = info;
        this.peers = peers;
        this.sessions = sessions;
        this.synced = new int[peers.length];
        this.openedNs = nowNs;
        this.lastAppendNs = nowNs;
    }

    long id() {
        return info.id();
    }

    void append(AppendChunk chunk, long nowNs) {
        chunk.place(this, length, nowNs);
        length += chunk.length();
        lastAppendNs = nowNs;
        int crc = checksums.crcOfRecords(chunk.bytes, id(), chunk.offset);
        for (int i = 0; i < sessions.length; i++) {
            Connection connection = sessions[i].connection();
            ByteBuf frame = connection.frame(FrameType.APPEND, StoreMessages.APPEND_HEADER_BYTES);
            frame.writeLong(id()).writeLong(peers[i].replica.incarnation()).writeInt(chunk.offset);
            connection.send(frame, chunk.bytes.retainedSlice(), crc);
        }
        timeLatest();
    }

    /** Returns how many replicas have the timed append if this one has just joined them, and otherwise 0. */
    int onSynced(int replica, int end) {
        MalformedException.require(end >= synced[replica] && end <= length, "synced bytes that were not sent");
        boolean joins = synced[replica] < timedEnd && end >= timedEnd;
        synced[replica] = end;
        return joins ? answers() : 0;
    }

    /** The offset below which every replica has synced. */
    int confirmed() {
        int least = length;
        for (int end : synced) {
            least = Math.min(least, end);
        }
        return least;
    }

    /** What no two replicas have synced. One may be the local one, so these bytes may not have left the node. */
    int unansweredBytes() {
        int most = 0;
        int second = 0;
        for (int end : synced) {
            second = Math.max(second, Math.min(most, end));
            most = Math.max(most, end);
        }
        return length - second;
    }

    /** When the timed append was sent. */
    long timedSinceNs() {
        return timedSinceNs;
    }

    /** How many replicas have synced the timed append. */
    int answers() {
        int answers = 0;
        for (int end : synced) {
            answers += end >= timedEnd ? 1 : 0;
        }
        return answers;
    }

    /** For how long a peer has owed this segment an answer. */
    long waitNs(Peer peer, long nowNs) {
        int replica = indexOf(peer);
        return replica >= 0 && synced[replica] < timedEnd ? nowNs - timedSinceNs : 0;
    }

    /** The weights of its replicas are slow to change. Its present delay counts too, which damps them. All writers see it late, so its square would make them swing. */
    double weight(long nowNs) {
        long delayNs = answers() < peers.length ? nowNs - timedSinceNs : 0;
        double weight = 1;
        for (Peer peer : peers) {
            delayNs = Math.max(delayNs, peer.health.delayNs());
            weight *= peer.health.weight();
        }
        return weight / (delayNs + DelayEstimator.MARGIN_NS / 2.0);
    }

    boolean hasLateReplica() {
        for (Peer peer : peers) {
            if (peer.is(PeerHealth.State.LATE)) {
                return true;
            }
        }
        return false;
    }

    boolean hasSilentReplica() {
        return Arrays.stream(peers).anyMatch(peer -> peer.silent);
    }

    boolean has(Peer peer) {
        return indexOf(peer) >= 0;
    }

    /** The replica that is written through a session, or -1. */
    int indexOf(Session session) {
        return indexOf(sessions, session);
    }

    private int indexOf(Peer peer) {
        return indexOf(peers, peer);
    }

    private static <T> int indexOf(T[] all, T one) {
        for (int i = 0; i < all.length; i++) {
            if (all[i] == one) {
                return i;
            }
        }
        return -1;
    }

    /** Times the latest append, if the last one timed is done. */
    void timeLatest() {
        if (answers() == synced.length) {
            othersNs = 0;
            detourNs = 0;
            timedEnd = length;
            timedSinceNs = lastAppendNs;
        }
    }
}
