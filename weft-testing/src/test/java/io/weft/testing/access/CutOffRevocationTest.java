package io.weft.testing.access;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that cannot reach the root would miss a revocation, so it believes its copy of the users only for a while. */
class CutOffRevocationTest {
    private static final String ADMITTED = "admitted";

    /** Its user has this token. */
    private final SimCluster cluster =
            StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));

    CutOffRevocationTest() throws IOException {
        cluster.awaitHealthy();
    }

    private List<Object> visit(int seconds) {
        List<Object> events = new ArrayList<>();
        cluster.node(3)
                .authenticator()
                .check("a token", "", user -> events.add(ADMITTED), why -> events.add(why.code()));
        cluster.world().run(ofSeconds(seconds));
        return events;
    }

    @Test
    void aNodeThatIsCutOffEndsItsUsersConnectionsAndTakesThemAgainLater() {
        List<Object> first = visit(30);
        assertThat(first).containsExactly(ADMITTED);

        cluster.world()
                .network()
                .partition(List.of(cluster.machine(3)), List.of(cluster.machine(1), cluster.machine(2)));
        assertThat(visit(10)).containsExactly(ADMITTED);
        cluster.world().run(ofSeconds(6));
        assertThat(first).containsExactly(ADMITTED, Failure.Code.UNAVAILABLE);
        assertThat(visit(20)).containsExactly(Failure.Code.UNAVAILABLE);

        cluster.world().network().heal();
        cluster.awaitHealthy();
        assertThat(visit(5)).containsExactly(ADMITTED);
    }
}
