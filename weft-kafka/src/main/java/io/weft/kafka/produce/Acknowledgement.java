package io.weft.kafka.produce;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceResponseData;

/** Whether a whole produce request has been answered as a success. */
enum Acknowledgement {
    NONE,
    /** Its client may have timed out first. */
    SLOW,
    PROMPT;

    private static final long PROMPT_NS = TimeUnit.SECONDS.toNanos(2);

    static Acknowledgement of(ProduceResponseData response, long tookNs) {
        boolean succeeded = response.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .allMatch(partition -> partition.errorCode() == 0);
        return !succeeded ? NONE : tookNs < PROMPT_NS ? PROMPT : SLOW;
    }
}
