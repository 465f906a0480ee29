package io.weft.testing.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.BatchSplitter;
import io.weft.protocol.batch.Body;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Header;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Whatever a broker accepts as a batch, every reader must get through, and see the same in a selection of it. */
final class BatchesTarget implements Target {
    @Override
    public void run(byte[] input) {
        BatchReader batch = new BatchReader();
        try {
            batch.wrap(Unpooled.wrappedBuffer(input), 0, input.length);
        } catch (MalformedException e) {
            return;
        }
        ByteBuf out = Unpooled.buffer();
        int[] even = IntStream.range(0, batch.messages())
                .filter(message -> message % 2 == 0)
                .toArray();
        boolean corrected = new BatchSplitter(batch).write(even, even.length, out);
        assertThat(corrected).isEqualTo(!IntStream.of(even).allMatch(batch::isIntact));
        BatchReader selection = new BatchReader().wrap(out, 0, out.readableBytes());
        assertThat(selection.areIntact()).isTrue();
        for (int message = 0; message < batch.messages(); message++) {
            Object[] whole = contents(batch, message);
            if (message % 2 == 0) {
                assertThat(contents(selection, message / 2)).isEqualTo(whole);
            }
        }
    }

    @Override
    public List<byte[]> seeds() {
        return Stream.of(Compression.values()).map(BatchesTarget::sample).toList();
    }

    static byte[] sample(Compression compression) {
        BatchBuilder builder = new BatchBuilder(new UnpooledByteBufAllocator(false), 512);
        byte[] value = "value ".repeat(20).getBytes(UTF_8);
        builder.add("a", 1, 1000, value, List.of(new Header("trace", value)), value, 0, value.length);
        builder.add("b", 2, 1001, null, List.of(), value, 0, 6);
        builder.add("a", 3, 1002, null, List.of(new Header("empty", null)), null, 0, 0);
        return ByteBufUtil.getBytes(builder.finish(compression));
    }

    private static Object[] contents(BatchReader batch, int message) {
        Body body = batch.body(message);
        return new Object[] {
            body.isReadable(),
            body.timestampMs(),
            body.key(),
            body.value(),
            body.headers(),
            batch.topic(message),
            batch.routing(message),
            batch.place(message),
            batch.checksum(message)
        };
    }
}
