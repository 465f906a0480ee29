package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named publishers and groups over HTTP, on real nodes with TLS and users. The simulated tests in {@code io.weft.node.http} have the cases. */
@Timeout(300)
class HttpGroupsTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String JOIN = "group=shop&shared=true&follow=true&name=worker";

    @TempDir
    Path folder;

    @Test
    void aUserPublishesReadsAndCommitsThroughDifferentNodes() throws IOException {
        Layout layout = new Layout().nodes(3).faults(1).secure(true);
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout)) {
            Cli admin = Cli.at(cluster.servers())
                    .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                    .with("WEFT_TOKEN_FILE", cluster.folder().resolve("admin.token"));
            String token = create(admin, "shop --publish shop* --read shop* --group shop");
            HttpUser first = new HttpUser(cluster.node(1), token);
            HttpUser second = new HttpUser(cluster.node(2), token);
            HttpUser bank = new HttpUser(cluster.node(2), create(admin, "bank --publish bank --read bank"));
            admin.run("admin quota shop topics=1").expect(0);

            String session = expect(200, first.postTo("/v1/publishers/till", ""))
                    .get("session")
                    .asText();
            String at = "session=" + session + "&sequence=";
            expect(200, bank.post("topic=bank", "{\"value\":\"secret\"}"));
            expect(403, bank.post(at + "0&topic=bank", "{}"));
            expect(403, bank.postTo("/v1/publishers/till", ""));
            JsonNode stored = expect(200, second.post(at + "0&topic=shop", "{\"value\":\"a\"}"));
            assertThat(expect(200, first.post(at + "0&topic=shop", "{\"value\":\"a\"}")))
                    .isEqualTo(stored);
            expect(422, first.post(at + "0&topic=shop", "{\"value\":\"b\"}"));
            expect(507, first.post(at + "1&topic=shop-2", "{\"value\":\"b\"}"));
            expect(200, first.post(at + "1&topic=shop", "{\"value\":\"b\"}"));

            expect(403, bank.get(JOIN));
            String last;
            try (Stream<String> stream = first.get(JOIN, BodyHandlers.ofLines()).body()) {
                Iterator<String> lines = stream.iterator();
                String commit = commitOf("a", lines);
                expect(403, bank.postTo("/v1/groups/shop/commit", commit));
                expect(200, second.postTo("/v1/groups/shop/commit", commit));
                last = commitOf("b", lines);
                assertThat(admin.run("groups describe shop").expect(0).out()).contains("worker", "127.0.0.1");
            }
            try (Stream<String> stream =
                    second.get(JOIN, BodyHandlers.ofLines()).body()) {
                Iterator<String> lines = stream.iterator();
                String commit = commitOf("b", lines);
                cluster.node(1).kill();
                while (second.postTo("/v1/groups/shop/commit", commit).statusCode() != 200) {
                    assertThat(lines.next()).doesNotContain("error");
                }
                expect(409, second.postTo("/v1/groups/shop/commit", last));
            }
        }
    }

    private static String create(Cli admin, String rights) throws IOException {
        return admin.run("tokens create " + rights).expect(0).out().strip();
    }

    /** The body that commits the next message, which must have this value. */
    private static String commitOf(String value, Iterator<String> lines) throws IOException {
        JsonNode line;
        do {
            line = JSON.readTree(lines.next());
        } while (!line.has("position"));
        assertThat(line.get("value").asText()).isEqualTo(value);
        return "{\"receipt\":" + line.get("receipt") + "}";
    }

    private static JsonNode expect(int status, HttpResponse<String> answer) throws IOException {
        assertThat(answer.statusCode()).as(answer::body).isEqualTo(status);
        return JSON.readTree(answer.body());
    }
}
