package io.weft.core.catalog;

import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Strikes off the holders that a lower f leaves over. Their brokers then ask whether they may delete, as after a repair. A copy goes only
 * if the others are enough without it now, and never if it is the one in a second rack.
 */
final class SurplusCopies {
    /** So many keep an epoch waiting for about a millisecond. */
    private static final int DROPPED_AT_ONCE = 256;

    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;

    /** Drops a copy of each of these segments, if it still has one too many. */
    @Tag(0x47A6D1E2)
    record DropSurplus(long[] segments) implements Request<Done>, Upgrade.Format6 {}

    SurplusCopies(RootState root, ClosedSegments closed, Copies copies) {
        this.root = root;
        this.closed = closed;
        this.copies = copies;
    }

    void register(Requests requests) {
        requests.command(DropSurplus.class, command -> {
            Arrays.stream(command.segments).forEach(this::drop);
            return new Done();
        });
    }

    long segments() {
        return groups().mapToLong(Holders::size).sum();
    }

    /** The leader's work, to be run now and then. It goes on after a change, since a holder that was down may have held some up. */
    Runnable work(Leadership leadership) {
        return new Runnable() {
            private boolean busy;

            @Override
            public void run() {
                if (busy || !Faults.wereChanged(root.view())) {
                    return;
                }
                long[] segments = groups().flatMapToLong(
                                group -> Arrays.stream(group.segmentsAfter(0, DROPPED_AT_ONCE)))
                        .limit(DROPPED_AT_ONCE)
                        .toArray();
                if (segments.length > 0) {
                    busy = true;
                    leadership.submit(new DropSurplus(segments), done -> busy = false, failure -> busy = false);
                }
            }
        };
    }

    private Stream<Holders> groups() {
        return closed.groups().stream()
                .filter(group -> !dispensable(group.nodes).isEmpty());
    }

    /** Among equals the segment's id decides, so that all brokers get room back. */
    private void drop(long segment) {
        IntList nodes = closed.holders(segment);
        if (nodes != null) {
            List<Member> holders = copies.membersOf(nodes);
            dispensable(nodes).stream()
                    .min(Comparator.comparing(this::isPresent)
                            .thenComparing(holder -> -ReplicaPlacement.racks(without(holder, holders)))
                            .thenComparing(holder -> HashCommon.murmurHash3(segment * 31 + holder.id())))
                    .ifPresent(holder -> copies.release(segment, holder));
        }
    }

    private List<Member> dispensable(IntList nodes) {
        if (nodes.size() <= root.faults() + 1) {
            return List.of();
        }
        List<Member> holders = copies.membersOf(nodes);
        return holders.stream()
                .filter(holder -> {
                    List<Member> rest = without(holder, holders);
                    return copies.placement()
                                    .isEnough(rest.stream()
                                            .filter(this::isPresent)
                                            .toList())
                            && keepsRacks(holders, rest, this::isPresent)
                            && keepsRacks(holders, rest, member -> member.staysAs(Role.BROKER));
                })
                .toList();
    }

    private boolean keepsRacks(List<Member> before, List<Member> after, Predicate<Member> counts) {
        long racks = ReplicaPlacement.racks(before.stream().filter(counts).toList());
        return ReplicaPlacement.racks(after.stream().filter(counts).toList())
                >= Math.min(racks, Math.min(2, root.faults() + 1));
    }

    private boolean isPresent(Member holder) {
        return copies.counts(holder.id()) && !holder.draining();
    }

    private static List<Member> without(Member holder, List<Member> holders) {
        return holders.stream().filter(other -> other.id() != holder.id()).toList();
    }
}
