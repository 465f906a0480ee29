package io.weft.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view of one message's body, from {@link BatchReader#body}. Indexes are into {@link #bytes}, and -1 is a null's length. */
public final class Body {
    private static final int BAD = -2;

    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private int start;
    private int cursor;
    private int end;
    private boolean readable;
    private long timestampMs;
    private int keyIndex;
    private int keyLength;
    private int headersIndex;
    private int headersEnd;
    private int headerCount;
    private int valueIndex;
    private int valueLength;

    /** Where the whole body begins. */
    public int index() {
        return start;
    }

    /** False if the sender wrote nonsense. The message still has its position, but its fields here mean nothing. */
    public boolean isReadable() {
        return readable;
    }

    public ByteBuf bytes() {
        return bytes;
    }

    public long timestampMs() {
        return timestampMs;
    }

    public int keyIndex() {
        return keyIndex;
    }

    public int keyLength() {
        return keyLength;
    }

    public int valueIndex() {
        return valueIndex;
    }

    public int valueLength() {
        return valueLength;
    }

    /** A copy of the key. */
    public byte @Nullable [] key() {
        return copy(keyIndex, keyLength);
    }

    /** Appends this body without its headers and its value. One that has no key goes whole. */
    public void copyKeyOnly(ByteBuf out) {
        if (keyLength < 0) {
            out.writeBytes(bytes, start, end - start);
        } else {
            out.writeBytes(bytes, start, keyIndex + keyLength - start).writeZero(2);
        }
    }

    /** A copy of the value. */
    public byte @Nullable [] value() {
        return copy(valueIndex, valueLength);
    }

    /** A copy of the headers. */
    public List<Header> headers() {
        if (headerCount == 0) {
            return List.of();
        }
        ByteBuf own = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes, headersIndex, headersEnd - headersIndex));
        return new PackedHeaders(
                headerCount,
                index -> at(own, index).skipHeader(),
                index -> at(own, index).readHeader());
    }

    /** A cursor of its own, since any thread may read the copy. */
    private static Body at(ByteBuf headers, int index) {
        Body reader = new Body();
        reader.bytes = headers;
        reader.cursor = index;
        reader.end = headers.writerIndex();
        return reader;
    }

    private int skipHeader() {
        skipBytes();
        skipBytes();
        return cursor;
    }

    private Header readHeader() {
        int nameLength = skipBytes();
        String name = bytes.toString(cursor - nameLength, nameLength, UTF_8);
        int length = skipBytes();
        return new Header(name, copy(cursor - length, length));
    }

    /** Looks at another body. */
    public Body parse(ByteBuf source, int from, int to) {
        bytes = source;
        start = from;
        end = to;
        readable = to - from > Long.BYTES && parseFields(from);
        if (!readable) {
            timestampMs = 0;
            keyLength = -1;
            valueLength = -1;
            headerCount = 0;
        }
        return this;
    }

    private boolean parseFields(int from) {
        timestampMs = bytes.getLong(from);
        cursor = from + Long.BYTES;
        keyLength = skipBytes();
        keyIndex = cursor - Math.max(keyLength, 0);
        headerCount = keyLength == BAD ? BAD : readVarint();
        headersIndex = cursor;
        for (int i = 0; i < headerCount; i++) {
            if (skipBytes() < 0 || skipBytes() == BAD) {
                return false;
            }
        }
        headersEnd = cursor;
        valueLength = skipBytes();
        valueIndex = cursor - Math.max(valueLength, 0);
        return headerCount != BAD && valueLength != BAD && cursor == end;
    }

    private int skipBytes() {
        int length = readVarint() - 1;
        if (length < -1 || length > end - cursor) {
            return BAD;
        }
        cursor += Math.max(length, 0);
        return length;
    }

    /** Four bytes hold any length that a batch can. */
    private int readVarint() {
        int value = 0;
        for (int shift = 0; shift < 28 && cursor < end; shift += 7) {
            byte next = bytes.getByte(cursor++);
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        return BAD;
    }

    private byte @Nullable [] copy(int index, int length) {
        return length < 0 ? null : ByteBufUtil.getBytes(bytes, index, length);
    }
}
