package io.weft.core.consensus;

import io.weft.core.consensus.Image.Summary;
import io.weft.core.consensus.Messages.Standing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one round of answers, with no leader among them, says about starting from the best log in it.
 *
 * <p>If that log lacks a committed entry, f+1 of its {@linkplain Members#witnesses witnesses} have acknowledged something that
 * it lacks. At most f have an old or empty disk, so one shows a better log, or a later roster if it has retired since.
 *
 * <p>One of the {@link EndedVoters} counts as a witness that has answered with an empty disk.
 *
 * <p>Before a cluster has formed, each log is what one node's {@code seeds} made it. Logs with different seats have majorities that
 * need not meet, so none starts while a witness shows another.
 */
final class ColdStart {
    /**
     * A recovery may give up committed entries, so its terms start a new era: a higher multiple of this. They then differ
     * from any term of a voter that was missing, which drops its log when it is back.
     */
    static final int ERA_TERMS = 1 << 20;

    private final SortedMap<Integer, Standing> heard;
    private final Set<Integer> ended;
    private final Summary best;
    private final int holder;

    /** The best log, or the last of the rosters that lead on from it. */
    private final Summary latest;

    private ColdStart(SortedMap<Integer, Standing> heard, Set<Integer> ended, Summary best, int holder) {
        this.ended = ended;
        this.heard = heard;
        this.best = best;
        this.holder = holder;
        this.latest = follow(best);
    }

    private Summary follow(Summary from) {
        return answersOf(from).stream()
                .map(Standing::log)
                .filter(shown -> shown != null && shown.isBetterThan(from))
                .findFirst()
                .map(this::follow)
                .orElse(from);
    }

    /** Null if nobody has a log. */
    static @Nullable ColdStart of(SortedMap<Integer, Standing> heard, Set<Integer> ended) {
        Summary best = null;
        int holder = 0;
        for (Standing standing : heard.values()) {
            Summary log = standing.log();
            if (log != null && !log.isRoster() && (best == null || log.isBetterThan(best))) {
                best = log;
                holder = standing.node();
            }
        }
        return best == null ? null : new ColdStart(heard, ended, best, holder);
    }

    /** The best log or roster. */
    static Optional<Summary> bestShown(SortedMap<Integer, Standing> heard) {
        return heard.values().stream()
                .map(Standing::log)
                .filter(Objects::nonNull)
                .reduce((one, other) -> other.isBetterThan(one) ? other : one);
    }

    /** An unused log beside one that has formed stands for a lost disk, on which `weft init` or `restore` was run again. */
    static boolean replacesLostLog(@Nullable Summary log, Summary other) {
        return log != null
                && !other.isRoster()
                && ((log.isUnused() && other.isFormed()) || (log.isJustRestored() && other.isBetterThan(log)));
    }

    Summary best() {
        return best;
    }

    int holder() {
        return holder;
    }

    /** Those who have to answer, and have not. */
    List<Integer> missing() {
        return latest.members().witnesses().stream()
                .filter(node -> !heard.containsKey(node) && !ended.contains(node))
                .toList();
    }

    /** The seats of the voters that it goes on without. */
    List<Identity> endedSeats() {
        return best.members().seats().stream()
                .filter(seat -> !seat.isVacant() && ended.contains(seat.node()))
                .toList();
    }

    /** Says why it cannot go on without these ended voters, whoever else may yet answer, or is empty. */
    String whyNotWithout(List<Integer> nodes) {
        List<Integer> witnesses = latest.members().witnesses();
        for (int node : nodes) {
            if (!witnesses.contains(node)) {
                return "node " + node + " is not one of the root's voters, which are " + witnesses;
            }
        }
        if (!latest.isFormed()) {
            return "a new cluster starts only with all its voters";
        }
        Set<Integer> lost = new TreeSet<>(withoutLogs());
        lost.addAll(nodes);
        return lost.size() <= latest.members().faults()
                ? ""
                : "the logs of voters " + lost + " would be missing, which is more than "
                        + latest.members().faults()
                        + ", so acknowledged messages could be lost. Bring one back, or see `weft admin recover`";
    }

    /** Whether those that run can elect a leader by themselves. A seat is then only ever taken through that leader. */
    boolean canOthersElect() {
        return heard.values().stream().anyMatch(this::canBeElected);
    }

    /** A candidate goes by the members in its own log, which need not be the best. */
    private boolean canBeElected(Standing candidate) {
        Summary log = candidate.log();
        if (log == null || !isSeatedIn(log, candidate)) {
            return false;
        }
        long votes = heard.values().stream()
                .filter(voter -> isSeatedIn(log, voter)
                        && !Objects.requireNonNull(voter.log()).isBetterThan(log))
                .count();
        return votes >= log.members().majority();
    }

    private static boolean isSeatedIn(Summary log, Standing node) {
        return node.running() != null && log.members().seats().contains(node.running());
    }

    /** Whether enough voters have answered for an operator's consent to override the {@link #obstacle}. */
    boolean isRecoverable() {
        return hasMajority(best) && hasMajority(latest) && firstLogs().size() <= 1;
    }

    private boolean hasMajority(Summary log) {
        return log.members().seats().stream()
                        .filter(seat -> !seat.isVacant() && heard.containsKey(seat.node()))
                        .count()
                >= log.members().majority();
    }

    /** Says why these answers do not allow a cold start, or is empty. */
    String obstacle() {
        Map<Members, List<Integer>> firstLogs = firstLogs();
        if (firstLogs.size() > 1) {
            return differentSeeds(firstLogs);
        }
        List<Integer> missing = missing();
        if (!missing.isEmpty()) {
            return "root voters " + missing + ". Start them with the role root, if need be with empty folders"
                    + otherWayOn(missing);
        }
        if (!latest.equals(best)) {
            return lostLogs(latest.members().voters());
        }
        List<Integer> empty = withoutLogs();
        return empty.size() > best.members().faults() ? lostLogs(empty) : "";
    }

    private String otherWayOn(List<Integer> missing) {
        if (!isRecoverable() || latest.isUnused()) {
            return "";
        }
        String recover = "run `weft admin recover`, which may lose what only they had";
        return whyNotWithout(missing).isEmpty()
                ? ". If their processes have ended for good, run `weft admin start-without "
                        + missing.stream().map(String::valueOf).collect(Collectors.joining(" "))
                        + "`, which keeps the history. If you cannot be sure, " + recover
                : ", or " + recover;
    }

    private List<Integer> withoutLogs() {
        return best.members().witnesses().stream()
                .filter(node -> heard.containsKey(node) ? hasLostItsLog(heard.get(node)) : ended.contains(node))
                .sorted()
                .toList();
    }

    /** The witnesses by the seats of their logs, if the cluster has yet to form. */
    private Map<Members, List<Integer>> firstLogs() {
        Map<Members, List<Integer>> holders = new LinkedHashMap<>();
        for (Standing witness : answersOf(best)) {
            Members seats = seatsOf(witness);
            if (seats != null && !latest.isFormed()) {
                holders.computeIfAbsent(seats, any -> new ArrayList<>()).add(witness.node());
            }
        }
        return holders;
    }

    private static @Nullable Members seatsOf(Standing node) {
        return node.log() == null ? null : node.log().members();
    }

    private static String differentSeeds(Map<Members, List<Integer>> firstLogs) {
        List<String> lists = new ArrayList<>();
        firstLogs.forEach((members, nodes) -> lists.add("nodes " + nodes + " have "
                + members.seats().stream().map(Identity::address).collect(Collectors.joining(","))));
        return "an operator: `weft init` was given different seeds, of which " + String.join(", and ", lists)
                + ". Give all the same list, and run it again in empty folders";
    }

    /** A spare that still has its roster has yet to store a log, so it has lost none. */
    private boolean hasLostItsLog(Standing witness) {
        Summary shown = witness.log();
        boolean isSpare = shown != null && shown.isRoster() && best.members().seatOf(witness.node()) == null;
        return !isSpare && (witness.lost() || replacesLostLog(shown, best));
    }

    private static String lostLogs(List<Integer> nodes) {
        return "an operator: root voters " + nodes + " have lost their logs, and acknowledged messages may have"
                + " gone with them. Restore their folders, or run `weft admin recover` to go on with what is left";
    }

    /**
     * Whether every witness that has answered did so in the round before too, and has not restarted since. Nor may it have been given
     * a first log since, so that what the answers say of those was true at one moment.
     */
    boolean confirms(Map<Integer, Standing> before) {
        return answersOf(best).stream().allMatch(now -> {
            Standing earlier = before.get(now.node());
            return earlier != null
                    && earlier.boot() == now.boot()
                    && (best.isFormed() || Objects.equals(seatsOf(earlier), seatsOf(now)));
        });
    }

    /** The term to start in. Past an obstacle, it begins an era. */
    int term() {
        int highest = heard.values().stream()
                .map(Standing::log)
                .mapToInt(log -> log == null ? 0 : log.term())
                .max()
                .orElse(0);
        return Math.max(highest + 1, obstacle().isEmpty() ? 0 : firstTermAfter(latest.era()));
    }

    static int firstTermAfter(int era) {
        return Math.multiplyExact(Math.max(era + 1, Consensus.FIRST_OWN_ERA), ERA_TERMS);
    }

    /** Something for each other witness that has answered. */
    <T> List<T> witnessesBeside(int self, IntFunction<T> of) {
        return answersOf(best).stream()
                .mapToInt(Standing::node)
                .filter(node -> node != self)
                .mapToObj(of)
                .toList();
    }

    private Collection<Standing> answersOf(Summary log) {
        List<Integer> witnesses = log.members().witnesses();
        return heard.values().stream()
                .filter(standing -> witnesses.contains(standing.node()))
                .toList();
    }
}
