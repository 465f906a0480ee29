package io.weft.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitOrderTest {
    private static final Map<String, Offset> COMMIT = Map.of("orders/0", new Offset(100, ""));
    private static final long VERSION = 7;
    private static final long MOVED_NS = 1_000;

    @Test
    void anotherProcesssCommitCountsAsMadeWhenTheGroupMovedHere() {
        CommitOrder there = new CommitOrder(1, version -> 0, Map.of());
        assertThat(there.admit(COMMIT, 5)).isTrue();

        CommitOrder here = new CommitOrder(
                2, version -> version == VERSION ? MOVED_NS : Long.MAX_VALUE, there.addTo(COMMIT, VERSION));

        assertThat(here.followsLastCommit(MOVED_NS - 1)).isFalse();
        assertThat(here.admit(COMMIT, MOVED_NS - 1)).isFalse();
        assertThat(here.followsLastCommit(MOVED_NS + 1)).isTrue();
        assertThat(here.admit(COMMIT, MOVED_NS + 1)).isTrue();
    }
}
