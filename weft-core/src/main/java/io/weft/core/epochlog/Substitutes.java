package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.weft.core.view.ClusterView;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The view's fact that lists the batches which recoveries have rebuilt from topics' files. Each stands in for positions of a lost batch
 * or slice. They and their tables lie in segments of batches, and are trimmed with those.
 *
 * @param tables in order. They do not overlap
 */
@Sized
@Tag(0x65B5AED9)
public record Substitutes(List<Table> tables) {
    public static final Substitutes NONE = new Substitutes(List.of());
    public static final int IN_A_TABLE = 8192;

    /** An index server's cache holds all their tables at once, which a long gap may need. Any further messages are given up. */
    public static final int MOST = RecordCache.LEAST_RECORDS * IN_A_TABLE;

    /** Where the list of those in a range is stored. */
    @Sized
    public record Table(PositionRange range, RecordRef ref) {}

    /** One rebuilt batch, with what a slice would say of it. */
    @Sized
    public record Batch(long position, int messages, RecordRef ref, int tag, long[] digest) {
        public PositionRange range() {
            return new PositionRange(position, position + messages);
        }
    }

    /** What a table's record holds, in order. */
    @Sized
    record Listed(List<Batch> batches) {}

    public static Substitutes in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(Substitutes.class), NONE);
    }

    public static byte[] encode(List<Batch> batches) {
        return Wire.toBytes(Listed.class, new Listed(batches));
    }

    /** By their positions. */
    public static SortedMap<Long, Batch> decode(ByteBuf payload) {
        SortedMap<Long, Batch> all = new TreeMap<>();
        Wire.read(payload, Listed.class).batches.forEach(batch -> all.put(batch.position, batch));
        return all;
    }
}
