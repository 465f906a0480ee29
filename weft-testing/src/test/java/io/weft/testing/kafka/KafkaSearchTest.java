package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Searches by time on two nodes with f = 0, so that pausing one puts a part of the log out of reach. */
@Timeout(180)
@Isolated
class KafkaSearchTest {
    @Test
    void aSearchThatCannotFinishGivesNoOffsetUntilItCan(@TempDir Path folder) throws Exception {
        try (KafkaCluster cluster = new KafkaCluster(folder, 2, false, "shards=1");
                Line line = new Line(cluster.port(1));
                Publisher filler = cluster.weft.publisher().open();
                KafkaProducer<String, String> producer = cluster.producer()) {
            cluster.create("sought", 1);
            IntStream.range(0, 200)
                    .forEach(i -> filler.publish("filler", new byte[1000]).join());
            long soon = System.currentTimeMillis() + 60_000;
            long offset = producer.send(new ProducerRecord<>("sought", 0, soon, null, "it"))
                    .get()
                    .offset();
            assertThat(search(line, -1).offset()).isEqualTo(offset + 1);

            cluster.nodes.node(2).pause();
            ListOffsetsPartitionResponse answer;
            try {
                answer = search(line, soon - 1);
            } finally {
                cluster.nodes.node(2).resume();
            }

            assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
            while (answer.errorCode() == Errors.LEADER_NOT_AVAILABLE.code()) {
                answer = search(line, soon - 1);
            }
            assertThat(List.of(answer.offset(), answer.timestamp())).containsExactly(offset, soon);
        }
    }

    private static ListOffsetsPartitionResponse search(Line line, long timeMs) throws IOException {
        ListOffsetsTopic topic = new ListOffsetsTopic()
                .setName("sought")
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timeMs)));
        return line.call(new ListOffsetsRequestData().setTopics(List.of(topic)), 5, ListOffsetsResponseData.class)
                .topics()
                .get(0)
                .partitions()
                .get(0);
    }
}
