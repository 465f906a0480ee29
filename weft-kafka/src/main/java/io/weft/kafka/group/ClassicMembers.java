package io.weft.kafka.group;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The members of one {@link ClassicGroup}, oldest first, and who may become one. Refusals are thrown as Kafka's exceptions. */
final class ClassicMembers {
    private static final int MAX_MEMBERS = 2048;
    private static final int MAX_METADATA_BYTES = 16 << 20;

    private final Map<String, ClassicMember> members = new LinkedHashMap<>();
    private final int resumedGeneration;

    /** {@code resumedGeneration} is the one in which this coordinator took the group over. */
    ClassicMembers(int resumedGeneration) {
        this.resumedGeneration = resumedGeneration;
    }

    Collection<ClassicMember> all() {
        return members.values();
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    void add(ClassicMember member) {
        members.put(member.id, member);
    }

    void remove(ClassicMember member) {
        members.remove(member.id);
    }

    void admit(String protocolType, String type, ClassicMember.Terms terms, @Nullable ClassicMember replaced) {
        List<ClassicMember> others =
                members.values().stream().filter(member -> member != replaced).toList();
        boolean shared =
                terms.protocols().stream().anyMatch(offered -> ProtocolChoice.isSupported(offered.name(), others));
        if (type.isEmpty() || !shared || (!others.isEmpty() && !type.equals(protocolType))) {
            throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
        }
        long bytes = Stream.concat(Stream.of(terms), others.stream().map(member -> member.terms))
                .flatMap(each -> each.protocols().stream())
                .mapToLong(offered -> offered.name().length() + offered.metadata().length)
                .sum();
        if (others.size() >= MAX_MEMBERS || bytes > MAX_METADATA_BYTES) {
            throw Errors.GROUP_MAX_SIZE_REACHED.exception();
        }
    }

    ClassicMember named(String id, @Nullable String instanceId) {
        ClassicMember member = members.get(id);
        if (member == null) {
            ClassicMember holder = instance(instanceId);
            boolean fenced = holder != null && holder.succeeds(id, resumedGeneration);
            throw (fenced ? Errors.FENCED_INSTANCE_ID : Errors.UNKNOWN_MEMBER_ID).exception();
        }
        member.hasUsedId = true;
        return member;
    }

    @Nullable
    ClassicMember instance(@Nullable String instanceId) {
        return instanceId == null
                ? null
                : members.values().stream()
                        .filter(member -> instanceId.equals(member.instanceId()))
                        .findAny()
                        .orElse(null);
    }
}
