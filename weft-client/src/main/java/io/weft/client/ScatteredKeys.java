package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.Floors;
import io.weft.client.read.Floors.Fate;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.topic.Topic;
import java.util.BitSet;

/**
 * Keeps a reader from passing over a hidden tombstone whose key's value it may have got from another partition. That takes a message that lies
 * outside its key's own partition, so most readers pass over them all. It belongs to the application's thread.
 */
final class ScatteredKeys {
    private static final int HASHES = 1 << 20;

    private final Floors floors;
    private final AcceptedLosses accepted;

    /** By hash, the keys that it has got values of from before added partitions moved them. */
    private final BitSet moved = new BitSet();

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
        if (fate == Fate.PASSED) {
            boolean mayHaveValue = isAstray
                    || moved.get(hash % HASHES)
                    || accepted.of(message.slot()).hasStrayKeys(position);
            return message.valueLength() < 0 && mayHaveValue && position >= topic.floorOfTombstones()
                    ? Fate.KEPT
                    : fate;
        } else if (message.valueLength() < 0) {
            return fate;
        } else if (isAstray && !accepted.of(message.slot()).hasStrayKeys(position)) {
            accepted.onStrayKey(floors.end());
        } else if (!isAstray && partition != hash % topic.partitions()) {
            moved.set(hash % HASHES);
        }
        return fate;
    }
}
