package io.weft.kafka;

import io.netty.buffer.ByteBuf;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.wire.MalformedException;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** The requests that a listener takes. Any other is not advertised, and closes its connection. */
final class Apis {
    private static final int MAX_OTHER_BYTES = 4 << 20;
    /** Each stops short of the version that names partitions by their topics' ids, or brings batched lookups, or a feature that Weft lacks. */
    private static final Map<ApiKeys, Integer> NEWEST = new EnumMap<>(Map.ofEntries(
            Map.entry(ApiKeys.PRODUCE, 11),
            Map.entry(ApiKeys.FETCH, 12),
            Map.entry(ApiKeys.LIST_OFFSETS, 7),
            Map.entry(ApiKeys.METADATA, 12),
            Map.entry(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 4),
            Map.entry(ApiKeys.OFFSET_COMMIT, 8),
            Map.entry(ApiKeys.OFFSET_FETCH, 7),
            Map.entry(ApiKeys.OFFSET_DELETE, 0),
            Map.entry(ApiKeys.FIND_COORDINATOR, 3),
            Map.entry(ApiKeys.JOIN_GROUP, 8),
            Map.entry(ApiKeys.HEARTBEAT, 4),
            Map.entry(ApiKeys.LEAVE_GROUP, 5),
            Map.entry(ApiKeys.SYNC_GROUP, 5),
            Map.entry(ApiKeys.DESCRIBE_GROUPS, 5),
            Map.entry(ApiKeys.LIST_GROUPS, 4),
            Map.entry(ApiKeys.SASL_HANDSHAKE, 1),
            Map.entry(ApiKeys.API_VERSIONS, 4),
            Map.entry(ApiKeys.CREATE_TOPICS, 7),
            Map.entry(ApiKeys.DELETE_TOPICS, 6),
            Map.entry(ApiKeys.DELETE_RECORDS, 2),
            Map.entry(ApiKeys.CREATE_PARTITIONS, 3),
            Map.entry(ApiKeys.ALTER_CONFIGS, 2),
            Map.entry(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 1),
            Map.entry(ApiKeys.INIT_PRODUCER_ID, 4),
            Map.entry(ApiKeys.ADD_PARTITIONS_TO_TXN, 3),
            Map.entry(ApiKeys.ADD_OFFSETS_TO_TXN, 3),
            Map.entry(ApiKeys.TXN_OFFSET_COMMIT, 3),
            Map.entry(ApiKeys.END_TXN, 3),
            Map.entry(ApiKeys.LIST_TRANSACTIONS, 1),
            Map.entry(ApiKeys.DESCRIBE_TRANSACTIONS, 0),
            Map.entry(ApiKeys.DESCRIBE_PRODUCERS, 0),
            Map.entry(ApiKeys.DESCRIBE_CONFIGS, 4),
            Map.entry(ApiKeys.SASL_AUTHENTICATE, 2),
            Map.entry(ApiKeys.DELETE_GROUPS, 2),
            // Only to be refused. If it is left out, librdkafka waits for ever without a word.
            Map.entry(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1),
            Map.entry(ApiKeys.DESCRIBE_CLUSTER, 0)));

    private static final int MANY_PARTITIONS = 2048;

    private Apis() {}

    static boolean takes(RequestHeader header) {
        return header.apiVersion() >= header.apiKey().oldestVersion()
                && header.apiVersion() <= NEWEST.getOrDefault(header.apiKey(), -1);
    }

    /** As Kafka does, it claims Produce from version 0, without which librdkafka will not compress. */
    static ApiVersionsResponseData versions() {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        NEWEST.forEach((api, newest) -> response.apiKeys()
                .add(new ApiVersion()
                        .setApiKey(api.id)
                        .setMinVersion(api == ApiKeys.PRODUCE ? 0 : api.oldestVersion())
                        .setMaxVersion(newest.shortValue())));
        return response;
    }

    /** The topics whose numbers of partitions must be known before a request is handled. */
    static Stream<String> topics(ApiMessage request) {
        if (request instanceof ProduceRequestData produce) {
            return produce.topicData().stream().map(TopicProduceData::name);
        } else if (request instanceof FetchRequestData fetch) {
            return fetch.topics().stream().map(FetchTopic::topic);
        } else if (request instanceof ListOffsetsRequestData list) {
            return list.topics().stream().map(ListOffsetsTopic::name);
        } else if (request instanceof OffsetForLeaderEpochRequestData ends) {
            return ends.topics().stream().map(OffsetForLeaderTopic::topic);
        } else if (request instanceof OffsetCommitRequestData commit) {
            return commit.topics().stream().map(OffsetCommitRequestTopic::name);
        } else if (request instanceof OffsetDeleteRequestData delete) {
            return delete.topics().stream().map(OffsetDeleteRequestTopic::name);
        } else if (request instanceof AddPartitionsToTxnRequestData add) {
            return add.v3AndBelowTopics().stream().map(AddPartitionsToTxnTopic::name);
        } else if (request instanceof TxnOffsetCommitRequestData commit) {
            return commit.topics().stream().map(TxnOffsetCommitRequestTopic::name);
        } else if (request instanceof DescribeProducersRequestData describe) {
            return describe.topics().stream().map(DescribeProducersRequestData.TopicRequest::name);
        }
        return Stream.of();
    }

    static void check(RequestHeader header, int bodyBytes) {
        MalformedException.require(Apis.takes(header), header.apiKey().name + " is not offered in that version");
        MalformedException.require(
                header.apiKey() == ApiKeys.PRODUCE || bodyBytes <= MAX_OTHER_BYTES, "the request is too large");
    }

    static boolean isUnawaited(AbstractRequest request) {
        return request.data() instanceof ProduceRequestData produce && produce.acks() == 0;
    }

    /** Whether a write would be refused for what may have changed a moment ago. Readers just ask again. */
    static boolean exceeds(TopicTable topics, ApiMessage request) {
        if (request instanceof ProduceRequestData produce) {
            for (TopicProduceData topic : produce.topicData()) {
                for (PartitionProduceData data : topic.partitionData()) {
                    if (!topics.takes(
                            topic.name(),
                            data.index(),
                            data.records() == null ? 0 : data.records().sizeInBytes())) {
                        return true;
                    }
                }
            }
        }
        if (request instanceof AddPartitionsToTxnRequestData add) {
            return add.v3AndBelowTopics().stream()
                    .anyMatch(topic ->
                            topic.partitions().stream().anyMatch(index -> !topics.takes(topic.name(), index, 0)));
        }
        return request instanceof OffsetCommitRequestData commit
                && commit.topics().stream()
                        .anyMatch(topic -> topic.partitions().stream()
                                .anyMatch(partition -> !topics.takes(topic.name(), partition.partitionIndex(), 0)));
    }

    /** What is reserved for a small request that reads stored groups or producers, or 0 for any other. */
    static int lookupBytes(ApiKeys api) {
        return switch (api) {
            case OFFSET_FETCH -> 256 << 10;
            case DESCRIBE_GROUPS, LIST_GROUPS, LIST_TRANSACTIONS, DESCRIBE_TRANSACTIONS, DESCRIBE_PRODUCERS -> 2 << 20;
            default -> 0;
        };
    }

    /** Whether a response is so large that it should wait for memory. Partitions are counted, since they are yet to be made. */
    static boolean isLarge(ApiMessage response, short version) {
        return response instanceof MetadataResponseData metadata
                ? metadata.topics().stream()
                                .mapToInt(topic -> 1 + topic.partitions().size())
                                .sum()
                        > MANY_PARTITIONS
                : response.size(new ObjectSerializationCache(), version) > Framer.SMALL_BYTES;
    }

    /** A response as it goes on the wire, with its size in front. */
    static ByteBuf encode(RequestHeader request, short version, ApiMessage body) {
        ResponseHeader header = request.toResponseHeader();
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int bytes = header.data().size(cache, header.headerVersion()) + body.size(cache, version);
        try (ResponseWriter writer = new ResponseWriter(body, Integer.BYTES + bytes)) {
            writer.writeInt(bytes);
            header.data().write(writer, cache, header.headerVersion());
            body.write(writer, cache, version);
            return writer.finish();
        }
    }
}
