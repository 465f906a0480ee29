package io.weft.cli.ordering;

import io.netty.buffer.ByteBuf;
import io.weft.core.shard.Descriptors;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.segment.RecordRef;

/**
 * The publishers of one synthetic broker and their batches in flight, with the check of every answer.
 *
 * <p>Batches are numbered as they are made, and retired in that order. That is where each publisher's positions are seen
 * to rise, and where its confirmed mark moves.
 */
final class Ledger {
    private static final long OPEN = -2;
    private static final long LOST = -1;

    private static final int ID = 0;
    private static final int NEXT = 1;
    private static final int CONFIRMED = 2;
    /** The end of the last position in the high bits, and the count of unretired batches in the low 16. */
    private static final int END_AND_COUNT = 3;

    private static final int WORDS = 4;

    private final GrantTally tally;
    private final long[] publishers;

    private final int mask;
    private final int[] owners;
    private final long[] sequences;
    private final long[] dueNs;
    private final long[] positions;
    private final byte[] unanswered;
    private final boolean[] givenUp;
    private long first;
    private long end;

    Ledger(int publishers, int window, GrantTally tally) {
        int capacity = Integer.highestOneBit(Math.max(window, 8192)) * 8;
        this.tally = tally;
        this.publishers = new long[publishers * WORDS];
        this.mask = capacity - 1;
        this.owners = new int[capacity];
        this.sequences = new long[capacity];
        this.dueNs = new long[capacity];
        this.positions = new long[capacity];
        this.unanswered = new byte[capacity];
        this.givenUp = new boolean[capacity];
    }

    void setId(int publisher, long id) {
        publishers[publisher * WORDS + ID] = id;
    }

    long first() {
        return first;
    }

    long end() {
        return end;
    }

    /** Reads a publisher, so that it is in the cache when it is needed. The result only keeps the reads alive. */
    long touch(int publisher) {
        return publishers[publisher * WORDS + ID] + publishers[publisher * WORDS + END_AND_COUNT];
    }

    boolean hasRoomFor(int batches) {
        return end - first + batches <= mask;
    }

    boolean hasWindowFor(int publisher, int batches) {
        return (publishers[publisher * WORDS + END_AND_COUNT] & 0xFFFF) + batches <= Outcomes.WINDOW_BATCHES;
    }

    /** Makes a publisher's next batch, whose descriptor will be sent {@code copies} times, and returns its number. */
    long add(int publisher, long batchDueNs, int copies, boolean giveUp) {
        int slot = (int) end & mask;
        owners[slot] = publisher * WORDS;
        sequences[slot] = publishers[owners[slot] + NEXT];
        dueNs[slot] = batchDueNs;
        positions[slot] = OPEN;
        unanswered[slot] = (byte) copies;
        givenUp[slot] = giveUp;
        publishers[owners[slot] + NEXT] += messages(end);
        publishers[owners[slot] + END_AND_COUNT]++;
        return end++;
    }

    void writeDescriptor(ByteBuf out, long batch, RecordRef record) {
        int slot = (int) batch & mask;
        Descriptors.write(
                out,
                givenUp[slot] ? Descriptors.GIVE_UP : Descriptors.ORDER,
                batch,
                publishers[owners[slot] + ID],
                sequences[slot],
                messages(batch),
                publishers[owners[slot] + CONFIRMED],
                0,
                record.segment(),
                record.offset(),
                record.length());
    }

    /** Forgets the answers that a batch waits for, and returns whether it must be sent again, once. */
    boolean restart(long batch) {
        int slot = (int) batch & mask;
        unanswered[slot] = (byte) (positions[slot] == OPEN ? 1 : 0);
        return positions[slot] == OPEN;
    }

    /** Takes a final answer, and returns when the batch fell due. */
    long onFinal(long batch, byte code, long value) {
        int slot = (int) batch & mask;
        long position = code == Outcomes.ORDERED ? value : LOST;
        boolean expected = batch >= first
                && batch < end
                && unanswered[slot] > 0
                && (givenUp[slot] ? code == Outcomes.LOST : code == Outcomes.ORDERED && value >= 0)
                && (positions[slot] == OPEN || positions[slot] == position);
        if (!expected) {
            tally.violations++;
        }
        unanswered[slot]--;
        positions[slot] = position;
        return dueNs[slot];
    }

    boolean isOpen(long batch) {
        return positions[(int) batch & mask] == OPEN;
    }

    void retire() {
        for (; first < end && unanswered[(int) first & mask] <= 0; first++) {
            int slot = (int) first & mask;
            int at = owners[slot];
            long count = (publishers[at + END_AND_COUNT] & 0xFFFF) - 1;
            long lastEnd = publishers[at + END_AND_COUNT] >>> 16;
            if (positions[slot] == LOST) {
                tally.lost++;
            } else {
                tally.violations += positions[slot] < lastEnd ? 1 : 0;
                tally.onGrant(positions[slot], messages(first));
                lastEnd = positions[slot] + messages(first);
            }
            tally.batches++;
            publishers[at + CONFIRMED] = sequences[slot] + messages(first);
            publishers[at + END_AND_COUNT] = lastEnd << 16 | count;
        }
    }

    private static int messages(long batch) {
        return 1 + ((int) batch & 3);
    }
}
