package io.weft.protocol.batch;

import io.netty.buffer.ByteBuf;

/**
 * The layout of a batch, which is the same on the wire and on disk.
 *
 * <pre>
 * header  version (1), flags (1), topics (2), messages (4), publisher (8), first sequence (8), stored body bytes (4)
 * bodies  for each message: timestamp (8), key, number of headers, each header's name and value, value
 * rows    for each message: topic number (2), routing number (4), end of its body (4), checksum (4)
 * topics  for each: length (1), name
 * </pre>
 *
 * <p>The tables follow the bodies so that a sender can write each message straight to its final place. In a body, a count
 * is a varint, and bytes follow a varint of their length plus one, with 0 for null. Compression covers the bodies alone,
 * and the rows describe them uncompressed. A selection is a batch that holds some of another's messages. Each of its rows
 * ends with the message's place in the original (4).
 *
 * <p>From format 3 on, a message is <i>pinned</i> if its key's length, even a null's, is padded to four bytes, which readers of every release
 * pass over. Its routing number is then its Kafka partition, above the eight bits of its slot. A compressed batch also lists its pins in a {@link Preamble}.
 * From format 4 on the bits above those twenty may be set, so that the number's remainder is the partition too. The length is then
 * padded to three bytes. Release 0.3 does not take that for a pin, and goes by the remainder.
 */
public final class Batches {
    public static final int HEADER_BYTES = 28;
    /** The most that a batch may take, compressed or not. */
    public static final int MAX_BYTES = 16 << 20;

    public static final int MAX_MESSAGES = 1 << 16;
    public static final int MAX_TOPICS = 1 << 10;

    /** A longer key's length leaves no byte for padding. */
    public static final int MAX_PINNED_KEY_BYTES = (1 << 21) - 2;

    /** The same for a pin with higher bits. */
    public static final int MAX_WIDE_PIN_KEY_BYTES = (1 << 14) - 2;

    public static final int MAX_PARTITIONS = 1 << 12;

    /** The bits of a padded length that do not depend on its value. */
    static final int PADDING_MASK = 0x808080FF;

    static final int PADDING = 0x80808000;
    static final int SHORT_PADDING_MASK = 0x8080FF00;
    static final int SHORT_PADDING = 0x80800000;
    static final int VERSION = 1;
    static final int SELECTION = 0x80;
    static final int ROW_BYTES = 14;

    private Batches() {}

    public static int messages(ByteBuf bytes, int index) {
        return bytes.getInt(index + 4);
    }

    public static boolean isSelection(ByteBuf bytes, int index) {
        return (bytes.getByte(index + 1) & SELECTION) != 0;
    }

    /** The number whose remainder is the Kafka partition of a message with this routing number. */
    public static int partitioning(int routing, boolean pinned) {
        return pinned ? routing >>> Byte.SIZE & MAX_PARTITIONS - 1 : routing;
    }

    /** Whether the uncompressed body between two indexes is that of a pinned message. */
    static boolean hasPaddedKey(ByteBuf bodies, int start, int end) {
        if (end - start < Long.BYTES + Integer.BYTES) {
            return false;
        }
        int length = bodies.getInt(start + Long.BYTES);
        return (length & PADDING_MASK) == PADDING || (length & SHORT_PADDING_MASK) == SHORT_PADDING;
    }

    /** The routing number of a message that is pinned to a partition, and keeps the slot of another number. */
    public static int pin(int routing, int partition) {
        return partition << Byte.SIZE | routing & 0xFF;
    }

    public static long publisher(ByteBuf bytes, int index) {
        return bytes.getLong(index + 8);
    }

    public static long firstSequence(ByteBuf bytes, int index) {
        return bytes.getLong(index + 16);
    }

    /** Gives a finished batch its publisher and its place in that publisher's order. */
    public static void stamp(ByteBuf bytes, int index, long publisher, long firstSequence) {
        bytes.setLong(index + 8, publisher).setLong(index + 16, firstSequence);
    }

    static void setHeader(ByteBuf out, int index, int flags, int topics, int messages, int storedBodyBytes) {
        out.setInt(index, VERSION << 24 | flags << 16 | topics);
        out.setInt(index + 4, messages);
        out.setInt(index + 24, storedBodyBytes);
    }

    /** A message's checksum also covers all that its row and its place say about it. */
    public static int checksum(int bodyCrc, String topic, int routing, int place) {
        return bodyCrc ^ ((topic.hashCode() * 0x9E3779B9 + routing) * 0x85EBCA6B + place) * 0xC2B2AE35;
    }
}
