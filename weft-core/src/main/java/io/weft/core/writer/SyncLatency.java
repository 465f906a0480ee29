package io.weft.core.writer;

import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.PeerHealth.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns one signal, the time from an append to its sync, into a writer's {@link DelayEstimator} and its replicas' health. */
public final class SyncLatency {
    /** With nowhere else to go, a new connection may still get through where the old one hangs. */
    private static final long HUNG_NS = 100 * PeerHealth.TOLERANCE_NS;

    /** A replica that has owed a sync for this long is probed, and replicas are judged at least this often. */
    private static final long PROBE_AFTER_NS = DelayEstimator.silentNs(0);

    /** Large appends are not very late until a thin link could have carried them. A copy would only share that link. */
    private static final long THIN_LINK_NS_PER_BYTE = 1_000;

    private static final int SATURATED_HANDICAP = 4;
    /** A longer ping is taken for the link's own after about so many of the owner's ticks. */
    private static final int CALM_TICKS = 4096;

    private final DelayEstimator patience = new DelayEstimator(5 * PROBE_AFTER_NS);
    private final DelayEstimator probes = new DelayEstimator(0);
    private final List<OpenSegment> segments;
    private final Peers peers;
    private final boolean batches;
    private final Congestion congestion = new Congestion();
    /** The peers that were late when last judged. Their segments may have been given up since. */
    private final List<Peer> late = new ArrayList<>();

    /** The quickest replica is usually the local one, so this is a disk's time alone. */
    private long quickestNs;

    private boolean spreading;
    private boolean saturated;
    /** A ping that meets no queue. Otherwise a lane whose uploads fill its own link would take that for distance, and starve the others' copies. */
    private long calmPingNs = Long.MAX_VALUE;

    SyncLatency(List<OpenSegment> segments, Peers peers, boolean batches) {
        this.batches = batches;
        this.segments = segments;
        this.peers = peers;
    }

    /**
     * Says whether the owner has long had more work waiting than it can take, and other writers presumably too.
     * Among many brokers the copy sets even out the load, so saturation changes nothing there. The rush with which an overload begins makes
     * any replica look slow, so those that are avoided get another trial.
     */
    public void setSaturated(boolean ownerIsSaturated) {
        long pingNs = probes.usualNs();
        if (pingNs > 0) {
            calmPingNs = pingNs < calmPingNs ? pingNs : calmPingNs + (pingNs - calmPingNs) / CALM_TICKS;
        }
        boolean was = saturated;
        saturated = ownerIsSaturated && (peers.areFew() || spreading);
        if (saturated && !was) {
            peers.pardonAll();
        }
    }

    /** Returns whether the writer should use several copy sets. */
    boolean spreads(long nowNs) {
        boolean was = spreading;
        spreading = congestion.lasts(nowNs) && peers.canSpread();
        if (spreading && !was) {
            peers.pardonAll();
        }
        peers.setPressed(spreading || saturated);
        return spreading;
    }

    /** Whether its appends have lately been queueing on the links. */
    boolean isCongested(long nowNs) {
        return congestion.lasts(nowNs);
    }

    boolean isSaturated() {
        return saturated;
    }

    /**
     * While links queue: how much more the broker sends than it receives, from a half to two. Otherwise 1. It sends what it takes from
     * publishers to the other replicas and to a reader, and receives all that it stores.
     */
    public double linkSkew(double publishedShare) {
        return spreading ? Math.max(0.5, Math.min(2, peers.copies() * publishedShare)) : 1;
    }

    /**
     * What an append takes now, leaving out the queues of links: a ping, and a sync on the quickest replica. A record also waits for the sync
     * that is under way, on average for half of it.
     */
    public long unqueuedNs() {
        long pingNs = spreading ? Math.min(probes.usualNs(), peers.group.unqueuedNs()) : probes.usualNs();
        return quickestNs * 3 / 2 + (saturated || spreading ? Math.min(calmPingNs, pingNs) : pingNs);
    }

    /** The same, but no ping makes it longer than appends really take. Pings are sent only while syncs are late, and the last may be old. */
    long leastNs() {
        return Math.min(unqueuedNs(), Math.max(quickestNs * 3 / 2, patience.usualNs()));
    }

    void onSynced(OpenSegment segment, int replica, int end, boolean detour, long nowNs) {
        long tookNs = nowNs - segment.timedSinceNs();
        int copies = segment.peers.length;
        segment.peers[replica].heardNs = nowNs;
        int unansweredBytes = segment.unansweredBytes();
        int answers = segment.onSynced(replica, end);
        peers.window.onStored(unansweredBytes - segment.unansweredBytes(), patience.usualNs(), nowNs);
        if (answers > 0 && !peers.isLocal(segment.peers[replica])) {
            segment.peers[replica].health.onAnswer(tookNs, nowNs);
            if (batches) {
                segment.peers[replica].report(tookNs, nowNs);
            }
        }
        if (answers == 1) {
            quickestNs += (withoutOwnQueue(segment, tookNs) - quickestNs) / 2;
        }
        if (answers == Math.max(1, copies - 1)) {
            patience.onUsual(tookNs);
            // One copy alone is no rival, since it may be the local one.
            segment.othersNs = answers > 1 ? tookNs : 0;
        }
        if (answers < copies) {
            return;
        }
        congestion.onAppend(tookNs, tookNs - quickestNs > peers.group.queuedNs(), nowNs);
        long toleranceNs = toleranceNs(patience.lateNs(nowNs));
        for (int i = 0; i < copies; i++) {
            long rivalNs = i == replica ? least(least(tookNs, segment.othersNs), segment.detourNs) : tookNs;
            if (segment.peers[i].health.addDebt(tookNs, handicapped(rivalNs), toleranceNs)) {
                avoid(segment.peers[i], false, nowNs);
            }
        }
        if (detour) {
            patience.onUnavoidable(tookNs, nowNs);
        }
        for (int i = 0; i < segments.size(); i++) {
            OpenSegment other = segments.get(i);
            if (other != segment && segment.timedSinceNs() - other.timedSinceNs() > 0) {
                other.detourSinceNs = other.detourNs == 0 ? segment.timedSinceNs() : other.detourSinceNs;
                other.detourNs = least(tookNs, other.detourNs);
            }
        }
        segment.timeLatest();
    }

    /** A broker that avoids its own disk sends every copy over its link, and must not take the queue there for a slow sync. */
    private long withoutOwnQueue(OpenSegment segment, long tookNs) {
        boolean isAllRemote = spreading && Arrays.stream(segment.peers).noneMatch(peers::isLocal);
        return isAllRemote ? Math.min(tookNs, peers.group.unqueuedNs()) : tookNs;
    }

    /** Brings the health of all replicas in use up to date, and returns one that must be left, if there is one. */
    @Nullable
    Peer judge(long nowNs) {
        long lateNs = patience.lateNs(nowNs);
        for (int i = late.size() - 1; i >= 0; i--) {
            if (judge(late.get(i), lateNs, nowNs) == 0) {
                late.remove(i);
            }
        }
        for (int i = 0; i < segments.size(); i++) {
            for (Peer peer : segments.get(i).peers) {
                long waitNs = judge(peer, lateNs, nowNs);
                if (peer.is(State.LATE) && !late.contains(peer)) {
                    late.add(peer);
                }
                if (peer.isUsable()
                        ? peer.stillNs(waitNs, nowNs) > HUNG_NS
                        : segments.get(i).writable || isOverdue(peer, waitNs, nowNs)) {
                    return peer;
                }
            }
        }
        return null;
    }

    /** Whether a peer cannot be left to finish what it was sent. */
    boolean isOverdue(Peer peer, long nowNs) {
        return isOverdue(peer, judge(peer, patience.lateNs(nowNs), nowNs), nowNs);
    }

    private boolean isOverdue(Peer peer, long waitNs, long nowNs) {
        return peer.silent || waitNs > DelayEstimator.overdueNs(patience.lateNs(nowNs));
    }

    /** How soon to judge again, or 0 if no append is under way. */
    long nextCheckNs(long nowNs) {
        long lateNs = patience.lateNs(nowNs);
        long nextNs = Long.MAX_VALUE;
        for (int i = 0; i < segments.size(); i++) {
            OpenSegment segment = segments.get(i);
            if (segment.answers() < segment.peers.length) {
                long leftNs = lateNs - (nowNs - segment.timedSinceNs());
                nextNs = Math.min(nextNs, Math.min(PROBE_AFTER_NS, leftNs >= 0 ? leftNs + 1 : lateNs));
            }
        }
        return nextNs == Long.MAX_VALUE ? 0 : nextNs;
    }

    /** Whether a chunk has waited so long since it was last sent that it may be hedged again. That doubles each time. */
    boolean isOverdue(AppendChunk chunk, long nowNs) {
        boolean silent = chunk.segment != null && chunk.segment.hasSilentReplica();
        long overdueNs = silent ? DelayEstimator.silentNs(0) : DelayEstimator.overdueNs(patience.lateNs(nowNs));
        return nowNs - chunk.sentNs > Backoff.pauseNs(overdueNs, HUNG_NS, Math.max(0, chunk.hedges - 1));
    }

    /** Whether a chunk that is overdue is hedged with no budget left: its replica is frozen, outrun, or very late. */
    boolean isStalled(AppendChunk chunk, int heldBytes, long nowNs) {
        long waitedNs = nowNs - chunk.sentNs - heldBytes * THIN_LINK_NS_PER_BYTE;
        OpenSegment segment = chunk.segment;
        return segment != null
                && (segment.hasSilentReplica() || (segment.detourNs > 0 && !saturated) || waitedNs > stalledNs(nowNs));
    }

    /** Returns for how long the peer has owed a sync if that makes it late, and otherwise 0. */
    private long judge(Peer peer, long lateNs, long nowNs) {
        long longestNs = 0;
        peer.silent = false;
        for (int i = 0; i < segments.size(); i++) {
            OpenSegment segment = segments.get(i);
            long waitNs = segment.waitNs(peer, nowNs);
            long unansweredNs = waitNs > PROBE_AFTER_NS
                    ? peer.probe.ask(probes, waitNs > Math.min(lateNs, 2 * patience.usualNs()))
                    : 0;
            peer.silent |= unansweredNs > DelayEstimator.silentNs(probes.lateNs(nowNs));
            if (peer.silent || waitNs > (segment.answers() > 0 ? lateNs : DelayEstimator.overdueNs(lateNs))) {
                longestNs = Math.max(longestNs, waitNs);
                if (waitNs > 0
                        && segment.detourNs > 0
                        && peer.health.isOutrun(
                                nowNs - segment.detourSinceNs, handicapped(segment.detourNs), toleranceNs(lateNs))) {
                    // A slow disk also leaves probes unanswered, for a few syncs in a row. That must not cost a rack.
                    avoid(peer, waitNs > stalledNs(nowNs), nowNs);
                }
            }
        }
        if (peer.silent) {
            peers.onSilent(peer, nowNs);
        }
        peer.health.setLate(longestNs > 0 && peer.isUsable());
        return longestNs;
    }

    /** When all links are full, a detour is quicker only for having no backlog of its own, and a move would leave a link idle. */
    private long handicapped(long rivalNs) {
        return saturated || spreading ? SATURATED_HANDICAP * rivalNs : rivalNs;
    }

    private long stalledNs(long nowNs) {
        return 4 * DelayEstimator.overdueNs(patience.lateNs(nowNs));
    }

    /** The noisier the cluster and the more replicas are avoided already, the more it takes. So a writer cannot storm. */
    private long toleranceNs(long lateNs) {
        int steps = peers.avoided() + (saturated && !spreading ? 2 : 0);
        return Backoff.pauseNs(PeerHealth.TOLERANCE_NS + 2 * lateNs, HUNG_NS, 2 * steps);
    }

    private static long least(long tookNs, long otherOrZeroNs) {
        return otherOrZeroNs == 0 ? tookNs : Math.min(tookNs, otherOrZeroNs);
    }

    private void avoid(Peer peer, boolean stalled, long nowNs) {
        List<Replica> others = peers.choose(List.of(peer.replica));
        if (others != null && (stalled || peers.keepsRacks(others))) {
            peer.avoid(nowNs);
        }
    }
}
