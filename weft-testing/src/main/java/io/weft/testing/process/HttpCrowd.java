package io.weft.testing.process;

import static java.time.Duration.ofSeconds;

import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.protocol.batch.Batches;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Clients of HTTP at the limits of docs/http.md. */
final class HttpCrowd {
    private static final String TOPIC = "topic=http";
    private static final int SOCKETS = 60;
    private static final Duration STAY = ofSeconds(15);

    private final List<HttpUser> users = new ArrayList<>();
    private final Crowd crowd;

    HttpCrowd(LocalCluster cluster, Crowd crowd) throws IOException {
        this.crowd = crowd;
        Path token = cluster.folder().resolve("admin.token");
        for (LocalNode node : cluster.nodes()) {
            users.add(new HttpUser(
                    node, Files.exists(token) ? Files.readString(token).strip() : ""));
        }
    }

    void start() {
        // The topic is made, and the nodes' publishers opened, before the tables of both are full.
        users.forEach(user -> check(user.post(TOPIC, "{}")));
        post("http batches", 8, Duration.ofMillis(200), line(100).repeat(64));
        post("http largest bodies", 4, ofSeconds(10), line((1 << 20) - 16).repeat(8));
        post("http most messages", 2, ofSeconds(10), "{\"headers\":[{\"key\":\"\"}]}".repeat(Batches.MAX_MESSAGES));
        crowd.repeat(
                "http keys",
                2,
                Duration.ofMillis(20),
                round -> check(user(round).post(TOPIC, "{}", "Idempotency-Key", "key-" + round)));
        crowd.repeat(
                "http readers", 6, ofSeconds(2), round -> check(user(round).get(TOPIC + "&from=end&follow&count=500")));
        crowd.repeat(
                "http stalled readers",
                1,
                ofSeconds(5),
                round -> stall("GET", round % 2 == 0 ? "follow" : "follow&topic=" + NativeCrowd.LARGE_TOPIC, 0));
        crowd.repeat("http stalled bodies", 1, STAY, round -> stall("POST", TOPIC, 256 << 10));
    }

    private void post(String name, int threads, Duration pause, String body) {
        crowd.repeat(name, threads, pause, round -> check(user(round).post(TOPIC, body)));
    }

    /** Each socket sends half of its body, and reads nothing. */
    private long stall(String method, String query, int sentBytes) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int i = 0; i < SOCKETS; i++) {
                sockets.add(user(i).begin(method, query, "Content-Length: " + 2 * sentBytes));
                sockets.get(i).getOutputStream().write(new byte[sentBytes]);
            }
            Drill.sleep(STAY);
            return SOCKETS;
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private HttpUser user(int round) {
        return users.get(round % users.size());
    }

    private static String line(int valueBytes) {
        return "{\"value\":\"" + "v".repeat(valueBytes) + "\"}\n";
    }

    private static long check(HttpResponse<String> answer) {
        if (answer.statusCode() != 200) {
            throw new IllegalStateException(
                    answer.statusCode() + " " + answer.body().strip());
        }
        return 1;
    }
}
