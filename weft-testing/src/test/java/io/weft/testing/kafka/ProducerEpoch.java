package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A transactional producer as its requests name it, and those requests. */
record ProducerEpoch(String name, long id, short epoch) {
    static ProducerEpoch unopened(String name) {
        return new ProducerEpoch(name, -1, (short) -1);
    }

    static OffsetFetchRequestData stableOffset(String group, TopicPartition partition) {
        return new OffsetFetchRequestData()
                .setGroupId(group)
                .setRequireStable(true)
                .setTopics(List.of(new OffsetFetchRequestTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition()))));
    }

    InitProducerIdRequestData init(Duration timeout) {
        return new InitProducerIdRequestData()
                .setTransactionalId(name)
                .setProducerId(id)
                .setProducerEpoch(epoch)
                .setTransactionTimeoutMs((int) timeout.toMillis());
    }

    ProducerEpoch after(SimTransactions.Answer init) {
        assertThat(init.error()).isEqualTo(Errors.NONE);
        InitProducerIdResponseData response = (InitProducerIdResponseData) init.response();
        return new ProducerEpoch(name, response.producerId(), response.producerEpoch());
    }

    AddPartitionsToTxnRequestData add(TopicPartition partition) {
        AddPartitionsToTxnRequestData request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(name)
                .setV3AndBelowProducerId(id)
                .setV3AndBelowProducerEpoch(epoch);
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(partition.partition())));
        return request;
    }

    AddOffsetsToTxnRequestData add(String group) {
        return new AddOffsetsToTxnRequestData()
                .setTransactionalId(name)
                .setProducerId(id)
                .setProducerEpoch(epoch)
                .setGroupId(group);
    }

    ProduceRequestData produce(TopicPartition partition, int sequence, SimpleRecord... records) {
        ProduceRequestData request = Line.produce(
                partition.topic(),
                MemoryRecords.withTransactionalRecords(Compression.NONE, id, epoch, sequence, records));
        request.topicData().iterator().next().partitionData().get(0).setIndex(partition.partition());
        return request.setTransactionalId(name).setTimeoutMs(30_000);
    }

    TxnOffsetCommitRequestData offset(String group, TopicPartition partition, long offset) {
        return new TxnOffsetCommitRequestData()
                .setTransactionalId(name)
                .setProducerId(id)
                .setProducerEpoch(epoch)
                .setGroupId(group)
                .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(new TxnOffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partition())
                                .setCommittedOffset(offset)))));
    }

    EndTxnRequestData end(boolean commit) {
        return new EndTxnRequestData()
                .setTransactionalId(name)
                .setProducerId(id)
                .setProducerEpoch(epoch)
                .setCommitted(commit);
    }
}
