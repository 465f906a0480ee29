package io.weft.kafka.topic;

import static java.util.stream.Collectors.toSet;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.RecentChanges.Configured;
import io.weft.kafka.topic.RecentChanges.Deleted;
import io.weft.kafka.topic.RecentChanges.Event;
import io.weft.kafka.topic.RecentChanges.Grown;
import io.weft.kafka.topic.RecentChanges.RecordsDeleted;
import io.weft.kafka.topic.RecentChanges.Repeated;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/**
 * Judges a change that the network may have held, by what was done to its topics meanwhile. Any thread may use it.
 *
 * <p>A held request and a timely one are the same bytes, so a refusal may hit either. A client that repeats a refused call is refused
 * wherever the change could undo another, even by a guess and however short the silence. Any other is refused only where the same change
 * is known to have been made meanwhile, and making it again could cost newer records.
 */
public final class Conflicts {
    private static final short KAFKAJS_DELETE_RECORDS = 1;

    private final TopicTable table;

    /** One topic's part of a request, with its two tests of that topic's events. */
    private record Part(String topic, Predicate<List<Event>> wasMade, Predicate<Event> mayUndo) {}

    public Conflicts(TopicTable table) {
        this.table = table;
    }

    /** The times are {@link System#nanoTime}. The table must have been refreshed by the second. */
    public boolean exist(Caller caller, ApiMessage request, long fromNs, long toNs) {
        RecentChanges recent = table.recentChanges();
        Stream<Part> parts = parts(request)
                .filter(part ->
                        caller.principal().mayAll(Right.ADMIN) || TopicTable.maySee(caller.principal(), part.topic));
        if (repeats(caller, request)) {
            Map<String, List<Event>> events = recent.between(fromNs, toNs, true);
            return mayTakeNewerRecords(request, toNs - fromNs)
                    || parts.anyMatch(part -> !recent.hasAllSince(fromNs)
                            || events.getOrDefault(part.topic, List.of()).stream()
                                    .anyMatch(part.mayUndo.or(Deleted.class::isInstance)));
        } else if (toNs - fromNs <= Times.CALL_NS
                || (caller.software() != Software.PERHAPS_LIBRDKAFKA && changesSettings(request))) {
            // Clients such as sarama pick any listener for a setting, so the changes in the silence may be their own.
            return false;
        }
        Map<String, List<Event>> events = recent.between(fromNs, toNs, false);
        return parts.anyMatch(part ->
                table.topic(part.topic) != null && part.wasMade.test(events.getOrDefault(part.topic, List.of())));
    }

    /**
     * Whether a client sends a request again by itself after a refusal. kafkajs does for a setting too, but older releases of kafka-python
     * look the same, and would not even report the refusal.
     */
    private static boolean repeats(Caller caller, ApiMessage request) {
        return switch (caller.software()) {
            case JAVA -> true;
            case PERHAPS_KAFKAJS ->
                request instanceof DeleteTopicsRequestData
                        || (request instanceof DeleteRecordsRequestData && caller.version() == KAFKAJS_DELETE_RECORDS);
            case SARAMA_OR_PYTHON -> request instanceof DeleteTopicsRequestData;
            case UNNAMED, PERHAPS_LIBRDKAFKA -> false;
        };
    }

    private static Stream<Part> parts(ApiMessage request) {
        if (request instanceof DeleteTopicsRequestData delete) {
            // A deletion by id takes no newer topic, however late it comes.
            return Stream.concat(
                            delete.topicNames().stream(),
                            delete.topics().stream()
                                    .filter(topic -> topic.topicId().equals(Uuid.ZERO_UUID))
                                    .flatMap(topic -> Stream.ofNullable(topic.name())))
                    .map(name -> new Part(name, events -> events.contains(new Deleted()), any -> true));
        } else if (request instanceof DeleteRecordsRequestData delete) {
            return delete.topics().stream().map(Conflicts::ofRecords);
        } else if (request instanceof AlterConfigsRequestData alter) {
            return alter.resources().stream().map(resource -> ofSettings(resource.resourceName(), key -> true));
        } else if (request instanceof IncrementalAlterConfigsRequestData alter) {
            return alter.resources().stream().map(resource -> {
                Set<String> keys =
                        resource.configs().stream().map(config -> config.name()).collect(toSet());
                return ofSettings(resource.resourceName(), keys::contains);
            });
        }
        return Stream.of();
    }

    /** A deletion below a given offset takes no newer record, however late it comes. */
    private static Part ofRecords(DeleteRecordsTopic topic) {
        Predicate<Event> maySame = event -> topic.partitions().stream()
                .filter(Conflicts::isToEnd)
                .anyMatch(cut -> event instanceof Repeated
                        || (event instanceof RecordsDeleted done
                                && cut.partitionIndex() >= 0
                                && done.partitions().get(cut.partitionIndex())));
        boolean isAnyToEnd = topic.partitions().stream().anyMatch(Conflicts::isToEnd);
        return new Part(
                topic.name(),
                events -> events.stream().anyMatch(maySame),
                maySame.or(event -> isAnyToEnd && event instanceof Grown));
    }

    /** It was made if its settings were set, and have changed again or gone with their topic since. */
    private static Part ofSettings(String topic, Predicate<String> sets) {
        Predicate<Event> changes = event -> event instanceof Configured done
                && (done.mayBeSeveral() || done.keys().stream().anyMatch(sets));
        Predicate<Event> maySame = changes.or(Repeated.class::isInstance);
        return new Part(
                topic,
                events -> events.stream().anyMatch(event -> event instanceof Configured done && done.mayBeSeveral())
                        || events.stream()
                                .dropWhile(maySame.negate())
                                .skip(1)
                                .anyMatch(changes.or(Deleted.class::isInstance)),
                maySame.or(Grown.class::isInstance));
    }

    private static boolean changesSettings(ApiMessage request) {
        return request instanceof AlterConfigsRequestData || request instanceof IncrementalAlterConfigsRequestData;
    }

    /** New records leave no event. So a deletion of all is refused after any silence in which its client may have given it up. */
    private static boolean mayTakeNewerRecords(ApiMessage request, long silenceNs) {
        if (!(request instanceof DeleteRecordsRequestData delete)) {
            return false;
        }
        long timeoutNs = delete.timeoutMs() > 0 ? TimeUnit.MILLISECONDS.toNanos(delete.timeoutMs()) : Long.MAX_VALUE;
        return silenceNs > Math.min(Times.CALL_NS, timeoutNs)
                && delete.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .anyMatch(Conflicts::isToEnd);
    }

    private static boolean isToEnd(DeleteRecordsPartition cut) {
        return cut.offset() == DeleteRecordsRequest.HIGH_WATERMARK;
    }
}
