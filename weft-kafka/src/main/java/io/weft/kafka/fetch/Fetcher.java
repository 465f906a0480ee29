package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Bounds;
import io.weft.client.Log;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Fresh;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Answers one connection's fetches, one at a time, on its loop. Each begins by asking for the log's bounds, so it sees all
 * that was acknowledged before it. There are no fetch sessions, which the protocol lets a broker decline.
 */
public final class Fetcher {
    private static final int MAX_FETCH_BYTES = 16 << 20;
    private static final int MAX_WAIT_MS = 30_000;
    /** How long a fetch that has enough goes on filling itself while it is behind the log's end. */
    private static final long FILL_NS = 25_000_000;

    private final Context context;
    /** The partitions whose last answer was only a marker, and where that left them. */
    private Map<TopicPartition, Long> marked = Map.of();

    private @Nullable Walk walk;
    private boolean closed;

    /**
     * What the connections of one loop share.
     *
     * @param unsent the records that have been gathered and not yet written to a socket
     */
    public record Context(
            Loop loop,
            Log log,
            Fresh<Bounds> bounds,
            TopicTable topics,
            BlockCache cache,
            Budget unsent,
            Supplier<SharedSettings> shared) {}

    public Fetcher(Context context) {
        this.context = context;
    }

    /** The response is valid only during the call of {@code encode}. */
    public <T> CompletableFuture<T> fetch(
            Principal principal, FetchRequestData request, Function<ApiMessage, T> encode) {
        if (request.sessionEpoch() > 0) {
            return completedFuture(
                    encode.apply(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code())));
        }
        return context.bounds()
                .get()
                .handle((bounds, thrown) -> new Fetch(principal, request, bounds))
                .thenCompose(fetch -> fetch.gather()
                        .thenApply(done -> fetch.answer(encode))
                        .whenComplete((encoded, thrown) -> fetch.release()));
    }

    public void close() {
        closed = true;
        if (walk != null) {
            walk.step(true);
        }
    }

    private final class Fetch {
        private final FetchRequestData request;
        private final FetchResponseData response = new FetchResponseData();
        private final List<Gathering> partitions = new ArrayList<>();
        private final Gathering.Room room;
        private final long startNs = context.loop().nowNs();
        private final long end;
        private boolean hasErrors;

        Fetch(Principal principal, FetchRequestData request, @Nullable Bounds bounds) {
            this.request = request;
            this.room =
                    new Gathering.Room(Math.max(0, Math.min(MAX_FETCH_BYTES, request.maxBytes())), context.unsent());
            this.end = bounds == null ? -1 : bounds.end();
            for (FetchTopic topic : request.topics()) {
                FetchableTopicResponse ofTopic = new FetchableTopicResponse().setTopic(topic.topic());
                response.responses().add(ofTopic);
                for (FetchPartition wanted : topic.partitions()) {
                    ofTopic.partitions().add(admit(principal, topic.topic(), wanted, bounds));
                }
            }
        }

        private PartitionData admit(Principal principal, String topic, FetchPartition wanted, @Nullable Bounds bounds) {
            PartitionData answer = new PartitionData()
                    .setPartitionIndex(wanted.partition())
                    .setHighWatermark(-1)
                    .setRecords(MemoryRecords.EMPTY);
            Errors error = context.topics().check(principal, Right.READ, topic, wanted.partition());
            if (error == Errors.NONE && bounds == null) {
                error = Errors.NOT_LEADER_OR_FOLLOWER;
            } else if (error == Errors.NONE && bounds != null) {
                answer.setLogStartOffset(bounds.start()).setHighWatermark(end).setLastStableOffset(end);
                if (wanted.fetchOffset() < bounds.start() || wanted.fetchOffset() > end) {
                    error = Errors.OFFSET_OUT_OF_RANGE;
                } else {
                    partitions.add(
                            new Gathering(principal, topic, context.topics().partitions(topic), wanted, answer, room));
                }
            }
            hasErrors |= error != Errors.NONE;
            return answer.setErrorCode(error.code());
        }

        CompletableFuture<Void> gather() {
            Walk started = new Walk(context.loop(), context.cache(), partitions, this::hasEnough, end);
            walk = started;
            // What is in the log already is worth waiting for, however impatient the client is.
            long waitMs = Math.min(MAX_WAIT_MS, Math.max(request.maxWaitMs(), isCaughtUp() ? 0 : 250));
            CompletableFuture<Void> ended = started.start(closed ? 0 : waitMs);
            if (!ended.isDone() && !isCaughtUp()) {
                context.loop().schedule(FILL_NS, () -> started.step(false));
            }
            return ended;
        }

        private boolean hasEnough() {
            if (hasErrors) {
                return true;
            } else if (room.takenBytes >= Math.max(1, request.minBytes())) {
                return isCaughtUp() || context.loop().nowNs() - startNs >= FILL_NS;
            }
            return (request.minBytes() <= 0 || request.maxWaitMs() <= 0) && isCaughtUp();
        }

        private boolean isCaughtUp() {
            return partitions.stream().allMatch(partition -> partition.isDone() || partition.cursor >= end);
        }

        <T> T answer(Function<ApiMessage, T> encode) {
            Map<TopicPartition, Long> nowMarked = new HashMap<>();
            partitions.forEach(partition -> finish(partition, nowMarked));
            marked = nowMarked;
            return encode.apply(response);
        }

        void release() {
            walk = null;
            partitions.forEach(Gathering::release);
            context.unsent().giveBack(room.takenBytes);
        }

        /**
         * A client knows that it is at a partition's end when its offset is the high watermark. The log's end runs away
         * from it while others publish, so an idle partition is told every second time that it ends where the client is.
         */
        private void finish(Gathering partition, Map<TopicPartition, Long> nowMarked) {
            TopicPartition name = partition.name;
            boolean idle = partition.isEmpty() && !partition.isDone() && partition.cursor >= end;
            long watermark = Math.max(end, partition.cursor + (partition.isDone() ? 1 : 0));
            if (idle && marked.getOrDefault(name, -1L) == partition.from) {
                watermark = partition.from;
            } else {
                partition.markCursor();
                if (idle) {
                    nowMarked.put(name, partition.cursor);
                }
            }
            partition
                    .response
                    .setRecords(partition.records())
                    .setHighWatermark(watermark)
                    .setLastStableOffset(watermark);
        }
    }
}
