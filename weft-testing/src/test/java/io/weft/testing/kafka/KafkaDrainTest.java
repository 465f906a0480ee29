package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A client that is never refused or disconnected does not ask who leads, and may know no other listener when its own stops. */
class KafkaDrainTest extends OnThreeListeners {
    @Test
    void aDrainedListenerEndsItsConnectionsAndRefusesBatches() throws Exception {
        cluster.create("moved", 1);
        long id;
        try (Line idle = named(2, "apache-kafka-java", "4.0.0")) {
            id = newProducer(idle);
            assertThat(idle.append("moved", batch(id, 0, 0))).isInstanceOf(Long.class);

            cluster.weft.admin().drain(2).get();

            assertThat(idle.isClosedByListener()).isTrue();
        }
        try (Line stale = named(2, "apache-kafka-java", "4.0.0");
                Line next = named(1, "apache-kafka-java", "4.0.0")) {
            assertThat(stale.append("moved", batch(id, 0, 2))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            appendSurely(next, "moved", batch(id, 0, 2));

            cluster.weft.admin().undrain(2).get();
            metadata(2, 3, List.of());

            appendSurely(stale, "moved", batch(id, 0, 4));
        }
        assertThat(cluster.values("moved")).hasSize(6).doesNotHaveDuplicates();
    }
}
