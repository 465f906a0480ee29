package io.weft.core.epochlog;

import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.Host;
import io.weft.core.view.Tree;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.IndexMessages.FollowEntries;
import io.weft.protocol.index.IndexMessages.FollowFailed;
import io.weft.protocol.index.IndexMessages.FollowSelected;
import io.weft.protocol.index.IndexMessages.MoreEntries;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.ThrottledTask;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's index server. It gets each epoch once, and fans it out to the nodes below it in the tree, to readers, and to
 * the shards and indexers on this node. All that it holds is a cache of committed epochs, so it can be late but never wrong.
 */
public final class IndexServer {
    private final Cluster cluster;
    private final EpochWindow window;
    private final Routes readerRoutes = new Routes().limitMessages(Filter.MAX_MESSAGE_BYTES);
    private final Routes nodeRoutes = new Routes();
    private final EpochFeed children;
    private final Map<Session, EntrySender> readers = new LinkedHashMap<>();
    private final List<ShardFollower> shards = new ArrayList<>();
    private final List<DigestScan> scans = new ArrayList<>();
    private final SegmentLocator places;
    private final Epochs epochs;
    private final BoundsQueries questions;
    private final OncePerTurn pump;
    private final ThrottledTask feedingReaders;
    private final Upstream upstream;
    private final TagScan filteredReaders;
    private final MemoryShare filters;
    private final BackgroundBudget background;

    private IndexServer(Host host, Cluster cluster) {
        this.cluster = cluster;
        this.window = new EpochWindow(cluster.loop().allocator());
        this.children = new EpochFeed(window, nodeRoutes, cluster::view);
        this.places = new SegmentLocator(cluster, readerRoutes);
        this.epochs =
                new Epochs(cluster, places, window, host.settings().get(IndexSettings.CACHE_BYTES), this::onFetched);
        this.filteredReaders =
                new TagScan(cluster.loop(), epochs, host.metrics().counter("weft.index.scanned"));
        this.filters = host.memory().share(MemoryUse.FILTERS);
        this.background = host.background();
        this.questions = new BoundsQueries(cluster, epochs, readerRoutes);
        this.pump = new OncePerTurn(cluster.loop(), this::pump);
        this.feedingReaders =
                new ThrottledTask(cluster.loop(), () -> FeedMessages.HEARTBEAT_NS / 10, this::feedReaders);
        this.upstream = new Upstream(cluster, window, this::demand, this::needsHistory, this::onEpochs);
    }

    /** Serves from the time the node has joined. */
    public static LocalIndex start(Host host, Agent agent) {
        LocalIndex index = new LocalIndex(host.newLoop("index"));
        agent.onJoined(index.loop(), cluster -> {
            IndexServer server = new IndexServer(host, cluster);
            server.serve(host);
            index.onStarted(server);
        });
        return index;
    }

    Fetcher.Locator locator() {
        return places;
    }

    BoundsQueries questions() {
        return questions;
    }

    void add(ShardFollower shard) {
        shards.add(shard);
        pumpShards();
    }

    void add(DigestScan scan) {
        scans.add(scan);
        pump(scan);
    }

    void pump(DigestScan scan) {
        if (scan.isHurried()) {
            upstream.hurry();
        }
        scan.pump(epochs);
    }

    private void serve(Host host) {
        readerRoutes
                .onNotice(FollowEntries.class, this::onFollow)
                .onNotice(FollowSelected.class, this::onFollowSelected)
                .onRequest(Echo.class, (Echo echo, Reply<Done> reply) -> reply.send(new Done()))
                .onNotice(MoreEntries.class, (session, more) -> addCredit(session, more.creditBytes()))
                .onWritable(session -> addCredit(session, 0))
                .onClose((session, cause) -> onClose(session));
        host.metrics().gauge("weft.index.readers", readers, Map::size);
        host.serve(Service.INDEX, List.of(new Host.Lane(cluster.loop(), readerRoutes)));
        host.serve(Service.EPOCHS, List.of(new Host.Lane(cluster.loop(), nodeRoutes)));
        cluster.onChange(pump::request);
        upstream.start();
    }

    /** The top of the tree always follows, so that a node which catches up never does so at the leader's cost. */
    private Upstream.Demand demand() {
        scans.removeIf(DigestScan::isCancelled);
        if (!readers.isEmpty()
                || questions.awaitsEpochs()
                || children.hasEagerFollower()
                || scans.stream().anyMatch(DigestScan::isHurried)) {
            return Upstream.Demand.AT_ONCE;
        }
        return children.hasFollower() || !scans.isEmpty() || needsHistory()
                ? Upstream.Demand.SOON
                : Upstream.Demand.NONE;
    }

    /** Shards replay the epochs since their checkpoints, and the top of the tree keeps those for them. */
    private boolean needsHistory() {
        return !shards.isEmpty()
                || cluster.view().members().headMap(cluster.self().id()).size() < Tree.FANOUT;
    }

    private void onEpochs(NewEpochs news) {
        if (news.epochs().isEmpty()) {
            epochs.setPlaces(countPlaces());
            children.heartbeat();
            pumpShards();
            readers.values().forEach(EntrySender::heartbeat);
            filteredReaders.onHeartbeat();
        } else {
            long end = epochs.endPosition();
            boolean generationBegan = false;
            for (Epoch epoch : news.epochs()) {
                children.add(epoch);
                generationBegan |= epoch.slices() == 0;
            }
            if (epochs.endPosition() > end) {
                background.onLogGrew(
                        news.epochs().get(news.epochs().size() - 1).wallMs(),
                        cluster.loop().nowNs());
            }
            if (generationBegan) {
                pumpShards();
            }
            pump.request();
        }
    }

    /** A shard or an indexer may be anywhere. Readers count once if they are within about a step of each other. */
    private int countPlaces() {
        long ofReaders = readers.values().stream()
                .mapToLong(reader -> reader.position() >> 16)
                .distinct()
                .count();
        return (int) Math.max(1, ofReaders + shards.size() + scans.size());
    }

    private void onFollow(Session session, FollowEntries follow) {
        follow(session, follow.position(), follow.creditBytes(), null);
    }

    private void onFollowSelected(Session session, FollowSelected follow) {
        follow(session, follow.position(), follow.creditBytes(), follow.filter());
    }

    /** Even the entries of one topic show the sizes of the batches between them, so any need the right to all. */
    private void follow(Session session, long position, int creditBytes, @Nullable Filter filter) {
        if (!session.connection().principal().mayAll(Principal.Right.READ)) {
            session.tell(new FollowFailed(
                    new Failure(Failure.Code.DENIED, "following the index needs the right to read every topic")));
            return;
        }
        MalformedException.require(!readers.containsKey(session), "a session follows once");
        if (filter != null && !filters.tryTake(filter.memoryBytes())) {
            session.tell(
                    new FollowFailed(filters.refusal(Failure.Code.UNAVAILABLE, "use another, or name fewer topics")));
            return;
        }
        EntrySender reader =
                new EntrySender(epochs, filteredReaders, this::firstKept, session, position, creditBytes, filter);
        readers.put(session, reader);
        if (filter != null) {
            filteredReaders.add(reader, filter);
        }
        upstream.hurry();
        reader.pump();
    }

    private long firstKept() {
        return cluster.view().start();
    }

    private void onClose(Session session) {
        EntrySender reader = readers.remove(session);
        if (reader != null && reader.filter() != null) {
            filteredReaders.remove(reader);
            filters.giveBack(reader.filter().memoryBytes());
        }
    }

    private void addCredit(Session session, int bytes) {
        EntrySender reader = readers.get(session);
        if (reader != null) {
            reader.addCredit(bytes);
        }
    }

    private void onFetched() {
        pumpShards();
        pump.request();
    }

    /** Standbys need not be woken for each epoch, so they get theirs with heartbeats and with new generations. */
    private void pumpShards() {
        shards.removeIf(ShardFollower::isCancelled);
        shards.forEach(shard -> shard.pump(epochs));
    }

    private void pump() {
        children.push();
        feedingReaders.request();
        scans.forEach(scan -> scan.pump(epochs));
        questions.pump();
        epochs.shrinkWindow();
    }

    /** The filtered readers that are furthest on share one pass over the new epochs. Returns how many it woke. */
    private int feedReaders() {
        int fed = 0;
        long front = -1;
        for (EntrySender reader : readers.values()) {
            if (reader.filter() != null && reader.position() <= epochs.endPosition()) {
                front = Math.max(front, reader.position());
            }
        }
        if (front >= firstKept() && epochs.readMessages(front) instanceof EpochLookup.Found found) {
            fed = filteredReaders.pass(found.epochs(), front);
        }
        readers.values().forEach(EntrySender::pump);
        // In a small cluster, readers would feel the wait.
        return cluster.view().members().size() > Tree.FANOUT ? fed : 0;
    }
}
