package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideGroupTest {
    @Test
    void itGrowsBeyondItsShardsPartOfTheMemoryWhileLittleOfThatIsInUse() {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.GROUPS, 4 << 20));
        Weft weft = cluster.start().client("app");
        Map<String, Offset> offsets =
                IntStream.range(0, 999).boxed().collect(Collectors.toMap(i -> "t/" + i, i -> new Offset(1, "")));
        cluster.await(weft.groups().commitOffsetsAsync("wide", 1, offsets));
        cluster.await(weft.admin().reshard(32));
        cluster.awaitStatus("the shards are split", report -> report.shards().size() == 32);
        cluster.awaitHealthy();

        cluster.await(weft.groups().commitOffsetsAsync("wide", 2, Map.of("t/999", new Offset(1, ""))));

        assertThat(cluster.await(weft.groups().describeAsync("wide")).offsets()).hasSize(1000);
    }
}
