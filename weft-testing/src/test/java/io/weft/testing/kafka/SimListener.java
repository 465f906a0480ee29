package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import io.weft.client.Internals;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.ConnectionAge;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.ProducedBatches;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.common.Software;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.produce.BatchOrigin;
import io.weft.kafka.produce.BusyProducers;
import io.weft.kafka.produce.IssuedIds;
import io.weft.kafka.produce.OpenQueues;
import io.weft.kafka.produce.PartitionWriters;
import io.weft.kafka.produce.Producer;
import io.weft.kafka.produce.Unpacker;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** A listener's side for producers, without sockets, on a node of the simulator. */
final class SimListener {
    final Listeners listeners;
    final Producer.Context context;

    private final SimCluster cluster;
    private final Loop loop;
    private final Weft weft;
    private final PartitionWriters writers;
    private long logEnd;

    SimListener(SimCluster cluster, int node) {
        this(cluster, node, ofSeconds(1));
    }

    private SimListener(SimCluster cluster, int node, Duration toStart) {
        this.cluster = cluster;
        SimHost host = Objects.requireNonNull(cluster.machine(node).host());
        loop = host.newLoop("kafka");
        weft = Internals.inNode(List.of(loop), cluster.machine(node).address());
        listeners = new Listeners(loop, weft, node);
        long none = Long.MAX_VALUE;
        SharedSettings settings = new SharedSettings(1, 1, none, none, none, none, 1 << 20);
        MemoryShare share = host.memory().share(MemoryUse.KAFKA_PRODUCERS);
        TopicTable topics = new TopicTable(loop, weft, node);
        context = new Producer.Context(
                loop,
                weft,
                IssuedIds.of(weft, host.historyGate()),
                listeners,
                topics,
                new PartitionExtents(loop, weft.log(), topics, () -> LeaderEpochs.NONE),
                new Unpacker(),
                new ProducedBatches(share, 8, () -> 0),
                new Budget(loop, share, 1),
                new BusyProducers(weft),
                new OpenQueues(loop, share, 1 << 20),
                () -> settings);
        writers = new PartitionWriters(List.of(context), share);
        if (!toStart.isZero()) {
            cluster.world().run(toStart);
        }
    }

    /** One that has yet to hear from its cluster. It may be made while the world runs. */
    static SimListener starting(SimCluster cluster, int node) {
        return new SimListener(cluster, node, Duration.ZERO);
    }

    Producer newProducer(Runnable retire) {
        return new Producer(
                context, writers, new BatchOrigin(() -> logEnd, () -> logEnd, retire), new ConnectionAge(loop, false));
    }

    long wallMs() {
        return loop.wallMs();
    }

    /** All that Weft's own reader finds in a topic. */
    List<String> values(String topic) {
        List<String> values = new ArrayList<>();
        Reader reader = cluster.await(
                Futures.on(loop, () -> weft.reader().topics(topic).untilEnd().openAsync()));
        while (!reader.isFinished()) {
            loop.execute(() ->
                    reader.poll(Duration.ZERO).forEach(message -> values.add(new String(message.value(), UTF_8))));
            cluster.world().run(Duration.ofMillis(10));
        }
        return values;
    }

    Connection connect(Software software) {
        askForEnd();
        return new Connection(software);
    }

    private void askForEnd() {
        logEnd = cluster.await(Futures.on(loop, () -> weft.log().boundsAsync())).end();
    }

    /** One client's connection. */
    final class Connection {
        boolean retired;
        boolean closed;

        private final Caller caller;
        private final Producer producer = newProducer(() -> retired = true);

        private Connection(Software software) {
            caller = new Caller(
                    Principal.TRUSTED,
                    software,
                    (short) 7,
                    "test",
                    "",
                    0,
                    OptionalLong.empty(),
                    () -> true,
                    () -> closed = true);
        }

        /** The batch's offset, or its error. */
        Object append(String topic, int partition, MemoryRecords records) {
            askForEnd();
            return cluster.await(appendAsync(topic, partition, records));
        }

        CompletableFuture<Object> appendAsync(String topic, int partition, MemoryRecords records) {
            ProduceRequestData request = Line.produce(topic, records);
            request.topicData().iterator().next().partitionData().get(0).setIndex(partition);
            return send(request);
        }

        /** The first partition's offset, or its error. */
        CompletableFuture<Object> send(ProduceRequestData request) {
            return Futures.on(loop, () -> producer.produce(caller, request)).handle((response, thrown) -> {
                if (thrown != null) {
                    return Errors.forException(thrown);
                }
                PartitionProduceResponse answer = response.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .get(0);
                return answer.errorCode() == 0 ? (Object) answer.baseOffset() : Errors.forCode(answer.errorCode());
            });
        }
    }
}
