package io.weft.core.cluster;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.StoreMessages.AskRoom;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Only a broker knows whether it can store. Those that a writer might choose are asked, and more only until enough can. One whose
 * lane waits for a disk that hangs gives no answer, so the root is asked about those that are silent.
 */
final class BrokerRoom {
    private static final long ANSWER_NS = 300_000_000L;
    private static final Failure UNFIT = new Failure(
            Failure.Code.UNAVAILABLE,
            "nothing. The root has found that its disk has failed, or is still being checked");

    private final Loop loop;
    private final @Nullable RootCaller root;
    private final ReplicaPlacement placement;
    private final List<Member> brokers;
    private final Consumer<SortedMap<Integer, Failure>> onDone;

    private BrokerRoom(
            Loop loop,
            @Nullable RootCaller root,
            Collection<Member> members,
            int copies,
            Consumer<SortedMap<Integer, Failure>> onDone) {
        this.loop = loop;
        this.root = root;
        this.placement = new ReplicaPlacement(members, copies);
        this.brokers = Stream.concat(
                        placement.extend(List.of(), 0, member -> true).stream(),
                        members.stream().filter(member -> member.takes(Role.BROKER)))
                .distinct()
                .toList();
        this.onDone = onDone;
    }

    /** {@code onDone} gets the brokers that can store nothing, with their causes, or none if the others are enough. */
    static void findShortage(ClusterHandle cluster, int copies, Consumer<SortedMap<Integer, Failure>> onDone) {
        RootCaller root = cluster.view().hasFormat(3) ? cluster.root() : null;
        new BrokerRoom(cluster.loop(), root, cluster.view().members().values(), copies, onDone).ask(copies);
    }

    /** The same among some members, for a caller that consults the root itself. Silent brokers count as having room. */
    static void findShortage(
            Loop loop, Collection<Member> members, int copies, Consumer<SortedMap<Integer, Failure>> onDone) {
        new BrokerRoom(loop, null, members, copies, onDone).ask(copies);
    }

    private void ask(int most) {
        List<Member> asked = brokers.subList(0, Math.min(brokers.size(), most));
        findFailures(
                loop,
                asked,
                0,
                new AskRoom(),
                failures -> judgeSilent(failures, barred -> {
                    List<Member> withRoom = asked.stream()
                            .filter(broker -> !barred.containsKey(broker.id()))
                            .toList();
                    if (barred.isEmpty() || placement.isEnough(withRoom)) {
                        onDone.accept(new TreeMap<>());
                    } else if (asked.size() == brokers.size()) {
                        onDone.accept(barred);
                    } else {
                        ask(4 * most);
                    }
                }));
    }

    /** It takes both: silence may be a slow link, and a broker that is still being checked may well store. */
    private void judgeSilent(SortedMap<Integer, Failure> failures, Consumer<SortedMap<Integer, Failure>> onBarred) {
        Consumer<List<Integer>> onUnfit = unfit -> {
            failures.replaceAll((node, failure) -> isSilence(failure) && unfit.contains(node) ? UNFIT : failure);
            failures.values().removeIf(BrokerRoom::isSilence);
            onBarred.accept(failures);
        };
        if (root != null && failures.values().stream().anyMatch(BrokerRoom::isSilence)) {
            root.ask(
                    new ListUnfitBrokers(),
                    ANSWER_NS,
                    unfit -> onUnfit.accept(unfit.nodes()),
                    failure -> onUnfit.accept(List.of()));
        } else {
            onUnfit.accept(List.of());
        }
    }

    private static boolean isSilence(Failure failure) {
        return failure.code() == Failure.Code.UNREACHABLE;
    }

    /** {@code onDone} gets the brokers that refuse a question or do not answer it. */
    static void findFailures(
            Loop loop,
            List<Member> brokers,
            int lane,
            Request<Done> question,
            Consumer<SortedMap<Integer, Failure>> onDone) {
        SortedMap<Integer, Failure> failures = new TreeMap<>();
        Set<Member> unanswered = new HashSet<>(brokers);
        for (Member broker : brokers) {
            Runnable onEnded = () -> {
                if (unanswered.remove(broker) && unanswered.isEmpty()) {
                    onDone.accept(failures);
                }
            };
            Endpoint store = new Endpoint(broker.address(), Service.STORE, lane);
            OneCall.send(loop, store, question, ANSWER_NS, done -> onEnded.run(), failure -> {
                failures.put(broker.id(), failure);
                onEnded.run();
            });
        }
        if (brokers.isEmpty()) {
            onDone.accept(failures);
        }
    }
}
