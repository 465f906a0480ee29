package io.weft.testing.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

/** Batches that are produced compressed stay so, and every consumer gets what it can read. */
class KafkaCompressionTest extends OnThreeListeners {
    private static final int COUNT = 200;
    private static final List<SimpleRecord> RECORDS = IntStream.range(0, COUNT)
            .mapToObj(i -> new SimpleRecord(
                    5000 - i % 7,
                    i % 3 == 0 ? null : ("key " + i).getBytes(UTF_8),
                    ("{\"order\": " + i + "}").repeat(100).getBytes(UTF_8)))
            .toList();

    @ParameterizedTest
    @EnumSource(mode = Mode.EXCLUDE, names = "NONE")
    void aWholeBatchIsFetchedInItsProducersCodec(CompressionType codec) throws Exception {
        String topic = "whole-" + codec;
        cluster.create(topic, 1);
        MemoryRecords sent = produce(topic, codec);

        try (Line line = toLeader(topic)) {
            MemoryRecords fetched = fetch(line, topic, 0, 11);
            assertHas(fetched, 0, codec);
            assertThat(afterHeader(fetched)).isEqualTo(afterHeader(sent));
            assertHas(fetch(line, topic, 150, 11), 150, CompressionType.NONE);
        }
        try (Line other = line(leader(topic) % 3 + 1)) {
            assertHas(fetch(other, topic, 0, 11), 0, codec);
        }
    }

    @Test
    void itIsStoredCompressed() throws Exception {
        cluster.create("stored", 1);
        double before = cluster.metric("weft_broker_bytes_total");

        produce("stored", CompressionType.SNAPPY);

        int plainBytes = batchIn(CompressionType.NONE).sizeInBytes();
        assertThat(cluster.metric("weft_broker_bytes_total") - before).isBetween(1.0, plainBytes / 10.0);
        assertThat(cluster.readAll("stored")).hasSize(COUNT).allMatch(message -> message.partition() == 0);
    }

    @Test
    void consumersThatCannotTakeItAsItIsGetItExpanded() throws Exception {
        cluster.create("expanded", 1);
        try (Admin admin = cluster.admin()) {
            NewTopic plain = new NewTopic("plain", 1, (short) 1).configs(Map.of("compression.type", "uncompressed"));
            admin.createTopics(List.of(plain)).all().get();
        }
        produce("expanded", CompressionType.ZSTD);
        produce("plain", CompressionType.GZIP);

        try (Line line = toLeader("expanded")) {
            assertHas(fetch(line, "expanded", 0, 9), 0, CompressionType.NONE);
            assertHas(fetch(line, "plain", 0, 11), 0, CompressionType.NONE);
            line.setClientId("weft.position");
            assertThat(fetch(line, "expanded", 0, 11).records())
                    .hasSize(COUNT)
                    .allMatch(record -> record.headers().length == 1);
        }
    }

    @ParameterizedTest
    @EnumSource(mode = Mode.EXCLUDE, names = "NONE")
    void aBombIsRefusedAndTheConnectionGoesOn(CompressionType codec) throws Exception {
        String topic = "bomb-" + codec;
        cluster.create(topic, 1);
        MemoryRecords bomb =
                MemoryRecords.withRecords(Compression.of(codec).build(), new SimpleRecord(new byte[64 << 20]));

        try (Line line = toLeader(topic)) {
            appendSurely(line, topic, batchIn(codec));
            assertThat(line.append(topic, bomb)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
            assertThat(line.append(topic, batchIn(codec))).isEqualTo((long) COUNT);
        }
    }

    /** The listener can expand each of these, but some clients lose records or stop at it. */
    @ParameterizedTest
    @EnumSource(mode = Mode.EXCLUDE, names = "NONE")
    void anOddlyFramedBatchIsCompressedAnewForConsumers(CompressionType codec) throws Exception {
        String topic = "odd-" + codec;
        cluster.create(topic, 1);
        ByteBuffer frame = afterHeader(batchIn(codec));
        MemoryRecords odd = switch (codec) {
            case GZIP -> withPayload(codec.id, emptyFrame(codec), frame);
            case SNAPPY -> withPayload(codec.id, frame.putLong(frame.position() + Long.BYTES, 0));
            default -> withPayload(codec.id, frame, emptyFrame(codec));
        };

        try (Line line = toLeader(topic)) {
            appendSurely(line, topic, odd);
            MemoryRecords fetched = fetch(line, topic, 0, 11);
            assertThat(afterHeader(fetched)).isNotEqualTo(afterHeader(odd));
            assertHas(fetched, 0, codec);
        }
    }

    @Test
    void anUnknownCodecIsRefusedAndTheConnectionGoesOn() throws Exception {
        cluster.create("unknown", 1);
        MemoryRecords good = batchIn(CompressionType.GZIP);

        try (Line line = toLeader("unknown")) {
            appendSurely(line, "unknown", good);
            assertThat(line.append("unknown", withPayload(7, afterHeader(good))))
                    .isEqualTo(Errors.INVALID_RECORD);
            assertThat(line.append("unknown", good)).isEqualTo((long) COUNT);
        }
    }

    /** The usual batch's header, with this codec, before other bytes. */
    private static MemoryRecords withPayload(int codec, ByteBuffer... parts) {
        ByteBuf batch = Unpooled.buffer()
                .writeBytes(batchIn(CompressionType.NONE).buffer().slice(0, DefaultRecordBatch.RECORD_BATCH_OVERHEAD))
                .writeBytes(Unpooled.wrappedBuffer(parts));
        int attributesAt = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        batch.setInt(Records.SIZE_OFFSET, batch.writerIndex() - Records.LOG_OVERHEAD)
                .setShort(attributesAt, codec);
        CRC32C crc = new CRC32C();
        crc.update(batch.nioBuffer().position(attributesAt));
        return MemoryRecords.readableRecords(batch.setInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue())
                .nioBuffer());
    }

    private static ByteBuffer emptyFrame(CompressionType codec) throws IOException {
        ByteBufferOutputStream out = new ByteBufferOutputStream(64);
        Compression.of(codec)
                .build()
                .wrapForOutput(out, RecordBatch.MAGIC_VALUE_V2)
                .close();
        return out.buffer().flip();
    }

    private static MemoryRecords batchIn(CompressionType codec) {
        return MemoryRecords.withRecords(Compression.of(codec).build(), RECORDS.toArray(SimpleRecord[]::new));
    }

    private static MemoryRecords produce(String topic, CompressionType codec) throws Exception {
        try (Line line = toLeader(topic)) {
            appendSurely(line, topic, batchIn(codec));
        }
        return batchIn(codec);
    }

    private static MemoryRecords fetch(Line line, String topic, long offset, int version) throws IOException {
        FetchPartition wanted = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
        FetchRequestData request = new FetchRequestData()
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(wanted))))
                .setMinBytes(1 << 20)
                .setMaxWaitMs(1000);
        while (true) {
            FetchResponseData response = line.call(request, version, FetchResponseData.class);
            if (response.responses().get(0).partitions().get(0).records() instanceof MemoryRecords records
                    && records.sizeInBytes() > 0) {
                return records;
            }
        }
    }

    private static void assertHas(MemoryRecords fetched, int firstOffset, CompressionType codec) {
        List<SimpleRecord> got = new ArrayList<>();
        assertThat(fetched.batches())
                .allSatisfy(RecordBatch::ensureValid)
                .allMatch(batch -> batch.compressionType() == codec && batch.maxTimestamp() == 5000);
        fetched.records().forEach(record -> {
            assertThat(record.offset()).isEqualTo(firstOffset + got.size());
            got.add(new SimpleRecord(record));
        });
        assertThat(got).isEqualTo(RECORDS.subList(firstOffset, COUNT));
    }

    private static ByteBuffer afterHeader(MemoryRecords batch) {
        return batch.buffer().slice().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    }
}
