package io.weft.protocol.front;

import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How many more failures, up to {@code faults}, each role takes before publishing stops. A failure takes a whole machine, unless
 * all nodes are on one. Segments that are short of copies may be lost sooner.
 *
 * @param racks how many leave brokers in the two racks that {@code racks.min} may ask for
 */
public record Survival(int faults, int voters, int brokers, int racks, int sequencers) {
    /** The report must be a leader's. */
    public static Survival of(Status.Report report, UnfitBrokers unfit) {
        int faults = report.faults();
        Predicate<Status.Node> stores = node -> takes(node, "broker") && !unfit.includes(node.id());
        List<Long> brokers = shares(report, stores);
        int outside = outsideAnyRack(report.nodes().stream().filter(stores).toList(), Status.Node::rack, unit(report));
        List<Long> sequencers = shares(report, node -> takes(node, "sequencer"));
        return new Survival(
                faults,
                Math.min(faults, ofVoters(report)),
                Math.min(faults, Math.max(0, brokers.size() - (report.wantedFaults() + 1))),
                report.needsTwoRacks() ? Math.min(faults, Math.max(0, outside - 1)) : faults,
                Math.min(faults, Math.max(0, sequencers.size() - 1)));
    }

    /** The fewest machines whose loss leaves these brokers in one rack. */
    public static <B> int outsideAnyRack(List<B> brokers, Function<B, String> rack, Function<B, String> machine) {
        Map<String, Set<String>> racksOfMachines =
                brokers.stream().collect(Collectors.groupingBy(machine, Collectors.mapping(rack, Collectors.toSet())));
        long mostInside = racksOfMachines.values().stream()
                .filter(racks -> racks.size() == 1)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
        return racksOfMachines.size() - (int) mostInside;
    }

    /** What one failure takes. */
    private static Function<Status.Node, String> unit(Status.Report report) {
        boolean oneMachine =
                report.nodes().stream().map(Status.Node::machine).distinct().count() == 1;
        return node -> oneMachine ? String.valueOf(node.id()) : node.machine();
    }

    private static int ofVoters(Status.Report report) {
        Stream<Integer> listed =
                report.nodes().stream().filter(Status.Node::voter).map(Status.Node::id);
        long majority =
                Stream.concat(listed, report.absentVoters().stream()).distinct().count() / 2 + 1;
        List<Long> shares = shares(
                report,
                node -> node.voter() && node.up() && !report.absentVoters().contains(node.id()));
        long left = shares.stream().mapToLong(Long::longValue).sum();
        int survived = 0;
        for (long share : shares) {
            left -= share;
            survived += left >= majority ? 1 : 0;
        }
        return survived;
    }

    private static boolean takes(Status.Node node, String role) {
        return node.up() && !node.draining() && node.roles().contains(role);
    }

    /** How many of the counted nodes each possible failure takes, the worst first. */
    private static List<Long> shares(Status.Report report, Predicate<Status.Node> counts) {
        return report.nodes().stream()
                .filter(counts)
                .collect(Collectors.groupingBy(unit(report), Collectors.counting()))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Lines for operators on what the loss of one rack would cost. The report must be a leader's. */
    public static List<String> rackWarnings(Status.Report report) {
        List<String> warnings = new ArrayList<>();
        if (report.oneRackLeft()) {
            warnings.add(
                    "ONLY ONE RACK COUNTS: the others' brokers are down, cannot store or are too few. Its loss would lose data");
        }
        if (report.segmentsInTooFewRacks() > 0) {
            warnings.add(
                    "Segments in too few racks, which one rack's loss would lose: " + report.segmentsInTooFewRacks());
        }
        List<Status.Node> voters =
                report.nodes().stream().filter(Status.Node::voter).toList();
        boolean hasRacks =
                report.nodes().stream().map(Status.Node::rack).distinct().count() > 1;
        voters.stream()
                .collect(Collectors.groupingBy(
                        Status.Node::rack, Collectors.mapping(Status.Node::id, Collectors.toList())))
                .values()
                .stream()
                .filter(together -> hasRacks && report.faults() > 0 && together.size() > voters.size() / 2)
                .forEach(
                        together -> warnings.add(
                                "The voters " + together
                                        + " are the root's majority and share a rack. Its loss would stop the log, and could lose its end"));
        return warnings;
    }

    /** Those that the cluster as a whole survives. */
    public int failures() {
        return Math.min(Math.min(voters, sequencers), Math.min(brokers, racks));
    }

    /** A line for operators on what is lacking, or nothing if the cluster survives {@code faults}. */
    public String warning() {
        List<String> lacking = new ArrayList<>();
        if (voters < faults) {
            lacking.add(2 * faults + 1 + " root voters");
        }
        if (brokers < faults) {
            lacking.add(2 * faults + 1 + " brokers that can store");
        }
        if (racks < faults) {
            lacking.add(faults + 1 + " brokers outside each rack (for racks.min)");
        }
        if (sequencers < faults) {
            lacking.add(faults + 1 + " sequencers");
        }
        return lacking.isEmpty()
                ? ""
                : "Failures that the cluster survives now: only %d. f = %d takes %s, up and on as many machines"
                        .formatted(failures(), faults, String.join(" and ", lacking));
    }
}
