package io.weft.core.topic;

import java.util.HashMap;
import java.util.Map;

/** The unsettled deletions that a later message waits for. It is no part of the replicated state, since the sender keeps asking. */
final class WantedTopics {
    private final Map<String, TopicStore.Deletion> wanted = new HashMap<>();

    /** A sender that had not heard of the deletion may be a late copy, and does not count. */
    void note(TopicStore store, String name, long viewVersion) {
        TopicStore.Deletion deletion = store.deletion(name);
        if (deletion != null && viewVersion > deletion.viewVersion() && wanted.put(name, deletion) == null) {
            wanted.keySet().retainAll(store.unsettled());
        }
    }

    boolean has(TopicStore store, String name) {
        return wanted.containsKey(name) && wanted.get(name).equals(store.deletion(name));
    }
}
