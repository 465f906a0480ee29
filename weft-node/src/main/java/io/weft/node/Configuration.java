package io.weft.node;

import static io.weft.node.ProcessSettings.TLS_CA;
import static io.weft.node.ProcessSettings.TLS_CERT;
import static io.weft.node.ProcessSettings.TLS_KEY;

import io.netty.handler.ssl.SslContext;
import io.weft.core.Node;
import io.weft.core.context.ClusterSettings;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.protocol.net.netty.Addresses;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's settings, all known and valid. Whatever is wrong is an {@link IllegalArgumentException} that names the key.
 *
 * @param folder where relative paths start
 */
public record Configuration(Settings settings, Path folder) {
    /** Every setting there is. */
    public static final List<Setting<?>> ALL = Stream.of(Node.SETTINGS, ProcessSettings.ALL, KafkaRole.ALL)
            .flatMap(List::stream)
            .distinct()
            .toList();

    /** Keys of earlier releases, which a node's file may still have. */
    private static final Set<String> RETIRED = Set.of("relay.ring.size", "relay.stripe.positions");

    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final int MOST_TYPOS = 3;

    public Configuration {
        checkEach(settings.values());
        if (!settings.get(NodeSettings.CLUSTER_ID).matches("[\\w-]{1,64}")) {
            throw new IllegalArgumentException("cluster.id is missing, or is not up to 64 letters, digits and dashes."
                    + " `weft init` creates a cluster and its settings");
        }
        List<String> seeds = settings.get(NodeSettings.SEEDS);
        if (seeds.size() % 2 == 0) {
            throw new IllegalArgumentException("seeds must list the addresses of the first root voters, 2f+1 of them");
        }
        seeds.forEach(seed -> address(NodeSettings.SEEDS, seed));
        settings.get(ClusterSettings.FOLLOW).forEach(primary -> address(ClusterSettings.FOLLOW, primary));
        if (!settings.get(ClusterSettings.FOLLOW).isEmpty()
                && !settings.get(StoreSettings.ARCHIVE_URL).isEmpty()) {
            throw new IllegalArgumentException("a standby cannot have an object store: remove archive.url or follow");
        }
        if (settings.get(NodeSettings.FAULTS) == 0 && settings.get(StoreSettings.MIN_RACKS) > 1) {
            throw new IllegalArgumentException(
                    "with faults=0 no message is in two racks: remove racks.min, or create the cluster with faults=1");
        }
        checkExposure(settings);
        KafkaRole.check(settings);
        address(NodeSettings.ADVERTISE, NodeSettings.address(settings));
    }

    /** Reads a file. The environment overrides it, as {@code WEFT_NODE_ID} does {@code node.id}, and flags override both. */
    public static Configuration load(Path file, Map<String, String> environment, Map<String, String> flags)
            throws IOException {
        Map<String, String> values = new HashMap<>(SettingsFile.read(file));
        for (Setting<?> setting : ALL) {
            String value = environment.get(variable(setting));
            if (value != null) {
                values.put(setting.key(), value);
            }
        }
        flags.forEach((key, value) -> values.put(key.strip(), value));
        return new Configuration(
                new Settings(values), file.toAbsolutePath().resolveSibling(".").normalize());
    }

    /** The environment variable that overrides a setting. */
    public static String variable(Setting<?> setting) {
        return "WEFT_" + setting.key().toUpperCase(Locale.ROOT).replaceAll("\\W", "_");
    }

    /** Checks that each key is known and that its value has the right form. */
    public static void checkEach(Map<String, String> values) {
        Settings settings = new Settings(values);
        for (String key : values.keySet()) {
            if (RETIRED.contains(key)) {
                LOG.warn("{} has no effect in this release, and can be removed", key);
                continue;
            }
            Setting<?> nearest = ALL.stream()
                    .min(Comparator.comparingInt(setting -> distance(setting.key(), key)))
                    .orElseThrow();
            if (!nearest.key().equals(key)) {
                boolean near = distance(nearest.key(), key) <= MOST_TYPOS;
                throw new IllegalArgumentException("there is no setting '" + key + "'. "
                        + (near ? "Did you mean " + nearest.key() + "?" : "`weft settings` lists them"));
            }
            settings.get(nearest);
        }
    }

    /** Checks that a cluster of this size can survive that many faults. */
    public static void checkSize(int nodes, int faults) {
        if (nodes < 2 * faults + 1) {
            throw new IllegalArgumentException("f = " + faults + " takes at least " + (2 * faults + 1)
                    + " nodes. Add nodes, or use --faults " + (nodes - 1) / 2);
        }
    }

    public Path path(Setting<String> setting) {
        return folder.resolve(settings.get(setting)).normalize();
    }

    public List<Path> dataPaths() {
        return ProcessSettings.split(settings.get(ProcessSettings.DATA_DIR)).stream()
                .map(name -> folder.resolve(name).normalize())
                .toList();
    }

    public boolean isSecure() {
        return !settings.get(TLS_CA).isEmpty();
    }

    /** How this node connects to others, or null without security. */
    public @Nullable SslContext clientTls() throws IOException {
        return isSecure() ? Tls.client(path(TLS_CA), path(TLS_CERT), path(TLS_KEY)) : null;
    }

    /** What this node shows to the others. */
    Credentials credentials() throws IOException {
        return new Credentials(settings.get(NodeSettings.CLUSTER_ID), "", clientTls());
    }

    /** No node's certificate is shown, so the other cluster gives it only the token's rights. */
    Credentials partnerCredentials() throws IOException {
        if (settings.get(ProcessSettings.FOLLOW_TOKEN_FILE).isEmpty()) {
            return Credentials.NONE;
        }
        Setting<String> ca =
                settings.get(ProcessSettings.FOLLOW_TLS_CA).isEmpty() ? TLS_CA : ProcessSettings.FOLLOW_TLS_CA;
        if (settings.get(ca).isEmpty()) {
            throw new IllegalArgumentException(
                    "a token is sent only over TLS, so follow.token.file needs follow.tls.ca");
        }
        String token = Files.readString(path(ProcessSettings.FOLLOW_TOKEN_FILE)).strip();
        return new Credentials("", token, Tls.client(path(ca), null, null));
    }

    @Nullable
    SslContext serverTls() throws IOException {
        return isSecure() ? Tls.server(path(TLS_CA), path(TLS_CERT), path(TLS_KEY)) : null;
    }

    InetSocketAddress bindAddress() {
        return bindAddress(settings);
    }

    private static InetSocketAddress bindAddress(Settings settings) {
        InetSocketAddress bind = Addresses.resolve(address(NodeSettings.LISTEN, settings.get(NodeSettings.LISTEN)));
        if (bind.isUnresolved()) {
            throw new IllegalArgumentException(
                    "listen names the host " + bind.getHostString() + ", which is not known");
        }
        return bind;
    }

    private static void checkExposure(Settings settings) {
        long tlsFiles = Stream.of(TLS_CA, TLS_CERT, TLS_KEY)
                .filter(setting -> !settings.get(setting).isEmpty())
                .count();
        if (tlsFiles != 0 && tlsFiles != 3) {
            throw new IllegalArgumentException("tls.ca, tls.cert and tls.key go together. Set all three, or none");
        }
        InetSocketAddress bind = bindAddress(settings);
        if (tlsFiles == 0 && !bind.getAddress().isLoopbackAddress() && !settings.get(ProcessSettings.INSECURE)) {
            throw new IllegalArgumentException("listen is " + settings.get(NodeSettings.LISTEN)
                    + ", which other machines can reach, and security is off. Set tls.ca, tls.cert and tls.key"
                    + " (`weft init` makes them), or insecure=true on a network that you trust");
        }
        if (bind.getAddress().isAnyLocalAddress()
                && settings.get(NodeSettings.ADVERTISE).isEmpty()) {
            throw new IllegalArgumentException(
                    "listen is on every interface, so set advertise to the HOST:PORT that others connect to");
        }
    }

    private static InetSocketAddress address(Setting<?> setting, String text) {
        try {
            return Addresses.parse(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(setting.key() + ": " + e.getMessage(), e);
        }
    }

    /** The edit distance. */
    private static int distance(String from, String to) {
        int[] row = IntStream.rangeClosed(0, to.length()).toArray();
        for (int i = 0; i < from.length(); i++) {
            int diagonal = row[0]++;
            for (int j = 1; j < row.length; j++) {
                int replace = diagonal + (from.charAt(i) == to.charAt(j - 1) ? 0 : 1);
                diagonal = row[j];
                row[j] = Math.min(replace, 1 + Math.min(row[j], row[j - 1]));
            }
        }
        return row[to.length()];
    }
}
