package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.index.OrderedBatch;

/**
 * The descriptor at hand, read from a frame or taken from the holds. One instance is used again and again. No reference
 * in it changes, because G1 puts a memory fence behind the store of one into an old object.
 */
final class Descriptor extends OrderedBatch {
    private static final long MAX_SEQUENCE = 1L << 62;

    /** The number of the broker's session, where the answers go. */
    int broker;

    byte kind;
    long token;
    long publisher;
    long sequence;
    long confirmed;
    long principal;

    void read(int from, ByteBuf frame, int index) {
        broker = from;
        kind = Descriptors.kind(frame, index);
        token = Descriptors.token(frame, index);
        publisher = Descriptors.publisher(frame, index);
        sequence = Descriptors.sequence(frame, index);
        messages = Descriptors.messages(frame, index);
        confirmed = Descriptors.confirmed(frame, index);
        principal = Descriptors.principal(frame, index);
        segment = Descriptors.segment(frame, index);
        offset = Descriptors.offset(frame, index);
        length = Descriptors.length(frame, index);
        tag = Descriptors.tag(frame, index);
        Descriptors.readDigest(frame, index, digest);
    }

    boolean isWellFormed() {
        return kind >= Descriptors.ORDER
                && kind <= Descriptors.GIVE_UP
                && sequence >= 0
                && sequence < MAX_SEQUENCE
                && messages > 0
                && messages <= Batches.MAX_MESSAGES;
    }
}
