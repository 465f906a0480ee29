package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Log;
import io.weft.kafka.common.Budget;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.FrameQueue;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.time.Times;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one connection's fetches, one at a time, on its loop. There are no fetch sessions, which the protocol lets a broker decline. */
public final class FetchHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FetchHandler.class);
    private static final String STOPPED =
            "A Kafka consumer of {}-{} gets CORRUPT_MESSAGE until it seeks. Either its next record cannot be read,"
                    + " or its offset is below the earliest, {}, and a recovery or a forced trim has left it open whether it has lost any";
    private static final int ASKED_BYTES = 1024;
    private static final int FEW_PARTITIONS = 16;

    /** How long a listener may be behind the others in hearing of a new history. */
    private static final long LAG_NS = 3_000_000_000L;

    private static final int LEAST_QUICK_BYTES = 64 << 10;

    private final Context context;
    private final Bookmarks bookmarks;
    private final ArchivePatience patience;
    private final RecordRoom forLarge;
    private @Nullable Fetch current;

    /** How much its client has shown that it takes within a tick. */
    private int quickBytes = LEAST_QUICK_BYTES;

    private boolean closed;
    private boolean hasWarned;

    /** When the client first named an epoch above {@code aheadOf}. */
    private long aheadSinceNs;

    private int aheadOf = Integer.MIN_VALUE;

    /**
     * What the connections of one loop share.
     *
     * @param unsent the records that have been gathered and not yet written to a socket
     * @param largeRecords see {@link RecordRoom}. All loops share it
     * @param asked the partitions of the requests that are being answered
     * @param remembered those of which connections remember the last answer
     */
    public record Context(
            Loop loop,
            Log log,
            PartitionExtents extents,
            TopicTable topics,
            BlockCache cache,
            Budget unsent,
            FrameQueue largeRecords,
            Budget asked,
            Budget remembered,
            Supplier<SharedSettings> shared,
            Supplier<LeaderEpochs> epochs) {
        /** Answers a request about so many partitions once there is memory for them. One about a few neither waits nor makes others wait. */
        <T> CompletableFuture<T> withMemory(int partitions, Supplier<CompletableFuture<T>> answer) {
            long bytes = (long) partitions * ASKED_BYTES;
            return partitions <= FEW_PARTITIONS ? asked.holdingApart(bytes, answer) : asked.holding(bytes, answer);
        }
    }

    public FetchHandler(Context context) {
        this.context = context;
        this.bookmarks = new Bookmarks(context.remembered());
        this.patience = new ArchivePatience(context.loop());
        this.forLarge = new RecordRoom(context.loop(), context.largeRecords(), context.unsent());
    }

    /** The response is valid only during the call of {@code encode}. */
    public <T> CompletableFuture<T> fetch(Caller caller, FetchRequestData request, Function<ApiMessage, T> encode) {
        if (request.sessionEpoch() > 0) {
            return completedFuture(
                    encode.apply(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code())));
        }
        int partitions = request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        return context.withMemory(partitions, () -> fetchNow(caller, request, partitions > FEW_PARTITIONS, encode));
    }

    /**
     * A response has left, after so long. It holds memory for as long as the client's link needs, so slow clients would leave none to
     * quick ones. While memory is short, responses therefore start small, and double only if they leave quickly.
     */
    public void onSent(int bytes, long heldNs) {
        double perTick = (double) bytes * Pace.TICK_NS / Math.max(1, heldNs);
        double shown = heldNs > Pace.TICK_NS ? perTick : Math.max(quickBytes, Math.min(perTick, 2.0 * bytes));
        quickBytes = (int) Math.max(LEAST_QUICK_BYTES, Math.min(Fetch.MAX_FETCH_BYTES, shown));
    }

    /** The last response is about to be sent. If it has room for a large record, this must be run once it has left. */
    public @Nullable Runnable handOverRoom() {
        return forLarge.handOver();
    }

    /** The last response has been dropped. */
    public void onDropped() {
        forLarge.takeBack();
    }

    public void close() {
        closed = true;
        forLarge.leaveLine();
        bookmarks.replace(Map.of());
        if (current != null) {
            current.cutShort();
        }
    }

    private <T> CompletableFuture<T> fetchNow(
            Caller caller, FetchRequestData request, boolean isWide, Function<ApiMessage, T> encode) {
        LeaderEpochs epochs = context.epochs().get();
        FetchResponseData response = new FetchResponseData();
        forLarge.onFetch();
        Fetch fetch = new Fetch(context, caller, request, epochs.current(), bookmarks, patience, forLarge, quickBytes);
        for (FetchTopic topic : request.topics()) {
            FetchableTopicResponse ofTopic = new FetchableTopicResponse().setTopic(topic.topic());
            response.responses().add(ofTopic);
            for (FetchPartition wanted : topic.partitions()) {
                Errors error =
                        context.topics().check(caller.principal(), Right.READ, topic.topic(), wanted.partition());
                error = error == Errors.NONE ? checkEpoch(epochs, wanted.currentLeaderEpoch()) : error;
                ofTopic.partitions().add(fetch.add(topic.topic(), wanted, error));
            }
        }
        current = fetch;
        if (closed) {
            fetch.cutShort();
        }
        Loop.Timer looks = isWide ? context.loop().every(Times.FAST_TICK_NS, () -> makeWay(fetch)) : () -> {};
        return fetch.run()
                .thenRun(() -> warnOnce(response))
                .thenApply(done -> encode.apply(response))
                .whenComplete((encoded, thrown) -> {
                    looks.cancel();
                    current = null;
                    fetch.release();
                    forLarge.onFetched();
                });
    }

    /** The protocol has no field for the cause, and a client may ask again without a pause. */
    private void warnOnce(FetchResponseData response) {
        for (FetchableTopicResponse topic : response.responses()) {
            for (PartitionData partition : topic.partitions()) {
                if (!hasWarned && partition.errorCode() == Errors.CORRUPT_MESSAGE.code()) {
                    hasWarned = true;
                    LOG.warn(STOPPED, topic.topic(), partition.partitionIndex(), partition.logStartOffset());
                }
            }
        }
    }

    private void makeWay(Fetch fetch) {
        if (context.asked().isAwaited()) {
            fetch.makeWay();
        }
    }

    /** Clients never take an epoch below one that they have seen, and would ask again for ever without a word. */
    private Errors checkEpoch(LeaderEpochs epochs, int believed) {
        Errors error = epochs.check(believed);
        long nowNs = context.loop().nowNs();
        if (error == Errors.UNKNOWN_LEADER_EPOCH && aheadOf != epochs.current()) {
            aheadOf = epochs.current();
            aheadSinceNs = nowNs;
        }
        return error == Errors.UNKNOWN_LEADER_EPOCH && nowNs - aheadSinceNs > LAG_NS
                ? Errors.INCONSISTENT_CLUSTER_ID
                : error;
    }
}
