package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HistoryIdTest {
    private final History inherited = History.inherited("a cluster");
    private final History drawn = new History(7, 0);

    @Test
    void clustersThatTheFirstReleaseCreatedDifferByTheirIds() {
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
