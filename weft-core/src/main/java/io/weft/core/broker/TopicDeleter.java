package io.weft.core.broker;

import static io.weft.client.KafkaGroups.PARTITION_COUNTS;

import io.weft.client.KafkaGroups;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.FrontRoutes;
import io.weft.core.cluster.ShardRouter;
import io.weft.protocol.admin.DeleteTopics;
import io.weft.protocol.admin.DeleteTopics.Outcome;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the steps of {@link DeleteTopics}, on the front's loop. Each may be repeated. */
final class TopicDeleter implements FrontRoutes.Handler<DeleteTopics, Outcome> {
    private static final Failure OVERTAKEN =
            new Failure(Failure.Code.UNAVAILABLE, "Kafka's topics were changed meanwhile: try again");

    private @Nullable ShardRouter router;

    @Override
    public void handle(Cluster cluster, DeleteTopics request, Reply<Outcome> reply) {
        if (!FrontRoutes.isAdmin(reply)) {
            return;
        }
        ShardRouter shards = router = router == null ? new ShardRouter(cluster) : router;
        if (request.second() && cluster.view().upgraded()) {
            read(shards, request, request.topics(), reply);
        } else {
            cluster.askRoot(
                    new TopicRegistry.UnlistTopics(request.topics()),
                    unlisted -> read(shards, request, unlisted.topics(), reply),
                    reply::fail);
        }
    }

    private static void read(ShardRouter shards, DeleteTopics request, List<String> topics, Reply<Outcome> reply) {
        shards.ask(
                Buckets.ofName(PARTITION_COUNTS),
                new DescribeGroup(PARTITION_COUNTS),
                table -> change(shards, request, new LinkedHashSet<>(topics), table, reply),
                failure -> {
                    if (failure.code() == Failure.Code.NOT_FOUND) {
                        reply.send(new Outcome(topics, List.of()));
                    } else {
                        reply.fail(failure);
                    }
                });
    }

    /** A commit under the next fence, with no revision, is made only if nothing has been written since the table was read. */
    private static void change(
            ShardRouter shards, DeleteTopics request, Set<String> deleted, GroupState table, Reply<Outcome> reply) {
        List<Offset> changes = new ArrayList<>();
        List<String> marked = new ArrayList<>();
        for (Offset entry : table.offsets()) {
            String note = KafkaGroups.withDeletionMark(entry.note(), request.ticket());
            if (request.second() && note.equals(entry.note()) && deleted.contains(entry.name())) {
                changes.add(new Offset(entry.name(), -1, ""));
            } else if (deleted.remove(entry.name()) && !request.second()) {
                changes.add(new Offset(entry.name(), entry.offset(), note));
                marked.add(entry.name());
            }
        }
        Outcome outcome = new Outcome(List.copyOf(deleted), marked);
        if (changes.isEmpty()) {
            reply.send(outcome);
            return;
        }
        shards.ask(
                Buckets.ofName(PARTITION_COUNTS),
                new CommitOffsets(PARTITION_COUNTS, table.fence() + 1, changes, GroupMessages.NO_REVISION),
                attempt -> {
                    if (attempt.made()) {
                        reply.send(outcome);
                    } else {
                        reply.fail(OVERTAKEN);
                    }
                },
                failure -> reply.fail(failure.code() == Failure.Code.FENCED ? OVERTAKEN : failure));
    }
}
