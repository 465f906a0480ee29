package io.weft.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.From;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class DigestFormatTest {
    private final DigestWriter writer = new DigestWriter();

    record Sent(String topic, int routing, boolean pinned, long timestampMs, int valueBytes) {
        Row row() {
            int keyBytes = !pinned ? 1 : routing / 256 < Batches.MAX_PARTITIONS ? 4 : 3;
            int bodyBytes = Long.BYTES + keyBytes + 1 + 1 + 1 + valueBytes;
            return new Row(
                    Topics.id(topic),
                    pinned ? routing / 256 % Batches.MAX_PARTITIONS : routing,
                    routing % 256,
                    bodyBytes,
                    timestampMs);
        }
    }

    record Row(long topic, int partitioning, int slot, int bodyBytes, long timestampMs) {}

    /** Routing numbers are often a stride apart, as those of one Kafka partition are. */
    @Provide
    Arbitrary<List<Sent>> batches() {
        return Combinators.combine(
                        Arbitraries.of(List.of("a"), List.of("Aa", "BB", "orders")),
                        Arbitraries.of(0, 1, 6, 256, 3 * 256),
                        Arbitraries.integers().between(0, 1 << 30),
                        Arbitraries.of(List.of(false), List.of(true), List.of(false, true)))
                .flatAs((topics, stride, base, pins) -> Combinators.combine(
                                Arbitraries.of(topics),
                                Arbitraries.integers().between(0, 1 << 20).map(steps -> base + steps * stride),
                                Arbitraries.of(pins),
                                Arbitraries.longs(),
                                Arbitraries.integers().between(0, 120))
                        .as(Sent::new)
                        .list()
                        .ofMinSize(1)
                        .ofMaxSize(8));
    }

    @Property(tries = 500, seed = "1")
    void aDigestSaysWhatItsBatchHolds(
            @ForAll("batches") List<Sent> sent,
            @ForAll Compression compression,
            @ForAll @IntRange(min = 1, max = 12) int partitions) {
        List<Row> rows = sent.stream().map(Sent::row).toList();

        DigestHeader header = digest(sent, compression);

        assertThat(visit(header)).isEqualTo(rows);
        assertThat(header.hasOneTopic()).isEqualTo(values(rows, Row::topic).size() == 1);
        assertThat(rows).allMatch(row -> (header.topicBits() & DigestHeader.bitOf(Topics.bucket(row.topic))) != 0);
        assertThat(header.partition(partitions))
                .isEqualTo(header.hasOneTopic() ? only(rows, row -> row.partitioning % partitions) : -1);
        assertThat(header.slot()).isEqualTo(only(rows, Row::slot));
        assertThat(header.bodyBytes())
                .isEqualTo(rows.stream().mapToInt(Row::bodyBytes).sum());
        assertThat(header.latestMs())
                .isEqualTo(rows.stream().mapToLong(Row::timestampMs).max().orElseThrow());
    }

    @Property(tries = 100, seed = "1")
    void headersComeBackFromDescriptorsHoldsAndSlices(
            @ForAll @Size(max = 6) List<@From("batches") List<Sent>> batches) {
        PackedDigestHeaders packer = new PackedDigestHeaders();
        ByteBuf packed = Unpooled.buffer();
        List<String> sent = new ArrayList<>();
        DigestHeader header = new DigestHeader();
        long[] words = new long[DigestHeader.WORDS];
        for (List<Sent> batch : batches) {
            DigestHeader made = batch.size() == 3 ? new DigestHeader() : digest(batch, Compression.NONE);
            sent.add(hex(made));
            header.read(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex(made))), 0);
            header.write(words, 0);
            header.read(words, 0);
            pack(packer, header, packed);
        }

        packer.reset();
        PackedEntry entry = new PackedEntry();
        for (String expected : sent) {
            entry.beginReading(packed);
            packer.read(entry, header);
            entry.endReading(packed);
            assertThat(hex(header)).isEqualTo(expected);
        }
        assertThat(packed.isReadable()).isFalse();
    }

    @Property(tries = 200, seed = "1")
    void batchesComeBackFromPackedSlices(
            @ForAll @Size(max = 12) List<@From("batches") List<Sent>> batches, @ForAll long seed) {
        Random random = new Random(seed);
        SlicePacking packing = new SlicePacking();
        ByteBuf packed = Unpooled.buffer();
        List<String> sent = new ArrayList<>();
        OrderedBatch batch = new OrderedBatch();
        for (List<Sent> messages : batches) {
            batch.digest.copyFrom(messages.size() == 3 ? new DigestHeader() : digest(messages, Compression.NONE));
            batch.segment = random.nextBoolean() ? batch.segment : random.nextLong();
            batch.offset = random.nextInt() >>> random.nextInt(1, 32);
            batch.length = random.nextInt(1 << 25);
            batch.messages = messages.size();
            batch.tag = random.nextBoolean() ? Tags.of("a", batch.digest.slot() + 1) : random.nextInt(1 << 22);
            sent.add(describe(batch));
            packing.write(batch, packed);
        }

        packing.reset();
        for (String expected : sent) {
            packing.read(packed, batch);
            assertThat(describe(batch)).isEqualTo(expected);
        }
        assertThat(packed.isReadable()).isFalse();
    }

    @Example
    void aSingleMessageThatFollowsAnotherTakesTwelveBytesOfASlice() {
        OrderedBatch batch = new OrderedBatch();
        batch.digest.copyFrom(digest(List.of(new Sent("abc", 7, false, 1000, 5)), Compression.NONE));
        batch.segment = 3;
        batch.offset = 20;
        batch.length = 60;
        batch.messages = 1;
        batch.tag = Tags.of(5, 8);
        SlicePacking packing = new SlicePacking();
        ByteBuf packed = Unpooled.buffer();
        packing.write(batch, packed);
        batch.offset += batch.length;
        packing.write(batch, packed);

        assertThat(ByteBufUtil.hexDump(packed))
                .isEqualTo("05" + "0100ba7816bf8f01cfead00f000000071100" + "062856000a08" + "00" + "01bb00000000071100"
                        + "0056");
    }

    @Example
    void anEntryThatIsCutShortIsRefusedAlthoughTheWholeWasReadBefore() {
        OrderedBatch batch = new OrderedBatch();
        batch.digest.copyFrom(digest(List.of(new Sent("abc", 7, false, 1000, 5)), Compression.NONE));
        batch.segment = Long.MAX_VALUE;
        SlicePacking packing = new SlicePacking();
        ByteBuf packed = Unpooled.buffer();
        packing.write(batch, packed);
        packing.read(packed.slice(), batch);

        for (int length = 0; length < packed.readableBytes(); length++) {
            ByteBuf cut = packed.slice(0, length);
            assertThatThrownBy(() -> packing.read(cut, batch)).isInstanceOf(MalformedException.class);
        }
    }

    private static void pack(PackedDigestHeaders packer, DigestHeader header, ByteBuf out) {
        PackedEntry entry = new PackedEntry();
        packer.write(header, entry);
        entry.endWriting(out);
    }

    private String describe(OrderedBatch batch) {
        return List.of(batch.segment, batch.offset, batch.length, batch.messages, batch.tag) + hex(batch.digest);
    }

    @Example
    void theStoredBytesStayAsTheyAre() {
        DigestHeader header = digest(
                List.of(new Sent("abc", 7, false, 1000, 5), new Sent("abc", 19, false, 999, 0)), Compression.NONE);
        ByteBuf packed = Unpooled.buffer();
        pack(new PackedDigestHeaders(), header, packed);

        assertThat(ByteBufUtil.hexDump(writer.rows()))
                .isEqualTo("8100000100000002" + "ba7816bf8f01cfea" + "0000000711d00f" + "000000130c01");
        assertThat(ByteBufUtil.hexDump(packed)).isEqualTo("0500ba7816bf8f01cfea" + "d00f" + "00000007" + "1d290c");
    }

    private DigestHeader digest(List<Sent> sent, Compression compression) {
        BatchBuilder builder = new BatchBuilder(new UnpooledByteBufAllocator(false, true), 0);
        for (Sent each : sent) {
            byte[] value = new byte[each.valueBytes];
            builder.add(
                    each.topic,
                    each.routing,
                    each.pinned,
                    each.timestampMs,
                    new byte[1],
                    List.of(),
                    value,
                    0,
                    value.length);
        }
        ByteBuf batch = builder.finish(sent.stream().anyMatch(Sent::pinned) ? Compression.NONE : compression);
        writer.digest(new BatchReader().wrap(batch, 0, batch.readableBytes()));
        return writer.header();
    }

    private List<Row> visit(DigestHeader header) {
        List<Row> rows = new ArrayList<>();
        DigestRows.Visitor visitor = (position, topic, partitioning, slot, bodyBytes, timestampMs) -> {
            assertThat(position).isEqualTo(100 + rows.size());
            rows.add(new Row(topic, partitioning, slot, bodyBytes, timestampMs));
        };
        if (header.rowsBytes() == 0) {
            DigestRows.visit(header, 100, visitor);
        } else {
            DigestRows.visit(writer.rows(), 100, visitor);
        }
        return rows;
    }

    private static String hex(DigestHeader header) {
        ByteBuf bytes = Unpooled.buffer();
        header.write(bytes);
        return ByteBufUtil.hexDump(bytes);
    }

    private static <T> Set<T> values(List<Row> rows, Function<Row, T> field) {
        return rows.stream().map(field).collect(Collectors.toSet());
    }

    private static int only(List<Row> rows, Function<Row, Integer> field) {
        return values(rows, field).size() == 1 ? field.apply(rows.get(0)) : -1;
    }
}
