package io.weft.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
    @Test
    void permutationsGiveAWriterManyPeersAndKeepRacksAndLoadsEven() {
        List<Member> brokers = brokers(48, id -> "m" + id, id -> "r" + id % 3);
        List<List<Member>> sets = IntStream.range(0, 9)
                .mapToObj(permutation -> new ReplicaPlacement(brokers, 3, true).permuted(permutation))
                .flatMap(placement ->
                        brokers.stream().map(writer -> placement.complete(List.of(), writer.id(), member -> true)))
                .toList();

        assertThat(sets).allMatch(set -> ReplicaPlacement.racks(set) == 3);
        assertThat(sets.stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(Member::id, Collectors.counting()))
                        .values())
                .containsOnly(27L);
        assertThat(sets.stream()
                        .filter(set -> set.get(0).id() == 1)
                        .flatMap(List::stream)
                        .distinct())
                .hasSizeGreaterThan(10);
    }

    @Test
    void groupsHoldTheWriterSpanRacksAndLoadAllBrokersAlike() {
        ReplicaPlacement placement =
                new ReplicaPlacement(brokers(48, id -> "m" + id, id -> "r" + (id - 1) / 16), 3, true);
        int[] load = new int[49];
        for (int writer = 1; writer <= 48; writer++) {
            List<Member> group = placement.complete(List.of(), writer, member -> true);
            assertThat(group.get(0).id()).isEqualTo(writer);
            assertThat(group.stream().map(Member::rack).collect(Collectors.toSet()))
                    .hasSize(3);
            group.forEach(member -> load[member.id()]++);
        }
        assertThat(IntStream.of(load).skip(1)).containsOnly(3);
    }

    @Test
    void copiesShareAMachineOnlyIfTheClusterHasTooFew() {
        ReplicaPlacement two = new ReplicaPlacement(brokers(6, id -> "m" + id / 4, id -> ""), 3, false);
        assertThat(two.complete(List.of(), 1, member -> true).stream()
                        .map(Member::machine)
                        .distinct())
                .hasSize(2);
        assertThat(new ReplicaPlacement(brokers(5, id -> "m", id -> ""), 3, false)
                        .complete(List.of(), 1, member -> true))
                .hasSize(3);
    }

    @Test
    void aFailedMachineIsNotMadeUpForBySharingAnother() {
        ReplicaPlacement placement = new ReplicaPlacement(brokers(6, id -> "m" + id % 3, id -> ""), 3, false);
        assertThat(placement.complete(List.of(), 1, member -> member.id() != 3)).hasSize(3);
        assertThat(placement.complete(List.of(), 1, member -> member.id() % 3 != 0))
                .isNull();
    }

    @Test
    void aWriterThatIsNoBrokerGetsAGroupToo() {
        assertThat(new ReplicaPlacement(brokers(5, id -> "m" + id, id -> ""), 3, false)
                        .complete(List.of(), 77, member -> true))
                .hasSize(3);
        assertThat(new ReplicaPlacement(List.of(), 3, false).complete(List.of(), 77, member -> true))
                .isNull();
    }

    @Test
    void standInsComeFromAllOverTheRingAndKeepTheRacks() {
        ReplicaPlacement placement =
                new ReplicaPlacement(brokers(300, id -> "m" + (1000 + id), id -> "r" + id % 3), 3, true);
        List<List<Member>> groups = IntStream.rangeClosed(1, 30)
                .mapToObj(writer ->
                        placement.complete(List.of(), writer, member -> member.id() == writer || member.id() > 33))
                .toList();
        assertThat(groups)
                .allMatch(group -> group.stream().map(Member::rack).distinct().count() == 3);
        assertThat(groups.stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(Member::id, Collectors.counting()))
                        .values())
                .allMatch(copies -> copies <= 3);
    }

    private static List<Member> brokers(int count, IntFunction<String> machine, IntFunction<String> rack) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> new Member(
                        id, 1, "", "", machine.apply(id), rack.apply(id), List.of(Role.BROKER), true, false, false))
                .toList();
    }
}
