package io.weft.core.index;

import io.weft.core.epoch.Epoch;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import java.util.List;

/** Reads the epoch log: it walks from the root's directory down the pages to a block. */
final class Archive {
    private final RecordCache<ArchiveRecord> records;

    Archive(Loop loop, Fetcher fetcher, long cacheBytes, Runnable onProgress) {
        records = new RecordCache<>(loop, fetcher, cacheBytes, ArchiveRecord::decode, record -> {}, onProgress);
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
