package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pages that follow each other by {@code Weft-End} have each message once. */
@Timeout(300)
class CompactedPagesTest {
    /** Far more than the buffers between a node's reader and its client hold. */
    private static final int KEYS = 300;

    private static final int VALUE_BYTES = 100_000;

    private final Random random = new Random(1);

    @Test
    void aPageThatCompactionOvertakesStopsAtItsEnd(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
                Weft weft = cluster.connect()) {
            weft.admin().topics().create("t", Map.of("compact", "true")).join();
            Publisher publisher = weft.publisher().open();
            HttpUser user = new HttpUser(cluster.node(1), "");
            String url = "http://" + cluster.node(1).address() + "/v1/messages?topic=t&from=";
            publishAndCompact(publisher, user, "old");
            URLConnection first = URI.create(url + "start").toURL().openConnection();
            String end = first.getHeaderField("Weft-End");

            publishAndCompact(publisher, user, "new");

            assertThat(keys(first)).hasSize(KEYS + 1).allMatch(key -> key.startsWith("old"));
            assertThat(keys(URI.create(url + end).toURL().openConnection()))
                    .hasSize(KEYS + 1)
                    .allMatch(key -> key.startsWith("new"));
        }
    }

    /** Only the last key repeats, which shows when the others have been compacted. */
    private void publishAndCompact(Publisher publisher, HttpUser user, String prefix) {
        for (int i = 0; i < KEYS + 2; i++) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            publisher
                    .publish("t", (i < KEYS ? prefix + i : prefix).getBytes(UTF_8), value)
                    .join();
        }
        while (user.get("topic=t&key=" + prefix).body().lines().count() > 1) {
            Drill.sleep(Duration.ofMillis(500));
        }
    }

    private static List<String> keys(URLConnection page) throws IOException {
        List<String> keys = new ArrayList<>();
        try (InputStream body = page.getInputStream()) {
            new ObjectMapper()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(body)
                    .forEachRemaining(line -> keys.add(line.path("key").asText()));
        }
        return keys;
    }
}
