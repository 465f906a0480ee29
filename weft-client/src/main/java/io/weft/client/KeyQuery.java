package io.weft.client;

import io.weft.protocol.wire.Failure;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Asks for the position of a key's last message in a range, or of a later one for which compaction may have dropped that.
 * At most one of its callbacks runs.
 *
 * @param sequence the one that the message must have, or {@link #ANY_SEQUENCE}. Such a message is also found if it has been hidden
 *     or compacted away
 * @param mayShare whether its range is short enough to be scanned
 */
record KeyQuery(
        String topic,
        byte[] key,
        long sequence,
        long from,
        long to,
        BooleanSupplier wanted,
        Consumer<OptionalLong> onFound,
        Consumer<Failure> onFailure,
        boolean mayShare) {
    static final long ANY_SEQUENCE = -1;

    /** Queries share a read only with those of their kind. */
    record Kind(String topic, boolean asStored, boolean mayShare) {}

    KeyQuery alone() {
        return new KeyQuery(topic, key, sequence, from, to, wanted, onFound, onFailure, false);
    }

    boolean isWanted() {
        return wanted.getAsBoolean();
    }

    Kind kind() {
        return new Kind(topic, sequence != ANY_SEQUENCE, mayShare);
    }

    /** For a message of its key. */
    boolean matches(MessageView message) {
        return message.position() >= from
                && (sequence == ANY_SEQUENCE || (message.position() < to && sequence == message.sequence()));
    }
}
