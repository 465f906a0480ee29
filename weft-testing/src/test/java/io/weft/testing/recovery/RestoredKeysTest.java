package io.weft.testing.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Admin;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.admin.AccessMessages.LeftKeys;
import io.weft.protocol.admin.AccessMessages.RevokeKey;
import io.weft.testing.cluster.SimCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restores in which node 1 moves to a new host, and so to a new key. In the backup, each node's key is its number. */
class RestoredKeysTest {
    private static final int NEW_KEY = 9;

    private final SimCluster cluster = new SimCluster(1, 1);
    private final int broker = cluster.addNode("broker");
    private final Site site = new Site(cluster);
    private final Set<KeyId> revoked = new HashSet<>();

    @BeforeEach
    void restore() {
        cluster.init();
        cluster.ids().forEach(node -> start(node, node));
        cluster.awaitHealthy();
        site.backUp("backup");
        site.wipeAll();
        site.restore("backup", 1, 2, 3, broker);
        // The first election needs every voter. Node 2 stops before it has told its key.
        cluster.start(2);
        start(1, NEW_KEY);
        start(3, 3);
        cluster.machine(2).kill();
    }

    @Test
    void aLateVoterMayTakeTheOldHost() {
        start(2, 1);
        start(broker, broker);

        cluster.awaitHealthy();
        assertThat(revoked).containsExactly(key(2));
    }

    @Test
    void aLateBrokerMayTakeTheOldHost() {
        start(2, 2);
        start(broker, 1);

        cluster.awaitHealthy();
        assertThat(revoked).containsExactly(key(broker));
    }

    @Test
    void theOperatorIsAskedAboutTheOldKeyWhileAVoterStaysAway() {
        start(broker, broker);
        Admin admin = site.client().admin();

        assertThat(cluster.await(admin.leftKeys())).isEqualTo(new LeftKeys(List.of(key(1)), List.of(2)));
        cluster.await(admin.change(new RevokeKey(key(1))));
        cluster.world().run(ofSeconds(1));

        assertThat(revoked).containsExactly(key(1));
        assertThat(cluster.await(admin.leftKeys()).keys()).isEmpty();
    }

    private void start(int node, int key) {
        cluster.start(node);
        cluster.world().run(ofMillis(10));
        cluster.node(node).useKey(key(key), 0, revoked::addAll);
        cluster.world().run(ofSeconds(10));
    }

    private static KeyId key(int number) {
        return new KeyId(number, number);
    }
}
