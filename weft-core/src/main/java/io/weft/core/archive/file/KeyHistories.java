package io.weft.core.archive.file;

import io.weft.core.archive.file.LastPositions.Last;

/**
 * Finds out what replaces a message. A key has one entry, for its last message, and a further one for each partition that it has left.
 * So only keys that lie in several partitions cost more memory.
 */
final class KeyHistories {
    /** The scope of a key's last message. The other scopes are partitions. */
    private static final int TOPIC = -1;

    private final LastPositions table = new LastPositions();
    private final long mostEntries;

    /** What has become of a message. */
    enum Fate {
        LAST,
        /** Only for Weft's readers. */
        REPLACED_ELSEWHERE,
        REPLACED
    }

    KeyHistories(long bytes) {
        this.mostEntries = bytes / LastPositions.KEY_BYTES;
    }

    /** Takes messages by rising position. Returns false if one needs room, and there is none. */
    boolean note(String topic, byte[] key, Last message) {
        LastPositions.Entry entry = table.entry(topic, TOPIC, key);
        Last before = entry.get();
        boolean staysInPlace = before != null && before.partition() == message.partition();
        if (!staysInPlace && table.size() >= mostEntries) {
            return false;
        }
        entry.put(message);
        if (before != null && !staysInPlace) {
            table.entry(topic, before.partition(), key).put(before);
        }
        return true;
    }

    /** As far as the noted messages tell. */
    Fate fateOf(String topic, byte[] key, Last message) {
        Last last = table.entry(topic, TOPIC, key).get();
        if (last == null || last.position() <= message.position()) {
            return Fate.LAST;
        }
        return last.partition() == message.partition() || hasLaterInItsPartition(topic, key, message)
                ? Fate.REPLACED
                : Fate.REPLACED_ELSEWHERE;
    }

    private boolean hasLaterInItsPartition(String topic, byte[] key, Last message) {
        Last last = table.entry(topic, message.partition(), key).get();
        return last != null && last.position() > message.position();
    }
}
