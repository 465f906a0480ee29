package io.weft.cli.local;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.keys.Authority;
import io.weft.cli.keys.Secrets;
import io.weft.client.Weft;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.Configuration;
import io.weft.node.NodeProcess;
import io.weft.node.ProcessSettings;
import io.weft.node.SeedCheck;
import io.weft.node.SettingsFile;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes on this machine, kept in one folder: {@code node-N.conf}, {@code .log} and {@code .pid} for
 * each node, and its data in {@code data-N}. One thread at a time may use it.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.temporary(parent, new Layout().nodes(3).faults(1))) {
 *     cluster.node(2).kill();
 *     cluster.up();
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
    /** What the caller's environment must not override, since it differs from node to node or is meant for clients. */
    static final Set<String> OWN_VARIABLES = Stream.of(
                    NodeSettings.CLUSTER_ID,
                    NodeSettings.NODE_ID,
                    NodeSettings.LISTEN,
                    NodeSettings.ADVERTISE,
                    NodeSettings.SEEDS,
                    ProcessSettings.DATA_DIR,
                    ProcessSettings.TLS_CA,
                    ProcessSettings.TLS_CERT,
                    ProcessSettings.TLS_KEY)
            .map(Configuration::variable)
            .collect(Collectors.toUnmodifiableSet());

    private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration READY_TIMEOUT_PER_NODE = Duration.ofSeconds(2);
    private static final Duration VOTERS_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration QUIET_WAIT = Duration.ofSeconds(10);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    private final Path folder;
    private final boolean temporary;
    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();

    private LocalCluster(Path folder, boolean temporary) throws IOException {
        this.folder = folder.toRealPath();
        this.temporary = temporary;
        findNodes();
    }

    public static boolean existsIn(Path folder) {
        return Files.exists(folder.resolve("node-1.conf"));
    }

    /** A cluster that was created earlier, running or not. Its nodes outlive this process. */
    public static LocalCluster open(Path folder) throws IOException {
        if (!existsIn(folder)) {
            throw new IOException("there is no local cluster in " + folder + ". Check --dir, or run `weft cluster up`");
        }
        return new LocalCluster(folder, false);
    }

    /** Creates a cluster and starts nothing. Its nodes will outlive this process. */
    public static LocalCluster create(Path folder, Layout layout) throws IOException {
        Files.createDirectories(folder);
        LocalCluster cluster = new LocalCluster(folder, false);
        cluster.prepare(layout);
        return cluster;
    }

    /**
     * Starts a cluster in a new folder under {@code parent}, and waits until it is ready. Its nodes end with this process,
     * however that ends, and closing it deletes the folder.
     */
    public static LocalCluster temporary(Path parent, Layout layout) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "weft-");
        LocalCluster cluster = new LocalCluster(folder, true);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::closeAtExit));
        try {
            cluster.prepare(layout);
            cluster.up();
            return cluster;
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private void prepare(Layout layout) throws IOException {
        List<Map<String, String>> settings = layout.settings();
        if (layout.isSecure()) {
            Secrets.secure(folder, settings);
        }
        settings.forEach(values -> new Configuration(new Settings(values), folder));
        // The first node's file is written last, since it says that the cluster exists.
        for (int id = settings.size(); id >= 1; id--) {
            Map<String, String> values = settings.get(id - 1);
            NodeProcess.init(new Configuration(new Settings(values), folder));
            SettingsFile.write(folder.resolve("node-" + id + ".conf"), values);
        }
        findNodes();
        nodes.forEach(node -> node.setJvmOptions(layout.jvmOptions(node.id())));
    }

    public Path folder() {
        return folder;
    }

    public List<LocalNode> nodes() {
        return List.copyOf(nodes);
    }

    public LocalNode node(int id) {
        return nodes.get(id - 1);
    }

    /** The addresses of all nodes, as {@code --server} and {@code Weft.connect} take them. */
    public String servers() {
        return nodes.stream().map(LocalNode::address).collect(Collectors.joining(","));
    }

    /** Credentials with every right: a running node's, since a removed node's have none. */
    public Credentials credentials() throws IOException {
        LocalNode node = nodes.stream().filter(LocalNode::isRunning).findFirst().orElse(node(1));
        return new Credentials("", "", node.configuration().clientTls());
    }

    /** A new client with every right. */
    public Weft connect() throws IOException {
        return Weft.builder(servers()).credentials(credentials()).connect();
    }

    /** Adds a node with the first node's settings, some of them changed, and does not start it. */
    public LocalNode add(Map<String, String> changes) throws IOException {
        int id = nodes.size() + 1;
        Map<String, String> values = Layout.forNode(SettingsFile.read(node(1).settingsFile()), id);
        values.remove(NodeSettings.ROLES.key());
        values.putAll(changes);
        if (node(1).configuration().isSecure()) {
            Secrets.certify(Authority.open(folder), values);
        }
        new Configuration(new Settings(values), folder);
        SettingsFile.write(folder.resolve("node-" + id + ".conf"), values);
        findNodes();
        return node(id);
    }

    /** Starts the nodes that are not running, and waits until all have joined, a publish would succeed and the voters vote. */
    public void up() throws IOException {
        nodes.forEach(LocalNode::awaitEnding);
        for (LocalNode node : nodes) {
            node.start();
        }
        awaitReady(nodes);
        awaitVoters();
    }

    /** A voter joins before it has its seat, and until then the root may stop with another. One that cannot vote is only named. */
    private void awaitVoters() {
        long deadlineNs = System.nanoTime() + VOTERS_TIMEOUT.toNanos();
        for (String late = lateVoters(); late != null; late = lateVoters()) {
            if (System.nanoTime() - deadlineNs > 0) {
                System.err.println("weft: " + late + ": see `weft status`");
                return;
            }
            LockSupport.parkNanos(Times.SHORT_RETRY_NS);
        }
    }

    /** Why a running voter may not vote yet, or null. */
    private @Nullable String lateVoters() {
        try {
            List<Integer> absent = status().absentVoters();
            List<Integer> late = nodes.stream()
                    .filter(node -> absent.contains(node.id()) && node.isRunning())
                    .map(LocalNode::id)
                    .toList();
            return late.isEmpty() ? null : "root voters " + late + " do not vote yet";
        } catch (IOException e) {
            return e.getMessage();
        }
    }

    /** Waits until the nodes that are running have all joined, and a publish would succeed. */
    public void awaitReady() throws IOException {
        awaitReady(nodes.stream().filter(LocalNode::isRunning).toList());
    }

    /** What any running node says about the cluster. */
    public Status.Report status() throws IOException {
        try (NodeCaller caller = new NodeCaller(credentials())) {
            return caller.askAny(servers(), new Status(), ASK_TIMEOUT);
        }
    }

    /** Stops every node and keeps the data. */
    public void down() throws IOException {
        nodes.forEach(LocalNode::terminate);
        long deadlineNs = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (LocalNode node : nodes) {
            node.stop(Duration.ofNanos(deadlineNs - System.nanoTime()));
        }
    }

    /** Kills a temporary cluster and deletes it. Any other is left as it is. */
    @Override
    public synchronized void close() throws IOException {
        if (temporary) {
            nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
            for (LocalNode node : nodes) {
                node.kill();
            }
            deleteTree(folder);
        }
    }

    static void deleteTree(Path top) throws IOException {
        if (Files.exists(top)) {
            try (Stream<Path> paths = Files.walk(top)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(path);
                }
            }
        }
    }

    private void closeAtExit() {
        try {
            close();
        } catch (IOException e) {
            System.err.println("weft: cannot remove " + folder + ": " + e);
        }
    }

    private void findNodes() {
        while (Files.exists(folder.resolve("node-" + (nodes.size() + 1) + ".conf"))) {
            nodes.add(new LocalNode(folder, nodes.size() + 1, temporary));
        }
    }

    private void awaitReady(List<LocalNode> expected) throws IOException {
        Duration timeout = READY_TIMEOUT.plus(READY_TIMEOUT_PER_NODE.multipliedBy(expected.size()));
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        long tellNs = System.nanoTime() + QUIET_WAIT.toNanos();
        try (NodeCaller caller = new NodeCaller(credentials())) {
            for (LocalNode node : expected) {
                for (String obstacle = obstacle(caller, node); obstacle != null; obstacle = obstacle(caller, node)) {
                    requireRunning(expected);
                    if (wasRemoved(node)) {
                        System.err.println("weft: node " + node.id() + " stays down, since its key was revoked");
                        break;
                    }
                    if (System.nanoTime() - deadlineNs > 0) {
                        throw new IOException("the cluster is not ready after " + timeout.toSeconds() + " s: "
                                + obstacle + ". The nodes' logs are in " + folder);
                    }
                    if (!temporary && System.nanoTime() - tellNs > 0) {
                        System.err.println("weft: not ready yet: " + obstacle);
                        tellNs += 3 * QUIET_WAIT.toNanos();
                    }
                    LockSupport.parkNanos(Times.SHORT_RETRY_NS);
                }
            }
        }
    }

    private static void requireRunning(List<LocalNode> expected) throws IOException {
        for (LocalNode node : expected) {
            if (!node.isRunning() && !wasRemoved(node)) {
                throw new IOException("node " + node.id() + " stopped: " + node.lastWords() + " (" + node.log() + ")");
            }
        }
    }

    private static boolean wasRemoved(LocalNode node) throws IOException {
        return !node.isRunning() && SeedCheck.saysRevoked(node.lastWords());
    }

    /** Why a node would not serve a publisher yet, or null. */
    private static @Nullable String obstacle(NodeCaller caller, LocalNode node) {
        Status.Report report;
        try {
            report = caller.askAny(node.address(), new Status(), ASK_TIMEOUT);
        } catch (IOException e) {
            return e.getMessage();
        }
        if (!report.clusterId().equals(node.configuration().settings().get(NodeSettings.CLUSTER_ID))) {
            return "a node of another cluster listens on " + node.address();
        }
        // Waiting frees no space, and the nodes have to be up for a trim.
        if (!report.ready() && !report.waitingFor().startsWith("disk space")) {
            return report.waitingFor();
        }
        boolean joined = report.nodes().stream().anyMatch(member -> member.id() == node.id() && member.up());
        if (joined && !report.ready()) {
            System.err.println("weft: node " + node.id() + " is up, and waits for " + report.waitingFor());
        }
        return joined ? null : "node " + node.id() + " has not joined";
    }
}
