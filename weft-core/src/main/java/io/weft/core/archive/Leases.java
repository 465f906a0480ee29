package io.weft.core.archive;

import static java.util.Objects.requireNonNull;

import io.weft.core.archive.JobMessages.Assignment;
import io.weft.core.archive.JobMessages.Assignments;
import io.weft.core.archive.JobMessages.Copied;
import io.weft.core.archive.JobMessages.Enlist;
import io.weft.core.archive.JobMessages.GrantLease;
import io.weft.core.archive.JobMessages.KeepRecords;
import io.weft.core.catalog.Catalog;
import io.weft.core.history.Lineage;
import io.weft.core.host.NodeSettings;
import io.weft.core.root.Refusal;
import io.weft.core.root.RootState;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Partner;
import io.weft.core.view.ViewChange;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's archivers, and the jobs that they hold. A generation is leased once, and ends once: it is committed, or it is fenced, and
 * then all that it stored is freed. So a job that runs on unaware can do no harm.
 */
final class Leases {
    private final RootState root;
    private final Catalog catalog;
    private final ManifestHead manifest;
    private final SortedMap<Integer, Enlist> archivers = new TreeMap<>();
    private final SortedMap<Long, Lease> leases = new TreeMap<>();
    private long nextGeneration = 1;

    /**
     * A job as the root knows it.
     *
     * @param segments those in which it has stored something
     * @param copied the result of a copy that waits for the ranges before it
     */
    @Sized
    record Lease(
            Assignment assignment,
            Task task,
            String prefix,
            boolean usesObjectStore,
            long[] segments,
            @Nullable Copied copied) {
        long generation() {
            return assignment.generation();
        }

        boolean storesObjects() {
            return usesObjectStore && task.kind().stores();
        }

        boolean isRunning() {
            return copied == null;
        }
    }

    @Sized
    record SavedLeases(long nextGeneration, List<Enlist> archivers, List<Lease> leases) {}

    Leases(RootState root, Catalog catalog, ManifestHead manifest) {
        this.root = root;
        this.catalog = catalog;
        this.manifest = manifest;
    }

    SavedLeases save() {
        return new SavedLeases(nextGeneration, archivers(), all());
    }

    void load(SavedLeases saved) {
        nextGeneration = saved.nextGeneration;
        archivers.clear();
        saved.archivers.forEach(this::enlist);
        leases.clear();
        saved.leases.forEach(this::put);
    }

    long nextGeneration() {
        return nextGeneration;
    }

    void skipPast(long generation) {
        nextGeneration = Math.max(nextGeneration, generation + 1);
    }

    List<Enlist> archivers() {
        return List.copyOf(archivers.values());
    }

    List<Lease> all() {
        return List.copyOf(leases.values());
    }

    /** By their first positions. */
    List<Lease> of(Task.Track track) {
        return leases.values().stream()
                .filter(lease -> lease.task.track().equals(track))
                .sorted(Comparator.comparingLong(lease -> lease.task.from()))
                .toList();
    }

    /** Refuses the request unless the generation's job may still be at work. */
    Lease running(long generation) {
        Lease lease = leases.get(generation);
        if (lease == null || !lease.isRunning()) {
            throw new Refusal(Failure.Code.FENCED, "the archiver's lease has ended");
        }
        return lease;
    }

    void enlist(Enlist archiver) {
        archivers.put(archiver.node(), archiver);
    }

    /** The store that the cluster is to use. From format 5 on most nodes must agree to a change, so that no single node can choose one, or none. */
    String namedStore(String present) {
        List<String> named = archivers.values().stream().map(Enlist::url).toList();
        long nodes = root.view().members().values().stream()
                .filter(member -> member.has(NodeSettings.Role.SEQUENCER) || archivers.containsKey(member.id()))
                .count();
        if (!present.isEmpty() && named.contains(present)) {
            return present;
        }
        return root.view().hasFormat(5)
                ? named.stream()
                        .distinct()
                        .filter(url -> Collections.frequency(named, url) > nodes / 2)
                        .findFirst()
                        .orElse(present)
                : named.stream().filter(url -> !url.isEmpty()).findFirst().orElse("");
    }

    /** A read-only cluster has the leases of its primary's nodes. */
    void onLost(int node) {
        if (!Partner.isReadOnly(root.view())) {
            archivers.remove(node);
            fence(lease -> lease.isRunning() && lease.assignment.node() == node);
        }
    }

    void endAll() {
        archivers.clear();
        fence(lease -> true);
    }

    Done grant(GrantLease command, Consumer<Lease> onLeased) {
        Assignment assignment = command.assignment();
        if (assignment.generation() == nextGeneration
                && archivers.containsKey(assignment.node())
                && leases.values().stream().noneMatch(lease -> lease.task.overlaps(command.task()))) {
            manifest.onLeased(nextGeneration);
            String prefix = FileNames.prefix(
                    requireNonNull(root.view().fact(Lineage.class)).history(), nextGeneration++, command.salt());
            put(new Lease(
                    assignment,
                    command.task(),
                    prefix,
                    ArchiveBounds.in(root.view()).hasWholeLog(),
                    new long[0],
                    null));
            announce();
            onLeased.accept(running(assignment.generation()));
        }
        return new Done();
    }

    Done keep(KeepRecords command) {
        Lease lease = running(command.generation());
        if (!command.runs().stream().allMatch(run -> catalog.isOpen(run.segment()))) {
            throw new Refusal(Failure.Code.NOT_FOUND, "a file's segment has been closed");
        }
        command.runs().forEach(run -> catalog.reference(run, 0));
        long[] segments = LongStream.concat(
                        Arrays.stream(lease.segments), command.runs().stream().mapToLong(RecordRef::segment))
                .distinct()
                .toArray();
        put(new Lease(lease.assignment, lease.task, lease.prefix, lease.usesObjectStore, segments, null));
        return new Done();
    }

    Done putOff(JobMessages.PutOffDeletions command) {
        running(command.generation());
        command.refused().forEach(manifest::putOff);
        return new Done();
    }

    /** Frees the archiver's slot, and what the copy did not reach of its range. */
    void park(Lease lease, Copied copied) {
        Task done = new Task(lease.task.kind(), lease.task.series(), lease.task.from(), copied.to());
        put(new Lease(lease.assignment, done, lease.prefix, lease.usesObjectStore, lease.segments, copied));
        announce();
    }

    /** Ends a lease whose files the manifest takes over. It may have other segments, of records that it had to store again. */
    void commit(Lease lease, Stream<StoredFile> files) {
        LongSet used = LongOpenHashSet.toSet(files.flatMapToLong(StoredFile::segments));
        Arrays.stream(lease.segments).filter(segment -> !used.contains(segment)).forEach(catalog::delete);
        remove(lease);
    }

    void fence(Predicate<Lease> doomed) {
        fence(doomed, manifest::freeAll);
    }

    boolean isAnyStoringObjects() {
        return leases.values().stream().anyMatch(Lease::storesObjects);
    }

    /** Fences the jobs that another root with this past may have gone on to commit. */
    void interruptAll() {
        fence(lease -> true, manifest::keepInterrupted);
    }

    private void fence(Predicate<Lease> doomed, Consumer<String> onPrefix) {
        for (Lease lease : leases.values().stream().filter(doomed).toList()) {
            Arrays.stream(lease.segments).forEach(catalog::delete);
            if (lease.storesObjects()) {
                onPrefix.accept(lease.prefix);
            }
            remove(lease);
        }
    }

    private void put(Lease lease) {
        leases.put(lease.generation(), lease);
    }

    private void remove(Lease lease) {
        leases.remove(lease.generation());
        if (lease.isRunning()) {
            announce();
        }
    }

    private void announce() {
        root.change(ViewChange.FactSet.of(new Assignments(leases.values().stream()
                .filter(Lease::isRunning)
                .map(Lease::assignment)
                .toList())));
    }
}
