package io.weft.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Settings;
import io.weft.core.legacy.SummaryMessages.Edge;
import io.weft.core.legacy.SummaryMessages.Partitioned;
import io.weft.core.legacy.TallyMessages.AddSummary;
import io.weft.core.legacy.TallyMessages.NamedEdge;
import io.weft.core.legacy.TallyMessages.NamedTrack;
import io.weft.core.legacy.TallyMessages.NotePartitions;
import io.weft.core.legacy.TallyMessages.TrimIfKnown;
import io.weft.core.settings.KafkaSettings;
import io.weft.core.topic.TopicRegistry;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.store.LoneCatalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Commands of release 0.3, as a root replays them. Its log has 100 messages, of one topic with two partitions. */
class OldRequestsTest {
    private final LoneCatalog root = LoneCatalog.inFormat(3, 100, new Settings(Map.of()));

    /** A voter that took either of the first two would diverge from those that wrote the log. */
    @Test
    void itsTrimTakesEffectOnlyWhereItsSummariesLeaveNoDoubt() {
        TopicRegistry topics = new TopicRegistry(root, MemoryBudget.unlimited().share(MemoryUse.TOPICS));
        new SummaryTable(root, topics.oldList(), root.catalog().retention(), KafkaSettings.PARTITIONS).register(root);
        root.ask(new NotePartitions(List.of(), List.of(new Partitioned("plain", 2))));

        assertThat(trim(List.of())).as("beyond the summaries").isZero();

        Track run = new Track(new long[] {0, 99, 100, 0, 0});
        root.ask(new AddSummary(
                0, 100, Long.MAX_VALUE, true, List.of(new NamedTrack("plain", TallyMessages.WHOLE_TOPIC, run))));
        assertThat(trim(List.of())).as("not known for each partition").isZero();

        assertThat(trim(List.of(new NamedEdge("plain", new Edge(0, 50, new long[] {50, 49})))))
                .isEqualTo(50);
        assertThat(root.view().start()).isEqualTo(50);
    }

    private long trim(List<NamedEdge> edges) {
        return root.ask(new TrimIfKnown(50, true, edges)).start();
    }
}
