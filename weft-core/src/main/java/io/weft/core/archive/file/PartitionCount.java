package io.weft.core.archive.file;

import io.weft.protocol.batch.Body;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;

/** Counts a partition's messages on from a place, as the topic index does. */
public final class PartitionCount {
    private long messages;
    private long bytes;
    private long lastEnd;
    private long offsetAfterLast;
    private long latestMs;

    public PartitionCount(Place from) {
        messages = from.messages();
        bytes = from.bytes();
        lastEnd = from.lastEnd();
        offsetAfterLast = from.offsetAfterLast();
        latestMs = from.latestMs();
    }

    public void add(Rows rows, int row, Body reused) {
        add(
                rows.position(row),
                rows.offset(row),
                rows.ordinal(row),
                rows.bodyBytes(row),
                rows.body(row, reused).timestampMs());
    }

    void add(long position, long offset, long ordinal, int bodyBytes, long timestampMs) {
        messages = ordinal + 1;
        bytes += bodyBytes;
        lastEnd = position + 1;
        offsetAfterLast = offset + 1;
        latestMs = Math.max(latestMs, timestampMs);
    }

    long messages() {
        return messages;
    }

    long offsetAt(long position, Numbering numbering) {
        return numbering.offsetAt(position, offsetAfterLast);
    }

    /** For a position up to which no further message lies. */
    public Place at(long position, Numbering numbering) {
        return new Place(position, offsetAt(position, numbering), messages, bytes, lastEnd, offsetAfterLast, latestMs);
    }
}
