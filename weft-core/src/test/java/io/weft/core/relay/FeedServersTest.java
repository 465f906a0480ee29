package io.weft.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange.FactSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

class FeedServersTest {
    @Test
    void onlyOneRelayReadsABlockFromTheBrokers() {
        SortedMap<Integer, Member> relays = new TreeMap<>();
        for (int id = 1; id <= 5; id++) {
            relays.put(id, new Member(id, id, "relay:" + id, "", "", "", List.of(Role.RELAY), true, false, false));
        }
        FactSet fact = FactSet.of(new Upgrade.Finished(Upgrade.NEWEST_FORMAT));
        FeedServers servers = new FeedServers(
                new ClusterView(
                        1, relays, List.of(), TreePMap.empty(), 1, 0, 1, 1, TreePMap.singleton(fact.tag(), fact)),
                2);

        assertThat(relays.values())
                .filteredOn(relay -> servers.upstream(relay, 0, other -> true, other -> true) == null)
                .hasSize(1);
    }
}
