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

/**
 * Keeps one lane's users apart, before their produce requests join the {@link RequestQueue}. A request is not read while its user's quota is
 * spent. Nor is it while several users have filled the {@link UserWindow} and its own has an even part of that, since the brokers see all of a listener's
 * batches as one client's, and would serve them by partition.
 *
 * <p>It has one entry for each connection that waits, and one for each user with requests under way.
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
        private final Runnable onAdmitted;
        private BooleanSupplier givesUp = () -> false;
        private long admittedNs;
        private boolean admitted;

        private Pass(User user, int bytes, Runnable onAdmitted) {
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
    Pass enter(String name, int bytes, Runnable onAdmitted) {
        if (!name.equals(lastUser)) {
            sharedUntilNs = lastUser.isEmpty() ? sharedUntilNs : loop.nowNs() + SHARED_NS;
            lastUser = name;
        }
        User user = users.computeIfAbsent(name, User::new);
        Pass pass = new Pass(user, bytes, onAdmitted);
        if (user.waiting.isEmpty() && user.hasRoom()) {
            user.admit(pass);
        } else {
            user.waiting.add(pass);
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
        user.waiting.remove(pass);
        user.discount(pass);
        if (!user.waiting.isEmpty()) {
            loop.afterTurn(user::onTurn);
        } else if (user.admittedBytes == 0) {
            users.remove(user.name, user);
            quotas.leave(user.name, user);
        }
    }

    /** How long a client should send nothing because of its quota, whose request waited so long to be read. */
    int throttleMs(String user, long waitedNs) {
        return (int) (Math.min(waitedNs, quotas.waitNs(user)) / 1_000_000);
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
                waiting.remove(first);
                if (!first.givesUp.getAsBoolean()) {
                    admit(first);
                    first.onAdmitted.run();
                }
            }
        }

        boolean hasRoom() {
            return (loop.nowNs() >= sharedUntilNs || fitsWindow()) && quotas.admits(name, this);
        }

        private boolean fitsWindow() {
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
            quotas.spend(name, pass.bytes);
        }
    }
}
