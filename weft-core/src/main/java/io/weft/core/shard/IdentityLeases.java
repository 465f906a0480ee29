package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.core.shard.Change.ExpiredEarly;
import io.weft.core.shard.Change.Leased;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one bucket has promised its publishers without a name: that a repeat of the open gets the same identity, and for how
 * long that may stay idle. A lease ends with its identity, so the bucket's slots bound them.
 *
 * <p>A lowered expiry ends identities that their clients still trust. How far those got is kept, so that any owner can tell
 * such a client that its batch was not ordered.
 */
final class IdentityLeases {
    private static final int MAX_EXPIRED_EARLY = 128;

    /** Their next sequences, oldest first. At the limit the oldest is forgotten. */
    private final Long2LongLinkedOpenHashMap expiredEarly = new Long2LongLinkedOpenHashMap(0);

    // By slot. A publisher of 0 marks a slot without a lease.
    private long[] publishers = {};
    private long[] nonces = {};
    private long[] expiriesNs = {};
    private int size;

    boolean isEmpty() {
        return size == 0 && expiredEarly.isEmpty();
    }

    /** The lease that an open with this nonce got, of a publisher that {@code isOwn} accepts. */
    @Nullable
    Leased find(long nonce, LongPredicate isOwn) {
        for (int slot = 0; slot < nonces.length; slot++) {
            if (nonces[slot] == nonce && publishers[slot] != 0 && isOwn.test(publishers[slot])) {
                return at(slot);
            }
        }
        return null;
    }

    /** It is 0 for an identity from before format 5. */
    long expiryNs(long publisher) {
        return has(publisher) ? expiriesNs[Buckets.slot(publisher)] : 0;
    }

    void put(Leased lease) {
        int slot = Buckets.slot(lease.publisher());
        if (slot >= publishers.length) {
            int slots = slot + slot / 4 + 1;
            publishers = Arrays.copyOf(publishers, slots);
            nonces = Arrays.copyOf(nonces, slots);
            expiriesNs = Arrays.copyOf(expiriesNs, slots);
        }
        publishers[slot] = lease.publisher();
        nonces[slot] = lease.nonce();
        expiriesNs[slot] = lease.expiryNs();
        size++;
    }

    void put(ExpiredEarly expired) {
        if (expiredEarly.size() == MAX_EXPIRED_EARLY) {
            expiredEarly.removeFirstLong();
        }
        expiredEarly.put(expired.publisher(), expired.nextSequence());
    }

    /** Whether an identity is known to have expired with nothing ordered from this sequence on. */
    boolean expiredBefore(long publisher, long sequence) {
        return sequence >= expiredEarly.getOrDefault(publisher, Long.MAX_VALUE);
    }

    void drop(long publisher) {
        if (has(publisher)) {
            publishers[Buckets.slot(publisher)] = 0;
            size--;
        }
    }

    void save(ByteBuf out) {
        out.writeInt(size);
        for (int slot = 0; slot < publishers.length; slot++) {
            if (publishers[slot] != 0) {
                Wire.write(out, Leased.class, at(slot));
            }
        }
        out.writeInt(expiredEarly.size());
        expiredEarly.forEach(
                (publisher, next) -> Wire.write(out, ExpiredEarly.class, new ExpiredEarly(publisher, next)));
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            put(Wire.read(in, Leased.class));
        }
        for (int left = in.readInt(); left > 0; left--) {
            put(Wire.read(in, ExpiredEarly.class));
        }
    }

    private boolean has(long publisher) {
        int slot = Buckets.slot(publisher);
        return slot < publishers.length && publishers[slot] == publisher;
    }

    private Leased at(int slot) {
        return new Leased(publishers[slot], nonces[slot], expiriesNs[slot]);
    }
}
