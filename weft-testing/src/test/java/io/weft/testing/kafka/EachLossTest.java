package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.PlannedRecovery;
import io.weft.protocol.admin.RecoveryMessages.Fate;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.recovery.DamagedArchive;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loses each segment, page and object in turn, and recovers. What can no longer be read must be what the plan named: for Weft's readers,
 * Kafka's and reads by key, and again after a trim.
 */
class EachLossTest {
    private static final List<String> TOPICS = List.of("audit", "keyed", "table", "plain");
    private static final int FILLERS = 260;

    private KeptLog log;
    private DamagedArchive damaged;
    private List<String> topics;
    private long logStart;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachSegment(boolean hasObjectStore) throws IOException {
        fill(hasObjectStore, 0);
        assertThat(loseEach(damaged.segments(), List.of()))
                .as("plans that give something up")
                .isPositive();
    }

    @Test
    void eachObject() throws IOException {
        fill(true, 0);
        assertThat(loseEach(
                        List.of(), List.copyOf(log.world.objectStore().files().keySet())))
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachPage(boolean hasObjectStore) throws IOException {
        fill(hasObjectStore, FILLERS);
        List<Long> segments = damaged.pages();
        List<String> objects = log.world.objectStore().files().keySet().stream()
                .filter(name -> !name.contains("."))
                .toList();

        assertThat(segments.size() + objects.size()).isGreaterThan(2);
        assertThat(loseEach(segments, objects))
                .as("plans that give something up")
                .isZero();
    }

    /** Each topic has messages below the log's start, in the log and its files, and in the log alone. */
    private void fill(boolean hasObjectStore, int fillers) {
        log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore));
        damaged = new DamagedArchive(log);
        topics = Stream.concat(TOPICS.stream(), IntStream.range(0, fillers).mapToObj(i -> "filler-" + i))
                .toList();
        log.create("audit", KeptLog.FOR_EVER);
        log.create("keyed", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.create("table", Map.of("compact", "true"));
        log.create("plain", Map.of());
        for (String filler : topics.subList(TOPICS.size(), topics.size())) {
            log.create(filler, KeptLog.FOR_EVER);
            log.publish(filler, 1);
        }
        for (int round = 0; round < 4; round++) {
            publish(12 - 2 * round);
            logStart = round < 2 ? log.trimAll() : logStart;
            log.world.run(ofSeconds(20));
        }
        publish(1);
        log.world.run(ofSeconds(1));
        publish(3);
    }

    private void publish(int keys) {
        TOPICS.forEach(topic -> log.publish(topic, keys));
    }

    private int loseEach(List<Long> segments, List<String> objects) throws IOException {
        log.cluster.machines().forEach(SimMachine::kill);
        Map<SimMachine, SimDisk.Backup> disks = new LinkedHashMap<>();
        log.cluster
                .machines()
                .forEach(machine -> disks.put(machine, machine.disk().backUp()));
        Map<String, byte[]> bucket = Map.copyOf(log.world.objectStore().files());
        List<Sent> sent = log.sent();
        int costly = 0;
        for (Object lost : Stream.concat(segments.stream(), objects.stream()).toList()) {
            log.weft.closeAsync();
            log.cluster.machines().forEach(SimMachine::kill);
            disks.forEach((machine, disk) -> machine.disk().restore(disk));
            log.world.run(ofSeconds(1));
            log.world.objectStore().files().clear();
            log.world.objectStore().files().putAll(bucket);
            log.world.objectStore().files().remove(lost.toString());
            damaged.restartWithout(segments.stream().filter(lost::equals).toList());
            log.world.run(ofSeconds(4));
            costly += recoverAndCheck("without " + lost, sent) ? 1 : 0;
        }
        return costly;
    }

    /** Returns whether a message was given up. */
    private boolean recoverAndCheck(String loss, List<Sent> sent) {
        PlannedRecovery recovery = damaged.recover();
        String what = loss + ", " + recovery.plan().lostPositions() + " and " + recovery.archive();
        List<Sent> left = sent.stream()
                .filter(message -> !DamagedArchive.givesUp(recovery, message))
                .toList();
        assertThat(log.read())
                .as("the log " + what)
                .isEqualTo(sent.stream()
                        .filter(message -> message.position() >= logStart
                                && !DamagedArchive.givesUp(recovery, new Sent(message.position(), "", "", "")))
                        .toList());
        check(
                what,
                recovery,
                left.stream()
                        .filter(message -> message.position() >= logStart
                                || !message.topic().equals("plain"))
                        .toList());
        log.trimAll();
        log.world.run(ofSeconds(12));
        check(
                "after a trim " + what,
                recovery,
                left.stream()
                        .filter(message -> !message.topic().equals("plain"))
                        .toList());
        assertThat(log.cluster.status().archive().problem()).as(what).isEmpty();
        return left.size() < sent.size();
    }

    private void check(String what, PlannedRecovery recovery, List<Sent> left) {
        List<Sent> table = KeptLog.live(only(left, message -> message.topic().equals("table")));
        List<Sent> needed = only(
                left,
                message -> !message.topic().equals("table")
                        || (table.contains(message)
                                && !DamagedArchive.names(recovery, "table", message.position(), Fate.THINNED)));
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

    private List<Long> consume(SimFetching.Connection consumer, String topic, String what) {
        List<Long> got = new ArrayList<>();
        for (int number = 0; number < 3; number++) {
            TopicPartition partition = new TopicPartition(topic, number);
            long offset = log.cluster
                    .await(consumer.list(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                    .offset();
            long latest = log.cluster
                    .await(consumer.list(partition, ListOffsetsRequest.LATEST_TIMESTAMP))
                    .offset();
            for (int fetches = 0; offset < latest; fetches++) {
                SimFetching.Fetched fetched = log.cluster
                        .await(consumer.fetch(Map.of(partition, offset), 30_000, 100))
                        .get(0);
                assertThat(fetched.error()).as(fetched + " " + what).isEqualTo(Errors.NONE);
                assertThat(fetches).as("stuck at " + fetched + " " + what).isLessThan(20);
                fetched.records().forEach(record -> got.add(record.position()));
                offset = fetched.next();
            }
        }
        return got;
    }

    private static List<Sent> only(List<Sent> messages, Predicate<Sent> wanted) {
        return messages.stream().filter(wanted).toList();
    }

    private static List<Long> positions(List<Sent> messages) {
        return messages.stream().map(Sent::position).toList();
    }
}
