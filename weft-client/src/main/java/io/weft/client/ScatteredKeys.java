package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.Floors;
import io.weft.client.read.Floors.Fate;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.topic.Topic;

/**
 * Keeps a reader from passing over a hidden tombstone whose key's value it may have got from another partition. That takes a message that lies
 * outside its key's own partition, so most readers pass over them all. It belongs to the application's thread.
 */
final class ScatteredKeys {
    private final Floors floors;
    private final AcceptedLosses accepted;

    ScatteredKeys(Floors floors, AcceptedLosses accepted) {
        this.floors = floors;
        this.accepted = accepted;
    }

    /** It must see each message below {@link Floors#end}, with the fate that the floors give it. */
    Fate review(Cursor message, Fate fate) {
        Topic topic = floors.topic(message.topic());
        boolean matters = topic != null && topic.settings().compact() && topic.floors().length > 0 && fate != Fate.LOST;
        byte[] key = matters && message.isReadable() ? message.copyKey() : null;
        if (topic == null || key == null) {
            return fate;
        }
        long position = message.position();
        int hash = Routing.ofKey(key);
        int partition = topic.partitionOf(position, KafkaPartitions.partitioning(message));
        boolean isAstray = partition != topic.partitionOf(position, hash);
        int name = hash ^ topic.name().hashCode();
        boolean hasMovedValue =
                topic.spans().size() > 1 && accepted.of(message.slot()).hasMovedKey(name, position);
        if (fate == Fate.PASSED) {
            boolean mayHaveValue =
                    isAstray || hasMovedValue || accepted.of(message.slot()).hasStrayKeys(position);
            // A floor that has risen since may hide a value that it has got.
            return message.valueLength() < 0
                            && mayHaveValue
                            && position >= accepted.of(message.slot()).in(topic).floorOfTombstones()
                    ? Fate.KEPT
                    : fate;
        } else if (message.valueLength() < 0) {
            return fate;
        } else if (isAstray && !accepted.of(message.slot()).hasStrayKeys(position)) {
            accepted.onStrayKey(floors.end());
        } else if (!isAstray && !hasMovedValue && hasMovedSince(topic, position, hash)) {
            accepted.onMovedKey(name, floors.end());
        }
        return fate;
    }

    /** Its tombstone may lie in any partition that it has had since, even if it is back in the first. */
    private static boolean hasMovedSince(Topic topic, long position, int hash) {
        int partition = topic.partitionOf(position, hash);
        return topic.spans().stream().anyMatch(span -> span.from() > position && hash % span.partitions() != partition);
    }
}
