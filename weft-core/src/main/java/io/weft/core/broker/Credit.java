package io.weft.core.broker;

/** One connection's account with its lane's {@link CreditPool}, which alone changes it. Amounts are in units, and count from what has arrived. */
final class Credit {
    final LaneClient client;
    final CallQueue.User user;
    final FairQueue.Place<Credit> place = new FairQueue.Place<>(this);

    /** All that has arrived. It wraps around. */
    int received;

    int lastBatch;
    long lastBatchNs = Long.MIN_VALUE;
    /** Whether its last two batches came close together. */
    boolean isBusy;

    /** Whether its last two batches were only some seconds apart. */
    boolean isSteady;
    /** What it was last told that it may send. */
    int told;
    /** The most that it may be sending on credit that was given ahead, since it hears late when that is taken back. */
    int ahead;

    /** What it says that it has waiting, and the first batch of that. */
    int wanted;

    int wantedFirst;
    /** How many clients it says that it speaks for, and so how many of its user's shares it gets. */
    int clients = 1;
    /** What it has been called for. */
    int called;
    /** The frame that waits unread, or 0. */
    int unread;
    /** The frame that is being read, or 0. */
    int begun;

    /** What has come unasked since it was last called, while its user's quota was spent. */
    int beyondQuota;

    /** Its part of the pool's backlog. */
    int backlog;

    /** When the frame that is being read began. */
    long begunNs;
    /** How long its last large frame took to arrive, or -1. */
    long uploadNs = -1;

    /** When its last frame came. */
    long heardNs;
    /** When it was called, or last brought a batch. */
    long progressNs;
    /** Whether what the pool awaits of it is late, and no longer keeps others waiting. */
    boolean overdue;
    /** Whether it has sent a frame ahead of its turn since it was last called. */
    boolean overdrawn;
    /** Whether it is in the pool's list of those that owe bytes. */
    boolean listed;

    Credit(LaneClient client, CallQueue.User user) {
        this.client = client;
        this.user = user;
    }

    /** What the pool expects of it. */
    int awaitedUnits() {
        return Math.max(called, begun);
    }

    /** Whether one batch is all that it has, here or waiting. */
    boolean isQuiet() {
        return client.units == 0 && called == 0 && wanted == wantedFirst;
    }

    /** The least call that is of use to it, or 0 if it needs none. */
    int neededUnits() {
        return unread > 0 ? unread : overdue ? 0 : Math.max(0, Math.min(wantedFirst, wanted - called));
    }
}
