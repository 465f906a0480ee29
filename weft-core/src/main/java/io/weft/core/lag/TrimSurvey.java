package io.weft.core.lag;

import io.weft.core.cluster.ShardRequests.ListBatches;
import io.weft.core.cluster.ShardRequests.ListedBatches;
import io.weft.core.group.Coordinator.ListBuckets;
import io.weft.core.topicindex.TrimNotes.NoteCounts;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.group.GroupMessages.GroupNames;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Finds the groups' commits and the producers' last batches that a coming trim will pass, and has the root note their counts.
 * It passes over whatever keeps failing, since a full disk cannot wait. A loss is then less exact, or a retry times out.
 *
 * @param isWanted false once the trim no longer waits
 */
record TrimSurvey(Sources sources, long from, long to, BooleanSupplier isWanted, Runnable onDone) {
    void start() {
        List<ShardInfo> shards = sources.cluster().view().shards();
        int[] open = {2 * shards.size() + 1};
        Runnable onShardDone = () -> {
            if (--open[0] == 0) {
                onDone.run();
            }
        };
        shards.forEach(shard -> list(shard.firstBucket(), shard.endBucket(), onShardDone));
        shards.forEach(shard -> listBatches(shard.firstBucket(), shard.endBucket(), onShardDone));
        onShardDone.run();
    }

    private void listBatches(int first, int end, Runnable then) {
        if (first == end || !isWanted.getAsBoolean()) {
            then.run();
            return;
        }
        sources.shards()
                .ask(
                        first,
                        new ListBatches(first, end, from, to),
                        (ListedBatches found) -> new BatchSurvey(
                                        sources, found.batches(), to, () -> listBatches(found.endBucket(), end, then))
                                .start(),
                        failure -> then.run());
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
