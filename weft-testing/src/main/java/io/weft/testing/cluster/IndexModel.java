package io.weft.testing.cluster;

import io.weft.client.Message;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the topic index should answer, worked out for each lookup by going through a list of every message. */
final class IndexModel {
    private final List<Message> messages = new ArrayList<>();

    /** In the order of their positions, and without headers. */
    void add(Message message) {
        messages.add(message);
    }

    /** It takes the answer's word for how far the log went, and for the numbering. */
    Place place(Topic topic, Lookup lookup, Answer answer) {
        List<Message> counted = messages.stream()
                .filter(message -> message.topic().equals(topic.name()) && isAbout(topic, lookup, message))
                .filter(message -> message.position() >= Math.max(topic.firstCreated(), answer.countedFrom()))
                .filter(message -> message.position() < answer.through())
                .toList();
        long floor = lookup.partition() < 0 ? topic.floor() : topic.floor(lookup.partition());
        long least = lookup.kind() == Lookup.Kind.POSITION ? lookup.value() : Math.max(floor, lookup.from());
        long from = Math.min(answer.through(), Math.max(least, Math.max(answer.start(), topic.firstCreated())));
        boolean isForPosition = lookup.kind() == Lookup.Kind.POSITION || lookup.kind() == Lookup.Kind.START;
        long position = isForPosition ? from : answer.through();
        long bytesLeft = counted.stream().mapToLong(IndexModel::bytes).sum();
        Place below = new Place(0, 0, 0, 0, 0, 0, Long.MIN_VALUE);
        for (Message message : counted) {
            long offset = answer.numbering().offsetAt(message.position(), below.offsetAfterLast());
            long latestMs = Math.max(below.latestMs(), message.timestamp());
            bytesLeft -= bytes(message);
            boolean isFound = switch (lookup.kind()) {
                case START, POSITION, BATCH -> true;
                case OFFSET -> offset >= lookup.value();
                case TIME -> latestMs >= lookup.value();
                case KEPT_BYTES -> bytesLeft < lookup.value();
            };
            if (isFound && message.position() >= from) {
                position = isForPosition ? from : message.position();
                break;
            }
            long bytes = below.bytes() + bytes(message);
            below = new Place(0, 0, below.messages() + 1, bytes, message.position() + 1, offset + 1, latestMs);
        }
        return new Place(
                position,
                answer.numbering().offsetAt(position, below.offsetAfterLast()),
                below.messages(),
                below.bytes(),
                below.lastEnd(),
                below.offsetAfterLast(),
                below.latestMs());
    }

    /** Leaves out what a lookup does not promise, and what stands in for messages that were never counted. */
    static Place promised(Place place, Topic topic, Lookup lookup, Answer answer) {
        boolean isWhole = lookup.partition() == Lookup.WHOLE_TOPIC;
        boolean mayStandIn = place.messages() == 0 && (answer.countedFrom() > 0 || topic.base() > 0);
        return new Place(
                place.position(),
                isWhole ? 0 : place.offset(),
                place.messages(),
                lookup.slots() == null ? place.bytes() : 0,
                mayStandIn ? 0 : place.lastEnd(),
                isWhole || mayStandIn ? 0 : place.offsetAfterLast(),
                lookup.slots() == null ? place.latestMs() : 0);
    }

    /** One of the messages so far, more often a recent one. */
    @Nullable
    Message any(RandomGenerator random) {
        int reach = random.nextBoolean() ? messages.size() : Math.min(messages.size(), 50);
        return reach == 0 ? null : messages.get(messages.size() - 1 - random.nextInt(reach));
    }

    private static boolean isAbout(Topic topic, Lookup lookup, Message message) {
        Slots slots = lookup.slots();
        return slots != null
                ? slots.has(message.slot())
                : lookup.partition() == Lookup.WHOLE_TOPIC
                        || lookup.partition() == topic.partitionOf(message.position(), message.routing());
    }

    /** A timestamp, a key and a value after their lengths, and a count of no headers. */
    private static int bytes(Message message) {
        return Long.BYTES + withLength(message.key()) + 1 + withLength(message.value());
    }

    private static int withLength(byte @Nullable [] field) {
        return field == null ? 1 : field.length + (field.length < 127 ? 1 : field.length < 16_383 ? 2 : 3);
    }
}
