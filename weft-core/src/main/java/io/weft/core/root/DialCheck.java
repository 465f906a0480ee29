package io.weft.core.root;

import io.weft.core.membership.Dials.Dial;
import io.weft.core.membership.RoundTrips;
import io.weft.core.view.Member;
import io.weft.protocol.net.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the nodes whose old connections work while no new one does, in or out. Pings cannot, since their connections last.
 *
 * <p>Every few seconds each node dials the next in a ring. If a dial fails, its two ends and the voters all dial each other, twice. A node
 * is failing if both times it answered the leader, all dials to it or all from it failed, and that was not so for a majority of the voters.
 * Dials within a machine pass no firewall, so it is enough that those to or from the other machines failed.
 */
final class DialCheck {
    private static final long PAUSE_NS = 4_000_000_000L;

    /** TCP sends a lost SYN again after a second. */
    private static final long LEAST_TIMEOUT_NS = 1_500_000_000L;

    /** Of the members that do not vote, in one check. */
    private static final int MOST_SUSPECTS = 8;

    private final Loop loop;
    private final RoundTrips trips;
    private final Consumer<Set<Long>> onCutOff;
    private Set<Long> failing = Set.of();
    private boolean hasNews;
    private boolean checking;
    private long checkedNs;

    /** {@code silent} did not answer the leader, which may have no old connection to them, and nobody who did could dial them. */
    private record Found(Set<Long> failing, Set<Long> silent) {
        static final Found NOTHING = new Found(Set.of(), Set.of());

        Set<Long> all() {
            return Stream.concat(failing.stream(), silent.stream()).collect(Collectors.toSet());
        }

        Found inBoth(Found other) {
            return new Found(common(failing, other.failing), common(all(), other.all()));
        }

        private static Set<Long> common(Set<Long> some, Set<Long> others) {
            return some.stream().filter(others::contains).collect(Collectors.toSet());
        }
    }

    /** After each check, {@code onCutOff} gets the failing incarnations, and those that nobody could dial. */
    DialCheck(Loop loop, RoundTrips trips, Consumer<Set<Long>> onCutOff) {
        this.onCutOff = onCutOff;
        this.loop = loop;
        this.trips = trips;
        this.checkedNs = loop.nowNs();
    }

    boolean isDue() {
        return !checking && loop.nowNs() - checkedNs >= PAUSE_NS;
    }

    /** The incarnations that the last check found. */
    Set<Long> failing() {
        return failing;
    }

    /** The same, but only once for each check. */
    Set<Long> takeNews() {
        Set<Long> news = hasNews ? failing : Set.of();
        hasNews = false;
        return news;
    }

    void start(List<Member> voters, List<Member> others, int faults, long failureTimeoutNs) {
        if (voters.size() == 1 && voters.containsAll(others)) {
            end(Found.NOTHING);
            return;
        }
        checking = true;
        new Check(voters, faults, Math.max(LEAST_TIMEOUT_NS, failureTimeoutNs))
                .dialRing(Stream.concat(voters.stream(), others.stream())
                        .distinct()
                        .toList());
    }

    private void end(Found found) {
        onCutOff.accept(found.all());
        failing = found.failing;
        hasNews = true;
        checking = false;
        checkedNs = loop.nowNs();
    }

    private final class Check {
        private final List<Member> voters;
        private final int faults;
        private final long timeoutNs;

        Check(List<Member> voters, int faults, long timeoutNs) {
            this.voters = voters;
            this.faults = faults;
            this.timeoutNs = timeoutNs;
        }

        void dialRing(List<Member> ring) {
            Function<Member, Member> next = member -> ring.get((ring.indexOf(member) + 1) % ring.size());
            ask(ring, member -> Stream.of(next.apply(member)), failed -> {
                List<Member> suspects = ring.stream()
                        .filter(member -> !List.of().equals(failed.get(member.incarnation())))
                        .flatMap(member -> Stream.of(member, next.apply(member)))
                        .toList();
                if (suspects.isEmpty()) {
                    end(Found.NOTHING);
                } else {
                    // The fault may be their machine's, and the ring need not lead into it at each of its nodes.
                    Set<String> machines =
                            suspects.stream().map(Member::machine).collect(Collectors.toSet());
                    examine(Stream.concat(
                                    suspects.stream(),
                                    ring.stream().filter(member -> machines.contains(member.machine())))
                            .toList());
                }
            });
        }

        private void examine(List<Member> suspects) {
            Set<Member> all = new LinkedHashSet<>(voters);
            all.addAll(suspects);
            List<Member> group =
                    all.stream().limit(voters.size() + MOST_SUSPECTS).toList();
            dialAll(group, first -> {
                if (first.failing.isEmpty()
                        && group.stream()
                                .noneMatch(member -> !member.kafkaAddress().isEmpty()
                                        && first.silent.contains(member.incarnation()))) {
                    end(Found.NOTHING);
                } else {
                    dialAll(group, second -> end(first.inBoth(second)));
                }
            });
        }

        private void dialAll(List<Member> group, Consumer<Found> onFound) {
            ask(group, member -> group.stream().filter(other -> !other.equals(member)), failed -> {
                List<Member> answered = group.stream()
                        .filter(member -> failed.containsKey(member.incarnation()))
                        .toList();
                Set<Long> nodes = find(answered, failed, Member::id);
                Set<Long> withMachines = new HashSet<>(nodes);
                withMachines.addAll(find(answered, failed, Member::machine));
                // Of two machines, each fails with the other, and then only single nodes can be told apart.
                onFound.accept(Stream.of(withMachines, nodes)
                        .filter(found -> leavesMostVoters(found, failed.keySet()))
                        .findFirst()
                        .map(found -> new Found(found, undialed(group, failed)))
                        .orElse(Found.NOTHING));
            });
        }

        private static Set<Long> undialed(List<Member> group, Map<Long, List<Long>> failed) {
            return group.stream()
                    .map(Member::incarnation)
                    .filter(node -> failed.values().stream().allMatch(nodes -> nodes.contains(node)))
                    .collect(Collectors.toSet());
        }

        private boolean leavesMostVoters(Set<Long> found, Set<Long> answered) {
            return voters.stream()
                            .map(Member::incarnation)
                            .filter(voter -> answered.contains(voter) && !found.contains(voter))
                            .count()
                    > faults;
        }

        /** Those that fail with all that are in another place. */
        private static Set<Long> find(
                List<Member> answered, Map<Long, List<Long>> failed, Function<Member, Object> place) {
            Set<Long> found = new HashSet<>();
            for (Member node : answered) {
                List<Long> others = answered.stream()
                        .filter(other -> !place.apply(other).equals(place.apply(node)))
                        .map(Member::incarnation)
                        .toList();
                if (!others.isEmpty() && failsOneWay(node.incarnation(), others, failed)) {
                    found.add(node.incarnation());
                }
            }
            return found;
        }

        private static boolean failsOneWay(Long node, List<Long> others, Map<Long, List<Long>> failed) {
            return failed.getOrDefault(node, List.of()).containsAll(others)
                    || others.stream()
                            .allMatch(other ->
                                    failed.getOrDefault(other, List.of()).contains(node));
        }

        /** {@code onDone} gets, for each node that has answered, those that it failed to reach. */
        private void ask(
                List<Member> nodes, Function<Member, Stream<Member>> targets, Consumer<Map<Long, List<Long>>> onDone) {
            Map<Long, List<Long>> failed = new HashMap<>();
            Set<Member> open = new LinkedHashSet<>(nodes);
            Consumer<Member> onEnded = node -> {
                if (open.remove(node) && open.isEmpty()) {
                    onDone.accept(failed);
                }
            };
            for (Member node : nodes) {
                trips.ask(
                        node,
                        new Dial(targets.apply(node).map(Member::incarnation).toList(), timeoutNs),
                        timeoutNs + LEAST_TIMEOUT_NS,
                        dialed -> {
                            failed.put(node.incarnation(), dialed.failed());
                            onEnded.accept(node);
                        },
                        failure -> onEnded.accept(node));
            }
            if (nodes.isEmpty()) {
                onDone.accept(failed);
            }
        }
    }
}
