package io.weft.cli.setup;

import io.weft.cli.common.UsageException;
import io.weft.cli.keys.Secrets;
import io.weft.core.consensus.NewLog;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.node.Configuration;
import io.weft.node.NodeProcess;
import io.weft.node.ProcessSettings;
import io.weft.node.SettingsFile;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates a cluster for real machines, in two steps: its files in one place, then each first voter's empty log. */
@Command(
        description = {
            "Creates a cluster for real machines.",
            "With --nodes it writes each node's settings, the certificates and the first token. With --config, run once on"
                    + " each of the first 2f+1 nodes, it starts that node's log."
        })
public final class InitCommand implements Callable<Integer> {
    @Option(names = "--nodes", split = ",", paramLabel = "HOST:PORT", description = "Every node's address.")
    private List<String> nodes = new ArrayList<>();

    @Option(names = "--faults", paramLabel = "F", description = "How many nodes may fail at once. Default: 2.")
    private int faults = 2;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where the files go. Default: weft-cluster.")
    private Path folder = Path.of("weft-cluster");

    @Option(names = "--insecure", description = "Leaves TLS and tokens out. Anyone who can connect has every right.")
    private boolean insecure;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Sets a key on every node.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--config", paramLabel = "FILE", description = "The settings of the node to prepare.")
    private @Nullable Path config;

    @Option(
            names = "--running",
            description =
                    "With --config: starts the log of all first voters, which run with empty folders. Run it once.")
    private boolean running;

    @Override
    public Integer call() throws IOException {
        UsageException.require(nodes.isEmpty() != (config == null), "give either --nodes or --config");
        UsageException.require(config != null || !running, "--running goes with --config");
        if (config != null && running) {
            NodeProcess.initRunning(Configuration.load(config, System.getenv(), settings));
            System.out.println("The cluster's log is ready");
            return 0;
        }
        if (config != null) {
            boolean prepared = NodeProcess.init(Configuration.load(config, System.getenv(), settings));
            System.out.println(
                    (prepared ? "The node's log is ready" : "Nothing to do: it has a log, or is not a first voter")
                            + ". Start it with `weft node --config " + config + "`");
            return 0;
        }
        List<Map<String, String>> all = UsageException.checked(this::plan);
        if (Files.exists(folder.resolve("node-1.conf"))) {
            throw new IOException(folder + " holds a cluster's settings already. Use another --dir");
        }
        Files.createDirectories(folder);
        if (!insecure) {
            Secrets.secure(folder, all);
        }
        for (int id = 1; id <= all.size(); id++) {
            SettingsFile.write(folder.resolve("node-" + id + ".conf"), all.get(id - 1));
        }
        explain();
        return 0;
    }

    private List<Map<String, String>> plan() {
        int voters = 2 * faults + 1;
        Configuration.checkEach(Map.of(NodeSettings.FAULTS.key(), String.valueOf(faults)));
        Configuration.checkEach(settings);
        Configuration.checkSize(nodes.size(), faults);
        UsageException.require(Set.copyOf(nodes).size() == nodes.size(), "--nodes has an address twice");
        String clusterId = UUID.randomUUID().toString();
        List<Map<String, String>> all = new ArrayList<>();
        for (String address : nodes) {
            Addresses.parse(address);
            Map<String, String> values = new LinkedHashMap<>();
            values.put(NodeSettings.CLUSTER_ID.key(), clusterId);
            values.put(NodeSettings.NODE_ID.key(), String.valueOf(all.size() + 1));
            values.put(NodeSettings.LISTEN.key(), address);
            values.put(NodeSettings.ADVERTISE.key(), address);
            values.put(NodeSettings.SEEDS.key(), String.join(",", nodes.subList(0, voters)));
            values.put(NodeSettings.FAULTS.key(), String.valueOf(faults));
            values.put(ProcessSettings.DATA_DIR.key(), "data-" + (all.size() + 1));
            if (insecure) {
                values.put(ProcessSettings.INSECURE.key(), "true");
            }
            values.putAll(settings);
            String shortage = NewLog.shortage(new Settings(values));
            UsageException.require(shortage.isEmpty(), shortage + ". --faults does both");
            all.add(values);
        }
        return all;
    }

    private void explain() {
        System.out.println("Wrote a new cluster's files to " + folder + ". Next:");
        System.out.println("  1. Copy " + (insecure ? "node-N.conf" : "node-N.conf, node-N.pem, node-N.key and ca.pem")
                + " to node N's machine.");
        System.out.println("  2. Once, on nodes 1 to " + (2 * faults + 1) + ": weft init --config node-N.conf");
        System.out.println("  3. On every node: weft node --config node-N.conf");
        System.out.println("  4. weft status --server " + nodes.get(0)
                + (insecure ? "" : " --tls-ca ca.pem --token-file " + Secrets.FIRST_TOKEN_FILE));
        if (!insecure) {
            System.out.println("Keep ca.key and " + Secrets.FIRST_TOKEN_FILE + " safe, and off the nodes.");
        }
    }
}
