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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One cluster goes through several recoveries, from losses of many segments and objects at once and from rollbacks, and is used in between. */
class RepeatedLossTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private final List<Sent> left = new ArrayList<>();
    private final Set<Sent> thinned = new HashSet<>();
    private final List<String> story = new ArrayList<>();
    private KeptLog log;
    private DamagedArchive damaged;
    private AllReaders readers;
    private Random random;

    /** The later ones have each shown a fault. */
    static LongStream seeds() {
        return LongStream.concat(LongStream.range(0, Long.getLong("weft.seeds", 2)), LongStream.of(7, 14, 15, 18, 21))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readersLoseWhatThePlansNameAndNothingElse(long seed) throws IOException {
        random = new Random(seed);
        log = new KeptLog(DamagedArchive.clusterWithOwnVoters(seed)
                .set("archive.url", seed % 2 == 0 ? "" : "s3://bucket/log")
                .set("accept.root.loss", "true"));
        damaged = new DamagedArchive(log);
        readers = new AllReaders(log, 0);
        for (int round = 0; round < 3; round++) {
            use();
            if (random.nextInt(3) == 0) {
                rollBack();
            } else {
                loseSome();
            }
            check();
        }
        use();
        check();
        trim(log.cluster.status().end());
        log.world.run(ofSeconds(20));
        check();
    }

    private void use() {
        for (int steps = 2 + random.nextInt(5); steps > 0; steps--) {
            long before = log.cluster.status().end();
            readers.publish(1 + random.nextInt(12));
            long end = log.cluster.status().end();
            log.sent().stream()
                    .filter(sent -> sent.position() >= before && sent.position() < end)
                    .forEach(left::add);
            if (random.nextInt(4) == 0) {
                trim(random.nextLong(log.cluster.status().start(), end + 1));
            }
            log.world.run(ofSeconds(random.nextInt(15)));
        }
    }

    private void trim(long position) {
        story.add("trim " + position);
        log.weft.admin().trim(position);
        log.cluster.awaitStatus("the log is trimmed after " + story, report -> report.start() >= position);
        left.removeIf(sent -> sent.topic().equals("plain") && sent.position() < position);
    }

    private void loseSome() throws IOException {
        log.cluster.machines().forEach(SimMachine::kill);
        List<String> objects = List.copyOf(log.world.objectStore().files().keySet());
        objects.stream()
                .filter(name -> random.nextInt(7) == 0)
                .forEach(log.world.objectStore().files()::remove);
        damaged.restartWithout(damaged.segments().stream()
                .filter(segment -> random.nextInt(4) == 0)
                .toList());
        recover("loss");
    }

    private void rollBack() {
        log.world.run(ofSeconds(2));
        List<SimDisk.Backup> old = VOTERS.stream()
                .map(node -> log.cluster.machine(node).disk().backUp())
                .toList();
        List<Sent> then = List.copyOf(left);
        use();
        log.world.run(ofSeconds(3));
        log.cluster.machines().forEach(SimMachine::kill);
        VOTERS.forEach(node -> log.cluster.machine(node).disk().restore(old.get(node - 1)));
        log.cluster.ids().forEach(log.cluster::start);
        List<Sent> table = KeptLog.live(
                left.stream().filter(sent -> sent.topic().equals("table")).toList());
        List<Sent> stored = then.stream()
                .filter(sent -> sent.topic().equals("table")
                        ? table.contains(sent)
                        : !sent.topic().equals("plain"))
                .toList();
        left.clear();
        left.addAll(then);
        recover("rollback");
        assertThat(stored).as("kept topics lose nothing in " + story).isSubsetOf(left);
    }

    private void recover(String cause) {
        log.weft.closeAsync();
        log.world.run(ofSeconds(15));
        PlannedRecovery recovery = damaged.recover();
        story.add(cause + " at " + recovery.plan().end() + ": "
                + recovery.plan().lostPositions() + " " + recovery.archive());
        left.removeIf(sent -> DamagedArchive.givesUp(recovery, sent));
        left.stream()
                .filter(sent -> DamagedArchive.names(recovery, sent.topic(), sent.position(), Fate.THINNED))
                .forEach(thinned::add);
    }

    private void check() {
        readers.checkCommits("after " + story, left);
        readers.check("after " + story, thinned::contains, left);
        assertThat(log.cluster.status().archive().problem())
                .as("after " + story)
                .isEmpty();
    }
}
