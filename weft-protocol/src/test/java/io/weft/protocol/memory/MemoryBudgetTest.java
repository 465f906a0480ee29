package io.weft.protocol.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryShare share =
            MemoryBudget.unlimited().with(MemoryUse.APPENDS, 100).share(MemoryUse.APPENDS);

    @Test
    void theUsesOfANodeShareAFixedPartOfItsMemory() {
        for (Set<MemoryUse> uses :
                List.of(EnumSet.allOf(MemoryUse.class), Set.of(MemoryUse.FEED_CACHE, MemoryUse.USERS))) {
            MemoryBudget budget = new MemoryBudget(1_000_000, 2_000_000, uses);
            assertThat(EnumSet.allOf(MemoryUse.class).stream()
                            .mapToLong(use -> budget.share(use).limitBytes())
                            .sum())
                    .isBetween(1_899_000L, 1_900_000L);
        }
    }

    @Test
    void waitersAreServedInOrderAndAnOversizedOneGoesAlone() {
        List<String> served = new ArrayList<>();
        assertThat(share.tryTake(60)).isTrue();
        assertThat(share.tryTakeSpare(1)).isFalse();
        assertThat(share.takeOrWait(500, Runnable::run, () -> served.add("large")))
                .isFalse();
        assertThat(share.takeOrWait(1, Runnable::run, () -> served.add("small")))
                .isFalse();
        assertThat(share.tryTake(1)).isFalse();

        share.giveBack(60);
        assertThat(served).containsExactly("large");
        share.giveBack(500);
        assertThat(served).containsExactly("large", "small");
        assertThat(share.usedBytes()).isOne();
        assertThat(share.isAwaited()).isFalse();
        assertThat(share.shortages()).isEqualTo(2);
    }
}
