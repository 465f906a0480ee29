package io.weft.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.protocol.record.Crcs;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class BatchFormatTest {
    private static final UnpooledByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

    record Sent(String topic, int routing, long timestampMs, byte[] key, List<Header> headers, byte[] value) {}

    @Provide
    Arbitrary<List<Sent>> batches() {
        Arbitrary<byte[]> bytes = Arbitraries.oneOf(
                        Arbitraries.bytes().array(byte[].class).ofMaxSize(200),
                        Arbitraries.integers().between(0, 20_000).map(byte[]::new))
                .injectNull(0.2);
        Arbitrary<Header> header =
                Combinators.combine(Arbitraries.of("", "trace", "größe"), bytes).as(Header::new);
        return Combinators.combine(
                        Arbitraries.of("a", "orders", "Aa", "BB", "x".repeat(Topics.MAX_NAME_LENGTH)),
                        Arbitraries.integers().greaterOrEqual(0),
                        Arbitraries.longs(),
                        bytes,
                        header.list().ofMaxSize(3),
                        bytes)
                .as(Sent::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(12);
    }

    @Property(tries = 100)
    void joinedChecksumsAreThatOfTheWhole(@ForAll long seed, @ForAll @IntRange(max = 24) int sizeBits) {
        Random random = new Random(seed);
        int rest = (1 << sizeBits) + random.nextInt(300) - 1;
        byte[] bytes = new byte[Batches.HEADER_BYTES + rest];
        random.nextBytes(bytes);
        ByteBuf all = Unpooled.wrappedBuffer(bytes);
        Records checksums = new Records();

        int joined = Crcs.join(
                checksums.crc(all, 0, Batches.HEADER_BYTES), checksums.crc(all, Batches.HEADER_BYTES, rest), rest);

        assertThat(joined).isEqualTo(checksums.crc(all, 0, bytes.length));
    }

    @Property(tries = 300)
    void everyFieldComesBack(@ForAll("batches") List<Sent> sent, @ForAll Compression compression) {
        ByteBuf batch = build(sent, compression);
        ByteBuf inFrame = Unpooled.buffer().writeZero(7).writeBytes(batch).writeZero(3);

        BatchReader reader = new BatchReader().wrap(inFrame, 7, inFrame.readableBytes() - 10);

        assertThat(reader.publisher()).isEqualTo(77);
        assertThat(reader.firstSequence()).isEqualTo(1000);
        assertThat(reader.messages()).isEqualTo(sent.size());
        for (int i = 0; i < sent.size(); i++) {
            assertIs(reader, i, sent.get(i));
        }
    }

    @Property(tries = 300)
    void theEstimateOfSizeIsNeverTooLow(@ForAll("batches") List<Sent> sent) {
        long estimate = sent.stream()
                .mapToLong(m -> BatchBuilder.overheadBytes(m.topic)
                        + BatchBuilder.headerBytes(m.headers)
                        + length(m.key)
                        + length(m.value))
                .sum();

        assertThat((long) build(sent, Compression.NONE).readableBytes())
                .isLessThanOrEqualTo(Batches.HEADER_BYTES + estimate);
    }

    @Property(tries = 300)
    void aSelectionKeepsPlacesAndChecksumsAndNamesNoOtherTopic(
            @ForAll("batches") List<Sent> sent, @ForAll Compression compression, @ForAll int mask) {
        int[] wanted = IntStream.range(0, sent.size())
                .filter(i -> (mask >> i & 1) == 1)
                .toArray();
        ByteBuf out = Unpooled.buffer();

        BatchSplitter splitter = new BatchSplitter(read(build(sent, compression)));
        splitter.write(new int[] {sent.size() - 1}, 1, Unpooled.buffer());

        boolean corrected = wanted.length > 0 && splitter.write(wanted, wanted.length, out);

        assertThat(corrected).isFalse();
        assertThat(out.readableBytes()).isLessThanOrEqualTo(splitter.mostBytes(wanted, wanted.length));
        for (int i = 0; i < wanted.length; i++) {
            BatchReader selection = read(out);
            assertThat(selection.messages()).isEqualTo(wanted.length);
            assertThat(selection.place(i)).isEqualTo(wanted[i]);
            assertThat((long) selection.topicCount())
                    .isEqualTo(IntStream.of(wanted)
                            .mapToObj(m -> sent.get(m).topic)
                            .distinct()
                            .count());
            assertIs(selection, i, sent.get(wanted[i]));
        }
    }

    /** Whatever a broker would take, every reader can get through. */
    @Property(tries = 3000)
    void aDamagedBatchIsRefusedWholeOrReadsWithoutFailing(
            @ForAll("batches") List<Sent> sent,
            @ForAll Compression compression,
            @ForAll @Size(min = 1, max = 4) List<@IntRange(min = -120, max = 120) Integer> places,
            @ForAll byte flip) {
        ByteBuf batch = build(sent, compression);
        for (int place : places) {
            int index = Math.floorMod(place, batch.readableBytes());
            batch.setByte(index, batch.getByte(index) ^ flip);
        }
        BatchReader reader;
        try {
            reader = read(batch);
        } catch (MalformedException refused) {
            return;
        }

        for (int i = 0; i < reader.messages(); i++) {
            Body body = reader.body(i);
            assertThat(Topics.isValid(reader.topic(i))).isTrue();
            assertThat(length(body.key())
                            + length(body.value())
                            + body.headers().size())
                    .isLessThanOrEqualTo(body.isReadable() ? reader.bodyBytes() : 0);
        }
        ByteBuf all = Unpooled.buffer();
        boolean corrected = new BatchSplitter(reader)
                .write(IntStream.range(0, reader.messages()).toArray(), reader.messages(), all);
        assertThat(corrected).isEqualTo(!reader.areIntact());
        assertThat(read(all).areIntact()).isTrue();
        assertThat(read(all).messages()).isEqualTo(reader.messages());
    }

    @Example
    void aBatchThatOutgrowsItsSmallBufferLeavesTheHeapWithItsBytes() {
        UnpooledByteBufAllocator direct = new UnpooledByteBufAllocator(true);
        BatchBuilder grown = new BatchBuilder(direct, 0, 64 << 10);
        BatchBuilder large = new BatchBuilder(direct, 64 << 10);
        byte[] value = new byte[1000];
        for (int i = 0; i < 60; i++) {
            value[i] = (byte) i;
            grown.add("t", i, i, null, List.of(), value, 0, value.length);
            large.add("t", i, i, null, List.of(), value, 0, value.length);
        }

        ByteBuf bytes = grown.finish(Compression.NONE);
        large.finish(Compression.NONE);

        assertThat(bytes.isDirect()).isTrue();
        assertThat(grown.crcAfterHeader()).isEqualTo(large.crcAfterHeader());
        grown.discard();
        large.discard();
    }

    @Example
    void aChangedBodyRoutingNumberOrPlaceFailsTheMessagesChecksum() {
        ByteBuf selection = Unpooled.buffer();
        new BatchSplitter(read(build(List.of(small()), Compression.NONE))).write(new int[] {0}, 1, selection);
        int row = selection.readableBytes() - "orders".length() - 1 - 18;

        for (int index : new int[] {Batches.HEADER_BYTES + 20, row + 5, row + 17, selection.readableBytes() - 1}) {
            ByteBuf changed = selection.copy().setByte(index, selection.getByte(index) ^ 1);
            assertThat(read(changed).isIntact(0)).isFalse();
        }
    }

    /** There are more names than the reader remembers, so some share a slot. */
    @Example
    void oneReaderTellsApartNamesOfEveryLengthThatDifferInOneLetter() {
        BatchReader reader = new BatchReader();
        for (int length = 1; length <= Topics.MAX_NAME_LENGTH; length++) {
            for (int place = 0; place < length; place++) {
                String name = "a".repeat(place) + "b" + "a".repeat(length - place - 1);
                ByteBuf batch = build(List.of(new Sent(name, 3, 4, null, List.of(), null)), Compression.NONE);

                assertThat(reader.wrap(batch, 0, batch.readableBytes()).topic(0))
                        .isEqualTo(name);
                batch.setByte(batch.readableBytes() - length + place, '/');
                assertThatThrownBy(() -> reader.wrap(batch, 0, batch.readableBytes()))
                        .isInstanceOf(MalformedException.class);
            }
        }
    }

    @Example
    void everyTruncationIsRefused() {
        ByteBuf batch = build(List.of(small(), small()), Compression.NONE);

        for (int length = 0; length < batch.readableBytes(); length++) {
            ByteBuf shorter = batch.slice(0, length);
            assertThatThrownBy(() -> read(shorter)).isInstanceOf(MalformedException.class);
        }
    }

    @Example
    void theFormatOfVersionOneStaysReadable() {
        String stored = ByteBufUtil.hexDump(
                build(List.of(new Sent("t", 5, 9, new byte[] {1}, List.of(), null)), Compression.NONE));

        assertThat(stored)
                .isEqualTo("0100000100000001000000000000004d00000000000003e80000000c" + "000000000000000902010000"
                        + "0000000000050000000c31950490" + "0174");
    }

    @Example
    void oneSmallMessageCostsSixtyBytesMore() {
        assertThat(build(List.of(small()), Compression.NONE).readableBytes()).isEqualTo(160);
    }

    @Example
    void bothCompressionsShrinkRepetitiveBodies() {
        List<Sent> sent = IntStream.range(0, 50).mapToObj(i -> small()).toList();

        for (Compression compression : List.of(Compression.LZ4, Compression.ZSTD)) {
            assertThat(build(sent, compression).readableBytes()).isLessThan(1000);
        }
    }

    private static Sent small() {
        return new Sent("orders", 3, 4, null, List.of(), "v".repeat(100).getBytes(UTF_8));
    }

    private static ByteBuf build(List<Sent> sent, Compression compression) {
        BatchBuilder builder = new BatchBuilder(HEAP, 0);
        for (Sent m : sent) {
            builder.add(m.topic, m.routing, m.timestampMs, m.key, m.headers, m.value, 0, length(m.value));
        }
        ByteBuf batch = builder.finish(compression);
        Batches.stamp(batch, 0, 77, 1000);
        return batch;
    }

    private static BatchReader read(ByteBuf batch) {
        return new BatchReader().wrap(batch, 0, batch.readableBytes());
    }

    private static void assertIs(BatchReader reader, int message, Sent expected) {
        Body body = reader.body(message);
        assertThat(body.isReadable()).isTrue();
        assertThat(body.timestampMs()).isEqualTo(expected.timestampMs);
        assertThat(body.key()).isEqualTo(expected.key);
        assertThat(body.headers()).isEqualTo(expected.headers);
        assertThat(body.value()).isEqualTo(expected.value);
        assertThat(reader.topic(message)).isEqualTo(expected.topic);
        assertThat(reader.routing(message)).isEqualTo(expected.routing);
        assertThat(reader.isIntact(message)).isTrue();
    }

    private static int length(byte[] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
