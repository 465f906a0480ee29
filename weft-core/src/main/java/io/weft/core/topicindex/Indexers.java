package io.weft.core.topicindex;

import io.micrometer.core.instrument.Gauge;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.history.Lineage;
import io.weft.core.host.Host;
import io.weft.core.host.Setting;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.topicindex.IndexMessages.AskProgress;
import io.weft.core.topicindex.IndexMessages.CheckStoring;
import io.weft.core.topicindex.IndexMessages.CopySample;
import io.weft.core.topicindex.IndexMessages.IndexState;
import io.weft.core.topicindex.IndexMessages.Progress;
import io.weft.core.topicindex.IndexMessages.SampleCopy;
import io.weft.core.topicindex.IndexMessages.TryReading;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.AskIndexers.Owner;
import io.weft.protocol.topicindex.AskIndexers.Owners;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answers;
import io.weft.protocol.topicindex.TopicIndexClient;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sequencer's {@link Indexer}, and the {@code TOPIC_INDEX} service. A bucket's topics are indexed on the node that owns the
 * shard of that bucket, so indexers are placed, moved and replaced with the shards. They have a loop of their own.
 */
public final class Indexers {
    public static final Setting<Integer> SAMPLE_MESSAGES = Setting.number(
            "index.sample.messages",
            16_384,
            1,
            1 << 30,
            "The fewest positions between two stored samples of the topic index, rounded down to a power of two."
                    + " More saves disk, and slows seeks and takeovers."
                    + " A log that is trimmed to a short length gets them closer");

    public static final List<Setting<?>> SETTINGS = List.of(SAMPLE_MESSAGES);

    /** More would only make samples rarer than replays can bear. */
    private static final long MOST_MEMORY_BYTES = 256L << 20;

    private static final Failure ELSEWHERE =
            new Failure(Failure.Code.UNAVAILABLE, "the topic is not indexed on this node: try again");

    private final Host host;
    private final Cluster cluster;
    private final LocalIndex epochs;
    private final ArchivedCounts archive;
    private final MemoryShare memory;
    private final long memoryBytes;
    private final PendingLookups pendingLookups;
    private TopicFollower topics;
    private BitSet owned = new BitSet();
    private @Nullable Lineage lineage;
    private ClusterView seen = ClusterView.EMPTY;
    private IndexPlan plan = IndexPlan.NONE;
    private @Nullable RootSync root;
    private @Nullable Indexer indexer;
    private Loop.@Nullable Timer ticks;
    private volatile long position = -1;
    private boolean isReadOnly;
    private long startedNs;

    private Indexers(Host host, Cluster cluster, LocalIndex epochs, ArchivedCounts archive) {
        this.archive = archive;
        this.host = host;
        this.cluster = cluster;
        this.epochs = epochs;
        this.memory = host.memory().share(MemoryUse.TOPIC_INDEX);
        this.memoryBytes = Math.min(MOST_MEMORY_BYTES, memory.limitBytes());
        this.pendingLookups = new PendingLookups(cluster.loop(), memoryBytes / 8);
        this.topics = new TopicFollower(cluster::askRoot);
    }

    public static void start(Host host, Agent agent, LocalIndex epochs, ArchivedCounts archive) {
        agent.onJoined(host.newLoop("indexer"), cluster -> new Indexers(host, cluster, epochs, archive).serve());
    }

    /** A client for a loop of a node. It also waits for the messages from before an upgrade. Use it from format 4 on. */
    public static TopicIndexClient clientOf(Cluster cluster) {
        return new TopicIndexClient(cluster.loop(), (onFound, onFailure) -> onFound.accept(ownersIn(cluster.view())));
    }

    public static Owners ownersIn(ClusterView view) {
        return new Owners(view.shards().stream()
                .map(shard -> {
                    Member owner = view.members().get(shard.node());
                    return new Owner(shard.endBucket(), owner == null ? "" : owner.address());
                })
                .toList());
    }

    private void serve() {
        Gauge.builder("weft.indexer.position", () -> position < 0 ? Double.NaN : position)
                .register(host.metrics());
        Routes routes = new Routes()
                .limitRequests(PendingLookups.MAX_REQUEST_BYTES, host.memory().share(MemoryUse.REQUESTS))
                .onRequest(AskPlaces.class, this::onAsked)
                .onRequest(CopySample.class, this::onCopyAsked)
                .onRequest(
                        AskProgress.class,
                        (ask, reply) -> reply.send(indexer == null ? new Progress(-1, false) : indexer.progress()))
                .onRequest(
                        TryReading.class, (range, reply) -> new TrialRead(cluster.loop(), epochs, range, reply).pull())
                .onRequest(CheckStoring.class, this::onChecked);
        host.serve(Service.TOPIC_INDEX, List.of(new Host.Lane(cluster.loop(), routes)));
        cluster.onChange(this::onChange);
        onChange();
    }

    private void onAsked(AskPlaces request, Reply<Answers> reply) {
        boolean isOwner = request.questions().stream()
                .allMatch(question -> owned.get(Topics.bucket(Topics.id(question.topic()))));
        if (root == null || !isOwner) {
            reply.fail(ELSEWHERE);
        } else {
            pendingLookups.add(request, reply, root);
        }
    }

    private void onCopyAsked(CopySample request, Reply<SampleCopy> reply) {
        reply.send(new SampleCopy(indexer == null ? new byte[0] : indexer.copyOfSample(request.ref())));
    }

    private void onChecked(CheckStoring request, Reply<Done> reply) {
        if (indexer != null && indexer.canStore()) {
            reply.send(new Done());
        } else {
            reply.fail(Failure.Code.UNAVAILABLE, "the topic index cannot store its counts");
        }
    }

    private void onChange() {
        ClusterView view = cluster.view();
        Lineage before = lineage;
        if (view.facts() != seen.facts()) {
            plan = IndexPlan.in(view);
            lineage = view.fact(Lineage.class);
        }
        seen = view;
        BitSet buckets = new BitSet();
        for (ShardInfo shard : TopicRegistry.isAdopted(view) ? view.shards() : List.<ShardInfo>of()) {
            buckets.set(
                    shard.firstBucket(),
                    shard.endBucket(),
                    shard.node() == cluster.self().id());
        }
        if (!Objects.equals(before, lineage)) {
            topics = new TopicFollower(cluster::askRoot);
        }
        if (!buckets.equals(owned) || !Objects.equals(before, lineage) || isReadOnly != Partner.isReadOnly(view)) {
            isReadOnly = Partner.isReadOnly(view);
            owned = buckets;
            restart();
        }
        followRoot();
    }

    private void restart() {
        if (indexer != null) {
            indexer.stop();
            indexer = null;
        }
        if (ticks != null) {
            ticks.cancel();
        }
        pendingLookups.setIndexer(null);
        position = -1;
        startedNs = cluster.loop().nowNs();
        memory.count(0);
        root = owned.isEmpty() ? null : new RootSync(cluster, topics, owned, this::onState);
        ticks = owned.isEmpty() ? null : cluster.loop().every(Times.TICK_NS, this::onTick);
        followRoot();
    }

    private void followRoot() {
        if (root != null && root.isBehind(plan, seen.start())) {
            root.refresh();
        }
    }

    private void onState(RootSync source, IndexState state) {
        if (source != root) {
            return;
        }
        if (indexer == null) {
            indexer = new Indexer(
                    host,
                    cluster,
                    epochs,
                    archive,
                    new IndexerState(owned, topics, state),
                    source,
                    memoryBytes,
                    this::restart);
            pendingLookups.setIndexer(indexer);
        } else {
            indexer.update(state);
        }
        followRoot();
    }

    /** A read-only cluster stores no samples. Its indexers begin again from the primary's, so that their memory and replays stay short. */
    private void onTick() {
        if (isReadOnly
                && indexer != null
                && indexer.position() >= 0
                && indexer.lacksSample()
                && cluster.loop().nowNs() - startedNs > Times.LONG_IDLE_NS) {
            restart();
        }
        followRoot();
        pendingLookups.onTick();
        if (indexer != null) {
            position = indexer.position();
            memory.count(indexer.memoryBytes());
            indexer.onTick();
        }
    }
}
