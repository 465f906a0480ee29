package io.weft.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.weft.core.archive.read.ArchiveServer;
import io.weft.core.broker.BrokerSettings;
import io.weft.core.consensus.RaftConsensus;
import io.weft.core.context.ClusterSettings;
import io.weft.core.epochlog.IndexSettings;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.relay.RelaySettings;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.netty.Transport;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes a node's {@link MemoryBudget} from its roles, and shrinks the default sizes of its caches and rings to fit. */
final class NodeMemory {
    private static final int SLOT_BYTES = 208;
    private static final int MOST_LANES_FOR_CROWDS = 2;

    private final Settings settings;
    private final MemoryBudget budget;

    /** A setting that sizes a use, which then takes {@code bytesEach} for each unit of its value. */
    private record Size(MemoryUse use, Setting<? extends Number> setting, long bytesEach) {}

    NodeMemory(Settings settings, long heapBytes, long bufferBytes) {
        this.settings = settings;
        Set<MemoryUse> uses =
                Arrays.stream(MemoryUse.values()).filter(this::has).collect(Collectors.toSet());
        budget = new MemoryBudget(heapBytes, bufferBytes, uses).with(MemoryUse.TOPICS, MemoryUse.TOPICS_BYTES);
        long responsesBytes = budget.share(MemoryUse.KAFKA_RESPONSES).limitBytes();
        budget.with(MemoryUse.KAFKA_RECORDS, Math.max(MemoryUse.KAFKA_RECORDS_BYTES, responsesBytes));
    }

    MemoryBudget budget() {
        return budget;
    }

    /** Sizes that were set stay as they are. */
    Settings fittedSettings() {
        Map<String, String> values = new HashMap<>(settings.values());
        for (Size size : sizes()) {
            if (has(size.use)) {
                long fitting = budget.share(size.use).limitBytes() / size.bytesEach;
                long usual = settings.get(size.setting).longValue();
                values.putIfAbsent(size.setting.key(), Long.toString(Math.min(usual, fitting)));
            }
        }
        return new Settings(values);
    }

    /** Each takes two cores, and lanes beyond the usual ones get only the memory that those leave. */
    int mostLanes(int cores) {
        Settings fitted = fittedSettings();
        int lanes = settings.get(NodeSettings.LANES);
        if (!has(MemoryUse.RINGS)) {
            return lanes;
        }
        long fitting = Math.min(
                budget.share(MemoryUse.RINGS).limitBytes() / fitted.get(BrokerSettings.RING_BYTES),
                budget.share(MemoryUse.PARKED).limitBytes() / SLOT_BYTES / fitted.get(BrokerSettings.PARKED_SLOTS));
        int wanted = Math.min(cores / 2, Math.min(NodeSettings.MAX_LANES, lanes + MOST_LANES_FOR_CROWDS));
        return (int) Math.max(lanes, Math.min(fitting, wanted));
    }

    /** A use that a setting sizes keeps within it by itself, and has no count here. */
    void addMetrics(MeterRegistry metrics) {
        Gauge.builder("weft.memory.buffers.bytes", Transport.ALLOCATOR::pinnedDirectMemory)
                .register(metrics);
        for (MemoryUse use : Arrays.stream(MemoryUse.values()).filter(this::has).toList()) {
            MemoryShare share = budget.share(use);
            Gauge.builder("weft.memory.limit.bytes", share::limitBytes)
                    .tag("use", use.label())
                    .register(metrics);
            if (sizes().stream().noneMatch(size -> size.use == use)) {
                Gauge.builder("weft.memory.used.bytes", share::usedBytes)
                        .tag("use", use.label())
                        .register(metrics);
                FunctionCounter.builder("weft.memory.shortages", share, MemoryShare::shortages)
                        .tag("use", use.label())
                        .register(metrics);
            }
        }
    }

    private List<Size> sizes() {
        long lanes = settings.get(NodeSettings.LANES);
        return List.of(
                new Size(MemoryUse.RINGS, BrokerSettings.RING_BYTES, lanes),
                new Size(MemoryUse.PARKED, BrokerSettings.PARKED_SLOTS, lanes * SLOT_BYTES),
                new Size(MemoryUse.ROOT_LOG, RaftConsensus.SNAPSHOT_ENTRIES, RaftConsensus.MEMORY_BYTES_AN_ENTRY),
                new Size(MemoryUse.INDEX_CACHE, IndexSettings.CACHE_BYTES, 3),
                new Size(MemoryUse.FEED_CACHE, RelaySettings.CACHE_BYTES, 1),
                new Size(MemoryUse.KAFKA_CACHE, KafkaRole.CACHE_BYTES, 1));
    }

    private boolean has(MemoryUse use) {
        Set<Role> roles = settings.get(NodeSettings.ROLES);
        return switch (use) {
            case UNFINISHED_FRAMES,
                    UNFINISHED_SMALL_FRAMES,
                    UNSENT_FRAMES,
                    UNSENT_READS,
                    WEB_ANSWERS,
                    HTTP_READS,
                    HTTP_LINES,
                    HTTP_REQUESTS,
                    HTTP_BATCHES,
                    INDEX_CACHE,
                    FILTERS,
                    CONNECTIONS,
                    REQUESTS,
                    USERS,
                    LAG_QUESTIONS -> true;
            case RINGS, APPENDS, TAIL_CACHE, DISK_READS, PARKED -> roles.contains(Role.BROKER);
            case FEED_CACHE, FEED_READS -> roles.contains(Role.BROKER) || roles.contains(Role.RELAY);
            case ARCHIVE_WRITES, COMPACTION_KEYS -> roles.contains(Role.ARCHIVER) || roles.contains(Role.SEQUENCER);
            case ARCHIVE_CACHE, ARCHIVE_PAGES -> ArchiveServer.runsWith(roles);
            case ROOT_LOG, EPOCHS, CATALOG, TOPICS -> roles.contains(Role.ROOT);
            case HOLDS, PUBLISHERS, NAME_HISTORY, TRANSACTIONS, CONDITION_KEYS, GROUPS, TOPIC_INDEX ->
                roles.contains(Role.SEQUENCER);
            case KAFKA_CACHE,
                    KAFKA_READS,
                    KAFKA_RESPONSES,
                    KAFKA_RECORDS,
                    KAFKA_REQUESTS,
                    KAFKA_SCANS,
                    KAFKA_GROUPS,
                    KAFKA_PRODUCERS,
                    KAFKA_FETCHES,
                    KAFKA_NOTES -> settings.get(ClusterSettings.KAFKA_PORT) != 0;
        };
    }
}
