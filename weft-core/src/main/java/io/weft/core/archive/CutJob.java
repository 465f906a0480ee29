package io.weft.core.archive;

import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.Merge;
import io.weft.core.host.Steps;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Replaces one file for a recovery: with a copy that lacks only the messages beyond its listed end, or if it is lost, with the log's range. */
record CutJob(Job job, JobInput input, JobFiles files) {
    CompletableFuture<JobResult> run() {
        Task task = input.task();
        List<FileEntry> added = new ArrayList<>();
        return job.worker
                .manifest()
                .scan(input.manifest(), task.series(), task.to() - 1, List.of(), 1)
                .thenCompose(next -> {
                    List<FileEntry> removed = next.stream()
                            .filter(file -> file.info().to() == task.to())
                            .toList();
                    return Steps.forEach(
                                    job.loop,
                                    removed,
                                    file -> task.kind() == Task.Kind.CUT
                                            ? rewrite(job.open(file), added)
                                            : refill(added))
                            .thenApply(done -> new JobMessages.Shortened(removed, added));
                });
    }

    private CompletableFuture<Void> refill(List<FileEntry> added) {
        return new CopyJob(job, input, files)
                .run()
                .thenApply(JobMessages.Copied.class::cast)
                .thenAccept(copied -> {
                    if (copied.to() < input.task().to()) {
                        throw new Steps.Stopped(
                                new Failure(Failure.Code.INVALID, "a lost file's range is too large for one job"));
                    }
                    added.addAll(copied.files());
                });
    }

    private CompletableFuture<Merge.Result> rewrite(ArchiveFile file, List<FileEntry> added) {
        return file.footer().thenCompose(footer -> {
            Map<String, Topic> plain = footer.topics().stream()
                    .collect(Collectors.toMap(
                            Footer.TopicEntry::name, topic -> Topic.of(topic.name(), 0, 0, 1, TopicSettings.NONE)));
            return Merge.run(
                    job.loop,
                    List.of(file),
                    Merge.Rules.joining(plain, 0, 0),
                    written -> files.store(input.task().series(), written).thenAccept(added::add));
        });
    }
}
