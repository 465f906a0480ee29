package io.weft.kafka.produce;

import com.github.luben.zstd.Zstd;
import io.weft.client.KafkaPartitions;
import io.weft.client.MessageBatch;
import io.weft.client.Publisher;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Routing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/** Turns Kafka's record batches into Weft's, for one loop. One that came compressed is compressed again, in a way that all of Weft's readers know. However well a batch is compressed, it expands only so far. */
public final class Unpacker {
    /** Starts the framing that Java's clients put around Snappy's blocks. Others send one bare block. */
    private static final long SNAPPY_MAGIC = 0x82534E4150505900L;

    private static final long SNAPPY_VERSIONS = 0x0000000100000001L;
    private static final int SNAPPY_HEADER_BYTES = 16;

    private final BufferSupplier buffers = BufferSupplier.create();
    private byte[] plain = new byte[0];
    private Pins pins = new Pins(1);
    private int keylessHash;

    /** Of the batch that was last expanded. See {@link Framing}. */
    private boolean wasOneFrame;

    /** The libraries unpack native code into the temporary folder. Failing at the first batch would kill a thread. */
    public static void loadCodecs() throws IOException {
        try {
            Zstd.compress(new byte[1]);
            // Snappy deletes its copy only at a normal exit, so each kill of a node would leave one behind.
            Path folder = Files.createTempDirectory("weft-snappy-");
            System.setProperty("org.xerial.snappy.tempdir", folder.toString());
            Snappy.compress(new byte[1]);
            try (Stream<Path> files = Files.walk(folder)) {
                files.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            }
        } catch (LinkageError | SnappyError | IOException e) {
            throw new IOException(
                    "the Kafka listener cannot load its codecs from the temporary folder "
                            + System.getProperty("java.io.tmpdir")
                            + ". It must have room, and allow writing and running"
                            + " files. Name another with WEFT_JAVA_OPTS=-Djava.io.tmpdir=DIR",
                    e);
        }
    }

    /** Returns the batch, or its next part, or throws one of Kafka's exceptions. */
    MessageBatch unpack(Append append, Publisher publisher, long maxBytes) {
        if (append.count() > Batches.MAX_MESSAGES && !append.maySplit()) {
            throw tooLarge();
        }
        ByteBuffer records = expand(append);
        int plainBytes = records.remaining();
        records.position(records.position() + append.unpackedBytes);
        int count = Math.min(Batches.MAX_MESSAGES, append.count() - append.unpackedRecords);
        MessageBatch batch = publisher.newBatch(
                (int) ((long) plainBytes * count / append.count()) + 28 * count + 2 * append.topic.length());
        pins = pins.partitions == append.partitions ? pins : new Pins(append.partitions);
        keylessHash += 0x9E3779B9;
        try {
            append.isRegular = wasOneFrame && count == append.count();
            for (int i = 0; i < count; i++) {
                KafkaRecord record = KafkaRecord.read(records);
                append.isRegular &= record.offsetDelta() == i;
                add(batch, append, record);
            }
            // What its producer could not shrink by a sixteenth is not worth a second try.
            if (append.records.remaining() < plainBytes - plainBytes / 16) {
                KafkaPartitions.setCodec(batch, append.codec.id);
            }
            append.unpackedRecords += count;
            append.unpackedBytes = plainBytes - records.remaining();
            if (records.hasRemaining() && append.unpackedRecords == append.count()) {
                throw new InvalidRecordException("the batch has more records than it says");
            } else if (batch.bytes() > maxBytes) {
                // A broker's refusal would also cost the batches behind it, which may be other producers'.
                throw Errors.MESSAGE_TOO_LARGE.exception(
                        "the batch expands to " + batch.bytes() + " bytes, and batch.max.bytes is " + maxBytes);
            }
            return batch;
        } catch (RuntimeException e) {
            batch.clear();
            throw e;
        }
    }

    /** The {@link RecordDigest} of a batch's first records, or one of Kafka's exceptions. */
    long digest(Append append, int count) {
        ByteBuffer records = expand(append);
        RecordDigest digest = new RecordDigest();
        for (int i = 0; i < count; i++) {
            digest.add(KafkaRecord.read(records));
        }
        return digest.value();
    }

    /** The key's own hash if that lies in the partition, and otherwise a number near it that does. */
    static int routing(int hash, int partition, int partitions) {
        long routing = (long) hash - hash % partitions + partition;
        return (int) (routing > Integer.MAX_VALUE ? routing - partitions : routing);
    }

    private void add(MessageBatch batch, Append append, KafkaRecord record) {
        byte[] key = Utils.toNullableArray(record.key());
        int hash = key == null ? keylessHash >>> 1 : Routing.ofKey(key);
        int routing = routing(hash, append.partition, append.partitions);
        long timestampMs = append.batch.baseTimestamp() + record.timestampDeltaMs();
        append.timestamps.check(timestampMs);
        ByteBuffer value = record.value();
        byte[] array = value == null ? null : value.array();
        int offset = value == null ? 0 : value.arrayOffset() + value.position();
        int length = value == null ? 0 : value.remaining();
        try {
            if (key != null && key.length > Batches.MAX_PINNED_KEY_BYTES) {
                batch.add(append.topic, append.partition, timestampMs, key, record.headers(), array, offset, length);
            } else {
                int slotHash = key == null ? routing : hash;
                int pin = key != null && key.length > Batches.MAX_WIDE_PIN_KEY_BYTES
                        ? Batches.pin(slotHash, append.partition)
                        : pins.of(slotHash, append.partition);
                KafkaPartitions.addPinned(
                        batch, append.topic, pin, timestampMs, key, record.headers(), array, offset, length);
            }
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw tooLarge();
        }
    }

    private ByteBuffer expand(Append append) {
        try {
            CompressionType type = append.codec;
            if (type == CompressionType.NONE) {
                return append.records.duplicate();
            }
            int length = type == CompressionType.SNAPPY
                    ? expandSnappy(append.records.duplicate())
                    : expandStream(type, append.records.duplicate());
            return ByteBuffer.wrap(plain, 0, length);
        } catch (ApiException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw new InvalidRecordException("the batch cannot be decompressed: " + e.getMessage(), e);
        }
    }

    private int expandStream(CompressionType type, ByteBuffer packed) throws IOException {
        try (InputStream in = type == CompressionType.GZIP
                ? new Framing.Gunzip(packed)
                : Compression.of(type).build().wrapForInput(packed.duplicate(), RecordBatch.MAGIC_VALUE_V2, buffers)) {
            int length = 0;
            for (int read = 0; read >= 0; read = in.read(plain, length, plain.length - length)) {
                length += read;
                reserve(length + 1L);
            }
            if (in instanceof Framing.Gunzip gzip) {
                wasOneFrame = gzip.wasOneFrame();
            } else {
                wasOneFrame =
                        type == CompressionType.LZ4 ? Framing.isOneLz4Frame(packed) : Framing.isOneZstdFrame(packed);
            }
            return length;
        }
    }

    /** Snappy's own stream would allocate whatever size a block claims to have. */
    private int expandSnappy(ByteBuffer packed) throws IOException {
        boolean framed = packed.remaining() >= SNAPPY_HEADER_BYTES && packed.getLong(packed.position()) == SNAPPY_MAGIC;
        wasOneFrame = !framed || packed.getLong(packed.position() + Long.BYTES) == SNAPPY_VERSIONS;
        packed.position(packed.position() + (framed ? SNAPPY_HEADER_BYTES : 0));
        int length = 0;
        while (packed.hasRemaining()) {
            int blockBytes = framed ? packed.getInt() : packed.remaining();
            int index = packed.arrayOffset() + packed.position();
            Objects.checkFromIndexSize(0, blockBytes, packed.remaining());
            reserve(length + Integer.toUnsignedLong(Snappy.uncompressedLength(packed.array(), index, blockBytes)));
            length += Snappy.uncompress(packed.array(), index, blockBytes, plain, length);
            packed.position(packed.position() + blockBytes);
        }
        return length;
    }

    private void reserve(long bytes) {
        if (bytes > Batches.MAX_BYTES) {
            throw tooLarge();
        } else if (bytes > plain.length) {
            plain = Arrays.copyOf(plain, (int) Math.min(Batches.MAX_BYTES, Math.max(64 << 10, bytes * 2)));
        }
    }

    private static ApiException tooLarge() {
        return Errors.MESSAGE_TOO_LARGE.exception(
                "a record may have 8 MiB, and a batch 16 MiB before compression and 65,536 records: lower batch.size");
    }
}
