package io.weft.client;

import io.weft.client.GroupInfo.Member;
import io.weft.client.GroupInfo.Offset;
import io.weft.protocol.group.GroupMessages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Not for applications: the named offsets by which a Kafka listener shows one of its groups to Weft's tools.
 *
 * @hidden
 */
public final class KafkaGroups {
    /** Its offset is the generation, and its note is the listeners' own. No topic's name has the first character. */
    public static final String ROSTER = "#members";

    /** Its offset is the generation, and its note has each member's id and number of partitions. */
    public static final String OWNERS = "#owners";

    /**
     * It is never stored. A group that holds offsets for open transactions is described with it, and its note has their names, with spaces
     * between. A write that removes it, as a listener of release 0.6 sends, waits until all of those have been decided.
     */
    public static final String PENDING = "#pending";

    /** Every write by a listener sets this. */
    public static final String IDLE = "#idle";

    /** The reserved group whose offsets were the topics' numbers of partitions, before format 4. */
    public static final String PARTITION_COUNTS = "__weft_partitions";

    /** The read-only topic that has every message. */
    public static final String WHOLE_LOG = "__weft_log";

    /** Its note stands for the rights of whoever last committed in {@link #WHOLE_LOG}, if those are limited. */
    private static final String READ_SCOPE = "#scope";

    private static final String WHOLE_LOG_PARTITION = WHOLE_LOG + "/0";

    private static final Pattern OWNER = Pattern.compile("([0-9a-f]{1,16}):(\\d{1,9})");
    private static final Pattern PARTITION = Pattern.compile("[^/#]+/\\d{1,9}");

    private static final Pattern DELETION_MARK = Pattern.compile("^deleted=\\p{XDigit}+ ");

    private static final String DELETION_TRACE = "#gone";

    private KafkaGroups() {}

    /** Whether this is an entry that a topic's deletion under release 0.3 leaves in {@link #PARTITION_COUNTS}. */
    public static boolean isDeletionTrace(String name) {
        return name.startsWith(DELETION_TRACE);
    }

    /** Release 0.3 marks the note of an entry of {@link #PARTITION_COUNTS} while its topic is being deleted. */
    public static String withoutDeletionMark(String note) {
        return DELETION_MARK.matcher(note).replaceFirst("");
    }

    public static boolean hasDeletionMark(String note) {
        return DELETION_MARK.matcher(note).lookingAt();
    }

    /** Adds to a commit which topics its sender sees in {@link #WHOLE_LOG}, if it has an offset there. */
    public static Map<String, Offset> withReadScope(Map<String, Offset> commit, long readScope) {
        Map<String, Offset> all = new HashMap<>(commit);
        Offset inWholeLog = commit.get(WHOLE_LOG_PARTITION);
        if (inWholeLog != null) {
            boolean limited = readScope != 0 && inWholeLog.offset() >= 0;
            all.put(READ_SCOPE, limited ? new Offset(0, "%016x".formatted(readScope)) : new Offset(-1, ""));
        }
        return all;
    }

    /** 0 unless the group reads {@link #WHOLE_LOG} with limited rights. */
    public static long readScope(Map<String, Offset> offsets) {
        Offset scope = offsets.get(READ_SCOPE);
        return scope != null && scope.note().matches("\\p{XDigit}{16}") ? Long.parseUnsignedLong(scope.note(), 16) : 0;
    }

    public static Offset owners(long generation, List<Member> members) {
        return new Offset(
                generation,
                members.stream()
                        .map(member -> Long.toHexString(member.id()) + ":" + member.slots())
                        .collect(Collectors.joining(" ")));
    }

    /** None if the list is of another generation than the roster, as when there was no room for it. */
    public static List<Member> members(Map<String, Offset> offsets) {
        Offset owners = offsets.get(OWNERS);
        Offset roster = offsets.get(ROSTER);
        if (owners == null || roster == null || owners.offset() != roster.offset()) {
            return List.of();
        }
        return OWNER.matcher(owners.note())
                .results()
                .map(owner -> new Member(
                        Long.parseUnsignedLong(owner.group(1), 16),
                        Integer.parseInt(owner.group(2)),
                        OptionalLong.empty()))
                .toList();
    }

    public static Map<String, Offset> byName(List<GroupMessages.Offset> offsets) {
        Map<String, Offset> named = new TreeMap<>();
        offsets.forEach(offset -> named.put(offset.name(), new Offset(offset.offset(), offset.note())));
        return named;
    }

    /** The topic of an offset that is a partition's, unless that is the whole log. */
    public static Optional<String> topicOf(String name) {
        return PARTITION.matcher(name).matches() && !name.equals(WHOLE_LOG_PARTITION)
                ? Optional.of(name.substring(0, name.indexOf('/')))
                : Optional.empty();
    }

    public static Map<String, Long> partitionOffsets(Map<String, Offset> offsets) {
        Map<String, Long> committed = new TreeMap<>();
        if (offsets.containsKey(IDLE) || offsets.containsKey(ROSTER)) {
            offsets.forEach((name, offset) -> {
                if (PARTITION.matcher(name).matches()) {
                    committed.put(name, offset.offset());
                }
            });
        }
        return committed;
    }
}
