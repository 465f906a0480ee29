package io.weft.client;

import io.weft.client.GroupInfo.Activity;
import io.weft.client.GroupInfo.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/**
 * The likely reason why a group is behind, from what its members do.
 *
 * @param detail for people: what was seen, and what to do. It follows the group's name
 */
public record Trouble(Reason reason, String detail) {
    /** A group that is less behind has no trouble. */
    public static final Duration NOTABLE = Duration.ofSeconds(30);

    private static final int MANY_RESTARTS = 3;

    /** The first that applies is given. */
    public enum Reason {
        RESTARTING,
        NO_MEMBERS,
        NOT_POLLING,
        NOT_COMMITTING,
        SLOW,
        /** Its members do not report, as Kafka's consumers and clients of release 0.5 do not. */
        UNKNOWN;

        /** As commands and metrics write it. */
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Needs only the group's members and restarts. */
    public static Optional<Trouble> of(GroupInfo group, Behind behind) {
        return behind.age().compareTo(NOTABLE) < 0 ? Optional.empty() : Optional.of(explain(group, behind));
    }

    private static Trouble explain(GroupInfo group, Behind behind) {
        long position = behind.position().orElseThrow();
        if (group.restarts() >= MANY_RESTARTS) {
            return new Trouble(
                    Reason.RESTARTING,
                    "has lost " + group.restarts() + " members in a row that got no further. A message at or after "
                            + position + " may be failing them: see their logs, and `weft groups skip`");
        } else if (group.members().isEmpty()) {
            return new Trouble(Reason.NO_MEMBERS, "has no members: start its readers, or delete it");
        }
        List<Member> owners = group.members().stream()
                .filter(member -> behind.members().contains(member.id())
                        && member.activity().isPresent())
                .toList();
        if (owners.isEmpty()) {
            return new Trouble(Reason.UNKNOWN, "has members that do not say how they fare: see their logs");
        }
        return idlest(
                        owners,
                        Activity::sinceLastPoll,
                        Reason.NOT_POLLING,
                        "has not polled for %d s: see its threads, and `weft groups evict`")
                .or(() -> idlest(
                        owners,
                        Activity::sinceProgress,
                        Reason.NOT_COMMITTING,
                        "polls, but has committed nothing new for %d s: see its log"))
                .orElse(new Trouble(
                        Reason.SLOW,
                        "gets on, but has not caught up: if this grows, add members or speed up the work"));
    }

    private static Optional<Trouble> idlest(
            List<Member> owners, Function<Activity, Duration> idle, Reason reason, String words) {
        Member member = owners.stream()
                .max(Comparator.comparing(one -> idle.apply(one.activity().orElseThrow())))
                .orElseThrow();
        Activity its = member.activity().orElseThrow();
        // Half, since a member may have hung just after the message came.
        if (idle.apply(its).multipliedBy(2).compareTo(NOTABLE) < 0) {
            return Optional.empty();
        }
        return Optional.of(new Trouble(
                reason,
                "waits for member " + Long.toHexString(member.id()) + " (" + its.name() + " on " + its.host()
                        + "), which "
                        + String.format(Locale.ROOT, words, idle.apply(its).toSeconds())));
    }
}
