package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/**
 * How long one bucket's identities are known to have been silent, for the next owner to count on from. A slot has at most one mark. It
 * names the identity and its next sequence, so an open or an outcome voids it with no further record.
 */
final class IdleMarks {
    private final Int2ObjectMap<Change.Idle> bySlot = new Int2ObjectLinkedOpenHashMap<>(0);

    boolean isEmpty() {
        return bySlot.isEmpty();
    }

    long idleNs(long publisher, long nextSequence) {
        Change.Idle mark = bySlot.get(Buckets.slot(publisher));
        return mark != null && mark.publisher() == publisher && mark.nextSequence() == nextSequence ? mark.idleNs() : 0;
    }

    void put(Change.Idle mark) {
        bySlot.put(Buckets.slot(mark.publisher()), mark);
    }

    void drop(long publisher) {
        bySlot.remove(Buckets.slot(publisher));
    }

    void save(ByteBuf out) {
        out.writeInt(bySlot.size());
        bySlot.values().forEach(mark -> Wire.write(out, Change.Idle.class, mark));
    }

    void load(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            put(Wire.read(in, Change.Idle.class));
        }
    }
}
