package io.weft.testing.product;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.kafka.SimFetching.Seen;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Every offset that a listener has served. At first a record's offset is the number of its partition's earlier ones. It changes only in
 * a forced trim or a new history, and then it rises.
 */
final class OffsetBook {
    private final Stage stage;
    private final NavigableMap<Long, Entry> byPosition = new TreeMap<>();
    /** It is odd while offsets may be changing. */
    private int numbering;

    private long renumberedTo;

    record Entry(TopicPartition partition, long position, long offset, int numbering) {}

    OffsetBook(Stage stage) {
        this.stage = stage;
    }

    int numbering() {
        return numbering;
    }

    /** Whether no offset can have changed since the book had this numbering. */
    boolean isCurrent(int earlier) {
        return earlier == numbering && numbering % 2 == 0;
    }

    void renumberDuring(Runnable change) {
        numbering++;
        change.run();
        renumberedTo = Math.max(renumberedTo, stage.ledger.end());
        numbering++;
    }

    /** Whether all that a partition has lost, given its earliest offset, may have been renumbered. */
    boolean mayBeRenumbered(long earliest) {
        return numbering % 2 == 1 || earliest <= renumberedTo;
    }

    /** For a restore, which may undo a renumbering. */
    void forget() {
        byPosition.clear();
    }

    /** {@code asked} is the numbering when the fetch was sent. */
    void note(TopicPartition partition, Seen seen, int asked) {
        if (!isCurrent(asked)) {
            return;
        }
        Entry entry = new Entry(partition, seen.position(), seen.offset(), asked);
        Entry earlier = byPosition.put(seen.position(), entry);
        if (earlier != null && (earlier.numbering == asked ? !earlier.equals(entry) : entry.offset < earlier.offset)) {
            throw new AssertionError("a record was served as " + earlier + ", and at " + stage.world.nowNs() / 1_000_000
                    + " ms as " + entry);
        }
        if (earlier == null && asked == 0) {
            stage.ledger.checkLater(() -> assertThat(entry.offset)
                    .as("the offset of %s", entry)
                    .isEqualTo(stage.ledger.messages.headMap(entry.position).values().stream()
                            .filter(sent -> stage.isIn(partition, sent))
                            .count()));
        }
    }

    Optional<Entry> newestOf(String topic) {
        return byPosition.descendingMap().values().stream()
                .filter(entry -> entry.partition.topic().equals(topic))
                .findFirst();
    }

    Optional<Entry> any() {
        return Optional.ofNullable(byPosition.floorEntry(stage.random.nextLong(stage.ledger.end() + 1)))
                .map(Map.Entry::getValue);
    }
}
