package io.weft.core.archive.file;

import io.weft.core.archive.file.LastPositions.Last;

/** The keys of hidden messages that a topic's files may have dropped, for a {@link Merge} to flag the older messages of those keys. */
public final class HiddenKeys {
    private final LastPositions table = new LastPositions();
    private final long mostEntries;
    private long end = Long.MAX_VALUE;

    public HiddenKeys(long bytes) {
        this.mostEntries = bytes / LastPositions.KEY_BYTES;
    }

    /** Takes messages by rising position, until one finds no room. */
    public void note(String topic, byte[] key, long position) {
        LastPositions.Entry entry = table.entry(topic, 0, key);
        if (table.size() < mostEntries || entry.get() != null) {
            entry.put(new Last(position, 0));
        } else {
            end = Math.min(end, position);
        }
    }

    public boolean isFull() {
        return end < Long.MAX_VALUE;
    }

    /** It has every message that it was given below this position. */
    long end() {
        return end;
    }

    long bytes() {
        return (long) table.size() * LastPositions.KEY_BYTES;
    }

    boolean hasLater(String topic, byte[] key, long position) {
        Last last = table.size() == 0 ? null : table.entry(topic, 0, key).get();
        return last != null && last.position() > position;
    }
}
