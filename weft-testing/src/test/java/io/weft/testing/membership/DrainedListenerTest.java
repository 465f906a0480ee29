package io.weft.testing.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Describe;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Kafka's clients are steered away from a drained node only while there is another listener. */
class DrainedListenerTest {
    private final SimCluster cluster = new SimCluster(42, 1);

    @Test
    void theLastListenerIsStillOfferedButNotAsABroker() {
        int drained = cluster.addNode("broker,kafka");
        int other = cluster.addNode("kafka");
        List.of(drained, other).forEach(node -> cluster.set(node, "kafka.port", "9092"));
        cluster.start().awaitHealthy();

        cluster.await(cluster.client("operator").admin().drain(drained));
        assertThat(listeners()).extracting(Describe.Server::id).containsExactly(other);

        cluster.stop(other);
        assertThat(listeners()).singleElement().satisfies(server -> {
            assertThat(server.id()).isEqualTo(drained);
            assertThat(server.broker()).isFalse();
        });
    }

    private List<Describe.Server> listeners() {
        cluster.world().run(ofSeconds(5));
        return cluster.ask(1, new Describe()).servers().stream()
                .filter(server -> !server.kafkaAddress().isEmpty())
                .toList();
    }
}
