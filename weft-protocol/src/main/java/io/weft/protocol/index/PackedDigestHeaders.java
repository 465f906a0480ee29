package io.weft.protocol.index;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * {@link DigestHeader}s as a slice holds them, one for each entry. Slices pass through the root, so each is as short as the
 * ones before it allow: some ten bytes for a single message. An instance either writes or reads, one slice after another.
 *
 * <pre>
 * flags (1), and unless they are 0:
 * topic (1)         its number among the slice's recent ones, or 0 and then its 8 bytes
 * latest time       less the one before, as a signed varint
 * routing (4), body bytes (varint), rows' bytes (varint), and if there are rows, the stride (varint)
 * </pre>
 *
 * <p>A topic's number is one more than its lowest 16 bits modulo 255, and is taken over by the next topic that has the same.
 */
final class PackedDigestHeaders {
    private final long[] topics = new long[255];
    private long previousMs;

    /** Forgets the slice before. */
    void reset() {
        Arrays.fill(topics, 0);
        previousMs = 0;
    }

    void write(DigestHeader header, ByteBuf out) {
        out.writeByte(header.flags);
        if (!header.isKnown()) {
            return;
        }
        int place = placeOf(header.topic);
        if (topics[place] == header.topic) {
            out.writeByte(place + 1);
        } else {
            out.writeByte(0).writeLong(header.topic);
            topics[place] = header.topic;
        }
        Varints.writeSigned(out, header.latestMs - previousMs);
        previousMs = header.latestMs;
        Varints.write(out.writeInt(header.routing), header.bodyBytes);
        Varints.write(out, header.rowsBytes);
        if (header.rowsBytes > 0) {
            Varints.write(out, header.stride);
        }
    }

    /** Reads the next one. */
    void read(ByteBuf in, DigestHeader header) {
        header.clear();
        header.flags = in.readUnsignedByte();
        if (!header.isKnown()) {
            return;
        }
        int number = in.readUnsignedByte();
        require(number <= topics.length, "no such topic in a slice");
        header.topic = number == 0 ? in.readLong() : topics[number - 1];
        topics[placeOf(header.topic)] = header.topic;
        previousMs += Varints.readSigned(in);
        header.latestMs = previousMs;
        header.routing = in.readInt();
        header.bodyBytes = (int) Varints.read(in);
        header.rowsBytes = (int) Varints.read(in);
        header.stride = header.rowsBytes > 0 ? (int) Varints.read(in) : 0;
    }

    private int placeOf(long topic) {
        return ((int) topic & 0xFFFF) % 255;
    }
}
