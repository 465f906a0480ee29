package io.weft.kafka.common;

import org.apache.kafka.common.record.internal.CompressionType;

/** What follows the header of one of Kafka's compressed record batches. Its records count their offsets from 0, without gaps. */
public record CompressedRecords(CompressionType codec, int count, long baseTimestamp, byte[] bytes) {}
