package io.weft.core.archive.read;

import io.weft.core.archive.KeptTopic;
import io.weft.core.archive.file.MergedRows;
import io.weft.core.archive.file.Rows;
import io.weft.protocol.batch.Body;
import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Those of a file's messages that a reader gets: no floor hides them, and for Weft's readers no other partition replaces them. */
final class ShownRows {
    private final Map<String, Topic> topics;

    private final boolean acrossPartitions;

    /** Before a topic is clean up to its floors, a reader that does not wait for that needs even the hidden tombstones from here on. */
    private final Map<String, Long> floorsOfTombstones = new HashMap<>();

    private final Body body = new Body();

    ShownRows(Map<String, Topic> topics, List<KeptTopic> kept, boolean acrossPartitions) {
        this.topics = topics;
        this.acrossPartitions = acrossPartitions;
        for (KeptTopic own : kept) {
            Topic topic = topics.get(own.name());
            if (acrossPartitions && topic != null && own.awaitsCleaning(topic)) {
                floorsOfTombstones.put(topic.name(), Math.max(topic.lowestFloor(), own.cleanTo(topic)));
            }
        }
    }

    /** None lies below this position. */
    long from(String topic, int partition) {
        return Math.min(floor(topic, partition), floorsOfTombstones.getOrDefault(topic, Long.MAX_VALUE));
    }

    /** For a message that is not below {@link #from}. */
    boolean has(MergedRows message) {
        Rows rows = message.rows();
        if (acrossPartitions && rows.isReplaced(message.row())) {
            return false;
        }
        return floorsOfTombstones.isEmpty()
                || message.position() >= floor(rows.topic(), rows.partition(message.row()))
                || rows.isTombstone(message.row(), body);
    }

    private long floor(String topic, int partition) {
        Topic known = topics.get(topic);
        return known == null ? Long.MAX_VALUE : known.floor(partition);
    }
}
