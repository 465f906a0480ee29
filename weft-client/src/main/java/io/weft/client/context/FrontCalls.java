package io.weft.client.context;

import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Silences;
import io.weft.protocol.net.UnprovenServer;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's requests to a service that every node runs. It keeps at most one connection, moves to the next node when that one
 * breaks, is silent or keeps refusing, and closes it when idle. At most {@link #MAX_RUNNING} requests are on their way,
 * and the others wait their turn.
 */
final class FrontCalls {
    private static final int MAX_RUNNING = 512;
    /** A node that has only refused for this long may be cut off from the rest. */
    private static final long REFUSING_NS = 300_000_000L;

    /** So may one that has failed one call for this long, however many others it answers from what it knows itself. */
    private static final long FAILING_NS = 1_000_000_000L;

    static final Failure CLOSED = new Failure(Failure.Code.INVALID, "this Weft has been closed");
    private static final Failure LATE = new Failure(
            Failure.Code.UNAVAILABLE, "the time ran out before the cluster could be asked: check `weft status`");

    private final Loop loop;
    private final Silences silences;
    private final Service service;
    private final Request<?> greeting;
    private List<String> seeds;

    /** Whether the client runs within its first seed, which knows every request that the client does. */
    private final boolean inNode;

    private final ArrayDeque<Call<?>> waiting = new ArrayDeque<>();
    private final Set<Call<?>> running = new LinkedHashSet<>();

    /** The addresses that it has moved on from since its last success. A new list of servers must not lead it back to them. */
    private final Set<String> left = new HashSet<>();

    private List<String> addresses;
    private String connectedTo = "";
    private int current;
    private @Nullable Session session;
    private long lastHeardNs;
    private long lastSuccessNs;
    private long successes;
    /** A connection that is never idle for long would stay with the first seed, which is a voter and has every client. */
    private long leaveSeedNs = Long.MAX_VALUE;

    private Loop.@Nullable Timer idleTimer;
    private @Nullable Failure closedBy;
    private BooleanSupplier isReadOnlyForGood = () -> false;

    /** {@code greeting} is a request without effect that this service answers in every release. */
    FrontCalls(Loop loop, Silences silences, Service service, Request<?> greeting, List<String> seeds, boolean inNode) {
        this.inNode = inNode;
        this.service = service;
        this.greeting = greeting;
        this.loop = loop;
        this.silences = silences;
        this.seeds = List.copyOf(seeds);
        this.addresses = this.seeds;
    }

    /** Says when a refusal by a cluster that only serves readers ends a call, since the client stays with that. */
    void endAtStandbyIf(BooleanSupplier isFinal) {
        isReadOnlyForGood = isFinal;
    }

    /** Leaves a cluster for another one with the same log. */
    void moveTo(List<String> newSeeds) {
        seeds = List.copyOf(newSeeds);
        addresses = seeds;
        current = loop.random().nextInt(seeds.size());
        left.clear();
        disconnect();
    }

    /** The next connection goes to any of them, so that clients do not all stay with their first seed. */
    void setServers(List<String> servers) {
        if (addresses == seeds) {
            leaveSeedNs = loop.nowNs() + Times.IDLE_NS;
        }
        addresses = Stream.concat(servers.stream(), seeds.stream()).distinct().toList();
        current = loop.random().nextInt(Math.max(1, servers.size()));
    }

    <R> void start(
            Request<R> request,
            long timeoutNs,
            long attemptNs,
            Runnable onDoubt,
            Consumer<R> onReply,
            Consumer<Failure> onFailure) {
        waiting.add(new Call<>(request, loop.nowNs() + timeoutNs, attemptNs, onDoubt, onReply, onFailure));
        startWaiting();
    }

    /** For a request without a deadline of its caller's. Its time begins again if it ran out in a queue that was moving. */
    void startInTurn(Request<?> request, long timeoutNs, Runnable onEnded) {
        long successesBefore = successes;
        start(request, timeoutNs, Times.SHORT_CALL_NS, () -> {}, reply -> onEnded.run(), failure -> {
            if (failure.equals(LATE) && successes > successesBefore) {
                startInTurn(request, timeoutNs, onEnded);
            } else {
                onEnded.run();
            }
        });
    }

    void tryAnotherNode() {
        left.add(connectedTo);
        if (left.containsAll(addresses)) {
            left.clear();
        }
        current = silences.next(addresses, current + 1, left::contains, loop.nowNs());
        disconnect();
    }

    void close(Failure cause) {
        closedBy = cause;
        disconnect();
        running.addAll(waiting);
        waiting.clear();
        List.copyOf(running).forEach(call -> call.fail(cause));
    }

    boolean isConnected() {
        return session != null;
    }

    void disconnectIfIdle() {
        if (running.isEmpty()) {
            disconnect();
        }
    }

    private void disconnect() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private void startWaiting() {
        if (idleTimer != null) {
            idleTimer.cancel();
            idleTimer = null;
        }
        while (running.size() < MAX_RUNNING && !waiting.isEmpty()) {
            Call<?> call = waiting.remove();
            running.add(call);
            call.attempt();
        }
        if (running.isEmpty() && loop.nowNs() >= leaveSeedNs) {
            leaveSeedNs = Long.MAX_VALUE;
            disconnect();
        } else if (running.isEmpty() && closedBy == null) {
            idleTimer = loop.schedule(Times.IDLE_NS, this::disconnect);
        }
    }

    private Session session() {
        if (session == null || !session.isOpen()) {
            connectedTo = addresses.get(current);
            session = Session.connect(loop, new Endpoint(connectedTo, service), new Routes());
            lastSuccessNs = loop.nowNs();
            lastHeardNs = Long.MIN_VALUE;
        }
        return session;
    }

    private final class Call<R> {
        private final Request<R> request;
        private final long deadlineNs;
        private final Runnable onDoubt;
        private final Consumer<R> onReply;
        private final Consumer<Failure> onFailure;
        private final long firstAttemptNs;
        private final Set<String> unproven = new HashSet<>();
        private String triedAt = "";
        private int attempts;
        /** Only an attempt that ran out of time gives the next one more. */
        private int timeouts;

        /** The connection on which its last attempt failed, and when the first that failed there was sent. */
        private @Nullable Session failingOn;

        private long failingSinceNs;
        private Failure lastFailure = LATE;
        private @Nullable Failure refusal;

        Call(
                Request<R> request,
                long deadlineNs,
                long attemptNs,
                Runnable onDoubt,
                Consumer<R> onReply,
                Consumer<Failure> onFailure) {
            this.onDoubt = onDoubt;
            this.request = request;
            this.deadlineNs = deadlineNs;
            this.firstAttemptNs = attemptNs;
            this.onReply = onReply;
            this.onFailure = onFailure;
        }

        void attempt() {
            Failure closed = closedBy;
            if (closed != null) {
                loop.execute(() -> fail(closed));
                return;
            }
            long sentNs = loop.nowNs();
            if (sentNs >= deadlineNs) {
                loop.execute(() -> fail(lastFailure));
                return;
            }
            Session used = session();
            triedAt = connectedTo;
            long attemptNs =
                    Math.min(Backoff.pauseNs(firstAttemptNs, 8 * firstAttemptNs, timeouts), deadlineNs - sentNs);
            attempts++;
            Consumer<Failure> onAttemptFailed = failure -> {
                timeouts += loop.nowNs() - sentNs >= attemptNs ? 1 : 0;
                failed(used, sentNs, failure);
            };
            int release = used.connection().peerRelease();
            // A change waits until the node has been heard from, so that one which is down leaves no doubt about its
            // outcome.
            if (request.release() <= Math.max(request.leavesDoubt() ? 0 : Connection.OLDEST_RELEASE, release)) {
                used.call(request, attemptNs, reply -> succeed(reply), failure -> {
                    if (failure.isPassing()) {
                        onDoubt.run();
                    }
                    onAttemptFailed.accept(failure);
                });
            } else if (release == 0) {
                // A node drops the connection at a request that it does not know, so its release must be known first.
                used.call(greeting, attemptNs, answer -> attempt(), onAttemptFailed);
            } else if (inNode && !connectedTo.equals(seeds.get(0))) {
                current = addresses.indexOf(seeds.get(0));
                disconnect();
                loop.execute(this::attempt);
            } else {
                loop.execute(() -> fail(Request.TOO_NEW));
            }
        }

        private void succeed(R reply) {
            lastHeardNs = loop.nowNs();
            lastSuccessNs = lastHeardNs;
            successes++;
            left.clear();
            if (end()) {
                onReply.accept(reply);
            }
        }

        private void failed(Session used, long sentNs, Failure failure) {
            if (Pairing.isRefusal(failure) && isReadOnlyForGood.getAsBoolean()) {
                fail(new Failure(Failure.Code.INVALID, failure.message()));
                return;
            }
            boolean isUnproven = UnprovenServer.caused(failure);
            if (isUnproven) {
                unproven.add(triedAt);
            }
            if (isUnproven ? unproven.containsAll(addresses) : !failure.isPassing()) {
                fail(failure);
                return;
            }
            refusal = isUnproven || failure.code() == Failure.Code.UNAVAILABLE ? failure : refusal;
            lastFailure = refusal == null || refusal == failure
                    ? failure
                    : new Failure(failure.code(), failure.message() + ". The last answer was: " + refusal.message());
            long nowNs = loop.nowNs();
            boolean silent = failure.code() == Failure.Code.UNREACHABLE && lastHeardNs < sentNs;
            failingSinceNs = used == failingOn ? failingSinceNs : sentNs;
            boolean keepsFailing = used == failingOn && nowNs - failingSinceNs >= FAILING_NS;
            failingOn = used;
            if (silent) {
                silences.onSilent(triedAt, nowNs);
            }
            if (used == session && (silent || !used.isOpen() || nowNs - lastSuccessNs > REFUSING_NS || keepsFailing)) {
                tryAnotherNode();
            } else if (failure.code() == Failure.Code.UNAVAILABLE) {
                lastHeardNs = nowNs;
            }
            long pauseNs = Backoff.pauseNs(Times.FIRST_RETRY_NS, Times.RETRY_NS, attempts);
            // The last attempt gets time to fail for a reason of its own, which is the one that the caller is told.
            if (nowNs + 2 * pauseNs >= deadlineNs) {
                Failure last = lastFailure;
                loop.schedule(Math.max(0, deadlineNs - nowNs), () -> fail(last));
            } else {
                loop.schedule(Backoff.jitterNs(pauseNs, loop.random()), this::attempt);
            }
        }

        private void fail(Failure failure) {
            if (end()) {
                onFailure.accept(failure);
            }
        }

        /** Returns false if closing has ended this call already. */
        private boolean end() {
            boolean wasRunning = running.remove(this);
            startWaiting();
            return wasRunning;
        }
    }
}
