package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.root.Shards.Rearrange;
import io.weft.core.root.Shards.Slot;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work on shards: it carries out a {@link ShardPlan} one step at a time. Each new owner first replays its
 * buckets while the old one still runs, so publishers stall only for the commit and the resends. It keeps nothing that a
 * new leader would need.
 */
final class ShardPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(ShardPlanner.class);
    private static final long ARRIVING_NS = 300_000_000L;

    /** How long a node must have been up to be balanced onto, and how long the first shards wait for nodes. */
    private static final long STEADY_NS = 2_000_000_000L;

    /** The epoch that new owners must reach moves on this often, so that warm means close behind the tail. */
    private static final long MARK_NS = 300_000_000L;

    /** After this a required step goes ahead cold. Any other is dropped, since it would stop shards that work for long. */
    private static final long WARMING_NS = 10_000_000_000L;

    private final Leadership leadership;
    private final Loop loop;
    private final RootState state;
    private final Shards shards;
    private final Consensus consensus;
    private final int firstShards;
    private final GatherPolicy policy;
    private final long leadingSinceNs;
    private final Remedies remedies;
    private Map<Long, Long> upSinceNs = Map.of();
    private SortedMap<Integer, Member> members = ClusterView.EMPTY.members();
    private boolean busy;

    private enum Purpose {
        REQUIRED,
        SPREAD,
        GATHER
    }

    ShardPlanner(
            LeaderTerm leadership,
            RootState state,
            Shards shards,
            Consensus consensus,
            int firstShards,
            GatherPolicy policy) {
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.state = state;
        this.shards = shards;
        this.consensus = consensus;
        this.firstShards = firstShards;
        this.policy = policy;
        this.leadingSinceNs = loop.nowNs();
        this.remedies = leadership.remedies();
    }

    void start() {
        shards.loads().forget();
        leadership.every(ShardLoads.PERIOD_NS, shards.loads()::endPeriod);
        leadership.every(
                Times.HOUSEKEEPING_NS, () -> policy.endPeriod(shards.loads().totalBytes()));
        leadership.every(Times.TICK_NS, this::plan);
        leadership.onViewChange(() -> {
            if (state.view().members() != members) {
                plan();
            }
        });
    }

    private void plan() {
        ClusterView view = state.view();
        noteArrivals(view);
        if (busy || !leadership.isActive() || (view.shards().isEmpty() && awaitsMoreNodes(view))) {
            return;
        }
        int wanted = shards.wanted() == 0 ? Math.min(firstShards, shards.capacity()) : shards.wanted();
        ShardPlan plan = new ShardPlan(view, wanted, shards::pinOf, shards.loads()::of);
        Member host = policy.host(view, consensus.leader(), wanted);
        boolean first = view.shards().isEmpty();
        Rearrange required = first && host != null ? null : plan.required();
        if (required != null) {
            begin(required, Purpose.REQUIRED);
        } else if (host == null) {
            begin(first ? null : plan.spread(this::isSteady), Purpose.SPREAD);
        } else if (first || isSteady(host)) {
            begin(plan.gather(host), Purpose.GATHER);
        }
    }

    private void begin(@Nullable Rearrange step, Purpose purpose) {
        if (step != null) {
            busy = true;
            new Warming(step, purpose).start();
        }
    }

    private void noteArrivals(ClusterView view) {
        if (view.members() != members) {
            members = view.members();
            Map<Long, Long> before = upSinceNs;
            upSinceNs = new HashMap<>();
            for (Member member : members.values()) {
                upSinceNs.put(member.incarnation(), before.getOrDefault(member.incarnation(), loop.nowNs()));
            }
        }
    }

    private boolean isSteady(Member member) {
        return remedies.isCalm()
                && loop.nowNs() - upSinceNs.getOrDefault(member.incarnation(), loop.nowNs()) >= STEADY_NS;
    }

    /** Shards that were crowded onto the first nodes to join would have to move again, one at a time. */
    private boolean awaitsMoreNodes(ClusterView view) {
        boolean voterMissing =
                consensus.voters().stream().anyMatch(voter -> !view.members().containsKey(voter.node()));
        boolean crowded = firstShards > 2 * view.members().size();
        boolean stillArriving = upSinceNs.values().stream().anyMatch(sinceNs -> loop.nowNs() - sinceNs < ARRIVING_NS);
        return loop.nowNs() - leadingSinceNs < STEADY_NS && (voterMissing || (crowded && stillArriving));
    }

    /** One step, from its plan to its commit. */
    private final class Warming {
        private final Rearrange step;
        private final boolean gather;
        private final boolean required;
        private final long deadlineNs = loop.nowNs() + WARMING_NS;
        private final Sessions sessions = new Sessions(loop, new Routes());
        private long sinceEpoch = state.nextEpoch() - 1;
        private long markedNs = loop.nowNs();
        private int unanswered;
        private boolean allWarm;

        Warming(Rearrange step, Purpose purpose) {
            this.step = step;
            this.gather = purpose == Purpose.GATHER;
            this.required = purpose == Purpose.REQUIRED;
        }

        void start() {
            if (step.generations().isEmpty()) {
                commit();
            } else {
                ask();
            }
        }

        /** Every round asks all new owners, since being asked is what keeps them following. */
        private void ask() {
            ClusterView view = state.view();
            if (!leadership.isActive() || !isStillPossible(view)) {
                drop();
                return;
            }
            allWarm = true;
            unanswered = step.slots().size();
            if (loop.nowNs() - markedNs > MARK_NS) {
                sinceEpoch = state.nextEpoch() - 1;
                markedNs = loop.nowNs();
            }
            for (Slot slot : step.slots()) {
                Member owner = Objects.requireNonNull(view.members().get(slot.node()));
                new AskWarm(slot.shard(), slot.firstBucket(), slot.endBucket(), sinceEpoch)
                        .send(sessions, owner, gather, this::onAnswer);
            }
        }

        private boolean isStillPossible(ClusterView view) {
            return step.slots().stream().allMatch(slot -> view.isUp(slot.node(), slot.incarnation()))
                    && Remedies.generations(view).containsAll(step.generations());
        }

        private void onAnswer(boolean warm) {
            allWarm &= warm;
            if (--unanswered > 0) {
                return;
            }
            boolean isLate = loop.nowNs() - deadlineNs > 0;
            if (allWarm || (isLate && required)) {
                commit();
            } else if (isLate) {
                remedies.onInVain(deadlineNs - WARMING_NS);
                drop();
            } else {
                loop.schedule(Times.FAST_POLL_NS, this::ask);
            }
        }

        private void drop() {
            sessions.close();
            busy = false;
        }

        private void commit() {
            sessions.close();
            shards.loads().forget();
            leadership.submit(
                    gather ? new Shards.Gather(step) : step,
                    done -> {
                        LOG.info("{} shards: {}", gather ? "Gathered" : "Placed", step.slots());
                        if (step.generations().isEmpty() && step.slots().size() < firstShards) {
                            LOG.warn(
                                    "The nodes have file descriptors for only {} of {} shards. Raise `ulimit -n` or add"
                                            + " nodes, and use `weft admin reshard`",
                                    step.slots().size(),
                                    firstShards);
                        }
                        remedies.onPlanned();
                        busy = false;
                        plan();
                    },
                    failure -> busy = false);
        }
    }
}
