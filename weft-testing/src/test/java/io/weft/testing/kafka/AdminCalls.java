package io.weft.testing.kafka;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Changes of topics, each sent once on a bare connection. */
final class AdminCalls {
    private AdminCalls() {}

    static Errors delete(Line line, String topic) throws IOException {
        return Errors.forCode(line.call(deletion(topic), 4, DeleteTopicsResponseData.class)
                .responses()
                .find(topic)
                .errorCode());
    }

    static Errors retain(Line line, String topic, long retentionMs) throws IOException {
        AlterConfigsResource resource = new AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        resource.configs().add(new AlterableConfig().setName("retention.ms").setValue("" + retentionMs));
        IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        return Errors.forCode(line.call(request, 1, IncrementalAlterConfigsResponseData.class)
                .responses()
                .get(0)
                .errorCode());
    }

    static Errors purge(Line line, String name, int partition) throws IOException {
        DeleteRecordsTopic topic = new DeleteRecordsTopic()
                .setName(name)
                .setPartitions(List.of(new DeleteRecordsPartition()
                        .setPartitionIndex(partition)
                        .setOffset(-1)));
        return Errors.forCode(
                line.call(new DeleteRecordsRequestData().setTopics(List.of(topic)), 1, DeleteRecordsResponseData.class)
                        .topics()
                        .find(name)
                        .partitions()
                        .find(partition)
                        .errorCode());
    }

    static DeleteTopicsRequestData deletion(String topic) {
        return new DeleteTopicsRequestData().setTopicNames(List.of(topic));
    }
}
