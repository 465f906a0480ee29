package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;

/**
 * The end of a HELLO and of a WELCOME. Release 0.1 sends none, and neither it nor 0.2 sends {@link Checksums}.
 *
 * @param history the one that is expected in a HELLO, and the node's own in a WELCOME
 */
record Greeting(int release, History history) {
    static Greeting read(ByteBuf rest) {
        return rest.isReadable() ? Wire.read(rest, Greeting.class) : new Greeting(1, History.NONE);
    }

    static ByteBuf write(ByteBuf frame, History history) {
        Wire.write(frame, Greeting.class, new Greeting(Connection.RELEASE, history));
        return frame;
    }

    /**
     * Whether this is just what a release sends that is no longer spoken to. With bytes left, it is a damaged one of a later release.
     *
     * @param rest what is left of its frame
     */
    boolean isTooOld(ByteBuf rest) {
        return release < Connection.OLDEST_RELEASE && !rest.isReadable();
    }

    boolean sendsNoChecksums() {
        return release == 1 || release == 2;
    }

    /** @param who the other end */
    Failure refusal(String who) {
        return new Failure(
                Failure.Code.INVALID,
                who + " runs Weft 0." + release + ", which cannot talk to Weft 0." + Connection.RELEASE
                        + ". Upgrade clients. To upgrade a cluster of 0." + release
                        + ", stop all its nodes, and then start them on the new release");
    }
}
