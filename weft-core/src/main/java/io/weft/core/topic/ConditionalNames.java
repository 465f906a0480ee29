package io.weft.core.topic;

import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicSettings;
import java.util.Map;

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

    /** For the settings that a name is to have. */
    static void check(TopicStore store, String name, TopicSettings settings) {
        boolean isConditional = store.isConditional(name);
        if (isConditional || store.find(name) != null) {
            TopicChangeRefused.unless(
                    settings.conditional() == isConditional,
                    Reason.SETTING,
                    "the name " + name + " was first used with conditional=" + isConditional
                            + ", and that cannot change: keep it, or use a new name");
        } else {
            TopicChangeRefused.unless(
                    !settings.conditional() || !store.mayHaveBeenUsed(name),
                    Reason.SETTING,
                    "the name " + name + " may have been in use, so it cannot be conditional: use a new name");
        }
    }
}
