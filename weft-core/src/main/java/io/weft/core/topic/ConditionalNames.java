package io.weft.core.topic;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicSettings;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a name conditional, or plain, from its first topic on. A lane or a shard may have a batch of it for any length of time,
 * and a plain one in a conditional topic would pass the conditions unseen.
 */
final class ConditionalNames {
    private static final TopicSettings CONDITIONAL = TopicSettings.of(Map.of(TopicSettings.CONDITIONAL, "true"));

    private ConditionalNames() {}

    /** What is left of a topic's settings when all are replaced. */
    static TopicSettings lastingSettings(TopicSettings settings) {
        return settings.conditional() ? CONDITIONAL : TopicSettings.NONE;
    }

    static boolean isConditional(@Nullable Topic topic) {
        return topic != null && topic.settings().conditional();
    }

    static void checkChange(Topic topic, TopicSettings changed) {
        TopicChangeRefused.unless(
                changed.conditional() == isConditional(topic),
                Reason.SETTING,
                "the name " + topic.name() + " was first used with conditional=" + isConditional(topic)
                        + ", and that cannot change: keep it, or use a new name");
    }

    static void checkCreation(TopicStore store, String name, TopicSettings settings) {
        Topic deleted = store.find(name);
        if (deleted != null) {
            checkChange(deleted, settings);
        } else {
            TopicChangeRefused.unless(
                    !settings.conditional() || !store.mayHaveBeenUsed(name),
                    Reason.SETTING,
                    "the name " + name + " may have been in use, so it cannot be conditional: use a new name");
        }
    }
}
