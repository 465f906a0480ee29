package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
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
    @ExpectedToFail("kafkajs-stays-at-hung-home")
    void andSoDoesOneWithoutIdempotence() {
        assertThat(leaders(before, "orders")).containsAnyOf(2, 3);
    }

    @Test
    void theStandInClosesAnIdempotentProducersFirstConnectionAndNoOther() throws Exception {
        long id;
        try (Line line = line(next)) {
            id = newProducer(line);
            line.send(Line.produce("orders", KafkaJsTest.batchOf(id, 0, "a")), 7);
            assertThat(line.isClosedByListener()).isTrue();
        }
        KafkaJsTest.sendSurely(next, "orders", id, 0, "a");
        KafkaJsTest.sendSurely(next, "orders", -1, 0, "b");

        assertThat(cluster.values("orders")).startsWith("a", "b");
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
