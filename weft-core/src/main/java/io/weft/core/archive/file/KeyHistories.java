package io.weft.core.archive.file;

import io.weft.core.archive.file.LastPositions.Last;

/**
 * Finds out what replaces a message. A key has one entry, for its last message, and a further one for each partition that it has left.
 * So only keys that lie in several partitions cost more memory.
 */
final class KeyHistories {
    /** The scope of a key's last message. The other scopes are partitions, and {@link #MOVED}. */
    private static final int TOPIC = -1;
    /** Where messages meet that their key alone has placed, in a topic to which partitions were added. */
    private static final int MOVED = -2;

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
        boolean staysInPlace = before != null && before.isInPlaceOf(message);
        if (!staysInPlace && table.size() >= mostEntries) {
            return false;
        }
        entry.put(message);
        if (before != null && !staysInPlace) {
            table.entry(topic, before.partition(), key).put(before);
            if (before.mayHaveMoved()) {
                table.entry(topic, MOVED, key).put(before);
            }
        }
        return true;
    }

    /** As far as the noted messages tell. */
    Fate fateOf(String topic, byte[] key, Last message) {
        Last last = table.entry(topic, TOPIC, key).get();
        if (last == null || last.position() <= message.position()) {
            return Fate.LAST;
        }
        return last.partition() == message.partition()
                        || hasLater(topic, message.partition(), key, message)
                        || (message.mayHaveMoved() && (last.mayHaveMoved() || hasLater(topic, MOVED, key, message)))
                ? Fate.REPLACED
                : Fate.REPLACED_ELSEWHERE;
    }

    private boolean hasLater(String topic, int scope, byte[] key, Last message) {
        Last last = table.entry(topic, scope, key).get();
        return last != null && last.position() > message.position();
    }
}
