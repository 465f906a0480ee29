package io.weft.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.read.ReadChunk;
import io.weft.core.archive.JobMessages.Copied;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.file.FileWriter;
import io.weft.core.epochlog.EpochTimes;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.IndexPlan;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the log once, and writes it into files: of the whole log, or one for each kept topic that has messages in it. A file
 * begins with the topic index's counts at its first position, so ranges need not wait for each other to know their offsets.
 *
 * <p>When its memory is full it stores the largest file. When it has stored far more than a range should hold, it stops short.
 */
final class CopyJob {
    private static final int MOST_FILES = 512;
    private static final long INDEX_TIMEOUT_NS = 20 * Archiver.TICK_NS;
    private static final Failure OVERTAKEN = new Failure(Failure.Code.FENCED, "a trim has overtaken it");
    private static final Failure UNNUMBERED = new Failure(
            Failure.Code.UNAVAILABLE, "the topic index has yet to count the messages from before the upgrade");

    private final Job job;
    private final Task task;
    private final JobFiles files;
    private final RangeReader reader;
    private final long mostBytes;
    private final Map<String, Output> byTopic = new LinkedHashMap<>();
    private final @Nullable Output wholeLog;
    private final Set<Output> open = new LinkedHashSet<>();
    private final List<FileEntry> stored = new ArrayList<>();
    private final BatchReader batch = new BatchReader();
    private EpochTimes times = EpochTimes.NONE;
    private long heldBytes;
    private long storedBytes;
    private int nextBatch;

    /** All below this position is in files or writers. */
    private long reached;

    /** What a file needs to begin a topic. */
    private record Counts(Topic topic, Numbering numbering, List<Place> before, List<Long> slotEnds) {}

    /** One series' open file, which begins at {@code from}. */
    private final class Output {
        final long series;
        final Map<String, Counts> counts = new HashMap<>();
        long from;
        long wallMs;

        @Nullable
        FileWriter writer;

        Output(long series, long from) {
            this.series = series;
            this.from = from;
        }

        long bytes() {
            return writer == null ? 0 : Math.max(writer.bytes(), writer.tableBytes());
        }

        void add(long position, int message, long orderedMs) {
            heldBytes -= bytes();
            if (writer == null) {
                writer = new FileWriter(job.loop.allocator(), from, job.worker.fileBytes());
                wallMs = -1;
                open.add(this);
            }
            if (!writer.has(batch.topic(message))) {
                Counts first = requireNonNull(counts.get(batch.topic(message)));
                writer.addTopic(first.topic, first.numbering, first.before, first.slotEnds);
            }
            if (orderedMs != wallMs) {
                wallMs = orderedMs;
                writer.addTime(position, orderedMs);
            }
            writer.add(position, batch, message);
            heldBytes += bytes();
        }

        CompletableFuture<Boolean> store() {
            heldBytes -= bytes();
            FileWriter.Written file = requireNonNull(writer).finish(reached);
            writer = null;
            batch.dropExpanded();
            from = reached;
            open.remove(this);
            file.after()
                    .forEach((name, after) -> counts.computeIfPresent(
                            name,
                            (key, old) -> new Counts(
                                    old.topic,
                                    old.numbering,
                                    after,
                                    requireNonNull(file.slotEnds().get(name)))));
            storedBytes += file.info().bytes();
            return files.store(series, file).thenApply(stored::add);
        }
    }

    CopyJob(Job job, JobInput input, JobFiles files) {
        this.job = job;
        this.task = input.task();
        this.files = files;
        this.reader = new RangeReader(job);
        this.mostBytes = 2 * RangeCutter.rangeBytes(input.usesObjectStore());
        this.wholeLog = task.kind() == Task.Kind.COPY_LOG || task.kind() == Task.Kind.REFILL
                ? new Output(FileEntry.WHOLE_LOG, task.from())
                : null;
        input.topics()
                .forEach(topic ->
                        byTopic.put(topic.name(), new Output(topic.series(), Math.max(task.from(), topic.end()))));
        this.reached = wholeLog != null
                ? task.from()
                : byTopic.values().stream()
                        .mapToLong(output -> output.from)
                        .min()
                        .orElse(task.to());
    }

    CompletableFuture<JobResult> run() {
        if (isOver()) {
            return completedFuture(new Copied(reached, stored));
        } else if (!IndexPlan.in(job.worker.cluster().view()).hasOffsets()) {
            return failedFuture(new Steps.Stopped(UNNUMBERED));
        }
        return job.syncTopics()
                .thenCompose(synced -> {
                    reader.open(reached, task.to(), List.copyOf(byTopic.keySet()));
                    return Steps.repeat(
                            job.loop,
                            () -> reader.next().thenCompose(this::copy).thenApply(copied -> !isOver()));
                })
                .thenCompose(read -> Steps.forEach(job.loop, List.copyOf(open), Output::store))
                .whenComplete((done, thrown) ->
                        open.forEach(output -> requireNonNull(output.writer).close()))
                .thenApply(done -> new Copied(reached, stored));
    }

    private boolean isOver() {
        return reached >= task.to() || storedBytes >= mostBytes || stored.size() + open.size() >= MOST_FILES;
    }

    private CompletableFuture<Void> copy(ReadChunk chunk) {
        nextBatch = 0;
        return completedFuture(chunk)
                .thenCompose(this::countNewTopics)
                .thenCompose(counted -> Steps.repeat(job.loop, () -> copySome(chunk)))
                .whenComplete((done, thrown) -> chunk.release());
    }

    /** Copies batches until it has to wait for something, and gives whether any are left. */
    private CompletableFuture<Boolean> copySome(ReadChunk chunk) {
        while (!isOver()) {
            if (heldBytes >= job.worker.fileBytes()) {
                return Collections.max(open, Comparator.comparingLong(Output::bytes))
                        .store();
            } else if (nextBatch == chunk.batches()) {
                reach(chunk.endPosition());
                break;
            }
            long first = chunk.position(nextBatch);
            wrap(chunk, nextBatch);
            long last = first + batch.place(batch.messages() - 1);
            if (last >= reached && last >= times.end()) {
                return reader.timesFrom(last).thenApply(later -> {
                    times = later;
                    return true;
                });
            } else if (last >= reached) {
                copyBatch(first, times.wallMsAt(last));
                reach(last + 1);
            }
            nextBatch++;
        }
        return completedFuture(false);
    }

    private void copyBatch(long first, long orderedMs) {
        for (int message = 0; message < batch.messages(); message++) {
            long position = first + batch.place(message);
            Output output = outputOf(batch.topic(message));
            if (output != null && position >= Math.max(reached, output.from) && position < task.to()) {
                output.add(position, message, orderedMs);
            }
        }
    }

    private void reach(long position) {
        reached = Math.max(reached, Math.min(position, task.to()));
    }

    private void wrap(ReadChunk chunk, int number) {
        batch.wrapChecked(chunk.buffer(number), chunk.index(number), chunk.length(number));
    }

    private @Nullable Output outputOf(String topic) {
        return wholeLog != null ? wholeLog : byTopic.get(topic);
    }

    private CompletableFuture<Void> countNewTopics(ReadChunk chunk) {
        Map<String, Output> uncounted = new LinkedHashMap<>();
        for (int number = 0; number < chunk.batches(); number++) {
            wrap(chunk, number);
            for (int topic = 0; topic < batch.topicCount(); topic++) {
                Output output = outputOf(batch.topicName(topic));
                if (output != null && !output.counts.containsKey(batch.topicName(topic))) {
                    uncounted.put(batch.topicName(topic), output);
                }
            }
        }
        if (uncounted.isEmpty()) {
            return completedFuture(null);
        }
        // Only an earlier release can have left messages whose topic has no record.
        List<Topic> topics = uncounted.keySet().stream()
                .map(name -> Objects.requireNonNullElseGet(
                        job.worker.topics().topic(name), () -> Topic.of(name, 0, 0, 1, TopicSettings.NONE)))
                .toList();
        CompletableFuture<List<AskPlaces.Answer>> asked = job.step();
        job.worker
                .index()
                .ask(
                        task.to(),
                        topics.stream().map(this::question).toList(),
                        INDEX_TIMEOUT_NS,
                        asked::complete,
                        Steps.failing(asked));
        return asked.thenAccept(
                answers -> IntStream.range(0, topics.size()).forEach(i -> take(topics.get(i), answers.get(i))));
    }

    private AskPlaces.Question question(Topic topic) {
        return new AskPlaces.Question(
                topic.name(),
                Stream.concat(
                                Stream.of(Lookup.bySlot(countedAt(topic))),
                                IntStream.range(0, topic.mostPartitions())
                                        .mapToObj(partition -> Lookup.atPosition(partition, countedAt(topic))))
                        .toList());
    }

    /** A topic that is met for the first time has no earlier message in the range, and one position for all costs the index least. */
    private long countedAt(Topic topic) {
        return wholeLog != null ? task.from() : requireNonNull(outputOf(topic.name())).from;
    }

    private void take(Topic topic, AskPlaces.Answer answer) {
        if (answer.topicVersion() >= 0
                && answer.places().stream()
                        .anyMatch(place -> place.position() > Math.max(countedAt(topic), topic.firstCreated()))) {
            throw new Steps.Stopped(OVERTAKEN);
        }
        List<Place> places = answer.places();
        requireNonNull(outputOf(topic.name()))
                .counts
                .put(
                        topic.name(),
                        new Counts(
                                topic,
                                answer.numbering(),
                                places.subList(1, places.size()),
                                places.get(0).slotEnds()));
    }
}
