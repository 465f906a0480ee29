package io.weft.core.broker;

import io.weft.protocol.net.Principal;
import io.weft.protocol.quota.Throttle;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * The connections that wait for a lane's credit, in a fair order: by user, and then by connection. So a user gains nothing by
 * opening more of them. It has one entry for each open connection, and one for each user who has any.
 *
 * <p>A user whose quota is spent is <em>paused</em>. Its connections keep their order, but do not count as waiting, so the lane stays
 * ample for the others.
 */
final class CallQueue {
    /** A user's connections to this lane. */
    final class User implements Throttle.Waiter {
        final String name;
        private final long id;
        private final FairQueue.Place<User> place = new FairQueue.Place<>(this);
        private final FairQueue<Credit> waiting = new FairQueue<>();
        private int connections;

        private int size;
        private long backlogUnits;
        private boolean paused;

        private User(Principal principal) {
            this.id = principal.id();
            this.name = principal.name();
        }

        boolean isPaused() {
            return paused;
        }

        int connections() {
            return connections;
        }

        @Override
        public void onTurn() {
            setPaused(this, false);
            onResumed.run();
        }
    }

    private final Throttle quotas;
    private final Runnable onResumed;
    private final Long2ObjectOpenHashMap<User> byId = new Long2ObjectOpenHashMap<>();
    private final FairQueue<User> users = new FairQueue<>();
    private int size;
    private int held;
    private int connections;
    private long backlogUnits;

    /** @param onResumed calls those whose pause has ended */
    CallQueue(Throttle quotas, Runnable onResumed) {
        this.quotas = quotas;
        this.onResumed = onResumed;
    }

    User onOpened(Principal principal) {
        User user = byId.computeIfAbsent(principal.id(), (long id) -> new User(principal));
        user.connections++;
        connections++;
        return user;
    }

    void onClosed(Credit credit) {
        setBacklog(credit, 0);
        remove(credit);
        connections--;
        if (--credit.user.connections == 0) {
            byId.remove(credit.user.id);
            quotas.leave(credit.user.name, credit.user);
        }
    }

    /** How many are open, waiting or not. */
    int connections() {
        return connections;
    }

    /** How many wait for the lane. */
    int size() {
        return size - held;
    }

    /** How many wait for their quotas. */
    int held() {
        return held;
    }

    /** What the clients of users who are not paused have waiting. */
    long backlogUnits() {
        return backlogUnits;
    }

    void setBacklog(Credit credit, int units) {
        credit.user.backlogUnits += units - credit.backlog;
        backlogUnits += credit.user.paused ? 0 : units - credit.backlog;
        credit.backlog = units;
    }

    /** Pauses a user whose quota is spent, until it has some again. */
    void checkQuota(User user) {
        if (!user.paused && !quotas.admits(user.name, user)) {
            setPaused(user, true);
        }
    }

    Credit first() {
        return users.first().waiting.first();
    }

    /** Adds a connection, or notes that its next batch has another size. */
    void add(Credit credit) {
        count(credit.user, credit.place.waits() ? 0 : 1);
        credit.user.waiting.add(credit.place, credit.neededUnits(), credit.clients);
        update(credit.user);
    }

    void remove(Credit credit) {
        if (credit.place.waits()) {
            count(credit.user, -1);
            credit.user.waiting.remove(credit.place);
            update(credit.user);
        }
    }

    /** Removes a connection that waits, and counts what it got against it and its user. */
    void serve(Credit credit, int units) {
        count(credit.user, -1);
        credit.user.waiting.serve(credit.place, units);
        if (!credit.user.paused) {
            users.serve(credit.user.place, units);
        }
        update(credit.user);
    }

    private void count(User user, int more) {
        user.size += more;
        size += more;
        held += user.paused ? more : 0;
    }

    private void setPaused(User user, boolean paused) {
        user.paused = paused;
        held += paused ? user.size : -user.size;
        backlogUnits += paused ? -user.backlogUnits : user.backlogUnits;
        update(user);
    }

    /** A Kafka listener gets a share for each user that it speaks for. Only a node is believed in that. */
    private void update(User user) {
        if (user.paused || user.waiting.isEmpty()) {
            users.remove(user.place);
        } else {
            Credit first = user.waiting.first();
            users.add(user.place, first.neededUnits(), user.id == Principal.TRUSTED.id() ? first.clients : 1);
        }
    }
}
