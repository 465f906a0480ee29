package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.RelayedBatches;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Restores each publisher's order. It decides what becomes of every descriptor of one shard, and owns the holds.
 *
 * <p>It keeps true that a publisher's batches get their outcomes in sequence and once; that only a give-up makes a batch
 * lost; that nothing is released from a segment that is not known to be open; and that every descriptor is answered.
 * Final answers go into the open slice and leave with its grant. Hints leave at once, but on a busy shard the news of a hold waits for the next
 * grant. It then shares a packet, or is left out if the batch has been released meanwhile.
 *
 * <p>A publisher may hold and keep a window of batches. When the holds or a bucket's outcomes near their total bound,
 * only publishers with few of them get more, and the rest are told to retry.
 */
final class Orderer {
    private static final int MAX_OUTCOMES_IN_BUCKET = 16 * Outcomes.WINDOW_BATCHES;
    private static final int FEW = 4;

    private static final long SWEEP_STEP_NS = 20_000_000;
    private static final int SWEEP_STEPS = 8;
    private static final int LEAST_HOLDS_IN_STEP = 128;

    private final Loop loop;
    private final ShardSettings settings;
    private final ShardMetrics metrics;
    private final BucketRange buckets;
    private final ShardMemory memory;
    private final int maxHolds;
    private final Publishers table;
    private final Slices slices;
    private final OpenSegments segments;
    private final Identities identities;
    private final Transactions transactions;
    private final Holds holds;
    private final ShardOutcomeFrames hints;
    private final Descriptor descriptor = new Descriptor();
    private final RowPrefetcher prefetcher;
    private final Conditions conditions;
    private final LongPredicate keepHolding = this::keepHolding;
    private final long startNs;
    private final long firstId;

    private long ageNs;

    /** The clock of holds. It leaves out this thread's own stalls, in which no missing batch could be taken. */
    private long runningNs;

    private Loop.@Nullable Timer sweepTimer;
    private int sweepCursor;
    // A counter is atomic, so it is raised once for a frame.
    private int heldInFrame;
    private int repeatedInFrame;

    Orderer(
            SequencerContext context,
            BucketRange buckets,
            ShardMemory memory,
            Slices slices,
            OpenSegments segments,
            Identities identities,
            Transactions transactions,
            long startNs) {
        this.loop = context.loop();
        this.settings = context.settings();
        this.metrics = context.metrics();
        this.buckets = buckets;
        this.memory = memory;
        this.maxHolds = memory.maxHolds();
        this.table = buckets.publishers;
        this.slices = slices;
        this.segments = segments;
        this.identities = identities;
        this.transactions = transactions;
        this.holds = new Holds(context.brokers());
        this.hints = new ShardOutcomeFrames(context.brokers());
        this.prefetcher = new RowPrefetcher(buckets);
        this.conditions = new Conditions(context, buckets, memory, slices, segments, hints);
        this.startNs = startNs;
        this.firstId = context.firstIdentity();
        slices.beforeAnswers(() -> hints.sendHolds(this::isEarly));
    }

    int holds() {
        return holds.size();
    }

    /** Takes the descriptors from an index on for as long as they are this shard's, and returns where it stopped. */
    int onDescriptors(int from, ByteBuf frame, int start) {
        advanceClocks();
        int at = start;
        for (int end = prefetch(frame, at); at < end; end = prefetch(frame, at)) {
            for (; at < end; at = Descriptors.next(frame, at)) {
                descriptor.read(from, frame, at);
                if (slices.isFull()) {
                    hints.add(descriptor, ShardOutcomes.NOT_NOW, ShardOutcomes.NOT_TAKEN);
                } else if (Descriptors.hasKey(frame, at)) {
                    conditions.decide(descriptor, frame, at);
                } else {
                    decideWithFollowers();
                }
            }
        }
        if (!hints.areAllHolds() || !slices.awaitsGrant()) {
            hints.send();
        }
        scheduleSweep();
        metrics.held().increment(heldInFrame);
        metrics.repeated().increment(repeatedInFrame);
        heldInFrame = 0;
        repeatedInFrame = 0;
        return at;
    }

    /** Hands the holds back to their brokers, for the next owner. */
    void stop() {
        conditions.stop();
        if (sweepTimer != null) {
            sweepTimer.cancel();
        }
        for (int queue = 0; queue < holds.endQueue(); queue++) {
            while (holds.count(queue) > 0) {
                holds.readLowest(queue, descriptor);
                hints.add(descriptor, ShardOutcomes.NOT_NOW, 0);
                holds.removeLowest(queue);
            }
            if (hints.size() >= Slices.MAX_ANSWERS) {
                hints.send();
            }
        }
        hints.send();
    }

    /** Prefetches for a run of this shard's descriptors, and returns where the run ends. */
    private int prefetch(ByteBuf frame, int start) {
        int end = start;
        prefetcher.clear();
        while (end < frame.writerIndex() && prefetcher.hasRoom() && prefetcher.add(Descriptors.publisher(frame, end))) {
            end = Descriptors.next(frame, end);
        }
        prefetcher.readRowsAndOutcomes();
        prefetcher.readHolds(holds);
        return end;
    }

    /** Decides the descriptor at hand, and then every hold that is no longer early. */
    private void decideWithFollowers() {
        int row = table.find(descriptor.publisher);
        decide(row);
        while (row >= 0
                && table.holds(row) != Holds.NONE
                && holds.lowestSequence(table.holds(row)) <= table.next(row)) {
            holds.readLowest(table.holds(row), descriptor);
            decide(row);
            table.setHolds(row, holds.removeLowest(table.holds(row)));
        }
    }

    /** Answers or holds the descriptor at hand. */
    private void decide(int row) {
        if (row < 0 || table.has(row, Publishers.CLOSED) || descriptor.publisher < firstId) {
            boolean fenced = buckets.ofPublisher(descriptor.publisher).wasFenced(descriptor.publisher);
            long unorderedNs = fenced ? 0 : identities.unorderedForNs(descriptor.publisher, descriptor.sequence);
            slices.answer(descriptor, fenced ? Outcomes.FENCED : Outcomes.UNKNOWN, unorderedNs);
            return;
        }
        if (RelayedBatches.isRelayed(descriptor.principal, descriptor.confirmed) && table.has(row, Publishers.NAMED)) {
            adoptRelayed(row);
        }
        if (descriptor.principal != table.principal(row) || !descriptor.isWellFormed()) {
            slices.answer(descriptor, Outcomes.INVALID, 0);
            return;
        }
        table.setActiveNs(row, ageNs);
        table.confirm(row, descriptor.confirmed);
        long next = table.next(row);
        if (descriptor.sequence < next) {
            repeat(row);
        } else if (table.has(row, Publishers.STOPPED)) {
            refuseStopped(row);
        } else if (descriptor.kind == Descriptors.ASK) {
            boolean held = holds.contains(table.holds(row), descriptor.sequence);
            hints.add(descriptor, held ? Outcomes.STILL_HELD : Outcomes.RESEND, next);
        } else if (!isSegmentOpen()) {
            hints.add(descriptor, segments.isKnown(descriptor.segment) ? Outcomes.RESEND : ShardOutcomes.NOT_NOW, next);
        } else if (descriptor.sequence > next) {
            hold(row);
        } else if (!hasRoomForOutcome(row)) {
            hints.add(descriptor, Outcomes.RETRY, next);
        } else {
            release(row);
        }
    }

    /** Nobody confirms the outcomes of relayed batches, so the oldest make way. They never take a bucket's last room. */
    private void adoptRelayed(int row) {
        descriptor.principal = table.principal(row);
        boolean hasRoom = table.outcomes(Buckets.ofPublisher(descriptor.publisher))
                < memory.maxOutcomesInBucket(MAX_OUTCOMES_IN_BUCKET) / 2;
        table.keepNewest(row, hasRoom ? RelayedBatches.KEPT_OUTCOMES : Outcomes.MOST_KEPT);
    }

    private void refuseStopped(int row) {
        if (table.has(row, Publishers.STAGES)) {
            transactions.refuse(descriptor);
        } else {
            slices.answer(descriptor, Outcomes.LOST, 0);
        }
    }

    private void release(int row) {
        if (descriptor.kind != Descriptors.ORDER) {
            slices.skip(descriptor, table.kept(row));
            buckets.ofPublisher(descriptor.publisher).skip(row, descriptor.messages);
            metrics.lost().increment();
        } else if (table.has(row, Publishers.STAGES)) {
            transactions.stage(row, descriptor);
        } else {
            table.append(row, descriptor.messages, slices.order(descriptor, table.kept(row)));
        }
    }

    private void repeat(int row) {
        repeatedInFrame++;
        if (descriptor.sequence < table.sequence(row, 0)) {
            hints.add(descriptor, Outcomes.STALE, 0);
            return;
        }
        int index = table.indexOf(row, descriptor.sequence);
        int before = (int) (descriptor.sequence - table.sequence(row, index));
        int after = table.messages(row, index) - before - descriptor.messages;
        // A publisher that has split a batch asks about the parts, if the whole may have been ordered in their place.
        if (after < 0 || (before + after > 0 && descriptor.kind != Descriptors.ASK)) {
            slices.answer(descriptor, Outcomes.INVALID, 0);
        } else if (table.has(row, Publishers.STAGES)) {
            slices.answer(descriptor, Outcomes.STAGED, table.position(row, index));
        } else if (table.position(row, index) == Grants.LOST) {
            slices.answer(descriptor, Outcomes.LOST, 0);
        } else {
            slices.answer(descriptor, ShardOutcomes.ORDERED_BEFORE, Grants.plus(table.position(row, index), before));
        }
    }

    private void hold(int row) {
        int held = holds.count(table.holds(row));
        if (held >= Outcomes.WINDOW_BATCHES || holds.size() >= (held < FEW ? maxHolds : maxHolds - maxHolds / 4)) {
            hints.add(descriptor, Outcomes.RETRY, table.next(row));
            return;
        }
        table.setHolds(row, holds.add(table.holds(row), descriptor, runningNs));
        hints.add(descriptor, Outcomes.HELD, table.next(row));
        heldInFrame++;
    }

    private boolean isEarly(long publisher, long sequence) {
        int row = table.find(publisher);
        return row < 0 || sequence >= table.next(row);
    }

    private boolean isSegmentOpen() {
        return descriptor.kind != Descriptors.ORDER || segments.isOpen(descriptor.segment);
    }

    private boolean hasRoomForOutcome(int row) {
        int kept = table.kept(row);
        if (kept < FEW || table.next(row) == 0) {
            return true;
        }
        // A name also keeps up to a window of its earlier identities' outcomes.
        boolean named = table.has(row, Publishers.NAMED);
        if (kept >= Outcomes.WINDOW_BATCHES * (named ? 2 : 1)) {
            return false;
        }
        // One that has its outcomes kept frees no room until it has had so many, and would wait for good.
        return table.outcomes(Buckets.ofPublisher(descriptor.publisher))
                        < memory.maxOutcomesInBucket(MAX_OUTCOMES_IN_BUCKET)
                || (named && kept - Math.max(0, table.indexOf(row, 0)) <= Outcomes.MOST_KEPT);
    }

    private void scheduleSweep() {
        if (sweepTimer == null && holds.size() > 0) {
            sweepTimer = loop.schedule(SWEEP_STEP_NS, this::sweep);
        }
    }

    /**
     * Looks at a part of the holds, and answers those that nothing will release. This only makes answers prompt: a hold
     * that is released is decided afresh, so safety does not depend on it.
     */
    private void sweep() {
        sweepTimer = null;
        advanceClocks();
        int left = holds.size() / SWEEP_STEPS + LEAST_HOLDS_IN_STEP;
        for (; left > 0 && sweepCursor < holds.endQueue() && !slices.isFull(); sweepCursor++) {
            if (holds.count(sweepCursor) > 0) {
                left -= holds.count(sweepCursor);
                long publisher = holds.publisher(sweepCursor);
                int queue = holds.filter(sweepCursor, descriptor, keepHolding);
                int row = table.find(publisher);
                if (row >= 0) {
                    table.setHolds(row, queue);
                }
            }
        }
        if (sweepCursor == holds.endQueue()) {
            sweepCursor = 0;
        }
        hints.send();
        scheduleSweep();
    }

    private void advanceClocks() {
        long passedNs = loop.nowNs() - startNs - ageNs;
        ageNs += passedNs;
        runningNs += Math.min(passedNs, 5 * SWEEP_STEP_NS);
    }

    /** Whether the hold at hand should go on waiting. If not, it has been answered. */
    private boolean keepHolding(long sinceNs) {
        int row = table.find(descriptor.publisher);
        if (row < 0 || table.has(row, Publishers.CLOSED | Publishers.STOPPED) || !isSegmentOpen()) {
            decide(row);
            return false;
        }
        if (runningNs - sinceNs >= settings.holdNs()) {
            hints.add(descriptor, Outcomes.RETRY, table.next(row));
            return false;
        }
        return true;
    }
}
