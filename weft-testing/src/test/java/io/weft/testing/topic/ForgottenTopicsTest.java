package io.weft.testing.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeThatIsOnlyCheckedOrIsRefusedDropsNone(boolean checkOnly) {
        log.cluster.await(topics.create("empty", checkOnly ? Topic.MAX_PARTITIONS : 1, Map.of()));
        log.cluster.await(log.weft.admin().deleteEmptyTopics(List.of("empty")));
        for (int i = checkOnly ? 1 : 0; i < 48; i++) {
            log.cluster.await(topics.create("used-" + i, Topic.MAX_PARTITIONS, Map.of()));
            log.publish("used-" + i, 1);
            log.cluster.await(topics.delete("used-" + i));
        }
        log.cluster.await(topics.create("last", Topic.MAX_PARTITIONS, Map.of()));

        assertThat(log.cluster.await(topics.change(List.of(new TopicChange.Delete("last")), checkOnly)))
                .hasSize(checkOnly ? 0 : 1);

        assertThat(log.cluster.await(topics.records(List.of("empty"))))
                .as("the deleted record")
                .hasSize(1);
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
