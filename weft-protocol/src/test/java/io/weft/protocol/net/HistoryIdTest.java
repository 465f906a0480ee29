package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HistoryIdTest {
    private final History inherited = History.inherited("a cluster");
    private final History drawn = new History(7, 0);

    @Test
    void anUpgradedNodeAndItsClientsFitTheOldNodesOfItsCluster() {
        assertThat(inherited.excludes(History.UNNAMED)).isFalse();
        assertThat(inherited.anyBranch().excludes(History.UNNAMED)).isFalse();
        assertThat(History.UNNAMED.excludes(inherited)).isFalse();
    }

    @Test
    void anOldNodeIsInNoLaterHistory() {
        assertThat(drawn.excludes(History.UNNAMED)).isTrue();
        assertThat(drawn.anyBranch().excludes(History.UNNAMED)).isTrue();
        assertThat(new History(inherited.log(), 5).excludes(History.UNNAMED)).isTrue();
        assertThat(inherited.excludes(History.inherited("another"))).isTrue();
    }

    @Test
    void nodesFollowABranchAndClientsDoNot() {
        assertThat(drawn.anyBranch().excludes(new History(7, 5))).isFalse();
        assertThat(drawn.excludes(new History(7, 5))).isTrue();
    }

    @Test
    void anIdIsReadBackAndOtherTextIsRefused() {
        assertThat(History.parse(inherited.toString())).isEqualTo(inherited);
        assertThatThrownBy(() -> History.parse("0000000000000000-0")).hasMessageContaining("not the id of a history");
    }
}
