package io.weft.kafka.group;

import io.weft.kafka.common.Futures;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a transaction's offsets in the terms of a plain commit, whose checks they get, and the answer back. */
final class TransactionalOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionalOffsets.class);

    private TransactionalOffsets() {}

    static OffsetCommitRequestData asCommit(TxnOffsetCommitRequestData request) {
        return new OffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch())
                .setTopics(request.topics().stream()
                        .map(TransactionalOffsets::asCommit)
                        .toList());
    }

    static TxnOffsetCommitResponseData answer(OffsetCommitResponseData response) {
        return new TxnOffsetCommitResponseData()
                .setTopics(response.topics().stream()
                        .map(topic -> new TxnOffsetCommitResponseTopic()
                                .setName(topic.name())
                                .setPartitions(topic.partitions().stream()
                                        .map(partition -> new TxnOffsetCommitResponsePartition()
                                                .setPartitionIndex(partition.partitionIndex())
                                                .setErrorCode(partition.errorCode()))
                                        .toList()))
                        .toList());
    }

    /** Room comes back as transactions end. Java's client would end its producer at the error that a plain commit gets. */
    static CompletableFuture<Void> refusal(Throwable thrown) {
        if (!Futures.is(thrown, Failure.Code.FULL)) {
            return CompletableFuture.failedFuture(thrown);
        }
        LOG.warn("A transaction's offsets must wait: {}", Futures.cause(thrown).getMessage());
        return CompletableFuture.failedFuture(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
    }

    private static OffsetCommitRequestTopic asCommit(TxnOffsetCommitRequestTopic topic) {
        return new OffsetCommitRequestTopic()
                .setName(topic.name())
                .setPartitions(topic.partitions().stream()
                        .map(partition -> new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(partition.committedOffset())
                                .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
                                .setCommittedMetadata(partition.committedMetadata()))
                        .toList());
    }
}
