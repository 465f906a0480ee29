package io.weft.testing.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SliceBody;
import io.weft.core.epoch.SliceCursor;
import io.weft.protocol.wire.Handwritten;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import io.weft.testing.formats.WireTypes;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the code that reads and writes without reflection to the declarations that are pinned. */
class HandwrittenTest {
    private static final int SEEDS = 200;

    @Test
    void aRecordWritesAndReadsWhatItDeclares() throws ReflectiveOperationException {
        List<Class<?>> types = WireTypes.ALL.stream()
                .filter(Handwritten.class::isAssignableFrom)
                .toList();
        assertThat(types).contains(Propose.class);
        for (Class<?> type : types) {
            for (int seed = 0; seed < SEEDS; seed++) {
                Object value = choose(type, seed);
                byte[] bytes = Wire.toBytes(type, value);
                assertThat(bytes).as("%s", value).isEqualTo(declared(type, value));
                assertThat(declared(type, Wire.fromBytes(bytes, type))).isEqualTo(bytes);
            }
        }
    }

    @Test
    void aProposalShowsWhatWasProposed() throws ReflectiveOperationException {
        Proposal view = new Proposal();
        for (int seed = 0; seed < SEEDS; seed++) {
            Propose any = choose(Propose.class, seed);
            int[] ends = new Random(seed).ints(any.segments().length).toArray();
            Propose sent = new Propose(
                    any.shard(),
                    any.generation(),
                    any.sliceNumber(),
                    any.messages(),
                    any.body(),
                    any.viewVersion(),
                    any.segments(),
                    ends);
            byte[] bytes = declared(Propose.class, sent);
            ByteBuf in = Unpooled.buffer()
                    .writeByte(7)
                    .writeBytes(bytes)
                    .writeByte(7)
                    .skipBytes(1);
            view.read(in);
            assertThat(in.readableBytes()).isOne();
            assertThat(new Propose(
                            view.shard(),
                            view.generation(),
                            view.sliceNumber(),
                            view.messages(),
                            body(view),
                            view.viewVersion(),
                            IntStream.range(0, view.segments())
                                    .mapToLong(view::segment)
                                    .toArray(),
                            IntStream.range(0, view.segments())
                                    .map(view::segmentEnd)
                                    .toArray()))
                    .satisfies(read -> assertThat(declared(Propose.class, read)).isEqualTo(bytes));
            assertNoPrefixIsRead(bytes, view::read);
        }
    }

    @Test
    void anEpochShowsAndCopiesItsSlices() throws ReflectiveOperationException {
        Granted view = new Granted();
        for (int seed = 0; seed < SEEDS; seed++) {
            var sent = choose(io.weft.testing.formats.Epoch.class, seed);
            byte[] bytes = declared(sent.getClass(), sent);
            Epoch epoch =
                    Wire.fromBytes(bytes, Epoch.class).copyTo(Unpooled.buffer().writeByte(7));
            ByteBuf copy = Unpooled.buffer();
            Epoch.begin(copy, epoch.number(), epoch.firstPosition(), epoch.wallMs(), epoch.slices());
            view.start(epoch);
            long position = sent.firstPosition();
            for (var slice : sent.slices()) {
                assertThat(view.next()).isTrue();
                assertThat(List.of(view.generation(), view.sliceNumber(), view.firstPosition(), body(view)))
                        .isEqualTo(List.of(slice.generation(), slice.sliceNumber(), position, slice.body()));
                assertThat(view.overlaps(1, 3)).isEqualTo(slice.firstBucket() < 3 && slice.endBucket() > 1);
                position += slice.messages();
                view.write(copy);
            }
            assertThat(view.next()).isFalse();
            assertThat(epoch.endPosition()).isEqualTo(position);
            assertThat(ByteBufUtil.getBytes(copy)).isEqualTo(bytes);
            assertNoPrefixIsRead(bytes, Epoch::read);
        }
    }

    @Test
    void aStringIsWrittenAsTheJdkEncodesIt() {
        for (String text : List.of("", "plain", "café", "\ud83d\ude00", "\ud800", "\ud800é")) {
            assertThat(Wire.toBytes(String.class, text)).isEqualTo(Wire.toBytes(byte[].class, text.getBytes(UTF_8)));
        }
    }

    /** The pinned forms give both one name. */
    @Test
    void aBufferIsWrittenAsAnArrayIs() {
        byte[] array = Wire.toBytes(byte[].class, new byte[] {1, 2, 3});

        assertThat(Wire.toBytes(
                        ByteBuf.class,
                        Unpooled.wrappedBuffer(new byte[] {0, 1, 2, 3}).skipBytes(1)))
                .isEqualTo(array);
        assertThat(ByteBufUtil.getBytes(Wire.fromBytes(array, ByteBuf.class))).containsExactly(1, 2, 3);
    }

    private static void assertNoPrefixIsRead(byte[] bytes, Consumer<ByteBuf> read) {
        for (int length = 0; length < bytes.length; length += 1 + length / 100) {
            ByteBuf prefix = Unpooled.wrappedBuffer(bytes).writerIndex(length);
            assertThatThrownBy(() -> read.accept(prefix)).isInstanceOf(MalformedException.class);
        }
    }

    private static SliceBody body(SliceCursor view) {
        return view.stored() != null
                ? new SliceBody.Stored(view.stored())
                : new SliceBody.Inline(view.body().slice(view.bodyIndex(), view.bodyBytes()));
    }

    private static <T> T choose(Class<T> type, int seed) throws ReflectiveOperationException {
        byte[] input = new byte[600];
        new Random(seed).nextBytes(input);
        return type.cast(new Choices(input).value(type));
    }

    private static byte[] declared(Type type, Object value) throws ReflectiveOperationException {
        ByteBuf out = Unpooled.buffer();
        if (type instanceof ParameterizedType list) {
            out.writeInt(((List<?>) value).size());
            for (Object element : (List<?>) value) {
                out.writeBytes(declared(list.getActualTypeArguments()[0], element));
            }
        } else if (value instanceof Record) {
            if (((Class<?>) type).isInterface()) {
                out.writeInt(Wire.tag(value.getClass()));
            }
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                component.getAccessor().setAccessible(true);
                Object part = component.getAccessor().invoke(value);
                if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                    out.writeBoolean(part != null);
                }
                out.writeBytes(part == null ? new byte[0] : declared(component.getGenericType(), part));
            }
        } else {
            Wire.write(out, (Class<?>) type, value);
        }
        return ByteBufUtil.getBytes(out);
    }
}
