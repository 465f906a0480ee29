package io.weft.kafka;

import io.weft.protocol.memory.Pace;
import io.weft.protocol.net.Loop;
import io.weft.protocol.quota.Throttle;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;

/**
 * Keeps one lane's users apart, before their produce requests join the {@link RequestQueue}. A request is not read while its user's quota is
 * spent. Nor is it while its user has a window's worth under way and others are producing too, since the brokers see all of a listener's
 * batches as one client's, and would serve them by partition.
 *
 * <p>It has one entry for each connection that waits, and one for each user with requests under way.
 */
final class UserGate {
    /** A window is what the lane stores in this long, or in so many of its quickest answers if that is more. */
    private static final long LEAST_WINDOW_NS = Pace.TICK_NS / 8;

    private static final int WINDOW_ANSWERS = 4;
    private static final long ROUND_NS = 4 * Pace.TICK_NS;

    private final Loop loop;
    private final Throttle quotas;
    private final DoubleSupplier bytesPerS;
    private final Map<String, User> users = new HashMap<>();
    private String lastUser = "";
    private long sharedUntilNs = Long.MIN_VALUE;
    private long roundEndNs = Long.MIN_VALUE;
    private long quickestNs = LEAST_WINDOW_NS / WINDOW_ANSWERS;

    /** One request, from when its size is known until it is answered. */
    static final class Pass {
        private final User user;
        private final int bytes;
        private final Runnable onAdmitted;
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
            sharedUntilNs = lastUser.isEmpty() ? sharedUntilNs : loop.nowNs() + 10 * ROUND_NS;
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

    /** The quickest answer is forgotten gradually, or a queue that stands would pass for distance. */
    void onAnswered(Pass pass) {
        if (loop.nowNs() >= roundEndNs) {
            roundEndNs = loop.nowNs() + ROUND_NS;
            quickestNs += quickestNs / 4;
        }
        quickestNs = Math.max(LEAST_WINDOW_NS / WINDOW_ANSWERS, Math.min(quickestNs, loop.nowNs() - pass.admittedNs));
        leave(pass);
    }

    /** A certificate is checked only at its connection's first request. */
    void onReadBeforeLogin(String user, int bytes) {
        quotas.spend(user, bytes);
    }

    void leave(Pass pass) {
        User user = pass.user;
        user.waiting.remove(pass);
        user.admittedBytes -= pass.admitted ? pass.bytes : 0;
        if (!user.waiting.isEmpty()) {
            loop.afterTurn(user::onTurn);
        } else if (user.admittedBytes == 0) {
            users.remove(user.name);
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
        private long admittedBytes;

        User(String name) {
            this.name = name;
        }

        @Override
        public void onTurn() {
            while (!waiting.isEmpty() && hasRoom()) {
                Pass first = waiting.iterator().next();
                waiting.remove(first);
                admit(first);
                first.onAdmitted.run();
            }
        }

        boolean hasRoom() {
            boolean fits = loop.nowNs() >= sharedUntilNs
                    || admittedBytes < bytesPerS.getAsDouble() * WINDOW_ANSWERS * quickestNs / 1e9;
            return fits && quotas.admits(name, this);
        }

        void admit(Pass pass) {
            pass.admitted = true;
            pass.admittedNs = loop.nowNs();
            admittedBytes += pass.bytes;
            quotas.spend(name, pass.bytes);
        }
    }
}
