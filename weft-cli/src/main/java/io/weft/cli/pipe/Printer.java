package io.weft.cli.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.MessageView;
import io.weft.protocol.batch.Header;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Prints messages, one a line. */
interface Printer {
    int BUFFER_BYTES = 256 << 10;

    void print(MessageView message) throws IOException;

    void flush() throws IOException;

    /** Prints each value's bytes as they are. */
    final class Values implements Printer {
        private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
        private final FileChannel out;

        Values(FileOutputStream out) {
            this.out = out.getChannel();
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

    /** Prints JSON. Bytes that are not UTF-8 are given exactly in a second field, whose name ends in {@code _base64}. */
    final class Json implements Printer {
        private static final SerializedString POSITION = new SerializedString("position");
        private static final SerializedString TOPIC = new SerializedString("topic");
        private static final SerializedString KEY = new SerializedString("key");
        private static final SerializedString VALUE = new SerializedString("value");
        private static final SerializedString HEADERS = new SerializedString("headers");
        private static final SerializedString TIMESTAMP = new SerializedString("timestamp");
        private static final SerializedString PUBLISHER = new SerializedString("publisher");

        private final JsonGenerator json;
        private byte[] copy = new byte[0];

        Json(FileOutputStream out) throws IOException {
            json = new JsonFactory()
                    .setRootValueSeparator(null)
                    .createGenerator(new BufferedOutputStream(out, BUFFER_BYTES));
        }

        @Override
        public void print(MessageView message) throws IOException {
            json.writeStartObject();
            json.writeFieldName(POSITION);
            json.writeNumber(message.position());
            json.writeFieldName(TOPIC);
            json.writeString(message.topic());
            field(KEY, message.key());
            field(VALUE, message.value());
            json.writeFieldName(HEADERS);
            json.writeStartArray();
            for (Header header : message.headers()) {
                json.writeStartObject();
                json.writeStringField("key", header.name());
                byte[] value = header.value();
                field(VALUE, value == null ? null : ByteBuffer.wrap(value));
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeFieldName(TIMESTAMP);
            json.writeNumber(message.timestamp());
            json.writeFieldName(PUBLISHER);
            json.writeNumber(message.publisher());
            json.writeEndObject();
            json.writeRaw('\n');
        }

        @Override
        public void flush() throws IOException {
            json.flush();
        }

        private void field(SerializedString name, @Nullable ByteBuffer bytes) throws IOException {
            json.writeFieldName(name);
            if (bytes == null) {
                json.writeNull();
                return;
            }
            int length = bytes.remaining();
            if (length > copy.length) {
                copy = new byte[2 * length];
            }
            bytes.get(copy, 0, length);
            if (isAscii(copy, length) || ByteBufUtil.isText(Unpooled.wrappedBuffer(copy, 0, length), UTF_8)) {
                json.writeUTF8String(copy, 0, length);
            } else {
                json.writeString(new String(copy, 0, length, UTF_8));
                json.writeFieldName(name.getValue() + "_base64");
                json.writeBinary(copy, 0, length);
            }
        }

        private static boolean isAscii(byte[] bytes, int length) {
            int all = 0;
            for (int i = 0; i < length; i++) {
                all |= bytes[i];
            }
            return all >= 0;
        }
    }
}
