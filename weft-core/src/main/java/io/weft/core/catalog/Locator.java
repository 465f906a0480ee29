package io.weft.core.catalog;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Refusal;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.view.Member;
import io.weft.protocol.index.Entries;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;

/** Tells readers which brokers to ask for a segment. */
final class Locator {
    private static final int MAX_GUESSED_HOLDERS = 64;

    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final Losses losses;

    /** Each guess at a segment's holders names other brokers. It is no part of the replicated state. */
    private int guesses;

    Locator(RootState root, ClosedSegments closed, Copies copies, Losses losses) {
        this.root = root;
        this.closed = closed;
        this.copies = copies;
        this.losses = losses;
    }

    Locate.Replicas locate(Locate request) {
        if (request.segment() == Entries.HOLE) {
            throw new Refusal(
                    Failure.Code.NOT_FOUND,
                    "a recovery has given these messages up: seek past them, or upgrade the client, which passes over them");
        }
        if (request.fresh() && losses.isShortened(request.segment())) {
            // The reader may want bytes that are gone, which only the index can tell it.
            throw new Refusal(Failure.Code.TRIMMED, "a recovery has shortened segment " + request.segment());
        }
        SegmentInfo open = root.view().unclosedSegments().get(request.segment());
        IntList nodes = open != null ? nodes(open) : closed.holders(request.segment());
        if (nodes == null) {
            boolean existed = request.segment() < root.view().nextSegment();
            throw new Refusal(
                    existed ? Failure.Code.TRIMMED : Failure.Code.NOT_FOUND,
                    "segment " + request.segment() + (existed ? " has been trimmed" : " does not exist")
                            + "; the first position kept is " + root.view().start());
        }
        List<Member> holders = new ArrayList<>();
        nodes.forEach((int node) -> holders.add(root.view().members().get(node)));
        holders.removeIf(Objects::isNull);
        Stream<Member> candidates = holders.stream().filter(member -> copies.serves(member.id()));
        if (nodes.intStream().noneMatch(copies::serves)) {
            // Copies that do not count may still have good records, and readers check what they get.
            List<Member> brokers = new ArrayList<>(root.view().members().values());
            brokers.removeIf(member -> !copies.serves(member.id()));
            if (brokers.size() > MAX_GUESSED_HOLDERS) {
                Collections.shuffle(brokers, new Random(guesses++));
            }
            candidates = Stream.concat(
                    holders.stream().filter(member -> member.has(Role.BROKER)),
                    brokers.stream().limit(MAX_GUESSED_HOLDERS));
        }
        return new Locate.Replicas(candidates.map(Member::address).toList());
    }

    static IntList nodes(SegmentInfo segment) {
        return IntArrayList.toList(segment.replicas().stream().mapToInt(Replica::node));
    }
}
