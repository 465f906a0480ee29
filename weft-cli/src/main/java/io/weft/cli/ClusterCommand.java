package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.UsageException;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.cli.local.LocalStandby;
import io.weft.client.Weft;
import io.weft.core.context.ClusterSettings;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.node.Configuration;
import io.weft.node.ProcessSettings;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        description = "Runs a cluster on this machine, each node as its own process.",
        subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class, ClusterCommand.Nodes.class})
final class ClusterCommand {
    static final class Folder {
        @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's folder. Default: .weft.")
        Path path = Path.of(".weft");
    }

    @Command(
            name = "up",
            description = "Creates a cluster, or starts its stopped nodes. Returns when a publish would succeed.")
    static final class Up implements Callable<Integer> {
        private static final int DEFAULT_PORT = 7400;

        @Mixin
        private Folder folder = new Folder();

        @Option(names = "--nodes", paramLabel = "N", description = "How many. Default: 5. More than exist adds nodes.")
        private @Nullable Integer nodes;

        @Option(names = "--faults", paramLabel = "F", description = "How many nodes may fail at once. Default: 2.")
        private @Nullable Integer faults;

        @Option(
                names = "--port",
                paramLabel = "PORT",
                description = "The first node's port. The others follow. Default: 7400.")
        private @Nullable Integer port;

        @Option(
                names = "--set",
                paramLabel = "KEY=VALUE",
                description = "Sets a key in every node's file, from its next start. See also `weft admin settings`.")
        private Map<String, String> settings = new LinkedHashMap<>();

        @Option(names = "--roles", paramLabel = "NODES=ROLES", description = "Gives nodes other roles: 6-8=relay.")
        private Map<String, String> roles = new LinkedHashMap<>();

        @Option(names = "--secure", description = "Creates it with TLS and tokens. DIR gets ca.pem and admin.token.")
        private boolean secure;

        @Option(
                names = "--follow",
                paramLabel = "DIR",
                description = "Creates it as a standby of the local cluster in that folder, which must be up.")
        private @Nullable Path primary;

        @Override
        public Integer call() throws IOException {
            UsageException.require(
                    !settings.containsKey(NodeSettings.NODE_ID.key())
                            && !settings.containsKey(NodeSettings.MACHINE.key()),
                    "each node has its own node.id and machine, so --set cannot give them");
            UsageException.require(
                    nodes == null || nodes >= 1 && nodes <= Layout.MAX_NODES,
                    "--nodes must be from 1 to " + Layout.MAX_NODES);
            UsageException.require(port == null || port >= 1 && port <= 65_000, "--port must be from 1 to 65000");
            LocalCluster cluster;
            boolean existed = LocalCluster.existsIn(folder.path);
            try {
                Configuration.checkEach(settings);
                cluster = existed ? change(LocalCluster.open(folder.path)) : create();
            } catch (IllegalArgumentException e) {
                throw new UsageException(Output.describe(e));
            }
            boolean wasDown = cluster.nodes().stream().noneMatch(LocalNode::isRunning);
            try {
                cluster.up();
            } catch (IOException e) {
                if (cluster.nodes().stream().allMatch(LocalNode::isRunning)) {
                    // What it waits for may be `weft admin recover`, which needs the nodes.
                    throw new IOException(e.getMessage() + ". They run on until `weft cluster down`", e);
                } else if (wasDown) {
                    cluster.down();
                }
                throw e;
            }
            if (existed && !settings.isEmpty()) {
                nameIgnoredSettings(cluster);
            }
            List<LocalNode> running =
                    cluster.nodes().stream().filter(LocalNode::isRunning).toList();
            System.out.println(running.size() + (running.size() == 1 ? " node is" : " nodes are") + " up in "
                    + folder.path + ". Connect to " + running.get(0).address());
            return 0;
        }

        /** Files only seed the cluster's settings, so that an old start script deletes nothing. */
        private void nameIgnoredSettings(LocalCluster cluster) throws IOException {
            try (Weft weft = cluster.connect()) {
                for (ClusterSetting setting : weft.admin().settings().join()) {
                    String wanted = settings.getOrDefault(setting.key(), setting.value());
                    if (!wanted.equals(setting.value())) {
                        System.err.printf(
                                "weft: the cluster's %1$s stays %2$s. To change it, run `weft admin settings %1$s=%3$s`%n",
                                setting.key(), setting.value(), wanted);
                    }
                }
            }
        }

        private LocalCluster create() throws IOException {
            int count = Objects.requireNonNullElse(nodes, Math.max(5, faults == null ? 0 : 2 * faults + 1));
            Layout layout = new Layout()
                    .nodes(count)
                    .secure(secure)
                    .faults(Objects.requireNonNullElse(faults, 2))
                    .port(Objects.requireNonNullElse(port, DEFAULT_PORT));
            if (primary != null) {
                UsageException.require(port != null, "--follow needs --port, since the primary has its own");
                LocalStandby.follow(LocalCluster.open(primary), layout);
            }
            settings.forEach(layout::set);
            rolesByNode(count).forEach((node, names) -> layout.set(node, NodeSettings.ROLES.key(), names));
            LocalCluster created = LocalCluster.create(folder.path, layout);
            if (primary != null && LocalStandby.prepareSwitch(LocalCluster.open(primary), created)) {
                System.err.println("weft: before a switch, restart the nodes in " + primary
                        + ", so that they can follow this cluster");
            }
            return created;
        }

        private LocalCluster change(LocalCluster cluster) throws IOException {
            LocalNode first = cluster.node(1);
            int oldFaults = first.configuration().settings().get(NodeSettings.FAULTS);
            int oldPort = Addresses.parse(first.address()).getPort();
            UsageException.require(
                    (faults == null || faults == oldFaults) && (port == null || port == oldPort),
                    "the cluster in " + folder.path + " was created with --faults " + oldFaults + " and --port "
                            + oldPort
                            + ", which this command cannot change. Leave them out, or use another --dir. `weft admin faults` changes f");
            UsageException.require(
                    !secure || first.configuration().isSecure(),
                    "the cluster in " + folder.path + " was created without --secure. Use another --dir");
            UsageException.require(
                    primary == null
                            || !first.configuration()
                                    .settings()
                                    .get(ClusterSettings.FOLLOW)
                                    .isEmpty(),
                    "the cluster in " + folder.path + " was created without --follow. Use another --dir");
            int count = Math.max(cluster.nodes().size(), Objects.requireNonNullElse(nodes, 0));
            Map<Integer, String> rolesByNode = rolesByNode(count);
            cluster.nodes().forEach(this::requireFoldersAreThere);
            for (int id = 1; id <= count; id++) {
                Map<String, String> changes = Layout.shifted(settings, id);
                if (rolesByNode.containsKey(id)) {
                    changes.put(NodeSettings.ROLES.key(), rolesByNode.get(id));
                }
                if (id > cluster.nodes().size()) {
                    cluster.add(changes);
                } else if (cluster.node(id).set(changes) && cluster.node(id).isRunning()) {
                    System.err.println(
                            "weft: node " + id + " is running, and takes its new settings at its next start");
                }
            }
            return cluster;
        }

        /** A node that was pointed at another folder would start without its data. */
        private void requireFoldersAreThere(LocalNode node) {
            Map<String, String> changes = Layout.shifted(settings, node.id());
            for (Setting<String> setting : Layout.FOLDERS) {
                String old = node.configuration().settings().get(setting);
                String wanted = changes.getOrDefault(setting.key(), old);
                UsageException.require(
                        wanted.equals(old)
                                || ProcessSettings.split(wanted).stream()
                                        .map(folder.path::resolve)
                                        .anyMatch(Files::isDirectory),
                        "to change " + setting.key() + ", first move node " + node.id() + "'s folder to " + wanted);
            }
        }

        private Map<Integer, String> rolesByNode(int count) {
            Map<Integer, String> byNode = new HashMap<>();
            roles.forEach((range, names) -> {
                UsageException.require(
                        range.matches("\\d{1,4}(-\\d{1,4})?"), "--roles starts with a node or a range: 6-8=relay");
                int from = Integer.parseInt(range.replaceFirst("-.*", ""));
                int to = Integer.parseInt(range.replaceFirst(".*-", ""));
                UsageException.require(
                        from >= 1 && from <= to && to <= count,
                        "--roles names " + range + ", and the nodes are 1 to " + count + ". Raise --nodes");
                Configuration.checkEach(Map.of(NodeSettings.ROLES.key(), names));
                for (int id = from; id <= to; id++) {
                    byNode.put(id, names);
                }
            });
            return byNode;
        }
    }

    @Command(name = "down", description = "Stops the nodes and keeps their data.")
    static final class Down implements Callable<Integer> {
        @Mixin
        private Folder folder = new Folder();

        @Override
        public Integer call() throws IOException {
            LocalCluster.open(folder.path).down();
            System.out.println("The cluster is down. Its data is in " + folder.path);
            return 0;
        }
    }

    @Command(name = "nodes", description = "Lists the nodes with their processes and folders.")
    static final class Nodes implements Callable<Integer> {
        @Mixin
        private Folder folder = new Folder();

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        record Row(
                int id,
                @Nullable Long pid,
                String address,
                String dataDir,
                List<String> roles,
                String config,
                String log) {}

        @Override
        public Integer call() throws IOException {
            List<Row> rows = LocalCluster.open(folder.path).nodes().stream()
                    .map(node -> new Row(
                            node.id(),
                            node.process().map(ProcessHandle::pid).orElse(null),
                            node.address(),
                            node.dataDir().toString(),
                            node.roles(),
                            node.settingsFile().toString(),
                            node.log().toString()))
                    .toList();
            if (json) {
                Output.json(rows);
            } else {
                Output.table(
                        "ID PID ADDRESS ROLES DATA",
                        rows.stream().map(Nodes::cells).toList());
            }
            return 0;
        }

        private static List<?> cells(Row row) {
            return List.of(
                    row.id,
                    Objects.toString(row.pid, "stopped"),
                    row.address,
                    String.join(",", row.roles),
                    row.dataDir);
        }
    }
}
