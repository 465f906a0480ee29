package io.weft.core.shard;

import io.weft.core.context.Cluster;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SliceBody;
import io.weft.core.root.ShardRenewal;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Tree;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets a grant for each sealed slice, and reports them in order.
 *
 * <p>A small slice rides in its proposal, and a large one is stored first. So are all while they are too many for the leader's link.
 * Proposals go to the root's leader in order,
 * at most {@link Propose#MAX_IN_FLIGHT} beyond the last grant. After any failure or change of leader they start again
 * from the lowest slice without a grant, which is safe because the root gives a repeat the same grant. It never gives
 * up, even when it is told that it is fenced: only the view ends a generation.
 */
final class Proposer {
    /** For all spread shards together. The leader sends each inline byte eight times, so this is a twentieth of 10 Gbit/s. */
    private static final double INLINE_BYTES_PER_NS = 0.008;

    /** Where the tree has full branches, each of their parents sends an inline byte 16 times. */
    private static final int LARGE_CLUSTER_PART = 4;

    /** What the commits of all shards together may put into the root's log because they found no room to be stored. */
    private static final int RESERVE_BYTES = 1 << 20;

    private static final long BURST_NS = 500_000_000;

    private final SequencerContext context;
    private final Cluster cluster;
    private final ShardInfo shard;
    private final BiConsumer<SealedSlice, Propose.Grant> onGranted;
    private final int mostCreditBytes;
    private final List<Pending> pending = new ArrayList<>();

    private @Nullable SegmentWriter writer;
    private @Nullable Endpoint leader;
    private @Nullable Session session;
    /** How many of the pending slices have been proposed in this round. */
    private int proposed;
    /** Rises each time that proposing starts again, so that the other failures of the round before are ignored. */
    private int round;

    /**
     * What small slices have left of the inline limit, for a large one to use. The slice after a stall is large, and storing
     * it could mean a second wait for the very node that caused the stall.
     */
    private int creditBytes;

    /** When the slices so far would have passed at this shard's part of the inline rate. */
    private long paidUntilNs;

    /** What is left of this shard's part of {@link #RESERVE_BYTES}. It is whole again once a slice has been stored. */
    private int reserveBytes;

    private boolean renewing;
    private boolean pausing;
    private final Backoff backoff = new Backoff(Times.FIRST_RETRY_NS, Times.URGENT_RETRY_NS);
    private boolean stopped;

    private static final class Pending {
        final SealedSlice slice;
        final boolean commits;
        /** Null while it is being stored. */
        @Nullable
        SliceBody body;

        Propose.@Nullable Grant grant;

        Pending(SealedSlice slice, boolean commits) {
            this.commits = commits;
            this.slice = slice;
        }
    }

    Proposer(SequencerContext context, ShardInfo shard, BiConsumer<SealedSlice, Propose.Grant> onGranted) {
        this.context = context;
        this.cluster = context.cluster();
        this.shard = shard;
        this.onGranted = onGranted;
        this.leader = cluster.rootLeader();
        // A limit below the default is meant to spare the root.
        this.mostCreditBytes = context.settings().inlineBytes() < 4 << 10 ? 0 : 128 << 10;
        this.creditBytes = mostCreditBytes;
        this.reserveBytes = wholeReserveBytes();
        this.paidUntilNs = cluster.loop().nowNs();
    }

    /** How many slices have not been reported. */
    int waiting() {
        return pending.size();
    }

    /** @param commits whether it has a transaction's run of entries */
    void add(SealedSlice slice, boolean commits) {
        charge(slice.bytes().readableBytes());
        Pending added = new Pending(slice, commits);
        pending.add(added);
        int savedBytes = inlineBytes() - slice.bytes().readableBytes();
        if ((creditBytes + savedBytes >= 0 && !isHeavy()) || (!commits && isOutOfSpace())) {
            creditBytes = Math.max(0, Math.min(mostCreditBytes, creditBytes + savedBytes));
            context.metrics().inlineSlices().increment();
            added.body = new SliceBody.Inline(slice.bytes());
            propose();
        } else {
            context.metrics().storedSlices().increment();
            store(added);
        }
    }

    /** Gathered shards are spread before they can fill the leader's link. */
    private void charge(int bytes) {
        if (context.root() == null) {
            long nowNs = cluster.loop().nowNs();
            double rate = INLINE_BYTES_PER_NS * (shard.endBucket() - shard.firstBucket()) / Buckets.COUNT;
            rate /= cluster.view().members().size() > Tree.FANOUT * Tree.FANOUT ? LARGE_CLUSTER_PART : 1;
            paidUntilNs = nowNs + Math.min(2 * BURST_NS, Math.max(0, paidUntilNs - nowNs) + (long) (bytes / rate));
        }
    }

    /** Whether all slices are stored just now. */
    boolean isHeavy() {
        return paidUntilNs - cluster.loop().nowNs() > BURST_NS;
    }

    /** On the root's loop one slice carries what would otherwise be all those in flight. */
    private int inlineBytes() {
        int slices = context.root() != null && mostCreditBytes > 0 ? Propose.MAX_IN_FLIGHT : 1;
        return slices * context.settings().inlineBytes();
    }

    /**
     * A slice that waited for disk space would hold up those behind it, which close the segments that a trim deletes. Commits can be far
     * larger than the root's log has room for. Those are taken back, and their senders repeat them.
     */
    void inlineIfFull() {
        if (!isOutOfSpace()) {
            return;
        }
        long commitBytes = pending.stream()
                .filter(each -> each.body == null && each.commits)
                .mapToLong(each -> each.slice.bytes().readableBytes())
                .sum();
        if (commitBytes <= reserveBytes) {
            reserveBytes -= (int) commitBytes;
            for (Pending large : pending) {
                large.body = large.body == null ? new SliceBody.Inline(large.slice.bytes()) : large.body;
            }
            propose();
        } else if (!renewing) {
            renewing = true;
            cluster.askRoot(ShardRenewal.of(shard), done -> {}, failure -> renewing = false);
        }
    }

    private boolean isOutOfSpace() {
        return writer != null && writer.isFull();
    }

    private int wholeReserveBytes() {
        return RESERVE_BYTES / Buckets.COUNT * (shard.endBucket() - shard.firstBucket());
    }

    void followLeader() {
        Endpoint current = cluster.rootLeader();
        if (!Objects.equals(current, leader)) {
            leader = current;
            disconnect();
            round++;
            proposed = 0;
            pausing = false;
            propose();
        }
    }

    void stop() {
        stopped = true;
        disconnect();
        if (writer != null) {
            writer.close();
        }
        for (Pending abandoned : pending) {
            abandoned.slice.bytes().release();
            abandoned.slice.answers().sendBack();
            abandoned.slice.waiters().forEach(waiter -> waiter.onDeposed().run());
        }
        pending.clear();
    }

    private void store(Pending large) {
        large.body = null;
        writer().append(large.slice.bytes(), large.slice.number());
    }

    private SegmentWriter writer() {
        if (writer == null) {
            writer = new SegmentWriter(context.host(), cluster, SegmentInfo.Kind.SLICES, shard.id(), this::onStored);
        }
        return writer;
    }

    private void onStored(long number, long segment, int offset, int length) {
        long index = pending.isEmpty() ? -1 : number - pending.get(0).slice.number();
        if (index >= 0 && pending.get((int) index).body == null) {
            reserveBytes = wholeReserveBytes();
            pending.get((int) index).body = new SliceBody.Stored(new RecordRef(segment, offset, length));
            propose();
        }
    }

    private void propose() {
        while (!pausing && leader != null && proposed < Math.min(pending.size(), Propose.MAX_IN_FLIGHT)) {
            Pending next = pending.get(proposed);
            if (next.body == null) {
                return;
            }
            send(leader, next, next.body);
            proposed++;
        }
    }

    private void send(Endpoint to, Pending next, SliceBody body) {
        SealedSlice slice = next.slice;
        Propose proposal = new Propose(
                shard.id(),
                shard.generation(),
                slice.number(),
                slice.messages(),
                body,
                slice.viewVersion(),
                slice.segments(),
                slice.segmentEnds());
        int sentInRound = round;
        Consumer<Propose.Grant> granted = grant -> onGrant(next, grant);
        Consumer<Failure> failed = cause -> onFailure(next, body, sentInRound, cause);
        if (context.root() != null && to.address().equals(cluster.self().address())) {
            context.root().propose(proposal, granted, failed);
            return;
        }
        if (session == null || !session.isOpen()) {
            session = Session.connect(cluster.loop(), to, new Routes());
        }
        session.call(proposal, Times.CALL_NS, granted, failed);
    }

    private void onGrant(Pending granted, Propose.Grant grant) {
        if (granted.grant != null && !granted.grant.inTerm(grant.leaderTerm()).equals(grant)) {
            throw new IllegalStateException("one slice got both " + granted.grant + " and " + grant);
        }
        granted.grant = grant;
        backoff.reset();
        while (!pending.isEmpty() && pending.get(0).grant != null) {
            Pending first = pending.remove(0);
            first.slice.bytes().release();
            proposed = Math.max(0, proposed - 1);
            onGranted.accept(first.slice, Objects.requireNonNull(first.grant));
        }
        propose();
    }

    private void onFailure(Pending failed, SliceBody body, int sentInRound, Failure cause) {
        if (stopped || failed.grant != null) {
            return;
        }
        if (cause.code() == Failure.Code.NOT_FOUND && body == failed.body && body instanceof SliceBody.Stored stored) {
            storeAgain(stored.ref().segment());
        }
        if (sentInRound != round) {
            return;
        }
        if (cause.code() == Failure.Code.UNREACHABLE) {
            cluster.onStalled(Objects.requireNonNull(leader).address());
            disconnect();
        }
        if (cause.isPassing()) {
            cluster.doubtRootLeader();
        }
        int pausedRound = ++round;
        proposed = 0;
        pausing = true;
        cluster.loop().schedule(backoff.nextNs(), () -> {
            if (round == pausedRound) {
                pausing = false;
                propose();
            }
        });
    }

    private void storeAgain(long closedSegment) {
        writer().leave(closedSegment);
        for (Pending other : pending) {
            if (other.body instanceof SliceBody.Stored stored && stored.ref().segment() == closedSegment) {
                store(other);
            }
        }
    }

    private void disconnect() {
        if (session != null) {
            session.close();
            session = null;
        }
    }
}
