package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import org.junit.jupiter.api.Test;

/** Topics that have lost no more than the log has cost a reset little. */
class ResetMemoryTest {
    @Test
    void manyGroupsCanBeResetAmongManyTopics() {
        resetMany(false);
    }

    @Test
    void soTheyCanAfterATrim() {
        resetMany(true);
    }

    private static void resetMany(boolean trimmed) {
        SimCluster cluster = KeptLog.clusterOf(1, false);
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.GROUPS, 1 << 20));
        KeptLog log = new KeptLog(cluster);
        for (int i = 0; i < 300; i++) {
            log.publish("dispatch.orders.region-" + i, 1);
        }
        if (trimmed) {
            log.trimAll();
        }

        for (int i = 0; i < 150; i++) {
            String group = "g" + i;
            assertThatNoException()
                    .isThrownBy(() -> cluster.await(log.weft.groups().resetToKeptAsync(group, 0)));
        }
    }
}
