package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch whose copies take longer than a connection may hang. */
@Execution(ExecutionMode.SAME_THREAD)
class LargeBatchTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 1250000", "2, 1, 1250000", "3, 1, 800000", "4, 2, 2500000"})
    void itIsStoredWhileItsBytesFlowAndOthersGoOn(long seed, int faults, long bytesPerS) {
        SimCluster cluster = new SimCluster(seed, faults).set("segment.bytes", "64MiB");
        cluster.machines().forEach(machine -> cluster.world().network().shape(machine, bytesPerS));
        cluster.start();
        Publisher steady = open(cluster, "steady");
        CompletableFuture<Long> large = publishLarge(open(cluster, "large"));

        List<CompletableFuture<Long>> small = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            small.add(steady.publish("small", new byte[10]));
            cluster.world().run(ofMillis(200));
        }
        cluster.world().run(ofSeconds(1));

        assertThat(large).isCompleted();
        assertThat(small.stream()
                        .filter(one -> one.isDone() && !one.isCompletedExceptionally())
                        .count())
                .isEqualTo(600);
    }

    /** The upload crosses a thin link too. */
    private static Publisher open(SimCluster cluster, String client) {
        return cluster.await(cluster.client(client)
                .publisher()
                .deliveryTimeout(ofSeconds(90))
                .openAsync());
    }

    private static CompletableFuture<Long> publishLarge(Publisher publisher) {
        CompletableFuture<Long> outcome = new CompletableFuture<>();
        MessageBatch batch = publisher.newBatch();
        for (int i = 0; i < 160; i++) {
            batch.add("large", null, new byte[100_000]);
        }
        publisher.publish(batch, new BatchCallback() {
            @Override
            public void onOrdered(long position, int messages) {
                outcome.complete(position);
            }

            @Override
            public void onFailed(PublishException failure, int messages) {
                outcome.completeExceptionally(failure);
            }
        });
        return outcome;
    }
}
