package io.weft.protocol.net;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.memory.Pace;
import io.weft.protocol.memory.Reservation;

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
    int RELEASE = 7;

    /** Peers of an earlier release are refused at the greeting. */
    int OLDEST_RELEASE = 5;

    /** How long a {@link FrameType#WAITING} holds. The node repeats it at each tick. */
    long WAITING_NS = 4 * Pace.TICK_NS;

    /** Allocates a frame with its header. Write the body to it, then send it. */
    ByteBuf frame(FrameType type, int expectedBodyBytes);

    void send(ByteBuf frame);

    /** Sends a frame whose body continues with {@code tail}, which is not copied. */
    void send(ByteBuf frame, ByteBuf tail);

    /** The same for a tail whose CRC-32C is known, so that it is not read again. The peer refuses the frame if that is wrong. */
    default void send(ByteBuf frame, ByteBuf tail, int tailCrc) {
        send(frame, tail);
    }

    /** False while more than a few MiB wait to be sent. {@link Receiver#onWritable} follows. */
    boolean isWritable();

    /** How large a frame may be now without a reservation. It is never less than {@link FlowControl#FREE_BYTES}. */
    default long sendableBytes() {
        return MAX_FRAME_BYTES;
    }

    /**
     * Sets memory aside for a large frame that is yet to be built, so that it can be sent to its end however slowly the
     * client reads. If that is not granted at once, {@code onGranted} runs when it is, and the client is told to wait. Closing
     * the connection releases it, and then nothing runs.
     */
    default Reservation reserve(int bytes, Runnable onGranted) {
        return Reservation.NONE;
    }

    /** Releases a reservation once all that has been sent so far has left. */
    default void releaseWhenSent(Reservation room) {}

    /**
     * Stops or resumes reading from the socket. Meanwhile a client is told to wait. Frames that were already read still arrive,
     * and once the peer has closed, so do all that the socket holds.
     */
    void setReading(boolean reading);

    /** Who is at the other end of an accepted connection. */
    Principal principal();

    /** The other side's address without its port, for people to read. It is empty if there is none. */
    default String peerHost() {
        return "";
    }

    /** The {@link #RELEASE} of the other end. On an outgoing connection it is 0 until the node has answered. */
    int peerRelease();

    /** How many bytes have come so far, of whole frames or not. While that grows the peer is not silent, though the link may be thin. */
    long receivedBytes();

    /** About how many bytes the network has taken so far, of whole frames or not. A connection within a process does not count them. */
    default long sentBytes() {
        return 0;
    }

    /** At most so many more wait for it. */
    default long unsentBytes() {
        return 0;
    }

    /** Sends {@link FrameType#WAITING}, if the peer has nothing else to read. */
    default void sayWaiting() {}

    /** Whether the node has just said that this client must wait for its turn, to be read or to be answered. */
    default boolean isKeptWaiting() {
        return false;
    }

    /** Closes the connection. The receiver gets no further call, not even {@code onClose}. */
    void close();
}
