package io.weft.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.JobMessages.Replaced;
import io.weft.core.archive.file.HiddenKeys;
import io.weft.core.archive.file.Merge;
import io.weft.core.host.Steps;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Does the most urgent of three things for one topic's files: drops those that its floors have passed, cleans them from the first on, or joins
 * the small ones at their end. Copies may add later files meanwhile, which it does not see.
 */
final class TidyJob {
    /** Its result names every file that it replaces, and must fit in one command of the root. */
    private static final int MOST_FILES = 2048;

    private final Job job;
    private final JobInput input;
    private final JobFiles files;
    private final KeptTopic kept;
    private final Topic topic;
    private final TidyRules rules;
    private final List<FileEntry> removed = new ArrayList<>();
    private final List<FileEntry> added = new ArrayList<>();
    private KeptTopic.Cleaned cleaned;
    private long smallFrom;
    private long seenFiles;
    private long unseenTo;

    private TidyJob(Job job, JobInput input, JobFiles files, TopicFollower topics) {
        this.job = job;
        this.input = input;
        this.files = files;
        this.kept = input.topics().get(0);
        this.topic = requireNonNull(topics.topic(kept.name()));
        this.rules =
                new TidyRules(topic, kept, input.wallMs(), job.worker.cluster().view());
        this.cleaned = kept.tidied().cleaned();
        this.smallFrom = kept.tidied().smallFrom();
        this.seenFiles = kept.tidied().seenFiles();
        this.unseenTo = cleaned.unseenTo();
    }

    static CompletableFuture<JobResult> run(Job job, JobInput input, JobFiles files) {
        return job.syncTopics().thenCompose(topics -> new TidyJob(job, input, files, topics).run());
    }

    private CompletableFuture<JobResult> run() {

        return list(0).thenCompose(first -> {
            first.stream()
                    .filter(file -> file.info().to() <= topic.lowestFloor())
                    .forEach(removed::add);
            CompletableFuture<?> done = !removed.isEmpty()
                    ? completedFuture(true)
                    : rules.isCleaningDue()
                            ? clean(first)
                            : list(Math.max(smallFrom, rules.lags() ? cleaned.seenEnd() : 0))
                                    .thenCompose(this::join);
            return done.thenApply(any -> result(first));
        });
    }

    private CompletableFuture<List<FileEntry>> list(long from) {
        return job.worker.manifest().scan(input.manifest(), kept.series(), from, List.of(), MOST_FILES);
    }

    private CompletableFuture<?> clean(List<FileEntry> first) {
        boolean compact = topic.settings().compact();
        List<FileEntry> inputs = first.stream().filter(rules::cleans).toList();
        long from = rules.flags() ? kept.cleanTo(topic) : cleaned.cleanTo();
        if (compact
                && first.size() == MOST_FILES
                && from >= endOf(first)
                && FileEntry.bytesOf(first) > MOST_FILES * job.worker.fileBytes() / 4) {
            throw new Steps.Stopped(new Failure(
                    Failure.Code.INVALID,
                    "the topic " + topic.name() + " is too large to compact. Give the archivers more memory"));
        }
        Merge.Rules keeping = new Merge.Rules(
                Map.of(topic.name(), topic),
                from,
                kept.cleanTo(topic),
                rules.flags(),
                rules.tombstonesBelow(),
                job.worker.fileBytes(),
                job.worker.host().memory().share(MemoryUse.COMPACTION_KEYS).limitBytes());
        long begunNs = job.loop.nowNs();
        CompletableFuture<HiddenKeys> hidden = rules.flags() && kept.awaitsCleaning(topic) && !inputs.isEmpty()
                ? HiddenScan.run(job, topic, kept, inputs, keeping.tableBytes() / 2)
                        .thenApply(this::noteUnseen)
                : completedFuture(new HiddenKeys(0));
        return hidden.thenCompose(keys -> merge(inputs, keeping, keys)).thenAccept(result -> {
            long nowMs = input.wallMs() + TimeUnit.NANOSECONDS.toMillis(job.loop.nowNs() - begunNs);
            boolean isThrough = first.size() < MOST_FILES && result.cleanTo() >= endOf(first);
            boolean hasCaughtUp = inputs.size() < MOST_FILES && result.cleanTo() >= endOf(inputs);
            long to = !compact
                    ? from
                    : isThrough ? kept.end() : Math.max(result.cleanTo(), hasCaughtUp ? cleaned.cleanTo() : from);
            boolean isUnfinished = (to > from || rules.lags()) && !isThrough;
            boolean isAging = rules.tombstonesBelow() == 0 && rules.agingTo() > 0;
            cleaned = new KeptTopic.Cleaned(
                    nowMs,
                    kept.end(),
                    isUnfinished ? cleaned.seenBytes() : kept.copiedBytes(),
                    rules.floorsHash(),
                    Math.max(cleaned.cleanTo(), to),
                    Math.max(cleaned.tombstonesFrom(), result.tombstoneEnds().getOrDefault(topic.name(), 0L)),
                    isAging ? cleaned.agingTo() : result.keptTombstones() > 0 ? to : 0,
                    isAging ? cleaned.agingSinceMs() : TidyClock.NOT_YET,
                    rules.flags() ? to : cleaned.flaggedTo(),
                    rules.flags() ? Math.min(to, result.firstKept()) : cleaned.emptyTo(),
                    unseenTo);
            seenFiles = compact && !isUnfinished ? kept.copiedFiles() : seenFiles;
        });
    }

    private HiddenKeys noteUnseen(HiddenScan.Found found) {
        if (job.worker.cluster().view().hasFormat(7)) {
            unseenTo = Math.max(unseenTo, found.unseenTo());
        }
        return found.keys();
    }

    /** A file is joined only with later ones of at least half its size together, so each byte is rewritten a few times at most. */
    private CompletableFuture<?> join(List<FileEntry> last) {
        int first = 0;
        long laterBytes = FileEntry.bytesOf(last);
        for (FileEntry file : last) {
            laterBytes -= file.info().bytes();
            if (isSmall(file) && file.info().bytes() <= 2 * laterBytes) {
                break;
            }
            first++;
        }
        List<FileEntry> staying = last.subList(0, first);
        Merge.Rules joining =
                Merge.Rules.joining(Map.of(topic.name(), topic), kept.cleanTo(topic), job.worker.fileBytes());
        return merge(last.subList(first, last.size()), joining, new HiddenKeys(0))
                .thenRun(() -> {
                    Stream.concat(staying.stream(), added.stream())
                            .filter(file -> !isSmall(file))
                            .forEach(file -> smallFrom = file.info().to());
                    seenFiles = last.size() < MOST_FILES ? kept.copiedFiles() : seenFiles;
                });
    }

    private boolean isSmall(FileEntry file) {
        return file.info().bytes() < job.worker.fileBytes() / 8;
    }

    private CompletableFuture<Merge.Result> merge(List<FileEntry> inputs, Merge.Rules keeping, HiddenKeys hidden) {
        if (inputs.isEmpty()) {
            return completedFuture(new Merge.Result(keeping.cleanTo(), Map.of(), 0, Long.MAX_VALUE));
        }
        removed.addAll(inputs);
        return Merge.run(
                job.loop,
                inputs.stream().map(job::open).toList(),
                keeping,
                hidden,
                file -> files.store(kept.series(), file).thenAccept(added::add));
    }

    private JobResult result(List<FileEntry> first) {
        Set<FileEntry.Key> gone = removed.stream().map(FileEntry::key).collect(Collectors.toSet());
        boolean sawAll = first.size() < MOST_FILES;
        long firstEnd = Stream.concat(first.stream().filter(file -> !gone.contains(file.key())), added.stream())
                .mapToLong(file -> file.info().to())
                .min()
                .orElse(endOf(first) + 1);
        // A recovery may have taken files away.
        long bytes = (sawAll ? FileEntry.bytesOf(first) : kept.bytes())
                - FileEntry.bytesOf(removed)
                + FileEntry.bytesOf(added);
        return new Replaced(
                removed,
                added,
                new KeptTopic.Tidied(firstEnd, smallFrom, seenFiles, kept.copiedBytes() - bytes, cleaned));
    }

    private static long endOf(List<FileEntry> files) {
        return files.isEmpty() ? 0 : files.get(files.size() - 1).info().to();
    }
}
