package io.weft.kafka.common;

import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.ProducerMessages.Claim;
import io.weft.protocol.transaction.ProducerMessages.ProducerState;
import io.weft.protocol.transaction.TransactionMessages;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Says in Kafka's terms what a shard has answered about a transactional producer. */
public final class Verdicts {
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

    /** @param ifFenced what the request's version has for that. Kafka's brokers say the same after a timeout */
    public static Errors error(ProducerState state, Errors ifFenced) {
        return switch (state.verdict()) {
            case DONE -> Errors.NONE;
            case STALE -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
            case FENCED, ABORTED -> ifFenced;
            case UNKNOWN -> Errors.INVALID_PRODUCER_ID_MAPPING;
            case DENIED -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            case CONFLICT -> Errors.INVALID_TXN_STATE;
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
