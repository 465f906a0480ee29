package io.weft.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.catalog.FreeSpace.Room;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TakerSearchTest {
    @Test
    void findsExactlyThoseThatMayReplaceAHolder() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 2_000; trial++) {
            int machines = 1 + random.nextInt(20);
            int racks = 1 + random.nextInt(5);
            List<Member> brokers = IntStream.rangeClosed(1, 12)
                    .mapToObj(id -> new Member(
                            id,
                            1,
                            "",
                            "",
                            "m" + random.nextInt(machines),
                            "r" + random.nextInt(racks),
                            List.of(Role.BROKER),
                            true,
                            false,
                            false))
                    .toList();
            List<Member> holders = brokers.subList(0, 1 + random.nextInt(4));
            Member leaving = holders.get(random.nextInt(holders.size()));
            TakerSearch search = new TakerSearch(brokers.stream()
                    .filter(broker -> random.nextInt(4) > 0)
                    .map(broker -> new Room(broker, 1, 1, true, false))
                    .toList());

            assertThat(search.replacing(leaving, holders, search.where(broker -> broker.id() != 7)))
                    .isEqualTo(search.where(
                            broker -> broker.id() != 7 && ReplicaPlacement.mayReplace(holders, leaving, broker)));
        }
    }
}
