package io.weft.kafka.produce;

import io.weft.kafka.common.CompressedRecords;
import io.weft.kafka.topic.TimestampLimits;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One partition's record batch in a produce request, whose bytes stay valid until it is answered. */
final class Append {
    final BatchOrigin origin;
    final String topic;
    final int partition;
    final int partitions;
    final DefaultRecordBatch batch;
    final CompressionType codec;
    /** The records after the batch's header, on the heap. */
    final ByteBuffer records;

    private final PartitionProduceResponse response;
    private final Runnable onAnswered;

    /** How many messages come before it under its name, in 31 bits. */
    int sequence;

    /** How many opens its stream had begun when it arrived. */
    long opensBefore;

    /** In a transaction: how many aborts its stream knew of when it arrived. */
    long abortsBefore;

    /** In a transaction: whether its connection had another batch unanswered when it came. Only such a producer fills its batches while it waits. */
    boolean hasCompany;

    /** Whether it has been published in vain, and queued again. */
    boolean wasTakenBack;

    /** See {@link BatchOrigin#follows}. */
    long follows;

    /** When its connection had last been answered. */
    final long answeredNs;

    /** Whether its client waits for the answer, and so may have sent it again. */
    boolean isAwaited;

    /** As of its arrival. */
    TimestampLimits timestamps = TimestampLimits.NONE;

    /** How long its request may take. */
    int timeoutMs;

    /** Whether any listener must take it, since its client might not send it again if it were refused. */
    boolean goesAnywhere;

    /** Whether the partition's batch before it, on this connection, was refused for the moment and never queued. */
    boolean followsRefusal;

    /** Once it is unpacked: whether its records are framed and numbered as every consumer needs. */
    boolean isRegular;

    /** How many of its records have been unpacked, and their bytes. Only a batch that {@link #maySplit} is taken in parts. */
    int unpackedRecords;

    int unpackedBytes;

    /** Checks the header and the checksum, or throws one of Kafka's exceptions. */
    Append(
            BatchOrigin origin,
            String topic,
            int partitions,
            PartitionProduceData data,
            PartitionProduceResponse response,
            Runnable onAnswered) {
        this.origin = origin;
        this.answeredNs = origin.answeredNs;
        this.topic = topic;
        this.partition = data.index();
        this.partitions = partitions;
        this.response = response;
        this.onAnswered = onAnswered;
        batch = batchOf(data)
                .orElseThrow(
                        () -> new InvalidRecordException("a partition takes exactly one record batch, of format 2"));
        batch.ensureValid();
        try {
            codec = batch.compressionType();
        } catch (IllegalArgumentException e) {
            throw new InvalidRecordException("the batch's codec is none of gzip, snappy, lz4 and zstd", e);
        }
        sequence = batch.baseSequence();
        records = ((MemoryRecords) data.records()).buffer().slice().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        if (batch.isControlBatch() || (batch.isTransactional() && !batch.hasProducerId())) {
            throw new InvalidRecordException("the batch is a control batch, or is transactional with no producer id");
        } else if (count() < 1 || batch.lastOffset() - batch.baseOffset() != count() - 1) {
            throw new InvalidRecordException("the batch's count of records does not match its offsets");
        } else if (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
            throw new InvalidRecordException("the batch has a producer id, but no sequence or no epoch");
        }
    }

    /** Empty unless there is exactly one, of format 2. Its checksum is not checked. */
    static Optional<DefaultRecordBatch> batchOf(PartitionProduceData data) {
        try {
            return data.records() instanceof MemoryRecords all
                            && all.firstBatch() instanceof DefaultRecordBatch only
                            && only.sizeInBytes() == all.sizeInBytes()
                    ? Optional.of(only)
                    : Optional.empty();
        } catch (KafkaException e) {
            return Optional.empty();
        }
    }

    int count() {
        return batch.countOrNull();
    }

    /** Whether it may become several of Weft's batches. Its sender would not hear of a refusal, and needs no offset. */
    boolean maySplit() {
        return !isAwaited && !batch.hasProducerId();
    }

    /** A copy of its records, if they are compressed and consumers can be given them as they are. */
    @Nullable
    CompressedRecords compressed() {
        return isRegular && batch.isCompressed() && batch.baseTimestamp() >= 0
                ? new CompressedRecords(codec, count(), batch.baseTimestamp(), Utils.toArray(records))
                : null;
    }

    /** The term of its stream's name: the producer's epoch, counted from 1. */
    int term() {
        return batch.producerEpoch() + 1;
    }

    /** The same in every retry. Some clients leave the highest timestamp unset. */
    int stamp() {
        return ProducerIds.stamp(batch.producerId(), Math.max(batch.maxTimestamp(), batch.baseTimestamp()));
    }

    /** How far its sequence lies beyond a count. Kafka's sequences have 31 bits, and wrap. */
    int distanceFrom(long count) {
        return (sequence - (int) count) << 1 >> 1;
    }

    void takeBack() {
        wasTakenBack = true;
        unpackedRecords = 0;
        unpackedBytes = 0;
    }

    void succeed(long firstPosition) {
        response.setBaseOffset(firstPosition);
        onAnswered.run();
    }

    void fail(Errors error, @Nullable String message) {
        response.setErrorCode(error.code()).setErrorMessage(message);
        onAnswered.run();
    }
}
