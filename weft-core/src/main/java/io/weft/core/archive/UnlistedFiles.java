package io.weft.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.file.Footer;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.SurvivingCopies;
import io.weft.core.history.Lineage;
import io.weft.core.host.Steps;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Member;
import io.weft.core.view.UncheckedArchive;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.RecordRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that are stored though the manifest does not lead to them: those below a lost page, those that a root has forgotten, and
 * replaced ones that are held. It leaves out those of jobs that are known not to have committed, and of other histories.
 */
final class UnlistedFiles {
    private final List<Found> found = new ArrayList<>();

    private final SurvivingCopies surviving;
    private final Manifest manifest;
    private final Inventory inventory;
    private final ArchiveSalvage.Taken root;
    private final Map<Long, KeptTopic> topics;
    private final Map<String, FileEntry.Key> held = new HashMap<>();

    /**
     * A file that could be listed.
     *
     * @param sharedEnd its messages from here on are of a forgotten history
     * @param heldAs its key in a hold's series
     * @param jobHeldAs that of all its job's files, if an old log knows the job as unfinished
     * @param forgotten its segments that the catalog does not have
     */
    record Found(
            FileEntry file,
            FileLabel label,
            long sharedEnd,
            FileEntry.@Nullable Key heldAs,
            FileEntry.@Nullable Key jobHeldAs,
            List<GivenUp.Cut> forgotten) {
        long generation() {
            return FileNames.generationOf(file.stored().name());
        }
    }

    UnlistedFiles(SurvivingCopies surviving, Manifest manifest, Inventory inventory, ArchiveSalvage.Taken root) {
        this.surviving = surviving;
        this.manifest = manifest;
        this.inventory = inventory;
        this.root = root;
        this.topics = root.topics().stream().collect(Collectors.toMap(KeptTopic::series, topic -> topic));
        inventory.whole.stream()
                .filter(file -> file.series() >= FileEntry.HELD)
                .forEach(file -> held.put(file.stored().name(), file.key()));
    }

    /** The newest come first. */
    CompletableFuture<List<Found>> search() {
        return (ArchiveBounds.in(root.view()).hasWholeLog()
                        ? inventory.unlistedIn(root.folders())
                        : completedFuture(List.<StoredFile>of()))
                .thenCompose(this::considerAll)
                .thenCompose(done -> listBrokers())
                .thenCompose(this::considerAll)
                .thenApply(done -> found.stream()
                        .sorted(Comparator.comparingInt((Found each) -> each.label.history())
                                .thenComparingLong(Found::generation)
                                .reversed())
                        .toList());
    }

    private CompletableFuture<Set<StoredFile>> listBrokers() {
        Loop loop = surviving.cluster().loop();
        Set<StoredFile> files = new LinkedHashSet<>();
        return Steps.forEach(loop, surviving.runningBrokers(), broker -> {
                    long[] after = {0};
                    return Steps.repeat(
                            loop,
                            () -> surviving
                                    .ask(broker, new NameRecords.ListCopies(after[0]))
                                    .thenCompose(page -> {
                                        after[0] = page.segments().stream().reduce(0L, Math::max);
                                        return readNames(broker, page.segments(), files)
                                                .thenApply(done -> after[0] > 0);
                                    }));
                })
                .thenApply(done -> files);
    }

    private CompletableFuture<Void> readNames(Member broker, List<Long> copies, Set<StoredFile> files) {
        List<Long> unlisted = copies.stream()
                .filter(segment -> !inventory.segments.contains(segment))
                .filter(segment -> Arrays.binarySearch(root.segments(), segment) >= 0
                        || (UncheckedArchive.isIn(root.view()) && !surviving.has(new RecordRef(segment, 0, 1))))
                .toList();
        return Steps.forEach(
                surviving.cluster().loop(),
                unlisted,
                segment -> surviving
                        .ask(broker, new NameRecords.ReadNames(segment))
                        .thenAccept(named -> files.addAll(named.files())));
    }

    private CompletableFuture<Void> considerAll(Collection<StoredFile> files) {
        return Steps.forEach(
                surviving.cluster().loop(),
                files,
                file -> FileLabel.in(file.name())
                        .filter(label -> isWanted(file.name(), label))
                        .map(label -> consider(file, label))
                        .orElse(completedFuture(null)));
    }

    private boolean isWanted(String name, FileLabel label) {
        String prefix = FileNames.prefixOf(name);
        return (label.series() == FileEntry.WHOLE_LOG || topics.containsKey(label.series()))
                && label.info().from() < sharedEnd(label)
                && !root.unwanted().contains(name)
                && !root.unwanted().contains(prefix)
                && (!held.containsKey(prefix) || UncheckedArchive.isIn(root.view()));
    }

    private long sharedEnd(FileLabel label) {
        Lineage lineage = requireNonNull(root.view().fact(Lineage.class));
        return label.history() == lineage.number()
                ? Long.MAX_VALUE
                : lineage.sharedEndWith(label.history()).orElse(0);
    }

    /** Brokers keep segments that the catalog lacks only while they are told to. */
    private CompletableFuture<Void> consider(StoredFile stored, FileLabel label) {
        Collection<RecordRef> unknown = stored.runs().stream()
                .filter(run -> !surviving.has(run))
                .collect(Collectors.toMap(RecordRef::segment, run -> run, (earlier, later) -> later))
                .values();
        if (!unknown.isEmpty() && !UncheckedArchive.isIn(root.view())) {
            return completedFuture(null);
        }
        return Steps.all(unknown.stream().map(surviving::findForgotten).toList())
                .thenCompose(copies -> copies.stream().anyMatch(copy -> copy.nodes().length == 0)
                        ? completedFuture(null)
                        : open(stored, label, copies));
    }

    /** A forgotten history may have given the series to another topic. */
    private CompletableFuture<Void> open(StoredFile stored, FileLabel label, List<GivenUp.Cut> forgotten) {
        KeptTopic topic = topics.get(label.series());
        return manifest.open(new FileEntry(label.series(), label.info(), stored, new long[0]))
                .footer()
                .thenAccept(footer -> {
                    List<String> names = footer.topics().stream()
                            .map(Footer.TopicEntry::name)
                            .toList();
                    if (topic == null || names.contains(topic.name())) {
                        FileEntry file = new FileEntry(
                                label.series(),
                                label.info(),
                                stored,
                                TopicFilter.of(topic == null ? names : List.of()));
                        found.add(new Found(
                                file,
                                label,
                                sharedEnd(label),
                                held.get(stored.name()),
                                held.get(FileNames.prefixOf(stored.name())),
                                forgotten));
                    }
                })
                .exceptionallyCompose(
                        thrown -> Steps.cause(thrown).isPassing() ? failedFuture(thrown) : completedFuture(null));
    }
}
