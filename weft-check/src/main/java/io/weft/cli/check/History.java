package io.weft.cli.check;

/**
 * What clients sent and got back. A {@link Checker} judges these events and a {@link HistoryWriter} stores them.
 *
 * <p>A message is named by its publisher and its sequence number, which the recorder puts in the payload. These are the
 * recorder's own numbers, not the cluster's. A publisher counts its messages from 0, the lost ones too.
 *
 * <p>The events of one publisher, and of one reader, must come in the order in which they happened. No other order
 * matters.
 */
public interface History {
    /** The publisher of a message that is no part of the recorded workload. */
    long FOREIGN = -1;

    /** In place of a digest, when the recorder checks bytes itself and reports {@link #damaged}. */
    long NO_DIGEST = 0;

    /** The filter of a reader that wants everything. */
    long ALL_TAGS = -1;

    /** Names the clock that times the events from here on. Times are compared only within a clock. At first it is 0. */
    void clock(long clock);

    /** The tags of the events from here on count from this one, so that histories can differ in theirs. At first 0. */
    void firstTag(int tag);

    /** The system under test does not make this promise. */
    void waive(Promise promise);

    /**
     * A batch got its outcome. Record a batch that never gets one as {@link Outcome#UNKNOWN}, at the end.
     *
     * @param tag from 0 to 63: what filters select by, such as the number of the batch's topic
     * @param digest any hash of the batch's bytes; compared with reads of exactly these messages
     * @param position of the first message, if acknowledged
     * @param sentNs no later than the call that handed the batch to the client
     * @param outcomeNs no earlier than the report of the outcome
     */
    void published(
            long publisher,
            long sequence,
            int count,
            int tag,
            long digest,
            Outcome outcome,
            long position,
            long sentNs,
            long outcomeNs);

    /** A named publisher was opened again and told how many of its messages are in the log. It carries on from there. */
    void resumed(long publisher, long ordered);

    /** Every batch of this publisher has been recorded, so a later sequence number in the log was never sent. */
    void finished(long publisher);

    /**
     * A reader starts. A reader that is opened again takes a new number.
     *
     * @param group its group, or "" for none
     * @param shared whether the group's members split the keys
     * @param tags a bit for each tag that it asked for, or {@link #ALL_TAGS}
     * @param from the position from which it, or its whole group, has to get everything. For a group, the lowest counts
     */
    void readerOpened(long reader, String group, boolean shared, long tags, long from);

    /** A reader got consecutive messages of one publisher at consecutive positions. */
    void read(long reader, long position, int count, long publisher, long sequence, long digest);

    /** A reader got a message that is not what its publisher sent. Record the read too. */
    void damaged(long reader, long position);

    /** A reader was told that the log now starts at this position, so it is excused everything before. */
    void trimmed(long reader, long firstKept);

    /** The reader, or for a member of a shared group the whole group, is said to have got everything before this. */
    void reached(long reader, long position);

    /** The cluster said where the log ends. */
    void endSeen(long end, long askedNs, long answeredNs);
}
