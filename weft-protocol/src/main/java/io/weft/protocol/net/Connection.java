package io.weft.protocol.net;

import io.netty.buffer.ByteBuf;

/**
 * An ordered stream of frames, used from one loop. It can break or go silent at any point.
 *
 * <p>A frame is a 4-byte length of all that follows, a type byte, and a body. Sending takes over the buffers, also on a
 * closed connection, and they must not be changed afterwards. Frames are flushed at the end of the loop's turn.
 */
public interface Connection {
    int HEADER_BYTES = 5;
    int MAX_FRAME_BYTES = 32 << 20;

    /** Counts the releases that changed what is sent. Release 0.1 is 1. */
    int RELEASE = 4;

    /** Peers of an earlier release are refused at the greeting. */
    int OLDEST_RELEASE = 3;

    /** Allocates a frame with its header. Write the body to it, then send it. */
    ByteBuf frame(FrameType type, int expectedBodyBytes);

    void send(ByteBuf frame);

    /** Sends a frame whose body continues with {@code tail}, which is not copied. */
    void send(ByteBuf frame, ByteBuf tail);

    /** Sends a frame whose body continues with a range of a file. {@code onDone} runs when the file is free again. */
    void send(ByteBuf frame, FileRange tail, Runnable onDone);

    /** False while more than a few MiB wait to be sent. {@link Receiver#onWritable} follows. */
    boolean isWritable();

    /** Stops or resumes reading from the socket. Frames that were already read still arrive, and once the peer has closed, so do all that the socket holds. */
    void setReading(boolean reading);

    /** Who is at the other end of an accepted connection. */
    Principal principal();

    /** The {@link #RELEASE} of the other end. On an outgoing connection it is 0 until the node has answered. */
    int peerRelease();

    /** How many bytes have come of a frame that is not whole yet. While that grows the peer is not silent, though the link may be thin. */
    int arrivingBytes();

    /** Closes the connection. The receiver gets no further call, not even {@code onClose}. */
    void close();
}
