package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.wire.Wire;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The notes of one bucket's names. A name has at most one, which lasts as long as its count. They are saved after all
 * else of the bucket, and only if there are any, which format 1 cannot have.
 */
final class Notes {
    private final SortedMap<Integer, NameNote> bySlot = new TreeMap<>();

    NameNote.Kept get(long publisher) {
        NameNote note = bySlot.get(Buckets.slot(publisher));
        return new NameNote.Kept(note == null ? null : note.bytes());
    }

    /** Whether a request of the name's current identity replaces the note. */
    boolean isNews(NameNote request) {
        NameNote note = bySlot.get(Buckets.slot(request.publisher()));
        return request.bytes() != null
                && (note == null || note.publisher() != request.publisher() || note.serial() < request.serial());
    }

    /** The name's count when the identity that kept its note ended, or negative. Later messages are other identities'. */
    long reach(long publisher) {
        NameNote note = bySlot.get(Buckets.slot(publisher));
        return note == null ? -1 : ~note.serial();
    }

    /** The note with its reach, if that changes as an identity ends at a count. A recovery can have lowered the count. */
    @Nullable
    NameNote sealed(long publisher, long ordered) {
        NameNote note = bySlot.get(Buckets.slot(publisher));
        return note != null && (note.publisher() == publisher || ordered < reach(publisher))
                ? new NameNote(note.publisher(), ~ordered, Objects.requireNonNull(note.bytes()))
                : null;
    }

    void put(NameNote note) {
        bySlot.put(Buckets.slot(note.publisher()), note);
    }

    void drop(long publisher) {
        bySlot.remove(Buckets.slot(publisher));
    }

    void save(ByteBuf out) {
        bySlot.values().forEach(note -> Wire.write(out, NameNote.class, note));
    }

    void load(ByteBuf in) {
        while (in.isReadable()) {
            put(Wire.read(in, NameNote.class));
        }
    }
}
