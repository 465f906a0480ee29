package io.weft.core.topic;

import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.core.root.Growth;
import io.weft.core.topic.TopicRegistry.DeleteEmptyTopics;
import io.weft.core.topic.TopicRegistry.EditTopics;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Request;

/** What commands can add to the table of topics. */
final class TopicGrowth {
    private TopicGrowth() {}

    static Growth of(Request<?> command, TopicStore store) {
        if (command instanceof RegisterTopics register) {
            return register.topics().stream().allMatch(store::isLive) ? Growth.NONE : Growth.ADDS;
        } else if (command instanceof EditTopics edit) {
            return edit.changes().stream().anyMatch(TopicGrowth::adds) ? Growth.ADDS : Growth.MAY_FREE;
        }
        return command instanceof DeleteEmptyTopics ? Growth.MAY_FREE : Growth.NONE;
    }

    private static boolean adds(TopicChange change) {
        return change instanceof TopicChange.Create || change instanceof TopicChange.AddPartitions;
    }
}
