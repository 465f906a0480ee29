package io.weft.kafka.common;

/**
 * The cluster's settings as they are now. They change while the listener runs. The largest long stands for no limit.
 *
 * @param defaultPartitions for a topic that was not created with a number
 * @param timestampLeadNs the most by which any record's timestamp is ahead of the cluster's clock
 * @param retentionBytes for each broker, if that bounds the log. With an object store it does not
 */
public record SharedSettings(
        int faults,
        int defaultPartitions,
        long groupExpiryNs,
        long timestampLeadNs,
        long retentionNs,
        long retentionBytes,
        long maxBatchBytes) {}
