package io.weft.kafka.topic;

import static java.util.stream.Collectors.toSet;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.RecentChanges.Configured;
import io.weft.kafka.topic.RecentChanges.Deleted;
import io.weft.kafka.topic.RecentChanges.Event;
import io.weft.kafka.topic.RecentChanges.RecordsDeleted;
import io.weft.kafka.topic.RecentChanges.Repeated;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
 * <p>A held request and a timely one are the same bytes, so a refusal may hit either. A client is refused where the same change is known to have
 * been made meanwhile, and making it again could cost newer records. Java's client repeats a refused call, so it is refused
 * wherever the change could undo another, even by a guess.
 */
public final class Conflicts {
    private final TopicTable table;

    /** One topic's part of a request, with its two tests of that topic's events. */
    private record Part(String topic, Predicate<List<Event>> wasMade, Predicate<Event> mayUndo) {}

    public Conflicts(TopicTable table) {
        this.table = table;
    }

    /** The times are {@link System#nanoTime}. The table must have been refreshed by the second. */
    public boolean exist(Caller caller, ApiMessage request, long fromNs, long toNs) {
        boolean repeats = caller.software() == Software.JAVA;
        if (!repeats && caller.software() != Software.PERHAPS_LIBRDKAFKA && changesSettings(request)) {
            // Clients such as sarama pick any listener for each of these, so the changes in the silence may be their
            // own.
            return false;
        }
        Map<String, List<Event>> events = table.recentChanges().between(fromNs, toNs, repeats);
        if (repeats && (deletesToEnd(request) || !table.recentChanges().hasAllSince(fromNs))) {
            return true;
        }
        // No client gives a call up sooner. What was learned by then ran beside the call, or even before the silence.
        Map<String, List<Event>> later =
                repeats ? table.recentChanges().between(fromNs + Times.CALL_NS, toNs, true) : Map.of();
        return parts(request)
                .filter(part ->
                        caller.principal().mayAll(Right.ADMIN) || TopicTable.maySee(caller.principal(), part.topic))
                .anyMatch(part -> (table.topic(part.topic) != null
                                && part.wasMade.test(events.getOrDefault(part.topic, List.of())))
                        || later.getOrDefault(part.topic, List.of()).stream()
                                .anyMatch(part.mayUndo.or(Deleted.class::isInstance)));
    }

    private static Stream<Part> parts(ApiMessage request) {
        if (request instanceof DeleteTopicsRequestData delete) {
            // A deletion by id takes no newer topic, however late it comes.
            return Stream.concat(
                            delete.topicNames().stream(),
                            delete.topics().stream().flatMap(topic -> Stream.ofNullable(topic.name())))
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
        return new Part(topic.name(), events -> events.stream().anyMatch(maySame), event -> false);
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
                maySame);
    }

    private static boolean changesSettings(ApiMessage request) {
        return request instanceof AlterConfigsRequestData || request instanceof IncrementalAlterConfigsRequestData;
    }

    /** A repeat of such a deletion that found no record leaves no sure trace. */
    private static boolean deletesToEnd(ApiMessage request) {
        return request instanceof DeleteRecordsRequestData delete
                && delete.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .anyMatch(Conflicts::isToEnd);
    }

    private static boolean isToEnd(DeleteRecordsPartition cut) {
        return cut.offset() == DeleteRecordsRequest.HIGH_WATERMARK;
    }
}
