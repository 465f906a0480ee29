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
        boolean refusalIsHeard = followsEarlierRefusal && nowNs - arrivedNs < MOMENT_NS;
        failedForGood = !mayHaveWaited
                && response.responses().stream()
                        .flatMap(topic -> topic.partitionResponses().stream())
                        .filter(partition -> partition.errorCode() != 0)
                        .limit(1)
                        .map(first -> Errors.forCode(first.errorCode()))
                        .anyMatch(error -> error == Errors.DUPLICATE_SEQUENCE_NUMBER
                                ? refusalIsHeard
                                : !(error.exception() instanceof RetriableException));
    }

    boolean hasFailedForGood() {
        return failedForGood;
    }
}
