package io.weft.core.broker;

import static io.weft.client.KafkaGroups.PARTITION_COUNTS;

import io.weft.client.KafkaGroups;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.ShardRouter;
import io.weft.core.front.PendingChange;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.admin.DeleteTopics.Outcome;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the steps of {@link DeleteTopics}, on the front's loop. Each may be repeated. */
final class TopicDeleter implements PendingChange.Handler<DeleteTopics, Outcome> {
    private static final Failure OVERTAKEN =
            new Failure(Failure.Code.UNAVAILABLE, "Kafka's topics were changed meanwhile: try again");

    private @Nullable ShardRouter router;

    @Override
    public void handle(Cluster cluster, DeleteTopics request, PendingChange<Outcome> change) {
        ShardRouter shards = router = router == null ? new ShardRouter(cluster) : router;
        // The table is read before the root decides the ticket, so a copy that is held up after that writes over
        // nothing newer.
        shards.ask(
                Buckets.ofName(PARTITION_COUNTS),
                new DescribeGroup(PARTITION_COUNTS),
                table -> begin(
                        request,
                        change,
                        topics -> write(
                                shards,
                                request,
                                new LinkedHashSet<>(topics),
                                table,
                                cluster.view().hasFormat(3),
                                change)),
                failure -> {
                    if (failure.code() == Failure.Code.NOT_FOUND) {
                        begin(request, change, topics -> change.finish(new Outcome(topics, List.of())));
                    } else {
                        change.fail(failure);
                    }
                });
    }

    /** The second step has nothing to take off the root's list, and only uses its ticket. */
    private static void begin(DeleteTopics request, PendingChange<Outcome> change, Consumer<List<String>> onUnlisted) {
        change.begin(
                new TopicRegistry.UnlistTopics(request.second() ? List.of() : request.topics()),
                unlisted -> onUnlisted.accept(request.second() ? request.topics() : unlisted.topics()));
    }

    /** A commit under the next fence, with the oldest revision, is made only if nothing has been written since the table was read. */
    private static void write(
            ShardRouter shards,
            DeleteTopics request,
            Set<String> deleted,
            GroupState table,
            boolean leavesTraces,
            PendingChange<Outcome> change) {
        List<Offset> changes = new ArrayList<>();
        Set<Offset> traces = new LinkedHashSet<>();
        List<String> marked = new ArrayList<>();
        for (Offset entry : table.offsets()) {
            String note = KafkaGroups.withDeletionMark(entry.note(), request.ticket());
            if (request.second() && note.equals(entry.note()) && deleted.contains(entry.name())) {
                changes.add(new Offset(entry.name(), -1, ""));
                if (leavesTraces) {
                    traces.add(new Offset(KafkaGroups.deletionTrace(entry.name()), 0, ""));
                }
            } else if (deleted.remove(entry.name()) && !request.second()) {
                changes.add(new Offset(entry.name(), entry.offset(), note));
                marked.add(entry.name());
            }
        }
        changes.addAll(traces);
        Outcome outcome = new Outcome(List.copyOf(deleted), marked);
        if (changes.isEmpty()) {
            change.finish(outcome);
            return;
        }
        shards.ask(
                Buckets.ofName(PARTITION_COUNTS),
                new CommitOffsets(PARTITION_COUNTS, table.fence() + 1, changes, GroupMessages.OLDEST_REVISION),
                attempt -> {
                    if (attempt.made()) {
                        change.finish(outcome);
                    } else {
                        change.fail(OVERTAKEN);
                    }
                },
                failure -> change.fail(failure.code() == Failure.Code.FENCED ? OVERTAKEN : failure));
    }
}
