package io.weft.node;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.internal.PlatformDependent;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.DataDisk;
import io.weft.core.host.Disk;
import io.weft.core.host.FileStore;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.RetryingStore;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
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
import io.weft.protocol.quota.Accounts;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Host} of a real process: locked folders, threads and one port. */
public final class ProcessHost implements Host, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessHost.class);

    private final Configuration configuration;
    private final PrometheusMeterRegistry metrics = Metrics.newRegistry();
    private final DataFolders folders;
    private final BackgroundBudget background = new BackgroundBudget();
    private final Accounts accounts = new Accounts();
    private final HungLoops hungLoops = new HungLoops();
    private final MemoryBudget memory;
    private final int mostLanes;
    private final ConnectionLimit clients;
    private final Transport transport;
    private final @Nullable S3Bucket bucket;
    private volatile @Nullable Listener listener;

    /** Takes the folders. Nothing can be served before {@link #listen}. */
    public ProcessHost(Configuration given) throws IOException {
        NodeMemory sizes =
                new NodeMemory(given.settings(), Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());
        sizes.addMetrics(metrics);
        Settings settings = sizes.fittedSettings();
        configuration = new Configuration(settings, given.folder());
        memory = sizes.budget();
        mostLanes = sizes.mostLanes(Runtime.getRuntime().availableProcessors());
        String url = settings.get(StoreSettings.ARCHIVE_URL);
        bucket = url.isEmpty() ? null : new S3Bucket(url, settings.get(StoreSettings.ARCHIVE_ENDPOINT));
        clients = new ConnectionLimit(
                settings.get(ProcessSettings.MAX_CONNECTIONS), memory.share(MemoryUse.CONNECTIONS), given.isSecure());
        transport = new Transport(configuration.credentials(), this::onEscape);
        transport.setPartnerCredentials(configuration.partnerCredentials());
        folders = new DataFolders(configuration, metrics);
    }

    public void listen(Gate gate, Function<Listener, @Nullable Consumer<Channel>> httpTaker) throws IOException {
        Settings settings = settings();
        SslContext tls = configuration.serverTls();
        try {
            Listener bound = new Listener(
                    transport,
                    new Listener.Options(
                            configuration.bindAddress(), NodeSettings.address(settings), tls, gate, clients, memory),
                    httpTaker);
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
    public Accounts accounts() {
        return accounts;
    }

    @Override
    public BackgroundBudget background() {
        return background;
    }

    @Override
    public MemoryBudget memory() {
        return memory;
    }

    @Override
    public int mostLanes() {
        return mostLanes;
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
    public List<DataDisk> disks() {
        return folders.disks();
    }

    @Override
    public @Nullable FileStore objectStore(Loop loop) {
        return bucket == null ? null : new RetryingStore(loop, bucket.on(loop));
    }

    @Override
    public boolean hasPartnerCredentials() {
        return !configuration.isSecure()
                || !settings().get(ProcessSettings.FOLLOW_TOKEN_FILE).isEmpty();
    }

    @Override
    public Disk rootDisk() {
        return folders.root();
    }

    @Override
    public void serve(Service service, List<Lane> lanes, IntUnaryOperator choice) {
        lanes.forEach(lane -> hungLoops.watch((NettyLoop) lane.loop()));
        if (service == Service.PEER) {
            hungLoops.runOn(lanes.get(0).loop());
        }
        Objects.requireNonNull(listener, "not listening")
                .serve(
                        service,
                        lanes.stream()
                                .map(lane -> new Listener.Lane((NettyLoop) lane.loop(), lane.routes()))
                                .toList(),
                        choice);
    }

    @Override
    public HistoryGate historyGate() {
        return transport.historyGate();
    }

    DataFolders folders() {
        return folders;
    }

    Transport transport() {
        return transport;
    }

    @Override
    public void halt(String reason) {
        try {
            System.err.println("weft: this node stops: " + reason);
            System.err.close();
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    @Override
    public void close() throws IOException {
        transport.close();
        if (bucket != null) {
            bucket.close();
        }
        folders.close();
    }

    private void onEscape(Throwable thrown) {
        try {
            LOG.error("An exception escaped, so this node's state can no longer be trusted", thrown);
        } finally {
            halt(thrown.toString());
        }
    }
}
