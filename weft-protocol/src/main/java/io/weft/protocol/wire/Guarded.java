package io.weft.protocol.wire;

import org.jspecify.annotations.Nullable;

/**
 * A request to change something, whose copies do no harm when they arrive late. It names a revision that its sender learned
 * during the same call, and is not carried out if what it would overwrite is newer than that. The answer then gives the present
 * revision, and only a sender that is still waiting asks again with that one. No node does so for it.
 */
public interface Guarded {
    /** The revision of a sender that has yet to learn one. */
    long NO_REVISION = -2;

    long revision();

    /** False if it only asks for a revision. */
    default boolean mayTakeEffect() {
        return revision() != NO_REVISION;
    }

    /** The reply to such a request. */
    interface Answer {
        /** If not, no copy of the request takes effect from now on. */
        boolean made();

        long revision();

        /** A refusal that holds for every copy of the request. */
        default @Nullable Failure refusal() {
            return null;
        }

        /** Whether a request that this answer turns away may have taken effect through another copy. */
        default boolean leavesDoubt(boolean sentAgain) {
            return sentAgain;
        }
    }
}
