package io.weft.kafka.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.kafka.common.LeaderEpochs;
import io.weft.protocol.net.Principal;
import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's ids of topics. Every listener works out the same one from a topic's record. It changes when the name is used again, and with
 * the cluster's history: only with a new id does Java's client take a lower epoch, and librdkafka fewer partitions.
 */
public final class TopicIds {
    private final TopicTable table;
    private final Supplier<LeaderEpochs> epochs;

    public TopicIds(TopicTable table, Supplier<LeaderEpochs> epochs) {
        this.table = table;
        this.epochs = epochs;
    }

    /** The zero id for no topic, or while the history is not known. */
    static Uuid of(int epoch, @Nullable Topic topic) {
        if (topic == null || epoch < 0) {
            return Uuid.ZERO_UUID;
        }
        String identity = epoch + "/" + topic.name() + "/"
                + topic.spans().get(0).partitions()
                + (topic.created() > 0 ? "/" + topic.created() : "")
                + (topic.born() > 0 ? "#" + topic.born() : "");
        UUID id = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8));
        return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    Uuid of(String name) {
        return of(epochs.get().current(), table.topic(name));
    }

    /** The topics that have some ids, among those that a principal may see. It goes through the whole table. */
    Map<Uuid, Topic> find(Principal principal, Set<Uuid> ids) {
        Map<Uuid, Topic> found = new HashMap<>();
        if (ids.isEmpty()) {
            return found;
        }
        int epoch = epochs.get().current();
        if (epoch < 0) {
            throw Errors.REQUEST_TIMED_OUT.exception("this listener does not know topics' ids yet");
        }
        for (String name : table.names(principal)) {
            Topic topic = table.topic(name);
            Uuid id = of(epoch, topic);
            if (topic != null && ids.contains(id)) {
                found.put(id, topic);
            }
        }
        return found;
    }
}
