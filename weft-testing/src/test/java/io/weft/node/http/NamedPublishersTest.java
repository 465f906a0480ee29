package io.weft.node.http;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weft.client.Publisher;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.publish.RelayedBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NamedPublishersTest extends HttpScene {
    @Test
    void batchesThatArriveBackwardsAndTwiceThroughAllNodesAreStoredOnceInOrder() {
        String session = open("p", 0);
        List<SimCall> calls = new ArrayList<>();
        for (int batch = 29; batch >= 0; batch--) {
            calls.add(send(1 + batch % 3, session, 2 * batch, 2));
            calls.add(send(1 + batch / 3 % 3, session, 2 * batch, 2));
            cluster.world().run(ofSeconds(1).dividedBy(100));
        }
        for (int call = 0; call < calls.size(); call++) {
            assertThat(position(calls.get(call))).isEqualTo(58 - call / 2 * 2);
        }
        assertThat(valuesInLog()).isEqualTo(numbers(0, 60));
    }

    @Test
    void otherBytesAtAUsedSequenceAreRefused() {
        String session = open("p", 0);
        expect(200, send(1, session, 0, 2));
        for (String other : List.of(
                lines(0, 1),
                lines(0, 3),
                lines(1, 3),
                lines(0, 2).replace("\"key\":\"1\",", ""),
                lines(0, 2).replace("}", ",\"topic\":\"u\"}"),
                lines(0, 2).replace("}", ",\"timestamp\":7}"),
                lines(0, 2).replace("}", ",\"headers\":[{\"key\":\"h\"}]}"))) {
            assertThat(expect(422, send(2, session, 0, other)).get("error").asText())
                    .isEqualTo("sequence_used");
        }
        expect(422, send(3, session, 1, 1));
        assertThat(position(send(3, session, 0, 2))).isZero();
        assertThat(valuesInLog()).isEqualTo(numbers(0, 2));
    }

    @Test
    void ofTwoRivalsForASequenceOnlyTheStoredOneIsAcknowledged() {
        String session = open("p", 0);
        for (int sequence = 0; sequence < 40; sequence += 2) {
            int first = sequence + 1;
            List<SimCall> rivals = IntStream.range(0, 3)
                    .mapToObj(rival -> send(1 + rival / 2, session, first, lines(rival, rival + 1)))
                    .toList();
            cluster.world().run(ofSeconds(sequence % 4).dividedBy(10));
            expect(200, send(3, session, sequence, 1));
            rivals.forEach(this::finish);
            int stored = Integer.parseInt(valuesInLog().get(first));
            for (int rival = 0; rival < 3; rival++) {
                expect(rival == stored ? 200 : 422, rivals.get(rival));
            }
        }
    }

    @Test
    void aRepeatGetsItsPositionOnFullDisksToo() {
        String session = open("p", 0);
        long position = position(send(1, session, 0, 1));
        cluster.machines().forEach(node -> node.disk().setCapacity(node.disk().usedBytes() + (8 << 20)));
        cluster.ids().forEach(node -> finish(http.post(node, "/v1/messages?topic=t", lines(1, 2))));
        cluster.world().run(ofSeconds(15));

        assertThat(position(send(2, session, 0, 1))).isEqualTo(position);
    }

    @Test
    void aBrokersRefusalIsPassedOnOnlyIfNoEarlierAttemptIsStored() {
        cluster.await(weft.admin().topics().create("loads", 1, Map.of("conditional", "true")));
        String session = open("p", 0);
        long named = position(send(1, session, 0, 100));
        long decided = position(postIf("load-1", "first"));
        cluster.await(weft.admin().changeSettings(Map.of("batch.max.bytes", "1KiB")));
        cluster.world().run(ofSeconds(1));

        assertThat(position(send(2, session, 0, 100))).isEqualTo(named);
        expect(422, send(2, session, 0, 99));
        expect(422, send(2, session, 0, lines(1, 101)));
        expect(400, send(2, session, 100, 100));
        assertThat(position(postIf("load-1", "first"))).isEqualTo(decided);
        expect(400, postIf("load-1", "rival"));
        expect(400, postIf("load-2", "other"));
    }

    @Test
    void earlyBatchesMakeRoomForTheOneThatTheyWaitFor() {
        cluster.machine(1).limitMemory(MemoryUse.HTTP_REQUESTS, 1 << 20);
        cluster.stop(1);
        cluster.start(1);
        cluster.awaitHealthy();
        String session = open("p", 0);
        String line = "{\"value\":\"" + "x".repeat(300_000) + "\"}";
        List<SimCall> early = new ArrayList<>();
        for (int sequence = 1; sequence <= 3; sequence++) {
            early.add(send(1, session, sequence, line));
            cluster.world().run(ofSeconds(1).dividedBy(2));
        }
        assertThat(early).noneMatch(SimCall::isOver);

        expect(503, send(1, session, 0, line));
        cluster.world().run(ofSeconds(1).dividedBy(10));

        assertThat(position(send(1, session, 0, line))).isZero();
        early.forEach(call -> expect(504, call));
        assertThat(position(send(1, session, 3, line))).isEqualTo(3);
    }

    private SimCall postIf(String key, String request) {
        String line = "{\"key\":\"" + key + "\",\"value\":\"" + "x".repeat(2000) + "\"}";
        return http.call(
                1, "", "POST", "/v1/messages?topic=loads&if_unchanged_since=0", line, "Idempotency-Key: " + request);
    }

    @Test
    void aSessionOutlivesEveryNode() {
        String session = open("p", 0);
        for (int node = 1; node <= 3; node++) {
            long position = position(send(node, session, node - 1, 1));
            cluster.machine(node).kill();
            assertThat(position(send(1 + node % 3, session, node - 1, 1))).isEqualTo(position);
            cluster.start(node);
            cluster.awaitHealthy();
        }
        assertThat(valuesInLog()).isEqualTo(numbers(0, 3));
    }

    @Test
    void anOpenFencesTheSessionBeforeItAndCountsAsTheJavaClientDoes() {
        String old = open("caf%C3%A9/1", 0);
        expect(200, send(1, old, 0, 3));
        SimCall early = send(1, old, 4, 1);
        cluster.world().run(ofSeconds(1));
        Publisher java = cluster.await(weft.publisher().name("café/1").openAsync());
        assertThat(java.orderedBefore()).isEqualTo(3);
        cluster.await(java.publish("t", new byte[] {'3'}));
        expect(409, early);
        for (int node = 1; node <= 2; node++) {
            assertThat(expect(409, send(node, old, 3, 1)).get("error").asText()).isEqualTo("fenced");
        }

        String next = open("caf%C3%A9/1", 4);
        expect(422, send(1, next, 3, 1));
        expect(200, send(1, next, 4, 1));
        assertThat(valuesInLog()).isEqualTo(numbers(0, 5));

        cluster.await(weft.deletePublisherNameAsync("café/1"));
        expect(409, send(1, next, 5, 1));
        open("caf%C3%A9/1", 0);
    }

    @Test
    void anOpenThatItsClientHasGivenUpFencesNoLaterOne() {
        cluster.machine(3).pause();
        SimCall abandoned = http.post(3, "/v1/publishers/p", "");
        cluster.world().run(ofSeconds(3));
        abandoned.close();
        String session = open("p", 0);
        cluster.machine(3).resume();
        cluster.world().run(ofSeconds(15));
        expect(200, send(1, session, 0, 1));
    }

    /** A close takes 5 ms to arrive here. An open takes from 2 to 7. */
    @Test
    void norDoesOneWhoseCloseIsOvertakenByTheLaterOpen() {
        for (int round = 0; round < 20; round++) {
            cluster.machine(3).pause();
            SimCall abandoned = http.post(3, "/v1/publishers/p" + round, "");
            cluster.world().run(ofMillis(10));
            abandoned.close();
            String session = open("p" + round, 0);
            cluster.machine(3).resume();
            cluster.world().run(ofSeconds(1));
            expect(200, send(1, session, 0, 1));
        }
    }

    @Test
    void repeatsOfAnOpenWithAKeyGetOneSession() {
        cluster.machine(3).pause();
        SimCall late = openWithKey(3, "first");
        JsonNode opened = expect(200, openWithKey(1, "first"));
        String session = opened.get("session").asText();
        expect(200, send(1, session, 0, 1));
        cluster.machine(3).resume();
        assertThat(expect(200, late)).isEqualTo(opened);
        expect(200, send(1, session, 1, 1));

        assertThat(expect(200, openWithKey(2, "second")).get("count").asInt()).isEqualTo(2);
        expect(409, send(1, session, 2, 1));
    }

    @Test
    void aBatchAfterAGapSaysWhichIsMissing() {
        String session = open("p", 0);
        expect(200, send(1, session, 0, 1));
        assertThat(expect(504, send(1, session, 2, 1)).get("message").asText()).contains("with sequence 1,");
        assertThat(valuesInLog()).hasSize(1);
        expect(200, send(2, session, 1, 1));
        assertThat(position(send(3, session, 2, 1))).isEqualTo(2);
    }

    @Test
    void theLatestOutcomesAreKeptAndOlderOnesMakeWay() {
        String session = open("p", 0);
        int batches = 9 * RelayedBatches.KEPT_OUTCOMES;
        for (int first = 0; first < batches; first += 128) {
            IntStream.range(first, first + 128)
                    .mapToObj(sequence -> send(1 + sequence % 3, session, sequence, 1))
                    .toList()
                    .forEach(call -> expect(200, call));
        }
        int oldest = batches - RelayedBatches.KEPT_OUTCOMES;
        assertThat(position(send(1, session, oldest, 1))).isEqualTo(oldest);
        expect(422, send(1, session, 0, 1));
        assertThat(cluster.status().end()).isEqualTo(batches);
    }

    @Test
    void aRepeatOfATrimmedBatchIsToldItsPosition() {
        String session = open("p", 0);
        expect(200, send(1, session, 0, 2));
        expect(200, send(1, session, 2, 2));
        cluster.world().run(ofSeconds(3));
        cluster.await(weft.admin().trim(4));
        assertThat(expect(410, send(2, session, 2, 2)).get("position").asLong()).isEqualTo(2);
    }

    @Test
    void aNameAndItsSessionsAreTheirUsers() {
        http.add(new User(7, "shop"));
        http.add(new User(8, "bank"));
        String session = expect(200, http.call(1, "shop", "POST", "/v1/publishers/p", ""))
                .get("session")
                .asText();
        String first = "/v1/messages?sequence=0&session=" + session + "&topic=";
        expect(403, http.call(2, "bank", "POST", "/v1/publishers/p", ""));
        expect(403, http.call(2, "bank", "POST", first + "bank", lines(7, 8)));
        expect(403, http.call(2, "shop", "POST", first + "bank", lines(7, 8)));
        cluster.await(weft.admin().topics().use(List.of("shop"), ""));
        SimCall second = http.call(3, "shop", "POST", first.replace("=0&", "=1&") + "shop", lines(1, 2));
        cluster.world().run(ofSeconds(1));
        expect(200, http.call(2, "shop", "POST", first + "shop", lines(0, 1)));
        expect(200, second);
        expect(403, http.call(2, "bank", "POST", first + "bank", lines(7, 8)));
        assertThat(valuesInLog()).isEqualTo(numbers(0, 2));

        cluster.clientMachine("shop").actAs(new User(7, "shop"));
        assertThat(cluster.await(cluster.client("shop").publisher().name("p").openAsync())
                        .orderedBefore())
                .isEqualTo(2);
    }

    @Test
    void aBadRequestIsToldWhyAndStoresNothing() {
        String session = open("p", 0);
        for (String query : List.of(
                "session=" + session,
                "sequence=0",
                "sequence=-1&session=" + session,
                "sequence=9223372036854775807&session=" + session,
                "sequence=0&session=",
                "sequence=0&session=" + session.substring(0, 31) + "1" + session.substring(32),
                "sequence=0&if_unchanged_since=0&session=" + session)) {
            expect(400, http.post(1, "/v1/messages?topic=t&" + query, lines(0, 1)));
        }
        expect(400, send(1, session, 0, lines(0, 1) + "{"));
        for (String name : List.of("", "%FF", "%zz", "x".repeat(256), "p?term=1")) {
            expect(400, http.post(1, "/v1/publishers/" + name, ""));
        }
        expect(400, http.post(1, "/v1/publishers/p", lines(0, 1)));
        expect(413, http.post(1, "/v1/publishers/p", " ".repeat(2000)));
        expect(403, http.post(1, "/v1/publishers/__weft_http/p", ""));
        expect(405, http.get(1, "/v1/publishers/p"));
        assertThat(position(send(1, session, 0, 1))).isZero();
    }

    private String open(String name, long count) {
        JsonNode opened = expect(200, http.post(1, "/v1/publishers/" + name, ""));
        assertThat(opened.get("count").asLong()).isEqualTo(count);
        return opened.get("session").asText();
    }

    private SimCall openWithKey(int node, String key) {
        return http.call(node, "", "POST", "/v1/publishers/p", "", "Idempotency-Key: " + key);
    }

    private SimCall send(int node, String session, int sequence, int messages) {
        return send(node, session, sequence, lines(sequence, sequence + messages));
    }

    private SimCall send(int node, String session, int sequence, String body) {
        return http.post(node, "/v1/messages?topic=t&session=" + session + "&sequence=" + sequence, body);
    }

    private long position(SimCall call) {
        return expect(200, call).get("position").asLong();
    }
}
