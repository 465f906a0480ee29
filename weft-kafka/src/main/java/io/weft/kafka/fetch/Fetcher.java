package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Bounds;
import io.weft.client.Log;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.summary.Contents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * that was acknowledged before it, unless it only goes on with a replay that stays behind the known end. There are no fetch sessions, which the protocol lets a broker decline.
 */
public final class Fetcher {
    private static final int MAX_FETCH_BYTES = 16 << 20;
    private static final int MAX_WAIT_MS = 30_000;
    private static final int ASKED_BYTES = 512;
    private static final int REMEMBERED_BYTES = 128;
    private static final int FEW_PARTITIONS = 16;
    /** How long a fetch that has enough goes on filling itself while it is behind the log's end. */
    private static final long FILL_NS = 25_000_000;

    private static final long ROOM_NS = 1_000_000_000;

    /** For how long after they were asked for bounds serve a replay, which is how late it can hear of a trim. */
    private static final long REUSE_NS = 250_000_000;

    /** How long a listener may be behind the others in hearing of a new history. */
    private static final long LAG_NS = 3_000_000_000L;

    private final Context context;

    /** What the last fetch found of each of its partitions. So a quiet one is never read twice, nor passed by a trim. */
    private Map<TopicPartition, Vacant> vacant = Map.of();

    /** Whether the last fetch found records, and left every partition behind the log's end. */
    private boolean replaying;

    private @Nullable Known known;
    private @Nullable Walk walk;
    private boolean closed;
    private boolean takesEmptyBatches;

    /** When the client first named an epoch above {@code aheadOf}. */
    private long aheadSinceNs;

    private int aheadOf = Integer.MIN_VALUE;

    /**
     * What the connections of one loop share.
     *
     * @param unsent the records that have been gathered and not yet written to a socket
     * @param asked the partitions of the requests that are being answered
     * @param remembered those of which connections remember the last answer
     */
    public record Context(
            Loop loop,
            Log log,
            Supplier<CompletableFuture<Bounds>> bounds,
            PartitionSummaries summaries,
            TopicTable topics,
            BlockCache cache,
            Budget unsent,
            Budget asked,
            Budget remembered,
            Supplier<SharedSettings> shared,
            Supplier<LeaderEpochs> epochs) {
        /** Answers a request about so many partitions once there is memory for them. One about a few does not wait. */
        <T> CompletableFuture<T> withMemory(int partitions, Supplier<CompletableFuture<T>> answer) {
            long bytes = (long) partitions * ASKED_BYTES;
            return (partitions <= FEW_PARTITIONS ? completedFuture(null) : asked.room()).thenCompose(room -> {
                asked.take(bytes);
                return completedFuture(null)
                        .thenCompose(now -> answer.get())
                        .whenComplete((done, thrown) -> asked.giveBack(bytes));
            });
        }
    }

    /** A range of positions in which a partition has no record. */
    private record Vacant(long from, long to) {}

    private record Known(Bounds bounds, long askedNs) {}

    public Fetcher(Context context) {
        this.context = context;
    }

    /** The response is valid only during the call of {@code encode}. */
    public <T> CompletableFuture<T> fetch(Caller caller, FetchRequestData request, Function<ApiMessage, T> encode) {
        Principal principal = caller.principal();
        takesEmptyBatches = caller.takesEmptyBatches();
        if (request.sessionEpoch() > 0) {
            return completedFuture(
                    encode.apply(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code())));
        }
        int partitions = request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        return context.withMemory(partitions, () -> fetchNow(principal, request, encode));
    }

    private <T> CompletableFuture<T> fetchNow(
            Principal principal, FetchRequestData request, Function<ApiMessage, T> encode) {
        Known recent = known;
        if (recent == null
                || context.loop().nowNs() - recent.askedNs > REUSE_NS
                || !goesOnReplaying(request, recent.bounds)) {
            return fetchAfresh(principal, request, encode);
        }
        askBounds();
        Fetch fetch = new Fetch(principal, request, recent.bounds);
        // Errors, an empty answer and the news that a partition is at its end all need fresh bounds.
        return fetch.gather()
                .thenApply(done -> fetch.isReplay() ? Optional.of(fetch.answer(encode)) : Optional.<T>empty())
                .whenComplete((encoded, thrown) -> fetch.release())
                .thenCompose(encoded -> encoded.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> fetchAfresh(principal, request, encode)));
    }

    private <T> CompletableFuture<T> fetchAfresh(
            Principal principal, FetchRequestData request, Function<ApiMessage, T> encode) {
        return askBounds()
                .thenCompose(bounds -> context.summaries()
                        .refresh(principal, passedByTrim(principal, request, bounds))
                        .thenApply(done -> bounds))
                .handle((bounds, thrown) -> new Fetch(principal, request, bounds))
                .thenCompose(fetch -> fetch.gather()
                        .thenCompose(done -> fetch.awaitRoom())
                        .thenApply(done -> fetch.answer(encode))
                        .whenComplete((encoded, thrown) -> fetch.release()));
    }

    public void close() {
        closed = true;
        remember(Map.of());
        if (walk != null) {
            walk.step(true);
        }
    }

    /** Without memory for it, the next fetch only has more to look up. */
    private void remember(Map<TopicPartition, Vacant> found) {
        context.remembered().giveBack((long) vacant.size() * REMEMBERED_BYTES);
        boolean fits = found.size() <= FEW_PARTITIONS || context.remembered().freeBytes() > 0;
        vacant = fits && !closed ? found : Map.of();
        context.remembered().take((long) vacant.size() * REMEMBERED_BYTES);
    }

    private CompletableFuture<Bounds> askBounds() {
        long askedNs = context.loop().nowNs();
        return context.bounds().get().thenApply(bounds -> {
            if (known == null || askedNs - known.askedNs >= 0) {
                known = new Known(bounds, askedNs);
            }
            return bounds;
        });
    }

    /** Whether each partition is wanted from just where the last answer ended, and that is within the bounds. */
    private boolean goesOnReplaying(FetchRequestData request, Bounds bounds) {
        return replaying
                && request.topics().stream()
                        .allMatch(topic -> topic.partitions().stream().allMatch(wanted -> {
                            Vacant range = vacant.get(new TopicPartition(topic.topic(), wanted.partition()));
                            return range != null
                                    && range.from == wanted.fetchOffset()
                                    && range.to >= bounds.start()
                                    && range.to < bounds.end();
                        }));
    }

    /** The topics with a partition that may have lost a record which this fetch asks for. */
    private List<String> passedByTrim(Principal principal, FetchRequestData request, Bounds bounds) {
        return request.topics().stream()
                .filter(topic -> topic.partitions().stream()
                        .anyMatch(wanted -> firstToRead(topic.topic(), wanted) < bounds.start()
                                && context.topics().check(principal, Right.READ, topic.topic(), wanted.partition())
                                        == Errors.NONE))
                .map(FetchTopic::topic)
                .toList();
    }

    private long firstToRead(String topic, FetchPartition wanted) {
        Vacant range = vacant.get(new TopicPartition(topic, wanted.partition()));
        long offset = wanted.fetchOffset();
        return range != null && range.from <= offset ? Math.max(offset, range.to) : offset;
    }

    private final class Fetch {
        private final Principal principal;
        private final FetchRequestData request;
        private final FetchResponseData response = new FetchResponseData();
        private final List<Gathering> partitions = new ArrayList<>();
        private final Gathering.Room room;
        private final long startNs = context.loop().nowNs();
        private final LeaderEpochs epochs = context.epochs().get();
        private final long end;
        private boolean hasErrors;

        Fetch(Principal principal, FetchRequestData request, @Nullable Bounds bounds) {
            this.principal = principal;
            this.request = request;
            this.room = new Gathering.Room(
                    Math.max(0, Math.min(MAX_FETCH_BYTES, request.maxBytes())), context.unsent(), epochs.current());
            this.end = bounds == null ? -1 : bounds.end();
            context.cache().dropBelow(bounds == null ? 0 : bounds.start());
            for (FetchTopic topic : request.topics()) {
                FetchableTopicResponse ofTopic = new FetchableTopicResponse().setTopic(topic.topic());
                response.responses().add(ofTopic);
                for (FetchPartition wanted : topic.partitions()) {
                    ofTopic.partitions().add(admit(topic.topic(), wanted, bounds));
                }
            }
        }

        private PartitionData admit(String topic, FetchPartition wanted, @Nullable Bounds bounds) {
            PartitionData answer = new PartitionData()
                    .setPartitionIndex(wanted.partition())
                    .setHighWatermark(-1)
                    .setRecords(MemoryRecords.EMPTY);
            Errors error = context.topics().check(principal, Right.READ, topic, wanted.partition());
            error = error == Errors.NONE ? checkEpoch(wanted.currentLeaderEpoch()) : error;
            if (error == Errors.NONE && bounds == null) {
                error = Errors.NOT_LEADER_OR_FOLLOWER;
            } else if (error == Errors.NONE && bounds != null) {
                error = begin(topic, wanted, answer, bounds);
            }
            hasErrors |= error != Errors.NONE;
            return answer.setErrorCode(error.code());
        }

        /** Clients never take an epoch below one that they have seen, and would ask again for ever without a word. */
        private Errors checkEpoch(int believed) {
            Errors error = epochs.check(believed);
            if (error == Errors.UNKNOWN_LEADER_EPOCH && aheadOf != epochs.current()) {
                aheadOf = epochs.current();
                aheadSinceNs = startNs;
            }
            return error == Errors.UNKNOWN_LEADER_EPOCH && startNs - aheadSinceNs > LAG_NS
                    ? Errors.INCONSISTENT_CLUSTER_ID
                    : error;
        }

        /** An offset past the partition's last record is in range up to the log's end, where earlier releases left groups. */
        private Errors begin(String topic, FetchPartition wanted, PartitionData answer, Bounds bounds) {
            TopicPartition name = new TopicPartition(topic, wanted.partition());
            int count = context.topics().partitions(topic);
            if (wanted.partition() >= count) {
                return Errors.UNKNOWN_TOPIC_OR_PARTITION;
            }
            PartitionBounds own = PartitionBounds.of(principal, name, count, context.summaries());
            long from = firstToRead(topic, wanted);
            answer.setLogStartOffset(own.earliest())
                    .setHighWatermark(own.latest())
                    .setLastStableOffset(own.latest());
            if (!own.tellsLossesFrom(from, bounds.start())) {
                return Errors.NOT_LEADER_OR_FOLLOWER;
            } else if (wanted.fetchOffset() > end || from < own.earliest()) {
                return Errors.OFFSET_OUT_OF_RANGE;
            }
            Gathering partition = new Gathering(principal, topic, count, wanted, answer, room);
            partition.cursor = Math.max(from, Math.max(bounds.start(), own.start()));
            partitions.add(partition);
            return Errors.NONE;
        }

        CompletableFuture<Void> gather() {
            Walk started = new Walk(context, partitions, this::hasEnough, end);
            walk = started;
            partitions.stream()
                    .filter(partition -> end - partition.cursor >= Partition.LEAST_SKIP)
                    .map(partition -> context.summaries().refreshSoon(partition.topic))
                    .distinct()
                    .forEach(refreshed -> refreshed.thenRun(() -> started.step(false)));
            // What is in the log already is worth waiting for, however impatient the client is.
            long waitMs = Math.min(MAX_WAIT_MS, Math.max(request.maxWaitMs(), isCaughtUp() ? 0 : 250));
            CompletableFuture<Void> ended = started.start(closed ? 0 : waitMs);
            if (!ended.isDone() && !isCaughtUp()) {
                context.loop().schedule(FILL_NS, () -> started.step(false));
            }
            return ended;
        }

        /** A fetch that found no memory for its first record is answered empty, when asking again is worth it. */
        CompletableFuture<Void> awaitRoom() {
            CompletableFuture<Void> waited = new CompletableFuture<>();
            Runnable end = () -> waited.complete(null);
            if (!room.starved || room.takenBytes > 0 || context.unsent().hasRoomOrElse(end)) {
                return completedFuture(null);
            }
            context.loop().schedule(ROOM_NS, end);
            return waited;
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

        /** Whether the answer would be as true with any later end of the log. */
        boolean isReplay() {
            return !hasErrors
                    && room.takenBytes > 0
                    && partitions.stream().allMatch(partition -> partition.cursor < end);
        }

        <T> T answer(Function<ApiMessage, T> encode) {
            replaying = isReplay();
            Map<TopicPartition, Vacant> found = new HashMap<>();
            partitions.forEach(partition -> finish(partition, found));
            remember(found);
            return encode.apply(response);
        }

        void release() {
            walk = null;
            partitions.forEach(Gathering::release);
            context.unsent().giveBack(room.takenBytes);
        }

        /** A client knows that it is at a partition's end when its offset is the high watermark. */
        private void finish(Gathering partition, Map<TopicPartition, Vacant> found) {
            if (!context.topics().isResolved(partition.topic)
                    || context.topics().partitions(partition.topic) != partition.partitions) {
                // The topic may have been deleted during the wait, and have come back with other partitions.
                partition.response.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
                return;
            }
            Contents contents = context.summaries().of(partition.name, partition.partitions);
            // No record need lie just below a latest offset: it may be a guess, or a recovery may have given that
            // record up.
            long guessedEnd = Math.max(
                    context.cache().searched.guessedEnd(partition.name),
                    contents.known().end());
            if (takesEmptyBatches
                    && !partition.isDone()
                    && partition.isEmpty()
                    && partition.nextOffset() < guessedEnd
                    && guessedEnd <= partition.cursor) {
                partition.moveTo(guessedEnd);
            }
            long watermark = Math.max(partition.nextOffset(), guessedEnd);
            if (partition.isDone() || partition.cursor < end) {
                watermark = Math.max(partition.cursor + 1, contents.latest());
                context.summaries().refreshSoon(partition.topic);
            }
            found.put(partition.name, new Vacant(partition.nextOffset(), partition.cursor));
            partition
                    .response
                    .setRecords(partition.records())
                    .setHighWatermark(watermark)
                    .setLastStableOffset(watermark);
        }
    }
}
