package io.weft.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreambleTest {
    private static final int MESSAGES = 50;
    private static final int PARTITION = 7;

    @ParameterizedTest
    @CsvSource({"ZSTD, 1", "ZSTD, 3", "LZ4, 49"})
    void pinsSurviveCompressionAndSelection(Compression compression, int every) {
        BatchReader batch = read(build(i -> i % every == 0).finish(compression));
        ByteBuf selected = Unpooled.buffer();
        int[] even = IntStream.range(0, MESSAGES / 2).map(i -> 2 * i).toArray();
        new BatchSplitter(batch).write(even, even.length, selected);

        assertThat(read(selected).messages()).isEqualTo(MESSAGES / 2);
        for (BatchReader each : List.of(batch, read(selected))) {
            assertThat(each.compression()).isEqualTo(Compression.ZSTD);
            assertThat(each.areIntact() && each.areReadable()).isTrue();
            for (int i = 0; i < each.messages(); i++) {
                assertThat(each.partitioning(i)).isEqualTo(each.place(i) % every == 0 ? PARTITION : each.routing(i));
            }
        }
    }

    @Test
    void soDoThoseOfBodiesThatAreAddedWhole() {
        ByteBuf plain = build(i -> i % 3 == 1).finish(Compression.NONE);
        BatchBuilder builder = new BatchBuilder(UnpooledByteBufAllocator.DEFAULT, 0);
        int rows = plain.writerIndex() - 2 - MESSAGES * Batches.ROW_BYTES;
        int start = 0;
        for (int i = 0; i < MESSAGES; i++) {
            int end = plain.getInt(rows + i * Batches.ROW_BYTES + 6);
            builder.addBody("t", Batches.pin(i, PARTITION), plain.slice(Batches.HEADER_BYTES + start, end - start));
            start = end;
        }

        BatchReader batch = read(builder.finish(Compression.ZSTD));

        assertThat(batch.compression()).isEqualTo(Compression.ZSTD);
        assertThat(batch.areIntact() && batch.areReadable()).isTrue();
        for (int i = 0; i < MESSAGES; i++) {
            assertThat(batch.isPinned(i)).isEqualTo(i % 3 == 1);
        }
    }

    /** Filtered readers would see other partitions than the index has counted. */
    @Test
    void aPreambleThatContradictsTheBodiesIsNotReadable() {
        ByteBuf bytes = build(i -> i > 0).finish(Compression.ZSTD);

        bytes.setByte(Batches.HEADER_BYTES + 9, 2);

        assertThat(read(bytes).areReadable()).isFalse();
    }

    private static BatchBuilder build(IntPredicate pinned) {
        BatchBuilder builder = new BatchBuilder(UnpooledByteBufAllocator.DEFAULT, 0);
        for (int i = 0; i < MESSAGES; i++) {
            builder.add("t", Batches.pin(i, PARTITION), pinned.test(i), i, null, List.of(), new byte[100], 0, 100);
        }
        return builder;
    }

    private static BatchReader read(ByteBuf bytes) {
        return new BatchReader().wrap(bytes, 0, bytes.writerIndex());
    }
}
