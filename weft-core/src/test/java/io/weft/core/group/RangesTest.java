package io.weft.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RangesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void sharesStayEvenAndOnlyTheSlotsOfWhoeverComesOrGoesMove() {
        Roster roster = grownTo(1, true);
        for (int step = 0; step < 2_000; step++) {
            int size = roster.members().size();
            boolean joins = size == 1 || (size < Slots.COUNT && random.nextInt(10) < (step < 1_500 ? 6 : 3));
            long[] before = targets(roster);

            long changed = joins ? join(roster) : leaveAny(roster);

            long[] after = targets(roster);
            assertThat(IntStream.range(0, Slots.COUNT))
                    .allMatch(slot -> after[slot] == before[slot] || (joins ? after : before)[slot] == changed);
            int least = Slots.COUNT / roster.members().size();
            assertThat(shares(roster))
                    .hasSameSizeAs(roster.members())
                    .allMatch(share -> share.size() == least || share.size() == least + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 7, 16, 100, 256})
    void groupsOfOneSizeHaveTheSameSharesWhoeverHasLeftAndBeenReplaced(int size) {
        Roster churned = grownTo(size, true);
        for (int round = 0; round < 30; round++) {
            int away = 1 + random.nextInt(Math.min(5, size - 1));
            IntStream.range(0, away).forEach(i -> leaveAny(churned));
            IntStream.range(0, away).forEach(i -> join(churned));
        }

        assertThat(shares(churned)).isEqualTo(shares(grownTo(size, true)));
    }

    @Test
    void andAfterTheYoungestHaveLeft() {
        Roster shrunk = grownTo(12, true);
        for (int size = 11; size >= 1; size--) {
            shrunk.leave(shrunk.ids()[size]);
            assertThat(shares(shrunk)).isEqualTo(shares(grownTo(size, true)));
        }
    }

    @Test
    void aFinishedMemberGainsNoSlot() {
        Roster roster = grownTo(4, true);
        long finished = roster.ids()[0];
        leaveAny(roster, 1);
        roster.finish(new FinishMember("g", finished, 1, roster.generation()));
        long had = Arrays.stream(targets(roster))
                .filter(owner -> owner == finished)
                .count();

        leaveAny(roster, 1);

        assertThat(Arrays.stream(targets(roster))
                        .filter(owner -> owner == finished)
                        .count())
                .isEqualTo(had);
        assertThat(shares(roster)).hasSize(2);
    }

    /** Replays depend on every choice, so these numbers must never change. */
    @ParameterizedTest
    @CsvSource({"3, 4, 3", "4, 7, 5", "8, 27, 19", "16, 91, 66", "32, 168, 130", "64, 218, 150", "128, 237, 176"})
    void thereAreFewerRangesThanBefore(int size, int before, int now) {
        assertThat(ranges(grownTo(size, false))).isEqualTo(before);
        assertThat(ranges(grownTo(size, true))).isEqualTo(now);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 16, 129, 256})
    void aRestartLeavesEveryOtherMemberItsOwnSlots(int size) {
        Roster roster = grownTo(size, true);
        for (long old : roster.ids()) {
            long[] before = targets(roster);
            roster.leave(old);
            long next = join(roster);
            assertThat(targets(roster))
                    .isEqualTo(Arrays.stream(before)
                            .map(id -> id == old ? next : id)
                            .toArray());
        }
    }

    private Roster grownTo(int size, boolean inRanges) {
        Roster roster = new Roster();
        join(roster);
        if (inRanges) {
            roster.useRanges(List.of());
        }
        IntStream.range(1, size).forEach(i -> join(roster));
        return roster;
    }

    private long join(Roster roster) {
        long id = random.nextLong(1, Long.MAX_VALUE);
        roster.join(new JoinGroup("g", id, true, List.of(), 0, 1000, 0));
        return id;
    }

    private long leaveAny(Roster roster) {
        return leaveAny(roster, 0);
    }

    private long leaveAny(Roster roster, int fromRank) {
        long id = roster.ids()[random.nextInt(fromRank, roster.members().size())];
        roster.leave(id);
        return id;
    }

    private static long[] targets(Roster roster) {
        return SlotTables.whole(roster.packedTargets()).clone();
    }

    private static Set<Slots> shares(Roster roster) {
        long[] targets = targets(roster);
        return Arrays.stream(targets)
                .distinct()
                .mapToObj(member -> Slots.where(slot -> targets[slot] == member))
                .collect(Collectors.toSet());
    }

    private static int ranges(Roster roster) {
        long[] targets = targets(roster);
        return 1
                + (int) IntStream.range(1, Slots.COUNT)
                        .filter(slot -> targets[slot] != targets[slot - 1])
                        .count();
    }
}
