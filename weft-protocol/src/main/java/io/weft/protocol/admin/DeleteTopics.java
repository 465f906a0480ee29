package io.weft.protocol.admin;

import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * How a client of release 0.3 deletes topics that it has found empty. It hides no message, and one that the log keeps brings its topic
 * back. It needs the admin right. That release had a second step, which no answer asks for any more.
 */
@Tag(0xDDEB72CF)
public record DeleteTopics(List<String> topics, int ticket, boolean second)
        implements AdminChange<DeleteTopics.Outcome> {
    /** Which topics are gone, and which need the second step. */
    public record Outcome(List<String> deleted, List<String> marked) {}
}
