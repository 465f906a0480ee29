package io.weft.protocol.topic;

import io.weft.protocol.wire.Wire;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;

/** Lets the copies of the table in one process share their records, which are most of their size. It keeps none alive. */
public final class SharedTopics {
    /** Each key is its record's own name, so the entry goes with the record. */
    private static final Map<String, WeakReference<Topic>> LATEST = new WeakHashMap<>();

    private SharedTopics() {}

    /** A record that is equal to the given one. Any thread may call it. */
    public static synchronized Topic intern(Topic topic) {
        WeakReference<Topic> reference = LATEST.get(topic.name());
        Topic known = reference == null ? null : reference.get();
        if (known != null
                && known.version() == topic.version()
                && Arrays.equals(Wire.toBytes(Topic.class, known), Wire.toBytes(Topic.class, topic))) {
            return known;
        }
        LATEST.remove(topic.name());
        LATEST.put(topic.name(), new WeakReference<>(topic));
        return topic;
    }
}
