package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.read.ReadChunk;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.HiddenKeys;
import io.weft.core.archive.file.TopicPage;
import io.weft.core.host.Steps;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds in the log the keys of the messages that floors hide beyond where a topic is clean. Its files may have dropped those without
 * flagging what they replace: release 0.5 did so, and so does a topic that is not compacted yet.
 */
final class HiddenScan {
    private static final Logger LOG = LoggerFactory.getLogger(HiddenScan.class);

    private final Job job;
    private final Topic topic;
    private final HiddenKeys keys;
    private final BatchReader batch = new BatchReader();
    private long unseenTo;

    /** @param unseenTo the end of the hidden messages that neither the files nor the log have, or 0 */
    record Found(HiddenKeys keys, long unseenTo) {}

    private HiddenScan(Job job, Topic topic, long bytes) {
        this.job = job;
        this.topic = topic;
        this.keys = new HiddenKeys(bytes);
    }

    /** Stops early if the keys need more than so many bytes. */
    static CompletableFuture<Found> run(Job job, Topic topic, KeptTopic kept, List<FileEntry> files, long bytes) {
        HiddenScan scan = new HiddenScan(job, topic, bytes);
        long from = Math.max(topic.lowestFloor(), kept.cleanTo(topic));
        long to = Math.min(topic.forReaders().highestFloor(), kept.end());
        return job.worker.manifest().bounds(List.of()).thenCompose(log -> {
            long goneTo = Math.min(to, log.logStart());
            List<FileEntry> older = files.stream()
                    .filter(file -> Math.max(from, file.info().from()) < goneTo)
                    .toList();
            return Steps.forEach(job.loop, older, file -> scan.noteDropped(job.open(file), from, goneTo))
                    .thenCompose(noted -> Steps.forEach(job.loop, inLog(log, from, to), scan::read))
                    .thenApply(done -> scan.found());
        });
    }

    /** To drop a hidden message raises the count with which its partition begins in the file. */
    private CompletableFuture<?> noteDropped(ArchiveFile file, long from, long to) {
        return file.footer()
                .thenCompose(footer -> Steps.all(footer.topics().stream()
                        .map(entry -> file.read(entry.page(), TopicPage.class))
                        .toList()))
                .thenAccept(pages -> unseenTo = pages.stream()
                        .flatMap(page -> page.before().stream())
                        .mapToLong(Place::lastEnd)
                        .filter(end -> end > Math.max(from, file.info().from()))
                        .map(end -> Math.min(end, to))
                        .reduce(unseenTo, Math::max));
    }

    private Found found() {
        if (unseenTo > 0) {
            LOG.warn(
                    "Topic {} has dropped hidden messages below position {} that the log no longer has. If another partition has an"
                            + " older message of such a key, that one stays. New readers are told so",
                    topic.name(),
                    unseenTo);
        }
        return new Found(keys, unseenTo);
    }

    /** The parts of a range that the log has. */
    private static List<PositionRange> inLog(Listing log, long from, long to) {
        List<PositionRange> parts = new ArrayList<>();
        long first = Math.max(from, log.logStart());
        for (PositionRange hole : log.holes().stream()
                .sorted(Comparator.comparingLong(PositionRange::first))
                .toList()) {
            if (first < Math.min(to, hole.first())) {
                parts.add(new PositionRange(first, Math.min(to, hole.first())));
            }
            first = Math.max(first, hole.end());
        }
        if (first < to) {
            parts.add(new PositionRange(first, to));
        }
        return parts;
    }

    private CompletableFuture<?> read(PositionRange range) {
        if (keys.isFull()) {
            return completedFuture(true);
        }
        RangeReader reader = new RangeReader(job);
        reader.open(range.first(), range.end(), List.of(topic.name()));
        return Steps.repeat(
                        job.loop,
                        () -> reader.next().thenApply(chunk -> {
                            try {
                                noteHidden(chunk);
                                return chunk.endPosition() < range.end() && !keys.isFull();
                            } finally {
                                chunk.release();
                            }
                        }))
                .thenRun(reader::close);
    }

    private void noteHidden(ReadChunk chunk) {
        for (int number = 0; number < chunk.batches(); number++) {
            batch.wrapChecked(chunk.buffer(number), chunk.index(number), chunk.length(number));
            for (int message = 0; message < batch.messages(); message++) {
                long position = chunk.position(number) + batch.place(message);
                boolean isWanted = position >= chunk.firstPosition()
                        && position < chunk.endPosition()
                        && batch.topic(message).equals(topic.name())
                        && topic.hides(position, batch.partitioning(message));
                byte[] key = isWanted ? batch.body(message).key() : null;
                if (key != null) {
                    keys.note(topic.name(), key, position);
                }
            }
        }
        batch.dropExpanded();
    }
}
