package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.FollowEpochs;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
    private final Map<Session, Follower> followers = new LinkedHashMap<>();

    /** The end of the epochs that are owed to every follower, eager or not. */
    private long dueEnd;

    EpochFeed(EpochWindow window, Routes routes) {
        this.window = window;
        routes.onNotice(FollowEpochs.class, (session, follow) -> {
                    Follower follower = followers.computeIfAbsent(session, Follower::new);
                    follower.nextEpoch = Math.max(follower.nextEpoch, follow.firstEpoch());
                    follower.eager = follow.eager();
                    follower.push(window.endEpoch());
                })
                .onWritable(session -> push())
                .onClose((session, cause) -> followers.remove(session));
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
