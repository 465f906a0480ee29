package io.weft.node.watch;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.weft.client.GroupLag;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.DoubleStream;

/** A node's metrics, besides those that its roles keep. */
public final class Metrics {
    /** The upper ends of every timer's buckets. */
    static final List<Double> BUCKETS_MS = DoubleStream.of(
                    0.1, 0.25, 0.5, 1, 2, 3.5, 5, 7.5, 10, 15, 20, 35, 50, 100, 250, 500, 1000, 2500, 10_000)
            .boxed()
            .toList();

    private static final Properties HELP = readHelp();

    private Metrics() {}

    /** A registry in which each of Weft's timers is a histogram, and each of its meters has a help text. */
    public static PrometheusMeterRegistry newRegistry() {
        DistributionStatisticConfig buckets = DistributionStatisticConfig.builder()
                .serviceLevelObjectives(
                        BUCKETS_MS.stream().mapToDouble(ms -> ms * 1e6).toArray())
                .build();
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        registry.config().meterFilter(new MeterFilter() {
            @Override
            public Meter.Id map(Meter.Id id) {
                String help = id.getDescription() == null ? HELP.getProperty(id.getName()) : null;
                return help == null
                        ? id
                        : new Meter.Id(id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), help, id.getType());
            }

            @Override
            public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
                boolean ours = id.getType() == Meter.Type.TIMER && id.getName().startsWith("weft.");
                return ours ? buckets.merge(config) : config;
            }
        });
        return registry;
    }

    /** Adds the free and the total space of the disk that holds a folder. */
    public static void watchDisk(MeterRegistry registry, String use, Path folder) {
        Gauge.builder("weft.disk.free.bytes", folder.toFile()::getUsableSpace)
                .tag("folder", use)
                .register(registry);
        Gauge.builder("weft.disk.size.bytes", folder.toFile()::getTotalSpace)
                .tag("folder", use)
                .register(registry);
    }

    static void watchJvm(MeterRegistry registry) {
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmGcMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics())
                .forEach(binder -> binder.bindTo(registry));
    }

    /** The metrics of the whole cluster. What only the root's leader knows is left out while there is none. */
    static String scrapeCluster(Optional<Status.Report> status, Survey.Consumption consumption) {
        PrometheusMeterRegistry registry = newRegistry();
        boolean ready = status.filter(Status.Report::ready).isPresent();
        constant(registry, "weft.cluster.ready", Tags.empty(), ready ? 1 : 0);
        status.filter(report -> report.rootLeader() != 0).ifPresent(report -> {
            constant(registry, "weft.log.start", Tags.empty(), report.start());
            constant(
                    registry,
                    "weft.cluster.late.indexers",
                    Tags.empty(),
                    report.lateIndexers().size());
            constant(
                    registry,
                    "weft.cluster.slow.stages",
                    Tags.empty(),
                    report.slowStages().size());
            for (Status.SlowStage slow : report.slowStages()) {
                Tags tags = Tags.of("node", String.valueOf(slow.node()), "stage", slow.stage());
                constant(registry, "weft.cluster.slow.stage.seconds", tags, slow.delayMs() / 1e3);
            }
            if (report.warnings().isEmpty()) {
                constant(registry, "weft.cluster.warning", Tags.of("node", "", "kind", ""), 0);
            }
            for (Status.Warning warning : report.warnings()) {
                Tags tags = Tags.of("node", String.valueOf(warning.node()), "kind", warning.kind());
                constant(registry, "weft.cluster.warning", tags, 1);
            }
            constant(registry, "weft.log.local.start", Tags.empty(), report.localStart());
            Status.Archive archive = Objects.requireNonNullElse(
                    report.archive(), new Status.Archive("", 0, 0, 0, List.of(), "", List.of(), false, List.of()));
            constant(registry, "weft.archive.end", Tags.empty(), archive.end());
            constant(registry, "weft.archive.bytes", Tags.empty(), archive.bytes());
            constant(
                    registry,
                    "weft.archive.stuck",
                    Tags.empty(),
                    archive.problem().isEmpty() ? 0 : 1);
            constant(
                    registry,
                    "weft.archive.awaits.release",
                    Tags.empty(),
                    archive.holds().stream().anyMatch(Status.Hold::awaitsRelease) ? 1 : 0);
            constant(registry, "weft.cluster.faults", Tags.empty(), report.faults());
            constant(registry, "weft.cluster.faults.wanted", Tags.empty(), report.wantedFaults());
            Pairing pairing = report.pairing();
            long behindMs = pairing == null ? 0 : pairing.behindMs();
            constant(
                    registry,
                    "weft.standby.behind.seconds",
                    Tags.of("role", pairing == null ? "none" : pairing.role().label()),
                    behindMs < 0 ? Double.POSITIVE_INFINITY : behindMs / 1000.0);
            constant(registry, "weft.log.end", Tags.empty(), report.end());
            constant(
                    registry, "weft.cluster.under.replicated.segments", Tags.empty(), report.underReplicatedSegments());
            constant(registry, "weft.cluster.segments.in.too.few.racks", Tags.empty(), report.segmentsInTooFewRacks());
            constant(
                    registry,
                    "weft.cluster.absent.voters",
                    Tags.empty(),
                    report.absentVoters().size());
        });
        addGroups(registry, consumption);
        consumption.totals().topics().forEach((topic, total) -> {
            registry.counter("weft.topic.messages", "topic", topic).increment((double) total.messages());
            constant(registry, "weft.topic.inexact", Tags.of("topic", topic), total.exact() ? 0 : 1);
        });
        return registry.scrape();
    }

    private static void addGroups(MeterRegistry registry, Survey.Consumption consumption) {
        for (WatchedGroup group : consumption.groups()) {
            Tags tags = Tags.of("group", group.name());
            constant(registry, "weft.group.members", tags, group.members());
            consumption
                    .counted(group)
                    .flatMap(GroupLag::behind)
                    .ifPresent(behind -> constant(
                            registry,
                            "weft.group.behind.seconds",
                            tags,
                            behind.age().toMillis() / 1000.0));
            consumption
                    .counted(group)
                    .flatMap(GroupLag::trouble)
                    .ifPresent(trouble -> constant(
                            registry,
                            "weft.group.trouble",
                            tags.and("reason", trouble.reason().label()),
                            1));
            Optional.ofNullable(consumption.lag(group)).ifPresent(lag -> {
                constant(registry, "weft.group.lag", tags, lag.messages());
                // A bound from positions alone, as during an upgrade, would raise alerts for groups that lost nothing.
                if (lag.exact() || lag.lostIsExact()) {
                    constant(registry, "weft.group.lost", tags, lag.lost());
                }
            });
        }
    }

    /** All that a watcher with unchecked credentials may see. Empty unless this node waits for missing voters. */
    static Optional<String> scrapeColdStart(MeterRegistry own) {
        Gauge missing = own.find("weft.root.missing.voters").gauge();
        if (missing == null || missing.value() == 0) {
            return Optional.empty();
        }
        PrometheusMeterRegistry registry = newRegistry();
        constant(registry, "weft.cluster.ready", Tags.empty(), 0);
        constant(registry, missing.getId().getName(), Tags.empty(), missing.value());
        return Optional.of(registry.scrape());
    }

    private static Properties readHelp() {
        try (InputStream in = Metrics.class.getResourceAsStream("help.properties")) {
            Properties help = new Properties();
            help.load(in);
            return help;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void constant(MeterRegistry registry, String name, Tags tags, Number value) {
        Gauge.builder(name, () -> value).tags(tags).register(registry);
    }
}
