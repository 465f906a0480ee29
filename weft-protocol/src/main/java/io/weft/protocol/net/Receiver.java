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

    /**
     * Asked once a frame's header has come, before memory is reserved for it. If it says no, reading stops, and it is asked
     * again after {@link Connection#setReading}. Should the peer close meanwhile, that frame and all behind it are dropped.
     */
    default boolean mayBegin(FrameType type, int bodyBytes) {
        return true;
    }

    /** Just before {@link #onWelcome}, if the node's cluster only serves readers. */
    default void onReadOnly(PrimaryNote primary) {}

    /** On an outgoing connection, before anything else arrives: the history that the node has. */
    default void onWelcome(History history) {}

    /** The peer lives, though no frame is whole: bytes of one have come, one waits for memory, or a node says to wait. */
    default void onArriving() {}

    default void onWritable() {}

    void onClose(Failure cause);
}
