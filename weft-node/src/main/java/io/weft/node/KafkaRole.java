package io.weft.node;

import io.weft.core.Node;
import io.weft.core.broker.BrokerSettings;
import io.weft.core.context.ClusterSettings;
import io.weft.core.history.Lineage;
import io.weft.core.history.Lineage.Ancestor;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.settings.KafkaSettings;
import io.weft.kafka.KafkaListener;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.SharedSettings;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.NettyLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Starts the Kafka listener beside a node's own port: on the same interface, and behind the same TLS and gate. */
final class KafkaRole {
    static final Setting<Integer> THREADS = Setting.number(
            "kafka.threads",
            Math.max(1, Math.min(2, Runtime.getRuntime().availableProcessors() / 8)),
            1,
            64,
            "Threads that serve Kafka's connections");
    static final Setting<Long> CACHE_BYTES = Setting.bytes(
            "kafka.cache.bytes",
            "256MiB",
            1 << 20,
            1L << 40,
            "How much of the log a listener keeps for Kafka's consumers to share");
    static final List<Setting<?>> ALL = List.of(THREADS, CACHE_BYTES);

    private KafkaRole() {}

    static void check(Settings settings) {
        if (settings.get(NodeSettings.ROLES).contains(NodeSettings.Role.KAFKA)
                && settings.get(ClusterSettings.KAFKA_PORT) == 0) {
            throw new IllegalArgumentException("roles names kafka, so set kafka.port too, such as to 9092");
        }
    }

    /** Without {@code kafka.port} this starts no thread and loads none of Kafka's classes. */
    static void startIfSet(ProcessHost host, Configuration configuration, Gate gate, Node node) throws IOException {
        Settings settings = host.settings();
        int port = settings.get(ClusterSettings.KAFKA_PORT);
        if (port == 0) {
            return;
        }
        KafkaListener.Options options = new KafkaListener.Options(
                settings.get(NodeSettings.CLUSTER_ID),
                settings.get(NodeSettings.NODE_ID),
                NodeSettings.address(settings),
                new InetSocketAddress(configuration.bindAddress().getAddress(), port),
                configuration.serverTls(),
                gate,
                host.historyGate(),
                settings.get(THREADS),
                host.clients(),
                host.memory(),
                host.accounts(),
                settings.get(CACHE_BYTES),
                new Shared(node),
                () -> epochs(node));
        KafkaListener listener = new KafkaListener(options, name -> (NettyLoop) host.newLoop(name));
        host.metrics().gauge("weft.kafka.connections", listener, KafkaListener::connections);
    }

    private static LeaderEpochs epochs(Node node) {
        Lineage lineage = node.lineage();
        return lineage == null
                ? LeaderEpochs.NONE
                : new LeaderEpochs(
                        lineage.number(),
                        lineage.ancestors().stream().collect(Collectors.toMap(Ancestor::number, Ancestor::sharedEnd)),
                        node.holes()::backFrom);
    }

    private static SharedSettings shared(Settings settings) {
        return new SharedSettings(
                settings.get(NodeSettings.FAULTS),
                settings.get(KafkaSettings.PARTITIONS),
                settings.get(KafkaSettings.GROUP_EXPIRY),
                settings.get(KafkaSettings.TIMESTAMP_LEAD),
                settings.get(StoreSettings.RETENTION_TIME),
                settings.get(StoreSettings.ARCHIVE_URL).isEmpty()
                        ? settings.get(StoreSettings.RETENTION_BYTES)
                        : Setting.UNLIMITED,
                settings.get(BrokerSettings.BATCH_MAX_BYTES));
    }

    /** Parses the settings once for each change. */
    private static final class Shared implements Supplier<SharedSettings> {
        private final Node node;
        private volatile Map.Entry<Settings, SharedSettings> latest;

        Shared(Node node) {
            this.node = node;
            this.latest = parse(node.settingsInForce());
        }

        @Override
        public SharedSettings get() {
            Settings now = node.settingsInForce();
            Map.Entry<Settings, SharedSettings> known = latest;
            if (!known.getKey().equals(now)) {
                known = parse(now);
                latest = known;
            }
            return known.getValue();
        }

        private static Map.Entry<Settings, SharedSettings> parse(Settings settings) {
            return Map.entry(settings, shared(settings));
        }
    }
}
