package io.weft.protocol.admin;

import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Deletes topics in two steps. It deletes no message, and a topic is listed again by its next one. Before each step the sender
 * checks that they are empty. It needs the admin right.
 *
 * <p>The first step takes them off the cluster's list, and marks the entries of those that Kafka's clients have used. Listeners
 * stop using those within {@link #LEASE_NS}, or take the mark off. The second, after that time, removes the marked entries.
 *
 * @param ticket drawn at random for both steps
 */
@Tag(0xDDEB72CF)
public record DeleteTopics(List<String> topics, int ticket, boolean second)
        implements AdminChange<DeleteTopics.Outcome> {
    /** For how long a listener relies on the entries that it has read. */
    public static final long LEASE_NS = 5_000_000_000L;

    /** Which topics are gone, and which need the second step. */
    public record Outcome(List<String> deleted, List<String> marked) {}

    @Override
    public int release() {
        return 2;
    }
}
