package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One bucket's publishers and their unconfirmed outcomes, in two arrays.
 *
 * <p>An identity contains the number of its slot, so finding a publisher is one read and no hashing. Methods name a
 * publisher by its <em>row</em>, which is the index of that slot's first word.
 *
 * <p>A publisher's outcomes are a ring of (sequence, position) pairs, oldest first, that cover its sequences without a
 * gap up to the next expected one. Rings are cut from one array. A ring that outgrows its place is moved, and when the
 * array is used up, the live rings are copied to a new one. That is the only allocation, and it follows the live size.
 */
final class Publishers {
    static final int SLOT_BITS = Buckets.SLOT_BITS;
    static final int MAX_SLOTS = 1 << SLOT_BITS;

    static final int STOP_AT_LOSS = 1;
    /** It stops at a loss and has had one, at its next sequence. */
    static final int STOPPED = 2;

    static final int NAMED = 4;
    /** The identity has ended, and the slot stays for its name. */
    static final int CLOSED = 8;

    private static final int ID = 0;
    private static final int PRINCIPAL = 1;
    private static final int NEXT = 2;
    private static final int FLAGS = 3;
    /** The ring's index in the high half, and how many outcomes it has room for, a power of two, in the low half. */
    private static final int RING = 4;
    /** The oldest outcome's place in the ring in the high half, and how many there are in the low half. */
    private static final int KEPT = 5;
    // Soft state, which starts from zero with each owner.
    private static final int ACTIVE_NS = 6;
    private static final int HOLDS = 7;
    private static final int ROW_WORDS = 8;

    private static final long[] NONE = {};

    private final BitSet usedSlots = new BitSet(0);
    private long[] rows = NONE;
    private long[] rings = NONE;
    private int ringsEnd;
    private int size;
    private int outcomes;
    private long lastSerial;

    int size() {
        return size;
    }

    /** How many outcomes are kept for all publishers together. */
    int outcomes() {
        return outcomes;
    }

    static int rowOf(long id) {
        return Buckets.slot(id) * ROW_WORDS;
    }

    /** The row of an identity, or -1. */
    int find(long id) {
        int row = rowOf(id);
        return row < rows.length && rows[row + ID] == id && id != 0 ? row : -1;
    }

    /** The first used row after the given one, or -1. Start from -1. */
    int after(int row) {
        int slot = usedSlots.nextSetBit(row < 0 ? 0 : row / ROW_WORDS + 1);
        return slot < 0 ? -1 : slot * ROW_WORDS;
    }

    /** An identity that has never been used, in the given row, or in a free one for -1. */
    long newId(int bucket, int row) {
        int slot = row < 0 ? usedSlots.nextClearBit(0) : row / ROW_WORDS;
        return Buckets.publisher(bucket, (lastSerial + 1) << SLOT_BITS | slot);
    }

    /** Starts an identity. If its row is in use, the outcomes there stay, renumbered to end at sequence 0. */
    int open(long id, long principal, int flags) {
        int row = rowOf(id);
        if (row >= rows.length) {
            rows = Arrays.copyOf(rows, (row / ROW_WORDS * 3 / 2 + 1) * ROW_WORDS);
        }
        if (rows[row + ID] == 0) {
            usedSlots.set(row / ROW_WORDS);
            size++;
        }
        for (int i = 0; i < kept(row); i++) {
            rings[cell(row, i)] -= next(row);
        }
        rows[row + ID] = id;
        rows[row + PRINCIPAL] = principal;
        rows[row + NEXT] = 0;
        rows[row + FLAGS] = flags;
        rows[row + HOLDS] = Holds.NONE;
        lastSerial = Math.max(lastSerial, id >>> (Buckets.BITS + SLOT_BITS));
        return row;
    }

    void remove(int row) {
        outcomes -= kept(row);
        Arrays.fill(rows, row, row + ROW_WORDS, 0);
        usedSlots.clear(row / ROW_WORDS);
        size--;
    }

    long id(int row) {
        return rows[row + ID];
    }

    long principal(int row) {
        return rows[row + PRINCIPAL];
    }

    /** The sequence that is expected next. */
    long next(int row) {
        return rows[row + NEXT];
    }

    boolean has(int row, int flag) {
        return (rows[row + FLAGS] & flag) != 0;
    }

    void set(int row, int flag) {
        rows[row + FLAGS] |= flag;
    }

    /** When the publisher was last heard from, counted from the start of this generation. */
    long activeNs(int row) {
        return rows[row + ACTIVE_NS];
    }

    void setActiveNs(int row, long activeNs) {
        rows[row + ACTIVE_NS] = activeNs;
    }

    /** The number of the publisher's queue in the {@link Holds}. */
    int holds(int row) {
        return (int) rows[row + HOLDS];
    }

    void setHolds(int row, int queue) {
        rows[row + HOLDS] = queue;
    }

    /** How many outcomes the publisher has. They are indexed from 0, the oldest. */
    int kept(int row) {
        return (int) rows[row + KEPT];
    }

    /** An outcome's sequence. For the index after the last, this is the next expected sequence. */
    long sequence(int row, int index) {
        return index == kept(row) ? next(row) : rings[cell(row, index)];
    }

    int messages(int row, int index) {
        return (int) (sequence(row, index + 1) - sequence(row, index));
    }

    /** An outcome's position, which may be lost or provisional: see {@link Grants}. */
    long position(int row, int index) {
        return rings[cell(row, index) + 1];
    }

    /** The index of the outcome that starts at a sequence, or -1. */
    int indexOf(int row, long sequence) {
        int low = 0;
        int high = kept(row) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            long found = sequence(row, middle);
            if (found == sequence) {
                return middle;
            } else if (found < sequence) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    /** Gives the next expected batch its outcome. */
    void append(int row, int messages, long position) {
        int kept = kept(row);
        if (kept == capacity(row)) {
            grow(row);
        }
        int cell = cell(row, kept);
        rings[cell] = next(row);
        rings[cell + 1] = position;
        rows[row + KEPT]++;
        rows[row + NEXT] += messages;
        outcomes++;
    }

    /** Forgets the outcomes that lie wholly below a mark. A mark of 0 says nothing about those of earlier identities. */
    void confirm(int row, long mark) {
        if (mark >= next(row) && next(row) > 0) {
            keepNewest(row, 0);
        } else if (mark > 0) {
            int kept = kept(row);
            int confirmed = 0;
            while (confirmed < kept && sequence(row, confirmed + 1) <= mark) {
                confirmed++;
            }
            keepNewest(row, kept - confirmed);
        }
    }

    void keepNewest(int row, int count) {
        int dropped = kept(row) - count;
        if (dropped > 0) {
            long oldest = ((rows[row + KEPT] >>> 32) + dropped) & (capacity(row) - 1);
            rows[row + KEPT] = oldest << 32 | count;
            outcomes -= dropped;
        }
    }

    /** Makes real every provisional position that has a grant, and gives back memory that a burst left behind. */
    void tidy(Grants grants) {
        for (int row = after(-1); row >= 0; row = after(row)) {
            for (int i = 0; i < kept(row); i++) {
                int cell = cell(row, i) + 1;
                rings[cell] = grants.resolve(rings[cell]);
            }
        }
        if (rings.length > 8 * (outcomes + size)) {
            compact(0);
        }
    }

    /** Reads this table, so that it is in the cache when it is needed. The result only keeps the reads alive. */
    long touch() {
        return (long) rows.length + rings.length;
    }

    /** The same for an identity's row. */
    long touchRow(long id) {
        int row = rowOf(id);
        return row < rows.length ? rows[row + ID] + rows[row + HOLDS] : 0;
    }

    /** The same for its oldest outcome and the place of its next. */
    long touchOutcomes(long id) {
        int row = rowOf(id);
        if (row >= rows.length || capacity(row) == 0) {
            return 0;
        }
        return rings[cell(row, 0)] + rings[cell(row, kept(row))];
    }

    void save(ByteBuf out) {
        out.writeLong(lastSerial).writeInt(size);
        for (int row = after(-1); row >= 0; row = after(row)) {
            out.writeLong(id(row)).writeLong(principal(row)).writeByte((int) rows[row + FLAGS]);
            out.writeLong(sequence(row, 0)).writeShort(kept(row));
            for (int i = 0; i < kept(row); i++) {
                out.writeInt(messages(row, i)).writeLong(position(row, i));
            }
        }
    }

    void load(ByteBuf in) {
        lastSerial = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            int row = open(in.readLong(), in.readLong(), in.readByte());
            rows[row + NEXT] = in.readLong();
            for (int kept = in.readUnsignedShort(); kept > 0; kept--) {
                append(row, in.readInt(), in.readLong());
            }
        }
    }

    private int capacity(int row) {
        return (int) rows[row + RING];
    }

    private int cell(int row, int index) {
        int place = ((int) (rows[row + KEPT] >>> 32) + index) & (capacity(row) - 1);
        return (int) (rows[row + RING] >>> 32) + 2 * place;
    }

    private void grow(int row) {
        int capacity = Math.max(1, 2 * capacity(row));
        if (ringsEnd + 2 * capacity > rings.length) {
            compact(2 * capacity);
        }
        move(row, capacity, rings);
    }

    private void compact(int spareWords) {
        int words = spareWords;
        for (int row = after(-1); row >= 0; row = after(row)) {
            words += 2 * fittingCapacity(row);
        }
        long[] target = new long[words + words / 2];
        ringsEnd = 0;
        for (int row = after(-1); row >= 0; row = after(row)) {
            move(row, fittingCapacity(row), target);
        }
        rings = target;
    }

    /** Halves a ring that is mostly empty, and no more, so that a busy publisher's ring is not grown again at once. */
    private int fittingCapacity(int row) {
        int capacity = capacity(row);
        return capacity <= 1 ? 1 : 4 * kept(row) <= capacity ? capacity / 2 : capacity;
    }

    private void move(int row, int capacity, long[] target) {
        int kept = kept(row);
        for (int i = 0; i < kept; i++) {
            int cell = cell(row, i);
            target[ringsEnd + 2 * i] = rings[cell];
            target[ringsEnd + 2 * i + 1] = rings[cell + 1];
        }
        rows[row + RING] = (long) ringsEnd << 32 | capacity;
        rows[row + KEPT] = kept;
        ringsEnd += 2 * capacity;
    }
}
