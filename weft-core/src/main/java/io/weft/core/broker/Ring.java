package io.weft.core.broker;

import io.weft.core.broker.Slot.State;
import io.weft.core.shard.Descriptors;
import io.weft.protocol.publish.BrokerOutcomes;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane's ring and parked table. Both draw on one pool of slots, so parking copies nothing.
 *
 * <p>It keeps these true:
 *
 * <ul>
 *   <li>A slot is reused only after it was freed, and an answer for an earlier use never finds it.
 *   <li>The ring has a fixed number of units. A descriptor takes one, and its batch takes more by size until it is
 *       synced. Only the last batch admitted can overshoot.
 *   <li>The last slots are for questions, so gaps can always be given up on. Parked batches take nothing of the ring.
 *   <li>A shard that stalls keeps little of it: its descriptors are set aside in the parked table, up to half of that.
 * </ul>
 */
final class Ring {
    private static final int SHARD_MULTIPLE = 4;
    private static final int INDEX_BITS = 25;

    private final int capacity;
    private final int unitBytes;
    private final int parkedCapacity;
    private final int parkedForOne;
    /** Slots are taken in turn, so that batches which travel together lie together in memory. */
    private final List<Slot> slots = new ArrayList<>();

    private final Long2IntOpenHashMap parkedByPublisher = new Long2IntOpenHashMap();

    private int cursor;
    private long uses;
    private int usedSlots;
    private int usedUnits;
    private int writingUnits;
    private int writers;
    private int parked;

    Ring(int capacity, long capacityBytes, int parkedCapacity) {
        this.capacity = capacity;
        this.unitBytes = (int) Math.max(1, capacityBytes / capacity);
        this.parkedCapacity = parkedCapacity;
        this.parkedForOne = Math.max(1, parkedCapacity / 32);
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

    /** The units of the batches that are being stored. */
    int writingUnits() {
        return writingUnits;
    }

    /** How many connections those came on. */
    int writers() {
        return writers;
    }

    /** What is left for batches. One of any size may enter while this is positive. */
    int freeUnits() {
        return Math.min(capacity - usedUnits, capacity - Math.max(1, capacity / 64) - usedSlots);
    }

    /** Whether a shard has so many descriptors to answer that its publishers should wait, and leave the rest to others. */
    boolean isCrowdedBy(ShardLink shard) {
        int free = capacity - usedSlots;
        return shard.unanswered() >= (shard.isStalled() ? free / 2 + 1 : (free + 1) * SHARD_MULTIPLE);
    }

    boolean admitsQuestion(ShardLink shard) {
        return usedSlots < capacity && !(shard.isStalled() && isCrowdedBy(shard));
    }

    /** Takes a slot for a batch, or with no bytes for a question. The caller fills in the rest of the descriptor. */
    Slot take(LaneClient client, ShardLink shard, long principal, long publisher, int batchBytes) {
        Slot slot = nextFree();
        if (slot.state != State.FREE || usedSlots >= capacity) {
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
        if (parked >= parkedCapacity || parkedByPublisher.get(key(slot.principal, slot.publisher)) >= parkedForOne) {
            return false;
        }
        change(slot, State.PARKED, 0);
        return true;
    }

    /** Makes room for other shards' batches, when one that has stalled crowds the ring. */
    void setAside(ShardLink shard) {
        boolean due = shard.isStalled() && shard.inRing() > (capacity - usedSlots) / 2;
        for (int i = 0; due && i < slots.size() && parked < parkedCapacity / 2; i++) {
            Slot slot = slots.get(i);
            if (slot.state == State.ORDERING && slot.shard() == shard) {
                change(slot, State.ASIDE, 0);
            }
        }
    }

    void free(Slot slot) {
        if (slot.state == State.FREE || slot.state == State.WRITING) {
            throw new IllegalStateException("a ring slot was freed while " + slot.state);
        }
        change(slot, State.FREE, 0);
        slot.attach(null, null);
        slot.otherTopics = LongArrays.EMPTY_ARRAY;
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

    List<Slot> batchesFromBefore(long deletion) {
        return slots.stream()
                .filter(slot ->
                        slot.state != State.FREE && slot.kind == Descriptors.ORDER && slot.knownDeletion < deletion)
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

    private void change(Slot slot, State state, int units) {
        count(slot, -1);
        slot.storedUnits = slot.state == State.WRITING ? slot.units - units : 0;
        slot.state = state;
        slot.units = units;
        count(slot, 1);
    }

    private void count(Slot slot, int sign) {
        LaneClient client = slot.client();
        client.units += sign * slot.units;
        client.storedUnits += sign * slot.storedUnits;
        slot.shard().count(slot, sign);
        usedUnits += sign * slot.units;
        switch (slot.state) {
            case WRITING -> {
                writingUnits += sign * slot.units;
                writers += Integer.signum(client.writing + sign) - Integer.signum(client.writing);
                client.writing += sign;
                usedSlots += sign;
            }
            case ORDERING -> usedSlots += sign;
            case ASIDE -> parked += sign;
            case PARKED -> {
                parked += sign;
                long key = key(slot.principal, slot.publisher);
                if (parkedByPublisher.addTo(key, sign) + sign == 0) {
                    parkedByPublisher.remove(key);
                }
            }
            case FREE -> {}
        }
    }

    /** Only the shard knows whose an identity is, so here a sender can use up nothing but its own share. */
    private static long key(long principal, long publisher) {
        return publisher + principal * 0x9E3779B97F4A7C15L;
    }
}
