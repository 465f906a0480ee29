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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loses each segment, page and object in turn, and recovers. What can no longer be read must be what the plan named: for Weft's readers,
 * Kafka's and reads by key, and again after a trim.
 */
class EachLossTest {

    private static final int FILLERS = 260;

    private KeptLog log;
    private DamagedArchive damaged;
    private AllReaders readers;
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
        readers = new AllReaders(log, fillers);
        for (int round = 0; round < 4; round++) {
            readers.publish(12 - 2 * round);
            logStart = round < 2 ? log.trimAll() : logStart;
            log.world.run(ofSeconds(20));
        }
        readers.publish(1);
        log.world.run(ofSeconds(1));
        readers.publish(3);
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
        Predicate<Sent> isThinned =
                message -> DamagedArchive.names(recovery, "table", message.position(), Fate.THINNED);
        readers.check(
                what,
                isThinned,
                left.stream()
                        .filter(message -> message.position() >= logStart
                                || !message.topic().equals("plain"))
                        .toList());
        log.trimAll();
        log.world.run(ofSeconds(12));
        readers.check(
                "after a trim " + what,
                isThinned,
                left.stream()
                        .filter(message -> !message.topic().equals("plain"))
                        .toList());
        assertThat(log.cluster.status().archive().problem()).as(what).isEmpty();
        return left.size() < sent.size();
    }
}
