package io.weft.node;

import io.weft.core.Node;
import io.weft.core.consensus.NewLog;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.recovery.BackupFolder;
import io.weft.core.recovery.Restore;
import io.weft.core.view.Upgrade;
import io.weft.node.http.HttpHandler;
import io.weft.node.http.MessagesApi;
import io.weft.node.watch.Site;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this process a node. */
public final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final long HAND_OVER_SECONDS = 10;
    private static final long MOST_TOUCHED_BYTES = 128 << 20;
    private static final long INIT_NS = 120_000_000_000L;

    private NodeProcess() {}

    /** Prepares the folder of one of a new cluster's first voters, and says whether there was anything to do. */
    public static boolean init(Configuration configuration) throws IOException {
        try (ProcessHost host = new ProcessHost(configuration)) {
            return Node.init(host);
        }
    }

    /** Fills a node's empty folders from a backup. */
    public static Restore.Restored restore(Configuration configuration, Path backup) throws IOException {
        BackupFolder folder = new BackupFolder(new FileDisk(backup));
        Restore.manifestWith(configuration.settings().get(NodeSettings.NODE_ID), folder);
        try (ProcessHost host = new ProcessHost(configuration)) {
            Restore.Restored restored = Restore.node(host, folder);
            host.folders().shutOutEarlierReleases(Upgrade.NEWEST_FORMAT);
            return restored;
        }
    }

    /** Tells a new cluster's first voters, which run with empty folders, to start their log. It waits for them to start. */
    public static void initRunning(Configuration configuration) throws IOException {
        Settings settings = configuration.settings();
        CompletableFuture<Failure> refusal = new CompletableFuture<>();
        try (Transport transport = new Transport(configuration.credentials(), refusal::completeExceptionally)) {
            Loop loop = transport.newLoop("init");
            loop.execute(() -> NewLog.declare(
                    loop, settings.get(NodeSettings.SEEDS), INIT_NS, () -> refusal.complete(null), refusal::complete));
            if (refusal.join() != null) {
                throw new IOException(refusal.join().message());
            }
        }
    }

    /** Starts the node on daemon threads. On SIGTERM it hands its work over, and the process ends with status 0. */
    public static void start(Configuration configuration) throws IOException {
        if (configuration.settings().get(NodeSettings.ROLES).contains(NodeSettings.Role.ARCHIVER)) {
            Compression.ZSTD.requireUsable();
        }
        touchHeap();
        ProcessHost host = new ProcessHost(configuration);
        Node node = new Node(host);
        Gate gate = configuration.isSecure()
                ? new SecureGate(node.authenticator(), RevokedKeys.start(host, configuration, node))
                : Gate.OPEN;
        Site site = new Site(host, host.metrics(), node);
        MessagesApi messages = new MessagesApi(host, node);
        host.listen(
                gate,
                port -> new HttpHandler(
                        site,
                        messages,
                        host.historyGate(),
                        gate,
                        port.loop(),
                        port::admitHttp,
                        exposure(configuration)));
        KafkaRole.startIfSet(host, configuration, gate, node);
        Loop chores = host.newLoop("chores");
        node.onFormat(chores, format -> shutOutEarlierReleases(host, format));
        SeedCheck.start(host, chores, node);
        LogOutput.install();
        node.start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, site, messages), "stop"));
        LOG.info(
                "Node {} of cluster {} listens on {}",
                host.settings().get(NodeSettings.NODE_ID),
                host.settings().get(NodeSettings.CLUSTER_ID),
                host.settings().get(NodeSettings.LISTEN));
    }

    /**
     * A collection that copies into untouched memory takes several times as long. The JVM's own {@code AlwaysPreTouch} would also
     * touch each later growth of the heap, within a pause.
     */
    private static void touchHeap() {
        Reference.reachabilityFence(
                new byte[(int) Math.min(MOST_TOUCHED_BYTES, Runtime.getRuntime().freeMemory() / 4 * 3)]);
    }

    /** The next start tries again. Until then the root refuses an earlier release, only later than the folder would. */
    private static void shutOutEarlierReleases(ProcessHost host, int format) {
        try {
            host.folders().shutOutEarlierReleases(format);
        } catch (IOException e) {
            LOG.warn("Cannot mark this node's folders with their format: {}", e.getMessage());
        }
    }

    private static HttpHandler.Exposure exposure(Configuration configuration) {
        if (configuration.isSecure()) {
            return HttpHandler.Exposure.TLS;
        }
        return configuration.bindAddress().getAddress().isLoopbackAddress()
                ? HttpHandler.Exposure.LOOPBACK
                : HttpHandler.Exposure.INSECURE;
    }

    private static void stop(Node node, Site site, MessagesApi messages) {
        site.onStopping();
        CountDownLatch stopped = new CountDownLatch(1);
        messages.stop().thenRun(() -> node.stop(stopped::countDown));
        try {
            boolean handedOver = stopped.await(HAND_OVER_SECONDS, TimeUnit.SECONDS);
            LOG.info(handedOver ? "Stopped" : "Stopped before all work was handed over");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        System.err.close();
        Runtime.getRuntime().halt(0);
    }
}
