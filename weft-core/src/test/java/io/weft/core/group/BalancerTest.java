package io.weft.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.feed.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
    @Test
    void sharesStayEvenAndOnlyTheSlotsOfWhoeverComesOrGoesMove() {
        SplittableRandom random = new SplittableRandom(1);
        long[] slots = new long[Slots.COUNT];
        List<Long> members = new ArrayList<>();
        for (long step = 1; step <= 2_000; step++) {
            boolean join = members.isEmpty() || (members.size() < Slots.COUNT && random.nextInt(10) < 6);
            long changed = join ? step : members.remove(random.nextInt(members.size()));
            if (join) {
                members.add(changed);
            }
            long[] before = slots.clone();

            Balancer.balance(slots, members.stream().mapToLong(id -> id).toArray(), Set.of());

            for (int slot = 0; slot < slots.length; slot++) {
                assertThat(slots[slot] == before[slot] || (join ? slots : before)[slot] == changed)
                        .isTrue();
            }
            for (long member : members) {
                long least = Slots.COUNT / members.size();
                assertThat(Arrays.stream(slots).filter(owner -> owner == member).count())
                        .isBetween(least, least + 1);
            }
            assertThat(Arrays.stream(slots).allMatch(members::contains)).isEqualTo(!members.isEmpty());
        }
    }

    @Test
    void aFinishedMemberGainsNoSlotAndGivesUpThoseBeyondItsShare() {
        long[] slots = new long[Slots.COUNT];
        Balancer.balance(slots, new long[] {1, 2}, Set.of());

        Balancer.balance(slots, new long[] {1, 2, 3, 4}, Set.of(1L));
        assertThat(LongStream.of(slots).filter(owner -> owner == 1)).hasSize(64);

        Balancer.balance(slots, new long[] {1, 4}, Set.of(1L));
        assertThat(LongStream.of(slots).filter(owner -> owner == 4)).hasSize(192);
    }
}
