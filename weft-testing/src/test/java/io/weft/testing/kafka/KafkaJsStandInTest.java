package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What kafkajs is told before and after its home has died. */
class KafkaJsStandInTest extends OnThreeListeners {
    private static final List<MetadataRequestTopic> TOPICS = Stream.of("orders", "audit")
            .map(name -> new MetadataRequestTopic().setName(name))
            .toList();

    private static final List<Integer> COORDINATORS = new ArrayList<>();

    private static MetadataResponseData before;
    private static MetadataResponseData after;
    private static int next;

    @BeforeAll
    static void killTheHome() throws Exception {
        cluster.create("orders", 3);
        cluster.create("audit", 3);
        cluster.create("visits", 1);
        before = ask(1, 3);
        for (int group = 0; group < 30; group++) {
            COORDINATORS.add(coordinator(1, 0, "group-" + group));
        }
        int home = leaders(before, "orders").get(0);
        cluster.nodes.node(home).kill();
        next = home == 1 ? 2 : 1;
        after = ask(next, 2);
    }

    /**
     * kafkajs looks up each topic's leaders by the metadata of that moment, and gives a broker all that was found under its id. With
     * one id, a request has the whole send. Otherwise it may never retry a part, since the new home has acknowledged another.
     */
    @Test
    void aSendWhoseTopicsAreLookedUpBeforeAndAfterIsNotSplit() {
        assertThat(leaders(before, "orders")).hasSize(1).isEqualTo(leaders(after, "audit"));
    }

    /** What it gave to the former home is lost with that, and kafkajs sends nothing more to a broker that has answered. */
    @Test
    void andIsStoredWholeOnceTheNewHomeHasAcknowledgedIt() throws Exception {
        MetadataResponseBroker home =
                after.brokers().find(leaders(after, "audit").get(0));

        assertThat(isAcknowledged(home, "p")).isTrue();

        assertThat(cluster.values("orders")).containsExactlyInAnyOrder("p0", "p1", "p2");
        assertThat(cluster.values("audit")).containsExactlyInAnyOrder("p0", "p1", "p2");
    }

    @Test
    void theLeadersIdLeadsToTheNextListenerAndIsListedLast() {
        List<MetadataResponseBroker> brokers = new ArrayList<>(after.brokers());
        MetadataResponseBroker last = brokers.get(brokers.size() - 1);

        assertThat(leaders(after, "orders")).containsExactly(last.nodeId());
        assertThat(last.port()).isEqualTo(cluster.port(next));
        assertThat(after.brokers().find(next).port()).as("for its groups").isEqualTo(cluster.port(next));
        assertThat(before.brokers()).hasSize(3).allMatch(each -> each.port() == cluster.port(each.nodeId()));
    }

    /** When the home has returned, kafkajs would go on asking the stand-in for such a group, until its consumer crashed. */
    @Test
    void noGroupIsFoundUnderTheLeadersId() {
        assertThat(COORDINATORS).containsOnly(2, 3);
    }

    /** kafkajs asks for metadata only where it is connected: at its seed, its leaders and, with idempotence, the controller. */
    @Test
    void anIdempotentProducerWhoseSeedIsTheHomeConnectsToAnotherListenerToo() {
        assertThat(before.controllerId()).isIn(2, 3);
    }

    @Test
    @ExpectedToFail("kafkajs/kafkajs-stays-at-hung-home")
    void andSoDoesOneWithoutIdempotence() {
        assertThat(leaders(before, "orders")).containsAnyOf(2, 3);
    }

    @Test
    void theStandInClosesAnIdempotentProducersFirstConnectionAndNoOther() throws Exception {
        long id;
        try (Line line = line(next)) {
            id = newProducer(line);
            line.send(Line.produce("visits", KafkaJsTest.batchOf(id, 0, "closed")), 7);
            assertThat(line.isClosedByListener()).isTrue();
        }
        // A close would make these throw.
        assertThat(KafkaJsTest.sendSurely(next, "visits", id, 0, "a")).isInstanceOf(Long.class);
        assertThat(KafkaJsTest.sendSurely(next, "visits", -1, 0, "b")).isInstanceOf(Long.class);

        assertThat(cluster.values("visits")).containsExactly("a", "b");
    }

    /** One try of a send, which gives a broker what was found under its id. Its first topic was looked up before the move. */
    private static boolean isAcknowledged(MetadataResponseBroker broker, String value) throws IOException {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        Map.of("orders", before, "audit", after).forEach((topic, metadata) -> {
            List<PartitionProduceData> led = metadata.topics().find(topic).partitions().stream()
                    .filter(partition -> partition.leaderId() == broker.nodeId())
                    .map(partition -> new PartitionProduceData()
                            .setIndex(partition.partitionIndex())
                            .setRecords(KafkaJsTest.batchOf(-1, 0, value + partition.partitionIndex())))
                    .toList();
            request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(led));
        });
        try (Line line = new Line(broker.port())) {
            return line.call(request, 7, ProduceResponseData.class).responses().stream()
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .allMatch(partition -> partition.errorCode() == 0);
        }
    }

    private static MetadataResponseData ask(int node, int listed) throws Exception {
        metadata(node, listed, TOPICS);
        try (Line line = line(node)) {
            return line.call(new MetadataRequestData().setTopics(TOPICS), 6, MetadataResponseData.class);
        }
    }

    private static List<Integer> leaders(MetadataResponseData metadata, String topic) {
        return metadata.topics().find(topic).partitions().stream()
                .map(MetadataResponsePartition::leaderId)
                .distinct()
                .toList();
    }
}
