package io.weft.client.context;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PrimaryNote;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.UnprovenServer;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop whose connections expect a {@link Binding}'s history, and close before anything of another one arrives. */
public final class BoundLoop implements Loop {
    private final Loop loop;
    private final Binding binding;
    private final Consumer<String> onStranger;
    private final Predicate<PrimaryNote> leaves;
    private final Set<CompletableFuture<Failure>> openCalls = ConcurrentHashMap.newKeySet();
    private volatile boolean stopped;
    private volatile boolean callsBack;

    /** Where all that is for the {@code FRONT} service goes, if this loop acts for a user. */
    private @Nullable Endpoint usersFront;

    /** {@code onStranger} is told of each node that has another history, in a sentence. {@code leaves} is asked about each that only serves readers. */
    BoundLoop(Loop loop, Binding binding, Consumer<String> onStranger, Predicate<PrimaryNote> leaves) {
        this.leaves = leaves;
        this.loop = loop;
        this.binding = binding;
        this.onStranger = onStranger;
    }

    /** From any thread: has a call fail if this loop stops before the call's result is there. */
    public void failOnStop(CompletableFuture<?> result, Consumer<Failure> onFailure) {
        CompletableFuture<Failure> stop = new CompletableFuture<>();
        stop.thenAccept(onFailure);
        openCalls.add(stop);
        result.whenComplete((reply, thrown) -> openCalls.remove(stop));
        if (stopped) {
            onStopped();
        }
    }

    /** From any thread, once the loop runs no more tasks. */
    public void onStopped() {
        stopped = true;
        openCalls.forEach(call -> call.complete(FrontCalls.CLOSED));
    }

    /** From any thread, before a publisher's first task: from now on the loop may run the application's callbacks at any time. */
    public void neverLend() {
        callsBack = true;
    }

    /** For a client within a node, before its first request. */
    public void actFor(Principal user, String ownNode) {
        usersFront = Endpoint.forUser(ownNode, Service.FRONT, user);
    }

    @Override
    public Connection connect(Endpoint to, Receiver receiver) {
        Guard guard = new Guard(to.address(), receiver);
        Connection connection = loop.connect(
                usersFront != null && to.service() == Service.FRONT
                        ? usersFront
                        : new Endpoint(to.address(), to.service(), to.lane(), binding.history()),
                guard);
        guard.connection = connection;
        return connection;
    }

    @Override
    public long nowNs() {
        return loop.nowNs();
    }

    @Override
    public long wallMs() {
        return loop.wallMs();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    @Override
    public ByteBufAllocator allocator() {
        return loop.allocator();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void afterTurn(Runnable task) {
        loop.afterTurn(task);
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        return loop.schedule(delayNs, task);
    }

    /** The application's callbacks run only on the client's own threads. */
    @Override
    public void lend(@Nullable Runnable onLent) {
        loop.lend(callsBack || !openCalls.isEmpty() ? null : onLent);
    }

    @Override
    public boolean borrow(Runnable onLent, BooleanSupplier isDone, long timeoutNs) {
        return loop.borrow(onLent, isDone, timeoutNs);
    }

    @Override
    public boolean visit(Runnable task) {
        return loop.visit(task);
    }

    @Override
    public boolean isLent() {
        return loop.isLent();
    }

    @Override
    public void recall() {
        loop.recall();
    }

    private final class Guard implements Receiver {
        private final String address;
        private final Receiver receiver;
        private @Nullable Connection connection;
        private @Nullable PrimaryNote primary;

        Guard(String address, Receiver receiver) {
            this.address = address;
            this.receiver = receiver;
        }

        @Override
        public void onReadOnly(PrimaryNote note) {
            primary = note;
        }

        @Override
        public void onWelcome(History met) {
            // An old primary has another history than the cluster that was promoted, so it must not settle the
            // client's.
            if (binding.history().equals(History.FIRST_MET) && leaveForPrimary()) {
                return;
            }
            if (binding.meet(met) && !binding.ended().isDone()) {
                if (primary == null && met.isKnown() && binding.history().isKnown()) {
                    binding.keepToPrimary();
                }
                if (!leaveForPrimary()) {
                    receiver.onWelcome(met);
                }
                return;
            }
            String message =
                    address + " has the history " + met + ", and this client has the history " + binding.history();
            Objects.requireNonNull(connection).close();
            onStranger.accept(message);
            onClose(new Failure(Failure.Code.UNAVAILABLE, message));
        }

        /** Returns whether it has closed the connection, because the client takes no answer from this cluster. */
        private boolean leaveForPrimary() {
            if (primary == null || !leaves.test(primary)) {
                return false;
            }
            Objects.requireNonNull(connection).close();
            onClose(Pairing.refusal(primary.addresses()));
            return true;
        }

        @Override
        public void onFrame(FrameType type, ByteBuf body) {
            binding.silences().onHeard(address, loop.nowNs());
            receiver.onFrame(type, body);
        }

        @Override
        public boolean mayBegin(FrameType type, int bodyBytes) {
            return receiver.mayBegin(type, bodyBytes);
        }

        @Override
        public void onArriving() {
            receiver.onArriving();
        }

        @Override
        public void onWritable() {
            receiver.onWritable();
        }

        @Override
        public void onClose(Failure cause) {
            // Once a node has proven itself, one that cannot is only a node that has failed.
            boolean passes = binding.hasMetANode() && UnprovenServer.caused(cause);
            receiver.onClose(
                    binding.ended().getNow(passes ? new Failure(Failure.Code.UNREACHABLE, cause.message()) : cause));
        }
    }
}
