package io.weft.core.archive.file;

import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Sized;
import java.util.List;

/**
 * A topic's counts in one file, which stand in for the topic index once the brokers have trimmed that range.
 *
 * @param before by partition, the count below the file
 * @param after the same below the file's end
 * @param runs in the order of their blocks, so those of a partition rise
 */
@Sized
public record TopicPage(Numbering numbering, List<Place> before, List<Place> after, List<Run> runs) {
    /** A partition's messages in the footer's block of this number, and its count after them. */
    @Sized
    public record Run(int block, int partition, Place after) {}
}
