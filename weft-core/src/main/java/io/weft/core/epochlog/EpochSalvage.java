package io.weft.core.epochlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epochlog.EpochMessages.Directory;
import io.weft.core.host.Steps;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * What is left of the epoch log after a loss. It finds the directory that does without the lost records, and walks the
 * epochs through that. A lost record's epochs are taken from the blocks that lay below it, or from an index server's
 * memory. Where neither has them, there is a gap. It changes nothing, and is used on the loop of its {@link SurvivingCopies}.
 */
public final class EpochSalvage {
    private static final int BLOCK_BYTES = 512 << 10;

    /** In place of a segment: the block is in memory, and the offset is its number among those to be stored. */
    private static final long UNSTORED = -1;

    private final SurvivingCopies surviving;
    private final Loop loop;
    private final Taken log;
    private final List<Span> blocks = new ArrayList<>();
    private final List<Replacement> replacements = new ArrayList<>();
    private final List<ArchiveRecord> unstored = new ArrayList<>();
    private final Set<Span> newGaps = new HashSet<>();
    private final TreeMap<Long, Found> found = new TreeMap<>();
    private final TreeMap<Long, Epoch> remembered = new TreeMap<>();
    private long earliestGap;
    private long position;
    private long lastWallMs;

    /** The root's part of the epoch log at one moment. Only {@link EpochLog} makes it. */
    public static final class Taken {
        final Directory directory;
        final List<Epoch> unarchived;
        final long start;

        Taken(Directory directory, List<Epoch> unarchived, long start) {
            this.directory = directory;
            this.unarchived = unarchived;
            this.start = start;
        }
    }

    /** A change to the directory, for {@link EpochLog#mend}. */
    public record Mend(List<Replacement> replacements, List<Span> stored) {}

    record Replacement(Span damaged, List<Span> spans) {}

    /** A block that a scan came upon. */
    private record Found(Span span, long firstPosition) {}

    /** Hears of the log in order. */
    public interface Visitor {
        /** Whether a slice is to be visited, which may take a fetch. */
        boolean wants(long epoch, Granted slice);

        void onSlice(long epoch, Granted slice);

        /** A stored slice that is lost, wanted or not. {@code news} unless an earlier recovery gave it up. */
        void onLostSlice(long epoch, Granted slice, boolean news);

        /** The epochs below {@code endEpoch} that hold these positions are lost. */
        void onGap(long endEpoch, long firstPosition, long endPosition, boolean news);
    }

    public EpochSalvage(SurvivingCopies surviving, Taken log) {
        this.surviving = surviving;
        this.loop = surviving.cluster().loop();
        this.log = log;
    }

    /** Epochs below this have been trimmed. */
    public long firstEpoch() {
        return log.directory.firstEpoch();
    }

    /**
     * Reads the pages, and replaces what is lost. All else is for afterwards.
     *
     * @param earliest gives, for the log's start, the position below which no gap begins
     */
    public CompletableFuture<Void> mend(LongUnaryOperator earliest) {
        earliestGap = earliest.applyAsLong(log.start);
        CompletableFuture<Void> searched = surviving.lastLostMark(Kind.EPOCHS) < 0
                ? completedFuture(null)
                : surviving
                        .scan(Kind.EPOCHS, this::onScanned)
                        .thenCompose(scanned -> RememberedEpochs.collect(surviving.cluster(), remembered));
        return searched.thenCompose(done -> Steps.forEach(
                loop,
                log.directory.spans(),
                top -> mend(top).thenAccept(spans -> {
                    if (!spans.equals(List.of(top))) {
                        replacements.add(new Replacement(top, spans));
                    }
                })));
    }

    /** The payloads of the blocks that must be stored before the directory can be mended. */
    public List<byte[]> unstored() {
        return unstored.stream()
                .map(block -> Wire.toBytes(ArchiveRecord.class, block))
                .toList();
    }

    /** The change, given where those blocks were stored. */
    public Mend mendWith(List<RecordRef> places) {
        List<Span> stored = IntStream.range(0, places.size())
                .mapToObj(i -> unstored.get(i).storedAt(places.get(i)))
                .toList();
        Function<Span, Span> placed =
                span -> span.ref().segment() == UNSTORED ? stored.get(span.ref().offset()) : span;
        return new Mend(
                replacements.stream()
                        .map(each -> new Replacement(
                                each.damaged, each.spans.stream().map(placed).toList()))
                        .toList(),
                stored);
    }

    /** Visits the epochs from one on. {@code earlier} is what earlier recoveries gave up. */
    public CompletableFuture<Void> walk(long fromEpoch, GivenUp earlier, Visitor visitor) {
        long from = Math.max(fromEpoch, firstEpoch());
        List<Span> ahead = blocks.subList(Key.NUMBER.searchSpans(blocks, from), blocks.size());
        return Steps.forEach(loop, ahead, block -> {
                    if (block.isGap()) {
                        visitor.onGap(
                                block.endEpoch(), block.gapPosition(), block.endPosition(), newGaps.contains(block));
                        return completedFuture(null);
                    }
                    return read(block)
                            .thenCompose(record ->
                                    visit(record.epochs(), Math.max(from, block.firstEpoch()), earlier, visitor));
                })
                .thenCompose(
                        archived -> visit(log.unarchived, Math.max(from, log.directory.endEpoch()), earlier, visitor));
    }

    private CompletableFuture<Void> visit(List<Epoch> epochs, long from, GivenUp earlier, Visitor visitor) {
        return Steps.forEach(loop, epochs.subList(Key.NUMBER.searchEpochs(epochs, from), epochs.size()), epoch -> {
            Map<RecordRef, CompletableFuture<ByteBuf>> bodies = new LinkedHashMap<>();
            Granted slice = new Granted();
            slice.start(epoch);
            while (slice.next()) {
                RecordRef stored = slice.stored();
                if (stored != null && !surviving.lacking().lacks(stored) && visitor.wants(epoch.number(), slice)) {
                    bodies.put(stored, surviving.read(stored));
                }
            }
            return CompletableFuture.allOf(bodies.values().toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> visit(epoch, bodies, earlier, visitor));
        });
    }

    private void visit(
            Epoch epoch, Map<RecordRef, CompletableFuture<ByteBuf>> bodies, GivenUp earlier, Visitor visitor) {
        Granted slice = new Granted();
        slice.start(epoch);
        while (slice.next()) {
            RecordRef stored = slice.stored();
            if (stored != null && surviving.lacking().lacks(stored)) {
                visitor.onLostSlice(epoch.number(), slice, !earlier.lacks(stored));
            } else if (visitor.wants(epoch.number(), slice)) {
                if (stored != null) {
                    slice.setBody(Objects.requireNonNull(bodies.get(stored)).join());
                }
                visitor.onSlice(epoch.number(), slice);
            }
        }
    }

    /** The spans that can stand for one: itself, if nothing in or below it is lost. */
    private CompletableFuture<List<Span>> mend(Span span) {
        if (span.endEpoch() <= firstEpoch()) {
            pass(span);
            return completedFuture(List.of(span));
        }
        boolean lost = !span.isGap() && surviving.lacking().lacks(span.ref());
        if (lost || span.level() == 0) {
            List<Span> spans = lost ? replace(span) : List.of(span);
            blocks.addAll(spans);
            pass(span);
            return completedFuture(spans);
        }
        List<Span> below = new ArrayList<>();
        return read(span)
                .thenCompose(page -> Steps.forEach(
                                loop, page.spans(), child -> mend(child).thenAccept(below::addAll))
                        .thenApply(done -> below.equals(page.spans()) ? List.of(span) : below));
    }

    private void pass(Span span) {
        position = span.endPosition();
        lastWallMs = span.lastWallMs();
    }

    private List<Span> replace(Span lost) {
        List<Span> spans = new ArrayList<>();
        for (long next = Math.max(lost.firstEpoch(), firstEpoch()); next < lost.endEpoch(); ) {
            Map.Entry<Long, Found> floor = found.floorEntry(next);
            Span block = floor == null ? null : floor.getValue().span;
            Span piece;
            if (block != null && block.endEpoch() > next && block.endEpoch() <= lost.endEpoch()) {
                piece = new Span(0, next, block.endEpoch(), block.endPosition(), block.lastWallMs(), block.ref());
            } else {
                piece = remembered.containsKey(next) ? rememberedFrom(next, lost) : gapFrom(next, lost);
            }
            spans.add(piece);
            pass(piece);
            next = piece.endEpoch();
        }
        return spans;
    }

    private Span rememberedFrom(long first, Span lost) {
        List<Epoch> epochs = new ArrayList<>();
        int bytes = 0;
        for (long next = first; next < lost.endEpoch() && remembered.containsKey(next) && bytes < BLOCK_BYTES; next++) {
            Epoch epoch = Objects.requireNonNull(remembered.get(next));
            epochs.add(epoch);
            bytes += epoch.encodedBytes();
        }
        ArchiveRecord block = ArchiveRecord.block(epochs);
        unstored.add(block);
        return block.storedAt(new RecordRef(UNSTORED, unstored.size() - 1, bytes));
    }

    /** A gap up to the next epoch that is at hand. It has the time of the span's end, or else of what came before it. */
    private Span gapFrom(long first, Span lost) {
        long end = lost.endEpoch();
        long endPosition = lost.endPosition();
        long wallMs = lost.lastWallMs();
        Map.Entry<Long, Found> block = found.higherEntry(first);
        if (block != null && block.getKey() < end) {
            end = block.getKey();
            endPosition = block.getValue().firstPosition;
            wallMs = lastWallMs;
        }
        Map.Entry<Long, Epoch> epoch = remembered.higherEntry(first);
        if (epoch != null && epoch.getKey() < end) {
            end = epoch.getKey();
            endPosition = epoch.getValue().firstPosition();
            wallMs = lastWallMs;
        }
        Span gap = Span.gap(first, end, Math.min(Math.max(position, earliestGap), endPosition), endPosition, wallMs);
        newGaps.add(gap);
        return gap;
    }

    private void onScanned(RecordRef ref, ByteBuf payload) {
        ArchiveRecord record = ArchiveRecord.decode(payload);
        if (!record.epochs().isEmpty()) {
            Found block = new Found(record.storedAt(ref), record.epochs().get(0).firstPosition());
            // A block that was written twice was committed at its later place.
            found.put(block.span.firstEpoch(), block);
        }
    }

    private CompletableFuture<ArchiveRecord> read(Span span) {
        return span.ref().segment() == UNSTORED
                ? completedFuture(unstored.get(span.ref().offset()))
                : surviving.read(span.ref()).thenApply(ArchiveRecord::decode);
    }
}
