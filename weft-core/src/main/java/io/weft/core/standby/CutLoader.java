package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.core.root.PairFormat;
import io.weft.core.standby.PairCommands.LoadCut;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cuts that a standby's leader has got and not yet loaded. Each goes on from the one before, so they load in turn, and a failure drops
 * them all. What has been copied stays.
 */
final class CutLoader {
    static final String LACKS_COPIES = "some of the standby's segments have no copy on its running brokers."
            + " It fetches them again, unless a broker that is down has them: start or remove that";

    private final Pair pair;
    private final Leadership leadership;
    private final Loop loop;
    private final SegmentCopier copier;
    private final RoomMaker room;
    private final BiConsumer<Pending, @Nullable Failure> onEnded;
    private final Deque<Pending> pending = new ArrayDeque<>();

    /** A cut, with the window and the times of the question for it, and the time of the answer. */
    record Pending(Cut cut, long window, long askedMs, long askedNs, long cameNs) {}

    /** {@code onEnded} hears of each cut that has loaded or failed. */
    CutLoader(Pair pair, Leadership leadership, SegmentCopier copier, BiConsumer<Pending, @Nullable Failure> onEnded) {
        this.pair = pair;
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.copier = copier;
        this.room = new RoomMaker(pair, leadership);
        this.onEnded = onEnded;
    }

    int size() {
        return pending.size();
    }

    /** The cut that the next one must go on from, or null for the one that is loaded. */
    @Nullable
    Cut newest() {
        return pending.isEmpty() ? null : pending.getLast().cut;
    }

    /** For how long the oldest has been waiting. */
    long waitedNs() {
        return pending.isEmpty() ? 0 : loop.nowNs() - pending.getFirst().askedNs;
    }

    void add(Pending added) {
        pending.add(added);
        if (pending.size() == 1) {
            loadNext();
        } else if (added.cut.counters().format()
                == pending.getFirst().cut.counters().format()) {
            copier.fetchAhead(added.cut);
        }
    }

    private void loadNext() {
        Pending next = pending.getFirst();
        Steps.await(
                loop,
                completedFuture(next.cut)
                        .thenAccept(cut -> requireFormat(cut.counters().format()))
                        .thenCompose(same -> room.dropStrays(goneIn(next.cut)))
                        .thenCompose(dropped -> copy(next.cut))
                        .thenCompose(copied -> load(next)),
                loaded -> {
                    pending.removeFirst();
                    if (!pending.isEmpty() && leadership.isActive()) {
                        loadNext();
                    }
                    onEnded.accept(next, null);
                },
                failure -> {
                    pending.clear();
                    copier.forgetAhead();
                    onEnded.accept(next, failure);
                });
    }

    /** It fails until this cluster has been raised to the primary's format, or the primary to this one's. */
    private void requireFormat(int primarys) {
        pair.mirror.format().allow(primarys);
        int own = pair.root.view().format();
        if (Math.max(primarys, PairFormat.FIRST) != own) {
            throw unavailable("the clusters have different formats, until every node of the "
                    + (primarys > own ? "standby" : "primary") + " is up and runs the other's release");
        }
    }

    private static Steps.Stopped unavailable(String why) {
        return new Steps.Stopped(new Failure(Failure.Code.UNAVAILABLE, why));
    }

    private CompletableFuture<Done> copy(Cut cut) {
        return copier.copy(cut)
                .exceptionallyCompose(thrown -> copier.orders.takeFull()
                        ? room.free(goneIn(cut), cut.counters().start(), copier.bytesLeft())
                                .thenCompose(freed -> failedFuture(thrown))
                        : failedFuture(thrown));
    }

    /** The segments that the primary no longer had at the next cut. Those that only later cuts list are new. */
    private long[] goneIn(Cut cut) {
        LongSet listed = LongOpenHashSet.toSet(pending.stream()
                .flatMap(each -> each.cut.rows().stream())
                .mapToLong(row -> row.segment().id()));
        return LongStream.concat(
                        cut.base() == 0 ? pair.segments.closedIds() : Arrays.stream(cut.gone()),
                        pair.root.view().unclosedSegments().keySet().stream().mapToLong(id -> id))
                .filter(id -> !listed.contains(id))
                .toArray();
    }

    private CompletableFuture<Void> load(Pending next) {
        Cut cut = next.cut;
        long[] gone = goneIn(cut);
        if (cut.isLast() && !pair.segments.hasCopyOfEachBut(gone)) {
            throw unavailable(LACKS_COPIES);
        }
        List<Row> differing = cut.rows().stream().filter(pair.segments::differs).toList();
        byte[] bytes = Wire.toBytes(
                Cut.class, cut.toLoad(differing, gone, pair.segments.differing(cut.rows(), cut.tallies())));
        List<Integer> offsets = Stream.iterate(
                        0, offset -> offset < bytes.length, offset -> offset + CutSource.PAGE_BYTES)
                .toList();
        return Steps.forEach(loop, offsets, offset -> {
            byte[] piece = Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + CutSource.PAGE_BYTES));
            return leadership.commit(new LoadCut(offset, bytes.length, piece, next.window, next.askedMs));
        });
    }
}
