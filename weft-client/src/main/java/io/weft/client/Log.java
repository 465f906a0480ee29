package io.weft.client;

import io.weft.client.read.ReadBounds;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.index.IndexMessages.Found;
import io.weft.protocol.index.IndexMessages.SeekTime;
import io.weft.protocol.lag.LagMessages.AskTopicCounts;
import io.weft.protocol.lag.LagMessages.NamedCount;
import io.weft.protocol.lag.LagMessages.TopicCounts;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Questions about the log as a whole. Each fails with a {@link WeftException} if the cluster cannot answer. */
public final class Log {

    private final Weft weft;
    final ReadLoop home;

    Log(Weft weft, ReadLoop home) {
        this.weft = weft;
        this.home = home;
    }

    /** The end lies after everything that was acknowledged, to anyone, before this was called. */
    public Bounds bounds() {
        return weft.await(boundsAsync());
    }

    public CompletableFuture<Bounds> boundsAsync() {
        return boundsFor(List.of()).thenApply(bounds -> new Bounds(bounds.start(), bounds.end()));
    }

    /** The same for a reader of some topics. The start is lower than the log's if one of them keeps its messages for longer. */
    public Bounds bounds(Collection<String> topics) {
        ReadBounds bounds = weft.await(boundsFor(Filter.checkTopics(List.copyOf(topics))));
        return new Bounds(bounds.start(), bounds.end());
    }

    CompletableFuture<ReadBounds> boundsFor(List<String> topics) {
        return Weft.start(home.loop(), ReadBounds.find(home, topics)).thenApply(bounds -> {
            weft.lastEnd.accumulateAndGet(bounds.end(), Math::max);
            return bounds;
        });
    }

    /** The first kept position that was ordered at or after a time, by the cluster's clock, or else the end. */
    public long positionAt(Instant time) {
        return weft.await(positionAtAsync(time));
    }

    /** The same for a reader of some topics, which may keep messages below the log's start. */
    public long positionAt(Instant time, Collection<String> topics) {
        return weft.await(positionFor(time, Filter.checkTopics(List.copyOf(topics))));
    }

    public CompletableFuture<Long> positionAtAsync(Instant time) {
        return positionFor(time, List.of());
    }

    /** For a reader that asks for whatever is kept from a time on. It is 0 if that is all that its topics keep. */
    CompletableFuture<Long> startFor(Instant time, List<String> topics) {
        return positionFor(time, topics)
                .thenCompose(
                        position -> keepNothingBelow(position, topics).thenApply(isFirst -> isFirst ? 0 : position));
    }

    /** For the position of a time. One above the log's start is not the earliest time's, so it needs no old file. */
    CompletableFuture<Boolean> keepNothingBelow(long position, List<String> topics) {
        return topics.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : ask(new AskBounds())
                        .thenCompose(bounds -> position > bounds.logStart()
                                ? CompletableFuture.completedFuture(false)
                                : positionFor(Instant.EPOCH, topics).thenApply(first -> first == position));
    }

    CompletableFuture<Long> positionFor(Instant time, List<String> topics) {
        long wallMs = TimeUnit.MILLISECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
        return ask(new SeekTime(wallMs))
                .thenCompose(found -> ask(new AskBounds())
                        .thenCompose(bounds -> bounds.hasArchive() && found.position() <= bounds.start()
                                ? Weft.start(
                                        home.loop(),
                                        home.archive()
                                                .call(
                                                        new ArchiveMessages.SeekArchive(
                                                                topics, wallMs, found.position()),
                                                        topics.hashCode()))
                                : CompletableFuture.completedFuture(found)))
                .thenApply(Found::position);
    }

    /**
     * For the Kafka listener: asks the topic index, as {@link AskPlaces} says. The result is empty until an upgrade's old messages are
     * counted. Every message that was ordered before such a call has its position as its offset.
     *
     * @hidden
     */
    public CompletableFuture<Optional<List<Answer>>> placesAsync(long atLeast, List<Question> questions) {
        return Weft.start(
                home.loop(),
                (onReply, onFailure) ->
                        home.askPlaces(atLeast, questions, answers -> onReply.accept(Optional.of(answers)), failure -> {
                            if (failure.equals(AskIndexers.NOT_COUNTED)) {
                                onReply.accept(Optional.empty());
                            } else {
                                onFailure.accept(failure);
                            }
                        }));
    }

    /** How many messages each topic has had, by name. Rates follow from two calls. */
    public CompletableFuture<Map<String, TopicTotal>> topicCountsAsync() {
        return askLag(new AskTopicCounts()).thenApply(Log::totals);
    }

    /** The numbers of {@link #topicCountsAsync}. It fails as {@code TRIMMED} if the cluster says that one is not exact. */
    public CompletableFuture<Map<String, Long>> topicTotalsAsync() {
        return askLag(new AskTopicCounts()).thenApply(counts -> byName(requireExact(counts), NamedCount::messages));
    }

    private static Map<String, TopicTotal> totals(TopicCounts counts) {
        Set<String> inexact = Set.copyOf(counts.inexact());
        return byName(counts.topics(), topic -> new TopicTotal(topic.messages(), !inexact.contains(topic.name())));
    }

    private static List<NamedCount> requireExact(TopicCounts counts) {
        if (!counts.inexact().isEmpty()) {
            throw new WeftException(
                    Failure.Code.TRIMMED,
                    "the total of '" + counts.inexact().get(0)
                            + "' may lack messages that were trimmed before they were counted: use topicCountsAsync()");
        }
        return counts.topics();
    }

    private static <T> Map<String, T> byName(List<NamedCount> topics, Function<NamedCount, T> value) {
        Map<String, T> byName = new TreeMap<>();
        topics.forEach(topic -> byName.put(topic.name(), value.apply(topic)));
        return byName;
    }

    /** Empty until an upgraded log has been counted. */
    <R> CompletableFuture<Optional<R>> askIfUpgraded(Request<R> request) {
        return askLag(request)
                .thenApply(Optional::of)
                .exceptionallyCompose(thrown ->
                        thrown.getCause() instanceof WeftException refusal && refusal.code() == Failure.Code.INVALID
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(thrown));
    }

    <R> CompletableFuture<R> askLag(Request<R> request) {
        return Weft.start(home.loop(), (onReply, onFailure) -> home.askLag(request, onReply, onFailure));
    }

    private <R> CompletableFuture<R> ask(Request<R> request) {
        return Weft.start(home.loop(), (onReply, onFailure) -> home.askIndex(request, onReply, onFailure));
    }
}
