package io.weft.protocol.index;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * {@link OrderedBatch}es as a slice holds them. Every voter stores a slice and every index server gets it, so each says only what
 * those before it do not: about 14 bytes for a single message. An instance either writes or reads, one slice after another.
 *
 * <pre>
 * flags (1)
 * the digest's header   as in {@link PackedDigestHeaders}
 * segment               if it is new: less the one before
 * offset                less the rows' bytes, and in the same segment less the end of the batch before
 * length                less the body's bytes
 * messages              unless there is one
 * tag (3)               unless it is made of the header's slot and the hash that the header's topic last had
 * </pre>
 *
 * <p>Numbers are signed varints. Topics whose ids end in the same byte share their last hash.
 */
public final class SlicePacking {
    private static final int NEW_SEGMENT = 1;
    private static final int WITH_MESSAGES = 2;
    private static final int WITH_TAG = 4;
    private static final int TAG_BYTES = 3;

    private final PackedDigestHeaders headers = new PackedDigestHeaders();
    private final PackedEntry entry = new PackedEntry();
    private final short[] topicHashes = new short[1 << Byte.SIZE];
    private long segment;
    private long end;

    /** Forgets the slice before. */
    public void reset() {
        headers.reset();
        Arrays.fill(topicHashes, (short) 0);
        segment = 0;
        end = 0;
    }

    public void write(OrderedBatch batch, ByteBuf out) {
        int flags = (batch.segment == segment ? 0 : NEW_SEGMENT)
                | (batch.messages == 1 ? 0 : WITH_MESSAGES)
                | (batch.tag == expectedTag(batch.digest) ? 0 : WITH_TAG);
        entry.beginWriting();
        entry.writeByte(flags);
        headers.write(batch.digest, entry);
        if ((flags & NEW_SEGMENT) != 0) {
            entry.writeSigned(batch.segment - segment);
            end = 0;
        }
        entry.writeSigned(batch.offset - end - batch.digest.rowsBytes);
        entry.writeSigned((long) batch.length - batch.digest.bodyBytes);
        if ((flags & WITH_MESSAGES) != 0) {
            entry.writeSigned(batch.messages);
        }
        if ((flags & WITH_TAG) != 0) {
            entry.writeFixed(batch.tag, TAG_BYTES);
        }
        entry.endWriting(out);
        remember(batch);
    }

    public void read(ByteBuf in, OrderedBatch batch) {
        entry.beginReading(in);
        int flags = entry.readByte();
        headers.read(entry, batch.digest);
        batch.segment = segment;
        if ((flags & NEW_SEGMENT) != 0) {
            batch.segment += entry.readSigned();
            end = 0;
        }
        batch.offset = (int) (entry.readSigned() + end + batch.digest.rowsBytes);
        batch.length = (int) (entry.readSigned() + batch.digest.bodyBytes);
        batch.messages = (flags & WITH_MESSAGES) == 0 ? 1 : (int) entry.readSigned();
        batch.tag = (flags & WITH_TAG) == 0 ? expectedTag(batch.digest) : (int) entry.readFixed(TAG_BYTES);
        entry.endReading(in);
        remember(batch);
    }

    private int expectedTag(DigestHeader digest) {
        return Tags.of(topicHashes[(int) digest.topic & 0xFF], digest.slot() + 1);
    }

    private void remember(OrderedBatch batch) {
        segment = batch.segment;
        end = (long) batch.offset + batch.length;
        topicHashes[(int) batch.digest.topic & 0xFF] = (short) Tags.topicHash(batch.tag);
    }
}
