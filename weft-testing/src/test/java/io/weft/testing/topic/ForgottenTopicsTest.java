package io.weft.testing.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.protocol.topic.Topic;
import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The root drops the records of deleted topics when it needs their room. */
class ForgottenTopicsTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
    private final TopicAdmin topics = log.weft.admin().topics();

    @Test
    void onlyThoseWithMessagesInTheLogCountAgainstTheLimit() {
        log.publish("first", 1);
        log.cluster.await(topics.delete("first"));
        assertThat(log.read("first")).isEmpty();

        deleteMorePartitionsThanFit();

        assertThat(log.read("first")).isEmpty();
    }

    @Test
    void aConditionalNameStaysConditional() {
        log.create("ledger", Map.of("conditional", "true"));
        log.cluster.await(topics.delete("ledger"));
        deleteMorePartitionsThanFit();
        Publisher publisher = log.cluster.await(log.weft.publisher().openAsync());

        assertThatThrownBy(() -> log.cluster.await(publisher.publish("ledger", new byte[1])))
                .hasMessageContaining("is conditional");
        assertThatThrownBy(() -> log.create("ledger", Map.of())).hasMessageContaining("conditional=true");
        log.create("ledger", Map.of("conditional", "true"));
    }

    private void deleteMorePartitionsThanFit() {
        for (int i = 0; i < 51; i++) {
            String name = "empty-" + i;
            log.cluster.await(topics.create(name, Topic.MAX_PARTITIONS, Map.of()));
            assertThat(log.cluster.await(log.weft.admin().deleteEmptyTopics(List.of(name))))
                    .containsExactly(name);
        }
    }
}
