package io.weft.client;

import static io.weft.protocol.topic.TopicMessages.TOPICS_AT_ONCE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topic.TopicMessages.AskExpired;
import io.weft.protocol.topic.TopicMessages.ChangeTopics;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.topic.TopicMessages.Described;
import io.weft.protocol.topic.TopicMessages.Expired;
import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicMessages.Refused;
import io.weft.protocol.topic.TopicMessages.UseTopics;
import io.weft.protocol.topic.TopicMessages.WithholdTopics;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shows and changes topics. Get it from {@link Admin#topics()}, whose rules for changes hold here too. Describing a topic takes the
 * right to read it or publish to it, and a change the admin right. Settings are written as in a settings file.
 */
public final class TopicAdmin {
    private final Weft weft;
    private final Admin admin;

    TopicAdmin(Weft weft, Admin admin) {
        this.weft = weft;
        this.admin = admin;
    }

    /** Fails as {@code NOT_FOUND} if there is no such topic, or these credentials may not know of it. */
    public CompletableFuture<TopicInfo> describe(String topic) {
        return records(List.of(Topics.check(topic)))
                .thenApply(found -> found.stream()
                        .filter(record -> !record.isDeleted())
                        .map(TopicInfo::of)
                        .findAny()
                        .orElseThrow(() -> new WeftException(Failure.Code.NOT_FOUND, "there is no topic " + topic)));
    }

    /** Creates a topic with the cluster's {@code kafka.partitions}. It fails as {@code INVALID} if the topic exists. */
    public CompletableFuture<Void> create(String topic, Map<String, String> settings) {
        return create(topic, TopicChange.DEFAULT_PARTITIONS, settings);
    }

    public CompletableFuture<Void> create(String topic, int partitions, Map<String, String> settings) {
        return change(new TopicChange.Create(topic, partitions, texts(settings)));
    }

    /** Changes all of these settings, or none. The value {@code default} takes one off the topic. */
    public CompletableFuture<Void> set(String topic, Map<String, String> settings) {
        return change(new TopicChange.Configure(topic, texts(settings), false));
    }

    /** Raises the number of partitions. Messages stay where they are, so a key's later ones may be in another partition. */
    public CompletableFuture<Void> setPartitions(String topic, int partitions) {
        return change(new TopicChange.AddPartitions(topic, partitions));
    }

    /**
     * Deletes a topic, and hides its messages from Kafka's clients and from readers that name it. Readers of the whole log see them
     * until it is trimmed. The topic's next message creates it again.
     */
    public CompletableFuture<Void> delete(String topic) {
        return change(new TopicChange.Delete(topic));
    }

    /**
     * For Weft's own use: makes each change that is not refused, or with {@code checkOnly} none.
     *
     * @hidden
     */
    public CompletableFuture<List<Refused>> change(List<TopicChange> changes, boolean checkOnly) {
        return change(changes, checkOnly, () -> true);
    }

    /**
     * For the Kafka listener: the same, but it stops once its own client may no longer wait.
     *
     * @hidden
     */
    public CompletableFuture<List<Refused>> change(
            List<TopicChange> changes, boolean checkOnly, BooleanSupplier isAwaited) {
        return inPieces(
                changes,
                (first, piece) -> admin.change(new ChangeTopics(piece, checkOnly), isAwaited)
                        .thenApply(outcome -> outcome.refused().stream()
                                .map(one -> new Refused(first + one.change(), one.reason(), one.message()))
                                .toList()));
    }

    /**
     * For Weft's own use: the root's records of some topics, also of deleted ones.
     *
     * @hidden
     */
    public CompletableFuture<List<Topic>> records(List<String> topics) {
        return records(topics, false);
    }

    private CompletableFuture<List<Topic>> records(List<String> topics, boolean whenSettled) {
        return inPieces(
                topics,
                (first, piece) ->
                        weft.ask(new DescribeTopics(piece, false, whenSettled)).thenApply(Described::topics));
    }

    /**
     * For Weft's own use: every message below this position is older than {@code name.expiry}.
     *
     * @hidden
     */
    public CompletableFuture<Long> expiredEnd() {
        return weft.ask(new AskExpired()).thenApply(Expired::end);
    }

    /**
     * For the Kafka listener: creates those of the topics that are missing and fit, as their first messages would.
     *
     * @hidden
     */
    public CompletableFuture<?> use(List<String> topics) {
        return use(topics, "");
    }

    /**
     * For Weft's own use: the same in a user's name, which only a node may give.
     *
     * @hidden
     */
    public CompletableFuture<?> use(List<String> topics, String owner) {
        return tell(topics, piece -> new UseTopics(piece, owner, false));
    }

    /**
     * For the Kafka listener: the same, but for the names that are withheld.
     *
     * @hidden
     */
    public CompletableFuture<?> useUnlessWithheld(List<String> topics, String owner) {
        return tell(topics, piece -> new UseTopics(piece, owner, true));
    }

    /**
     * For the Kafka listener: keeps its clients from creating these topics by using them. It needs the admin right.
     *
     * @hidden
     */
    public CompletableFuture<?> withhold(List<String> topics) {
        return tell(topics, WithholdTopics::new);
    }

    private CompletableFuture<?> tell(List<String> topics, Function<List<String>, Request<Done>> request) {
        return inPieces(topics, (first, piece) -> weft.ask(request.apply(piece)).thenApply(done -> List.of()));
    }

    /**
     * For the Kafka listener: a follower that syncs on this client's first loop. It needs the admin right.
     *
     * @hidden
     */
    public TopicFollower follower() {
        return new TopicFollower(admin::ask);
    }

    private CompletableFuture<Void> change(TopicChange change) {
        Topics.check(change.topic());
        return change(List.of(change), false).thenAccept(refused -> refused.forEach(TopicAdmin::fail));
    }

    private static void fail(Refused refused) {
        throw new WeftException(
                switch (refused.reason()) {
                    case NOT_FOUND -> Failure.Code.NOT_FOUND;
                    case FULL -> Failure.Code.FULL;
                    default -> Failure.Code.INVALID;
                },
                refused.message());
    }

    /** See {@link Admin#deleteEmptyTopics}. A topic that a later message has created anew counts as deleted. */
    CompletableFuture<List<String>> deleteEmpty(List<String> names) {
        return records(names).thenCompose(before -> {
            List<Topic> live =
                    before.stream().filter(topic -> !topic.isDeleted()).toList();
            Set<Life> lives = before.stream().map(Life::new).collect(Collectors.toSet());
            return deletionsAmong(live)
                    .thenCompose(deletions -> change(deletions, false))
                    .thenAccept(refused -> refused.stream()
                            .filter(one -> one.reason() != Reason.NOT_FOUND)
                            .forEach(TopicAdmin::fail))
                    .thenCompose(marked -> records(names, true))
                    .thenApply(after -> after.stream()
                            .filter(topic -> !topic.isDeleted() && lives.contains(new Life(topic)))
                            .map(Topic::name)
                            .collect(Collectors.toSet()))
                    .thenApply(left ->
                            names.stream().filter(name -> !left.contains(name)).toList());
        });
    }

    /** Tells a topic from the others of its name. */
    private record Life(String name, long created, List<Topic.Span> earlierSpans) {
        Life(Topic topic) {
            this(topic.name(), topic.created(), topic.earlierSpans());
        }
    }

    /** The root decides what is empty. This look only spares topics in use from being deleted and brought back. */
    private CompletableFuture<List<TopicChange>> deletionsAmong(List<Topic> topics) {
        List<Question> questions = topics.stream().map(TopicAdmin::bounds).toList();
        return weft.log().placesAsync(AskPlaces.FRESH, questions).thenCombine(keptFrom(topics), (counted, keptFrom) -> {
            List<Answer> answers = counted.orElseThrow(
                    () -> new WeftException(Failure.Code.UNAVAILABLE, AskIndexers.NOT_COUNTED.message()));
            return IntStream.range(0, topics.size())
                    .filter(i -> isEmpty(
                            answers.get(i).places(),
                            keptFrom.getOrDefault(topics.get(i).name(), 0L)))
                    .<TopicChange>mapToObj(i -> new TopicChange.DeleteEmpty(
                            topics.get(i).name(), answers.get(i).through()))
                    .toList();
        });
    }

    /** The counts include what compaction has dropped, so for the topics that have files, the root says where their messages begin. */
    private CompletableFuture<Map<String, Long>> keptFrom(List<Topic> topics) {
        List<String> withFiles = topics.stream()
                .filter(topic -> topic.settings().outlivesLog())
                .map(Topic::name)
                .toList();
        return inPieces(
                        withFiles,
                        (first, piece) -> weft.ask(new DescribeTopics(piece, false, true))
                                .thenApply(found -> IntStream.range(0, found.keptFrom().length)
                                        .mapToObj(i ->
                                                Map.entry(found.topics().get(i).name(), found.keptFrom()[i]))
                                        .toList()))
                .thenApply(all ->
                        all.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min)));
    }

    private static boolean isEmpty(List<Place> bounds, long keptFrom) {
        return IntStream.range(0, bounds.size() / 2).allMatch(part -> {
            Place end = bounds.get(2 * part + 1);
            return bounds.get(2 * part).messages() == end.messages() || end.lastEnd() <= keptFrom;
        });
    }

    private static Question bounds(Topic topic) {
        return new Question(
                topic.name(),
                IntStream.of(Lookup.partsByFloor(topic))
                        .boxed()
                        .flatMap(part -> Stream.of(Lookup.start(part), Lookup.end(part)))
                        .toList());
    }

    static List<SettingText> texts(Map<String, String> settings) {
        return TopicSettings.of(settings).values();
    }

    /** Asks about one piece after another. The function gets the index of a piece's first element, and the piece. */
    private static <T, R> CompletableFuture<List<R>> inPieces(
            List<T> all, BiFunction<Integer, List<T>, CompletableFuture<List<R>>> ask) {
        List<R> answers = new ArrayList<>();
        CompletableFuture<?> last = completedFuture(null);
        for (int from = 0; from < all.size(); from += TOPICS_AT_ONCE) {
            int first = from;
            List<T> piece = List.copyOf(all.subList(first, Math.min(all.size(), first + TOPICS_AT_ONCE)));
            last = last.thenCompose(done -> ask.apply(first, piece)).thenAccept(answers::addAll);
        }
        return last.thenApply(done -> answers);
    }
}
