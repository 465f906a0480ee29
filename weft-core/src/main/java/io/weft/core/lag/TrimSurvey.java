package io.weft.core.lag;

import io.weft.core.context.ShardRequests.ListBatches;
import io.weft.core.context.ShardRequests.ListedBatches;
import io.weft.core.group.Coordinator.ListBuckets;
import io.weft.core.topicindex.TrimNotes.NoteCounts;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.group.GroupMessages.GroupNames;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finds the groups' commits and the producers' last batches that a coming trim will pass, and has the root note their counts.
 * It passes over groups that keep failing, whose loss is then less exact. But a retry without its note could never be answered,
 * and would hold up its producer's partition. So it asks for those batches until it has them all.
 *
 * @param isWanted false once the trim no longer waits
 */
record TrimSurvey(LagSources sources, long from, long to, BooleanSupplier isWanted) {
    CompletableFuture<Void> noteBatches() {
        return inEachShard((shard, done) -> listBatches(shard.firstBucket(), shard.endBucket(), done));
    }

    CompletableFuture<Void> noteCommits() {
        return inEachShard((shard, done) -> list(shard.firstBucket(), shard.endBucket(), () -> done.complete(null)));
    }

    private CompletableFuture<Void> inEachShard(BiConsumer<ShardInfo, CompletableFuture<Void>> work) {
        return CompletableFuture.allOf(sources.cluster().view().shards().stream()
                .map(shard -> {
                    CompletableFuture<Void> done = new CompletableFuture<>();
                    work.accept(shard, done);
                    return done;
                })
                .toArray(CompletableFuture<?>[]::new));
    }

    private void listBatches(int first, int end, CompletableFuture<Void> done) {
        if (first == end || !isWanted.getAsBoolean()) {
            done.complete(null);
            return;
        }
        Consumer<Failure> onFailure = failure ->
                sources.cluster().loop().schedule(LagSources.TIMEOUT_NS / 16, () -> listBatches(first, end, done));
        sources.shards()
                .ask(
                        first,
                        new ListBatches(first, end, from, to),
                        (ListedBatches found) -> new BatchSurvey(
                                        sources,
                                        found.batches(),
                                        to,
                                        () -> listBatches(found.endBucket(), end, done),
                                        onFailure)
                                .start(),
                        onFailure);
    }

    private void list(int first, int end, Runnable then) {
        if (first == end || !isWanted.getAsBoolean()) {
            then.run();
            return;
        }
        sources.shards()
                .ask(
                        first,
                        new ListBuckets(first, end, from, to),
                        (GroupNames found) -> note(found.names(), () -> list(found.endBucket(), end, then)),
                        failure -> then.run());
    }

    private void note(List<String> groups, Runnable then) {
        if (groups.isEmpty() || !isWanted.getAsBoolean()) {
            then.run();
            return;
        }
        List<String> some = groups.subList(0, Math.min(groups.size(), GroupCounter.GROUPS_AT_ONCE));
        Runnable next = () -> note(groups.subList(some.size(), groups.size()), then);
        BacklogCounter counter = new BacklogCounter(sources, to);
        new GroupCounter(
                        sources,
                        counter,
                        some,
                        false,
                        counted -> sources.cluster()
                                .askRoot(new NoteCounts(counter.notes()), done -> next.run(), failure -> next.run()),
                        failure -> next.run())
                .start();
    }
}
