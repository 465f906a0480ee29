package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import io.weft.protocol.batch.Topics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link MessagePrinter} prints. Whatever could not be stored exactly as it was meant is refused. */
public final class MessageParser {
    /** Of one message's key, value and headers together, as in the Java client by default. */
    static final int MAX_MESSAGE_BYTES = 1 << 20;

    private static final int MAX_HEADERS = 1 << 16;
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(2 * MAX_MESSAGE_BYTES)
                    .maxNameLength(Topics.MAX_NAME_LENGTH)
                    .build())
            .build();

    private final JsonParser json;
    private final @Nullable String defaultTopic;
    private final long nowMs;
    private final CharsetEncoder utf8 = UTF_8.newEncoder();
    private final Map<String, String> topics = new HashMap<>();
    private int headerCount;

    /** One message to publish. */
    public record Line(
            String topic, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers, long timestamp) {
        private static final int OBJECT_BYTES = 96;

        int valueBytes() {
            return value == null ? 0 : value.length;
        }

        long bytes() {
            return BatchBuilder.headerBytes(headers) + (key == null ? 0 : key.length) + valueBytes();
        }

        long heapBytes() {
            return bytes() + OBJECT_BYTES * (1L + headers.size());
        }
    }

    private MessageParser(JsonParser json, @Nullable String defaultTopic, long nowMs) {
        this.json = json;
        this.defaultTopic = defaultTopic;
        this.nowMs = nowMs;
    }

    /** Returns at least one message, or throws an exception that {@link #isRefusal} knows. */
    public static List<Line> parse(byte[] body, int length, @Nullable String defaultTopic, long nowMs) {
        if (!MessagePrinter.isUtf8(body, length)) {
            throw Problem.INVALID.because("the body is not UTF-8: give other bytes as value_base64 or key_base64");
        }
        try (JsonParser json = JSON.createParser(body, 0, length)) {
            return new MessageParser(json, defaultTopic, nowMs).lines();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether an exception tells the client what is wrong with its body. Any other is a bug. */
    public static boolean isRefusal(RuntimeException thrown) {
        return thrown instanceof ApiException;
    }

    private List<Line> lines() throws IOException {
        List<Line> lines = new ArrayList<>();
        try {
            while (json.nextToken() != null) {
                limit(lines.size() < Batches.MAX_MESSAGES, "a batch holds up to 65,536 messages");
                Line line = line();
                limit(line.bytes() <= MAX_MESSAGE_BYTES, "a message holds up to 1 MiB");
                lines.add(line);
            }
        } catch (StreamConstraintsException e) {
            throw Problem.TOO_LARGE.because(here("a field is too long. A message holds up to 1 MiB"));
        } catch (JsonProcessingException e) {
            throw Problem.INVALID.because(here(e.getOriginalMessage()));
        } catch (CharacterCodingException e) {
            throw Problem.INVALID.because(here("a string has half of a surrogate pair"));
        } catch (IllegalArgumentException e) {
            throw Problem.INVALID.because(here(String.valueOf(e.getMessage())));
        }
        require(!lines.isEmpty(), "the body is empty: give a JSON object on each line");
        return lines;
    }

    private Line line() throws IOException {
        require(json.hasToken(JsonToken.START_OBJECT), "give a JSON object on each line");
        String topic = defaultTopic;
        Bytes key = new Bytes();
        Bytes value = new Bytes();
        List<Header> headers = List.of();
        long timestamp = nowMs;
        for (String name = nextField(); name != null; name = nextField()) {
            switch (name) {
                case "topic" -> topic = isString() ? json.getText() : topic;
                case "key" -> key.readText();
                case "key_base64" -> key.readBase64();
                case "value" -> value.readText();
                case "value_base64" -> value.readBase64();
                case "headers" -> headers = headers();
                case "timestamp" -> timestamp = number(nowMs);
                case "position", "publisher", "slot", "earlier_deliveries" -> number(0);
                case "receipt" -> isString();
                default -> throw unknown(name, "topic, key, key_base64, value, value_base64, headers or timestamp");
            }
        }
        if (topic == null) {
            throw Problem.INVALID.because(here("give a topic, here or in the URL"));
        }
        String shared = topics.computeIfAbsent(topic, Topics::checkWritable);
        limit(topics.size() <= Batches.MAX_TOPICS, "a batch holds up to 1,024 topics");
        return new Line(shared, key.bytes, value.bytes, headers, timestamp);
    }

    private List<Header> headers() throws IOException {
        if (json.hasToken(JsonToken.VALUE_NULL)) {
            return List.of();
        }
        String form = "headers must be a list of objects, each with a key and a value";
        require(json.hasToken(JsonToken.START_ARRAY), form);
        List<Header> headers = new ArrayList<>();
        while (json.nextToken() != JsonToken.END_ARRAY) {
            require(json.hasToken(JsonToken.START_OBJECT), form);
            limit(++headerCount <= MAX_HEADERS, "a batch holds up to 65,536 headers");
            String key = null;
            Bytes value = new Bytes();
            for (String name = nextField(); name != null; name = nextField()) {
                switch (name) {
                    case "key" -> key = isString() ? json.getText() : null;
                    case "value" -> value.readText();
                    case "value_base64" -> value.readBase64();
                    default -> throw unknown(name, "key, value or value_base64 in a header");
                }
            }
            if (key == null) {
                throw Problem.INVALID.because(here(form));
            }
            headers.add(new Header(key, value.bytes));
        }
        return headers;
    }

    /** Moves to the next field's value, and returns its name, or null at the end of the object. */
    private @Nullable String nextField() throws IOException {
        String name = json.nextFieldName();
        if (name != null) {
            json.nextToken();
        }
        return name;
    }

    /** False for null. */
    private boolean isString() throws IOException {
        return isGiven(JsonToken.VALUE_STRING, "a string");
    }

    private long number(long ifNull) throws IOException {
        return isGiven(JsonToken.VALUE_NUMBER_INT, "a whole number") ? json.getLongValue() : ifNull;
    }

    private boolean isGiven(JsonToken wanted, String kind) throws IOException {
        if (!json.hasToken(wanted) && !json.hasToken(JsonToken.VALUE_NULL)) {
            throw Problem.INVALID.because(here(json.currentName() + " must be " + kind + " or null"));
        }
        return json.hasToken(wanted);
    }

    private ApiException unknown(String field, String known) {
        return Problem.INVALID.because(here("there is no field '" + field + "': use " + known));
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw Problem.INVALID.because(here(otherwise));
        }
    }

    private void limit(boolean holds, String rule) {
        if (!holds) {
            throw Problem.TOO_LARGE.because(here(rule + ": send less at once"));
        }
    }

    private String here(String problem) {
        return "line " + json.currentLocation().getLineNr() + ": " + problem;
    }

    /** A field that comes as text, in Base64 or both ways. Base64 counts, since it is exact. */
    private final class Bytes {
        byte @Nullable [] bytes;

        void readText() throws IOException {
            if (isString() && bytes == null) {
                bytes = encode(CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength()));
            }
        }

        /** Text fills as many bytes as it has characters only if it is ASCII, and then needs no second copy. */
        private byte[] encode(CharBuffer text) throws CharacterCodingException {
            ByteBuffer ascii = ByteBuffer.allocate(text.remaining());
            if (utf8.reset().encode(text.mark(), ascii, true).isUnderflow()) {
                return ascii.array();
            }
            ByteBuffer encoded = utf8.encode(text.reset());
            return Arrays.copyOf(encoded.array(), encoded.limit());
        }

        void readBase64() throws IOException {
            if (isString()) {
                bytes = Base64.getDecoder().decode(json.getText());
            }
        }
    }
}
