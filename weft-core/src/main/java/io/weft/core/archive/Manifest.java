package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.RelayedReads.ReadObject;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.context.Cluster;
import io.weft.core.host.FileStore;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.net.Routes;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One loop's way to the archive's files. It asks the root for the manifest's present version, and caches pages, which never change. */
public final class Manifest {
    private static final int CACHED_PAGES = 32;
    private static final int TRIES = 3;
    static final String DAMAGED = "it is damaged. Put it back from a copy";

    static final Failure OTHER_STORE = new Failure(
            Failure.Code.UNAVAILABLE,
            "it cannot read the archive's manifest or latest files, which its store lacks: check its archive.endpoint, or put them back");

    final ManifestTree tree = new ManifestTree(this::page);

    private final Host host;
    private final Cluster cluster;
    private final Fetcher fetcher;
    private final StoreSilence silence;
    private final Map<String, CompletableFuture<ManifestTree.Page>> pages = new BoundedMap<>(CACHED_PAGES);
    private @Nullable FileStore objectStore;
    private boolean isVerified;
    private Function<ReadObject, CompletableFuture<ByteBuf>> objects = this::readOwn;

    /** Asks for the records of some topics, and the edits of their series and the whole log's. */
    @Tag(0x41C4B002)
    record AskManifest(List<String> topics) implements Request<State> {}

    /** The whole log's files reach from {@code logStart} to {@code logEnd}, but for the holes that recoveries have left, and the {@link ForcedGaps}. */
    record State(
            ManifestTree.Version version,
            long logStart,
            long logEnd,
            long localStart,
            List<KeptTopic> kept,
            @Added List<PositionRange> holes,
            @Added List<PositionRange> gaps) {}

    public Manifest(Host host, Cluster cluster, Fetcher fetcher) {
        this.host = host;
        this.cluster = cluster;
        this.fetcher = fetcher;
        this.silence = new StoreSilence(cluster.loop());
    }

    /**
     * About {@code most} files that end above a position, for a read of some topics, or with none of the whole log. They are the topics'
     * own if the position is below the log's start or in a hole, or if all have their own there. A listed file may be replaced and deleted at any time, so
     * a failure to read one counts only if it is listed again.
     */
    public CompletableFuture<Listing> files(long from, List<String> topics, int most) {
        return files(from, topics, topics, true, Math.max(1, most), TRIES);
    }

    /** The same with only the whole log's files. */
    public CompletableFuture<Listing> logFiles(long from, List<String> topics, int most) {
        return files(from, topics, List.of(), false, Math.max(1, most), TRIES);
    }

    /** The same with the whole log's files, and the topics' own only in its holes. */
    public CompletableFuture<Listing> patchedLogFiles(long from, List<String> topics, int most) {
        return files(from, topics, topics, false, Math.max(1, most), TRIES);
    }

    /** A listing with no files, for which only the root must answer. */
    public CompletableFuture<Listing> bounds(List<String> topics) {
        return ask(topics)
                .thenApply(state -> new Listing(
                        List.of(), 0, state.logStart, state.localStart, state.kept, state.holes, state.gaps));
    }

    /** Work for a position that the brokers have too does not wait for a silent store. {@code discard} gets a result that is too late. */
    public <T> CompletableFuture<T> unlessSilent(long position, CompletableFuture<T> work, Consumer<T> discard) {
        return work.isDone() || objectStore == null || position < cluster.view().start()
                ? work
                : silence.endsWaitFor(work, discard);
    }

    private CompletableFuture<State> ask(List<String> own) {
        CompletableFuture<State> state = new CompletableFuture<>();
        cluster.askRoot(new AskManifest(own), state::complete, Steps.failing(state));
        return state;
    }

    /** A page too may have been replaced since the root answered. */
    private CompletableFuture<Listing> files(
            long from, List<String> topics, List<String> own, boolean prefersOwn, int most, int tries) {
        return ask(own).thenCompose(state -> list(state, from, topics, prefersOwn, most)
                .exceptionallyCompose(
                        thrown -> tries > 1 && !Steps.cause(thrown).isPassing()
                                ? files(from, topics, own, prefersOwn, most, tries - 1)
                                : failedFuture(thrown)));
    }

    private CompletableFuture<Listing> list(State state, long from, List<String> topics, boolean prefersOwn, int most) {
        long keptEnd = state.kept.size() < topics.size()
                ? state.logStart
                : state.kept.stream().mapToLong(KeptTopic::end).min().orElse(state.logStart);
        PositionRange hole = state.holes.stream()
                .filter(next -> next.end() > from && !state.kept.isEmpty())
                .findFirst()
                .orElse(new PositionRange(Long.MAX_VALUE, Long.MAX_VALUE));
        long ownEnd = Math.max(prefersOwn ? keptEnd : 0, hole.first() <= from ? hole.end() : 0);
        List<CompletableFuture<List<FileEntry>>> scans = from < ownEnd
                ? state.kept.stream()
                        .map(topic -> scan(state.version, topic.series(), from, List.of(), most))
                        .toList()
                : List.of(scan(state.version, FileEntry.WHOLE_LOG, from, topics, most));
        return CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    List<FileEntry> found =
                            scans.stream().flatMap(scan -> scan.join().stream()).toList();
                    // No scan was cut short below the end of so many files.
                    long end = Math.min(
                            from < ownEnd ? ownEnd : Math.min(state.logEnd, hole.first()),
                            found.stream()
                                    .mapToLong(file -> file.info().to())
                                    .sorted()
                                    .skip(most - 1)
                                    .findFirst()
                                    .orElse(Long.MAX_VALUE));
                    List<ArchiveFile> files = found.stream()
                            .filter(file -> file.info().from() < end)
                            .sorted(Comparator.comparingLong(file -> file.info().from()))
                            .map(this::open)
                            .toList();
                    return new Listing(
                            files,
                            end,
                            state.logStart,
                            state.localStart,
                            state.kept,
                            state.holes,
                            from < ownEnd ? List.of() : state.gaps);
                });
    }

    CompletableFuture<List<FileEntry>> scan(
            ManifestTree.Version version, long series, long from, List<String> topics, int most) {
        List<ManifestTree.Edit> edits = version.edits().stream()
                .filter(edit -> edit.key().series() == series)
                .toList();
        return tree.scan(
                new ManifestTree.Version(version.head(), edits),
                new FileEntry.Key(series, from),
                TopicFilter.anyOf(topics),
                most);
    }

    ArchiveFile open(FileEntry file) {
        return new ArchiveFile(file.stored().name(), file.info(), source(file.stored()));
    }

    CompletableFuture<FileStore> objectStore() {
        if (objectStore == null) {
            objectStore = host.objectStore(cluster.loop());
        }
        String url = ArchiveBounds.in(cluster.view()).url();
        return objectStore != null && url.equals(host.settings().get(StoreSettings.ARCHIVE_URL))
                ? completedFuture(objectStore)
                : failedFuture(new Steps.Stopped(new Failure(
                        Failure.Code.UNAVAILABLE,
                        "node " + cluster.self().id() + " does not have archive.url=" + url
                                + ": set it alike on all nodes")));
    }

    /** Fails as {@link #OTHER_STORE} if the store has neither one of some objects nor a later one, and never had. */
    CompletableFuture<Done> verifyStore(List<String> samples) {
        if (isVerified || samples.isEmpty()) {
            return completedFuture(new Done());
        }
        return objectStore()
                .thenCompose(store -> store.get(samples.get(0), 0, 1))
                .thenApply(bytes -> {
                    bytes.release();
                    isVerified = true;
                    return new Done();
                })
                .exceptionallyCompose(thrown -> {
                    if (Steps.cause(thrown).isPassing()) {
                        return failedFuture(thrown);
                    }
                    return samples.size() > 1
                            ? verifyStore(samples.subList(1, samples.size()))
                            : verifyByLater(samples.get(0));
                });
    }

    /** A root that was rolled back may list only objects that have been replaced since. */
    private CompletableFuture<Done> verifyByLater(String sample) {
        return objectStore()
                .thenCompose(store -> store.list(FileNames.folderOf(sample), sample))
                .thenCompose(later ->
                        later.isEmpty() ? failedFuture(new Steps.Stopped(OTHER_STORE)) : completedFuture(new Done()));
    }

    CompletableFuture<ManifestTree.Page> page(ManifestTree.Link link) {
        CompletableFuture<ManifestTree.Page> page = pages.get(link.stored().name());
        if (page == null || page.isCompletedExceptionally()) {
            page = source(link.stored())
                    .get(0, link.bytes())
                    .thenApply(bytes -> decode(link, bytes))
                    .exceptionallyCompose(thrown -> {
                        Failure cause = Steps.cause(thrown);
                        return failedFuture(new Steps.Stopped(new Failure(
                                cause.code(),
                                "cannot read the archive's manifest in "
                                        + link.stored().name() + ": " + cause.message())));
                    });
            pages.put(link.stored().name(), page);
        }
        return page;
    }

    private static ManifestTree.Page decode(ManifestTree.Link link, ByteBuf bytes) {
        try {
            if (bytes.readableBytes() != link.bytes()
                    || new Records().crc(bytes, bytes.readerIndex(), link.bytes()) != link.crc()) {
                throw new Steps.Stopped(new Failure(Failure.Code.INVALID, DAMAGED));
            }
            return Wire.read(bytes, ManifestTree.Page.class);
        } finally {
            bytes.release();
        }
    }

    /** From now on it reads objects for other nodes, and through them. */
    public void relayReads(Routes routes) {
        RelayedReads relayed = new RelayedReads(cluster, this::readOwn);
        relayed.serve(routes);
        objects = relayed::get;
    }

    private CompletableFuture<ByteBuf> readOwn(ReadObject read) {
        return objectStore().thenCompose(store -> store.get(read.name(), read.offset(), read.length()));
    }

    private ArchiveFile.Source source(StoredFile stored) {
        return stored.runs().isEmpty()
                ? (offset, length) -> silence.watch(objects.apply(new ReadObject(stored.name(), offset, length)))
                : new SegmentSource(cluster.loop(), fetcher, stored.runs());
    }
}
