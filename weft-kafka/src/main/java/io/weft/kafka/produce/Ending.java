package io.weft.kafka.produce;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Whether the answer to one produce request has ended a send of kafkajs with an error, so that no retry of it follows.
 * It is used on the connection's loop, and does not hold on to the request's bytes.
 *
 * <p>A client that has timed out hears no answer, and tries again on the same connection. The tries that a stall has held up
 * arrive together, and the next gets its answer in time. So the refusal of a repeat counts only if it is prompt, and its request
 * came well after the first refusal.
 */
final class Ending {
    private static final long MOMENT_NS = TimeUnit.SECONDS.toNanos(1);

    private final long arrivedNs;
    private boolean followsEarlierRefusal;
    private boolean mayHaveFailedForGood;
    private boolean failedForGood;

    Ending(long arrivedNs) {
        this.arrivedNs = arrivedNs;
    }

    /** One of its batches is refused as a repeat, which this connection first did at {@code firstNs}. */
    void onRefused(long firstNs) {
        followsEarlierRefusal |= arrivedNs - firstNs >= MOMENT_NS;
    }

    /** kafkajs goes by the first error of an answer. */
    void onAnswer(ProduceResponseData response, long nowNs, boolean mayHaveWaited) {
        Errors first = response.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .map(partition -> Errors.forCode(partition.errorCode()))
                .filter(error -> error != Errors.NONE)
                .findFirst()
                .orElse(Errors.NONE);
        boolean refusalIsHeard = followsEarlierRefusal && nowNs - arrivedNs < MOMENT_NS;
        mayHaveFailedForGood =
                !mayHaveWaited && first != Errors.NONE && !(first.exception() instanceof RetriableException);
        failedForGood = mayHaveFailedForGood && (first != Errors.DUPLICATE_SEQUENCE_NUMBER || refusalIsHeard);
    }

    /** This counts a first refusal too. It is enough if other records come next, where a client that had timed out would retry. */
    boolean mayHaveFailedForGood() {
        return mayHaveFailedForGood;
    }

    boolean hasFailedForGood() {
        return failedForGood;
    }
}
