package io.weft.kafka.offset;

import org.apache.kafka.common.protocol.Errors;

/** What a consumer's offset says of the records that it has yet to read. */
public enum Standing {
    /** Whoever holds it has lost none. */
    KEPT(Errors.NONE),

    /** Whoever holds it has lost one. */
    LOST(Errors.OFFSET_OUT_OF_RANGE),

    /**
     * Its holder may or may not have lost one. Records would hide a loss, and "out of range" sends a consumer to the end by default,
     * past kept records. Java's client, librdkafka and kafkajs report this error, and stay where they are until the program seeks.
     */
    UNSURE(Errors.CORRUPT_MESSAGE);

    private final Errors error;

    Standing(Errors error) {
        this.error = error;
    }

    /** The answer to a fetch. */
    public Errors error() {
        return error;
    }
}
