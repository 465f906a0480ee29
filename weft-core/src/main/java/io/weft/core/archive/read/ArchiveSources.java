package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.archive.Listing;
import io.weft.core.archive.Manifest;
import io.weft.core.context.Cluster;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.TopicIndexClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the archive's server reads from. All of it belongs to the server's loop. */
record ArchiveSources(
        Loop loop,
        Cluster cluster,
        Manifest manifest,
        TopicFollower topics,
        TopicIndexClient index,
        PageCache pages,
        RowCache rows) {
    private static final int TRIES = 3;

    CompletableFuture<MissingMessages> missing(List<String> names, Listing listing, boolean forKafka) {
        return syncTopics()
                .thenApply(synced -> new MissingMessages(
                        names, listing, synced, forKafka, cluster.view().hasFormat(6)));
    }

    CompletableFuture<TopicFollower> syncTopics() {
        CompletableFuture<TopicFollower> synced = new CompletableFuture<>();
        topics.sync(() -> synced.complete(topics), Steps.failing(synced));
        return synced;
    }

    /** A listed file may be replaced and deleted before it is read. So work that lists files is repeated before its failure counts. */
    static <T> CompletableFuture<T> retrying(Supplier<CompletableFuture<T>> work) {
        CompletableFuture<T> result = work.get();
        for (int tries = 1; tries < TRIES; tries++) {
            result = result.exceptionallyCompose(
                    thrown -> Steps.cause(thrown).isPassing() ? failedFuture(thrown) : work.get());
        }
        return result;
    }
}
