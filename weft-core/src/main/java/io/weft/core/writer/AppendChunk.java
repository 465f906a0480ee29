package io.weft.core.writer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.protocol.record.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of one {@code APPEND}, in one buffer that all replicas share. A writer uses the object again and again. */
final class AppendChunk {
    ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    long[] tokens = new long[16];
    int count;

    /** Where the records were last sent, or null if they wait for a place. */
    @Nullable
    OpenSegment segment;

    int offset;
    long sentNs;
    /** How often it has been hedged. */
    int hedges;

    /** Where it was sent before its hedges. Any of these may still be the first to be whole. */
    private final List<Place> earlier = new ArrayList<>(0);

    private record Place(OpenSegment segment, int offset) {}

    void add(ByteBuf payload, int index, int length, int payloadCrc, long token) {
        int at = bytes.writerIndex();
        Records.setUnplacedHeader(bytes, at, length, payloadCrc);
        bytes.setBytes(at + Records.HEADER_BYTES, payload, index, length);
        bytes.writerIndex(at + Records.HEADER_BYTES + length);
        if (count == tokens.length) {
            tokens = Arrays.copyOf(tokens, 2 * count);
        }
        tokens[count++] = token;
    }

    int length() {
        return bytes.writerIndex();
    }

    void place(OpenSegment in, int at, long nowNs) {
        segment = in;
        offset = at;
        sentNs = nowNs;
        togglePlace(in);
    }

    /** Readies the records for one more segment, and keeps their place in the last one. */
    void hedge(OpenSegment from, ByteBufAllocator allocator) {
        earlier.add(new Place(from, offset));
        hedges++;
        unplace(from, allocator);
    }

    /** Gives up its place in a segment. If that was its last, it needs a new one. */
    void leave(OpenSegment from, ByteBufAllocator allocator) {
        earlier.removeIf(place -> place.segment == from);
        if (segment == from) {
            earlier.clear();
            unplace(from, allocator);
        }
    }

    boolean isIn(OpenSegment some) {
        return segment == some || (!earlier.isEmpty() && earlier.stream().anyMatch(place -> place.segment == some));
    }

    /** A segment in which every replica has synced it, or null. Copies in different segments never add up. */
    @Nullable
    OpenSegment storedIn() {
        for (int i = 0; i < earlier.size(); i++) {
            Place place = earlier.get(i);
            if (isWhole(place.segment, place.offset)) {
                return place.segment;
            }
        }
        return segment != null && isWhole(segment, offset) ? segment : null;
    }

    /** It is in a segment at most once. */
    int offsetIn(OpenSegment some) {
        for (int i = 0; i < earlier.size(); i++) {
            if (earlier.get(i).segment == some) {
                return earlier.get(i).offset;
            }
        }
        return offset;
    }

    void clear() {
        bytes.release();
        bytes = Unpooled.EMPTY_BUFFER;
        segment = null;
        earlier.clear();
        hedges = 0;
        count = 0;
    }

    private boolean isWhole(OpenSegment in, int at) {
        return in.confirmed() >= at + length();
    }

    /** The records are copied, since connections may still be sending them. */
    private void unplace(OpenSegment from, ByteBufAllocator allocator) {
        ByteBuf sent = bytes;
        bytes = allocator.directBuffer(sent.writerIndex()).writeBytes(sent, 0, sent.writerIndex());
        sent.release();
        togglePlace(from);
        segment = null;
    }

    private void togglePlace(OpenSegment in) {
        for (int index = 0; index < length(); index += Records.claimedLength(bytes, index)) {
            Records.togglePlace(bytes, index, in.id(), offset + index);
        }
    }
}
