package io.weft.protocol.net.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** What a test that speaks on a bare socket sends. */
final class RawFrames {
    private RawFrames() {}

    static byte[] hello(Hello hello) {
        return sealed(Greeting.write(hello.write(Frames.start(FrameType.HELLO, 0)), History.NONE));
    }

    static byte[] announcement(int length) {
        return sealed(Frames.start(FrameType.LENGTH, 0).writeInt(length));
    }

    static byte[] sealed(ByteBuf frame) {
        Frames.sealForTrailer(frame, 0);
        return taken(frame.writeBytes(new Checksums().trailer(frame, Unpooled.EMPTY_BUFFER)));
    }

    /** Ends a HELLO or a WELCOME as an earlier release does. */
    static byte[] greetingOf(int release, ByteBuf frame) {
        if (release > 1) {
            Wire.write(frame, Greeting.class, new Greeting(release, History.NONE));
        }
        return release < 3 ? taken(Frames.seal(frame, 0)) : sealed(frame);
    }

    private static byte[] taken(ByteBuf frame) {
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    static Failure goodbyeAfter(Socket socket, byte[]... pieces) throws IOException {
        for (byte[] piece : pieces) {
            socket.getOutputStream().write(piece);
        }
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (true) {
            int length = in.readInt();
            FrameType type = FrameType.of(in.readByte());
            byte[] body = in.readNBytes(length - 1);
            if (type == FrameType.GOODBYE) {
                return Wire.fromBytes(body, Failure.class);
            }
        }
    }
}
