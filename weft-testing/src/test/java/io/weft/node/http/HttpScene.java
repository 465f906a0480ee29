package io.weft.node.http;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weft.client.Weft;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three simulated nodes that serve HTTP, and calls that wait for their answers. */
abstract class HttpScene {
    final SimCluster cluster = new SimCluster(1, 1);
    final SimHttp http = new SimHttp(cluster);
    final Weft weft = cluster.start().client("java");

    /** It may use the topics and groups whose names start with its own. */
    record User(long id, String name) implements Principal {
        @Override
        public boolean may(Right right, String what) {
            return right != Right.ADMIN && what.startsWith(name);
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }
    }

    /** A line for each number, which is its key and its value. */
    static String lines(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> "{\"key\":\"%d\",\"value\":\"%1$d\"}\n".formatted(number))
                .collect(Collectors.joining());
    }

    static List<String> numbers(int from, int to) {
        return IntStream.range(from, to).mapToObj(String::valueOf).toList();
    }

    SimCall finish(SimCall call) {
        cluster.world().runUntil("the answer has come", ofSeconds(90), call::isOver);
        return call;
    }

    JsonNode expect(int status, SimCall call) {
        assertThat(finish(call).status()).as("%s", call.answer()).isEqualTo(status);
        return call.answer();
    }

    /** Takes the lines that have come. */
    static List<JsonNode> drain(SimCall call) {
        return Stream.generate(call::poll).takeWhile(Objects::nonNull).toList();
    }

    static List<String> values(List<JsonNode> lines) {
        return lines.stream()
                .filter(line -> line.has("position"))
                .map(line -> line.path("value").asText())
                .toList();
    }

    List<String> valuesInLog() {
        return values(drain(finish(http.get(1, "/v1/messages"))));
    }
}
