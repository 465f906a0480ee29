package io.weft.core.membership;

import io.weft.core.context.Cluster;
import io.weft.core.history.GrantedEnds;
import io.weft.core.membership.PeerMessages.Leader;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A loop's copy of what the agent knows. A busy loop skips to the latest, so at most one update waits for it. */
public final class ClusterHandle implements Cluster {
    /** What the agent shares with other loops. Before the node has joined, its incarnation is 0. */
    record Knowledge(Member self, ClusterView view, Leader leader) {}

    private final Loop loop;
    private final Supplier<Knowledge> latest;
    private final Runnable doubt;
    private final Consumer<String> onStalled;
    private final GrantedEnds granted;
    private final RootCaller root;
    private final AtomicBoolean updateQueued = new AtomicBoolean();
    private final List<Runnable> listeners = new ArrayList<>();
    private Knowledge known;
    private @Nullable ClusterHandle shared;

    ClusterHandle(
            Loop loop, Supplier<Knowledge> latest, Runnable doubt, Consumer<String> onStalled, GrantedEnds granted) {
        this.onStalled = onStalled;
        this.granted = granted;
        this.loop = loop;
        this.latest = latest;
        this.doubt = doubt;
        this.known = latest.get();
        this.root = new RootCaller(this, loop);
    }

    /** Called on the agent's loop. */
    void queueUpdate() {
        if (updateQueued.compareAndSet(false, true)) {
            loop.execute(this::update);
        }
    }

    void update() {
        updateQueued.set(false);
        Knowledge before = known;
        known = latest.get();
        if (known.leader() != before.leader()) {
            root.onNewLeader();
        }
        if (known != before) {
            List.copyOf(listeners).forEach(Runnable::run);
        }
    }

    Leader leader() {
        return known.leader();
    }

    /** In a large cluster its requests to the root go through another loop, so that the leader has one connection for all of a node's. */
    void shareConnectionOf(ClusterHandle other) {
        shared = other;
    }

    RootCaller root() {
        return root;
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Member self() {
        return known.self();
    }

    @Override
    public ClusterView view() {
        return known.view();
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public @Nullable Endpoint rootLeader() {
        return known.leader().node() == 0 ? null : new Endpoint(known.leader().address(), Service.ROOT);
    }

    @Override
    public List<String> rootFollowers() {
        return view().members().values().stream()
                .filter(member -> member.up() && member.id() != leader().node())
                .map(Member::address)
                .filter(leader().voters()::contains)
                .toList();
    }

    @Override
    public void onGranted(long leaderTerm, long end) {
        granted.add(leaderTerm, end);
    }

    @Override
    public void doubtRootLeader() {
        doubt.run();
    }

    @Override
    public void onStalled(String address) {
        onStalled.accept(address);
    }

    @Override
    public <R> void askRoot(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        ClusterHandle via = shared;
        if (via == null || !Tree.mayBeLarge(view())) {
            root.ask(request, Times.LONG_CALL_NS, onReply, onFailure);
            return;
        }
        via.loop.execute(() -> via.askRoot(
                request,
                reply -> loop.execute(() -> onReply.accept(reply)),
                failure -> loop.execute(() -> onFailure.accept(failure))));
    }
}
