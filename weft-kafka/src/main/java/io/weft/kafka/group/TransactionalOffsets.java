package io.weft.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.kafka.common.Futures;
import io.weft.protocol.wire.Failure;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a transaction's offsets in the terms of a plain commit, whose checks they get, and the answer back. */
public final class TransactionalOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionalOffsets.class);

    private TransactionalOffsets() {}

    /** Of its partitions, in whichever order. A request with the same digest replaces all of its offsets. It is never 0. */
    public static long digest(TxnOffsetCommitRequestData request) {
        long sum = 0;
        for (TxnOffsetCommitRequestTopic topic : request.topics()) {
            for (TxnOffsetCommitRequestPartition partition : topic.partitions()) {
                String name = topic.name() + "/" + partition.partitionIndex();
                sum += UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits();
            }
        }
        return sum | 1;
    }

    /** kafkajs sends offsets again only after one error, so that stands for the usual one. */
    public static CompletableFuture<TxnOffsetCommitResponseData> forKafkaJs(
            CompletableFuture<TxnOffsetCommitResponseData> answer) {
        Errors usual = Errors.COORDINATOR_LOAD_IN_PROGRESS;
        return answer.thenApply(response -> {
                    response.topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .filter(partition -> partition.errorCode() == usual.code())
                            .forEach(partition -> partition.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
                    return response;
                })
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(
                        Errors.forException(thrown) == usual ? Errors.UNKNOWN_TOPIC_OR_PARTITION.exception() : thrown));
    }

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
