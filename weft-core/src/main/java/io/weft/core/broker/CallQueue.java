package io.weft.core.broker;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * The connections that wait for a lane's credit, in a fair order: by user, and then by connection. So a user gains nothing by
 * opening more of them. It has one entry for each open connection, and one for each user who has any.
 */
final class CallQueue {
    /** A user's connections to this lane. */
    static final class User {
        private final long id;
        private final FairQueue.Place<User> place = new FairQueue.Place<>(this);
        private final FairQueue<Credit> waiting = new FairQueue<>();
        private int connections;

        private User(long id) {
            this.id = id;
        }
    }

    private final Long2ObjectOpenHashMap<User> byId = new Long2ObjectOpenHashMap<>();
    private final FairQueue<User> users = new FairQueue<>();
    private int size;
    private int connections;

    User onOpened(long userId) {
        User user = byId.computeIfAbsent(userId, (long id) -> new User(id));
        user.connections++;
        connections++;
        return user;
    }

    void onClosed(Credit credit) {
        remove(credit);
        connections--;
        if (--credit.user.connections == 0) {
            byId.remove(credit.user.id);
        }
    }

    /** How many are open, waiting or not. */
    int connections() {
        return connections;
    }

    int size() {
        return size;
    }

    Credit first() {
        return users.first().waiting.first();
    }

    /** Adds a connection, or notes that its next batch has another size. */
    void add(Credit credit) {
        size += credit.place.waits() ? 0 : 1;
        credit.user.waiting.add(credit.place, credit.neededUnits(), credit.clients);
        update(credit.user);
    }

    void remove(Credit credit) {
        if (credit.place.waits()) {
            size--;
            credit.user.waiting.remove(credit.place);
            update(credit.user);
        }
    }

    /** Removes a connection that waits, and counts what it got against it and its user. */
    void serve(Credit credit, int units) {
        size--;
        credit.user.waiting.serve(credit.place, units);
        users.serve(credit.user.place, units);
        update(credit.user);
    }

    private void update(User user) {
        if (user.waiting.isEmpty()) {
            users.remove(user.place);
        } else {
            users.add(user.place, user.waiting.first().neededUnits(), 1);
        }
    }
}
