package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.MessageView;
import io.weft.protocol.batch.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Prints messages as JSON, one a line. Bytes that are not UTF-8 are given exactly in a second field, whose name ends in {@code _base64}. */
public final class MessagePrinter implements AutoCloseable {
    private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);
    private static final SerializedString POSITION = new SerializedString("position");
    private static final SerializedString TOPIC = new SerializedString("topic");
    private static final SerializedString KEY = new SerializedString("key");
    private static final SerializedString VALUE = new SerializedString("value");
    private static final SerializedString HEADERS = new SerializedString("headers");
    private static final SerializedString TIMESTAMP = new SerializedString("timestamp");
    private static final SerializedString PUBLISHER = new SerializedString("publisher");

    private final JsonGenerator json;
    private final boolean isTerse;
    private byte[] copy = new byte[0];

    public MessagePrinter(OutputStream out) throws IOException {
        this(out, false);
    }

    /** A terse one gives whatever is not plain text in Base64 alone. As text, a byte may take six. */
    MessagePrinter(OutputStream out, boolean isTerse) throws IOException {
        json = JSON.createGenerator(out);
        this.isTerse = isTerse;
    }

    public void print(MessageView message) throws IOException {
        begin(message);
        endLine();
    }

    /** For a member of a group. */
    void print(MessageView message, String receipt, boolean isCounted) throws IOException {
        begin(message);
        json.writeNumberField("slot", message.slot());
        if (isCounted) {
            json.writeNumberField("earlier_deliveries", message.earlierDeliveries());
        }
        json.writeStringField("receipt", receipt);
        endLine();
    }

    /** A line that is no message. */
    void print(ObjectNode notice) throws IOException {
        json.writeRaw(notice + "\n");
    }

    private void begin(MessageView message) throws IOException {
        // A damaged message throws here, before its line has begun.
        long timestamp = message.timestamp();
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
        json.writeNumber(timestamp);
        json.writeFieldName(PUBLISHER);
        json.writeNumber(message.publisher());
    }

    private void endLine() throws IOException {
        json.writeEndObject();
        json.writeRaw('\n');
    }

    /** For a printer whose stream is a buffer. */
    long printedBytes() {
        return ((ByteBufOutputStream) json.getOutputTarget()).writtenBytes() + (long) json.getOutputBuffered();
    }

    public void flush() throws IOException {
        json.flush();
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    private void field(SerializedString name, @Nullable ByteBuffer bytes) throws IOException {
        if (bytes == null) {
            json.writeFieldName(name);
            json.writeNull();
            return;
        }
        int length = bytes.remaining();
        if (length > copy.length) {
            copy = new byte[Math.max(length, 2 * copy.length)];
        }
        bytes.get(copy, 0, length);
        if (!(isTerse && hasNul(copy, length)) && isUtf8(copy, length)) {
            json.writeFieldName(name);
            json.writeUTF8String(copy, 0, length);
            return;
        }
        if (!isTerse) {
            json.writeFieldName(name);
            json.writeString(new String(copy, 0, length, UTF_8));
        }
        json.writeFieldName(name.getValue() + "_base64");
        json.writeBinary(copy, 0, length);
    }

    private static boolean hasNul(byte[] bytes, int length) {
        return Unpooled.wrappedBuffer(bytes).indexOf(0, length, (byte) 0) >= 0;
    }

    static boolean isUtf8(byte[] bytes, int length) {
        ByteBuffer words = ByteBuffer.wrap(bytes, 0, length);
        long all = 0;
        while (words.remaining() >= Long.BYTES) {
            all |= words.getLong();
        }
        while (words.hasRemaining()) {
            all |= words.get();
        }
        return (all & 0x8080808080808080L) == 0 || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes, 0, length), UTF_8);
    }
}
