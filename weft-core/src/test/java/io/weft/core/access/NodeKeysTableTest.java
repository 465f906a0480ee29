package io.weft.core.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.access.NodeKeys.UseKey;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.RootMachine;
import io.weft.core.root.WayBack;
import io.weft.core.view.Member;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AccessMessages.KeyId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeKeysTableTest {
    private static final KeyId OLD = new KeyId(1, 1);
    private static final KeyId NEW = new KeyId(2, 2);

    private final RootMachine root = new RootMachine();
    private NodeKeys keys = new NodeKeys(root);
    private int voters;

    @Test
    void aSharedKeyEndsWithItsLastNodeAlsoAfterASnapshot() {
        keys.use(join(1, 1, OLD));
        keys.use(join(2, 2, OLD));
        keys.use(join(1, 3, NEW));
        assertThat(NodeKeys.revoked(root.view())).isEmpty();

        ByteBuf snapshot = Unpooled.buffer();
        keys.save(snapshot);
        NodeKeys loaded = new NodeKeys(root);
        loaded.load(snapshot);
        loaded.onMemberRemoved(2);
        assertThat(NodeKeys.revoked(root.view())).containsExactly(OLD);
    }

    @Test
    void neitherALateCopyNorARestartBringsAReplacedKeyBack() {
        UseKey first = join(1, 1, OLD);
        keys.use(first);
        keys.use(join(1, 2, NEW));
        keys.use(join(1, 3, NEW));

        assertThatThrownBy(() -> keys.use(first)).hasMessageContaining("has ended");
        assertThatThrownBy(() -> keys.use(join(1, 4, OLD))).hasMessageContaining("revoked");
        assertThat(NodeKeys.revoked(root.view())).containsExactly(OLD);
    }

    @Test
    void afterARestoreNodesMaySwapKeysAndThoseThatNobodyTakesAreRevoked() {
        KeyId third = new KeyId(3, 3);
        keys.use(join(1, 1, OLD));
        keys.use(join(2, 2, NEW));
        keys.use(join(3, 3, third));
        keys.onWentBack(WayBack.RESTORE);
        keys.use(join(1, 4, NEW));

        ByteBuf snapshot = Unpooled.buffer();
        keys.save(snapshot);
        NodeKeys loaded = new NodeKeys(root);
        loaded.load(snapshot);
        loaded.use(join(2, 5, OLD));
        assertThat(NodeKeys.revoked(root.view())).isEmpty();

        loaded.use(join(3, 6, new KeyId(4, 4)));
        assertThat(NodeKeys.revoked(root.view())).containsExactly(third);
    }

    @Test
    void aNodeThatStaysAwayAfterARestoreKeepsNoOtherKeyGood() {
        for (int node = 1; node <= 3; node++) {
            keys.use(join(node, node, new KeyId(node, node)));
        }
        keys.onWentBack(WayBack.RESTORE);

        keys.use(join(1, 4, new KeyId(4, 4)));
        assertThat(NodeKeys.revoked(root.view())).containsExactly(OLD);
        keys.onMemberRemoved(2);
        assertThat(NodeKeys.revoked(root.view())).containsExactly(OLD, NEW);
    }

    @ParameterizedTest
    @ValueSource(strings = {"123", "132", "213", "231", "312", "321"})
    void restoredNodesMayPassTheirKeysRoundInAnyOrder(String order) {
        for (int node = 1; node <= 3; node++) {
            keys.use(join(node, node, new KeyId(node, node)));
        }
        keys.onWentBack(WayBack.RESTORE);

        order.chars()
                .map(Character::getNumericValue)
                .forEach(node -> keys.use(join(node, 3 + node, new KeyId(node % 3 + 1, node % 3 + 1))));

        assertThat(NodeKeys.revoked(root.view())).isEmpty();
    }

    /** Each digit is a key: those that nodes 1 to 3 find on their hosts. In the backup they had 1, 1 and 2. */
    @ParameterizedTest
    @ValueSource(strings = {"112", "121", "211"})
    void aSharedKeyLastsUntilEachRestoredNodeThatHasItHasJoined(String found) {
        keys.use(join(1, 1, OLD));
        keys.use(join(2, 2, OLD));
        keys.use(join(3, 3, NEW));
        keys.onWentBack(WayBack.RESTORE);

        for (int node = 3; node >= 1; node--) {
            KeyId key = found.charAt(node - 1) == '1' ? OLD : NEW;
            assertThat(NodeKeys.revoked(root.view())).doesNotContain(key);
            keys.use(join(node, 3 + node, key));
            keys.use(join(node, 6 + node, new KeyId(6 + node, 6 + node)));
        }

        assertThat(NodeKeys.revoked(root.view())).containsExactlyInAnyOrder(OLD, NEW);
    }

    /** Node 1 moves to a new host, node 2 to that of node 1, and node 3 to that of node 2. */
    @ParameterizedTest
    @ValueSource(strings = {"123", "132", "213", "231", "312", "321"})
    void restoredVotersMayMoveAlongInAnyOrderAlsoAcrossSnapshots(String order) {
        restoreVoters();

        for (int node : order.chars().map(Character::getNumericValue).toArray()) {
            assertThat(NodeKeys.revoked(root.view())).isEmpty();
            keys.use(join(node, 3 + node, key(node == 1 ? 4 : node - 1)));
            ByteBuf snapshot = Unpooled.buffer();
            keys.save(snapshot);
            keys = new NodeKeys(root);
            keys.load(snapshot);
        }

        assertThat(NodeKeys.revoked(root.view())).containsExactly(key(3));
    }

    @Test
    void anAbsentVoterKeepsOnlyUnclaimedKeysGoodAndOnlyUntilItIsRemoved() {
        restoreVoters();
        keys.use(join(1, 4, key(4)));
        keys.use(join(2, 5, key(1)));
        keys.use(join(2, 6, key(5)));
        assertThat(NodeKeys.revoked(root.view())).containsExactly(key(1));

        root.change(new ViewChange.MemberRemoved(3));
        keys.onMemberRemoved(3);
        assertThat(NodeKeys.revoked(root.view())).containsExactlyInAnyOrder(key(1), key(2), key(3));
    }

    @Test
    void aSecondRestoreStillKnowsTheUnclaimedKeys() {
        restoreVoters();
        keys.use(join(1, 4, key(4)));
        keys.onWentBack(WayBack.RESTORE);

        keys.use(join(1, 5, key(4)));
        keys.use(join(3, 6, key(3)));
        assertThat(NodeKeys.revoked(root.view())).isEmpty();
        keys.use(join(2, 7, key(2)));
        assertThat(NodeKeys.revoked(root.view())).containsExactly(key(1));
    }

    private void restoreVoters() {
        voters = 3;
        for (int node = 1; node <= voters; node++) {
            keys.use(join(node, node, key(node)));
        }
        keys.onWentBack(WayBack.RESTORE);
    }

    private static KeyId key(int number) {
        return new KeyId(number, number);
    }

    private UseKey join(int node, long incarnation, KeyId key) {
        List<Role> roles = node <= voters ? List.of(Role.ROOT) : List.of();
        root.change(new ViewChange.MemberSet(
                new Member(node, incarnation, "n:" + node, "", "", "", roles, true, false, false)));
        return new UseKey(node, incarnation, key, 0);
    }
}
