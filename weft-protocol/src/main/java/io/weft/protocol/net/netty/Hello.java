package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;

/** A connection's first frame. The magic number and the protocol's version come before these fields, and a {@link Greeting} after. */
public record Hello(String clusterId, Service service, int lane, String token) {
    static final int MAX_BYTES = 1024;
    static final int VERSION = 1;

    private static final int MAGIC = 'W' << 24 | 'E' << 16 | 'F' << 8 | 'T';

    public Hello {
        if (lane < 0) {
            throw new IllegalArgumentException("negative lane");
        }
    }

    static Hello read(ByteBuf body) {
        readPreamble(body);
        return Wire.read(body, Hello.class);
    }

    static boolean hasMagic(ByteBuf bytes, int index) {
        return bytes.writerIndex() >= index + Integer.BYTES && bytes.getInt(index) == MAGIC;
    }

    /** Reads the start of a HELLO, which is also that of a WELCOME. */
    static void readPreamble(ByteBuf body) {
        MalformedException.require(body.readableBytes() >= 8 && body.readInt() == MAGIC, "not Weft's protocol");
        int version = body.readInt();
        if (version != VERSION) {
            throw new MalformedException(
                    "protocol version " + version + " met version " + VERSION + ". Upgrade the older side");
        }
    }

    static ByteBuf writePreamble(ByteBuf frame) {
        return frame.writeInt(MAGIC).writeInt(VERSION);
    }

    ByteBuf write(ByteBuf frame) {
        Wire.write(writePreamble(frame), Hello.class, this);
        return frame;
    }

    @Override
    public String toString() {
        return "Hello[" + service + " lane " + lane + "]";
    }
}
