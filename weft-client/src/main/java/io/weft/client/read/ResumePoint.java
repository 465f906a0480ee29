package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.lag.LagMessages.AskResume;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Finds out whether a reader whose position has been trimmed has lost a message, or only passed over those of others. */
public final class ResumePoint {
    private ResumePoint() {}

    /** {@code lossIsCertain} means something only if the position is below the log's start. */
    public record Found(long position, boolean lossIsCertain) {}

    /**
     * For a reader that {@link #find} lets go on: whether the archive must see it at its own position first. The counts do not tell where
     * dropped tombstones lay, and a reader that has moved up is no longer told of them. Ask it after that call, since tombstones may go meanwhile.
     */
    public static Call<Boolean> mayPassTombstones(ReadLoop home, Floors floors, long position, PassedFloors passed) {
        if (!floors.hasArchive() || floors.topics().isEmpty() || passed.isNew(position)) {
            return (onFound, onFailure) -> onFound.accept(false);
        }
        return (onFound, onFailure) -> ReadBounds.find(home, floors.topics())
                .start(now -> onFound.accept(new PassedFloors(now.gone()).passesTombstones(position)), onFailure);
    }

    /**
     * Gives the position from which it goes on, which is below the log's start unless it has lost nothing. It fails only for a
     * passing cause.
     *
     * @param floors for each slot, the position below which it wants nothing
     * @param passed what it does not miss
     */
    public static Call<Found> find(
            ReadLoop home,
            Filter filter,
            ReadOptions options,
            long position,
            long until,
            IntToLongFunction floors,
            PassedFloors passed) {
        long[] positions = new long[Slots.COUNT];
        Arrays.setAll(positions, slot -> filter.slots().has(slot) ? Math.max(position, floors.applyAsLong(slot)) : -1);
        Arrays.setAll(positions, slot -> positions[slot] < until ? positions[slot] : -1);
        return (onFound, onFailure) -> home.askLag(
                new AskResume(
                        filter.topics(), positions, passed.above(position).forRequest(), options.readScope(), until),
                resume -> onFound.accept(new Found(
                        resume.lost() ? position : Math.max(position, resume.start()),
                        resume.certain() && options.wantsWholeSlots())),
                failure -> {
                    if (failure.isPassing()) {
                        onFailure.accept(failure);
                    } else {
                        onFound.accept(new Found(position, false));
                    }
                });
    }
}
