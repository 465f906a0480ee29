package io.weft.client.read;

import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log below the {@linkplain io.weft.protocol.group.PassedFloors#border borders} of some topics, for a reader that names others
 * too. It reads those topics' files alongside, and gives each chunk of the log its {@link Survivors}.
 */
final class SiftedSource implements ChunkSource {
    private final Range range;
    private final Set<String> topics;
    private final Listener listener;
    private final Runnable onEnd;
    private final Side log = new Side();
    private final Side files = new Side();
    private final BatchReader batch = new BatchReader();

    /** The positions of the files' messages from {@link #position} up to {@link #knownTo}. */
    private final ArrayDeque<Long> shown = new ArrayDeque<>();

    private long knownTo;
    private long position;
    private boolean hasFailedInArchive;
    private boolean closed;

    /** The topics' borders lie at its end or beyond. */
    record Range(List<String> topics, long from, long to) {}

    /** One of the two reads. Its source rests while its chunks wait here. */
    private final class Side implements Listener {
        final ArrayDeque<ReadChunk> chunks = new ArrayDeque<>();
        long end;

        @Nullable
        ChunkSource source;

        /** What follows its last chunk, if it has stopped early. */
        @Nullable
        Runnable ending;

        @Override
        public void onChunk(ReadChunk chunk) {
            end = chunk.endPosition();
            chunks.add(chunk);
            deliver();
        }

        @Override
        public void onProgress() {
            listener.onProgress();
        }

        @Override
        public void onFailure(Failure failure) {
            endWith(() -> {
                hasFailedInArchive = source instanceof ArchiveSource;
                listener.onFailure(failure);
            });
        }

        void endWith(Runnable task) {
            ending = task;
            deliver();
        }

        void close() {
            if (source != null) {
                source.close();
            }
            chunks.forEach(ReadChunk::release);
            chunks.clear();
        }
    }

    /** {@code onEnd} runs at the range's end, or earlier if the topics have no files there or the server is of release 0.5. */
    SiftedSource(
            ReadLoop home,
            PlannedSource.Wish wish,
            Wanted wanted,
            Range range,
            LongConsumer onCompacted,
            Listener listener,
            Runnable onEnd) {
        this.range = range;
        this.topics = Set.copyOf(range.topics);
        this.listener = listener;
        this.onEnd = onEnd;
        position = range.from;
        knownTo = range.from;
        log.end = range.from;
        Runnable toBrokers = () -> log.source = new PlannedSource(home, wish, log.end, range.to, () -> false, log);
        log.source = new ArchiveSource(home, wanted, range.from, range.to, wish.bufferBytes(), log, toBrokers)
                .onCompacted(onCompacted);
        Wanted inFiles = wanted.inFilesOf(range.topics, range.to);
        files.source = new ArchiveSource(
                        home, inFiles, range.from, range.to, wish.bufferBytes() / 2, files, () -> files.endWith(onEnd))
                .onCompacted(onCompacted);
    }

    boolean hasFailedInArchive() {
        return hasFailedInArchive;
    }

    /** Why the last request to the archive failed, or empty. */
    String trouble() {
        return awaited().source instanceof ArchiveSource archive ? archive.trouble() : "";
    }

    @Override
    public int stalledTicks() {
        ChunkSource source = awaited().source;
        return source == null ? 0 : source.stalledTicks();
    }

    @Override
    public void close() {
        closed = true;
        log.close();
        files.close();
    }

    private Side awaited() {
        return log.chunks.isEmpty() ? log : files;
    }

    private void deliver() {
        while (!closed
                && !log.chunks.isEmpty()
                && learnUpTo(log.chunks.element().endPosition())) {
            ReadChunk chunk = log.chunks.remove();
            position = chunk.endPosition();
            LongStream.Builder survivors = LongStream.builder();
            while (!shown.isEmpty() && shown.element() < position) {
                survivors.add(shown.remove());
            }
            chunk.siftBy(new Survivors(topics, survivors.build().toArray()));
            listener.onChunk(chunk);
        }
        Runnable ending = position >= range.to ? onEnd : awaited().ending;
        if (!closed && ending != null) {
            close();
            ending.run();
        }
    }

    /** Takes in the files' chunks, and returns whether they reach a position. */
    private boolean learnUpTo(long end) {
        while (knownTo < end && !files.chunks.isEmpty()) {
            ReadChunk chunk = files.chunks.remove();
            for (int each = 0; each < chunk.batches(); each++) {
                batch.wrap(chunk.buffer(each), chunk.index(each), chunk.length(each));
                for (int message = 0; message < batch.messages(); message++) {
                    shown.add(chunk.position(each) + batch.place(message));
                }
            }
            knownTo = chunk.endPosition();
            chunk.release();
        }
        return knownTo >= end;
    }
}
