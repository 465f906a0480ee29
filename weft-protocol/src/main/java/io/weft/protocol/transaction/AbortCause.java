package io.weft.protocol.transaction;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Failure.Code;

/** Why a transaction was aborted. The ordinal is on the wire and in slices, so new causes go last. */
public enum AbortCause {
    ASKED(Code.INVALID, "its program asked for that"),
    REOPENED(Code.FENCED, "another program has opened its transactor's name: stop this one"),
    TIMED_OUT(Code.UNAVAILABLE, "it was open for longer than its transactor's timeout: commit sooner, or raise that"),
    BY_ADMIN(Code.FENCED, "an admin ran `weft admin abort`"),
    TOO_MANY_BYTES(Code.FULL, "it is larger than transaction.bytes: commit more often, or raise that setting"),
    TOO_MANY_BATCHES(
            Code.FULL,
            "it has over " + TransactionMessages.MAX_BATCHES + " batches or " + TransactionMessages.MAX_MESSAGES
                    + " messages: commit more often, or raise its transactor's batchBytes"),
    NO_MEMORY(
            Code.FULL,
            "the sequencers have no memory for more open transactions: see `weft transactions`, or give them a larger heap"),
    INCOMPLETE(Code.UNAVAILABLE, "some of its batches were not stored: check `weft status`, then do it again"),
    KEYS_MOVED(Code.FENCED, "its reader's keys had to go to another member of the group: poll again"),
    TOPIC_DELETED(Code.NOT_FOUND, "a topic that it may have published to was being deleted: do it again"),
    RECOVERED(Code.NOT_FOUND, "the cluster was recovered or restored while it was open"),
    NO_DISK_SPACE(
            Code.FULL,
            "open transactions took half of a broker's free space, and it pinned the most: commit more often, or add disks"),
    TOO_MANY_OFFSETS(
            Code.FULL,
            "it has offsets of over " + TransactionMessages.MAX_GROUPS
                    + " groups, or was sent offsets thousands of times: send them once, before the commit"),
    LATE_REQUEST(
            Code.UNAVAILABLE, "a request of an earlier transaction was held up, and may have joined it: do it again");

    private static final AbortCause[] ALL = values();

    private final Code code;
    private final String message;

    AbortCause(Code code, String message) {
        this.code = code;
        this.message = message;
    }

    /** For the value of {@link io.weft.protocol.publish.Outcomes#ABORTED}. */
    public static Failure failureOf(long ordinal) {
        return ordinal >= 0 && ordinal < ALL.length
                ? ALL[(int) ordinal].failure()
                : new Failure(Code.INVALID, "the cluster gave cause " + ordinal + ": upgrade the client");
    }

    public Failure failure() {
        return new Failure(code, message);
    }
}
