package io.weft.core.topicindex;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The counts of one bucket's topics below a position, from the beginning of each. It never changes. It links to the sample before
 * it and to ever older ones, one for each power of two, so any earlier sample is a few steps away.
 *
 * <p>It is stored as a version byte, the links and in version 3 the shortfalls in the wire encoding, and then each topic's id and {@link TopicCounts}.
 *
 * @param earlier the nearest first
 * @param topics by id
 * @param shortfalls only one at the log's start can have them, from format 7 on
 */
record Sample(
        List<Link> earlier,
        SortedMap<Long, TopicCounts> topics,
        @Nullable Shortfalls shortfalls) {
    static final Sample EMPTY = new Sample(List.of(), Collections.emptySortedMap(), null);

    private static final int VERSION_IN_FORMAT_4 = 1;
    private static final int VERSION = 2;
    private static final int VERSION_WITH_SHORTFALLS = 3;
    private static final int LINK_BYTES = 64;

    /**
     * Where a sample is stored.
     *
     * @param number how many samples came before it
     * @param position its own. The sample at the log's start has a later one instead. It is kept until the start passes this
     */
    @Sized
    record Link(long number, long position, RecordRef ref) {}

    record Links(List<Link> links) {}

    /** The links of the sample that follows this one, which is stored at {@code own}. */
    List<Link> linksOfNext(Link own, long start) {
        List<Link> links = new ArrayList<>(List.of(own));
        for (Link link : earlier) {
            int zeros = Long.numberOfTrailingZeros(link.number);
            if (link.position > start && link.number > 0 && own.number >> zeros == link.number >> zeros) {
                links.add(link);
            }
        }
        return links;
    }

    @Nullable
    TopicCounts countsOf(long id, Topic topic) {
        TopicCounts counts = topics.get(id);
        return counts != null && counts.isOf(topic) ? counts : null;
    }

    long memoryBytes() {
        return (earlier.size() + 1L) * LINK_BYTES
                + (shortfalls == null ? 0 : shortfalls.memoryBytes())
                + topics.values().stream().mapToLong(TopicCounts::memoryBytes).sum();
    }

    ByteBuf encode() {
        ByteBuf out = Unpooled.buffer().writeByte(shortfalls == null ? VERSION : VERSION_WITH_SHORTFALLS);
        Wire.write(out, Links.class, new Links(earlier));
        if (shortfalls != null) {
            Wire.write(out, Shortfalls.class, shortfalls);
        }
        topics.forEach((id, counts) -> counts.write(out.writeLong(id)));
        return out;
    }

    static Sample decode(ByteBuf in) {
        int version = in.readByte();
        MalformedException.require(
                version >= VERSION_IN_FORMAT_4 && version <= VERSION_WITH_SHORTFALLS,
                "unknown version of a sample of the topic index");
        List<Link> earlier = Wire.read(in, Links.class).links;
        Shortfalls shortfalls = version == VERSION_WITH_SHORTFALLS ? Wire.read(in, Shortfalls.class) : null;
        SortedMap<Long, TopicCounts> topics = new TreeMap<>();
        while (in.isReadable()) {
            topics.put(in.readLong(), TopicCounts.read(in, version));
        }
        return new Sample(earlier, topics, shortfalls);
    }
}
