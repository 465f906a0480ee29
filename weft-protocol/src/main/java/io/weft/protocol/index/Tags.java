package io.weft.protocol.index;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Slots;

/**
 * A tag says what a batch holds, in 22 bits. It can match a filter wrongly, but never misses one. Tags are stored, so
 * nothing here may change.
 *
 * <pre>
 * one topic       0 (1), the topic's hash (12), the slot plus one, or 0 for several (9)
 * several topics  1 (1), a Bloom filter of their hashes (21)
 * unknown         all zeros, as for every batch of release 0.1
 * </pre>
 *
 * <p>In descriptors and entries a tag lies in bits that a record's length and its number of messages never need.
 */
public final class Tags {
    /** As a tag, a topic's hash or a slot: it may be anything. */
    public static final int ANY = 0;

    private static final int SLOT_BITS = 9;
    private static final int TOPIC_HASHES = (1 << 12) - 1;
    private static final int BLOOM_BITS = 21;
    private static final int SEVERAL = 1 << BLOOM_BITS;
    private static final int LENGTH_BITS = 25;
    private static final int MESSAGES_BITS = 17;
    private static final int BITS_BESIDE_MESSAGES = Integer.SIZE - MESSAGES_BITS;

    private Tags() {}

    public static int of(BatchReader batch) {
        if (batch.topicCount() == 1) {
            return of(batch.topicName(0), slotPartOf(batch));
        }
        int tag = SEVERAL;
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            tag |= bloom(hash(batch.topicName(topic)));
        }
        return tag;
    }

    public static int of(String topic, int slotPart) {
        return of(hash(topic), slotPart);
    }

    static int of(int topicHash, int slotPart) {
        return topicHash << SLOT_BITS | slotPart;
    }

    public static int slotPartOf(BatchReader batch) {
        int slot = Slots.ofRouting(batch.routing(0));
        int message = 1;
        while (message < batch.messages() && Slots.ofRouting(batch.routing(message)) == slot) {
            message++;
        }
        return message == batch.messages() ? slot + 1 : ANY;
    }

    public static int hash(String topic) {
        return 1 + (int) ((topic.hashCode() * 0x9E3779B97F4A7C15L >>> Integer.SIZE) * TOPIC_HASHES >>> Integer.SIZE);
    }

    /** The hash of the batch's one topic, or {@link #ANY}. */
    public static int topicHash(int tag) {
        return tag < SEVERAL ? tag >>> SLOT_BITS : ANY;
    }

    /** For a tag that names no one topic. */
    static boolean mayHoldTopic(int tag, int hash) {
        return tag == ANY || hash == ANY || (tag & bloom(hash)) == bloom(hash);
    }

    /** For a tag that names one topic. */
    static boolean mayHoldSlots(int tag, Slots slots) {
        int slotPart = tag & (1 << SLOT_BITS) - 1;
        return slotPart == ANY || slots.has(Slots.ofRouting(slotPart - 1));
    }

    public static int lengthWord(int length, int tag) {
        return length | tag >>> BITS_BESIDE_MESSAGES << LENGTH_BITS;
    }

    public static int messagesWord(int messages, int tag) {
        return messages | tag << MESSAGES_BITS;
    }

    public static int lengthIn(int lengthWord) {
        return lengthWord & (1 << LENGTH_BITS) - 1;
    }

    public static int messagesIn(int messagesWord) {
        return messagesWord & (1 << MESSAGES_BITS) - 1;
    }

    public static int tagIn(int lengthWord, int messagesWord) {
        return lengthWord >>> LENGTH_BITS << BITS_BESIDE_MESSAGES | messagesWord >>> MESSAGES_BITS;
    }

    private static int bloom(int hash) {
        return 1 << hash % BLOOM_BITS | 1 << hash / BLOOM_BITS % BLOOM_BITS;
    }
}
