package io.weft.core.membership;

import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreMessages.AskRoom;
import io.weft.core.view.Member;
import io.weft.protocol.front.Survival;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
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
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Only a broker knows whether it can store. Those that a writer might choose are asked, and more only until enough can. One whose
 * lane waits for a disk that hangs gives no answer, so those that are silent are asked again at their system loop, which never waits for it.
 */
public final class BrokerRoom {
    private static final long ANSWER_NS = 300_000_000L;

    /** Each question takes a file descriptor. */
    private static final int ASKED_AT_ONCE = 64;

    private final Loop loop;
    private final ReplicaPlacement placement;
    private final List<Member> brokers;
    /** What the brokers with room must meet besides the placement. */
    private final Predicate<List<Member>> suffice;

    private final Consumer<SortedMap<Integer, Failure>> onDone;

    private BrokerRoom(
            Loop loop,
            Collection<Member> members,
            int copies,
            boolean twoRacks,
            Predicate<List<Member>> suffice,
            Consumer<SortedMap<Integer, Failure>> onDone) {
        this.loop = loop;
        this.suffice = suffice;
        this.placement = new ReplicaPlacement(members, copies, twoRacks);
        this.brokers = Stream.concat(
                        placement.extend(List.of(), 0, member -> true).stream(),
                        members.stream().filter(member -> member.takes(Role.BROKER)))
                .distinct()
                .toList();
        this.onDone = onDone;
    }

    /** {@code onDone} gets the brokers that can store nothing, with their causes, or none if the others are enough. */
    public static void findShortage(
            Loop loop,
            Collection<Member> members,
            int copies,
            boolean twoRacks,
            Consumer<SortedMap<Integer, Failure>> onDone) {
        new BrokerRoom(loop, members, copies, twoRacks, withRoom -> true, onDone).ask(copies);
    }

    /** The same, where the others must still be enough after so many failures. */
    public static void findShortageAfter(
            int faults,
            Loop loop,
            Collection<Member> members,
            boolean twoRacks,
            Consumer<SortedMap<Integer, Failure>> onDone) {
        Predicate<List<Member>> keepTwoRacks =
                withRoom -> !twoRacks || Survival.outsideAnyRack(withRoom, Member::rack, Member::machine) > faults;
        new BrokerRoom(loop, members, 2 * faults + 1, false, keepTwoRacks, onDone).ask(2 * faults + 1);
    }

    private void ask(int most) {
        List<Member> asked = brokers.subList(0, Math.min(brokers.size(), most));
        findFailures(
                loop,
                asked,
                0,
                new AskRoom(),
                failures -> judgeSilent(asked, failures, barred -> {
                    List<Member> withRoom = asked.stream()
                            .filter(broker -> !barred.containsKey(broker.id()))
                            .toList();
                    if ((barred.isEmpty() || placement.isEnough(withRoom)) && suffice.test(withRoom)) {
                        onDone.accept(new TreeMap<>());
                    } else if (asked.size() == brokers.size()) {
                        onDone.accept(barred);
                    } else {
                        ask(4 * most);
                    }
                }));
    }

    /** One that is silent there too counts as having room: its link may be slow, and the root sees to it if it is dead. */
    private void judgeSilent(
            List<Member> asked, SortedMap<Integer, Failure> failures, Consumer<SortedMap<Integer, Failure>> onBarred) {
        List<Member> silent = asked.stream()
                .filter(broker -> failures.containsKey(broker.id()) && isSilence(failures.get(broker.id())))
                .toList();
        findFailures(loop, silent, StoreMessages.SYSTEM_LANE, new AskRoom(), again -> {
            failures.putAll(again);
            failures.values().removeIf(BrokerRoom::isSilence);
            onBarred.accept(failures);
        });
    }

    /** Whether a broker's refusal comes from its disk, and not from silence or a slow start. */
    public static boolean isFullOrFailed(Failure refusal) {
        return refusal.code() == Failure.Code.FULL || refusal.message().startsWith(StoreMessages.DISK_FAILED);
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
        askFrom(0, new TreeMap<>(), loop, brokers, lane, question, onDone);
    }

    private static void askFrom(
            int first,
            SortedMap<Integer, Failure> failures,
            Loop loop,
            List<Member> brokers,
            int lane,
            Request<Done> question,
            Consumer<SortedMap<Integer, Failure>> onDone) {
        if (first == brokers.size()) {
            onDone.accept(failures);
            return;
        }
        int end = Math.min(brokers.size(), first + ASKED_AT_ONCE);
        Set<Member> unanswered = new HashSet<>(brokers.subList(first, end));
        for (Member broker : brokers.subList(first, end)) {
            Runnable onEnded = () -> {
                if (unanswered.remove(broker) && unanswered.isEmpty()) {
                    askFrom(end, failures, loop, brokers, lane, question, onDone);
                }
            };
            Endpoint store = new Endpoint(broker.address(), Service.STORE, lane);
            OneCall.send(loop, store, question, ANSWER_NS, done -> onEnded.run(), failure -> {
                failures.put(broker.id(), failure);
                onEnded.run();
            });
        }
    }
}
