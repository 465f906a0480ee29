package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimTransactions.Answer;
import io.weft.testing.kafka.SimTransactions.Connection;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A simulated cluster with three listeners and the topics "in" and "out", and short ways to send them transactional producers' requests. */
final class ProducerDesk {
    static final TopicPartition IN = new TopicPartition("in", 0);
    static final TopicPartition OUT = new TopicPartition("out", 0);
    static final String GROUP = "g";

    final SimCluster cluster;
    Weft weft;
    private List<SimTransactions> listeners;

    ProducerDesk() {
        this(new SimCluster(1, 1).set("shards", "2"));
    }

    ProducerDesk(SimCluster cluster) {
        this.cluster = cluster.set("kafka.port", "9092");
    }

    ProducerDesk start() {
        cluster.start();
        listen();
        await(weft.admin().topics().create(IN.topic(), 1, Map.of()));
        await(weft.admin().topics().create(OUT.topic(), 2, Map.of()));
        return this;
    }

    /** For nodes that have just started. */
    void listen() {
        String name = "app-of-" + cluster.machine(1).address().replace(':', '-');
        cluster.clientMachine(name).kill();
        weft = cluster.client(name);
        listeners = cluster.ids().stream()
                .map(node -> new SimTransactions(cluster, node))
                .toList();
        run(2_000);
    }

    void restartAll() {
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        listen();
    }

    SimTransactions listener(int node) {
        return listeners.get(node - 1);
    }

    Connection connect(int node) {
        return listener(node).connect();
    }

    Connection toGroup() {
        return coordinator().connect();
    }

    SimTransactions coordinator() {
        return listeners.stream()
                .filter(listener -> listener.coordinates(GROUP))
                .findFirst()
                .orElseThrow();
    }

    <T> T await(CompletableFuture<T> future) {
        cluster.world().runUntil("a call returns", Duration.ofMinutes(3), future::isDone);
        return future.join();
    }

    void run(long ms) {
        cluster.world().run(ofMillis(ms));
    }

    Answer call(Connection line, ApiMessage request) {
        return await(line.call(request));
    }

    Errors errorOf(Connection line, ApiMessage request) {
        return call(line, request).error();
    }

    /** Each must succeed at once. */
    void make(Connection line, ApiMessage... requests) {
        for (ApiMessage request : requests) {
            assertThat(errorOf(line, request)).as("%s", request).isEqualTo(Errors.NONE);
        }
    }

    /** The answer to the second try, if the first is refused for the moment. */
    Errors repeat(Connection line, ApiMessage request) {
        Errors first = errorOf(line, request);
        return first.exception() instanceof RetriableException ? errorOf(line, request) : first;
    }

    ProducerEpoch open(String name) {
        return open(ProducerEpoch.unopened(name), Duration.ofHours(1));
    }

    ProducerEpoch open(ProducerEpoch before, Duration timeout) {
        return before.after(call(connect(1), before.init(timeout)));
    }

    /** The group's stable offset, or the error. */
    Object committed() {
        Answer answer = call(connect(1), ProducerEpoch.stableOffset(GROUP, IN));
        return answer.error() == Errors.NONE ? (Object) answer.offset() : answer.error();
    }

    List<String> texts() {
        Reader reader = await(weft.reader().topics(OUT.topic()).untilEnd().openAsync());
        List<Message> all = new ArrayList<>();
        for (int turns = 0; !reader.isFinished() && turns < 3_000; turns++) {
            run(10);
            all.addAll(reader.poll(Duration.ZERO));
        }
        return all.stream().map(message -> new String(message.value(), UTF_8)).toList();
    }

    static ProduceRequestData send(ProducerEpoch producer, int sequence, String... texts) {
        return producer.produce(
                OUT,
                sequence,
                Stream.of(texts)
                        .map(text -> new SimpleRecord(0, text.getBytes(UTF_8)))
                        .toArray(SimpleRecord[]::new));
    }
}
