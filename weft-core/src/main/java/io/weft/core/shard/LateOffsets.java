package io.weft.core.shard;

import io.weft.core.shard.LateBatches.Finding;
import io.weft.protocol.transaction.ProducerMessages.Offer;
import io.weft.protocol.transaction.TransactionMessages;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Tells one Kafka producer's offsets from those that it has given up or sent again, for one epoch. Only {@link #unproven} is durable.
 *
 * <p>A client that leaves a request behind repeats it on another connection, or aborts. So a group's offsets are timely on the connection
 * that brought its last, if there was no abort since. They are also timely if they were sent after the last such change. The first after an
 * abort are taken if the producer has announced some, and are checked as {@link LateBatches} checks a batch.
 */
final class LateOffsets {
    /** The digest of the open transaction's last offsets if its first may be late, or 0. */
    long unproven;

    /** By the hash of a group's name. Groups that share one take the connection from each other, which is safe. */
    private final Int2LongMap connections = new Int2LongOpenHashMap(0);

    /** Whether a group that has no connection there has had no offsets in this epoch. */
    private boolean knowsAll;

    private long changedNs = Long.MIN_VALUE;

    /** How many more calls the producer has announced in the open transaction than it has brought. */
    private int announced;

    /** Nothing has been offered in the epoch yet. */
    void onNewEpoch() {
        knowsAll = true;
    }

    void onAnnounced() {
        announced++;
    }

    void onAborted(long nowNs) {
        forget();
        change(nowNs);
    }

    void onEnded() {
        unproven = 0;
        announced = 0;
    }

    /** When a connection last changed, by this owner's clock. It is different after each change. */
    long changedNs() {
        return changedNs;
    }

    boolean isFrom(long connection, String group) {
        return connections.get(group.hashCode()) == connection;
    }

    /**
     * Notes the offsets, unless they are refused.
     *
     * @param isYoung whether they are known to have been sent after the last change
     * @param checks whether every node checks what is unproven
     */
    Finding offer(long connection, Offer offer, boolean isYoung, boolean checks, long nowNs) {
        boolean isOwner = isFrom(connection, offer.group());
        boolean isFirst = !connections.containsKey(offer.group().hashCode());
        boolean isTimely = isYoung || isOwner || (isFirst && knowsAll);
        if (!isTimely && !(checks && isFirst && announced > 0)) {
            return Finding.STALE;
        } else if (unproven != 0 && announced == 0 && offer.digest() != unproven && (!isOwner || offer.overlaps())) {
            return Finding.MIXED;
        }
        announced = Math.max(0, announced - 1);
        unproven = isTimely && unproven == 0 ? 0 : offer.digest();
        if (!isOwner) {
            if (isFirst && connections.size() == TransactionMessages.MAX_GROUPS) {
                forget();
            }
            connections.put(offer.group().hashCode(), connection);
            change(nowNs);
        }
        return isTimely ? Finding.TIMELY : Finding.UNPROVEN;
    }

    private void forget() {
        connections.clear();
        knowsAll = false;
    }

    private void change(long nowNs) {
        changedNs = Math.max(nowNs, changedNs + 1);
    }
}
