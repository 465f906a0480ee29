package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.micrometer.core.instrument.Counter;
import io.weft.core.archive.Listing;
import io.weft.core.archive.Manifest;
import io.weft.core.archive.RelayedReads;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.OrderTimes;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.ArchivedCounts;
import io.weft.core.topicindex.ArchivedCounts.Sought;
import io.weft.core.topicindex.Indexers;
import io.weft.core.view.ArchiveBounds;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.AskKept;
import io.weft.protocol.archive.ArchiveMessages.Kept;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.SeekArchive;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.IndexMessages.Found;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.UserPlaces;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's one way to read the archive: the {@code ARCHIVE} service, and its indexer's lookups. It checks rights, so clients need no
 * keys to the store. Its loops start when the archive is first used.
 */
public final class ArchiveServer implements ArchivedCounts {
    private static final int IDLE_TICKS = 30;
    private static final int EXPANDING_LOOPS = 2;

    /** Beyond this many open requests, more are refused as unavailable. */
    private static final int MOST_OPEN = 1024;

    private final Host host;
    private final Agent agent;
    private final LocalIndex epochs;
    private final Counter fetchedBytes;
    private @Nullable ArchiveSources started;

    /** The sessions and filters that have read in this tick. Those of the last share the memory for reading ahead. */
    private final Set<List<Object>> readers = new HashSet<>();

    private int lastReaders;
    private int idleTicks;
    private final UserPlaces open = new UserPlaces(MOST_OPEN);

    /** {@code watcher} is any loop. */
    public ArchiveServer(Host host, Agent agent, LocalIndex epochs, Loop watcher) {
        this.host = host;
        this.agent = agent;
        this.epochs = epochs;
        this.fetchedBytes = host.metrics().counter("weft.archive.fetched.bytes");
        boolean serves = runsWith(host.settings().get(NodeSettings.ROLES));
        agent.onJoined(watcher, cluster -> {
            Runnable look = () -> {
                if (serves && cluster.view().facts().containsKey(Wire.tag(ArchiveBounds.class))) {
                    sources();
                }
            };
            cluster.onChange(look);
            look.run();
        });
    }

    public static boolean runsWith(Set<NodeSettings.Role> roles) {
        return RelayedReads.isServedBy(roles);
    }

    @Override
    public CompletableFuture<Long> keptFrom(String topic) {
        return onLoop(sources -> sources.manifest().bounds(List.of(topic)).thenApply(Listing::keptFrom));
    }

    @Override
    public CompletableFuture<Optional<Place>> find(Sought sought) {
        return onLoop(sources -> new PlaceSearch(sources, sought).run());
    }

    @Override
    public CompletableFuture<List<Long>> slotEnds(Sought sought) {
        return onLoop(sources -> new PlaceSearch(sources, sought).slotEnds());
    }

    /** When a message that only the archive has was ordered. The topic is empty if it is not known. */
    public CompletableFuture<Optional<Long>> orderedAtMs(String topic, long position) {
        return onLoop(sources -> new FileSearch<OrderTimes>(
                        sources.loop(),
                        (from, most) -> topic.isEmpty()
                                        || position
                                                >= ArchiveBounds.logStart(
                                                        sources.cluster().view())
                                ? sources.manifest().logFiles(from, List.of(), most)
                                : sources.manifest().files(from, List.of(topic), most),
                        file -> timesOf(sources, file),
                        times -> true)
                .between(position, position + 1)
                .thenApply(found -> found.map(times -> times.wallMsNear(position))));
    }

    private static CompletableFuture<Optional<OrderTimes>> timesOf(ArchiveSources sources, ArchiveFile file) {
        return sources.pages()
                .times(file)
                .thenApply(times -> Optional.of(times).filter(some -> some.wallMs().length > 0));
    }

    private <T> CompletableFuture<T> onLoop(Function<ArchiveSources, CompletableFuture<T>> work) {
        ArchiveSources sources = sources();
        return completedFuture(sources)
                .thenComposeAsync(same -> ArchiveSources.retrying(() -> work.apply(sources)), sources.loop())
                .exceptionallyCompose(thrown -> failedFuture(new Steps.Stopped(Steps.cause(thrown))));
    }

    private synchronized ArchiveSources sources() {
        if (started == null) {
            Loop loop = host.newLoop("archive-read");
            Cluster cluster = agent.cluster(loop);
            List<Loop> helpers = IntStream.range(0, EXPANDING_LOOPS)
                    .mapToObj(i -> host.newLoop("archive-expand-" + i))
                    .toList();
            ArchiveSources sources = new ArchiveSources(
                    loop,
                    cluster,
                    new Manifest(host, cluster, new Fetcher(loop, epochs.locator(loop))),
                    new TopicFollower(cluster::askRoot),
                    Indexers.clientOf(cluster),
                    new PageCache(host.memory().share(MemoryUse.ARCHIVE_PAGES)),
                    new RowCache(loop, helpers, host.memory().share(MemoryUse.ARCHIVE_CACHE), fetchedBytes));
            started = sources;
            loop.execute(() -> serve(sources));
        }
        return started;
    }

    private void serve(ArchiveSources sources) {
        ItemWriter items = new ItemWriter(sources.loop().allocator());
        Throttle quotas = new Throttle(sources.loop(), host.accounts(), Direction.READ);
        Routes routes = new Routes()
                .limitRequests(4 * Filter.MAX_MESSAGE_BYTES, host.memory().share(MemoryUse.REQUESTS))
                .onRequest(
                        AskKept.class,
                        (AskKept ask, Reply<Kept> reply) -> answer(
                                ask.topics(),
                                reply,
                                () -> kept(
                                        sources,
                                        ask.topics(),
                                        reply.session().connection().peerRelease()),
                                kept -> {}))
                .onRequest(
                        SeekArchive.class,
                        (SeekArchive seek, Reply<Found> reply) ->
                                answer(seek.topics(), reply, () -> seek(sources, seek), found -> {}))
                .onRequest(
                        ReadArchive.class,
                        (ReadArchive read, Reply<Archived> reply) -> onRead(sources, items, quotas, read, reply));
        sources.manifest().relayReads(routes);
        host.serve(Service.ARCHIVE, List.of(new Host.Lane(sources.loop(), routes)));
        sources.loop().every(Times.HOUSEKEEPING_NS, () -> {
            lastReaders = readers.size();
            readers.clear();
            if (++idleTicks % IDLE_TICKS == 0) {
                sources.rows().clear();
            }
        });
    }

    private <R> void answer(
            List<String> topics, Reply<R> reply, Supplier<CompletableFuture<R>> work, Consumer<R> afterSending) {
        Failure denial = new Filter(topics, Slots.ALL)
                .denialFor(reply.session().connection().principal());
        String user = reply.session().connection().principal().name();
        if (denial != null || !open.tryTake(user)) {
            reply.fail(
                    denial != null
                            ? denial
                            : new Failure(
                                    Failure.Code.UNAVAILABLE, "too many reads wait for the archive here: try again"));
            return;
        }
        Steps.await(
                sources().loop(),
                ArchiveSources.retrying(work).whenComplete((value, thrown) -> open.giveBack(user)),
                value -> {
                    reply.send(value);
                    afterSending.accept(value);
                },
                reply::fail);
    }

    private void onRead(
            ArchiveSources sources, ItemWriter items, Throttle quotas, ReadArchive request, Reply<Archived> reply) {
        Principal reader = reply.session().connection().principal();
        long scope = request.wanted().readScope();
        if (scope != Principal.UNKNOWN_SCOPE
                && request.wanted().filter().topics().isEmpty()
                && scope != reader.readScope()) {
            reply.fail(
                    Failure.Code.UNAVAILABLE,
                    "this server knows other rights for the reader than its group does: try again");
            return;
        }
        if (quotas.waiting(reader.name()) >= MOST_OPEN / 16) {
            reply.fail(Failure.Code.UNAVAILABLE, "too many reads wait for this user's quota: try again");
            return;
        }
        idleTicks = 0;
        if (readers.size() < MOST_OPEN) {
            readers.add(List.of(
                    reply.session(),
                    request.wanted().filter().hashCode(),
                    request.wanted().partition()));
        }
        long aheadBytes =
                Math.min(request.aheadBytes(), sources.rows().aheadBytes() / Math.max(lastReaders, readers.size()));
        Loop loop = sources.loop();
        boolean isPaced = !request.loadsKeys() || reader != Principal.TRUSTED;
        answer(
                request.wanted().filter().topics(),
                reply,
                () -> inQuotaTurn(
                        quotas,
                        reply.session(),
                        request,
                        cut -> (isPaced ? budgetTurn(loop) : completedFuture(null))
                                .thenCompose(come -> new RangeRead(sources, items, cut, reader, aheadBytes).run())),
                sent -> {
                    host.background()
                            .spend(
                                    BackgroundBudget.Work.CATCHING_UP,
                                    isPaced ? sent.bytes().writerIndex() : 0,
                                    loop.nowNs());
                    quotas.spend(reader.name(), sent.bytes().writerIndex());
                    sent.bytes().release();
                });
    }

    private static ReadArchive cut(ReadArchive read, long mostBytes) {
        return new ReadArchive(
                read.wanted(),
                read.from(),
                read.to(),
                (int) Math.min(read.maxBytes(), mostBytes),
                read.aheadBytes(),
                read.stop(),
                read.loadsKeys());
    }

    /** The turn's bytes are set aside until the answer is there, so that those who wait do not all go at once. */
    private static CompletableFuture<Archived> inQuotaTurn(
            Throttle quotas,
            Session session,
            ReadArchive request,
            Function<ReadArchive, CompletableFuture<Archived>> read) {
        String user = session.connection().principal().name();
        CompletableFuture<Void> turn = new CompletableFuture<>();
        quotas.inTurn(user, Throttle.waiter(session.connection(), () -> turn.complete(null)));
        return turn.thenCompose(come -> {
            if (!session.isOpen()) {
                throw new Steps.Stopped(new Failure(Failure.Code.FENCED, "the reader has left"));
            }
            ReadArchive cut = cut(request, quotas.turnBytes(user));
            quotas.reserve(user, cut.maxBytes());
            return completedFuture(cut)
                    .thenCompose(read)
                    .whenComplete((answer, thrown) -> quotas.reserve(user, -cut.maxBytes()));
        });
    }

    private CompletableFuture<Void> budgetTurn(Loop loop) {
        CompletableFuture<Void> come = new CompletableFuture<>();
        host.background().queue(BackgroundBudget.Work.CATCHING_UP, 0).await(loop, () -> come.complete(null));
        return come;
    }

    private static CompletableFuture<Kept> kept(ArchiveSources sources, List<String> topics, int release) {
        return sources.manifest()
                .bounds(topics)
                .thenCompose(listing -> sources.missing(topics, listing, false)
                        .thenApply(gone -> new Kept(
                                gone.start(),
                                release < 6 ? gone.compactedEndWithoutBorders() : gone.compactedEnd(),
                                (release < 6
                                                ? gone.marks()
                                                : gone.marks()
                                                        .and(gone.borders().ofFloors()))
                                        .forAnswer())));
    }

    /** Topics' own files have only their own messages' times, so they count only if the log begins too late. */
    private static CompletableFuture<Found> seek(ArchiveSources sources, SeekArchive seek) {
        Manifest manifest = sources.manifest();
        return manifest.bounds(seek.topics())
                .thenCompose(bounds -> seek(
                                sources,
                                (from, most) -> manifest.logFiles(from, List.of(), most),
                                seek.wallMs(),
                                bounds.logStart(),
                                Math.max(bounds.logStart(), seek.to()))
                        .thenCompose(inLog -> Steps.all(bounds.kept().stream()
                                        .filter(kept -> inLog == bounds.logStart())
                                        .map(kept -> seek(
                                                sources,
                                                (from, most) -> manifest.files(from, List.of(kept.name()), most),
                                                seek.wallMs(),
                                                kept.from(),
                                                inLog))
                                        .toList())
                                .thenApply(own -> new Found(own.stream().reduce(inLog, Math::min)))));
    }

    private static CompletableFuture<Long> seek(
            ArchiveSources sources, FileSearch.Lister files, long wallMs, long from, long to) {
        return new FileSearch<OrderTimes>(
                        sources.loop(),
                        files,
                        file -> timesOf(sources, file),
                        times -> times.positionAt(wallMs).isPresent())
                .between(from, to)
                .thenApply(found -> Math.min(
                        to,
                        Math.max(
                                from,
                                found.map(times -> times.positionAt(wallMs).orElseThrow())
                                        .orElse(to))));
    }
}
