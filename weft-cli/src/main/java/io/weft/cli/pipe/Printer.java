package io.weft.cli.pipe;

import io.weft.client.MessageView;
import io.weft.node.http.MessagePrinter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;

/** Prints messages, one a line. */
interface Printer {
    int BUFFER_BYTES = 256 << 10;

    void print(MessageView message) throws IOException;

    void flush() throws IOException;

    /** Prints each value's bytes as they are. */
    final class Values implements Printer {
        private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
        private final WritableByteChannel out;

        Values(OutputStream out) {
            this.out = Channels.newChannel(out);
        }

        @Override
        public void print(MessageView message) throws IOException {
            ByteBuffer value = message.value();
            int length = value == null ? 0 : value.remaining();
            if (length >= buffer.remaining()) {
                flush();
            }
            if (value != null && length >= buffer.remaining()) {
                write(value);
            } else if (value != null) {
                buffer.put(value);
            }
            buffer.put((byte) '\n');
        }

        @Override
        public void flush() throws IOException {
            write(buffer.flip());
            buffer.clear();
        }

        private void write(ByteBuffer bytes) throws IOException {
            while (bytes.hasRemaining()) {
                out.write(bytes);
            }
        }
    }

    /** Prints each message as a JSON object. */
    final class Json implements Printer {
        private final MessagePrinter lines;

        Json(OutputStream out) throws IOException {
            lines = new MessagePrinter(new BufferedOutputStream(out, BUFFER_BYTES));
        }

        @Override
        public void print(MessageView message) throws IOException {
            lines.print(message);
        }

        @Override
        public void flush() throws IOException {
            lines.flush();
        }
    }
}
