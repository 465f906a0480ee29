package io.weft.core.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Principal;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SelectorTest {
    private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);
    private static final Filter WANTED = new Filter(List.of("wanted"), Slots.ALL);
    private static final int IN_FIRST_VALUE = Batches.HEADER_BYTES + 20;

    private final Selector selector = new Selector(HEAP);

    @Test
    void aChecksumThatThePublisherGotWrongIsCorrected() throws IOException {
        ByteBuf forged = batch(50, Compression.NONE).setByte(IN_FIRST_VALUE, 7);

        ByteBuf items = select(block(forged)).items();

        BatchReader selection = new BatchReader().wrap(items, Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, 0));
        assertThat(selection.messages()).isEqualTo(1);
        assertThat(selection.isIntact(0)).isTrue();
        assertThat(selection.body(0).value()).contains(7);
    }

    @Test
    void aMessageThatChangedInTheCacheIsNotCorrected() {
        Block block = block(batch(50, Compression.NONE));
        block.items.setByte(Chunks.ITEM_HEADER_BYTES + IN_FIRST_VALUE, 7);

        assertThatThrownBy(() -> select(block)).hasMessageContaining("has changed in this node's memory");
    }

    @Test
    void batchesThatExpandAreCoveredAFewAtATime() throws IOException {
        ByteBuf small = batch(600_000, Compression.LZ4);

        Piece selected = select(block(small, small, small, small));

        assertThat(selected.count()).isEqualTo(2);
        assertThat(selected.end()).isEqualTo(4);
    }

    @ParameterizedTest
    @EnumSource(names = {"LZ4", "ZSTD"})
    void aPieceHoldsLittleMoreThanItIsChargedFor(Compression compression) throws IOException {
        ByteBuf items = select(block(batch(5 << 20, compression))).items();

        BatchReader selection = new BatchReader().wrap(items, Chunks.ITEM_HEADER_BYTES, Chunks.batchBytes(items, 0));
        assertThat(selection.body(0).value()).hasSize(5 << 20);
        assertThat(items.capacity()).isLessThan(4 * items.readableBytes());
    }

    @Test
    void smallSelectionsOfLargeBatchesAreCoveredAFewAtATime() throws IOException {
        ByteBuf large = batch(10, 5 << 20, Compression.ZSTD);

        Piece selected = select(block(large, large, large, large));

        assertThat(selected.count()).isEqualTo(2);
        assertThat(selected.end()).isEqualTo(4);
        assertThat(selected.expandedBytes()).isGreaterThan(10 << 20);
    }

    private static ByteBuf batch(int valueBytes, Compression compression) {
        return batch(valueBytes, valueBytes, compression);
    }

    private static ByteBuf batch(int wantedBytes, int otherBytes, Compression compression) {
        BatchBuilder builder = new BatchBuilder(HEAP, 0);
        builder.add("wanted", 0, 0, null, List.of(), new byte[wantedBytes], 0, wantedBytes);
        builder.add("other", 0, 0, null, List.of(), new byte[otherBytes], 0, otherBytes);
        return builder.finish(compression);
    }

    private Piece select(Block block) throws IOException {
        return selector.select(
                List.of(block), 0, Long.MAX_VALUE, WANTED, Principal.TRUSTED, Selector.enoughFor(Long.MAX_VALUE));
    }

    private static Block block(ByteBuf... batches) {
        ByteBuf items = Unpooled.buffer();
        for (int i = 0; i < batches.length; i++) {
            int length = batches[i].readableBytes();
            Chunks.writeItemHeader(items, 2L * i, length, new Records().crc(batches[i], 0, length));
            items.writeBytes(batches[i], 0, length);
        }
        return new Block(0, 2L * batches.length, batches.length, items, new BatchReader());
    }
}
