package io.weft.protocol.publish;

/**
 * What a publisher can hear about a batch. Each code comes with the batch's publisher, its sequence and a value.
 *
 * <p>A publisher numbers its messages from 0, and a batch's sequence is the number of its first message. With every
 * batch it sends its <em>confirmed mark</em>: the sequence below which it has every outcome. The shard forgets those.
 *
 * <p>A final answer is given only after a commit. The rest are hints that may be stale, repeated or missing.
 */
public final class Outcomes {
    /** How many batches a publisher may have at or above its confirmed mark. More get {@link #RETRY}. */
    public static final int WINDOW_BATCHES = 4096;

    /** How many outcomes that it has had a publisher may leave unconfirmed, for its name's next one. */
    public static final int MOST_KEPT = 16;

    /** Final. The value is the position of the batch's first message. */
    public static final byte ORDERED = 0;

    /** Final. The publisher gave up on this batch, or stops at a loss and gave up on an earlier one. */
    public static final byte LOST = 1;

    /**
     * Final: the identity has expired or was closed. If one without a name has expired, neither this batch nor a later one has
     * been ordered for as many nanoseconds as the value says. The fate of one that was first sent before that is unknown.
     */
    public static final byte UNKNOWN = 2;

    /** Final, and ends the publisher: its name has been opened again. The batch's fate is unknown to this identity. */
    public static final byte FENCED = 3;

    /** Final, and ends the publisher: the identity is another principal's, or the batch overlaps another one. */
    public static final byte INVALID = 4;

    /** The batch is stored and waits for the one whose sequence is the value. Another answer follows. */
    public static final byte HELD = 5;

    /** As {@link #HELD}, in reply to an ask. Nothing follows: the later answer goes the way that the payload came. */
    public static final byte STILL_HELD = 6;

    /** The shard has no usable copy, so send the payload again. The value is the sequence that it expects next. */
    public static final byte RESEND = 7;

    /** There was no room to keep the batch, or it was held too long. Send it again later. The value is as for RESEND. */
    public static final byte RETRY = 8;

    /** The batch lies below the confirmed mark, so this was a late copy. Ignore it. */
    public static final byte STALE = 9;

    /** Final, for one of the {@link KeyedBatches}: its condition fails. The value is the position of its key's last message. */
    public static final byte CONFLICT = 10;

    /** The key has no message from the value on, and its shard does not know what lies below. This copy goes no further. */
    public static final byte BELOW_FLOOR = 11;

    /** Final, in place of {@link #ORDERED} for a transactor's batch: it is stored, and gets its position if the transaction commits. For a Kafka producer the value is {@link io.weft.protocol.transaction.ProducerMessages.Staged}. */
    public static final byte STAGED = 12;
    /** Final, and ends a transactor's epoch. The value is the ordinal of an {@link io.weft.protocol.transaction.AbortCause}. */
    public static final byte ABORTED = 13;

    private Outcomes() {}
}
