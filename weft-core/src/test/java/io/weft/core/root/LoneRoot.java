package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Propose;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.MemberMessages.Join;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Routes;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.function.Function;

/** A root machine with members and shards, to which a test applies entries directly. */
final class LoneRoot implements Requests {
    final long[] loads = new long[Buckets.COUNT];
    final RootMachine machine = new RootMachine();
    final Members members = new Members(machine);
    final Shards shards = new Shards(machine, Long.MAX_VALUE);
    private List<Object> outcomes = List.of();

    LoneRoot() {
        machine.observe((entryId, results, changes) -> outcomes = List.copyOf(results));
        for (RootPart part : List.of(members, shards)) {
            machine.add(part);
            part.register(this);
        }
    }

    /** A cluster with f = 1 that node 1 leads. Each node has a machine of its own. */
    static LoneRoot formed(int nodes, int shards) {
        LoneRoot root = new LoneRoot();
        root.apply(new Members.TakeLead(1, "test", 1));
        for (int node = 1; node <= nodes; node++) {
            root.apply(join(node, "machine" + node, node));
        }
        root.apply(new Reshard(shards));
        root.settle();
        return root;
    }

    static Join join(int node, String machine, long process) {
        Member member = new Member(
                node,
                0,
                machine + ":" + node,
                "",
                machine,
                "",
                List.of(Role.BROKER, Role.SEQUENCER),
                true,
                false,
                false);
        return new Join(member, process, "test", 1);
    }

    Object apply(Request<?> command) {
        machine.apply(Unpooled.wrappedBuffer(
                Entry.encode(1, 0, 0, Unpooled.buffer(), 0, List.of(Entry.Command.of(command)))));
        return outcomes.get(0);
    }

    List<Object> propose(Propose... slices) {
        ByteBuf proposals = Unpooled.buffer();
        List.of(slices).forEach(slice -> slice.write(proposals));
        machine.apply(Unpooled.wrappedBuffer(
                Entry.encode(1, 0, slices.length, proposals, proposals.readableBytes(), List.of())));
        return outcomes;
    }

    Shards.Rearrange nextStep() {
        ShardPlan plan = new ShardPlan(machine.view(), shards.wanted(), shards::pinOf, shard -> loads[shard]);
        return plan.required() != null ? plan.required() : plan.spread(member -> true);
    }

    /** Takes the planned steps until there are none. */
    void settle() {
        for (int steps = 0; nextStep() != null; steps++) {
            if (steps > 1000 || !(apply(nextStep()) instanceof Done)) {
                throw new AssertionError("the plan does not end: " + nextStep());
            }
        }
    }

    ShardInfo shard(int id) {
        return machine.view().shard(id);
    }

    @Override
    public <R, Q extends Request<R>> void command(Class<Q> type, Function<Q, R> apply) {
        machine.addCommand(type, apply);
    }

    /** Nobody asks it any. */
    @Override
    public <R, Q extends Request<R>> void query(Class<Q> type, Function<Q, R> answer) {}

    @Override
    public Routes routes() {
        return new Routes();
    }
}
