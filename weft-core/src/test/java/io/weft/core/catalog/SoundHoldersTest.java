package io.weft.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.Member;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SoundHoldersTest {
    private static final int BROKERS = 9;
    private static final int NOT_COUNTING = 4;

    @Test
    void holdersThatPassBreakNoRule() {
        Random random = new Random(1);
        int passed = 0;
        for (int turn = 0; turn < 5_000; turn++) {
            int copies = 1 + random.nextInt(3);
            int racks = 1 + random.nextInt(3);
            List<Member> members = IntStream.range(0, BROKERS)
                    .mapToObj(id -> broker(id, "m" + random.nextInt(BROKERS), "r" + random.nextInt(racks)))
                    .toList();
            IntList nodes =
                    IntArrayList.toList(random.ints(0, BROKERS).distinct().limit(random.nextInt(5)));
            SoundHolders sound = new SoundHolders(members, node -> node != NOT_COUNTING, copies);

            assertThat(sound.includeReplicas(replicas(nodes, 1))).isEqualTo(sound.include(nodes));
            assertThat(sound.includeReplicas(replicas(nodes, 2)))
                    .as("other incarnations")
                    .isFalse();
            if (sound.include(nodes)) {
                passed++;
                var placement = new ReplicaPlacement(members, copies, RackRule.isWanted(members, copies));
                assertThat(placement.isEnough(
                                nodes.intStream().mapToObj(members::get).toList()))
                        .isTrue();
                assertThat(nodes.contains(NOT_COUNTING)).isFalse();
            }
        }
        assertThat(passed).isGreaterThan(500);
    }

    private static Member broker(int id, String machine, String rack) {
        return new Member(id, 1, "", "", machine, rack, List.of(Role.BROKER), true, false, false);
    }

    private static List<Replica> replicas(IntList nodes, long incarnation) {
        return nodes.intStream()
                .mapToObj(node -> new Replica(node, incarnation))
                .toList();
    }
}
