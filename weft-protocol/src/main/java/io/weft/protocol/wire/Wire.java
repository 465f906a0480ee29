package io.weft.protocol.wire;

import static io.weft.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Objects;

/**
 * Encodes records, so that a message's declaration is its only definition. Whatever is sent for each batch has a
 * hand-written layout instead.
 *
 * <p>Components are written in order, big-endian: {@code boolean}, {@code int}, {@code long}, {@code double}, enums (a
 * byte), strings, {@code byte[]}, {@code int[]}, {@code long[]} and lists (each after a 4-byte length), records, and
 * sealed interfaces of records (after the record's tag). A {@code @Nullable} component follows a presence byte. A record's
 * {@link Tag} and components are part of the format, but it can gain {@link Added} ones.
 *
 * <p>A {@code ByteBuf} is written as a {@code byte[]} is, and read as a view of the input. See also {@link Handwritten}.
 */
public final class Wire {
    private static final ClassValue<Codec> CODECS = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            return Codecs.of(type);
        }
    };

    private static final ClassValue<Class<?>> REPLIES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> request) {
            for (Type face : request.getGenericInterfaces()) {
                if (face instanceof ParameterizedType generic
                        && Request.class.isAssignableFrom((Class<?>) generic.getRawType())) {
                    return (Class<?>) generic.getActualTypeArguments()[0];
                }
            }
            throw new IllegalArgumentException(request + " does not name its reply");
        }
    };

    private static final ClassValue<Integer> TAGS = new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
            return Objects.requireNonNull(type.getAnnotation(Tag.class), () -> type + " has no @Tag")
                    .value();
        }
    };

    private Wire() {}

    /** Writes a value as the given type, which is its own class or a sealed interface of it. */
    public static <T> void write(ByteBuf out, Class<? extends T> type, T value) {
        CODECS.get(type).write(out, value);
    }

    /** Reads a value, or throws {@link MalformedException}. */
    public static <T> T read(ByteBuf in, Class<T> type) {
        try {
            return type.cast(CODECS.get(type).read(in));
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedException("truncated " + type.getSimpleName(), e);
        }
    }

    public static <T> byte[] toBytes(Class<? extends T> type, T value) {
        ByteBuf out = Unpooled.buffer();
        write(out, type, value);
        return ByteBufUtil.getBytes(out);
    }

    public static <T> T fromBytes(byte[] bytes, Class<T> type) {
        return read(Unpooled.wrappedBuffer(bytes), type);
    }

    public static void writeString(ByteBuf out, String text) {
        if (ByteBufUtil.utf8Bytes(text) == text.length()) {
            ByteBufUtil.writeAscii(out.writeInt(text.length()), text);
        } else {
            writeBytes(out, text.getBytes(UTF_8));
        }
    }

    public static String readString(ByteBuf in) {
        return in.readString(readLength(in, 1), UTF_8);
    }

    public static void writeBytes(ByteBuf out, byte[] bytes) {
        out.writeInt(bytes.length).writeBytes(bytes);
    }

    public static byte[] readBytes(ByteBuf in) {
        byte[] bytes = new byte[readLength(in, 1)];
        in.readBytes(bytes);
        return bytes;
    }

    /** A length is checked against the bytes at hand before anything is allocated for it. */
    public static int readLength(ByteBuf in, int elementBytes) {
        int length = in.readInt();
        require(length >= 0 && length <= in.readableBytes() / elementBytes, "length beyond the end of the frame");
        return length;
    }

    public static int tag(Class<?> type) {
        return TAGS.get(type);
    }

    @SuppressWarnings("unchecked")
    public static <R> Class<R> replyType(Request<R> request) {
        return (Class<R>) REPLIES.get(request.getClass());
    }

    @SuppressWarnings("unchecked")
    public static <R> Class<R> replyType(Class<? extends Request<R>> type) {
        return (Class<R>) REPLIES.get(type);
    }

    /** Writes and reads one type. */
    interface Codec {
        void write(ByteBuf out, Object value);

        Object read(ByteBuf in);
    }
}
