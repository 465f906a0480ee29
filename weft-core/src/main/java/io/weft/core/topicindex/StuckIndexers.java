package io.weft.core.topicindex;

import io.weft.core.root.RootState;
import io.weft.core.topicindex.IndexMessages.AskProgress;
import io.weft.core.topicindex.IndexMessages.TryReading;
import io.weft.core.view.Member;
import io.weft.core.view.SlowNodes;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the late indexers whose nodes are at fault: each has not moved between two checks, and another sequencer can read on from where it stands.
 * One that is only slow, or that waits for something which all lack, would lose its work by a move and gain nothing.
 */
final class StuckIndexers {
    private static final Logger LOG = LoggerFactory.getLogger(StuckIndexers.class);

    private final Loop loop;
    private final RootState root;
    private final Map<Integer, Long> positions = new HashMap<>();
    private final Set<Integer> stuck = new TreeSet<>();
    private int trials;

    StuckIndexers(Loop loop, RootState root) {
        this.loop = loop;
        this.root = root;
    }

    List<Integer> nodes() {
        return List.copyOf(stuck);
    }

    /** Call it after each check. All indexers have once reached {@code confirmedEnd}, which stands in for the position of a silent one. */
    void examine(List<Member> late, long confirmedEnd) {
        List<Integer> ids = late.stream().map(Member::id).toList();
        positions.keySet().retainAll(ids);
        stuck.clear();
        for (Member owner : late) {
            OneCall.send(
                    loop,
                    new Endpoint(owner.address(), Service.TOPIC_INDEX),
                    new AskProgress(),
                    Indexer.PATIENCE_NS,
                    progress -> {
                        if (!progress.awaitsDisks()) {
                            onPosition(owner, progress.position() < 0 ? confirmedEnd : progress.position());
                        }
                    },
                    failure -> onPosition(owner, confirmedEnd));
        }
    }

    private void onPosition(Member owner, long position) {
        List<Member> others = SlowNodes.shardTakers(root.view()).stream()
                .filter(member -> member.id() != owner.id())
                .toList();
        if (!Objects.equals(positions.put(owner.id(), position), position) || others.isEmpty()) {
            return;
        }
        Member other = others.get(Math.floorMod(trials++, others.size()));
        OneCall.send(
                loop,
                new Endpoint(other.address(), Service.TOPIC_INDEX),
                new TryReading(Math.max(position, root.view().start()), root.end()),
                Indexer.PATIENCE_NS,
                done -> {
                    stuck.add(owner.id());
                    LOG.warn(
                            "The topic index on node {} is stuck at position {}, from which node {} can read on",
                            owner.id(),
                            position,
                            other.id());
                },
                failure -> {});
    }
}
