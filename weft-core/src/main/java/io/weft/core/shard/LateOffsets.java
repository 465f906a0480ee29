package io.weft.core.shard;

import io.weft.core.shard.LateBatches.Finding;
import io.weft.protocol.transaction.ProducerMessages.Offer;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.List;

/**
 * Tells one Kafka producer's offsets from those that it has given up or sent again, for one epoch. Only {@link #unproven} is durable.
 *
 * <p>A client that leaves a request behind repeats it on another connection, or aborts. So a group's offsets are timely on the connection
 * that brought its last, if there was no abort since. They are also timely if they were sent after the last such change. The first after an
 * abort are taken if the producer has announced some for that group. Its own must then come, and either replace those or abort the transaction.
 */
final class LateOffsets {
    /** By group, the digest of the partitions of the open transaction's last offsets, while its first may have been late. */
    private final Object2LongMap<String> unproven = new Object2LongLinkedOpenHashMap<>(0);

    /** By the hash of a group's name. Groups that share one take the connection from each other, which is safe. */
    private final Int2LongMap connections = new Int2LongOpenHashMap(0);

    /** Whether a group that has no connection there has had no offsets in this epoch. */
    private boolean knowsAll;

    private long changedNs = Long.MIN_VALUE;

    /** By group, how many more calls the producer has announced in the open transaction than it has brought. A repeat counts too. */
    private final Object2IntOpenHashMap<String> announced = new Object2IntOpenHashMap<>(0);

    @Sized
    record Unproven(String group, long digest) {}

    /** Nothing has been offered in the epoch yet. */
    void onNewEpoch() {
        knowsAll = true;
    }

    void onAnnounced(String group) {
        if (announced.size() < TransactionMessages.MAX_GROUPS || announced.containsKey(group)) {
            announced.addTo(group, 1);
        }
    }

    /** It is 0 if the group's offsets are proven. */
    long unproven(String group) {
        return unproven.getLong(group);
    }

    void setUnproven(String group, long digest) {
        if (digest == 0) {
            unproven.removeLong(group);
        } else {
            unproven.put(group, digest);
        }
    }

    List<Unproven> save() {
        return unproven.keySet().stream()
                .map(group -> new Unproven(group, unproven(group)))
                .toList();
    }

    void onAborted(long nowNs) {
        forget();
        change(nowNs);
    }

    void onEnded() {
        unproven.clear();
        announced.clear();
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
        boolean isAnnounced = announced.getInt(offer.group()) > 0;
        long before = unproven(offer.group());
        // A client that leaves a connection at a timeout shows by a second request there that the first was answered.
        boolean follows = isOwner && (!offer.overlaps() || isAnnounced);
        if (!isTimely && !(checks && isFirst && isAnnounced)) {
            return Finding.STALE;
        } else if (before != 0 && offer.digest() != before && !follows) {
            return Finding.MIXED;
        }
        if (isAnnounced) {
            announced.addTo(offer.group(), -1);
        }
        setUnproven(offer.group(), !isTimely || (before != 0 && isOwner && offer.overlaps()) ? offer.digest() : 0);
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
