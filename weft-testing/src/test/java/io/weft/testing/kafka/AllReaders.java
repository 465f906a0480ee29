package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Reads topics of each kind in every way: by Weft's readers, by Kafka's and by key. */
final class AllReaders {
    static final List<String> TOPICS = List.of("audit", "keyed", "table", "plain");

    private final KeptLog log;
    /** A record of each partition, with the offset that it had at the last check. */
    private final Map<TopicPartition, SimFetching.Seen> commits = new HashMap<>();

    private final List<String> topics = new ArrayList<>(TOPICS);

    /** Creates the topics, and so many more with one message each. */
    AllReaders(KeptLog log, int fillers) {
        this.log = log;
        log.create("audit", KeptLog.FOR_EVER);
        log.create("keyed", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.create("table", Map.of("compact", "true"));
        log.create("plain", Map.of());
        for (int i = 0; i < fillers; i++) {
            topics.add("filler-" + i);
            log.create("filler-" + i, KeptLog.FOR_EVER);
            log.publish("filler-" + i, 1);
        }
    }

    void publish(int keys) {
        TOPICS.forEach(topic -> log.publish(topic, keys));
    }

    /** Each must get exactly the messages that are left, but for those that compaction may have dropped. */
    void check(String what, Predicate<Sent> isThinned, List<Sent> left) {
        List<Sent> table = KeptLog.live(only(left, message -> message.topic().equals("table")));
        List<Sent> needed = only(
                left,
                message -> !message.topic().equals("table") || (table.contains(message) && !isThinned.test(message)));
        Expected expected = new Expected(what, left, needed);
        expected.check("all topics", positions(log.read(topics.toArray(String[]::new))), message -> true);
        SimFetching.Connection consumer =
                new SimFetching(log.cluster, 1).expectGaps().connect();
        for (String topic : TOPICS) {
            Predicate<Sent> inTopic = message -> message.topic().equals(topic);
            expected.check(topic, positions(log.read(topic)), inTopic);
            expected.check("Kafka's " + topic, consume(consumer, topic, what), inTopic);
            for (String key : List.of("key-0", "key-7", "key-11")) {
                List<Sent> got = log.read(log.weft.reader().topics(topic).key(key.getBytes(StandardCharsets.UTF_8)));
                expected.check(
                        key + " of " + topic,
                        positions(got),
                        inTopic.and(message -> message.key().equals(key)));
            }
        }
    }

    /** The two differ only in the values that compaction may have dropped. */
    private record Expected(String what, List<Sent> allowed, List<Sent> needed) {
        void check(String reader, List<Long> got, Predicate<Sent> wanted) {
            assertThat(got)
                    .as(reader + " " + what)
                    .doesNotHaveDuplicates()
                    .isSubsetOf(positions(only(allowed, wanted)));
            assertThat(positions(only(needed, wanted))).as(reader + " " + what).isSubsetOf(got);
        }
    }

    /** A group that committed at the last check still gets the record at which it stood, if that is left. */
    void checkCommits(String what, List<Sent> left) {
        SimFetching.Connection consumer =
                new SimFetching(log.cluster, 1).expectGaps().connect();
        commits.forEach((partition, next) -> {
            if (!partition.topic().equals("table") && positions(left).contains(next.position())) {
                assertThat(consume(consumer, partition, next.offset(), "from " + next + " " + what))
                        .as(next + " " + what)
                        .extracting(SimFetching.Seen::position)
                        .contains(next.position());
            }
        });
    }

    private List<Long> consume(SimFetching.Connection consumer, String topic, String what) {
        List<Long> got = new ArrayList<>();
        for (int number = 0; number < 3; number++) {
            TopicPartition partition = new TopicPartition(topic, number);
            long earliest = log.cluster
                    .await(consumer.list(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                    .offset();
            List<SimFetching.Seen> records = consume(consumer, partition, earliest, what);
            records.forEach(record -> got.add(record.position()));
            records.stream().skip(records.size() / 2).findFirst().ifPresent(middle -> commits.put(partition, middle));
        }
        return got;
    }

    private List<SimFetching.Seen> consume(
            SimFetching.Connection consumer, TopicPartition partition, long from, String what) {
        List<SimFetching.Seen> got = new ArrayList<>();
        long latest = log.cluster
                .await(consumer.list(partition, ListOffsetsRequest.LATEST_TIMESTAMP))
                .offset();
        for (long offset = from, fetches = 0; offset < latest; fetches++) {
            SimFetching.Fetched fetched = log.cluster
                    .await(consumer.fetch(Map.of(partition, offset), 30_000, 100))
                    .get(0);
            assertThat(fetched.error()).as(fetched + " " + what).isEqualTo(Errors.NONE);
            assertThat(fetches).as("stuck at " + fetched + " " + what).isLessThan(20);
            got.addAll(fetched.records());
            offset = fetched.next();
        }
        assertThat(got)
                .as(partition + " " + what)
                .extracting(SimFetching.Seen::offset)
                .isSorted()
                .doesNotHaveDuplicates();
        return got;
    }

    private static List<Sent> only(List<Sent> messages, Predicate<Sent> wanted) {
        return messages.stream().filter(wanted).toList();
    }

    private static List<Long> positions(List<Sent> messages) {
        return messages.stream().map(Sent::position).toList();
    }
}
