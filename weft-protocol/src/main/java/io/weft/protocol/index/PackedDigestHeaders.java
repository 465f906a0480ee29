package io.weft.protocol.index;

import static io.weft.protocol.wire.MalformedException.require;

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

    void write(DigestHeader header, PackedEntry out) {
        out.writeByte(header.flags);
        if (!header.isKnown()) {
            return;
        }
        int place = placeOf(header.topic);
        if (topics[place] == header.topic) {
            out.writeByte(place + 1);
        } else {
            out.writeByte(0);
            out.writeFixed(header.topic, Long.BYTES);
            topics[place] = header.topic;
        }
        out.writeSigned(header.latestMs - previousMs);
        previousMs = header.latestMs;
        out.writeFixed(header.routing, Integer.BYTES);
        out.writeVarint(header.bodyBytes);
        out.writeVarint(header.rowsBytes);
        if (header.rowsBytes > 0) {
            out.writeVarint(header.stride);
        }
    }

    /** Reads the next one. */
    void read(PackedEntry in, DigestHeader header) {
        header.clear();
        header.flags = in.readByte();
        if (!header.isKnown()) {
            return;
        }
        int number = in.readByte();
        require(number <= topics.length, "no such topic in a slice");
        if (number == 0) {
            header.topic = in.readFixed(Long.BYTES);
            topics[placeOf(header.topic)] = header.topic;
        } else {
            header.topic = topics[number - 1];
        }
        previousMs += in.readSigned();
        header.latestMs = previousMs;
        header.routing = (int) in.readFixed(Integer.BYTES);
        header.bodyBytes = (int) in.readVarint();
        header.rowsBytes = (int) in.readVarint();
        header.stride = header.rowsBytes > 0 ? (int) in.readVarint() : 0;
    }

    private int placeOf(long topic) {
        return ((int) topic & 0xFFFF) % 255;
    }
}
