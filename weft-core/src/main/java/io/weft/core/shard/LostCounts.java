package io.weft.core.shard;

import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fact of the view: the names of whose counts recoveries have left only lower bounds. To resume from those could repeat messages, so such
 * a name opens only once its publisher or an operator has accepted that.
 */
@Tag(0x5D38C6F1)
public record LostCounts(List<OfRecovery> recoveries) {
    public static final LostCounts NONE = new LostCounts(List.of());

    /**
     * @param firstIdentity that of the recovery's history. A name with a later identity has been opened since
     * @param buckets those that have lost records, rising. Any name there may have had messages, even one that seems new
     * @param names others, by their first identities, rising
     */
    @Sized
    public record OfRecovery(long firstIdentity, int[] buckets, long[] names) {}

    static LostCounts in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(LostCounts.class), NONE);
    }

    /** From a recovery's command, once it has begun its history: these with the earlier ones. */
    public LostCounts addedTo(ClusterView view) {
        return new LostCounts(Stream.concat(
                        in(view).recoveries.stream(),
                        recoveries.stream()
                                .map(own ->
                                        new OfRecovery(SequencerContext.firstIdentity(view), own.buckets, own.names)))
                .toList());
    }

    /** The name is null if its bucket has no record of it. */
    boolean has(Bucket bucket, Bucket.@Nullable Name name) {
        return recoveries.stream()
                .filter(lost -> name == null || bucket.identity(name) < lost.firstIdentity)
                .anyMatch(lost -> Arrays.binarySearch(lost.buckets, bucket.number) >= 0
                        || (name != null && Arrays.binarySearch(lost.names, name.firstId()) >= 0));
    }
}
