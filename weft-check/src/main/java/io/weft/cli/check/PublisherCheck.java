package io.weft.cli.check;

import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One publisher: first its outcomes as they come, then its messages as the log has them. */
final class PublisherCheck {
    static final int SEQUENCE_BITS = 40;

    /** A batch that was lost or whose outcome is unknown. */
    private record Unacknowledged(long sequence, int count, Outcome outcome) {}

    private final long publisher;
    private final long firstMessage;
    private @Nullable TreeMap<Long, Unacknowledged> unacknowledged;
    private long recorded;
    private long acknowledgedUpTo;
    /** Outcomes are missing from here on, so nothing is known about those messages. */
    private long firstUnrecorded = Long.MAX_VALUE;

    private boolean ended;
    private boolean finished;
    private long nextInLog;

    PublisherCheck(long publisher, int index) {
        this.publisher = publisher;
        this.firstMessage = (long) index << SEQUENCE_BITS;
    }

    /** An id for the message, such that consecutive messages have consecutive ids. */
    long message(long sequence) {
        return firstMessage + sequence;
    }

    String describe(long sequence) {
        return publisher == History.FOREIGN
                ? "a message from outside the workload"
                : "message " + sequence + " of publisher " + publisher;
    }

    void onOutcome(long sequence, int count, Outcome outcome, Findings findings) {
        if (sequence != recorded) {
            findings.add(
                    Promise.OUTCOME_ORDER, "%s got its outcome when message %d was next", describe(sequence), recorded);
        }
        recorded = Math.max(recorded, sequence + count);
        if (outcome == Outcome.ACKNOWLEDGED) {
            acknowledgedUpTo = Math.max(acknowledgedUpTo, sequence + count);
            if (ended) {
                findings.add(Promise.OUTCOME_ORDER, "%s was acknowledged after an unknown outcome", describe(sequence));
            }
            return;
        }
        if (unacknowledged == null) {
            unacknowledged = new TreeMap<>();
        }
        unacknowledged.put(sequence, new Unacknowledged(sequence, count, outcome));
        ended |= outcome == Outcome.UNKNOWN;
    }

    void onResumed(long ordered, Findings findings) {
        if (ordered < acknowledgedUpTo) {
            findings.add(
                    Promise.EXACTLY_ONCE,
                    "publisher %d was told to resume at %d, though %d messages were acknowledged",
                    publisher,
                    ordered,
                    acknowledgedUpTo);
        }
        if (ordered > recorded) {
            firstUnrecorded = Math.min(firstUnrecorded, recorded);
        }
        if (unacknowledged != null) {
            unacknowledged.tailMap(ordered).clear(); // These numbers are used again.
        }
        recorded = ordered;
        ended = false;
        finished = false;
    }

    void onFinished() {
        finished = true;
    }

    /** Judges a run of this publisher's messages. Runs come in position order, after every outcome. */
    void onRun(long position, int count, long sequence, KnownLog log, PositionSet acknowledged, Findings findings) {
        boolean explained = sequence + count > Math.min(recorded, firstUnrecorded);
        if (finished && sequence + count > recorded) {
            findings.add(
                    Promise.BYTES_UNCHANGED,
                    "position %d holds %s, which was never sent",
                    position + count - 1,
                    describe(sequence + count - 1));
        }
        for (Unacknowledged batch : overlapping(sequence, count)) {
            if (batch.sequence + batch.count > sequence) {
                explained = true;
                checkUnacknowledged(batch, position - sequence + batch.sequence, log, findings);
            }
        }
        long stray = explained ? position + count : acknowledged.firstAbsent(position, position + count);
        if (stray < position + count) {
            findings.add(
                    Promise.EXACTLY_ONCE,
                    "position %d holds %s, which was acknowledged at another",
                    stray,
                    describe(sequence + stray - position));
        } else if (sequence < nextInLog) {
            findings.add(
                    Promise.PUBLISHER_ORDER,
                    "position %d holds %s, after its message %d",
                    position,
                    describe(sequence),
                    nextInLog - 1);
        }
        nextInLog = sequence + count;
    }

    private Collection<Unacknowledged> overlapping(long sequence, int count) {
        if (unacknowledged == null) {
            return List.of();
        }
        Long floor = unacknowledged.floorKey(sequence);
        return unacknowledged
                .subMap(floor == null ? sequence : floor, sequence + count)
                .values();
    }

    /** Part of the batch is in the log, where the whole would start at {@code position}. */
    private void checkUnacknowledged(Unacknowledged batch, long position, KnownLog log, Findings findings) {
        if (batch.outcome == Outcome.LOST) {
            findings.add(
                    Promise.LOST_NEVER_APPEARS,
                    "the batch that starts with %s was reported lost, and is at position %d",
                    describe(batch.sequence),
                    position);
            return;
        }
        for (int i = 0; i < batch.count; i++) {
            long found = log.messageAt(position + i);
            if (position < 0 || (found != KnownLog.UNCLAIMED && found != message(batch.sequence + i))) {
                findings.add(
                        Promise.ATOMIC_BATCHES,
                        "%s is not at position %d, beside the rest of its batch",
                        describe(batch.sequence + i),
                        position + i);
                return;
            }
        }
    }
}
