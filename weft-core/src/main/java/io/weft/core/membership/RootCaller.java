package io.weft.core.membership;

import io.weft.core.context.Cluster;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one loop's control requests to the root's leader, again after every passing failure and at once to a new leader.
 * The connection is closed when idle, so the leader does not hold one for each loop of the cluster.
 */
final class RootCaller {
    private static final long IDLE_NS = 2_000_000_000L;
    /** A loop that has not asked for long is not likely to ask again soon. */
    private static final long IDLE_AFTER_ONE_NS = 100_000_000L;

    private static final long FIRST_PAUSE_NS = 10_000_000L;
    private static final long LONGEST_PAUSE_NS = 400_000_000L;

    /** Beyond this, a request fails at once as unavailable. */
    private static final int MAX_CALLS = 16_384;

    private final Cluster cluster;
    private final Loop loop;
    private final Set<Call<?>> calls = new LinkedHashSet<>();
    private @Nullable Session session;
    private Loop.@Nullable Timer idleTimer;
    private long frequentUntilNs = Long.MIN_VALUE;

    RootCaller(Cluster cluster, Loop loop) {
        this.cluster = cluster;
        this.loop = loop;
    }

    <R> void ask(Request<R> request, long patienceNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        if (calls.size() >= MAX_CALLS) {
            loop.execute(() -> onFailure.accept(
                    new Failure(Failure.Code.UNAVAILABLE, "too many requests wait for the root: try again later")));
            return;
        }
        Call<R> call = new Call<>(request, loop.nowNs() + patienceNs, onReply, onFailure);
        calls.add(call);
        call.attempt();
    }

    void onNewLeader() {
        disconnect();
        List.copyOf(calls).forEach(Call::attempt);
    }

    /** For a loop that does not expect to ask again. */
    void disconnectIfIdle() {
        if (calls.isEmpty()) {
            disconnect();
        }
    }

    private void disconnect() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private void closeWhenIdle() {
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        long idleNs = loop.nowNs() < frequentUntilNs ? IDLE_NS : IDLE_AFTER_ONE_NS;
        frequentUntilNs = loop.nowNs() + IDLE_NS;
        idleTimer = loop.schedule(idleNs, this::disconnectIfIdle);
    }

    private final class Call<R> {
        private final Request<R> request;
        private final long deadlineNs;
        private final Consumer<R> onReply;
        private final Consumer<Failure> onFailure;
        private final Backoff backoff = new Backoff(FIRST_PAUSE_NS, LONGEST_PAUSE_NS);

        /** What happens to any attempt but the latest is ignored. */
        private int latest;

        Call(Request<R> request, long deadlineNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
            this.request = request;
            this.deadlineNs = deadlineNs;
            this.onReply = onReply;
            this.onFailure = onFailure;
        }

        void attempt() {
            int attempt = ++latest;
            Endpoint leader = cluster.rootLeader();
            if (leader == null) {
                Failure failure = new Failure(Failure.Code.UNAVAILABLE, "the root has no leader: see `weft status`");
                loop.execute(() -> onFailed(attempt, failure));
                return;
            }
            if (session == null || !session.isOpen()) {
                session = Session.connect(loop, leader, new Routes());
            }
            Session used = session;
            long timeoutNs = Math.min(Times.RELAYED_CALL_NS, Math.max(FIRST_PAUSE_NS, deadlineNs - loop.nowNs()));
            used.call(request, timeoutNs, reply -> onAnswered(attempt, reply), failure -> {
                if (failure.code() == Failure.Code.UNREACHABLE && attempt == latest) {
                    cluster.onStalled(leader.address());
                }
                if (failure.code() == Failure.Code.UNREACHABLE && timeoutNs == Times.RELAYED_CALL_NS) {
                    used.close();
                }
                onFailed(attempt, failure);
            });
        }

        private void onAnswered(int attempt, R reply) {
            if (attempt == latest) {
                finish();
                onReply.accept(reply);
            }
        }

        private void onFailed(int attempt, Failure failure) {
            if (attempt != latest) {
                return;
            }
            if (failure.isPassing()) {
                cluster.doubtRootLeader();
            }
            if (!failure.isPassing() || deadlineNs - loop.nowNs() < backoff.peekNs()) {
                finish();
                onFailure.accept(failure);
                return;
            }
            loop.schedule(backoff.nextNs(loop.random()), () -> {
                if (attempt == latest) {
                    attempt();
                }
            });
        }

        private void finish() {
            latest++;
            calls.remove(this);
            if (calls.isEmpty()) {
                closeWhenIdle();
            }
        }
    }
}
