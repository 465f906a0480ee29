package io.weft.core.epochlog;

import io.weft.core.context.Cluster;
import io.weft.core.epochlog.EpochMessages.AskDirectory;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Patience;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's epochs coming. The leader's node follows the root itself, which so feeds one follower only. Every other
 * node follows its parent in the {@link Tree}, and when that is silent, the next node up. While nobody on a node or below it
 * needs epochs, it follows no one, so what the tree carries grows with the readers and not with the cluster.
 *
 * <p>While the log is busy, the leader's node feeds only those on which a reader or a new shard waits. Other voters follow their
 * own root, which has the epochs already but hears of commits a tick later, and the rest of the tree's top follows them. Once the tree
 * has a second level, most branches have a reader, and it always does: one more hop costs less than a full link at the leader.
 *
 * <p>A node that wakes skips the epochs that the epoch log has, unless it is likely to need them. Many may wake at once, and
 * each would otherwise take all that its parent has cached.
 */
final class Upstream {
    /** A name that leads to the wrong node can make followers a ring, in which a heartbeat would go round for ever. */
    private static final long LEAST_HEARTBEAT_GAP_NS = Times.FAST_TICK_NS / 10;

    private static final int SILENT_CHECKS = 4;
    private static final int CHECKS_BEFORE_RETURN = 200;
    private static final int EAGER_CHECKS = 40;
    private static final int AWAKE_CHECKS = 100;

    /** The log is busy if it grows by an epoch for each check, counted over so many. */
    private static final int BUSY_CHECKS = 20;

    /** How soon epochs are needed on this node or below it. */
    enum Demand {
        NONE,
        SOON,
        AT_ONCE
    }

    private final Patience patience = new Patience(SILENT_CHECKS, 128);
    private final Cluster cluster;
    private final EpochWindow window;
    private final Supplier<Demand> demand;
    private final BooleanSupplier needsHistory;
    private final Routes routes;
    private final Routes bridgeRoutes;
    private List<Endpoint> sources = List.of();
    private @Nullable Session session;
    private @Nullable Session bridge;
    private int silentChecks;
    private int source;
    private int checks;
    private int eagerChecksLeft;
    private int awakeChecksLeft;
    private boolean askingWhereToBegin;
    private long firstWantedEpoch;
    private int busyChecks;
    private long countedEpoch;
    private boolean busy;
    private long heartbeatNs;

    Upstream(
            Cluster cluster,
            EpochWindow window,
            Supplier<Demand> demand,
            BooleanSupplier needsHistory,
            Consumer<NewEpochs> onEpochs) {
        this.cluster = cluster;
        this.window = window;
        this.demand = demand;
        this.needsHistory = needsHistory;
        this.heartbeatNs = cluster.loop().nowNs() - LEAST_HEARTBEAT_GAP_NS;
        this.routes = new Routes().onNotice(NewEpochs.class, (from, epochs) -> {
            patience.onHeard();
            silentChecks = 0;
            closeBridge();
            if (!epochs.epochs().isEmpty() || isHeartbeatDue()) {
                onEpochs.accept(epochs);
            }
        });
        this.bridgeRoutes = new Routes().onNotice(NewEpochs.class, (from, epochs) -> {
            silentChecks = 1;
            onEpochs.accept(epochs);
        });
    }

    void start() {
        cluster.onChange(this::onClusterChange);
        cluster.loop().every(Times.FAST_TICK_NS, this::check);
        check();
    }

    /** Asks for each epoch at once, from now until nobody has waited for a while. */
    void hurry() {
        boolean wasEager = eagerChecksLeft > 0;
        eagerChecksLeft = EAGER_CHECKS;
        if (!wasEager) {
            findSources();
            ask();
        }
        stayAwake();
    }

    private boolean isHeartbeatDue() {
        long nowNs = cluster.loop().nowNs();
        boolean due = nowNs - heartbeatNs >= LEAST_HEARTBEAT_GAP_NS;
        heartbeatNs = due ? nowNs : heartbeatNs;
        return due;
    }

    private void onClusterChange() {
        if (busy && cluster.view().shards().stream().anyMatch(this::waitsHere)) {
            hurry();
        }
        findSources();
    }

    private boolean waitsHere(ShardInfo shard) {
        return shard.node() == cluster.self().id() && shard.firstEpoch() >= window.endEpoch();
    }

    private void stayAwake() {
        boolean wasAsleep = awakeChecksLeft == 0;
        awakeChecksLeft = AWAKE_CHECKS;
        if (wasAsleep && needsHistory.getAsBoolean()) {
            beginAt(0);
        } else if (wasAsleep && !askingWhereToBegin) {
            askingWhereToBegin = true;
            // The last archived epoch is wanted too, since on an idle log no other would tell where it ends.
            cluster.askRoot(new AskDirectory(), directory -> beginAt(directory.endEpoch() - 1), failure -> beginAt(0));
        }
    }

    private void beginAt(long epoch) {
        askingWhereToBegin = false;
        if (session == null) {
            firstWantedEpoch = epoch;
            findSources();
        }
    }

    private void fallAsleep() {
        if (session != null) {
            session.close();
            session = null;
        }
        closeBridge();
        sources = List.of();
        window.clear();
    }

    private void findSources() {
        if (awakeChecksLeft == 0 || askingWhereToBegin) {
            return;
        }
        Endpoint leader = cluster.rootLeader();
        List<Endpoint> found = new ArrayList<>();
        boolean anyWillDo = false;
        if (leader != null && leader.address().equals(cluster.self().address())) {
            found.add(leader);
        } else {
            List<Member> ancestors =
                    Tree.ancestors(cluster.view(), cluster.self().id());
            List<String> voters = busy ? cluster.rootFollowers() : List.of();
            boolean canWait = eagerChecksLeft == 0;
            if (voters.contains(cluster.self().address())) {
                if (canWait) {
                    found.add(new Endpoint(cluster.self().address(), Service.ROOT));
                }
            } else if (ancestors.isEmpty()
                    && !voters.isEmpty()
                    && (canWait || cluster.view().members().size() > Tree.FANOUT)) {
                anyWillDo = true;
                for (int i = 0; i < voters.size(); i++) {
                    found.add(new Endpoint(voters.get((cluster.self().id() + i) % voters.size()), Service.EPOCHS));
                }
            }
            for (Member ancestor : ancestors) {
                found.add(new Endpoint(ancestor.address(), Service.EPOCHS));
            }
            if (leader != null) {
                found.add(new Endpoint(leader.address(), Service.EPOCHS));
            }
        }
        if (found.isEmpty()) {
            return;
        }
        boolean hasNewFirst = !sources.isEmpty() && !found.get(0).equals(sources.get(0));
        // After an election, the first may be the leader that has just failed.
        int kept = sources.isEmpty() || (hasNewFirst && !anyWillDo) ? -1 : found.indexOf(sources.get(source));
        checks = hasNewFirst ? CHECKS_BEFORE_RETURN - BUSY_CHECKS : checks;
        sources = found;
        if (kept < 0) {
            follow(0);
        } else {
            source = kept;
        }
    }

    private void check() {
        checks++;
        if (++busyChecks == BUSY_CHECKS) {
            busyChecks = 0;
            busy = window.endEpoch() - countedEpoch >= BUSY_CHECKS;
            countedEpoch = window.endEpoch();
            findSources();
        }
        Demand now = demand.get();
        if (now == Demand.AT_ONCE) {
            hurry();
        } else if (eagerChecksLeft > 0 && --eagerChecksLeft == 0) {
            ask();
        }
        if (now != Demand.NONE) {
            stayAwake();
        } else if (awakeChecksLeft > 0 && --awakeChecksLeft == 0) {
            fallAsleep();
        }
        if (session != null && ++silentChecks % SILENT_CHECKS == 0) {
            openBridge();
        }
        if (session != null && (!session.isOpen() || patience.runsOut(sources.size()))) {
            if (session.isOpen()) {
                patience.onLeft();
            }
            if (now == Demand.NONE) {
                // Nobody here needs epochs, so it does not climb towards the leader for them.
                awakeChecksLeft = 0;
                fallAsleep();
            } else {
                follow((source + 1) % sources.size());
            }
        } else if (session != null && source > 0 && checks > CHECKS_BEFORE_RETURN) {
            follow(0);
        }
    }

    /** A standby that is cut off from the leader alone would go cold, just when it is likely to be needed. */
    private void openBridge() {
        closeBridge();
        List<String> voters = new ArrayList<>(cluster.rootFollowers());
        voters.remove(cluster.self().address());
        boolean ownsOrStandsBy = cluster.view().shards().stream()
                .anyMatch(shard -> shard.node() == cluster.self().id()
                        || shard.standby() == cluster.self().id());
        if (ownsOrStandsBy && !voters.isEmpty()) {
            String voter = voters.get(silentChecks / SILENT_CHECKS % voters.size());
            bridge = Session.connect(cluster.loop(), new Endpoint(voter, Service.ROOT), bridgeRoutes);
            EpochMessages.follow(bridge, cluster.view(), nextEpoch(), false);
        }
    }

    private void closeBridge() {
        if (bridge != null) {
            bridge.close();
            bridge = null;
        }
    }

    private long nextEpoch() {
        return Math.max(firstWantedEpoch, window.endEpoch());
    }

    private void follow(int newSource) {
        if (session != null) {
            session.close();
        }
        source = newSource;
        checks = 0;
        patience.onConnected();
        session = Session.connect(cluster.loop(), sources.get(source), routes);
        ask();
    }

    private void ask() {
        if (session != null) {
            EpochMessages.follow(session, cluster.view(), nextEpoch(), eagerChecksLeft > 0);
        }
    }
}
