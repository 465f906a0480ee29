package io.weft.cli.local;

import io.weft.core.context.ClusterSettings;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.node.Configuration;
import io.weft.node.ProcessSettings;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a new {@link LocalCluster} looks like. Nodes take consecutive ports, and the first 2f+1 are the root's voters. */
public final class Layout {
    /** The settings that name a folder of a node. */
    public static final List<Setting<String>> FOLDERS = List.of(ProcessSettings.DATA_DIR, ProcessSettings.ROOT_DIR);

    public static final int MAX_NODES = 500;

    /** Below every system's range for outgoing connections, which could take a stopped node's port. */
    private static final int FIRST_FREE_PORT = 10_000;

    private static final int END_FREE_PORT = 19_000;
    private static final Queue<DatagramSocket> RESERVED = new ConcurrentLinkedQueue<>();
    private static final int PORT_TRIES = 100;
    /** Room for nodes that are added later. */
    private static final int SPARE_PORTS = 4;

    private final Map<String, String> common = new LinkedHashMap<>();
    private final Map<Integer, Map<String, String>> own = new HashMap<>();
    private final Map<Integer, List<String>> jvmOptions = new HashMap<>();
    private int nodes = 5;
    private int faults = 2;
    private int port;
    private boolean secure;

    public Layout nodes(int nodes) {
        this.nodes = nodes;
        return this;
    }

    public Layout faults(int faults) {
        this.faults = faults;
        return this;
    }

    /** The first node's port. By default free ones are picked. */
    public Layout port(int port) {
        this.port = port;
        return this;
    }

    /** Turns TLS and tokens on. The cluster's folder then holds {@code ca.pem} and {@code admin.token}. */
    public Layout secure(boolean secure) {
        this.secure = secure;
        return this;
    }

    boolean isSecure() {
        return secure;
    }

    /** Sets a key on every node. A port in {@code listen} or {@code kafka.port} is the first node's, and counts up. */
    public Layout set(String key, String value) {
        common.put(key, value);
        return this;
    }

    /** Sets a key, such as {@code roles}, on one node. */
    public Layout set(int node, String key, String value) {
        own.computeIfAbsent(node, id -> new LinkedHashMap<>()).put(key, value);
        return this;
    }

    /** Gives one node's JVM an option, for as long as the cluster is open in this process. */
    public Layout jvmOption(int node, String option) {
        jvmOptions.computeIfAbsent(node, id -> new ArrayList<>()).add(option);
        return this;
    }

    List<String> jvmOptions(int node) {
        return jvmOptions.getOrDefault(node, List.of());
    }

    /** The settings of each node, under a new cluster id. */
    List<Map<String, String>> settings() throws IOException {
        Map<String, String> first = new LinkedHashMap<>();
        first.put(NodeSettings.CLUSTER_ID.key(), UUID.randomUUID().toString());
        first.put(NodeSettings.FAULTS.key(), String.valueOf(faults));
        first.put(NodeSettings.LISTEN.key(), "127.0.0.1:" + (port == 0 ? freePorts(nodes + SPARE_PORTS) : port));
        first.put(NodeSettings.LANES.key(), String.valueOf(NodeSettings.lanesFor(Math.max(1, nodes))));
        first.putAll(common);
        InetSocketAddress listen = Addresses.parse(text(first, NodeSettings.LISTEN));
        if (List.of("0.0.0.0", "::").contains(listen.getHostString())) {
            first.putIfAbsent(NodeSettings.ADVERTISE.key(), "127.0.0.1:" + listen.getPort());
        }
        int voters = 2 * new Settings(first).get(NodeSettings.FAULTS) + 1;
        Configuration.checkSize(nodes, voters / 2);
        String address = first.getOrDefault(NodeSettings.ADVERTISE.key(), text(first, NodeSettings.LISTEN));
        first.put(
                NodeSettings.SEEDS.key(),
                IntStream.range(0, voters).mapToObj(i -> shift(address, i)).collect(Collectors.joining(",")));
        List<Map<String, String>> all = new ArrayList<>();
        for (int id = 1; id <= nodes; id++) {
            Map<String, String> values = forNode(first, id);
            values.putAll(own.getOrDefault(id, Map.of()));
            if (id <= voters && !new Settings(values).get(NodeSettings.ROLES).contains(NodeSettings.Role.ROOT)) {
                throw new IllegalArgumentException(
                        "nodes 1 to " + voters + " are the root's voters, so node " + id + " needs the role root");
            }
            requireFree(Addresses.resolve(Addresses.parse(text(values, NodeSettings.LISTEN))));
            all.add(values);
        }
        return all;
    }

    /** Turns settings as the first node would have them into a node's own: ports count up, and folders get one for each node. */
    public static Map<String, String> shifted(Map<String, String> first, int id) {
        Map<String, String> values = new LinkedHashMap<>(first);
        for (Setting<?> port : List.of(NodeSettings.LISTEN, NodeSettings.ADVERTISE, ClusterSettings.KAFKA_PORT)) {
            values.computeIfPresent(port.key(), (key, text) -> shift(text, id - 1));
        }
        for (Setting<String> folder : FOLDERS) {
            values.computeIfPresent(
                    folder.key(),
                    (key, paths) -> ProcessSettings.split(paths).stream()
                            .map(path -> path.equals("data-1")
                                    ? "data-" + id
                                    : path.replaceFirst("/node-1$", "") + "/node-" + id)
                            .collect(Collectors.joining(",")));
        }
        return values;
    }

    static Map<String, String> forNode(Map<String, String> first, int id) {
        Map<String, String> values = shifted(first, id);
        values.put(NodeSettings.NODE_ID.key(), String.valueOf(id));
        values.put(NodeSettings.MACHINE.key(), "local-" + id);
        values.putIfAbsent(ProcessSettings.DATA_DIR.key(), "data-" + id);
        return values;
    }

    /** Adds to the port that ends the text, unless there is none or it is 0. */
    private static String shift(String text, int by) {
        int start = text.lastIndexOf(':') + 1;
        String port = text.substring(start).strip();
        return port.matches("[1-9]\\d{0,4}") ? text.substring(0, start) + (Integer.parseInt(port) + by) : text;
    }

    private static String text(Map<String, String> values, Setting<?> setting) {
        return values.getOrDefault(setting.key(), setting.defaultText());
    }

    /** The first of that many loopback ports in a row that are free now, and that no other process has found so. */
    public static int freePorts(int count) throws IOException {
        for (int tries = 0; tries < PORT_TRIES; tries++) {
            int first = ThreadLocalRandom.current().nextInt(FIRST_FREE_PORT, END_FREE_PORT);
            if (IntStream.range(first, first + count)
                    .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                    .allMatch(address -> isFree(address) && reserve(address))) {
                return first;
            }
        }
        throw new IOException("found no " + count + " free ports in a row from " + FIRST_FREE_PORT + " up");
    }

    /** Holds the UDP port of the same number, so that no other search takes it while its node has yet to start, or is down. */
    private static boolean reserve(InetSocketAddress address) {
        try {
            return RESERVED.add(new DatagramSocket(address));
        } catch (SocketException e) {
            return false;
        }
    }

    private static void requireFree(InetSocketAddress address) throws IOException {
        if (!address.isUnresolved() && address.getAddress().isLoopbackAddress() && !isFree(address)) {
            throw new IOException(
                    "port " + address.getPort() + " is in use. Stop what uses it, or choose others with --port");
        }
    }

    private static boolean isFree(InetSocketAddress address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(address);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
