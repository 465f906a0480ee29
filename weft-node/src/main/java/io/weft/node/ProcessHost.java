package io.weft.node;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.internal.PlatformDependent;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.watch.Metrics;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Host} of a real process: locked folders, threads and one port. */
public final class ProcessHost implements Host, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessHost.class);

    private final Configuration configuration;
    private final PrometheusMeterRegistry metrics = Metrics.newRegistry();
    private final List<DataFolder> folders = new ArrayList<>();
    private final BackgroundBudget background = new BackgroundBudget();
    private final MemoryBudget memory;
    private final ConnectionLimit clients;
    private final Disk disk;
    private final Disk rootDisk;
    private final Transport transport;
    private volatile @Nullable Listener listener;

    /** Takes the folders. Nothing can be served before {@link #listen}. */
    public ProcessHost(Configuration given) throws IOException {
        NodeMemory sizes =
                new NodeMemory(given.settings(), Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());
        sizes.addMetrics(metrics);
        Settings settings = sizes.fittedSettings();
        configuration = new Configuration(settings, given.folder());
        memory = sizes.budget();
        clients = new ConnectionLimit(
                settings.get(ProcessSettings.MAX_CONNECTIONS), memory.share(MemoryUse.CONNECTIONS), given.isSecure());
        transport = new Transport(configuration.credentials(), this::onEscape);
        disk = take(configuration.path(ProcessSettings.DATA_DIR));
        rootDisk = (settings.get(ProcessSettings.ROOT_DIR).isEmpty()
                        ? disk
                        : take(configuration.path(ProcessSettings.ROOT_DIR)))
                .folder("root");
    }

    public void listen(Gate gate) throws IOException {
        Settings settings = settings();
        SslContext tls = configuration.serverTls();
        try {
            Listener bound = new Listener(
                    transport,
                    new Listener.Options(
                            configuration.bindAddress(), NodeSettings.address(settings), tls, gate, clients, memory));
            FileDescriptors.watch(bound.loop(), clients);
            metrics.gauge("weft.node.connections", clients, ConnectionLimit::clients);
            metrics.gauge("weft.node.connections.limit", clients, ConnectionLimit::limit);
            listener = bound;
        } catch (IOException e) {
            String reason = String.valueOf(e.getMessage());
            throw new IOException(
                    "cannot listen on " + settings.get(NodeSettings.LISTEN) + ": "
                            + (reason.contains("in use")
                                    ? "the port is in use. Stop what uses it, or choose another"
                                    : reason + ". Check the listen setting"),
                    e);
        }
    }

    @Override
    public Settings settings() {
        return configuration.settings();
    }

    @Override
    public BackgroundBudget background() {
        return background;
    }

    @Override
    public MemoryBudget memory() {
        return memory;
    }

    ConnectionLimit clients() {
        return clients;
    }

    @Override
    public PrometheusMeterRegistry metrics() {
        return metrics;
    }

    @Override
    public long fileDescriptors() {
        return FileDescriptors.most();
    }

    @Override
    public Loop newLoop(String name) {
        return transport.newLoop(name);
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public Disk rootDisk() {
        return rootDisk;
    }

    @Override
    public void serve(Service service, List<Lane> lanes) {
        Objects.requireNonNull(listener, "not listening")
                .serve(
                        service,
                        lanes.stream()
                                .map(lane -> new Listener.Lane((NettyLoop) lane.loop(), lane.routes()))
                                .toList());
    }

    @Override
    public HistoryGate historyGate() {
        return transport.historyGate();
    }

    /** See {@link DataFolder#shutOutEarlierReleases}. */
    void shutOutEarlierReleases() throws IOException {
        for (DataFolder folder : folders) {
            folder.shutOutEarlierReleases();
        }
    }

    Transport transport() {
        return transport;
    }

    /** Has the port serve HTTP too. */
    public void serveHttp(Consumer<Channel> taker) {
        Objects.requireNonNull(listener, "not listening").serveHttp(taker);
    }

    @Override
    public void halt(String reason) {
        try {
            System.err.println("weft: this node stops: " + reason);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    @Override
    public void close() throws IOException {
        transport.close();
        for (DataFolder folder : folders) {
            folder.close();
        }
    }

    private Disk take(Path path) throws IOException {
        DataFolder folder = new DataFolder(
                path, settings().get(NodeSettings.CLUSTER_ID), settings().get(NodeSettings.NODE_ID));
        Metrics.watchDisk(metrics, folders.isEmpty() ? "data" : "root", path);
        folders.add(folder);
        return new FileDisk(path, DirectAppender.stages(memory.share(MemoryUse.DISK_WRITES)));
    }

    private void onEscape(Throwable thrown) {
        try {
            LOG.error("An exception escaped, so this node's state can no longer be trusted", thrown);
        } finally {
            halt(thrown.toString());
        }
    }
}
