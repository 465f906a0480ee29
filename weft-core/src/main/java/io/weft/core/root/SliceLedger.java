package io.weft.core.root;

import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ShardInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Whose turn it is in each shard. It keeps true that only the current generation gets positions, that its slices get
 * them in order and once, and that a repeat gets the same grant.
 */
final class SliceLedger {
    private final Map<Integer, Turn> ledger = new TreeMap<>();

    /** Starts new generations from their first slice, and forgets those that have ended. */
    void follow(ClusterView view) {
        Map<Integer, Turn> before = new TreeMap<>(ledger);
        ledger.clear();
        for (ShardInfo shard : view.shards()) {
            Turn turn = before.get(shard.id());
            if (turn == null || turn.shard.generation() != shard.generation()) {
                long[] none = new long[Propose.MAX_IN_FLIGHT];
                turn = new Turn(new Saved(shard, 0, view.version(), none, none.clone()));
            }
            turn.shard = shard;
            ledger.put(shard.id(), turn);
        }
    }

    /** The turn of the slice's shard, or null if its generation is not the current one. */
    @Nullable
    Turn of(Proposal slice) {
        Turn turn = ledger.get(slice.shard());
        return turn != null && turn.shard.generation() == slice.generation() ? turn : null;
    }

    long grantedSlices(ShardInfo shard) {
        return Objects.requireNonNull(ledger.get(shard.id())).next;
    }

    long lowestViewVersion() {
        long lowest = ledger.isEmpty() ? 0 : Long.MAX_VALUE;
        for (Turn turn : ledger.values()) {
            lowest = Math.min(lowest, turn.viewVersion);
        }
        return lowest;
    }

    List<Saved> save() {
        return ledger.values().stream()
                .map(turn -> new Saved(turn.shard, turn.next, turn.viewVersion, turn.epochs, turn.positions))
                .toList();
    }

    void load(List<Saved> saved) {
        ledger.clear();
        saved.forEach(turn -> ledger.put(turn.shard.id(), new Turn(turn)));
    }

    record Saved(ShardInfo shard, long next, long viewVersion, long[] epochs, long[] positions) {}

    /** One generation of one shard, with its latest grants. */
    static final class Turn {
        private final long[] epochs;
        private final long[] positions;
        private ShardInfo shard;
        private long next;
        private long viewVersion;

        private Turn(Saved saved) {
            shard = saved.shard;
            next = saved.next;
            viewVersion = saved.viewVersion;
            epochs = saved.epochs;
            positions = saved.positions;
        }

        ShardInfo shard() {
            return shard;
        }

        long next() {
            return next;
        }

        Propose.@Nullable Grant grantOf(long sliceNumber) {
            if (sliceNumber >= next || sliceNumber < Math.max(0, next - epochs.length)) {
                return null;
            }
            int slot = (int) (sliceNumber % epochs.length);
            return new Propose.Grant(epochs[slot], positions[slot]);
        }

        void grant(Proposal slice, Propose.Grant grant) {
            int slot = (int) (next++ % epochs.length);
            epochs[slot] = grant.epoch();
            positions[slot] = grant.firstPosition();
            viewVersion = Math.max(viewVersion, slice.viewVersion());
        }
    }
}
