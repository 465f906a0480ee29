package io.weft.kafka.topic;

import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * A batch may be ordered after its topic has been deleted and created again with other partitions. It is then not acknowledged, since
 * it may lie in another partition than the one that it was sent to.
 */
public final class Recreation {
    public static final String MOVED =
            "the topic was deleted and created again meanwhile, so the batch may be in another partition";

    private final TopicTable table;
    private final Map<String, Topic> before = new HashMap<>();

    /** Make it as a request's records are taken. */
    public Recreation(TopicTable table, ProduceRequestData request) {
        this.table = table;
        request.topicData().forEach(topic -> before.computeIfAbsent(topic.name(), table::topic));
    }

    /** The table must be as fresh as the batches' positions. */
    public ProduceResponseData check(ProduceResponseData response) {
        for (ProduceResponseData.TopicProduceResponse topic : response.responses()) {
            Topic then = before.get(topic.name());
            Topic now = table.record(topic.name());
            if (then != null && now != null && now.partitions() != then.partitions() && !now.continues(then)) {
                // An error that clients retry would have an idempotent producer's retry acknowledged.
                topic.partitionResponses().stream()
                        .filter(partition -> partition.errorCode() == 0)
                        .forEach(partition -> partition
                                .setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code())
                                .setBaseOffset(-1)
                                .setErrorMessage(MOVED));
            }
        }
        return response;
    }
}
