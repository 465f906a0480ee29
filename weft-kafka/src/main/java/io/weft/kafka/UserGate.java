package io.weft.kafka;

import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Loop;
import io.weft.protocol.quota.Throttle;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one lane's users apart, before their produce requests join the {@link RequestQueue}. A request is not read while its user's quota is
 * spent, unless it is part of a {@link Bursts burst}, whose debt then waits in its place. Nor is it while several users have filled the {@link UserWindow} and its own has an even part of that, since the brokers see all of a listener's
 * batches as one client's, and would serve them by partition.
 *
 * <p>It has one entry for each connection that waits and for each debt, and one for each user with requests under way.
 */
final class UserGate {
    /** A request that takes so many windows is held up by something else, such as its own link, and no longer counts. */
    private static final int OVERDUE_WINDOWS = 8;

    /** A lane counts as shared for this long after it has served two users. */
    private static final long SHARED_NS = 40 * Pace.TICK_NS;

    private final Loop loop;
    private final Throttle quotas;
    private final DoubleSupplier bytesPerS;
    private final Map<String, User> users = new HashMap<>();
    private final UserWindow window = new UserWindow();
    private long allAdmittedBytes;
    private String lastUser = "";
    private long sharedUntilNs = Long.MIN_VALUE;

    /** One request, from when its size is known until it is answered. */
    static final class Pass {
        private final User user;
        private final int bytes;
        private final Bursts bursts;

        /** Null for a debt: a request that has been read, and only waits to be paid for. */
        private final @Nullable Runnable onAdmitted;

        private BooleanSupplier givesUp = () -> false;
        private long admittedNs;
        private boolean admitted;

        private Pass(User user, int bytes, Bursts bursts, @Nullable Runnable onAdmitted) {
            this.bursts = bursts;
            this.user = user;
            this.bytes = bytes;
            this.onAdmitted = onAdmitted;
        }

        boolean isAdmitted() {
            return admitted;
        }

        /** It is asked when the turn comes. Requests that their clients have given up would otherwise take a long queue's whole quota. */
        void givesUpIf(BooleanSupplier check) {
            givesUp = check;
        }
    }

    /** @param bytesPerS what the lane has lately been able to store */
    UserGate(Loop loop, Throttle quotas, DoubleSupplier bytesPerS) {
        this.loop = loop;
        this.quotas = quotas;
        this.bytesPerS = bytesPerS;
    }

    /** {@code onAdmitted} runs only if the pass is not admitted at once. */
    Pass enter(String name, int bytes, Bursts bursts, Runnable onAdmitted) {
        if (!name.equals(lastUser)) {
            sharedUntilNs = lastUser.isEmpty() ? sharedUntilNs : loop.nowNs() + SHARED_NS;
            lastUser = name;
        }
        User user = users.computeIfAbsent(name, User::new);
        Pass pass = new Pass(user, bytes, bursts, onAdmitted);
        bursts.onRequest(loop.nowNs(), quotas.isAmple(name));
        if (user.waiting.isEmpty() && user.hasRoom()) {
            quotas.spend(name, bytes);
            user.admit(pass);
        } else if (bursts.mayBorrow() && quotas.isLimited(name) && user.fitsWindow()) {
            bursts.borrow();
            user.enqueue(new Pass(user, bytes, bursts, null));
            user.admit(pass);
        } else {
            user.enqueue(pass);
        }
        return pass;
    }

    void onAnswered(Pass pass) {
        if (loop.nowNs() < sharedUntilNs) {
            window.onAnswer(loop.nowNs() - pass.admittedNs, loop.nowNs());
        }
        leave(pass);
    }

    /** A certificate is checked only at its connection's first request. */
    void onReadBeforeLogin(String user, int bytes) {
        quotas.spend(user, bytes);
    }

    void leave(Pass pass) {
        User user = pass.user;
        pass.bursts.onEnded();
        user.dequeue(pass);
        user.discount(pass);
        if (!user.waiting.isEmpty()) {
            loop.afterTurn(user::onTurn);
        }
        user.leaveIfIdle();
    }

    /** How long a client should send nothing because of its quota, from the answer to this request on. */
    int throttleMs(Pass pass) {
        return pass.bursts.pauseMs(loop.nowNs(), quotas.backlogNs(pass.user.name));
    }

    private final class User implements Throttle.Waiter {
        private final String name;
        private final Set<Pass> waiting = new LinkedHashSet<>();
        private final Set<Pass> counted = new LinkedHashSet<>();
        private long admittedBytes;
        private boolean watching;

        User(String name) {
            this.name = name;
        }

        @Override
        public void onTurn() {
            while (!waiting.isEmpty() && hasRoom()) {
                Pass first = waiting.iterator().next();
                dequeue(first);
                if (first.onAdmitted == null) {
                    quotas.spend(name, first.bytes);
                    first.bursts.onPaid();
                } else if (!first.givesUp.getAsBoolean()) {
                    quotas.spend(name, first.bytes);
                    first.bursts.onTurn();
                    admit(first);
                    first.onAdmitted.run();
                }
            }
            leaveIfIdle();
        }

        void enqueue(Pass pass) {
            waiting.add(pass);
            quotas.addQueued(name, pass.bytes);
        }

        void dequeue(Pass pass) {
            if (waiting.remove(pass)) {
                quotas.addQueued(name, -pass.bytes);
            }
        }

        void leaveIfIdle() {
            if (waiting.isEmpty() && admittedBytes == 0) {
                users.remove(name, this);
                quotas.leave(name, this);
            }
        }

        boolean hasRoom() {
            return fitsWindow() && quotas.admits(name, this);
        }

        boolean fitsWindow() {
            if (loop.nowNs() >= sharedUntilNs) {
                return true;
            }
            double windowBytes = bytesPerS.getAsDouble() * window.currentNs() / 1e9;
            while (allAdmittedBytes >= windowBytes && admittedBytes >= windowBytes / users.size()) {
                Pass oldest = counted.iterator().next();
                long leftNs = oldest.admittedNs + OVERDUE_WINDOWS * window.usualNs() - loop.nowNs();
                if (leftNs > 0) {
                    tryAgainIn(leftNs);
                    return false;
                }
                discount(oldest);
            }
            return true;
        }

        private void tryAgainIn(long delayNs) {
            if (!watching) {
                watching = true;
                loop.schedule(delayNs, () -> {
                    watching = false;
                    onTurn();
                });
            }
        }

        void discount(Pass pass) {
            if (counted.remove(pass)) {
                admittedBytes -= pass.bytes;
                allAdmittedBytes -= pass.bytes;
            }
        }

        void admit(Pass pass) {
            pass.admitted = true;
            pass.admittedNs = loop.nowNs();
            counted.add(pass);
            admittedBytes += pass.bytes;
            allAdmittedBytes += pass.bytes;
        }
    }
}
