package io.weft.node.http;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Internals;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The publisher that HTTP's requests share, on a simulated cluster. */
class PublishingTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Loop loop = cluster.clientMachine("gateway").newLoop();
    private final Publishing publishing = new Publishing(
            Internals.on(List.of(loop), List.of(cluster.machine(1).address())), loop);

    @Test
    void aPublisherThatAnOutageHasEndedIsReplaced() {
        cluster.await(post());
        List<SimMachine> majority = cluster.machines().subList(1, 3);
        majority.forEach(SimMachine::pause);
        CompletableFuture<Long> unanswered = post();
        cluster.world().runUntil("the request is given up", ofSeconds(120), unanswered::isCompletedExceptionally);
        majority.forEach(SimMachine::resume);
        cluster.world().run(ofSeconds(5));
        cluster.awaitHealthy();

        List<CompletableFuture<Long>> later = List.of(post(), post());
        cluster.world().run(ofSeconds(5));

        assertThat(later).allSatisfy(position -> assertThat(position).isCompleted());
        assertThat(cluster.metric("weft.shard.publishers")).isEqualTo(1);
    }

    private CompletableFuture<Long> post() {
        Line line = new Line("t", null, new byte[1], List.of(), 0);
        return CompletableFuture.completedFuture(line)
                .thenComposeAsync(one -> publishing.publish("", List.of("t"), List.of(one), null), loop);
    }
}
