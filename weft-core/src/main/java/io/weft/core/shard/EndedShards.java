package io.weft.core.shard;

import io.weft.protocol.time.Times;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One loop's generations that have been followed by another on the same node. If that cannot load, they have the only state of
 * their buckets that a recovery can get. Each is kept until a later generation has stored a checkpoint, which is soon if it can.
 */
final class EndedShards {
    private final SequencerContext context;
    private final Map<Integer, Shard> byId = new LinkedHashMap<>();

    EndedShards(SequencerContext context) {
        this.context = context;
    }

    Collection<Shard> all() {
        return byId.values();
    }

    void keep(Shard shard) {
        byId.put(shard.info.id(), shard);
        checkLater(shard.info.id(), shard.info.generation());
    }

    void clear() {
        byId.clear();
    }

    private void checkLater(int id, long generation) {
        context.loop().schedule(Times.HOUSEKEEPING_NS, () -> {
            Shard shard = byId.get(id);
            if (shard != null && shard.info.generation() == generation) {
                check(shard);
            }
        });
    }

    private void check(Shard shard) {
        long generation = shard.info.generation();
        context.cluster()
                .askRoot(
                        new Checkpoints.AskCheckpoints(shard.buckets.first(), shard.buckets.end()),
                        latest -> {
                            if (latest.runs().stream()
                                    .anyMatch(run -> run.checkpoint().generation() > generation)) {
                                byId.remove(shard.info.id(), shard);
                            } else {
                                checkLater(shard.info.id(), generation);
                            }
                        },
                        failure -> checkLater(shard.info.id(), generation));
    }
}
