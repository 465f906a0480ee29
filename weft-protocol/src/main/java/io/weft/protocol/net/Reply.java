package io.weft.protocol.net;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;

/** The way back to the sender of a request. Use it once, now or later, on the session's loop. */
public record Reply<R>(Session session, int id, Class<R> type, Runnable onUsed) {
    Reply(Session session, int id, Class<R> type) {
        this(session, id, type, () -> {});
    }

    /** The same way back, which runs a task once it has been used. */
    public Reply<R> then(Runnable task) {
        return new Reply<>(session, id, type, () -> {
            onUsed.run();
            task.run();
        });
    }

    public void send(R value) {
        write(FrameType.REPLY, type, value);
    }

    public void fail(Failure failure) {
        write(FrameType.FAILURE, Failure.class, failure);
    }

    public void fail(Failure.Code code, String message) {
        fail(new Failure(code, message));
    }

    private <T> void write(FrameType frameType, Class<T> valueType, T value) {
        Connection connection = session.connection();
        ByteBuf frame = connection.frame(frameType, Session.USUAL_BYTES);
        Wire.write(frame.writeInt(id), valueType, value);
        if (frame.readableBytes() > Connection.MAX_FRAME_BYTES) {
            frame.release();
            fail(Failure.Code.FULL, "the answer is too large to send: delete some of what it lists");
            return;
        }
        Reservation room = frameType == FrameType.REPLY && frame.readableBytes() > connection.sendableBytes()
                ? connection.reserve(frame.readableBytes(), () -> {})
                : Reservation.NONE;
        if (room.isGranted()) {
            connection.send(frame);
            connection.releaseWhenSent(room);
            onUsed.run();
        } else {
            // While it waited it would hold the memory that is lacking. The request may have had its effect, as when a
            // reply is lost.
            room.cancel();
            frame.release();
            fail(Failure.Code.UNREACHABLE, "this node has no memory for so large an answer just now: ask again");
        }
    }
}
