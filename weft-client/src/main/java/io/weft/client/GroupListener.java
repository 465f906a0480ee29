package io.weft.client;

import java.util.Set;

/**
 * Hears when a reader's group gives it keys or takes them away. Keys move in whole slots: see {@link Message#slot}. Each
 * call names only the slots that move, and at least one.
 *
 * <p>It is called on the application's thread, at the start of a poll or in a close, and may commit and seek. If it throws,
 * the slots move all the same, and the poll or the close throws that.
 */
public interface GroupListener {
    /** No message of these slots has been returned yet. They begin at the group's positions, unless this seeks. */
    default void onAssigned(Reader reader, Set<Integer> slots) {}

    /**
     * These slots pass to another member once this returns, or after the session timeout. So finish the work on them here,
     * and commit. A commit that is asked for here takes effect first, even if it is not waited for. A close after an
     * exception calls this too, so commit the {@link Receipt} of the last work that ended.
     */
    default void onRevoked(Reader reader, Set<Integer> slots) {}

    /**
     * These slots have already passed to another member, since this one was silent or slow. Drop the work on them: a
     * commit here fails as {@code FENCED}. By default it calls {@link #onRevoked}.
     */
    default void onLost(Reader reader, Set<Integer> slots) {
        onRevoked(reader, slots);
    }
}
