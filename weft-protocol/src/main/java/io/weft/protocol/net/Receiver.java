package io.weft.protocol.net;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;

/** Gets what arrives on one connection, on that connection's loop and never from within a call to the connection. */
public interface Receiver {
    /**
     * Handles a frame. The body is borrowed: copy it or take a retained slice to keep it.
     *
     * @throws MalformedException to refuse the frame. The transport tells the peer why and closes the connection
     */
    void onFrame(FrameType type, ByteBuf body);

    /** On an outgoing connection, before anything else arrives: the history that the node has. */
    default void onWelcome(History history) {}

    /** Bytes have come of a frame that is not whole yet. */
    default void onArriving() {}

    default void onWritable() {}

    void onClose(Failure cause);
}
