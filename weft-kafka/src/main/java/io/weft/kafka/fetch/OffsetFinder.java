package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.Bounds;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Software;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers ListOffsets. A partition's bounds come from its summary. A time is found by a search for the first record whose
 * own timestamp has reached it, which reads only where the summary and earlier searches leave that possible.
 */
public final class OffsetFinder {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetFinder.class);
    private static final long SEARCH_MS = 5_000;
    private static final int HELD_WALKS = 6;

    private static final int FIRST_WITH_EPOCH = 4;

    private final Fetcher.Context context;
    private final Caller caller;
    private final Principal principal;

    public OffsetFinder(Fetcher.Context context, Caller caller) {
        this.caller = caller;
        this.principal = caller.principal();
        this.context = context;
    }

    public CompletableFuture<ListOffsetsResponseData> find(ListOffsetsRequestData request) {
        List<String> topics = request.topics().stream()
                .map(ListOffsetsTopic::name)
                .filter(topic -> context.topics().check(principal, Right.READ, topic, 0) == Errors.NONE)
                .toList();
        int partitions = request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
        return context.withMemory(
                partitions,
                () -> context.bounds()
                        .get()
                        .thenCompose(bounds -> context.summaries()
                                .refresh(principal, topics)
                                .thenCompose(done -> find(request, bounds))));
    }

    private CompletableFuture<ListOffsetsResponseData> find(ListOffsetsRequestData request, Bounds bounds) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        List<Search> searches = new ArrayList<>();
        LatestOffsets latest = new LatestOffsets(context, principal);
        for (ListOffsetsTopic topic : request.topics()) {
            ListOffsetsTopicResponse ofTopic = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(ofTopic);
            for (ListOffsetsPartition wanted : topic.partitions()) {
                ListOffsetsPartitionResponse answer =
                        new ListOffsetsPartitionResponse().setPartitionIndex(wanted.partitionIndex());
                ofTopic.partitions().add(answer);
                Errors error = context.topics().check(principal, Right.READ, topic.name(), wanted.partitionIndex());
                TopicPartition name = new TopicPartition(topic.name(), wanted.partitionIndex());
                if (error != Errors.NONE) {
                    answer.setErrorCode(error.code());
                } else if (wanted.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                    answer.setOffset(
                            PartitionBounds.of(principal, name, context).earliest());
                } else if (wanted.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
                    latest.answer(name, answer);
                } else if (wanted.timestamp() < 0) {
                    answer.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
                } else {
                    searches.add(new Search(
                            principal, topic.name(), context.topics().partitions(topic.name()), wanted, answer));
                }
            }
        }
        CompletableFuture<Void> searched = searches.isEmpty() ? completedFuture(null) : search(searches, bounds);
        return latest.settle().thenCombine(searched, (settled, done) -> withEpochs(response));
    }

    private ListOffsetsResponseData withEpochs(ListOffsetsResponseData response) {
        int epoch =
                caller.version() >= FIRST_WITH_EPOCH ? context.epochs().get().current() : -1;
        response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(answer -> answer.offset() >= 0)
                .forEach(answer -> answer.setLeaderEpoch(epoch));
        return response;
    }

    private CompletableFuture<Void> search(List<Search> searches, Bounds bounds) {
        long earliestMs =
                searches.stream().mapToLong(search -> search.timeMs).min().orElseThrow();
        return firstThatMayReach(earliestMs).thenCompose(position -> {
            searches.forEach(search -> search.cursor = Math.max(bounds.start(), position));
            return walk(searches, bounds, keepsRefusedOffsets() ? HELD_WALKS : 1);
        });
    }

    /** Each walk leaves its progress for other searches, and takes up theirs. */
    private CompletableFuture<Void> walk(List<Search> searches, Bounds bounds, int walksLeft) {
        Searched searched = context.cache().searched;
        searches.forEach(search -> search.cursor = Math.max(search.cursor, searched.from(search.key, search.timeMs)));
        BooleanSupplier ended = () -> searches.stream().allMatch(search -> search.hasEnded(bounds));
        return new Walk(context, searches, ended, bounds.end()).start(SEARCH_MS).thenCompose(walked -> {
            searches.forEach(search -> searched.reached(search.key, search.timeMs, search.cursor));
            List<Search> unfinished =
                    searches.stream().filter(search -> !search.hasEnded(bounds)).toList();
            if (!unfinished.isEmpty() && walksLeft > 1) {
                return walk(unfinished, bounds, walksLeft - 1);
            }
            putOff(unfinished, bounds);
            return completedFuture(null);
        });
    }

    /**
     * librdkafka asks again after a refusal, and then reports success with the refusal's offset of -1, which stands for the end.
     * So it is kept waiting, and then loses its connection. That is right for any other client too.
     */
    private boolean keepsRefusedOffsets() {
        return caller.software() == Software.PERHAPS_LIBRDKAFKA;
    }

    private CompletableFuture<Long> firstThatMayReach(long timeMs) {
        long leadNs = context.shared().get().timestampLeadNs();
        return leadNs == Long.MAX_VALUE
                ? completedFuture(0L)
                : context.log().positionAtAsync(Instant.ofEpochMilli(timeMs).minusNanos(leadNs));
    }

    /** The error has no room for a reason, so that goes to the node's log. */
    private void putOff(List<Search> unfinished, Bounds bounds) {
        unfinished.forEach(search -> search.answer.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()));
        if (!unfinished.isEmpty()) {
            LOG.warn(
                    "A Kafka search by time in {} has reached position {} of {}, and goes on when the client asks again."
                            + " kafka.timestamp.lead shortens such searches",
                    unfinished.get(0).name,
                    unfinished.get(0).cursor,
                    bounds.end());
            if (keepsRefusedOffsets()) {
                caller.hangUp().run();
            }
        }
    }

    private static final class Search extends Partition {
        final Searched.Key key;
        final long timeMs;
        final ListOffsetsPartitionResponse answer;

        Search(
                Principal principal,
                String topic,
                int partitions,
                ListOffsetsPartition wanted,
                ListOffsetsPartitionResponse answer) {
            super(principal, topic, wanted.partitionIndex(), partitions, 0);
            this.key = new Searched.Key(name, partitions, isWholeLog() ? principal.readScope() : 0);
            this.timeMs = wanted.timestamp();
            this.answer = answer;
        }

        boolean hasEnded(Bounds bounds) {
            return isDone() || cursor >= bounds.end();
        }

        @Override
        long timeMs() {
            return timeMs;
        }

        @Override
        boolean take(Block block, int row) {
            if (block.timestamp(row) >= timeMs) {
                answer.setOffset(block.position(row)).setTimestamp(block.timestamp(row));
            }
            return block.timestamp(row) < timeMs;
        }
    }
}
