package io.weft.kafka.group;

import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Ends a commit's metadata with its topic. The offset stays, since a later topic of the name goes on from it, but Kafka Streams would
 * take the earlier topic's stream time for the later one's.
 *
 * <p>The first topic of a name needs no stamp. Each later one stamps the metadata with its own creation, unless listeners that do not
 * stamp have served it. The table must have been refreshed since the request came.
 */
record TopicStamps(TopicTable topics) {
    Committed stamp(String topic, Committed commit) {
        return commit.metadata().isEmpty()
                ? commit
                : new Committed(commit.offset(), stampOf(topics.topic(topic)) + commit.metadata());
    }

    /** What a client is given for a stored commit. */
    Committed read(String topic, Committed stored) {
        Topic now = topics.topic(topic);
        String stamp = stampOf(now);
        boolean isOwn = now != null && stored.metadata().startsWith(stamp);
        return new Committed(stored.offset(), isOwn ? stored.metadata().substring(stamp.length()) : "");
    }

    private String stampOf(@Nullable Topic topic) {
        return topic != null && topic.hasForebear() && topics.wasCreatedInFormat7(topic)
                ? "weft:topic=" + topic.created() + " "
                : "";
    }
}
