package io.weft.protocol.front;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Sized;
import java.util.List;
import java.util.Locale;

/**
 * How a cluster stands to its standby, or to its primary.
 *
 * @param partner addresses of the other cluster
 * @param switches how often the two have swapped their roles
 * @param behindMs the age of the primary's state that the standby is known to have, or -1 if there is none or that is unknown
 * @param problem why the standby does not get on, or empty
 */
@Sized
public record Pairing(Role role, List<String> partner, long switches, long behindMs, String problem) {
    /** How the leader of a new standby begins to say what it waits for, while it lets no node join. */
    public static final String AWAITS_PRIMARY = "its primary, as a new standby: ";

    /** What a promoted cluster is told by an old primary that has left the pair in its own way. */
    public static final String BOTH_ORDER =
            "the other cluster takes publishes too, since it has been promoted, detached or restored:"
                    + " stop one of the two";

    private static final String REFUSAL = "this cluster only serves readers: ";

    /** The ordinal is stored, and on the wire. */
    public enum Role {
        /** It has no partner. */
        ALONE,
        PRIMARY,
        /** A standby that has yet to load its first cut. */
        STARTING,
        STANDBY,
        /** A standby that has heard that its primary has forgotten it. */
        DETACHED,
        /** It has been promoted, and has yet to reach the old primary with that news. */
        PROMOTED,
        /** A primary that has heard of its standby's promotion. */
        SUPERSEDED;

        public boolean isReadOnly() {
            return this != ALONE && this != PRIMARY && this != PROMOTED;
        }

        public boolean follows() {
            return this == STARTING || this == STANDBY;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a cluster that only serves readers answers to a change. It passes, since a client may move to the primary. */
    public static Failure refusal(List<String> primary) {
        return new Failure(
                Failure.Code.UNAVAILABLE,
                REFUSAL + "publish, commit and change at its primary, " + String.join(",", primary));
    }

    public static boolean isRefusal(Failure failure) {
        return isRefusal(failure.message());
    }

    public static boolean isRefusal(String message) {
        return message.contains(REFUSAL);
    }
}
