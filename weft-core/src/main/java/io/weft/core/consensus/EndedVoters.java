package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Standing;
import io.weft.protocol.wire.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The voters whose processes have ended, by the operator's word. Such a process holds no vote or acknowledgement that this node has
 * forgotten, so a {@link ColdStart} takes it for one that has answered with an empty disk.
 *
 * <p>That is true only of promises made before the word. So it belongs to one {@link Restart}, and is neither stored nor passed on.
 * It counts only in rounds that begin after it, and ends when that voter is heard from. The model is {@code spec/without.pml}.
 */
final class EndedVoters {
    private static final Logger LOG = LoggerFactory.getLogger(EndedVoters.class);

    private final Set<Integer> ended = new TreeSet<>();
    private final Set<Integer> inThisRound = new TreeSet<>();
    private Set<Integer> heard = new HashSet<>();
    private Set<Integer> heardBefore = Set.of();

    /** Takes the operator's word, unless it contradicts the last round's answers. Returns why not, or null. */
    @Nullable
    Failure add(List<Integer> nodes, SortedMap<Integer, Standing> answers) {
        Set<Integer> all = new TreeSet<>(ended);
        all.addAll(nodes);
        ColdStart start = ColdStart.of(answers, all);
        if (answers.isEmpty() || (start != null && start.canOthersElect())) {
            return new Failure(Failure.Code.UNAVAILABLE, "this node waits for no voter");
        }
        for (int node : nodes) {
            if (answers.containsKey(node) || heard.contains(node) || heardBefore.contains(node)) {
                return new Failure(Failure.Code.INVALID, "node " + node + " is running: see `weft status`");
            }
        }
        if (start == null) {
            return new Failure(Failure.Code.UNAVAILABLE, "no voter that has the root's log has answered");
        }
        String refusal = start.whyNotWithout(nodes);
        if (!refusal.isEmpty()) {
            return new Failure(Failure.Code.INVALID, refusal);
        }
        if (ended.addAll(nodes)) {
            LOG.warn(
                    "An operator says that the processes of voters {} have ended, so this node no longer waits for them",
                    ended);
        }
        return null;
    }

    void onRoundStart() {
        inThisRound.addAll(ended);
        heardBefore = heard;
        heard = new HashSet<>();
    }

    void onHeard(int node) {
        heard.add(node);
        ended.remove(node);
        inThisRound.remove(node);
    }

    Set<Integer> inThisRound() {
        return Set.copyOf(inThisRound);
    }
}
