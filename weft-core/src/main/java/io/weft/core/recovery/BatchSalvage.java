package io.weft.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.PartDecoder;
import io.weft.core.archive.file.Rows;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.epochlog.Substitutes;
import io.weft.core.host.Steps;
import io.weft.core.view.ClusterView;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Done;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The part of a recovery that puts lost messages back into the log, if topics' files have them. They become {@link Substitutes} with their
 * old positions, so all readers agree on them. It reads the files twice: for the plan, and to store the batches. It is used on the loop of its
 * {@link SurvivingCopies}.
 */
final class BatchSalvage {
    private final SurvivingCopies surviving;
    private final Loop loop;
    private final ClusterView view;
    private final PartDecoder decoder = new PartDecoder();

    /** Those of earlier recoveries that are left, and then also the new ones. */
    private final List<Substitutes.Batch> batches = new ArrayList<>();

    private final PositionSet left = new PositionSet();

    /** Where those of earlier recoveries are lost, or their tables. */
    private final PositionSet lostAgain = new PositionSet();

    private final PositionSet wanted = new PositionSet();

    /** One range for each new batch. */
    private final PositionSet found = new PositionSet();

    private final List<Section> sections = new ArrayList<>();
    private long foundBytes;

    private record Section(ArchiveFile file, Footer footer, List<Footer.Block> blocks) {}

    BatchSalvage(SurvivingCopies surviving, ClusterView view) {
        this.surviving = surviving;
        this.loop = surviving.cluster().loop();
        this.view = view;
    }

    /** Finds out what is left of the earlier substitutes. All else is for afterwards. */
    CompletableFuture<Void> readEarlier() {
        List<Substitutes.Table> kept = Substitutes.in(view).tables().stream()
                .filter(table -> table.range().end() > view.start())
                .toList();
        return kept.isEmpty() ? completedFuture(null) : Steps.forEach(loop, kept, this::readEarlier);
    }

    /** Where the substitute that has a position begins, or else that position. A gap shows only those that begin in it. */
    long firstOfBatchAt(long position) {
        return batches.stream()
                .filter(batch ->
                        batch.position() <= position && position < batch.range().end())
                .mapToLong(Substitutes.Batch::position)
                .findAny()
                .orElse(position);
    }

    /** What the log has had until now of a lost batch or slice, in order. {@code news} unless an earlier recovery gave that up. */
    Stream<PositionRange> lostOf(PositionRange range, boolean news) {
        return news ? left.outside(range) : lostAgain.within(range);
    }

    /** After {@link #findIn}: whether any of that is given up. */
    boolean givesUpAny(PositionRange range, boolean news) {
        return lostOf(range, news).flatMap(this::withoutFound).findAny().isPresent();
    }

    /** After {@link #findIn}: the size of the new batches. */
    long foundBytes() {
        return foundBytes;
    }

    Stream<PositionRange> withoutFound(PositionRange range) {
        return found.outside(range);
    }

    /** Looks for lost positions in files of one topic each, and gives the ranges that it has not found. A damaged section has none. */
    CompletableFuture<List<PositionRange>> findIn(List<ArchiveFile> files, List<PositionRange> lost) {
        lost.forEach(wanted::add);
        return Steps.forEach(
                        loop,
                        files,
                        file -> unlessDamaged(file.footer()
                                .thenCompose(footer -> Steps.forEach(
                                        loop,
                                        footer.sections(),
                                        blocks -> unlessDamaged(findIn(new Section(file, footer, blocks)))))))
                .thenApply(done -> lost.stream().flatMap(this::withoutFound).toList());
    }

    /** Stores what it has found, and gives the fact that has it and what is left of the earlier ones. */
    CompletableFuture<Substitutes> store(Supplier<SubstituteWriter> writers) {
        if (sections.isEmpty() && lostAgain.ranges() == 0) {
            return completedFuture(Substitutes.in(view));
        }
        SubstituteWriter writer = writers.get();
        return Steps.forEach(
                        loop,
                        sections,
                        section -> show(section, writer::add)
                                .thenCompose(shown -> writer.flush())
                                .thenAccept(batches::addAll))
                .thenCompose(stored -> {
                    batches.sort(Comparator.comparingLong(Substitutes.Batch::position));
                    return writer.list(batches);
                });
    }

    private CompletableFuture<?> readEarlier(Substitutes.Table table) {
        if (surviving.lacking().lacks(table.ref())) {
            lostAgain.add(table.range());
            return completedFuture(null);
        }
        return surviving.read(table.ref()).thenAccept(payload -> {
            for (Substitutes.Batch batch : Substitutes.decode(payload).values()) {
                if (surviving.lacking().lacks(batch.ref())) {
                    lostAgain.add(batch.range());
                } else if (batch.range().end() > view.start()) {
                    left.add(batch.range());
                    batches.add(batch);
                }
            }
        });
    }

    private CompletableFuture<?> findIn(Section section) {
        if (section.blocks.stream()
                .allMatch(block -> wanted.within(new PositionRange(block.first(), block.end()))
                        .findAny()
                        .isEmpty())) {
            return completedFuture(null);
        }
        List<PositionRange> runs = new ArrayList<>();
        long[] bytes = {0};
        SubstituteBuilder builder = new SubstituteBuilder(loop.allocator(), (range, batch) -> {
            runs.add(range);
            bytes[0] += batch.readableBytes();
        });
        return show(section, builder::add)
                .whenComplete((shown, thrown) -> builder.endRun())
                .thenRun(() -> {
                    if (!runs.isEmpty() && left.ranges() + found.ranges() + runs.size() <= Substitutes.MOST) {
                        runs.forEach(found::add);
                        sections.add(section);
                        foundBytes += bytes[0];
                    }
                });
    }

    /** Shows the wanted messages. A recovery may have listed the file with an earlier end. */
    private CompletableFuture<Done> show(Section section, ObjIntConsumer<Rows> viewer) {
        surviving.requireOpen();
        return section.file.show(section.footer, section.blocks, decoder, loop.allocator(), (rows, row) -> {
            if (rows.position(row) < section.file.info().to() && wanted.has(rows.position(row))) {
                viewer.accept(rows, row);
            }
        });
    }

    private static <T> CompletableFuture<T> unlessDamaged(CompletableFuture<T> read) {
        return read.exceptionallyCompose(
                thrown -> Steps.cause(thrown).isPassing() ? failedFuture(thrown) : completedFuture(null));
    }
}
