package io.weft.testing.product;

import io.weft.client.Admin;
import io.weft.client.Groups;
import io.weft.client.Weft;
import io.weft.node.http.SimHttp;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.topic.Topic;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimClients;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all parts of one run share: the cluster, its clients' processes, chance, and the record of what has happened. */
final class Stage implements SimClients {
    /** No fault lasts half as long. */
    static final Duration PATIENCE = Duration.ofMinutes(8);

    static final long FIRST_WASTEFUL_SEED = 64_000;

    private static final Logger LOG = LoggerFactory.getLogger(Stage.class);
    private static final List<String> CLIENTS = List.of("readers", "writers", "admin");

    /** A promotion replaces it, and {@link #http}. */
    SimCluster cluster;

    SimHttp http;
    final SimWorld world;
    final SplittableRandom random;
    final boolean hasBucket;
    /** Such a cluster has five nodes with every role. */
    final boolean changesFaults;

    final boolean hasStandby;

    /** Whether most of what is stored never gets a position, under a {@code retention.bytes}. */
    final boolean wastes;

    final Ledger ledger = new Ledger();
    /** The newest record of each topic that any voter has had. */
    final Map<String, Topic> records = new TreeMap<>();

    Mandate mandate = new Mandate();

    /** When the standby was last known to have all that the cluster had. */
    long caughtUpNs;

    private SimCluster readSite;
    private final Map<String, Weft> clients = new HashMap<>();
    private final Map<Integer, SimFetching> listeners = new HashMap<>();

    Stage(long seed) {
        random = new SplittableRandom(~seed);
        hasBucket = seed % 2 != 0;
        hasStandby = !hasBucket && seed % 32 >= 16;
        wastes = seed >= FIRST_WASTEFUL_SEED;
        cluster = KeptLog.clusterOf(seed, hasBucket)
                .set("kafka.partitions", "2")
                .set("shards", oneOf("1", "2"))
                .set("index.sample.messages", oneOf("50", "16384"));
        // Most of a run's events are heartbeats.
        String timeout = oneOf("250ms", "1s", "1s", "2s");
        cluster.set("failure.timeout", timeout).set("root.election.timeout", timeout);
        world = cluster.world();
        readSite = cluster;
        http = new SimHttp(cluster);
        changesFaults = seed % 16 >= 12;
        while (changesFaults && cluster.ids().size() < 5) {
            cluster.addNode(cluster.settings(1).values().get("roles"));
        }
        if (random.nextInt(3) == 0) {
            cluster.addNode(oneOf("archiver", "broker", "broker,sequencer"));
        }
        if (seed % 3 == 0) {
            cluster.ids().forEach(node -> cluster.set(node, "rack", node < 3 ? "a" : "b"));
        }
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.ARCHIVE_WRITES, 2 << 20));
    }

    Weft readers() {
        return clients.computeIfAbsent("readers", readSite::client);
    }

    Weft writers() {
        return clients.computeIfAbsent("writers", cluster::client);
    }

    Groups groups() {
        return clients.computeIfAbsent("admin", cluster::client).groups();
    }

    Admin admin() {
        return clients.computeIfAbsent("admin", cluster::client).admin();
    }

    /** Of a node that is drawn at random, unless that is down. */
    Optional<SimFetching> anyListener() {
        listeners.values().removeIf(listener -> !listener.isAlive());
        return Optional.of(pick(readSite.ids()))
                .filter(id -> readSite.machine(id).isRunning())
                .map(id -> listeners.computeIfAbsent(id, node -> new SimFetching(readSite, node).expectGaps()));
    }

    /** The readers' process starts again, and it and Kafka's consumers go to this cluster. */
    void readAt(SimCluster site) {
        readSite = site;
        crashClient(0);
        listeners.clear();
    }

    /** A reader that begins now sees every removal before this time. */
    long servedAsOfNs() {
        return readSite == cluster ? world.nowNs() : caughtUpNs;
    }

    /** Call it while no client runs. */
    void moveTo(SimCluster promoted, SimHttp itsHttp) {
        cluster = promoted;
        http = itsHttp;
        readAt(promoted);
        propose(Mandate.LOG, Policy.NONE);
        mandate.decide(Mandate.LOG, Policy.NONE);
    }

    /** For a new history. */
    void endClients() {
        machines().forEach(SimMachine::kill);
        clients.clear();
        http.closeAll();
    }

    /** From now on the cluster may go by this policy too. */
    void propose(String topic, Policy policy) {
        mandate.propose(topic, policy);
        ledger.notePolicy(topic, policy);
    }

    int partitionOf(Sent sent) {
        return sent.partitionIn(records.get(sent.topic()));
    }

    boolean isIn(TopicPartition partition, Sent sent) {
        return sent.topic().equals(partition.topic()) && partitionOf(sent) == partition.partition();
    }

    @Override
    public List<SimMachine> machines() {
        return CLIENTS.stream().map(cluster::clientMachine).toList();
    }

    /** Only the {@link Operator} trims. */
    @Override
    public long delivered() {
        return 0;
    }

    /** Only readers crash, so that every publish and command has an outcome. */
    @Override
    public void crashClient(int index) {
        cluster.clientMachine("readers").kill();
        clients.remove("readers");
    }

    void note(String format, Object... arguments) {
        if (LOG.isDebugEnabled()) {
            LOG.debug("{} ms: {}", world.nowNs() / 1_000_000, format.formatted(arguments));
        }
    }

    Duration upTo(Duration most) {
        return Duration.ofNanos(random.nextLong(most.toNanos()));
    }

    String oneOf(String... values) {
        return pick(List.of(values));
    }

    <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
