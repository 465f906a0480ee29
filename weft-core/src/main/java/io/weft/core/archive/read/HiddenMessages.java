package io.weft.core.archive.read;

import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.Rows;
import io.weft.core.archive.file.SlotPage;
import io.weft.core.host.Steps;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Progress;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.Failure;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Fails a read of some slots as trimmed when it meets one of their messages below its partition's floor. The index cannot tell that, since
 * it does not count by both. The message is still in its block, or else the file's {@link SlotPage} stands for it.
 */
final class HiddenMessages {
    static final HiddenMessages NONE = new HiddenMessages(List.of(), topic -> topic, List.of());

    private final Map<String, Floors> uneven = new HashMap<>();
    private final long[] positions = new long[Slots.COUNT];

    private record Floors(Topic present, Topic accepted) {}

    HiddenMessages(Collection<Topic> topics, UnaryOperator<Topic> accepted, List<Progress> stands) {
        Arrays.fill(positions, Long.MAX_VALUE);
        stands.stream()
                .filter(stand -> !stand.slots().equals(Slots.ALL))
                .forEach(stand -> stand.slots().stream().forEach(slot -> positions[slot] = stand.position()));
        long lowest = Arrays.stream(positions).min().orElseThrow();
        topics.stream()
                .filter(topic -> topic.highestFloor() > Math.max(lowest, topic.lowestFloor()))
                .forEach(topic -> uneven.put(topic.name(), new Floors(topic, accepted.apply(topic))));
    }

    CompletableFuture<?> check(ArchiveFile file, Footer footer, PageCache pages) {
        return Steps.all(footer.topics().stream()
                .filter(topic -> uneven.containsKey(topic.name()))
                .map(topic -> pages.slots(file, topic).thenApply(page -> {
                    page.hidden().forEach(last -> check(topic.name(), last.partition(), last.slot(), last.end() - 1));
                    return page;
                }))
                .toList());
    }

    void check(Rows rows) {
        for (int row = 0; uneven.containsKey(rows.topic()) && row < rows.count(); row++) {
            check(rows.topic(), rows.partition(row), Slots.ofRouting(rows.routing(row)), rows.position(row));
        }
    }

    private void check(String topic, int partition, int slot, long position) {
        Floors floors = uneven.get(topic);
        if (floors != null
                && position < floors.present.floor(partition)
                && position >= Math.max(positions[slot], floors.accepted.floor(partition))) {
            throw new Steps.Stopped(new Failure(Failure.Code.TRIMMED, MissingMessages.lossOf(topic)));
        }
    }
}
