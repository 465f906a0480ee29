package io.weft.cli;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.weft.cli.common.NodeCaller;
import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.core.settings.SharedSetting;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.front.AskRetention;
import io.weft.protocol.front.ListUnfitBrokers.FailedDisk;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        description =
                "Shows the log's bounds, its retention, the nodes and the shards. Fails if the root has no leader.")
final class StatusCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    /** {@code history} is empty at a node that has not joined, and what is not known, as without a leader, is -1 or null. */
    private record Shown(
            @JsonUnwrapped @JsonIgnoreProperties({"latest_incarnation", "pairing", "holes"})
            Status.Report report,

            long messages,
            long localStart,
            long archivedEnd,
            int survives,
            String history,
            Map<String, String> settings,
            @Nullable List<Integer> unfitBrokers,
            @Nullable List<FailedDisk> failedDisks,
            @Nullable Boolean retentionBehind,
            @Nullable List<LateGroup> groupsBehind,
            StandbyCommands.@Nullable Shown standby) {}

    @Override
    public Integer call() throws IOException {
        Status.Report report;
        String history;
        List<ClusterSetting> settings;
        Optional<UnfitBrokers> disks;
        Optional<Boolean> behind;
        String keys;
        try (NodeCaller caller = server.caller()) {
            report = caller.askAny(server.servers(), new Status(), TIMEOUT).corrected();
            history = caller.history().isKnown() ? caller.history().toString() : "";
            settings = report.rootLeader() == 0 ? List.of() : settings(caller);
            disks = report.rootLeader() == 0 ? Optional.empty() : BrokerDisks.findUnfit(caller, server.servers());
            behind = report.rootLeader() == 0 ? Optional.empty() : isRetentionBehind(caller);
            keys = report.rootLeader() == 0 || json ? "" : KeysCommand.question(server, caller, TIMEOUT);
        }
        Optional<List<LateGroup>> late =
                report.ready() ? LateGroup.findAll(server).join() : Optional.empty();
        Optional<Survival> survival = disks.map(known -> Survival.of(report, known));
        if (json) {
            Map<String, String> values = new TreeMap<>();
            settings.forEach(setting -> values.put(setting.key(), setting.value()));
            Output.json(new Shown(
                    report,
                    report.rootLeader() == 0 ? -1 : report.messages(),
                    report.localStart(),
                    report.archive() == null ? 0 : report.archive().end(),
                    survival.map(Survival::failures).orElse(-1),
                    history,
                    values,
                    disks.map(UnfitBrokers::nodes).orElse(null),
                    disks.map(UnfitBrokers::failedDisks).orElse(null),
                    behind.orElse(null),
                    late.orElse(null),
                    StandbyCommands.Shown.of(report.pairing())));
        } else if (report.rootLeader() != 0 || report.pairing() == null) {
            print(
                    report,
                    survival.map(Survival::warning).orElse(""),
                    history,
                    settings,
                    disks.orElse(UnfitBrokers.NONE),
                    behind.orElse(false));
            keys.lines().forEach(System.out::println);
            if (report.ready()) {
                LateGroup.print(late);
            }
        }
        if (report.rootLeader() == 0 && report.pairing() != null) {
            throw new IOException(Output.printable("this new standby has not begun, and waits for its primary at "
                    + String.join(",", report.pairing().partner()) + ": "
                    + report.pairing().problem()));
        } else if (report.rootLeader() == 0) {
            throw new IOException("the root has no leader, so this is only what node " + report.answeredBy()
                    + " last knew: " + report.waitingFor());
        }
        return 0;
    }

    /** The rest of the status must be shown without them too. */
    private List<ClusterSetting> settings(NodeCaller caller) {
        try {
            return caller.askAny(server.servers(), new ListSettings(), TIMEOUT).settings();
        } catch (IOException e) {
            System.err.println("weft: the cluster's settings are not known. `weft admin settings` says why");
            return List.of();
        }
    }

    private Optional<Boolean> isRetentionBehind(NodeCaller caller) {
        AskRetention request = new AskRetention();
        try {
            return Optional.of(caller.askAny(server.servers(), request, TIMEOUT).behind());
        } catch (IOException e) {
            System.err.println("weft: whether retention keeps up is not known: " + e.getMessage());
            return Optional.empty();
        }
    }

    private static void printSettings(List<ClusterSetting> settings) {
        List<ClusterSetting> shown = settings.stream()
                .filter(setting -> setting.key().startsWith("retention.")
                        || SharedSetting.find(setting.key())
                                .filter(shared -> shared.setting().defaultText().equals(setting.value()))
                                .isEmpty())
                .toList();
        if (!shown.isEmpty()) {
            System.out.println(shown.stream()
                    .map(setting -> setting.key() + "=" + setting.value())
                    .collect(Collectors.joining(", ", "Settings: ", "")));
        }
        settings.stream()
                .filter(setting -> !setting.byAdmin() && !setting.ignoredFiles().isEmpty())
                .forEach(setting -> System.out.println("The files of nodes " + setting.ignoredFiles() + " give another "
                        + setting.key() + ", which has no effect. See `weft admin settings`"));
    }

    private static void print(
            Status.Report report,
            String warning,
            String history,
            List<ClusterSetting> settings,
            UnfitBrokers unfit,
            boolean behind) {
        System.out.println("Cluster " + report.clusterId() + ", f = " + report.faults() + ": "
                + (report.ready() ? "ready" : "not ready: " + report.waitingFor()));
        Optional.ofNullable(report.faultsChange())
                .ifPresent(change -> System.out.println(
                        "The change to f = " + change.wanted() + " waits for " + change.waitingFor()));
        if (!warning.isEmpty()) {
            System.out.println(warning);
        }
        if (report.rootLeader() != 0) {
            System.out.printf(
                    "Log from %d to %d (%,d messages). Segments short of copies: %d%n",
                    report.start(), report.end(), report.messages(), report.underReplicatedSegments());
            Survival.rackWarnings(report).forEach(System.out::println);
            report.startWaits().forEach(StatusCommand::print);
        }
        Optional.ofNullable(report.pairing()).ifPresent(StandbyCommands::print);
        Optional.ofNullable(report.archive()).ifPresent(StatusCommand::print);
        if (!report.lateIndexers().isEmpty()) {
            System.out.println(
                    "THE TOPIC INDEX IS BEHIND on nodes " + report.lateIndexers()
                            + ", so lag, trims and Kafka's offsets wait. After an upgrade or a recovery it catches up by itself");
        }
        report.slowStages()
                .forEach(slow -> System.out.println(
                        "NODE " + slow.node() + " IS SLOW in the stage " + slow.stage() + ": " + slow.detail()));
        report.warnings()
                .forEach(each -> System.out.println("NODE " + each.node() + " NEEDS ATTENTION: " + each.detail()));
        if (behind) {
            System.out.println(
                    "RETENTION IS BEHIND: a trim waits for the topic index. Start any nodes that are down, or see `weft admin trim --force`");
        }
        if (!history.isEmpty()) {
            System.out.println("History " + history);
        }
        printSettings(settings);
        System.out.println();
        Output.table(
                "NODE STATE ADDRESS ROLES ROOT",
                report.nodes().stream()
                        .map(node -> List.of(
                                node.id(),
                                state(node)
                                        + (node.up() ? diskFaults(node.id(), unfit) + slowness(node.id(), report) : ""),
                                node.address(),
                                String.join(",", node.roles()),
                                seat(report, node)))
                        .toList());
        System.out.println();
        Output.table(
                "SHARD NODE STANDBY BUCKETS",
                report.shards().stream()
                        .map(shard -> List.of(
                                shard.id(),
                                shard.node(),
                                shard.standby() == 0 ? "none" : shard.standby(),
                                shard.firstBucket() + "-" + (shard.endBucket() - 1)))
                        .toList());
    }

    private static void print(Status.StartWait wait) {
        String who = wait.node() == Status.StartWait.EVERY_BROKER ? "a broker" : "node " + wait.node();
        System.out.println("If " + who + " has just started, its /ready waits for " + wait.reason());
    }

    private static void print(Status.Archive archive) {
        System.out.printf(
                "Archived up to %d, in %,d bytes, by nodes %s. The brokers' log begins at %d%n",
                archive.end(), archive.bytes(), archive.archivers(), archive.localStart());
        for (Status.Hold hold : archive.holds()) {
            System.out.printf(
                    "Hold %s keeps the files of %s for %s%n",
                    hold.id(), Instant.ofEpochSecond(hold.sinceMs() / 1000), hold.purpose());
            if (hold.awaitsRelease()) {
                System.out.println("Trims free none of those. If no such copy is needed, run `weft admin release "
                        + hold.id() + "`");
            }
        }
        if (archive.adopting()) {
            System.out.println("It is still copying the files of the cluster that it was restored from");
        }
        if (!archive.problem().isEmpty()) {
            System.out.println("THE ARCHIVE IS STUCK, so trims may wait: "
                    + archive.problem().replaceAll("\\p{Cc}", "?"));
        }
    }

    private static String diskFaults(int node, UnfitBrokers unfit) {
        if (unfit.nodes().contains(node)) {
            return ", DISK FAILED or still being checked";
        }
        return unfit.failedDisks().stream()
                .filter(disk -> disk.node() == node)
                .map(disk -> ", DISK FAILED: " + disk.folder())
                .collect(Collectors.joining());
    }

    private static String slowness(int node, Status.Report report) {
        return report.slowStages().stream().anyMatch(slow -> slow.node() == node) ? ", SLOW" : "";
    }

    private static String seat(Status.Report report, Status.Node node) {
        if (node.id() == report.rootLeader()) {
            return "leader";
        }
        return report.absentVoters().contains(node.id()) ? "voter, ABSENT" : node.voter() ? "voter" : "";
    }

    private static String state(Status.Node node) {
        return (node.up() ? "up" : "DOWN")
                + (node.draining() ? ", draining (" + node.segments() + " segments left)" : "");
    }
}
