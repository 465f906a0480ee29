package io.weft.core.root;

import io.weft.core.membership.RoundTrips.Measured;
import io.weft.core.membership.RoundTrips.Window;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What the voters measured in one round, and what follows from it. Members go by their incarnations. Each voter compares a
 * member with the time in which it reaches a majority itself. So a slow witness, a busy machine that all share, and distant
 * sites make nobody look slow.
 */
final class DelayReports {
    static final int SLOWER_TIMES = 4;

    private final List<Long> voters;
    private final int faults;
    private final long noiseNs;
    private final long windowNs;
    private final Map<Long, Measured> reports = new TreeMap<>();

    /** {@code voters} are those that are up. A delay below {@code noiseNs} never counts. */
    DelayReports(List<Long> voters, int faults, long noiseNs, long windowNs) {
        this.windowNs = windowNs;
        this.voters = voters;
        this.faults = faults;
        this.noiseNs = noiseNs;
    }

    /** No node measures itself. So a report on its witness came from another node, to which the witness's address now leads. */
    void add(long witness, Measured report) {
        if (report.windows().stream()
                .flatMap(window -> window.delays().stream())
                .noneMatch(delay -> delay.incarnation() == witness)) {
            reports.put(witness, report);
        }
    }

    /** Whether a majority found it slow in every window, which a single pause does not bring about. */
    boolean isSlow(long member) {
        return isMajority(report -> report.windows().stream().allMatch(window -> standsOut(report, window, member)));
    }

    /** Whether a majority found it slow in no window, and none of its links is broken. */
    boolean isQuick(long member) {
        return isMajority(report -> report.windows().stream().noneMatch(window -> standsOut(report, window, member)))
                && brokenLinks().stream().noneMatch(link -> link.contains(member));
    }

    /**
     * A few members without which the others all reach each other, those with the most broken links first. Of two with as
     * many it takes the leader, unless one link is all that is broken and the leader hears most voters in time.
     */
    List<Long> badlyConnected(Collection<Long> members, long leader, boolean isLeaderLate) {
        Set<Set<Long>> links = brokenLinks();
        links.removeIf(link -> !members.containsAll(link) || !link.stream().allMatch(this::hasPromptLink));
        List<Long> chosen = new ArrayList<>();
        while (!links.isEmpty()) {
            long worst = members.stream()
                    .max(Comparator.<Long>comparingLong(member -> links.stream()
                                    .filter(link -> link.contains(member))
                                    .count())
                            .thenComparing(member -> (member == leader) == (isLeaderLate || links.size() > 1)))
                    .orElseThrow();
            chosen.add(worst);
            links.removeIf(link -> link.contains(worst));
        }
        return chosen;
    }

    /**
     * Only then is its silence on another link that link's fault. Otherwise it is dead or starting, which is for the {@link FailureDetector} to tell, or
     * its queue is about as long as a round.
     */
    private boolean hasPromptLink(long member) {
        return reports.entrySet().stream()
                .anyMatch(report -> worstDelaysNs(report.getValue()).entrySet().stream()
                        .anyMatch(delay -> (report.getKey() == member || delay.getKey() == member)
                                && SLOWER_TIMES * delay.getValue() < windowNs));
    }

    private static Map<Long, Long> worstDelaysNs(Measured report) {
        Map<Long, Long> delaysNs = new TreeMap<>();
        report.windows().stream()
                .flatMap(window -> window.delays().stream())
                .forEach(delay -> delaysNs.merge(delay.incarnation(), delay.delayNs(), Math::max));
        return delaysNs;
    }

    Set<Set<Long>> brokenLinks() {
        Set<Set<Long>> links = new HashSet<>();
        reports.forEach((witness, report) -> report.silent().forEach(other -> links.add(Set.of(witness, other))));
        return links;
    }

    private boolean isMajority(Predicate<Measured> finding) {
        return reports.values().stream().filter(finding).count() > faults;
    }

    /** The others count with their worse window, so that luck among equally noisy links makes nobody stand out. */
    private boolean standsOut(Measured report, Window window, long member) {
        Map<Long, Long> othersNs = worstDelaysNs(report);
        othersNs.keySet().removeIf(other -> other == member || !voters.contains(other));
        return othersNs.values().stream()
                .sorted()
                .skip(Math.max(0, faults - 1))
                .limit(1)
                .anyMatch(majorityNs -> window.delays().stream()
                        .anyMatch(own ->
                                own.incarnation() == member && own.delayNs() > noiseNs + SLOWER_TIMES * majorityNs));
    }
}
