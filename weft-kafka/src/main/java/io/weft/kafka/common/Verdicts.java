package io.weft.kafka.common;

import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.ProducerState;
import io.weft.protocol.transaction.TransactionMessages;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Says in Kafka's terms what a shard has answered about a transactional producer. */
public final class Verdicts {
    private static final int FIRST_FENCED_VERSION = 2;
    private static final int FIRST_FENCED_INIT_VERSION = 4;
    private static final int FIRST_VERSION_WITH_MEMBER = 3;

    /** That of Java's client 2.8. Before 2.7 it took an old epoch in a send's answer for a fencing. */
    private static final int FIRST_ABORTING_PRODUCE_VERSION = 9;

    private Verdicts() {}

    /** Throws unless the caller may use the id. It belongs to the user who first does. */
    public static Claim claim(Principal user, @Nullable String transactionalId, long producerId, int epoch) {
        if (transactionalId == null || !TransactionMessages.isValidName(transactionalId)) {
            throw Errors.INVALID_REQUEST.exception(
                    "a transactional.id has 1 to 255 characters, and no control characters");
        } else if (!user.mayAny(Principal.Right.PUBLISH) || transactionalId.startsWith(OpenPublisher.RESERVED)) {
            throw Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.exception(
                    "a transactional.id takes the right to publish, and may not start with " + OpenPublisher.RESERVED);
        }
        return new Claim(transactionalId, user.id(), producerId, epoch);
    }

    /**
     * The one table from what a shard has answered to Kafka's codes. journal/kafka-transaction-errors.md has what each client then does.
     *
     * @param request the kind that is answered
     */
    public static Errors error(ProducerState state, ApiKeys request, Caller caller) {
        return switch (state.verdict()) {
            case DONE -> Errors.NONE;
            case STALE -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
            case FENCED -> fenced(request, caller.version());
            case ABORTED ->
                endsProducer(state.cause()) ? fenced(request, caller.version()) : abortable(request, caller);
            case UNKNOWN -> Errors.INVALID_PRODUCER_ID_MAPPING;
            case DENIED -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            case CONFLICT -> Errors.INVALID_TXN_STATE;
        };
    }

    /** Spring and Flink pass over a fenced transaction's records, so only what a Kafka broker calls a fencing is told as one. */
    private static boolean endsProducer(@Nullable AbortCause cause) {
        return cause != null
                && switch (cause) {
                    case REOPENED, TIMED_OUT, RECOVERED -> true;
                    case ASKED,
                            BY_ADMIN,
                            TOO_MANY_BYTES,
                            TOO_MANY_BATCHES,
                            TOO_MANY_OFFSETS,
                            NO_MEMORY,
                            NO_DISK_SPACE,
                            INCOMPLETE,
                            LATE_REQUEST,
                            KEYS_MOVED,
                            TOPIC_DELETED -> false;
                };
    }

    private static Errors fenced(ApiKeys request, int version) {
        boolean knowsCode = switch (request) {
            case PRODUCE, TXN_OFFSET_COMMIT -> false;
            case INIT_PRODUCER_ID -> version >= FIRST_FENCED_INIT_VERSION;
            default -> version >= FIRST_FENCED_VERSION;
        };
        return knowsCode ? Errors.PRODUCER_FENCED : Errors.INVALID_PRODUCER_EPOCH;
    }

    /** For Java's client the first two codes are abortable too, and only after them does Streams start its tasks again. */
    private static Errors abortable(ApiKeys request, Caller caller) {
        if (caller.software() != Software.JAVA) {
            return Errors.TRANSACTION_ABORTABLE;
        }
        return switch (request) {
            case PRODUCE ->
                caller.version() >= FIRST_ABORTING_PRODUCE_VERSION
                        ? Errors.INVALID_PRODUCER_EPOCH
                        : Errors.TRANSACTION_ABORTABLE;
            case TXN_OFFSET_COMMIT ->
                caller.version() >= FIRST_VERSION_WITH_MEMBER
                        ? Errors.ILLEGAL_GENERATION
                        : Errors.TRANSACTION_ABORTABLE;
            default -> Errors.TRANSACTION_ABORTABLE;
        };
    }

    public static String message(ProducerState state) {
        AbortCause cause = state.cause();
        return switch (state.verdict()) {
            case DONE -> "";
            case STALE -> "this may have been sent during an earlier transaction: send it again";
            case FENCED -> "another producer has this transactional.id now, or the cluster was recovered or restored";
            case ABORTED ->
                "the cluster has aborted the transaction"
                        + (cause == null ? "" : ", because " + cause.failure().message());
            case UNKNOWN -> "this producer has been idle for so long that it is forgotten: open a new one";
            case DENIED -> "this transactional.id belongs to another user";
            case CONFLICT -> "the transaction has already ended the other way";
        };
    }
}
