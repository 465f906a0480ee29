package io.weft.core.root;

import io.weft.core.view.Member;
import java.util.List;

/** With how many other voters a node shares its machine, and its rack. Machines count first. */
record Crowding(int machine, int rack) implements Comparable<Crowding> {
    static Crowding of(Member member, List<Member> voters) {
        List<Member> others =
                voters.stream().filter(other -> other.id() != member.id()).toList();
        return new Crowding(
                (int) others.stream()
                        .filter(other -> other.machine().equals(member.machine()))
                        .count(),
                (int) others.stream()
                        .filter(other -> other.rack().equals(member.rack()))
                        .count());
    }

    @Override
    public int compareTo(Crowding other) {
        return machine != other.machine ? Integer.compare(machine, other.machine) : Integer.compare(rack, other.rack);
    }
}
