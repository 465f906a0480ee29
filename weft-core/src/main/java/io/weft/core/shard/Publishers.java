package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * One shard's publishers and their unconfirmed outcomes.
 *
 * <p>An identity contains the numbers of its bucket and its slot, so finding a publisher takes no hashing. Methods name a
 * publisher by its place in the {@link PublisherRows}.
 *
 * <p>A publisher's outcomes cover its sequences without a gap, up to the next expected one. The newest is in its row, so a
 * quiet publisher costs one cache miss. The others are a ring of (sequence, position) pairs, oldest first, which it has
 * only while it needs one. Nothing is allocated unless the number of publishers or of outcomes reaches a new height.
 */
final class Publishers {
    static final int MAX_SLOTS = 1 << Buckets.SLOT_BITS;

    static final int STOP_AT_LOSS = 1;
    /** It stops at a loss and has had one, at its next sequence. */
    static final int STOPPED = 2;

    static final int NAMED = 4;
    /** The identity has ended, and the slot stays for its name. */
    static final int CLOSED = 8;
    /** It is a {@link Transactor}'s, whose batches are staged and not ordered. It ends only with that. */
    static final int STAGES = 16;

    private static final int ID = 0;
    private static final int PRINCIPAL = 1;
    private static final int NEXT = 2;
    private static final int NEWEST_POSITION = 3;
    /** The ring's index in the high half, and how many outcomes it has room for, a power of two, in the low half. */
    private static final int RING = 4;
    /** The oldest outcome's place in the ring in the high half, and how many outcomes there are in the low half. */
    private static final int KEPT = 5;
    /** From the top: the queue of holds (32 bits), the newest outcome's messages (27) and the flags (5). */
    private static final int PACKED = 6;
    /** Like the holds, it is soft state, which starts from zero with each owner. */
    private static final int ACTIVE_NS = 7;

    private static final int FLAG_BITS = 5;
    private static final long FLAGS = (1 << FLAG_BITS) - 1;
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private final PublisherRows rows;
    private final int firstBucket;
    /** Where each bucket has its rings, or will have once it has been tidied. */
    private Rings newestRings = new Rings();

    // For each bucket.
    private final BitSet[] usedSlots;
    private final Rings[] rings;
    private final int[] sizes;
    private final int[] outcomes;
    private final long[] lastSerials;

    Publishers(int firstBucket, int endBucket) {
        int buckets = endBucket - firstBucket;
        this.rows = new PublisherRows(firstBucket, endBucket);
        this.firstBucket = firstBucket;
        this.usedSlots = new BitSet[buckets];
        this.rings = new Rings[buckets];
        this.sizes = new int[buckets];
        this.outcomes = new int[buckets];
        this.lastSerials = new long[buckets];
        Arrays.setAll(usedSlots, i -> new BitSet(0));
        Arrays.fill(rings, newestRings);
    }

    int size(int bucket) {
        return sizes[bucket - firstBucket];
    }

    /** How many outcomes are kept for all publishers of a bucket together. */
    int outcomes(int bucket) {
        return outcomes[bucket - firstBucket];
    }

    /** The row that an identity has or had, whoever is in it now, or a negative number. */
    int rowOf(long id) {
        return rows.at(Buckets.ofPublisher(id), Buckets.slot(id));
    }

    /** The row of an identity, or -1. */
    int find(long id) {
        int row = rowOf(id);
        return row >= 0 && id(row) == id && id != 0 ? row : -1;
    }

    /** The row of a publisher that a record refers to, which must exist. */
    int require(long id) {
        int row = find(id);
        if (row < 0) {
            throw new IllegalStateException("a record refers to the unknown publisher " + id);
        }
        return row;
    }

    /** Visits the used rows of a bucket. The action may remove the one that it is given. */
    void forEach(int bucket, IntConsumer action) {
        BitSet used = usedSlots[bucket - firstBucket];
        for (int slot = used.nextSetBit(0); slot >= 0; slot = used.nextSetBit(slot + 1)) {
            action.accept(rows.at(bucket, slot));
        }
    }

    /** An identity that has never been used, in the given row, or in a free one for -1. It is not below {@code firstId}. */
    long newId(int bucket, int row, long firstId) {
        long serial = Math.max(lastSerials[bucket - firstBucket] + 1, firstId >>> (Buckets.BITS + Buckets.SLOT_BITS));
        int slot = row < 0 ? usedSlots[bucket - firstBucket].nextClearBit(0) : Buckets.slot(id(row));
        return Buckets.publisher(bucket, serial << Buckets.SLOT_BITS | slot);
    }

    /** Whether an identity's serial number has been reached in its bucket. */
    boolean hasIssued(long id) {
        return id >>> (Buckets.BITS + Buckets.SLOT_BITS) <= lastSerials[Buckets.ofPublisher(id) - firstBucket];
    }

    /** Starts an identity. If its row is in use, the outcomes there stay, renumbered to end at sequence 0. */
    int open(long id, long principal, int flags) {
        int row = rows.make(Buckets.ofPublisher(id), Buckets.slot(id));
        int part = Buckets.ofPublisher(id) - firstBucket;
        if (id(row) == 0) {
            usedSlots[part].set(Buckets.slot(id));
            sizes[part]++;
        }
        for (int i = 0; i < inRing(row); i++) {
            cells(row)[cell(row, i)] -= next(row);
        }
        rows.set(row, ID, id);
        rows.set(row, PRINCIPAL, principal);
        rows.set(row, NEXT, 0);
        rows.set(row, PACKED, (long) newestMessages(row) << FLAG_BITS | flags);
        lastSerials[part] = Math.max(lastSerials[part], id >>> (Buckets.BITS + Buckets.SLOT_BITS));
        return row;
    }

    void remove(int row) {
        int part = part(row);
        keepNewest(row, 0);
        usedSlots[part].clear(Buckets.slot(id(row)));
        sizes[part]--;
        for (int word = 0; word < PublisherRows.WORDS; word++) {
            rows.set(row, word, 0);
        }
    }

    long id(int row) {
        return rows.get(row, ID);
    }

    long principal(int row) {
        return rows.get(row, PRINCIPAL);
    }

    /** The sequence that is expected next. */
    long next(int row) {
        return rows.get(row, NEXT);
    }

    boolean has(int row, int flag) {
        return (rows.get(row, PACKED) & flag) != 0;
    }

    void set(int row, int flag) {
        rows.set(row, PACKED, rows.get(row, PACKED) | flag);
    }

    /** When the publisher was last heard from, counted from the start of this generation. An {@link IdleMarker} may put it before that. */
    long activeNs(int row) {
        return rows.get(row, ACTIVE_NS);
    }

    void setActiveNs(int row, long activeNs) {
        rows.set(row, ACTIVE_NS, activeNs);
    }

    /** The number of the publisher's queue in the {@link Holds}. */
    int holds(int row) {
        return (int) (rows.get(row, PACKED) >>> 32);
    }

    void setHolds(int row, int queue) {
        rows.set(row, PACKED, (long) queue << 32 | (rows.get(row, PACKED) & LOW_HALF));
    }

    /** How many outcomes the publisher has. They are indexed from 0, the oldest. */
    int kept(int row) {
        return (int) rows.get(row, KEPT);
    }

    /** An outcome's sequence. For the index after the last, this is the next expected sequence. */
    long sequence(int row, int index) {
        int later = kept(row) - index;
        return later > 1 ? cells(row)[cell(row, index)] : next(row) - (long) later * newestMessages(row);
    }

    int messages(int row, int index) {
        return (int) (sequence(row, index + 1) - sequence(row, index));
    }

    /** An outcome's position, which may be lost or provisional: see {@link Grants}. */
    long position(int row, int index) {
        return index < inRing(row) ? cells(row)[cell(row, index) + 1] : rows.get(row, NEWEST_POSITION);
    }

    /** The index of the last outcome that starts at or before a sequence, or -1. */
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
        return high;
    }

    /** Gives the next expected batch its outcome. */
    void append(int row, int messages, long position) {
        int kept = kept(row);
        if (kept > 0) {
            if (kept > capacity(row)) {
                move(row, Math.max(2, 2 * capacity(row)), rings[part(row)]);
            }
            long[] cells = cells(row);
            int cell = cell(row, kept - 1);
            cells[cell] = next(row) - newestMessages(row);
            cells[cell + 1] = rows.get(row, NEWEST_POSITION);
        }
        rows.set(row, NEWEST_POSITION, position);
        rows.set(row, PACKED, (rows.get(row, PACKED) & (~LOW_HALF | FLAGS)) | (long) messages << FLAG_BITS);
        rows.set(row, KEPT, rows.get(row, KEPT) + 1);
        rows.set(row, NEXT, next(row) + messages);
        outcomes[part(row)]++;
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
            long oldest = ((rows.get(row, KEPT) >>> 32) + dropped) & (capacity(row) - 1);
            rows.set(row, KEPT, oldest << 32 | count);
            outcomes[part(row)] -= dropped;
            if (count < 2) {
                dropRing(row);
            }
        }
    }

    /** Makes real every provisional position that has a grant, and gives back memory that a burst left behind. */
    void tidy(int bucket, Grants grants) {
        if (newestRings.isMostlyFree()) {
            newestRings = new Rings();
        }
        forEach(bucket, row -> {
            for (int i = 0; i < inRing(row); i++) {
                int cell = cell(row, i) + 1;
                cells(row)[cell] = grants.resolve(cells(row)[cell]);
            }
            if (kept(row) > 0) {
                rows.set(row, NEWEST_POSITION, grants.resolve(rows.get(row, NEWEST_POSITION)));
            }
            if (capacity(row) > 0) {
                move(row, Math.min(capacity(row), 2 * Integer.highestOneBit(inRing(row))), newestRings);
            }
        });
        rings[bucket - firstBucket] = newestRings;
    }

    /** Reads a row, so that it is in the cache when it is needed. The result only keeps the reads alive. */
    long touchRow(int row) {
        return rows.get(row, ID) + rows.get(row, ACTIVE_NS);
    }

    /** The same for the oldest outcome in a row's ring and the place of the next, if it has a ring. */
    long touchRing(int row) {
        return capacity(row) == 0 ? 0 : cells(row)[cell(row, 0)] + cells(row)[cell(row, inRing(row))];
    }

    void save(int bucket, ByteBuf out) {
        out.writeLong(lastSerials[bucket - firstBucket]).writeInt(size(bucket));
        forEach(bucket, row -> {
            out.writeLong(id(row)).writeLong(principal(row)).writeByte((int) (rows.get(row, PACKED) & FLAGS));
            out.writeLong(sequence(row, 0)).writeShort(kept(row));
            for (int i = 0; i < kept(row); i++) {
                out.writeInt(messages(row, i)).writeLong(position(row, i));
            }
        });
    }

    void load(int bucket, ByteBuf in) {
        lastSerials[bucket - firstBucket] = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            int row = open(in.readLong(), in.readLong(), in.readByte());
            rows.set(row, NEXT, in.readLong());
            for (int kept = in.readUnsignedShort(); kept > 0; kept--) {
                append(row, in.readInt(), in.readLong());
            }
        }
    }

    /** The index of a used row's bucket in this shard. */
    private int part(int row) {
        return Buckets.ofPublisher(id(row)) - firstBucket;
    }

    private int newestMessages(int row) {
        return (int) rows.get(row, PACKED) >>> FLAG_BITS;
    }

    private int inRing(int row) {
        return Math.max(0, kept(row) - 1);
    }

    private int capacity(int row) {
        return (int) rows.get(row, RING);
    }

    private int cell(int row, int index) {
        int place = ((int) (rows.get(row, KEPT) >>> 32) + index) & (capacity(row) - 1);
        return (int) (rows.get(row, RING) >>> 32) + 2 * place;
    }

    private long[] cells(int row) {
        return rings[part(row)].words;
    }

    private void move(int row, int capacity, Rings target) {
        int start = target.take(capacity);
        long[] cells = cells(row);
        for (int i = 0; i < inRing(row); i++) {
            int cell = cell(row, i);
            target.words[start + 2 * i] = cells[cell];
            target.words[start + 2 * i + 1] = cells[cell + 1];
        }
        dropRing(row);
        rows.set(row, RING, (long) start << 32 | capacity);
    }

    private void dropRing(int row) {
        if (capacity(row) > 0) {
            rings[part(row)].giveBack((int) (rows.get(row, RING) >>> 32), capacity(row));
        }
        rows.set(row, RING, 0);
        rows.set(row, KEPT, kept(row));
    }
}
