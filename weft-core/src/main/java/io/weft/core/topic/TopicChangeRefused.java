package io.weft.core.topic;

import io.weft.protocol.topic.TopicMessages.Reason;

/** Refuses one change of a topic, before it has changed anything. */
final class TopicChangeRefused extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Reason reason;

    TopicChangeRefused(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    static void unless(boolean valid, Reason reason, String message) {
        if (!valid) {
            throw new TopicChangeRefused(reason, message);
        }
    }
}
