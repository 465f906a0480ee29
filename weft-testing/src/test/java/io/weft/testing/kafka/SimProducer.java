package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Software;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimTransactions.Answer;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A transactional producer in the simulator, with one call under way. As real ones do, it repeats a request that it may, and leaves a
 * connection that does not answer in time. The network holds some requests for longer than that, so they arrive during later transactions.
 *
 * <p>A call fails with one of Kafka's exceptions.
 */
public final class SimProducer {
    private static final Duration TIMEOUT = ofSeconds(1);

    private final SimCluster cluster;
    private final SplittableRandom random;
    private final Map<Integer, SimTransactions> listeners;
    private final Software software;
    private final int heldPercent;
    private final Map<Object, SimTransactions.Connection> connections = new HashMap<>();
    private final Map<TopicPartition, Integer> sequences = new HashMap<>();
    private ProducerEpoch epoch;

    /** {@code listeners} is shared by all producers, and filled here. */
    public SimProducer(
            SimCluster cluster,
            SplittableRandom random,
            Map<Integer, SimTransactions> listeners,
            String name,
            Software software,
            int heldPercent) {
        this.cluster = cluster;
        this.random = random;
        this.listeners = listeners;
        this.software = software;
        this.heldPercent = heldPercent;
        this.epoch = ProducerEpoch.unopened(name);
    }

    /** Also for a producer that runs, and then raises its epoch. */
    public CompletableFuture<Void> init(Duration timeout) {
        return call("transactions", epoch.init(timeout), true).thenAccept(answer -> {
            epoch = epoch.after(answer);
            sequences.clear();
        });
    }

    /** Gives the first record's offset. Unless it is patient, it gives up at the first timeout, and uses the sequence again. */
    public CompletableFuture<Long> send(TopicPartition partition, boolean isPatient, SimpleRecord... records) {
        int sequence = sequences.getOrDefault(partition, 0);
        return call("transactions", epoch.add(partition), true)
                .thenCompose(added -> call(partition, epoch.produce(partition, sequence, records), isPatient))
                .thenApply(answer -> {
                    sequences.put(partition, sequence + records.length);
                    return answer.offset();
                });
    }

    CompletableFuture<?> sendOffset(String group, TopicPartition partition, long offset, boolean isPatient) {
        return call("transactions", epoch.add(group), true)
                .thenCompose(added -> call("group", epoch.offset(group, partition, offset), isPatient));
    }

    /** It is 0 if there is none. */
    CompletableFuture<Long> committed(String group, TopicPartition partition) {
        return call("consumer", ProducerEpoch.stableOffset(group, partition), true)
                .thenApply(answer -> Math.max(0, answer.offset()));
    }

    public CompletableFuture<?> end(boolean commit) {
        return call("transactions", epoch.end(commit), true);
    }

    private CompletableFuture<Answer> call(Object role, ApiMessage request, boolean isPatient) {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        attempt(role, request, isPatient, result);
        return result;
    }

    private void attempt(Object role, ApiMessage request, boolean isPatient, CompletableFuture<Answer> result) {
        SimWorld world = cluster.world();
        SimTransactions.Connection connection = connections.computeIfAbsent(role, any -> connect());
        CompletableFuture<Answer> answered = new CompletableFuture<>();
        if (connection != null) {
            Duration held = ofMillis(random.nextInt(100) < heldPercent ? random.nextInt(1_000, 3_000) : 0);
            world.after(held, () -> Futures.pipe(connection.call(request), answered));
        }
        world.after(TIMEOUT, () -> answered.complete(null));
        answered.whenComplete((answer, thrown) -> world.after(ofMillis(1), () -> {
            if (thrown != null) {
                throw new AssertionError(thrown);
            }
            Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : answer.error();
            if (answer == null || error == Errors.NOT_COORDINATOR || connection.isRetired) {
                connections.remove(role);
            }
            if (error == Errors.NONE) {
                result.complete(answer);
            } else if (error.exception() instanceof RetriableException && (isPatient || answer != null)) {
                world.after(ofMillis(20), () -> attempt(role, request, isPatient, result));
            } else {
                result.completeExceptionally(error.exception());
            }
        }));
    }

    /** Null if the node is down. */
    private SimTransactions.Connection connect() {
        listeners.values().removeIf(listener -> !listener.isAlive());
        int node = cluster.ids().get(random.nextInt(cluster.ids().size()));
        if (!cluster.machine(node).isRunning()) {
            return null;
        }
        SimTransactions listener = listeners.computeIfAbsent(node, id -> new SimTransactions(cluster, id));
        return listener.new Connection(software, Principal.TRUSTED);
    }
}
