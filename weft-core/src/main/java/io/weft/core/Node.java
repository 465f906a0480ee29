package io.weft.core;

import io.weft.core.access.Authenticator;
import io.weft.core.access.KeyReporter;
import io.weft.core.access.NodeKeys;
import io.weft.core.access.UserTable;
import io.weft.core.api.Front;
import io.weft.core.api.FrontRoutes;
import io.weft.core.archive.ArchiveRegistry;
import io.weft.core.archive.Archiver;
import io.weft.core.archive.PlaceReporter;
import io.weft.core.archive.VoterPlaces;
import io.weft.core.archive.VoterRun;
import io.weft.core.archive.read.ArchiveServer;
import io.weft.core.broker.Broker;
import io.weft.core.broker.BrokerSettings;
import io.weft.core.broker.TopicRegistration.TopicsDeleted;
import io.weft.core.catalog.Catalog;
import io.weft.core.catalog.Recount;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.RaftConsensus;
import io.weft.core.context.ClusterSettings;
import io.weft.core.epochlog.EpochLog;
import io.weft.core.epochlog.IndexServer;
import io.weft.core.epochlog.IndexSettings;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.group.Coordinator;
import io.weft.core.group.GroupRoutes;
import io.weft.core.history.Lineage;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.lag.InheritedTotals;
import io.weft.core.lag.LagService;
import io.weft.core.legacy.SummaryTable;
import io.weft.core.membership.Health;
import io.weft.core.membership.NodeAgent;
import io.weft.core.membership.ReturnGate;
import io.weft.core.quota.QuotaAgent;
import io.weft.core.quota.QuotaTable;
import io.weft.core.recovery.BackupSource;
import io.weft.core.recovery.Recovery;
import io.weft.core.relay.Feed;
import io.weft.core.relay.RelaySettings;
import io.weft.core.replica.Pusher;
import io.weft.core.retention.Trims;
import io.weft.core.root.Root;
import io.weft.core.segment.StoreSettings;
import io.weft.core.settings.KafkaSettings;
import io.weft.core.settings.SettingsAgent;
import io.weft.core.settings.SettingsRegistry;
import io.weft.core.shard.Checkpoints;
import io.weft.core.shard.Sequencer;
import io.weft.core.shard.ShardSettings;
import io.weft.core.shard.TransactionRoutes;
import io.weft.core.standby.Standby;
import io.weft.core.topic.TopicRegistry;
import io.weft.core.topic.TopicRetention;
import io.weft.core.topic.TopicRoutes;
import io.weft.core.topicindex.IndexerDirectory;
import io.weft.core.topicindex.Indexers;
import io.weft.core.topicindex.TopicIndex;
import io.weft.core.topicindex.TrimNotes;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Wires a node's roles onto a host. A process and the simulator both start a node here. */
public final class Node {
    /** Every setting that the roles read. */
    public static final List<Setting<?>> SETTINGS = Stream.of(
                    NodeSettings.ALL,
                    ClusterSettings.ALL,
                    RaftConsensus.ALL,
                    StoreSettings.ALL,
                    BrokerSettings.ALL,
                    ShardSettings.ALL,
                    IndexSettings.ALL,
                    Indexers.SETTINGS,
                    RelaySettings.ALL,
                    KafkaSettings.ALL,
                    UserTable.ALL)
            .flatMap(List::stream)
            .toList();

    private final Host host;
    private final NodeAgent agent;
    private final Front front;
    private final SettingsAgent settings;
    private final Authenticator authenticator;

    public Node(Host host) {
        this.host = host;
        this.agent = new NodeAgent(host);
        this.front = new Front(host, agent);
        this.settings = new SettingsAgent(host.settings(), agent, front);
        this.authenticator = new Authenticator(agent, front, host.memory().share(MemoryUse.USERS));
    }

    /** Prepares one of a new cluster's first voters, and says whether it did. No start of a node does this. */
    public static boolean init(Host host) throws IOException {
        return RaftConsensus.init(host.rootDisk(), host.settings());
    }

    public void start() {
        start(root -> {});
    }

    /** {@code onRoot} gets the node's root, if it has that role, before any entry is applied. */
    public void start(Consumer<Root> onRoot) {
        Set<Role> roles = host.settings().get(NodeSettings.ROLES);
        QuotaAgent.start(host, agent, front.loop());
        LocalIndex epochs = IndexServer.start(host, agent);
        ArchiveServer archive = new ArchiveServer(host, agent, epochs, front.loop());
        LagService lags = new LagService(host, agent, epochs, archive);
        Root root = roles.contains(Role.ROOT) ? startRoot(epochs, lags, onRoot) : null;
        if (roles.contains(Role.BROKER)) {
            Pusher pusher = new Pusher(host);
            List<Loop> lanes = Store.start(host, agent, pusher, epochs);
            Broker.start(host, agent, lanes, pusher, front);
        }
        if (roles.contains(Role.SEQUENCER)) {
            Sequencer.start(host, agent, epochs, groups(), root);
            Indexers.start(host, agent, epochs, archive);
        }
        if (roles.contains(Role.ARCHIVER) || roles.contains(Role.SEQUENCER)) {
            Archiver.start(host, agent, epochs, front.loop());
        }
        Broker.addFrontRoutes(front);
        TopicRoutes.addTo(front, agent, host.settings());
        GroupRoutes.addTo(front, authenticator);
        TransactionRoutes.addTo(front);
        IndexerDirectory.addTo(front);
        QuotaTable.addFrontRoutes(front);
        Trims.addFrontRoutes(front);
        KeyReporter.addFrontRoutes(front);
        Recovery.addFrontRoutes(front);
        BackupSource.addFrontRoutes(front);
        Standby.addFrontRoutes(front);
        Standby.checkSettings(host, agent, front.loop());
        Feed.start(host, agent, front);
        front.start();
        agent.start();
    }

    /** Knows the users, for a host whose transport checks credentials. */
    public Authenticator authenticator() {
        return authenticator;
    }

    /** For a host with TLS. Tells the root this node's key, and {@code onRevoked} the keys that have been revoked. */
    public void useKey(KeyId own, long certificateEndMs, Consumer<List<KeyId>> onRevoked) {
        KeyReporter.start(host, agent, front, own, certificateEndMs, onRevoked);
    }

    /** The node's settings, with the cluster's in their place. It is the same object until they change. For any thread. */
    public Settings settingsInForce() {
        return settings.inForce();
    }

    /** For any thread. Null until the node has joined, and the cluster's upgrade has ended. */
    public @Nullable Lineage lineage() {
        return agent.lineage();
    }

    /** For any thread. */
    public PromotionHoles holes() {
        return PromotionHoles.in(agent.latestView());
    }

    /** The newest format that the cluster may use, as far as this node knows. For any thread. */
    public int format() {
        return agent.format();
    }

    /** For any thread. */
    public ClusterView view() {
        return agent.latestView();
    }

    /** Runs a task once on a loop, when the node has joined. */
    public void onJoined(Loop loop, Runnable task) {
        agent.onJoined(() -> loop.execute(task));
    }

    /** Tells a task on a loop the cluster's format, when the node has joined and whenever it rises. */
    public void onFormat(Loop loop, IntConsumer task) {
        AtomicInteger told = new AtomicInteger();
        agent.onJoined(loop, cluster -> {
            Runnable check = () -> {
                int format = cluster.view().format();
                if (format > told.getAndSet(format)) {
                    task.accept(format);
                }
            };
            cluster.onChange(check);
            check.run();
        });
    }

    /** Runs a task on a loop whenever the node hears that topics have been deleted. */
    public void onTopicsDeleted(Loop loop, Runnable task) {
        agent.onJoined(loop, cluster -> TopicsDeleted.follow(cluster, task));
    }

    /** For the host's own requests, which it adds before {@link #start}. */
    public FrontRoutes front() {
        return front;
    }

    /** For any thread. It is cheap enough to ask of every node of a large cluster, as often as wanted. */
    public CompletableFuture<Health> health() {
        CompletableFuture<Health> health = new CompletableFuture<>();
        agent.askHealth(health::complete);
        return health;
    }

    /** The gate opens by itself, so that a first probe which comes late is not charged with another node's loss. */
    public ReturnGate watchReturns() {
        ReturnGate gate = new ReturnGate();
        agent.onJoined(
                front.loop(),
                cluster -> cluster.loop().every(Times.SLOW_TICK_NS, () -> {
                    if (!gate.isOpenFor(cluster.self())) {
                        agent.askHealth(gate::passes);
                    }
                }));
        return gate;
    }

    /** Hands over the node's shards and its lead. {@code onDone} runs within a few seconds, whatever happens. */
    public void stop(Runnable onDone) {
        agent.depart(onDone);
    }

    private Root startRoot(LocalIndex epochs, LagService lags, Consumer<Root> onRoot) {
        Root root = new Root(host, agent);
        VoterRun run = new VoterRun(host, root.loop());
        root.addAll(each -> addParts(each, epochs, lags, run));
        onRoot.accept(root);
        root.start(machine -> {
            Consensus consensus = RaftConsensus.start(host, root.loop(), machine);
            agent.onJoined(root.loop(), cluster -> {
                consensus.onJoined(cluster);
                PlaceReporter.start(cluster, run);
            });
            return consensus;
        });
        return root;
    }

    /** It must start nothing, since it is also used for a root that only previews a log. */
    private void addParts(Root root, LocalIndex epochs, LagService lags, VoterRun run) {
        Catalog catalog = root.add(
                new Catalog(root.state(), host.settings(), host.memory().share(MemoryUse.CATALOG)));
        Checkpoints checkpoints = root.add(new Checkpoints(catalog));
        EpochLog log = root.add(new EpochLog(host, agent, root, catalog, checkpoints::lowestReplayEpoch));
        TopicRegistry topics =
                root.add(new TopicRegistry(root.state(), host.memory().share(MemoryUse.TOPICS)));
        UserTable users = root.add(new UserTable(host.settings()));
        users.setTopics(() -> topics.all().stream().map(Topic::name).toList());
        topics.limitOwners(root.add(new QuotaTable(root.state(), users)));
        root.add(new TopicRetention(
                root.state(),
                topics,
                catalog.retention()::clockMs,
                NodeSettings.address(host.settings()),
                catalog::hasPins));
        root.add(new NodeKeys(root.state()));
        SettingsRegistry registry = root.add(new SettingsRegistry(root.state()));
        SummaryTable table = root.add(
                new SummaryTable(root.state(), topics.oldList(), catalog.retention(), KafkaSettings.PARTITIONS));
        topics.oldList().observe(table::onListing, table::forget);
        topics.inheritLosses(table::endsOfLoss);
        topics.awaitSettings(registry::admitSlice);
        TopicIndex index = root.add(new TopicIndex(root.state(), catalog, topics::onRenumbered));
        root.add(new InheritedTotals(root.state(), table));
        root.add(new TrimNotes(root.state()));
        ArchiveRegistry archive = root.add(new ArchiveRegistry(root.state(), catalog, topics, host.settings()));
        archive.laterParts().forEach(root::add);
        root.add(new VoterPlaces(archive, run, root::voters));
        Trims trims = root.add(new Trims(root.state(), catalog, index, lags, archive, table::mustTellOfLosses));
        root.add(new Recovery(host, agent, root, catalog, checkpoints, log, index, archive, groups()));
        Standby standby = root.add(new Standby(host, root, catalog, log, trims));
        catalog.recountBy(new Recount(host, epochs, log::firstEpoch, standby::pairing));
        BackupSource.addTo(root, catalog, archive);
    }

    private Coordinator groups() {
        return new Coordinator(() -> ArchiveBounds.logStart(agent.latestView()));
    }
}
