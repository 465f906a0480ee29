package io.weft.core.summary;

import static io.weft.client.KafkaGroups.PARTITION_COUNTS;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.ShardRouter;
import io.weft.core.front.PendingChange;
import io.weft.core.summary.TallyMessages.AskRoomForPartitions;
import io.weft.core.summary.TallyMessages.AskUnnoted;
import io.weft.core.summary.TallyMessages.NotePartitions;
import io.weft.core.summary.TallyMessages.PartitionTopics;
import io.weft.core.summary.TallyMessages.RoomForPartitions;
import io.weft.core.view.Upgrade;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.SetPartitions;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes {@link SetPartitions}, on one loop. */
final class PartitionSetter implements PendingChange.Handler<SetPartitions, Done> {
    private static final Failure NO_ROOM = new Failure(
            Failure.Code.FULL,
            "the root has no memory to summarize more partitions: delete topics, or give the voters more");

    private @Nullable ShardRouter router;

    @Override
    public void handle(Cluster cluster, SetPartitions request, PendingChange<Done> change) {
        if (!cluster.view().upgraded()) {
            change.fail(new Failure(Failure.Code.INVALID, Upgrade.UNFINISHED.message()));
            return;
        }
        cluster.askRoot(
                new AskRoomForPartitions(request.topics()),
                room -> {
                    if (room.all() || !cluster.view().hasFormat(3)) {
                        set(cluster, room, List.of(), change);
                    } else {
                        cluster.askRoot(
                                new AskUnnoted(request.topics()),
                                unnoted -> set(cluster, room, unnoted.topics(), change),
                                change::fail);
                    }
                },
                change::fail);
    }

    /** Topics that get no tracks are refused, so that the listener asks again, but their consumers are told of trims all the same. */
    private void set(Cluster cluster, RoomForPartitions room, List<Partitioned> unnoted, PendingChange<Done> change) {
        Consumer<Done> onSet = room.all() ? change::finish : done -> change.fail(NO_ROOM);
        if (room.fitting().isEmpty() && unnoted.isEmpty()) {
            onSet.accept(new Done());
            return;
        }
        readTable(
                cluster,
                table -> {
                    List<Partitioned> tracked = current(room.fitting(), table);
                    change.begin(
                            unnoted.isEmpty()
                                    ? new PartitionTopics(tracked)
                                    : new NotePartitions(tracked, current(unnoted, table)),
                            onSet);
                },
                change::fail);
    }

    private void readTable(Cluster cluster, Consumer<List<Offset>> onRead, Consumer<Failure> onFailure) {
        ShardRouter shards = router = router == null ? new ShardRouter(cluster) : router;
        shards.ask(
                Buckets.ofName(PARTITION_COUNTS),
                new DescribeGroup(PARTITION_COUNTS),
                table -> onRead.accept(table.offsets()),
                failure -> {
                    if (failure.code() == Failure.Code.NOT_FOUND) {
                        onRead.accept(List.of());
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    /** A listener that was paused may still ask for the partitions that a topic had before it was deleted and created again. */
    private static List<Partitioned> current(List<Partitioned> wanted, List<Offset> table) {
        Map<String, Long> counts = table.stream().collect(Collectors.toMap(Offset::name, Offset::offset));
        return wanted.stream()
                .filter(topic -> counts.getOrDefault(topic.topic(), (long) topic.partitions()) == topic.partitions())
                .toList();
    }
}
