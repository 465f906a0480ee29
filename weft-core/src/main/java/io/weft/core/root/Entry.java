package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.List;

/**
 * The layout of one entry of the root's log: a version byte, an id, the leader's time of day, a list of proposals as
 * their shards encoded them, and a list of commands. Its slices are applied first, and make one epoch. The id lets the
 * leader that wrote the entry find those who wait for it.
 */
final class Entry {
    private static final int VERSION = 1;
    private static final int BYTES_WHEN_EMPTY = 25;

    private Entry() {}

    /** A request of one of the parts, by its tag. */
    record Command(int tag, byte[] body) {
        static Command of(Request<?> request) {
            return new Command(Wire.tag(request.getClass()), Wire.toBytes(request.getClass(), request));
        }

        int encodedBytes() {
            return 2 * Integer.BYTES + body.length;
        }
    }

    /** Takes {@code sliceBytes} off {@code proposals}, which are that many slices. */
    static byte[] encode(long id, long wallMs, int slices, ByteBuf proposals, int sliceBytes, List<Command> commands) {
        int length = BYTES_WHEN_EMPTY + sliceBytes;
        for (int i = 0; i < commands.size(); i++) {
            length += commands.get(i).encodedBytes();
        }
        byte[] bytes = new byte[length];
        ByteBuf out = Unpooled.wrappedBuffer(bytes).clear();
        out.writeByte(VERSION).writeLong(id).writeLong(wallMs);
        out.writeInt(slices).writeBytes(proposals, sliceBytes).writeInt(commands.size());
        for (int i = 0; i < commands.size(); i++) {
            Wire.write(out, Command.class, commands.get(i));
        }
        return bytes;
    }

    /** Reads the version, after which comes the id. */
    static void open(ByteBuf in) {
        if (in.readByte() != VERSION) {
            throw new IllegalStateException("the root's log was written by a later version of Weft: upgrade this node");
        }
    }
}
