package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Archivers, leaders and the store fail at random while the log turns over. Then every topic must have just what a plain list says. */
class ArchiveModelTest {
    private static final int SEEDS = Integer.getInteger("weft.archive.seeds", 4);
    private static final int SMALL_TOPICS = 140;

    static LongStream seeds() {
        return LongStream.rangeClosed(Integer.getInteger("weft.archive.first.seed", 1), SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachTopicKeepsWhatItsSettingsSay(long seed) {
        boolean hasObjectStore = seed % 2 == 0;
        SimCluster cluster = KeptLog.clusterOf(seed, hasObjectStore).set("retention.bytes", "1MiB");
        if (seed % 4 >= 2) {
            cluster.addNode("archiver");
        }
        KeptLog log = new KeptLog(cluster);
        String[] small =
                IntStream.range(0, SMALL_TOPICS).mapToObj(i -> "small-" + i).toArray(String[]::new);
        Stream.of(small).forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        log.create("audit", KeptLog.FOR_EVER);
        log.create("table", Map.of("compact", "true", "delete.retention.ms", "3000"));
        log.create("brief", Map.of("retention.time", "12s"));
        log.world.objectStore().setFaultShare(0.01);

        SplittableRandom random = log.world.random().split();
        for (int step = 0; step < 600; step++) {
            for (int burst = random.nextInt(40); burst > 0; burst--) {
                String topic = List.of("audit", "table", "brief", "plain", small[random.nextInt(SMALL_TOPICS)])
                        .get(random.nextInt(5));
                log.send(
                        topic,
                        "key-" + random.nextInt(1 + random.nextInt(200)),
                        random.nextInt(8) == 0 ? 0 : random.nextInt(8, 1000));
            }
            log.world.run(Duration.ofMillis(random.nextInt(100)));
            if (random.nextInt(40) == 0) {
                log.weft
                        .admin()
                        .topics()
                        .set(
                                random.nextBoolean() ? "audit" : small[random.nextInt(SMALL_TOPICS)],
                                Map.of("index.keys", "" + random.nextBoolean()));
                log.weft.admin().topics().setPartitions(random.nextBoolean() ? "audit" : "table", 4 + step / 100);
            }
            if (random.nextInt(25) == 0) {
                stageFault(cluster, random);
            }
        }
        log.world.run(Duration.ofSeconds(3));
        log.world.objectStore().setFaultShare(0);
        log.flush();
        cluster.awaitHealthy();
        cluster.awaitStatus("the log has turned over", report -> report.localStart() > report.end() / 2);

        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
        if (hasObjectStore) {
            assertThat(log.read()).isEqualTo(log.sent());
        }
        log.trimAll();
        log.world.run(Duration.ofSeconds(hasObjectStore ? 130 : 40));
        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
        assertThat(log.read(small)).isEqualTo(log.sent(small));
        assertThat(log.read("table")).isEqualTo(KeptLog.live(log.sent("table")));
        assertThat(log.read("brief")).isEmpty();
        assertThat(log.read("plain")).isEmpty();
        assertThat(log.archive().problem()).isEmpty();

        Stream.concat(Stream.of(small), Stream.of("audit", "table"))
                .forEach(topic -> cluster.await(log.weft.admin().topics().delete(topic)));
        log.awaitArchive("nothing is listed", archive -> archive.bytes() == 0);
        log.world.runUntil(
                "no file is left",
                Duration.ofSeconds(60),
                () -> log.world.objectStore().files().isEmpty() && cluster.metric("weft.store.segments") < 80);
    }

    private static void stageFault(SimCluster cluster, SplittableRandom random) {
        SimWorld world = cluster.world();
        int node = 1 + random.nextInt(cluster.ids().size());
        SimMachine machine = cluster.machine(node);
        Duration lasting = Duration.ofMillis(random.nextInt(2000));
        switch (random.nextInt(7)) {
            case 0 -> machine.kill();
            case 1 -> machine.cutPower();
            case 2 -> machine.pause();
            case 3 ->
                world.network()
                        .partition(
                                List.of(machine),
                                cluster.machines().stream()
                                        .filter(other -> other != machine)
                                        .toList());
            case 4 -> world.objectStore().refuse(new Failure(Failure.Code.UNREACHABLE, "it is away"));
            case 5 -> machine.stepClock(Duration.ofSeconds(random.nextInt(3)));
            default -> Stream.ofNullable(machine.host()).forEach(SimHost::resetConnections);
        }
        world.after(lasting, () -> {
            world.network().heal();
            world.objectStore().refuse(null);
            machine.resume();
            if (!machine.isRunning()) {
                cluster.start(node);
            }
        });
    }
}
