package io.weft.client;

import io.weft.protocol.wire.Failure;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Asks for the position of a key's last message in a range. At most one of its callbacks runs.
 *
 * @param sequence the one that the message must have, or {@link #ANY_SEQUENCE}. Such a message is also found if it has been hidden
 *     or compacted away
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

    KeyQuery alone() {
        return new KeyQuery(topic, key, sequence, from, to, wanted, onFound, onFailure, false);
    }

    boolean isWanted() {
        return wanted.getAsBoolean();
    }

    boolean readsAsStored() {
        return sequence != ANY_SEQUENCE;
    }

    boolean canShareReadWith(KeyQuery other) {
        return mayShare && other.mayShare && topic.equals(other.topic) && readsAsStored() == other.readsAsStored();
    }

    /** For a message of its key. */
    boolean matches(MessageView message) {
        return message.position() >= from
                && message.position() < to
                && (sequence == ANY_SEQUENCE || sequence == message.sequence());
    }
}
