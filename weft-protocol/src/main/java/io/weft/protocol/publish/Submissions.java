package io.weft.protocol.publish;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.random.RandomGenerator;

/**
 * The layout of a {@code BATCHES} frame: any number of submissions, of any publishers. An empty frame asks for a sign of
 * life. So does one that is all padding, which shows how fast bytes get through.
 *
 * <p>A submission is its kind (1) and the publisher's confirmed mark (8). A {@link #BATCH} goes on with the batch's length
 * (4), its CRC-32C (4) and the batch. The other kinds go on with the publisher (8), the sequence (8) and the number of
 * messages (4). A {@link #WANT} is of no one publisher, and has its own layout.
 */
public final class Submissions {
    public static final int BATCH_PREFIX_BYTES = 17;
    public static final int QUESTION_BYTES = 29;
    /** A broker notes no more than this of what a client has waiting. */
    public static final int MOST_WANTED_BYTES = 64 << 20;

    /** Store this batch and have it ordered. */
    public static final byte BATCH = 0;
    /** What became of this batch? A busy broker drops the question. */
    public static final byte ASK = 1;
    /** Skip this batch, unless it was ordered already. */
    public static final byte GIVE_UP = 2;

    /** As a frame's first byte: the rest of it means nothing. */
    private static final byte PADDING = 3;

    /**
     * Call me. After the kind come the units that the connection has sent in all (4), those of its next batch (4), those of all
     * that waits (4), and how many clients it speaks for (2). It takes the place of the last one, and counts as a ping unless nothing waits.
     */
    public static final byte WANT = 4;

    private static final int WANT_BYTES = 15;

    private Submissions() {}

    /** The bytes are random, since a tunnel may compress them. */
    public static void writePadding(ByteBuf out, int bytes, RandomGenerator random) {
        byte[] padding = new byte[bytes];
        random.nextBytes(padding);
        out.writeByte(PADDING).writeBytes(padding);
    }

    /** The frame itself, or an empty one if it is padding. */
    public static ByteBuf withoutPadding(ByteBuf frame) {
        return frame.isReadable() && kind(frame, frame.readerIndex()) == PADDING ? Unpooled.EMPTY_BUFFER : frame;
    }

    public static void writeBatchPrefix(ByteBuf out, long confirmed, int batchBytes, int crc) {
        out.writeByte(BATCH).writeLong(confirmed).writeInt(batchBytes).writeInt(crc);
    }

    public static void writeQuestion(
            ByteBuf out, byte kind, long confirmed, long publisher, long sequence, int messages) {
        out.writeByte(kind)
                .writeLong(confirmed)
                .writeLong(publisher)
                .writeLong(sequence)
                .writeInt(messages);
    }

    public static void writeWant(ByteBuf out, int sentUnits, int firstUnits, int allUnits, int clients) {
        out.writeByte(WANT).writeInt(sentUnits).writeInt(firstUnits).writeInt(allUnits);
        out.writeShort(Math.min(clients, Character.MAX_VALUE));
    }

    /** The length of the submission at an index, which is checked to be of a known kind and to lie within the frame. */
    public static int length(ByteBuf bytes, int index) {
        int left = bytes.writerIndex() - index;
        byte kind = kind(bytes, index);
        require(left >= (kind == WANT ? WANT_BYTES : QUESTION_BYTES), "truncated submission");
        if (kind == WANT) {
            return WANT_BYTES;
        }
        if (kind != BATCH) {
            require(kind == ASK || kind == GIVE_UP, "unknown kind of submission");
            return QUESTION_BYTES;
        }
        int batchBytes = bytes.getInt(index + 9);
        require(batchBytes >= 0 && batchBytes <= left - BATCH_PREFIX_BYTES, "truncated batch");
        return BATCH_PREFIX_BYTES + batchBytes;
    }

    public static byte kind(ByteBuf bytes, int index) {
        return bytes.getByte(index);
    }

    public static long confirmed(ByteBuf bytes, int index) {
        return bytes.getLong(index + 1);
    }

    public static int batchCrc(ByteBuf bytes, int index) {
        return bytes.getInt(index + 13);
    }

    public static int wantSent(ByteBuf bytes, int index) {
        return bytes.getInt(index + 1);
    }

    public static int wantFirst(ByteBuf bytes, int index) {
        return bytes.getInt(index + 5);
    }

    public static int wantAll(ByteBuf bytes, int index) {
        return bytes.getInt(index + 9);
    }

    public static int wantClients(ByteBuf bytes, int index) {
        return Math.max(1, bytes.getUnsignedShort(index + 13));
    }

    public static long questionPublisher(ByteBuf bytes, int index) {
        return bytes.getLong(index + 9);
    }

    public static long questionSequence(ByteBuf bytes, int index) {
        return bytes.getLong(index + 17);
    }

    public static int questionMessages(ByteBuf bytes, int index) {
        return bytes.getInt(index + 25);
    }
}
