package io.weft.protocol.quota;

import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One loop's use of its users' allowances in one direction. Those whose user has nothing left wait here, and go on in order. It has one
 * entry for each waiter. Nodes, and clients of a cluster without users, have the empty name, and are neither counted nor held.
 */
public final class Throttle {
    /** A waiter's turn is late by up to this, at random, or the same one of a node's loops would always be first. */
    private static final long JITTER_NS = Pace.TICK_NS / 128;

    private final Loop loop;
    private final Accounts accounts;
    private final Direction direction;
    private final Map<String, Line> lines = new HashMap<>();

    /** What a quota can hold back. */
    public interface Waiter {
        /** It has left the line. During this call it is admitted, for as long as the allowance lasts. */
        void onTurn();

        /** Runs at each {@link Pace#TICK_NS} of its wait, so that its client can be told to have patience. */
        default void onWaiting() {}
    }

    public Throttle(Loop loop, Accounts accounts, Direction direction) {
        this.loop = loop;
        this.accounts = accounts;
        this.direction = direction;
    }

    /** A waiter whose client is at the other end of a connection. */
    public static Waiter waiter(Connection connection, Runnable onTurn) {
        return new Waiter() {
            @Override
            public void onTurn() {
                onTurn.run();
            }

            @Override
            public void onWaiting() {
                connection.sayWaiting();
            }
        };
    }

    public boolean isLimited(String user) {
        return !user.isEmpty() && allowance(user).isLimited();
    }

    /** Whether a user is well within its quota, so that bytes which it may not use are worth sending. */
    public boolean isAmple(String user) {
        return user.isEmpty() || spareBytes(user) > allowance(user).depthBytes() / 2;
    }

    /** Whether the waiter may go on now. If not, it gets one turn, however often it asks. */
    public boolean admits(String user, Waiter waiter) {
        if (user.isEmpty()) {
            return true;
        }
        Line line = lines.get(user);
        if ((line == null || line.serving) && spareBytes(user) > 0) {
            return true;
        }
        if (line == null) {
            line = new Line(user);
            lines.put(user, line);
            line.sleep();
        }
        if (line.waiters.add(waiter)) {
            waiter.onWaiting();
        }
        return false;
    }

    /** The same for work that has had a turn, and is of no use until it is whole. It goes before all that has had none. */
    public boolean admitsBegun(String user, Waiter waiter) {
        if (spareBytes(user) > 0 || admits(user, waiter)) {
            return true;
        }
        Objects.requireNonNull(lines.get(user)).begun.add(waiter);
        return false;
    }

    /** Runs a waiter's turn now, or when it has come. */
    public void inTurn(String user, Waiter waiter) {
        if (admits(user, waiter)) {
            waiter.onTurn();
        }
    }

    public void leave(String user, Waiter waiter) {
        Line line = lines.get(user);
        if (line != null) {
            line.remove(waiter);
        }
    }

    public int waiting(String user) {
        Line line = lines.get(user);
        return line == null ? 0 : line.waiters.size();
    }

    public long spareBytes(String user) {
        return user.isEmpty() ? Long.MAX_VALUE : allowance(user).spareBytes(loop.nowNs());
    }

    /** How much one turn should take, so that all who wait soon have theirs. */
    public long turnBytes(String user) {
        return user.isEmpty() ? Long.MAX_VALUE : Math.max(1, allowance(user).depthBytes() / (waiting(user) + 1));
    }

    public long waitNs(String user) {
        return user.isEmpty() ? 0 : allowance(user).waitNs(loop.nowNs());
    }

    /** See {@link Allowance#addQueued}. */
    public void addQueued(String user, long bytes) {
        if (!user.isEmpty()) {
            allowance(user).addQueued(bytes);
        }
    }

    public long backlogNs(String user) {
        return user.isEmpty() ? 0 : allowance(user).backlogNs(loop.nowNs());
    }

    public void spend(String user, long bytes) {
        if (!user.isEmpty()) {
            allowance(user).spend(bytes, loop.nowNs());
        }
    }

    /** See {@link Allowance#reserve}. */
    public void reserve(String user, long bytes) {
        if (!user.isEmpty() && bytes != 0) {
            allowance(user).reserve(bytes, loop.nowNs());
        }
    }

    private Allowance allowance(String user) {
        return accounts.of(user).of(direction);
    }

    /** One user's waiters. */
    private final class Line {
        private final String user;
        private final Set<Waiter> waiters = new LinkedHashSet<>();

        /** Those of the waiters that go first. */
        private final Set<Waiter> begun = new LinkedHashSet<>();

        private long spokenNs = loop.nowNs();
        private long longestSleepNs = JITTER_NS / 2;
        private boolean serving;

        Line(String user) {
            this.user = user;
        }

        /** The rate may rise meanwhile, most likely at the start, when the root is asked for more. */
        void sleep() {
            longestSleepNs = Math.min(2 * longestSleepNs, Pace.TICK_NS / 8);
            loop.schedule(Math.min(waitNs(user), longestSleepNs) + loop.random().nextLong(JITTER_NS), this::serve);
        }

        void remove(Waiter waiter) {
            waiters.remove(waiter);
            begun.remove(waiter);
        }

        private void serve() {
            serving = true;
            while (!waiters.isEmpty() && spareBytes(user) > 0) {
                Waiter first = (begun.isEmpty() ? waiters : begun).iterator().next();
                remove(first);
                first.onTurn();
            }
            serving = false;
            if (loop.nowNs() - spokenNs >= Pace.TICK_NS) {
                spokenNs = loop.nowNs();
                List.copyOf(waiters).forEach(Waiter::onWaiting);
            }
            if (waiters.isEmpty()) {
                lines.remove(user);
            } else {
                sleep();
            }
        }
    }
}
