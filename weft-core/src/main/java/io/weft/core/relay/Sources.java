package io.weft.core.relay;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.weft.client.read.Assembler;
import io.weft.client.read.ChunkSource;
import io.weft.client.read.Ground;
import io.weft.client.read.Pull;
import io.weft.client.read.ReadChunk;
import io.weft.client.read.ReadContext;
import io.weft.core.catalog.GivenUp;
import io.weft.core.context.Cluster;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.index.IndexMessages.SeekTime;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Where a head gets its messages: from the brokers, or the whole log from a relay above it. It lives on the head's loop. */
final class Sources {
    private static final int SPARE_INDEX_SERVERS = 2;

    /** A position is old once it is so many heartbeats behind, which is longer than a move to another server takes. */
    private static final int OLD_BEATS = 30;

    private final Cluster cluster;
    private final int firstFaults;
    private final MemoryShare memory;
    private final Counter pulledBytes;

    /** Replicas pace only the fetches of the second. The first context of each is on the head's loop. */
    private final List<ReadContext> forRecent = new ArrayList<>();

    private final List<ReadContext> forOld = new ArrayList<>();
    private final Map<String, Long> fullUntilNs = new HashMap<>();
    private final Ground wholeLog = new Ground(this::askEnd, () -> {});
    private volatile long recentPosition;
    private long nextQuestionNs;

    /** The loops of {@code workers} fetch and check for it, and the first is its own. */
    Sources(List<Cluster> workers, int firstFaults, MemoryShare memory, Counter pulledBytes) {
        this.cluster = workers.get(0);
        this.firstFaults = firstFaults;
        this.memory = memory;
        this.pulledBytes = pulledBytes;
        this.nextQuestionNs = cluster.loop().nowNs();
        for (Cluster worker : workers) {
            ReadContext unpaced = contextOf(worker);
            worker.loop().execute(unpaced::fetchUnpaced);
            forRecent.add(unpaced);
            forOld.add(contextOf(worker));
        }
    }

    MemoryShare memory() {
        return memory;
    }

    /** The log's, as far as this node knows. */
    long start() {
        return cluster.view().start();
    }

    /** How far one source may reach. */
    long endOfRange(Filter filter, long from) {
        return filter.isAll() && servers().peers(cluster.self()).size() > 1
                ? servers().endOfBlock(from)
                : Long.MAX_VALUE;
    }

    /** {@code direct} rules out relays. None is asked for what a recovery may have given up, since it may not have heard of that yet. */
    ChunkSource open(
            Filter filter,
            long from,
            long to,
            int bufferBytes,
            boolean direct,
            Ground ground,
            ChunkSource.Listener listener) {
        FeedServers servers = servers();
        ReadContext own = forRecent.get(0);
        String relay =
                direct || !filter.isAll() || from < GivenUp.of(cluster.view()).endPosition()
                        ? null
                        : servers.upstream(cluster.self(), from, own.feeds()::isUsable, this::hasRoom);
        if (relay == null) {
            List<ReadContext> workers = isOld(from) ? forOld : forRecent;
            List<String> zone = servers.zone(cluster.self().rack());
            workers.forEach(worker -> worker.setZone(zone));
            return Assembler.following(workers, from, to, filter, bufferBytes, listener);
        }
        Endpoint endpoint = new Endpoint(relay, Service.FEED, cluster.self().id());
        return new Pull(own.feeds(), endpoint, from, to, filter, Principal.UNKNOWN_SCOPE, bufferBytes, listener)
                .among(fullUntilNs.isEmpty() ? servers.peers(cluster.self()) : List.of())
                .on(ground);
    }

    Ground wholeLog() {
        return wholeLog;
    }

    private void askEnd(LongConsumer onEnd) {
        forRecent
                .get(0)
                .index()
                .ask(new AskBounds(), Times.CALL_NS, bounds -> onEnd.accept(bounds.end()), failure -> {});
    }

    /** This node has lost ground below a relay. */
    void passOver(String relay) {
        fullUntilNs.put(relay, cluster.loop().nowNs() + Times.FORGET_NS);
    }

    private boolean hasRoom(String relay) {
        fullUntilNs.values().removeIf(untilNs -> untilNs - cluster.loop().nowNs() <= 0);
        return !fullUntilNs.containsKey(relay);
    }

    /** A pull cannot know a batch's size beforehand, so its chunks draw on the memory once they are here. Returns whether this one fits. */
    boolean count(ReadChunk chunk, boolean isPulled) {
        int bytes = chunk.bytes();
        pulledBytes.increment(bytes);
        if (isPulled) {
            chunk.afterRelease(() -> memory.giveBack(bytes));
        }
        return !isPulled || memory.take(bytes);
    }

    /** Any loop may ask. */
    boolean isOld(long position) {
        return position < recentPosition;
    }

    /** The question reaches the root, so it is asked only for gatherings that may be behind. */
    void refreshRecentPosition() {
        Loop loop = cluster.loop();
        if (loop.nowNs() - nextQuestionNs >= 0) {
            nextQuestionNs = loop.nowNs() + Times.CACHED_NS;
            SeekTime recent = new SeekTime(loop.wallMs() - NANOSECONDS.toMillis(OLD_BEATS * FeedMessages.HEARTBEAT_NS));
            forRecent
                    .get(0)
                    .index()
                    .ask(recent, Times.CALL_NS, found -> recentPosition = found.position(), failure -> {});
        }
    }

    private FeedServers servers() {
        return FeedServers.of(cluster.view(), firstFaults);
    }

    private ReadContext contextOf(Cluster worker) {
        ReadContext context = ReadContext.ranked(
                worker.loop(),
                () -> indexServers(worker),
                () -> FeedServers.of(worker.view(), firstFaults).brokers());
        context.drawOn(memory);
        return context;
    }

    /**
     * A server needs the entries of its own stripes only. Asking a node above spares it, and the tree, all the others. Its
     * last resort is the top of the tree, which has them anyway. If it were its own index, an election would have every
     * server fetch all recent epochs at once. In a very large cluster, too many nodes are above some server, and so it joins the clients.
     */
    private static List<String> indexServers(Cluster cluster) {
        ClusterView view = cluster.view();
        if (view.members().size() > Tree.FANOUT * Tree.FANOUT) {
            List<String> few = new ArrayList<>(FeedServers.of(view, 0).fewIndexServers());
            Collections.rotate(few, cluster.self().id());
            return few;
        }
        List<Member> ancestors = Tree.ancestors(view, cluster.self().id());
        if (ancestors.isEmpty()) {
            return List.of(cluster.self().address());
        }
        List<Member> top = new ArrayList<>(
                view.members().values().stream().limit(Tree.FANOUT).toList());
        top.removeIf(member -> !member.up() || member.id() == view.leader() || ancestors.contains(member));
        Collections.rotate(top, cluster.self().id());
        return Stream.concat(ancestors.stream(), top.stream().limit(SPARE_INDEX_SERVERS))
                .map(Member::address)
                .toList();
    }
}
