package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a fetcher copes with the three replicas of one writer's records. All times are simulated. */
class FetcherTest {
    private final StoreRig rig = new StoreRig(1, 2, 5);
    private final SimMachine reader = rig.world.machine("reader:1");
    private final Loop loop = reader.newLoop();
    private final Fetcher fetcher = rig.fetcher(loop);

    @BeforeEach
    void write() {
        StoreRig.Load load = rig.new Load(1);
        rig.run(1000);
        load.finish();
        rig.awaitWhole();
    }

    @Test
    void asksOnlyTheFirstReplica() {
        rig.verify();

        // That is the writer's node, unless a record took a detour around it.
        List<String> held = rig.machine(1).disk().paths();
        Map<Boolean, Integer> bytes = rig.log.stream()
                .map(StoreRig.Ordered::ref)
                .collect(Collectors.partitioningBy(
                        ref -> held.contains("data/segments/" + ref.segment() + ".segment"),
                        Collectors.summingInt(RecordRef::length)));
        assertThat(rig.machine(1)
                        .host()
                        .metrics()
                        .counter("weft.store.read.bytes")
                        .count())
                .isEqualTo((double) bytes.get(true));
        assertThat(rig.counter("weft.store.read.bytes")).isEqualTo(bytes.get(true) + bytes.get(false));
    }

    @Test
    void fetchersThatSpreadShareOneRecordAmongItsReplicas() {
        RecordRef ref = rig.log.get(0).ref();
        for (int i = 0; i < 30; i++) {
            Fetcher spreading = rig.fetcher(loop).spread();
            loop.execute(() -> spreading.fetch(ref, bytes -> {}, failure -> {}));
        }
        rig.run(100);

        assertThat(rig.counter("weft.store.read.bytes")).isEqualTo(30 * ref.length());
        assertThat(rig.machine(1)
                        .host()
                        .metrics()
                        .counter("weft.store.read.bytes")
                        .count())
                .isLessThan(20 * ref.length());
    }

    @Test
    void waitsForASilentReplicaOnlyOnce() {
        readOneByOne(100);
        rig.machine(1).pause();
        List<Long> waitsMs = readOneByOne(100);

        assertThat(waitsMs.stream().filter(waitMs -> waitMs > 20)).hasSize(1).allMatch(waitMs -> waitMs <= 175);
    }

    @Test
    void passesOverAReplicaThatIsOnlySlow() {
        rig.world.network().slow(rig.machine(1), Duration.ofMillis(20));
        assertThat(readOneByOne(400).stream().filter(waitMs -> waitMs >= 40)).hasSizeLessThan(5);
    }

    @Test
    void getsThroughWhenEveryLinkIsSlowerThanItsPatience() {
        rig.world.network().slow(reader, Duration.ofMillis(400));
        assertThat(readOneByOne(20)).allMatch(waitMs -> waitMs < 2500);
    }

    @Test
    void findsACopyThatRepairHasMoved() {
        readOneByOne(10);
        rig.destroy(1);
        rig.destroy(2);
        rig.awaitWhole();
        rig.destroy(3);

        assertThat(readOneByOne(10)).hasSize(10);
    }

    @Test
    void damageIsReadAroundAndReported() {
        RecordRef first = rig.log.get(0).ref();
        String path = "data/segments/" + first.segment() + ".segment";
        rig.machine(1).disk().flipBit(path, 44);
        rig.machine(2).disk().flipBit(path, 44);
        for (int i = 0; i < 20; i++) {
            assertThat(fetch(first)).isEqualTo(first.length());
        }
        rig.run(500);

        assertThat(rig.counter("weft.store.damaged")).isEqualTo(2);
    }

    @Test
    void aTrimmedSegmentIsALastingFailure() {
        readOneByOne(1);
        rig.root.trim(rig.log.size());
        rig.run(500);

        assertThat(((Failure) fetch(rig.log.get(0).ref())).code()).isEqualTo(Failure.Code.TRIMMED);
    }

    @Test
    void rawBytesNeedTheRightToReadEveryTopic() {
        reader.actAs(new Principal() {
            @Override
            public long id() {
                return 7;
            }

            @Override
            public boolean may(Right right, String name) {
                return name.equals("mine");
            }

            @Override
            public boolean mayAll(Right right) {
                return false;
            }
        });

        assertThat(((Failure) fetch(rig.log.get(0).ref())).code()).isEqualTo(Failure.Code.DENIED);
    }

    private long served(int node) {
        return rig.machine(node).traffic().bytesSent(Service.FETCH);
    }

    private List<Long> readOneByOne(int records) {
        List<Long> waitsMs = new ArrayList<>();
        for (StoreRig.Ordered record : rig.log.subList(0, records)) {
            long startNs = rig.world.nowNs();
            assertThat(fetch(record.ref())).isEqualTo(record.ref().length());
            waitsMs.add((rig.world.nowNs() - startNs) / 1_000_000);
        }
        return waitsMs;
    }

    /** The number of bytes that came, or the failure. */
    private Object fetch(RecordRef ref) {
        List<Object> outcome = new ArrayList<>();
        loop.execute(() -> fetcher.fetch(ref, bytes -> outcome.add(bytes.readableBytes()), outcome::add));
        rig.world.runUntil("the fetch ends", Duration.ofSeconds(30), () -> !outcome.isEmpty());
        return outcome.get(0);
    }
}
