package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.core.Node;
import io.weft.core.history.Lineage;
import io.weft.core.history.Lineage.Ancestor;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.ChunkedRecords;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.ProducedBatches;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.common.Software;
import io.weft.kafka.fetch.BlockCache;
import io.weft.kafka.fetch.EpochEnds;
import io.weft.kafka.fetch.FetchHandler;
import io.weft.kafka.fetch.OffsetFinder;
import io.weft.kafka.group.CommitStamps;
import io.weft.kafka.group.KafkaCoordinator;
import io.weft.kafka.group.Offsets;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.topic.RecordDeletion;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;

/** A listener's side for consumers, without sockets, on a node of the simulator. It ends with that node's process. */
public final class SimFetching {
    private static final long NONE = Long.MAX_VALUE;
    private static final SharedSettings SETTINGS = new SharedSettings(1, 2, NONE, NONE, NONE, NONE, 1 << 20);

    private final SimHost host;
    private final FetchHandler.Context context;
    private final Weft weft;
    private boolean expectsGaps;

    /** A record as a consumer gets it. Its position is -1 unless the consumer has asked for that. */
    public record Seen(long offset, long position, long timestampMs) {}

    /** One partition's part of a fetch's response. */
    public record Fetched(
            TopicPartition partition,
            long from,
            Errors error,
            long earliest,
            long watermark,
            List<Seen> records,
            long next) {}

    public SimFetching(SimCluster cluster, int id) {
        host = Objects.requireNonNull(cluster.machine(id).host());
        Loop loop = host.newLoop("kafka");
        String address = cluster.machine(id).address();
        weft = Internals.inNode(List.of(loop), address);
        TopicTable topics = new TopicTable(loop, weft, id);
        Supplier<LeaderEpochs> epochs = () -> epochs(cluster.node(id));
        MemoryShare share = host.memory().share(MemoryUse.KAFKA_NOTES);
        context = new FetchHandler.Context(
                loop,
                weft.log(),
                new PartitionExtents(loop, weft.log(), topics, epochs),
                topics,
                new BlockCache(
                        List.of(loop),
                        List.of(host.newLoop("kafka-scan")),
                        address,
                        host.memory(),
                        64 << 10,
                        new ProducedBatches(share, 8, () -> 0)),
                new Budget(loop, share, 8),
                host.memory().share(MemoryUse.KAFKA_RECORDS).frameQueue(),
                new Budget(loop, share, 8),
                new Budget(loop, share, 8),
                () -> SETTINGS,
                epochs);
    }

    private static LeaderEpochs epochs(Node node) {
        Lineage lineage = node.lineage();
        return lineage == null
                ? LeaderEpochs.NONE
                : new LeaderEpochs(
                        lineage.number(),
                        lineage.ancestors().stream().collect(Collectors.toMap(Ancestor::number, Ancestor::sharedEnd)),
                        node.holes()::backFrom);
    }

    /** For a log in which a recovery may have left gaps, which are passed with empty batches. */
    public SimFetching expectGaps() {
        expectsGaps = true;
        return this;
    }

    public boolean isAlive() {
        return host.isAlive();
    }

    /** As if slow clients had not read so much of the memory for responses. */
    void leaveUnsent(double part) {
        context.unsent().take((long) (part * context.unsent().freeBytes()));
    }

    int epoch() {
        return context.epochs().get().current();
    }

    /** What OffsetCommit would store now. */
    public CompletableFuture<Offset> stamped(Offset commit) {
        TopicTable topics = context.topics();
        return Futures.on(
                context.loop(),
                () -> topics.refresh().thenApply(fresh -> CommitStamps.stamp(commit, topics.rebased())));
    }

    /** What OffsetFetch gives. */
    public CompletableFuture<Long> committed(String group, TopicPartition partition) {
        Loop loop = context.loop();
        KafkaCoordinator coordinator = new KafkaCoordinator(
                loop,
                weft,
                weft.groups(),
                new Listeners(loop, weft, 0),
                host.historyGate(),
                host.memory().share(MemoryUse.KAFKA_GROUPS));
        Offsets offsets =
                new Offsets(weft.groups(), coordinator, context.topics(), context.extents(), context.epochs());
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition()))));
        return Futures.on(loop, () -> offsets.fetch(Caller.SELF, request))
                .thenApply(
                        response -> response.topics().get(0).partitions().get(0).committedOffset());
    }

    /** Gives the low watermark. */
    public CompletableFuture<Long> deleteRecords(TopicPartition partition, long below) {
        return deleteRecords(partition.topic(), IntStream.of(partition.partition()), below, 0)
                .thenApply(results -> results.get(0).lowWatermark());
    }

    /** One call for some partitions. With no timeout it does not wait for Weft's readers. */
    CompletableFuture<List<DeleteRecordsPartitionResult>> deleteRecords(
            String topic, IntStream partitions, long below, int timeoutMs) {
        DeleteRecordsRequestData request = new DeleteRecordsRequestData()
                .setTimeoutMs(timeoutMs)
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(topic)
                        .setPartitions(partitions
                                .mapToObj(index -> new DeleteRecordsRequestData.DeleteRecordsPartition()
                                        .setPartitionIndex(index)
                                        .setOffset(below))
                                .toList())));
        return Futures.on(
                        context.loop(),
                        () -> new RecordDeletion(context.loop(), context.topics(), context.log())
                                .delete(Caller.SELF, request))
                .thenApply(response -> List.copyOf(response.topics().find(topic).partitions()));
    }

    /** The offset up to which this history shares the records of one that it left at a position. */
    CompletableFuture<Long> offsetAtFork(TopicPartition partition, long position) {
        List<PartitionExtents.Fork> fork = List.of(new PartitionExtents.Fork(partition, position));
        return Futures.on(
                        context.loop(),
                        () -> context.topics()
                                .refresh()
                                .thenCompose(fresh -> context.extents().offsetsAt(Principal.TRUSTED, fork)))
                .thenApply(offsets -> offsets[0]);
    }

    /** A consumer with every right, which asks for positions. */
    public Connection connect() {
        return new Connection(Principal.TRUSTED, "test-weft.position");
    }

    /** One client's connection. */
    public final class Connection {
        /** Sees each partition's part of a response, while its buffers are valid. */
        Consumer<PartitionData> onPartition = answer -> {};

        private final Caller caller;
        private final FetchHandler fetchHandler = new FetchHandler(context);

        Connection(Principal principal, String clientId) {
            caller = new Caller(
                    principal, Software.JAVA, (short) 7, clientId, "", 0, OptionalLong.empty(), () -> true, () -> {});
        }

        public CompletableFuture<List<Fetched>> fetch(
                Map<TopicPartition, Long> offsets, int partitionBytes, int waitMs) {
            return fetch(offsets, partitionBytes, Integer.MAX_VALUE, waitMs);
        }

        CompletableFuture<List<Fetched>> fetch(
                Map<TopicPartition, Long> offsets, int partitionBytes, int maxBytes, int waitMs) {
            List<TopicPartition> partitions = List.copyOf(offsets.keySet());
            List<FetchTopic> topics = partitions.stream()
                    .map(partition -> new FetchTopic()
                            .setTopic(partition.topic())
                            .setPartitions(List.of(new FetchPartition()
                                    .setPartition(partition.partition())
                                    .setFetchOffset(offsets.get(partition))
                                    .setPartitionMaxBytes(partitionBytes))))
                    .toList();
            FetchRequestData request = new FetchRequestData()
                    .setMinBytes(1)
                    .setMaxBytes(maxBytes)
                    .setMaxWaitMs(waitMs)
                    .setTopics(topics);
            return ask(() -> fetchHandler.fetch(
                    caller,
                    request,
                    response -> IntStream.range(0, partitions.size())
                            .mapToObj(i -> show(
                                    partitions.get(i),
                                    topics.get(i).partitions().get(0).fetchOffset(),
                                    ((FetchResponseData) response)
                                            .responses()
                                            .get(i)
                                            .partitions()
                                            .get(0)))
                            .toList()));
        }

        private Fetched show(TopicPartition partition, long from, PartitionData answer) {
            onPartition.accept(answer);
            return decode(partition, from, answer);
        }

        void onSent(int bytes, Duration held) {
            fetchHandler.onSent(bytes, held.toNanos());
        }

        /** Takes a time, or one of the negative numbers of {@link ListOffsetsRequest}. */
        public CompletableFuture<ListOffsetsPartitionResponse> list(TopicPartition partition, long timestamp) {
            return list(List.of(partition), timestamp).thenApply(answers -> answers.get(0));
        }

        CompletableFuture<List<Long>> search(Collection<TopicPartition> partitions, long timestamp) {
            return list(partitions, timestamp)
                    .thenApply(answers -> answers.stream()
                            .map(ListOffsetsPartitionResponse::offset)
                            .toList());
        }

        CompletableFuture<List<ListOffsetsPartitionResponse>> list(
                Collection<TopicPartition> partitions, long timestamp) {
            List<ListOffsetsTopic> topics = partitions.stream()
                    .map(partition -> new ListOffsetsTopic()
                            .setName(partition.topic())
                            .setPartitions(List.of(new ListOffsetsPartition()
                                    .setPartitionIndex(partition.partition())
                                    .setTimestamp(timestamp))))
                    .toList();
            return ask(() -> new OffsetFinder(context, caller).find(new ListOffsetsRequestData().setTopics(topics)))
                    .thenApply(response -> response.topics().stream()
                            .map(topic -> topic.partitions().get(0))
                            .toList());
        }

        CompletableFuture<Long> endOfEpoch(TopicPartition partition, int epoch) {
            OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData();
            request.topics()
                    .add(new OffsetForLeaderTopic()
                            .setTopic(partition.topic())
                            .setPartitions(List.of(new OffsetForLeaderPartition()
                                    .setPartition(partition.partition())
                                    .setLeaderEpoch(epoch))));
            return ask(() -> EpochEnds.find(context, caller.principal(), request))
                    .thenApply(response -> response.topics()
                            .iterator()
                            .next()
                            .partitions()
                            .get(0)
                            .endOffset());
        }

        /** A real connection's first request for a topic waits for the table too. */
        private <T> CompletableFuture<T> ask(Supplier<CompletableFuture<T>> request) {
            return Futures.on(
                    context.loop(),
                    () -> (context.topics().all().isEmpty() ? context.topics().refresh() : completedFuture(null))
                            .thenCompose(known -> request.get()));
        }
    }

    private Fetched decode(TopicPartition partition, long from, PartitionData answer) {
        List<Seen> records = new ArrayList<>();
        long next = from;
        for (RecordBatch batch : recordsOf(answer).batches()) {
            assertThat(batch.countOrNull() > 0
                            || expectsGaps
                            || context.topics()
                                    .topic(partition.topic())
                                    .settings()
                                    .compact())
                    .as("only compaction leaves empty batches")
                    .isTrue();
            next = batch.nextOffset();
        }
        recordsOf(answer).records().forEach(record -> {
            long position = Stream.of(record.headers())
                    .filter(header -> header.key().equals("weft.position"))
                    .mapToLong(header -> Long.parseLong(new String(header.value(), UTF_8)))
                    .findAny()
                    .orElse(-1);
            records.add(new Seen(record.offset(), position, record.timestamp()));
        });
        return new Fetched(
                partition,
                from,
                Errors.forCode(answer.errorCode()),
                answer.logStartOffset(),
                answer.highWatermark(),
                records,
                next);
    }

    static Records recordsOf(FetchResponseData.PartitionData answer) {
        if (answer.records() instanceof ChunkedRecords chunks) {
            ByteBuffer all = ByteBuffer.allocate(chunks.sizeInBytes());
            chunks.full().forEach(chunk -> all.put(chunk.nioBuffer()));
            return MemoryRecords.readableRecords(
                    all.put(chunks.rest().nioBuffer()).flip());
        }
        return FetchResponse.recordsOrFail(answer);
    }
}
