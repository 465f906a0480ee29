package io.weft.core.broker;

import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * What a lane still takes once its {@link GrowthLimit} is reached: some bytes a second, in equal shares for the publishers that
 * ask, so that loud ones cannot take the turn of quiet ones. A publisher earns its share from when it first asks, and never spends
 * more than it has earned. So all together stay within the rate, however many come and go. One that is refused and then
 * stays away has no share meanwhile, but keeps what it has earned.
 */
final class Trickle {
    private static final long SECOND_NS = 1_000_000_000;

    /** A publisher has a share for this long after it has asked. */
    private static final long IDLE_NS = 2 * SECOND_NS;

    /** Further ones wait for a place, or for a trim. */
    private static final int MOST_PUBLISHERS = 1 << 14;

    private final Long2ObjectOpenHashMap<Account> accounts = new Long2ObjectOpenHashMap<>();

    /** What refused publishers had earned when they lost their shares, oldest first. */
    private final Long2DoubleLinkedOpenHashMap savedBytes = new Long2DoubleLinkedOpenHashMap();

    private long bytesPerS;

    /** What a publisher that had always asked would have earned by {@link #earnedNs}. */
    private double earnedBytes;

    private long earnedNs;
    private long sweptNs;

    private static final class Account {
        /** It has spent or missed this much of {@link #earnedBytes}. */
        double goneBytes;

        long askedNs;
        boolean refused;

        Account(double goneBytes) {
            this.goneBytes = goneBytes;
        }
    }

    void setRate(long newBytesPerS) {
        bytesPerS = newBytesPerS;
    }

    void clear() {
        accounts.clear();
        accounts.trim();
        savedBytes.clear();
        savedBytes.trim();
        earnedBytes = 0;
    }

    /** Returns whether the publisher has earned that much, and then spends it. */
    boolean take(long publisher, int bytes, long nowNs) {
        earnedBytes += shareBytesPerS() * Math.min(IDLE_NS, nowNs - earnedNs) / SECOND_NS;
        earnedNs = nowNs;
        if (nowNs - sweptNs >= SECOND_NS) {
            sweptNs = nowNs;
            sweep(nowNs);
        }
        if (accounts.size() == MOST_PUBLISHERS && !accounts.containsKey(publisher)) {
            return false;
        }
        Account account =
                accounts.computeIfAbsent(publisher, unknown -> new Account(earnedBytes - savedBytes.remove(publisher)));
        account.askedNs = nowNs;
        account.refused = earnedBytes - account.goneBytes < bytes;
        if (account.refused) {
            return false;
        }
        // It keeps a second's worth at most, since the rate may fall.
        account.goneBytes = Math.max(account.goneBytes + bytes, earnedBytes - shareBytesPerS());
        return true;
    }

    private double shareBytesPerS() {
        return accounts.isEmpty() ? 0 : (double) bytesPerS / accounts.size();
    }

    private void sweep(long nowNs) {
        accounts.long2ObjectEntrySet().removeIf(entry -> {
            Account account = entry.getValue();
            boolean idle = nowNs - account.askedNs > IDLE_NS;
            if (idle && account.refused) {
                savedBytes.put(entry.getLongKey(), earnedBytes - account.goneBytes);
            }
            return idle;
        });
        while (savedBytes.size() > MOST_PUBLISHERS) {
            savedBytes.removeFirstDouble();
        }
    }
}
