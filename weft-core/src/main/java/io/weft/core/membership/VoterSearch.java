package io.weft.core.membership;

import io.weft.core.history.Origin;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the root's voters without a leader. Seeds are only where it starts: it asks whoever is named in an answer, and believes
 * the answer that rests on the latest log, unless more nodes are of another {@link Origin}.
 * Each question has its own connection, which an older release just drops.
 */
public final class VoterSearch {
    private static final Comparator<Known> LATEST_FIRST = Comparator.comparingInt(Known::lastTerm)
            .thenComparingLong(Known::lastIndex)
            .reversed();

    /** To a node with the root role, on the {@code RAFT} service. */
    @Tag(0x51C7E0A4)
    public record AskVoters() implements Request<Known> {}

    /** The voters of the latest log that a node has heard of, and where that log ends. There are none if it knows no log. */
    public record Known(int node, @Nullable Origin origin, int lastTerm, long lastIndex, List<Contact> voters) {}

    /** The address is empty if it is not known. */
    public record Contact(int node, String address) {}

    private final Loop loop;
    private final long timeoutNs;
    private final Consumer<SortedMap<Integer, String>> onFound;
    private final Set<String> asked = new HashSet<>(Set.of(""));
    private final Map<String, Known> answers = new TreeMap<>();

    private VoterSearch(Loop loop, long timeoutNs, Consumer<SortedMap<Integer, String>> onFound) {
        this.loop = loop;
        this.timeoutNs = timeoutNs;
        this.onFound = onFound;
    }

    /** {@code onFound} gets the addresses by node, without the voters whose address nobody knows. */
    public static void find(
            Loop loop, Collection<String> seeds, long timeoutNs, Consumer<SortedMap<Integer, String>> onFound) {
        new VoterSearch(loop, timeoutNs, onFound).ask(seeds.stream());
    }

    private void ask(Stream<String> addresses) {
        List<String> fresh = addresses.filter(asked::add).toList();
        if (fresh.isEmpty()) {
            onFound.accept(voters());
            return;
        }
        OneCall.sendToAll(loop, fresh, Service.RAFT, new AskVoters(), timeoutNs, replies -> {
            answers.putAll(replies);
            ask(contacts().map(Contact::address));
        });
    }

    private Stream<Contact> contacts() {
        return believed().sorted(LATEST_FIRST).flatMap(known -> known.voters.stream());
    }

    private Stream<Known> believed() {
        long most = answers.values().stream().mapToLong(this::support).max().orElse(0);
        return answers.values().stream().filter(known -> known.origin == null || support(known) == most);
    }

    /** How many nodes have answered with the same origin. */
    private long support(Known known) {
        Origin origin = known.origin;
        return answers.values().stream()
                .filter(other -> origin != null && other.origin != null && origin.isSameAs(other.origin))
                .map(Known::node)
                .distinct()
                .count();
    }

    private SortedMap<Integer, String> voters() {
        SortedMap<Integer, String> found = new TreeMap<>();
        answers.forEach((address, known) -> found.put(known.node, address));
        contacts()
                .filter(contact -> !contact.address.isEmpty())
                .forEach(contact -> found.putIfAbsent(contact.node, contact.address));
        found.keySet()
                .retainAll(believed()
                        .min(LATEST_FIRST)
                        .map(known -> known.voters.stream().map(Contact::node).toList())
                        .orElse(List.of()));
        return found;
    }
}
