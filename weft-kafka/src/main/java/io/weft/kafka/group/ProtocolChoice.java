package io.weft.kafka.group;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Chooses the protocol by which a group's leader assigns its partitions. */
final class ProtocolChoice {
    private ProtocolChoice() {}

    /** Each member votes for its favourite among the protocols that all support. */
    static String vote(Collection<ClassicMember> members) {
        Map<String, Integer> votes = new LinkedHashMap<>();
        for (ClassicMember member : members) {
            member.terms.protocols().stream()
                    .map(ClassicMember.Protocol::name)
                    .filter(name -> votes.containsKey(name) || isSupported(name, members))
                    .findFirst()
                    .ifPresent(name -> votes.merge(name, 1, Integer::sum));
        }
        return votes.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse("");
    }

    static boolean isSupported(String name, Collection<ClassicMember> by) {
        return by.stream().allMatch(member -> member.metadata(name) != null);
    }
}
