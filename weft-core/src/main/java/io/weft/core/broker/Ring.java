package io.weft.core.broker;

import io.weft.core.broker.Slot.State;
import io.weft.protocol.publish.BrokerOutcomes;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane's ring and parked table, and who may enter them. Both draw on one pool of slots, so parking copies nothing.
 *
 * <p>It keeps these true:
 *
 * <ul>
 *   <li>A slot is reused only after it was freed, and an answer for an earlier use never finds it.
 *   <li>The ring has a fixed number of units. A descriptor takes one, and its batch takes more by size until it is
 *       synced. Only the last batch admitted can overshoot.
 *   <li>A publisher or a shard may hold only a multiple of the units that are still free. So as the ring fills, the
 *       heaviest are refused first, and none of them can take it all.
 *   <li>The last units are for publishers' oldest batches, and the last slots for questions, so gaps can always be
 *       filled or given up on. Parked batches take nothing of the ring.
 * </ul>
 */
final class Ring {
    private static final int PUBLISHER_MULTIPLE = 8;
    private static final int SHARD_MULTIPLE = 4;
    private static final int INDEX_BITS = 25;
    private static final long ONE_PARKED = 1L << 32;

    private final int capacity;
    private final int unitBytes;
    private final int parkedCapacity;
    private final int parkedForOne;
    private final Share share;
    /** Slots are taken in turn, so that batches which travel together lie together in memory. */
    private final List<Slot> slots = new ArrayList<>();
    /** For each publisher that has any: its parked slots in the high half, and its units in the low half. */
    private final Long2LongOpenHashMap byPublisher;

    private int cursor;
    private long uses;
    private int usedSlots;
    private int usedUnits;
    private int parked;

    Ring(int capacity, long capacityBytes, int parkedCapacity) {
        this.capacity = capacity;
        this.unitBytes = (int) Math.max(1, capacityBytes / capacity);
        this.share = new Share(capacity, unitBytes);
        this.parkedCapacity = parkedCapacity;
        this.parkedForOne = Math.max(1, parkedCapacity / 32);
        this.byPublisher = new Long2LongOpenHashMap(Math.min(capacity, 4096));
    }

    int capacity() {
        return capacity;
    }

    int unitBytes() {
        return unitBytes;
    }

    int usedUnits() {
        return usedUnits;
    }

    int parked() {
        return parked;
    }

    Share share() {
        return share;
    }

    boolean admitsBatch(long principal, long publisher, boolean oldest, ShardLink shard) {
        int freeUnits = capacity - usedUnits;
        if (freeUnits <= 0 || usedSlots >= capacity - Math.max(1, capacity / 64) || !admits(shard, freeUnits)) {
            return false;
        }
        int spareUnits = freeUnits - capacity / 16;
        int mostUnits = spareUnits * PUBLISHER_MULTIPLE;
        return oldest || usedUnits < mostUnits || (int) byPublisher.get(key(principal, publisher)) < mostUnits;
    }

    boolean admitsQuestion(ShardLink shard) {
        return usedSlots < capacity && (!shard.isStalled() || admits(shard, capacity - usedSlots));
    }

    /** Takes a slot for a batch, or with no bytes for a question. The caller fills in the rest of the descriptor. */
    Slot take(Client client, ShardLink shard, long principal, long publisher, int batchBytes) {
        Slot slot = nextFree();
        if (slot.state != State.FREE || usedSlots++ >= capacity) {
            throw new IllegalStateException("a ring slot would be reused while an unordered batch is in it");
        }
        slot.token = ++uses << INDEX_BITS | slot.index;
        slot.principal = principal;
        slot.publisher = publisher;
        slot.attach(client, shard);
        change(slot, batchBytes == 0 ? State.ORDERING : State.WRITING, BrokerOutcomes.units(batchBytes, unitBytes));
        return slot;
    }

    /** The slot of a token, or null if that use has ended. */
    @Nullable
    Slot find(long token) {
        int index = (int) token & ((1 << INDEX_BITS) - 1);
        Slot slot = index < slots.size() ? slots.get(index) : null;
        return slot != null && slot.token == token && slot.state != State.FREE ? slot : null;
    }

    /** Reads a token's slot, so that it is in the cache when it is needed. The result only keeps the reads alive. */
    long touch(long token) {
        int index = (int) token & ((1 << INDEX_BITS) - 1);
        return index < slots.size() ? slots.get(index).touch() : 0;
    }

    /** The slot of a batch that has yet to go to its shard. */
    Slot writing(long token) {
        Slot slot = find(token);
        if (slot == null || slot.state != State.WRITING) {
            throw new IllegalStateException("a batch lost its ring slot while it was being stored");
        }
        return slot;
    }

    /** The slot of a batch that has been synced, whose bytes no longer count. */
    Slot stored(long token) {
        Slot slot = writing(token);
        change(slot, State.ORDERING, 1);
        return slot;
    }

    /** Moves a slot to the parked table, unless that is full, in all or for this publisher. */
    boolean park(Slot slot) {
        if (parked >= parkedCapacity || byPublisher.get(key(slot.principal, slot.publisher)) >> 32 >= parkedForOne) {
            return false;
        }
        usedSlots--;
        change(slot, State.PARKED, 0);
        return true;
    }

    void free(Slot slot) {
        if (slot.state == State.FREE || slot.state == State.WRITING) {
            throw new IllegalStateException("a ring slot was freed while " + slot.state);
        }
        usedSlots -= slot.state == State.PARKED ? 0 : 1;
        change(slot, State.FREE, 0);
        slot.attach(null, null);
    }

    /** Counts a slot against its bucket's new owner. */
    void move(Slot slot, ShardLink shard) {
        slot.shard().count(slot, -1);
        slot.attach(slot.client(), shard);
        shard.count(slot, 1);
    }

    /** The slots in use, oldest first. It is for the rare times when all are sent again. */
    List<Slot> inUse() {
        return slots.stream()
                .filter(slot -> slot.state != State.FREE)
                .sorted(Comparator.comparingLong(slot -> slot.token))
                .toList();
    }

    boolean refersTo(long segment) {
        return slots.stream().anyMatch(slot -> slot.state != State.FREE && slot.segment == segment);
    }

    /** A quarter of the slots are kept free, so the search is short. */
    private Slot nextFree() {
        while (3 * slots.size() <= 4 * (usedSlots + parked)) {
            slots.add(new Slot(slots.size()));
        }
        do {
            cursor = cursor + 1 == slots.size() ? 0 : cursor + 1;
        } while (slots.get(cursor).state != State.FREE);
        return slots.get(cursor);
    }

    private static boolean admits(ShardLink shard, int freeUnits) {
        return shard.units() < (shard.isStalled() ? freeUnits / 2 + 1 : freeUnits * SHARD_MULTIPLE);
    }

    private void change(Slot slot, State state, int units) {
        int unitsChange = units - slot.units;
        int parkedChange = state == State.PARKED ? 1 : slot.state == State.PARKED ? -1 : 0;
        int storedUnits = slot.state == State.WRITING ? -unitsChange : 0;
        slot.client().storedUnits += storedUnits - slot.storedUnits;
        slot.storedUnits = storedUnits;
        slot.shard().count(slot, -1);
        slot.state = state;
        slot.units = units;
        slot.shard().count(slot, 1);
        usedUnits += unitsChange;
        share.count(slot.client(), unitsChange);
        parked += parkedChange;
        long key = key(slot.principal, slot.publisher);
        long both = unitsChange + parkedChange * ONE_PARKED;
        if (both != 0 && byPublisher.addTo(key, both) + both == 0) {
            byPublisher.remove(key);
        }
    }

    /** Only the shard knows whose an identity is, so here a sender can use up nothing but its own share. */
    private static long key(long principal, long publisher) {
        return publisher + principal * 0x9E3779B97F4A7C15L;
    }
}
