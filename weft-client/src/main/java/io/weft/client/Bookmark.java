package io.weft.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.Base64;
import java.util.List;

/**
 * A reader's position, together with the losses beyond it that the reader has accepted. A program that keeps its own place stores
 * {@link #toString}, and resumes with {@link ReaderBuilder#from(Bookmark)}. From a bare position it would be told of those losses.
 */
public final class Bookmark {
    private final long position;
    private final PassedFloors passed;

    @Sized
    record Marks(List<Offset> marks) {}

    Bookmark(long position, PassedFloors passed) {
        this.position = position;
        this.passed = passed.above(position);
    }

    /** Takes what {@link #toString} gave, or a bare position. Throws {@link IllegalArgumentException} for any other text. */
    public static Bookmark parse(String text) {
        String[] parts = text.split("\\.", 2);
        try {
            List<Offset> marks = parts.length == 1
                    ? List.of()
                    : Wire.read(Unpooled.wrappedBuffer(Base64.getUrlDecoder().decode(parts[1])), Marks.class)
                            .marks();
            return new Bookmark(Bounds.checkPosition(Long.parseLong(parts[0])), new PassedFloors(marks));
        } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedException e) {
            throw new IllegalArgumentException("that is neither a position nor a reader's bookmark", e);
        }
    }

    public long position() {
        return position;
    }

    PassedFloors passed() {
        return passed;
    }

    /** The position, and if it passes over anything, a dot and more characters. It is safe in a URL. */
    @Override
    public String toString() {
        if (passed.equals(PassedFloors.NONE)) {
            return Long.toString(position);
        }
        ByteBuf out = Unpooled.buffer();
        Wire.write(out, Marks.class, new Marks(passed.marks()));
        return position + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(ByteBufUtil.getBytes(out));
    }
}
