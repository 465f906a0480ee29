package io.weft.examples.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.OutcomeUnknownException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OutageTest {
    /** It takes the minute after which a publisher ends. */
    @Test
    @Timeout(300)
    void aReplicaTakesEventsAgainAfterAnOutcomeWasUnknown(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
                Dispatch replica = new Dispatch(cluster.servers())) {
            replica.submit(Board.ORDERS, "o1").join();
            cluster.node(1).pause();
            assertThatThrownBy(() -> replica.submit("unrelated", "noise").join())
                    .hasCauseInstanceOf(OutcomeUnknownException.class);
            cluster.node(1).resume();
            cluster.awaitReady();

            long position = replica.submit(Board.TRUCKS, "t1").join();

            assertThat(replica.assignments()).isEqualTo(Map.of("o1", "t1"));
            assertThat(replica.snapshot()).isGreaterThan(position);
        }
    }
}
