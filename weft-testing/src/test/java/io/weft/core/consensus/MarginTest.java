package io.weft.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a cold start makes of the seats between three and five. {@code spec/resizing.pml} shows why. */
class MarginTest {
    private final Members three = new Members(List.of(voter(1), voter(2), voter(3)), List.of(voter(4), voter(5)));

    @Test
    void itWaitsForFiveAndAllowsOneLostLogOnTheWayUpAndDown() {
        Members growing = three.withPair(voter(4), voter(5));
        Members five = growing.withSeat(voter(5).asMargin(), voter(5));
        Members shrinking = five.withSeat(voter(2), voter(2).asMargin());

        assertThat(List.of(three, growing, five, shrinking, shrinking.withoutPair(voter(3))))
                .extracting(Members::faults)
                .containsExactly(1, 1, 2, 1, 1);
        assertThat(growing.witnesses()).containsExactly(1, 2, 3, 4, 5);
        assertThat(shrinking.witnesses()).containsExactly(1, 2, 3, 4, 5);
        assertThat(five.withSeat(voter(2), voter(2).vacated()).faults()).isEqualTo(2);
    }

    private static Identity voter(int node) {
        return new Identity(node, 1, "node" + node, node);
    }
}
