package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import java.util.List;

/** Reads the epoch log: it walks from the root's directory down the pages to a block. */
final class Archive {
    /** Half of what the smallest cache holds. */
    private static final int AHEAD_RECORDS = 32;

    /** A quiet log has small blocks, and would take a round trip for each. Full ones are worth theirs. */
    private static final int AHEAD_BYTES = EpochArchiver.BLOCK_BYTES;

    private final RecordCache<ArchiveRecord> records;

    Archive(Loop loop, Fetcher fetcher, long cacheBytes, Runnable onProgress) {
        records = new RecordCache<>(loop, fetcher, cacheBytes, ArchiveRecord::decode, record -> {}, onProgress);
    }

    /** Has the records fetched that come next, from the first epoch that reaches a value. */
    void readAhead(List<Span> spans, Key key, long value) {
        readAhead(spans, key, value, AHEAD_BYTES);
    }

    /** Returns how many bytes are left. */
    private long readAhead(List<Span> spans, Key key, long value, long bytes) {
        long left = bytes;
        for (int i = key.searchSpans(spans, value); i < spans.size() && left >= 0; i++) {
            Span span = spans.get(i);
            if (!span.isGap()) {
                left -= Math.max(span.ref().length(), AHEAD_BYTES / AHEAD_RECORDS);
                ArchiveRecord record = left < 0 ? null : records.get(span.ref());
                if (span.level() > 0) {
                    left = record == null ? -1 : readAhead(record.spans(), key, value, left);
                }
            }
        }
        return left;
    }

    /** Finds the first epoch that reaches a value. One of the spans must reach it. */
    EpochLookup find(List<Span> spans, Key key, long value) {
        Span span = spans.get(key.searchSpans(spans, value));
        if (span.isGap()) {
            return new EpochLookup.Found(List.of(span.gapEpoch()));
        }
        ArchiveRecord record = records.get(span.ref());
        if (record == null) {
            return records.isTrimmed(span.ref()) ? EpochLookup.Missing.TRIMMED : EpochLookup.Missing.NOT_YET;
        }
        if (span.level() > 0) {
            return find(record.spans(), key, value);
        }
        List<Epoch> epochs = record.epochs();
        return new EpochLookup.Found(epochs.subList(key.searchEpochs(epochs, value), epochs.size()));
    }
}
