package io.weft.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.client.KafkaGroups;
import io.weft.client.WeftException;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Software;
import io.weft.kafka.offset.PartitionExtent;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.offset.PartitionExtents.Fork;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.Rebased;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Commits, fetches and deletes a group's offsets, which are the named offsets {@code TOPIC/PARTITION} of a Weft group. */
public final class Offsets {
    private static final int MAX_NOTE_CHARS = 4096;

    /**
     * librdkafka's "ask for the committed offset". If its assignment has changed since it asked, it starts an unstable partition
     * from the offset beside the error, where -1 would mean that there is no commit, and reset it.
     */
    private static final Committed ASK_AGAIN = new Committed(-1000, "");

    private final Groups store;
    private final KafkaCoordinator coordinator;
    private final TopicTable topics;
    private final TopicStamps stamps;
    private final PartitionExtents extents;
    private final Supplier<LeaderEpochs> epochs;

    public Offsets(
            Groups store,
            KafkaCoordinator coordinator,
            TopicTable topics,
            PartitionExtents extents,
            Supplier<LeaderEpochs> epochs) {
        this.extents = extents;
        this.epochs = epochs;
        this.store = store;
        this.coordinator = coordinator;
        this.topics = topics;
        this.stamps = new TopicStamps(topics);
    }

    /** One partition's commit. {@code fork} is where the history in which its offset was reached parts from this one. */
    private record Row(Fork fork, Committed committed, OffsetCommitResponsePartition answer) {
        boolean isAdmitted() {
            return answer.errorCode() == Errors.NONE.code();
        }
    }

    private interface Store extends BiFunction<ClassicGroup, Map<String, Offset>, CompletableFuture<Void>> {}

    public CompletableFuture<OffsetCommitResponseData> commit(Caller caller, OffsetCommitRequestData request) {
        return commit(caller, request, (group, offsets) -> group.commit(caller, request, offsets), true);
    }

    /** Has the group hold offsets, which take effect if the transaction is committed with the ticket. The topics must have been refreshed since the request came. */
    public CompletableFuture<TxnOffsetCommitResponseData> hold(
            Caller caller, TxnOffsetCommitRequestData request, TransactionId transaction, long ticket) {
        OffsetCommitRequestData commit = TransactionalOffsets.asCommit(request);
        return commit(
                        caller,
                        commit,
                        (group, offsets) -> group.hold(caller, commit, transaction, ticket, offsets),
                        false)
                .thenApply(TransactionalOffsets::answer);
    }

    private CompletableFuture<OffsetCommitResponseData> commit(
            Caller caller, OffsetCommitRequestData request, Store store, boolean isPlain) {
        coordinator.checkHistory(
                request.memberId(), isPlain ? Errors.REBALANCE_IN_PROGRESS : Errors.ILLEGAL_GENERATION);
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        List<Row> rows = admit(caller, request, response);
        List<Row> foreign = rows.stream()
                .filter(row -> row.fork.position() != Long.MAX_VALUE)
                .toList();
        return (isPlain ? topics.refresh() : completedFuture(null))
                .thenCompose(fresh -> extents.offsetsAt(
                        caller.principal(), foreign.stream().map(Row::fork).toList()))
                .thenCompose(shared -> {
                    for (int i = 0; i < shared.length; i++) {
                        if (foreign.get(i).committed.offset() > shared[i]) {
                            // It would make the group skip records of this history.
                            foreign.get(i)
                                    .answer
                                    .setErrorCode(
                                            (isPlain ? Errors.OFFSET_OUT_OF_RANGE : Errors.ILLEGAL_GENERATION).code());
                        }
                    }
                    return store(
                            caller,
                            request,
                            rows.stream().filter(Row::isAdmitted).toList(),
                            store);
                })
                .handle((stored, thrown) -> {
                    if (thrown != null) {
                        short error = (isPlain ? commitError(caller, thrown) : KafkaCoordinator.error(thrown)).code();
                        rows.stream().filter(Row::isAdmitted).forEach(row -> row.answer.setErrorCode(error));
                    }
                    return response;
                });
    }

    private List<Row> admit(Caller caller, OffsetCommitRequestData request, OffsetCommitResponseData response) {
        LeaderEpochs known = epochs.get();
        List<Row> rows = new ArrayList<>();
        for (OffsetCommitRequestTopic topic : request.topics()) {
            OffsetCommitResponseTopic ofTopic = new OffsetCommitResponseTopic().setName(topic.name());
            response.topics().add(ofTopic);
            for (OffsetCommitRequestPartition partition : topic.partitions()) {
                int index = partition.partitionIndex();
                String note = Objects.requireNonNullElse(partition.committedMetadata(), "");
                Errors error = note.length() > MAX_NOTE_CHARS
                        ? Errors.OFFSET_METADATA_TOO_LARGE
                        : topics.check(caller.principal(), Right.READ, topic.name(), index);
                OffsetCommitResponsePartition answer = new OffsetCommitResponsePartition().setPartitionIndex(index);
                ofTopic.partitions().add(answer.setErrorCode(error.code()));
                if (error == Errors.NONE) {
                    long sharedEnd = known.sharedEndOfCommit(partition.committedLeaderEpoch(), caller.software());
                    Fork fork = new Fork(new TopicPartition(topic.name(), index), sharedEnd);
                    rows.add(new Row(fork, new Committed(partition.committedOffset(), note), answer));
                }
            }
        }
        return rows;
    }

    private CompletableFuture<Void> store(Caller caller, OffsetCommitRequestData request, List<Row> rows, Store store) {
        Map<String, Offset> offsets = new HashMap<>();
        rows.forEach(row -> offsets.put(
                name(row.fork.partition()),
                CommitStamps.stamp(
                        stamps.stamp(row.fork.partition().topic(), row.committed)
                                .toStored(),
                        topics.rebased())));
        return coordinator.with(
                caller,
                request.groupId(),
                request.generationIdOrMemberEpoch() < 0,
                group -> store.apply(group, offsets));
    }

    /**
     * Always read from the cluster, so any listener gives the same answer. After most errors librdkafka never asks again,
     * and leaves the partitions unread. It does after a group that is loading, and after partitions that are unstable.
     */
    public CompletableFuture<OffsetFetchResponseData> fetch(Caller caller, OffsetFetchRequestData request) {
        // Taken before the read, since a newer epoch would vouch for an offset of the history before it.
        int epoch = epochs.get().current();
        return KafkaCoordinator.read(store, caller, request.groupId())
                .thenCompose(
                        group -> resolved(caller, group.map(GroupInfo::offsets).orElse(Map.of())))
                .handle((offsets, thrown) -> thrown == null
                        ? answer(caller, request, offsets, epoch, Errors.NONE)
                        : answer(caller, request, Map.of(), epoch, fetchError(thrown)))
                .thenCompose(response -> lowerToLatest(caller, response));
    }

    /** Only a few commits need the index to say what they stand for. */
    private CompletableFuture<Map<String, Offset>> resolved(Caller caller, Map<String, Offset> stored) {
        return topics.refresh().thenCompose(fresh -> {
            Rebased rebased = topics.rebased();
            List<Query> queries = stored(caller, stored).stream()
                    .flatMap(topic ->
                            topic.partitionIndexes().stream().map(index -> new TopicPartition(topic.name(), index)))
                    .filter(partition -> CommitStamps.needsExtent(stored.get(name(partition)), rebased)
                            && topics.check(caller.principal(), Right.READ, partition.topic(), partition.partition())
                                    == Errors.NONE)
                    .map(partition -> new Query(partition, null))
                    .toList();
            return extents.find(caller.principal(), queries).thenApply(found -> {
                Map<String, Offset> offsets = new HashMap<>(stored);
                offsets.replaceAll((name, offset) -> CommitStamps.withoutStamp(offset));
                for (int i = 0; i < found.size(); i++) {
                    String name = name(queries.get(i).partition());
                    offsets.put(
                            name,
                            CommitStamps.resolve(Objects.requireNonNull(stored.get(name)), rebased, found.get(i)));
                }
                return offsets;
            });
        });
    }

    static String name(TopicPartition partition) {
        return partition.topic() + "/" + partition.partition();
    }

    /**
     * An earlier release gave the log's end as a latest offset, so a commit can lie in the gap after a partition's last record.
     * Clients would never see the end from there, and tools a negative lag. The latest offset stands for the same records.
     */
    private CompletableFuture<OffsetFetchResponseData> lowerToLatest(Caller caller, OffsetFetchResponseData response) {
        List<Query> queries = new ArrayList<>();
        List<OffsetFetchResponsePartition> commits = new ArrayList<>();
        for (OffsetFetchResponseTopic ofTopic : response.topics()) {
            Topic topic = topics.topic(ofTopic.name());
            for (OffsetFetchResponsePartition commit : ofTopic.partitions()) {
                int index = commit.partitionIndex();
                if (topic != null
                        && topic.base() > 0
                        && commit.committedOffset() > 0
                        && topics.check(caller.principal(), Right.READ, topic.name(), index) == Errors.NONE) {
                    queries.add(Query.ofEnd(new TopicPartition(topic.name(), index)));
                    commits.add(commit);
                }
            }
        }
        return extents.find(caller.principal(), queries).handle((found, thrown) -> {
            for (int i = 0; thrown == null && i < found.size(); i++) {
                PartitionExtent extent = found.get(i);
                long offset = commits.get(i).committedOffset();
                if (extent.latest() != PartitionExtent.UNKNOWN
                        && extent.latest() < offset
                        && offset <= extent.highest()) {
                    commits.get(i).setCommittedOffset(extent.latest());
                }
            }
            return response;
        });
    }

    /** The offsets of a topic to which a member subscribes stay. Those of a deleted topic can go. */
    public CompletableFuture<OffsetDeleteResponseData> delete(Caller caller, OffsetDeleteRequestData request) {
        return coordinator
                .with(caller, request.groupId(), false, group -> delete(caller, request, group))
                .exceptionally(thrown -> {
                    Errors error = KafkaCoordinator.error(thrown);
                    throw (error == Errors.UNKNOWN_MEMBER_ID ? Errors.GROUP_ID_NOT_FOUND : error).exception();
                });
    }

    private CompletableFuture<OffsetDeleteResponseData> delete(
            Caller caller, OffsetDeleteRequestData request, ClassicGroup group) {
        Set<String> subscribed = group.subscribedTopics();
        OffsetDeleteResponseData response = new OffsetDeleteResponseData();
        Map<String, Offset> removals = new HashMap<>();
        for (OffsetDeleteRequestTopic topic : request.topics()) {
            OffsetDeleteResponseTopic ofTopic = new OffsetDeleteResponseTopic().setName(topic.name());
            response.topics().add(ofTopic);
            for (OffsetDeleteRequestPartition partition : topic.partitions()) {
                int index = partition.partitionIndex();
                Errors error = topics.check(caller.principal(), Right.READ, topic.name(), index);
                if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION && group.hasOffset(topic.name() + "/" + index)) {
                    error = Errors.NONE;
                }
                if (error == Errors.NONE && subscribed.contains(topic.name())) {
                    error = Errors.GROUP_SUBSCRIBED_TO_TOPIC;
                } else if (error == Errors.NONE) {
                    removals.put(topic.name() + "/" + index, Committed.NOTHING.toStored());
                }
                ofTopic.partitions()
                        .add(new OffsetDeleteResponsePartition()
                                .setPartitionIndex(index)
                                .setErrorCode(error.code()));
            }
        }
        return group.removeOffsets(caller, removals).thenApply(stored -> response);
    }

    /** librdkafka retries a commit under the id that it had then, and a fence for that would end it. A heartbeat tells of a real one. */
    private static Errors commitError(Caller caller, Throwable thrown) {
        Errors error = KafkaCoordinator.error(thrown);
        return error == Errors.FENCED_INSTANCE_ID && caller.software() == Software.PERHAPS_LIBRDKAFKA
                ? Errors.REBALANCE_IN_PROGRESS
                : error;
    }

    private static Errors fetchError(Throwable thrown) {
        return Futures.cause(thrown) instanceof WeftException
                ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                : KafkaCoordinator.error(thrown);
    }

    /** Each offset has the epoch, so that a consumer which resumes from it is told of a new history even before its first record. */
    private OffsetFetchResponseData answer(
            Caller caller, OffsetFetchRequestData request, Map<String, Offset> offsets, int epoch, Errors error) {
        OffsetFetchResponseData response = new OffsetFetchResponseData().setErrorCode(error.code());
        Set<String> pending = pending(offsets);
        Map<String, Set<Integer>> answered = new HashMap<>();
        for (OffsetFetchRequestTopic topic : request.topics() == null ? stored(caller, offsets) : request.topics()) {
            boolean visible = TopicTable.maySee(caller.principal(), topic.name());
            OffsetFetchResponseTopic ofTopic = new OffsetFetchResponseTopic().setName(topic.name());
            response.topics().add(ofTopic);
            boolean valid = visible && Topics.isValid(topic.name());
            Set<Integer> ofName = answered.computeIfAbsent(topic.name(), name -> new HashSet<>());
            for (int partition : topic.partitionIndexes()) {
                // A note can have a thousand times the bytes that ask for it.
                if (!ofName.add(partition)) {
                    continue;
                }
                String name = topic.name() + "/" + partition;
                boolean unstable = request.requireStable()
                        && (error == Errors.COORDINATOR_LOAD_IN_PROGRESS || (valid && pending.contains(name)));
                Errors ofPartition = unstable ? Errors.UNSTABLE_OFFSET_COMMIT : error;
                Offset offset = valid ? offsets.get(name) : null;
                Committed committed = unstable
                        ? ASK_AGAIN
                        : offset == null ? Committed.NOTHING : stamps.read(topic.name(), Committed.of(offset));
                ofTopic.partitions()
                        .add(new OffsetFetchResponsePartition()
                                .setPartitionIndex(partition)
                                .setCommittedOffset(committed.offset())
                                .setCommittedLeaderEpoch(committed.offset() < 0 ? -1 : epoch)
                                .setMetadata(committed.metadata())
                                .setErrorCode((visible ? ofPartition : Errors.TOPIC_AUTHORIZATION_FAILED).code()));
            }
        }
        return response;
    }

    /** The names of the offsets that are held for open transactions. */
    static Set<String> pending(Map<String, Offset> offsets) {
        Offset held = offsets.get(KafkaGroups.PENDING);
        return held == null ? Set.of() : Set.copyOf(List.of(held.note().split(" ")));
    }

    /** Only the partitions that exist, since Kafka's tools fail on any other. */
    private Collection<OffsetFetchRequestTopic> stored(Caller caller, Map<String, Offset> offsets) {
        Map<String, OffsetFetchRequestTopic> found = new TreeMap<>();
        for (String name : offsets.keySet()) {
            String[] parts = name.split("/", 2);
            if (parts.length == 2
                    && parts[1].matches("\\d{1,9}")
                    && TopicTable.maySee(caller.principal(), parts[0])
                    && Integer.parseInt(parts[1]) < topics.partitions(parts[0])) {
                found.computeIfAbsent(parts[0], topic -> new OffsetFetchRequestTopic().setName(topic))
                        .partitionIndexes()
                        .add(Integer.parseInt(parts[1]));
            }
        }
        return found.values();
    }
}
