package io.weft.core.archive;

import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.Merge;
import io.weft.core.host.Steps;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Rewrites the file that a recovery has listed with an earlier end, without the messages beyond that. It drops no other. */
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
                    return Steps.forEach(job.loop, removed, file -> rewrite(job.open(file), added))
                            .thenApply(done -> new JobMessages.Shortened(removed, added));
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
                    new Merge.Rules(plain, Long.MAX_VALUE, 0, 0, 0),
                    written -> files.store(input.task().series(), written).thenAccept(added::add));
        });
    }
}
