package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.ClusterSettings;
import io.weft.core.context.ConfirmShard;
import io.weft.core.context.FewestDescriptors;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.SlowNodes;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.front.AskPin;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who owns which buckets. It keeps true that every change of owner, incarnation or range takes a new generation.
 *
 * <p>A failover happens in the same entry that ends the owner's incarnation, so it costs no second commit. Everything
 * that can wait is left to the leader's {@link ShardPlanner}.
 */
final class Shards implements RootPart {
    /** A shard as it is to be, on one incarnation of a node. */
    record Slot(int shard, int firstBucket, int endBucket, int node, long incarnation) {
        static Slot of(ShardInfo shard) {
            return new Slot(shard.id(), shard.firstBucket(), shard.endBucket(), shard.node(), shard.incarnation());
        }
    }

    /** Puts slots in the place of the given generations, unless one of those or of the slots' nodes has gone. */
    @Tag(0x4DFB65F9)
    record Rearrange(List<Long> generations, List<Slot> slots) implements Request<Done> {}

    /** The same, with the new generations on their node's root loop. */
    @Tag(0x7EB54A1B)
    record Gather(Rearrange step) implements Request<Done>, Upgrade.Required {}

    private record Saved(long lastGeneration, int wanted, List<MoveShard> pins) {}

    private final RootState state;
    /** This node's limit, which only the leader's checks may read. */
    private final long ownDescriptors;

    private final Map<Integer, MoveShard> pins = new TreeMap<>();
    private final ShardLoads loads = new ShardLoads();
    private long lastGeneration;
    private int wanted;

    Shards(RootState state, long ownDescriptors) {
        this.ownDescriptors = ownDescriptors;
        this.state = state;
    }

    @Override
    public String name() {
        return "shards";
    }

    @Override
    public void register(Requests requests) {
        requests.command(Rearrange.class, step -> rearrange(step, false));
        requests.command(Gather.class, gather -> rearrange(gather.step, true));
        requests.command(SlowNodes.DeclareSlow.class, this::declareSlow);
        requests.command(Reshard.class, this::reshard);
        requests.command(MoveShard.class, this::pin);
        requests.query(AskPin.class, this::describePin);
        requests.query(ConfirmShard.class, this::confirm);
        requests.command(FewestDescriptors.Report.class, this::onDescriptors);
    }

    private AskPin.Pin describePin(AskPin query) {
        int node = pinOf(query.shard());
        return new AskPin.Pin(node, SlowNodes.in(state.view()).nodes().contains(node));
    }

    private Done onDescriptors(FewestDescriptors.Report report) {
        if (report.own().corrects(FewestDescriptors.in(state.view()))) {
            state.change(ViewChange.FactSet.of(report.own()));
        }
        return new Done();
    }

    /** On the leader: how many shards the nodes can hold. */
    int capacity() {
        return ShardCapacity.of(state.view(), state.faults(), ownDescriptors);
    }

    /** Fewer shards are always allowed. A number that is out of range is left to the command. */
    @Override
    public @Nullable Failure admit(Request<?> command) {
        if (command instanceof Reshard reshard
                && reshard.shards() <= ClusterSettings.MAX_SHARDS
                && reshard.shards() > Math.max(capacity(), state.view().shards().size())) {
            return new Failure(
                    Failure.Code.INVALID,
                    "the nodes have file descriptors for " + capacity()
                            + " shards: raise `ulimit -n` on all of them, or add nodes");
        }
        return null;
    }

    private Done confirm(ConfirmShard asked) {
        if (state.view().shards().stream().noneMatch(shard -> shard.generation() == asked.generation())) {
            throw new Refusal(Failure.Code.FENCED, "the shard has another owner");
        }
        return new Done();
    }

    /** How many shards there should be, or 0 before the first have been made. */
    int wanted() {
        return wanted;
    }

    /** The node on which the operator wants a shard, or 0. */
    int pinOf(int shard) {
        MoveShard pin = pins.get(shard);
        return pin == null ? 0 : pin.node();
    }

    long lastGeneration() {
        return lastGeneration;
    }

    /** From a command: another cluster's shards have had the generations up to this one. */
    void skipGenerations(long last) {
        lastGeneration = Math.max(lastGeneration, last);
    }

    ShardLoads loads() {
        return loads;
    }

    @Override
    public void onSliceGranted(ShardInfo shard, Proposal slice, Propose.Grant grant) {
        loads.count(slice);
    }

    private Done reshard(Reshard command) {
        if (command.shards() < 1 || command.shards() > ClusterSettings.MAX_SHARDS) {
            throw new Refusal(
                    Failure.Code.INVALID, "the number of shards must be from 1 to " + ClusterSettings.MAX_SHARDS);
        }
        wanted = command.shards();
        pins.clear();
        return new Done();
    }

    private Done declareSlow(SlowNodes.DeclareSlow command) {
        state.change(ViewChange.FactSet.of(command.slow()));
        chooseStandbys(null);
        return new Done();
    }

    private Done pin(MoveShard command) {
        Member member = state.view().members().get(command.node());
        if (state.view().shard(command.shard()) == null) {
            throw new Refusal(Failure.Code.NOT_FOUND, "there is no shard " + command.shard() + ": see `weft status`");
        }
        if (member == null || !member.takes(Role.SEQUENCER)) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "node " + command.node()
                            + " cannot take a shard: it must be a sequencer that is up and not draining");
        }
        pins.put(command.shard(), command);
        return new Done();
    }

    private Done rearrange(Rearrange command, boolean gather) {
        ClusterView view = state.view();
        List<ShardInfo> replaced = view.shards().stream()
                .filter(shard -> command.generations.contains(shard.generation()))
                .toList();
        List<ShardInfo> kept = new ArrayList<>(view.shards());
        kept.removeAll(replaced);
        boolean stillFits = replaced.size() == command.generations.size()
                && (!replaced.isEmpty() || kept.isEmpty())
                && command.slots.stream()
                        .allMatch(slot -> view.isUp(slot.node, slot.incarnation)
                                && kept.stream().noneMatch(shard -> shard.id() == slot.shard));
        if (!stillFits) {
            throw new Refusal(Failure.Code.FENCED, "the shards have changed since this was planned");
        }
        wanted = wanted == 0 ? command.slots.size() : wanted;
        List<ShardInfo> made = command.slots.stream().map(this::begin).toList();
        List<Integer> removed = replaced.stream()
                .map(ShardInfo::id)
                .filter(id -> made.stream().noneMatch(shard -> shard.id() == id))
                .toList();
        removed.forEach(pins::remove);
        if (gather) {
            Stream<ShardInfo> listed = view.shards().stream().filter(GatheredShards.in(view)::includes);
            state.change(ViewChange.FactSet.of(new GatheredShards(Stream.concat(listed, made.stream())
                    .map(ShardInfo::generation)
                    .toList())));
        }
        state.change(new ViewChange.ShardsSet(made, removed));
        chooseStandbys(null);
        return new Done();
    }

    /** From a command: gives every shard a new generation where it is. */
    void renewAll() {
        state.change(new ViewChange.ShardsSet(
                state.view().shards().stream().map(Slot::of).map(this::begin).toList(), List.of()));
        chooseStandbys(null);
    }

    /** From a command: leaves no shard, as in a new cluster. */
    void removeAll() {
        pins.clear();
        state.change(new ViewChange.ShardsSet(
                List.of(), state.view().shards().stream().map(ShardInfo::id).toList()));
    }

    private ShardInfo begin(Slot slot) {
        return new ShardInfo(
                slot.shard,
                slot.firstBucket,
                slot.endBucket,
                ++lastGeneration,
                state.nextEpoch(),
                slot.node,
                slot.incarnation,
                0);
    }

    @Override
    public void onMembersLost(List<Member> lost) {
        lost.forEach(member -> pins.values().removeIf(pin -> pin.node() == member.id()));
        adoptOrphans();
        chooseStandbys(null);
    }

    @Override
    public void onMemberJoined(Member joined) {
        adoptOrphans();
        chooseStandbys(joined);
    }

    @Override
    public void onDrainingChanged(Member member) {
        if (member.draining() && state.view().hasFormat(5)) {
            pins.values().removeIf(pin -> pin.node() == member.id());
        }
        chooseStandbys(member);
    }

    /** A shard stays with its dead owner only while no sequencer at all is up. */
    private void adoptOrphans() {
        for (ShardInfo shard : state.view().shards()) {
            Member heir = state.view().isUp(shard.node(), shard.incarnation()) ? null : heirOf(shard);
            if (heir != null) {
                Slot slot = new Slot(shard.id(), shard.firstBucket(), shard.endBucket(), heir.id(), heir.incarnation());
                state.change(new ViewChange.ShardsSet(List.of(begin(slot)), List.of()));
            }
        }
    }

    private @Nullable Member heirOf(ShardInfo shard) {
        Member standby = state.view().members().get(shard.standby());
        if (standby != null && standby.up() && standby.has(Role.SEQUENCER)) {
            return standby;
        }
        Member leastLoaded = placement().takeOwner(0);
        return leastLoaded != null
                ? leastLoaded
                : state.view().members().values().stream()
                        .filter(member -> member.up() && member.has(Role.SEQUENCER))
                        .findFirst()
                        .orElse(null);
    }

    /** Replaces the standbys that are missing, and those that are closer to their owner than a newcomer is. */
    private void chooseStandbys(@Nullable Member newcomer) {
        ShardPlacement placement = null;
        List<ShardInfo> changed = new ArrayList<>();
        for (ShardInfo shard : state.view().shards()) {
            Member owner = state.view().members().get(shard.node());
            if (owner == null || keepsStandby(shard, owner, newcomer)) {
                continue;
            }
            placement = placement == null ? placement() : placement;
            int standby = placement.takeStandby(owner);
            if (standby != shard.standby()) {
                changed.add(new ShardInfo(
                        shard.id(),
                        shard.firstBucket(),
                        shard.endBucket(),
                        shard.generation(),
                        shard.firstEpoch(),
                        shard.node(),
                        shard.incarnation(),
                        standby));
            }
        }
        if (!changed.isEmpty()) {
            state.change(new ViewChange.ShardsSet(changed, List.of()));
        }
    }

    private boolean keepsStandby(ShardInfo shard, Member owner, @Nullable Member newcomer) {
        Member standby = state.view().members().get(shard.standby());
        return standby != null
                && standby.takes(Role.SEQUENCER)
                && !SlowNodes.in(state.view()).includes(standby)
                && (newcomer == null
                        || !newcomer.takes(Role.SEQUENCER)
                        || ShardPlacement.closeness(owner, standby) <= ShardPlacement.closeness(owner, newcomer));
    }

    private ShardPlacement placement() {
        return new ShardPlacement(
                SlowNodes.shardTakers(state.view()),
                state.view().shards(),
                state.view().leader());
    }

    /** Each shard gets a new generation with the history. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, Saved.class, new Saved(lastGeneration, wanted, List.copyOf(pins.values())));
    }

    @Override
    public void load(ByteBuf in) {
        Saved saved = Wire.read(in, Saved.class);
        lastGeneration = saved.lastGeneration;
        wanted = saved.wanted;
        pins.clear();
        saved.pins.forEach(pin -> pins.put(pin.shard(), pin));
    }
}
