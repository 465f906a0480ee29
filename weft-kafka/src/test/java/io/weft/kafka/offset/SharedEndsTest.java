package io.weft.kafka.offset;

import static io.weft.protocol.topicindex.AskPlaces.FRESH;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.offset.PartitionExtents.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SharedEndsTest {
    private static final Query FIRST = end("a", 0);
    private static final Query SECOND = end("a", 1);

    private record Asked(long atLeast, List<Query> queries, CompletableFuture<Map<Query, PartitionExtent>> answer) {}

    private final List<Asked> asked = new ArrayList<>();
    private final SharedEnds ends = new SharedEnds((atLeast, queries) -> {
        asked.add(new Asked(atLeast, queries, new CompletableFuture<>()));
        return asked.get(asked.size() - 1).answer;
    });

    @Test
    void thoseWhoComeMeanwhileShareOneLaterQuestion() {
        var early = ends.find(FRESH, List.of(FIRST));
        var later = List.of(
                ends.find(FRESH, List.of(FIRST)), ends.find(7, List.of(SECOND)), ends.find(FRESH, List.of(FIRST)));
        assertThat(asked).hasSize(1);

        asked.get(0).answer.complete(Map.of());
        assertThat(early).isCompleted();
        assertThat(later).noneMatch(CompletableFuture::isDone);
        assertThat(asked.get(1).atLeast).isEqualTo(FRESH);
        assertThat(asked.get(1).queries).containsExactly(FIRST, SECOND);

        asked.get(1).answer.complete(Map.of());
        assertThat(later).allMatch(CompletableFuture::isDone);
        assertThat(asked).hasSize(2);
    }

    @Test
    void nobodyWaitsForAnotherTopicOrForAPosition() {
        ends.find(7, List.of(FIRST));
        ends.find(FRESH, List.of(FIRST));
        ends.find(FRESH, List.of(end("b", 0)));
        assertThat(asked).extracting(Asked::atLeast).containsExactly(7L, FRESH, FRESH);
    }

    @Test
    void aFailureEndsOnlyItsOwnQuestion() {
        var failed = ends.find(FRESH, List.of(FIRST));
        var next = ends.find(FRESH, List.of(FIRST));
        asked.get(0).answer.completeExceptionally(new IllegalStateException("staged"));
        asked.get(1).answer.complete(Map.of());
        assertThat(failed).isCompletedExceptionally();
        assertThat(next).isCompletedWithValue(Map.of());
        ends.find(FRESH, List.of(FIRST));
        assertThat(asked).hasSize(3);
    }

    private static Query end(String topic, int partition) {
        return new Query(new TopicPartition(topic, partition), null, false, false);
    }
}
