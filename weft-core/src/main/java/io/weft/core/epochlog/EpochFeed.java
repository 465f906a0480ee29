package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.FollowEpochs;
import io.weft.core.epochlog.EpochMessages.FollowRewound;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.core.history.Rewinds;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Pushes a window's epochs to the nodes that follow it. Nothing queues for a slow follower: it skips to the oldest epoch
 * at hand, and finds the rest in the epoch log.
 *
 * <p>Waking a node for an epoch costs more than the epoch does, so only followers with readers get each at once. The rest
 * get them with the next heartbeat, or sooner when a shard changes hands.
 */
final class EpochFeed {
    private static final int FRAME_BYTES = 256 << 10;
    private static final int MOST_FRAMES_AT_ONCE = 64;

    private final EpochWindow window;
    private final Supplier<ClusterView> view;
    private final Map<Session, Follower> followers = new LinkedHashMap<>();

    /** The end of the epochs that are owed to every follower, eager or not. */
    private long dueEnd;

    /** {@code view} is the one that the window goes with. */
    EpochFeed(EpochWindow window, Routes routes, Supplier<ClusterView> view) {
        this.window = window;
        this.view = view;
        routes.onNotice(FollowEpochs.class, (session, follow) -> onFollow(session, 0, follow))
                .onNotice(FollowRewound.class, (session, ask) -> onFollow(session, ask.rewinds(), ask.follow()))
                .onWritable(session -> push())
                .onClose((session, cause) -> followers.remove(session));
    }

    private void onFollow(Session session, int rewinds, FollowEpochs follow) {
        if (rewinds != Rewinds.in(view.get())) {
            session.close();
            return;
        }
        Follower follower = followers.computeIfAbsent(session, Follower::new);
        follower.nextEpoch = Math.max(follower.nextEpoch, follow.firstEpoch());
        follower.eager = follow.eager();
        follower.rewinds = rewinds;
        follower.push(window.endEpoch());
    }

    /** Call it when the view may have got more {@link Rewinds}, before the window has an epoch of that. */
    void dropOutdated() {
        int rewinds = Rewinds.in(view.get());
        for (Follower follower : List.copyOf(followers.values())) {
            if (follower.rewinds != rewinds) {
                followers.remove(follower.session);
                follower.session.close();
            }
        }
    }

    boolean hasFollower() {
        return !followers.isEmpty();
    }

    boolean hasEagerFollower() {
        return followers.values().stream().anyMatch(follower -> follower.eager);
    }

    /** Adds an epoch to the window. One without slices begins a generation, whose shard waits for it. */
    void add(Epoch epoch) {
        window.add(epoch);
        if (epoch.slices() == 0) {
            dueEnd = window.endEpoch();
        }
    }

    void push() {
        for (Follower follower : followers.values()) {
            follower.push(follower.owedEnd());
        }
    }

    void heartbeat() {
        dueEnd = window.endEpoch();
        push();
        for (Session session : followers.keySet()) {
            if (session.connection().isWritable()) {
                session.tell(new NewEpochs(List.of()));
            }
        }
    }

    private final class Follower {
        private final Session session;
        private long nextEpoch;
        private boolean eager;
        private int rewinds;
        /** A new follower may lack the whole window, and hears nothing until the turn that encodes it has ended. */
        private int framesAtOnce = 1;

        Follower(Session session) {
            this.session = session;
        }

        long owedEnd() {
            return eager ? window.endEpoch() : Math.min(dueEnd, window.endEpoch());
        }

        void push(long leastEnd) {
            int frames = framesAtOnce;
            framesAtOnce = Math.min(MOST_FRAMES_AT_ONCE, framesAtOnce + 1);
            for (; frames > 0 && nextEpoch < leastEnd && session.connection().isWritable(); frames--) {
                List<Epoch> epochs = window.from(nextEpoch, FRAME_BYTES);
                session.tell(new NewEpochs(epochs));
                nextEpoch = epochs.get(epochs.size() - 1).number() + 1;
            }
        }
    }
}
