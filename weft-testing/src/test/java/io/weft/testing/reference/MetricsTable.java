package io.weft.testing.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.node.watch.Metrics;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Every metric with its type, labels and help text, as a real node exports it. */
final class MetricsTable {
    private static final Pattern FAMILY =
            Pattern.compile("(?m)^# HELP (weft_\\w+(?<!_max)) (.*)\\n# TYPE \\1 (\\w+)\\n(.*)");
    private static final Pattern LABEL = Pattern.compile("[{,](?!le=)(\\w+)=\"");
    private static final int MOST_SCRAPES = 600;
    private static final int PAUSE_MS = 100;

    /** A healthy node without TLS or a standby has no series of these, so a scrape cannot show them. */
    private static final Map<String, Family> ONLY_AFTER_FAULTS = Map.of(
            "weft.cluster.slow.stage.seconds",
                    new Family("weft_cluster_slow_stage_seconds", "gauge", "`node`, `stage`"),
            "weft.group.trouble", new Family("weft_group_trouble", "gauge", "`group`, `reason`"),
            "weft.cluster.warning", new Family("weft_cluster_warning", "gauge", "`kind`, `node`"),
            "weft.tls.certificate.end.seconds", new Family("weft_tls_certificate_end_seconds", "gauge", ""),
            "weft.standby.received.bytes", new Family("weft_standby_received_bytes_total", "counter", ""),
            "weft.store.replica.changes", new Family("weft_store_replica_changes_total", "counter", "`to`"));

    private record Family(String name, String type, String labels) {
        String row(String help) {
            return "| `%s` | %s | %s | %s |".formatted(name, type, labels, help);
        }
    }

    private MetricsTable() {}

    /** Runs a node in the folder meanwhile. */
    static List<String> markdownLines(Path folder) throws IOException, InterruptedException {
        Properties help = new Properties();
        try (InputStream in = Metrics.class.getResourceAsStream("help.properties")) {
            help.load(in);
        }
        SortedMap<String, String> rows = new TreeMap<>();
        ONLY_AFTER_FAULTS.forEach((key, family) -> rows.put(family.name, family.row(help.getProperty(key))));
        for (MatchResult found :
                FAMILY.matcher(scrapeAll(folder, help)).results().toList()) {
            String labels = LABEL.matcher(found.group(4))
                    .results()
                    .map(label -> "`" + label.group(1) + "`")
                    .collect(Collectors.joining(", "));
            rows.put(found.group(1), new Family(found.group(1), found.group(3), labels).row(found.group(2)));
        }
        List<String> lines =
                new ArrayList<>(List.of("", "| Metric | Type | Labels | Meaning |", "| --- | --- | --- | --- |"));
        lines.addAll(rows.values());
        return lines;
    }

    private static String scrapeAll(Path folder, Properties help) throws IOException, InterruptedException {
        int port = Layout.freePorts(2);
        Layout layout = new Layout().nodes(1).faults(0).port(port).set("kafka.port", String.valueOf(port + 1));
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().open()) {
            publisher.publish("orders", new byte[0]).join();
            weft.groups().reset("billing", 0);
            String scrape = scrape(cluster);
            for (int count = 1; count < MOST_SCRAPES && !missing(scrape, help).isEmpty(); count++) {
                Thread.sleep(PAUSE_MS);
                scrape = scrape(cluster);
            }
            assertThat(missing(scrape, help))
                    .as("Metrics of help.properties that the node does not export")
                    .isEmpty();
            return scrape;
        }
    }

    private static List<String> missing(String scrape, Properties help) {
        return help.stringPropertyNames().stream()
                .filter(key ->
                        !ONLY_AFTER_FAULTS.containsKey(key) && !scrape.contains("# TYPE " + key.replace('.', '_')))
                .toList();
    }

    private static String scrape(LocalCluster cluster) throws IOException {
        URI metrics = URI.create("http://" + cluster.node(1).address() + "/metrics");
        try (InputStream in = metrics.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }
}
