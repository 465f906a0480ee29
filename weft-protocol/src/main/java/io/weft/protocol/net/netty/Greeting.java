package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Wire;

/**
 * The end of a HELLO and of a WELCOME, which release 0.1 neither sends nor reads.
 *
 * @param history the one that is expected in a HELLO, and the node's own in a WELCOME
 */
record Greeting(int release, History history) {
    /** @param implied the history that release 0.1 means by saying nothing */
    static Greeting read(ByteBuf rest, History implied) {
        return rest.isReadable() ? Wire.read(rest, Greeting.class) : new Greeting(1, implied);
    }

    /**
     * Without TLS, a greeting whose {@link Checksums} did not fit is damaged, unless it is just what an earlier release sends.
     *
     * @param rest what is left of its frame
     */
    boolean lacksItsChecksum(ByteBuf rest) {
        return release >= Checksums.RELEASE || rest.isReadable();
    }

    static ByteBuf write(ByteBuf frame, History history) {
        Wire.write(frame, Greeting.class, new Greeting(Connection.RELEASE, history));
        return frame;
    }
}
