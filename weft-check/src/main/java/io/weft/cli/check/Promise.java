package io.weft.cli.check;

import java.util.Locale;

/** What the checker holds a history to. History files store these by ordinal, so add new ones at the end. */
public enum Promise {
    /** Every acknowledgement and every reader puts the same message at a position. */
    ONE_MESSAGE_PER_POSITION,
    /** A reader gets rising positions, and one with no filter gets all of them. */
    NO_GAPS,
    /** A message is read with the bytes that were sent, and nothing is read that was not sent. */
    BYTES_UNCHANGED,
    /** A publisher's messages are in the log in the order sent. */
    PUBLISHER_ORDER,
    /** A message reported lost is not in the log. */
    LOST_NEVER_APPEARS,
    /** A message has one position, however often it is sent. */
    EXACTLY_ONCE,
    /** Outcomes come in send order, and no acknowledgement follows the end of a publisher. */
    OUTCOME_ORDER,
    /** A batch is in the log whole, at consecutive positions, or not at all. */
    ATOMIC_BATCHES,
    /** What was acknowledged before something else was sent comes first. */
    REAL_TIME_ORDER,
    /** The end of the log includes everything acknowledged before it was asked for, and never moves back. */
    READABLE_AT_ONCE,
    /** Between them, a group's members get every message that the group has passed. */
    GROUPS_SKIP_NOTHING,
    /** A filtered reader gets the messages that it asked for, and no others. */
    EXACT_FILTERS;

    /** The name that reports use. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
