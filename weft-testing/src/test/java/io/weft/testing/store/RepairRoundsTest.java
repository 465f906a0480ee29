package io.weft.testing.store;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.catalog.CatalogMessages.CopyMade;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.host.Host;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.segment.StoreMessages;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.testing.sim.SimHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More groups of holders lack a copy than the leader plans for in a tick. The brokers only report the copies that they are told to make. */
class RepairRoundsTest {
    private static final int BROKERS = 450;
    private static final int GROUPS = 1_000;
    private static final long COPY_NS = 50_000_000;

    private final StoreRig rig = new StoreRig(1, 2, 0);
    private final Map<Integer, Replica> brokers = new HashMap<>();

    /** The segment of each copy that has been made, in order. */
    private final List<Long> copied = new ArrayList<>();

    private long tags;

    @BeforeEach
    void giveTheFirstBrokerManyGroups() {
        IntStream.rangeClosed(1, BROKERS).forEach(this::start);
        for (int group = 0; group < GROUPS; group++) {
            store(1, 10 + group % 200, 210 + group / 200);
        }
    }

    @Test
    void aRoundThatTakesSeveralTicksRepairsEverythingOnce() {
        rig.destroy(1);
        awaitCopies(1);
        rig.run(400);
        assertThat(copied).hasSizeLessThan(GROUPS / 2);

        awaitWhole();
        assertThat(copied).hasSize(GROUPS).doesNotHaveDuplicates();
    }

    @Test
    void soDoesOneDuringWhichHoldersDieAndSegmentsAreTrimmed() {
        rig.destroy(1);
        awaitCopies(GROUPS / 10);
        assertThat(rig.root.trim(GROUPS / 2)).isEqualTo(GROUPS / 2);
        rig.run(400);
        rig.destroy(214);

        awaitWhole();
    }

    @Test
    void lastCopiesDoNotWaitForTheRoundToComeBack() {
        Set<Long> lastCopies = new HashSet<>();
        IntStream.range(0, 10).forEach(i -> lastCopies.add(store(1, 2, 3)));
        rig.destroy(1);
        rig.destroy(2);

        awaitCopies(GROUPS * 9 / 10);

        assertThat(copied).containsAll(lastCopies);
        awaitWhole();
    }

    private void awaitCopies(int count) {
        rig.world.runUntil("copies have been made", ofMinutes(1), () -> copied.size() >= count);
    }

    private void awaitWhole() {
        for (int second = 0; second < 60 && rig.root.catalog().underReplicatedSegments() > 0; second++) {
            rig.run(1_000);
        }
        assertThat(rig.root.catalog().underReplicatedSegments()).isZero();
    }

    private void start(int node) {
        Turn turn = new Turn(rig.root.join(node), 1);
        brokers.put(node, turn.node());
        rig.root.ask(new Inventoried(turn, Setting.UNLIMITED));
        SimHost host = rig.machine(node).start(new Settings(Map.of()));
        Loop loop = host.newLoop("store");
        Routes routes = new Routes()
                .onRequest(
                        StoreMessages.Repair.class,
                        (order, reply) -> loop.schedule(COPY_NS, () -> {
                            rig.root.ask(new CopyMade(turn, order.segment()));
                            copied.add(order.segment());
                            reply.send(new Done());
                        }));
        host.serve(Service.STORE, Collections.nCopies(StoreMessages.SYSTEM_LANE + 1, new Host.Lane(loop, routes)));
    }

    private long store(int... nodes) {
        List<Replica> holders = IntStream.of(nodes).mapToObj(brokers::get).toList();
        long segment = rig.root
                .ask(new RegisterSegment(holders.get(0), ++tags, Kind.BATCHES, 0, holders))
                .id();
        rig.root.order(new RecordRef(segment, 0, 100));
        rig.root.ask(new RetireSegments(new long[] {segment}));
        rig.root.confirm(rig.root.view().version());
        return segment;
    }
}
