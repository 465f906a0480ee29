package io.weft.core.shard;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.transaction.ProducerMessages.Verdict;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;

/**
 * One bucket's forgotten producer ids of which the cluster has aborted a transaction unasked. Flink repeats commits from its checkpoints,
 * however old, and every commit that can be asked for of any other id or of a later epoch was made.
 */
final class OverruledIds {
    private static final int MOST = 32;

    /** For the highest ids: the last epoch in which that happened. */
    private final Long2IntSortedMap epochs = new Long2IntAVLTreeMap();

    /** Of any other id up to this one, nothing is known. */
    long doubtedUpTo;

    void add(long id, int epoch) {
        epochs.put(id, epoch);
        if (epochs.size() > MOST) {
            doubt(epochs.firstLongKey());
            epochs.remove(epochs.firstLongKey());
        }
    }

    void doubt(long id) {
        doubtedUpTo = Math.max(doubtedUpTo, id);
    }

    /** For an id that the bucket has issued in this history. An epoch before the overruled one is fenced, as it was before it was forgotten. */
    Verdict judgeCommit(long id, int epoch) {
        if (!epochs.containsKey(id)) {
            return id > doubtedUpTo ? Verdict.DONE : Verdict.UNKNOWN;
        } else if (epoch == epochs.get(id)) {
            return Verdict.UNKNOWN;
        }
        return epoch > epochs.get(id) ? Verdict.DONE : Verdict.FENCED;
    }

    boolean hasEpochs() {
        return !epochs.isEmpty();
    }

    void saveEpochs(ByteBuf out) {
        out.writeInt(epochs.size());
        epochs.forEach((id, epoch) -> out.writeLong(id).writeInt(epoch));
    }

    void loadEpochs(ByteBuf in) {
        for (int left = in.readInt(); left > 0; left--) {
            epochs.put(in.readLong(), in.readInt());
        }
    }
}
