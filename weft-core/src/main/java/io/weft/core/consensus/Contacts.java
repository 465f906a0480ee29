package io.weft.core.consensus;

import io.weft.core.membership.VoterSearch;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Where a {@link Restart} believes the other nodes with the root role to be. */
final class Contacts {
    /** How long a search waits for each answer, and the least pause between two searches. */
    private static final int SEARCH_TICKS = 2 * RaftContext.TIMEOUT_TICKS;

    private final RaftContext context;
    private final List<String> seeds;
    private final SortedMap<Integer, String> addresses = new TreeMap<>();
    private boolean searching;

    Contacts(RaftContext context, List<String> seeds) {
        this.context = context;
        this.seeds = seeds;
    }

    void put(int node, String address) {
        addresses.put(node, address);
    }

    void learn(Image.Summary log) {
        log.members().all().forEach(member -> addresses.putIfAbsent(member.node(), member.address()));
    }

    /** For a node that has answered. */
    String of(int node) {
        return Objects.requireNonNull(addresses.get(node));
    }

    String of(Identity seat) {
        return addresses.getOrDefault(seat.node(), seat.address());
    }

    /** A new set, with the seeds. */
    SortedSet<String> all() {
        SortedSet<String> all = new TreeSet<>(seeds);
        all.addAll(addresses.values());
        return all;
    }

    /**
     * The addresses at which voters have answered, if the log has the same for them. Any other may be a missing voter's name, which led to
     * another node when its session was opened.
     */
    Set<String> confirmed(Image.Summary log, Set<Integer> heard) {
        return log.members().all().stream()
                .filter(voter -> heard.contains(voter.node()) && voter.address().equals(addresses.get(voter.node())))
                .map(Identity::address)
                .collect(Collectors.toSet());
    }

    /** The log may have no address for a voter, or an old one, while a node that it has called knows the present one. */
    void search(List<Integer> missing, Runnable onStart) {
        if (searching || missing.isEmpty()) {
            return;
        }
        searching = true;
        onStart.run();
        long waitNs = SEARCH_TICKS * context.tickNs();
        VoterSearch.find(context.loop(), seeds, waitNs, found -> {
            found.keySet().retainAll(missing);
            addresses.putAll(found);
            context.loop().schedule(waitNs, () -> searching = false);
        });
    }
}
