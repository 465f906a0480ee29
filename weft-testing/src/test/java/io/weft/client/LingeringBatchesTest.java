package io.weft.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.History;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LingeringBatchesTest {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MESSAGE_BYTES = 1000;

    @Test
    void theyCountTowardsTheClientsBuffer() {
        SimCluster cluster = new SimCluster(1, 1).start();
        Weft weft = new Weft(
                List.of(cluster.clientMachine("app").newLoop()),
                List.of(cluster.machine(1).address()),
                History.NONE,
                BUFFER_BYTES,
                () -> {});
        List<Publisher> publishers = Stream.generate(() ->
                        cluster.await(weft.publisher().linger(ofSeconds(1)).openAsync()))
                .limit(200)
                .toList();

        for (int round = 0; round < 2; round++) {
            List<CompletableFuture<Long>> sent = new ArrayList<>();
            for (int i = 0; i < 14; i++) {
                publishers.stream()
                        .filter(Publisher::hasRoom)
                        .forEach(publisher -> sent.add(publisher.publish("t", new byte[MESSAGE_BYTES])));
            }

            assertThat(sent).hasSizeBetween(2 * publishers.size(), BUFFER_BYTES / MESSAGE_BYTES + publishers.size());
            sent.forEach(cluster::await);
            assertThat(publishers).allMatch(Publisher::hasRoom);
        }
    }
}
