package io.weft.client.read;

import java.util.Arrays;
import java.util.Set;

/** Which of some topics' messages in a chunk of the log their files still show. */
public final class Survivors {
    private final Set<String> topics;
    private final long[] positions;

    /** The positions are in order. */
    Survivors(Set<String> topics, long[] positions) {
        this.topics = topics;
        this.positions = positions;
    }

    /** All messages of other topics are admitted. */
    public boolean admit(String topic, long position) {
        return !topics.contains(topic) || Arrays.binarySearch(positions, position) >= 0;
    }
}
