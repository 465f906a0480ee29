package io.weft.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.Propose.Grant;
import io.weft.core.epoch.SliceBody;
import io.weft.core.membership.MemberMessages.DeclareAllDead;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.membership.MemberMessages.Depart;
import io.weft.core.membership.MemberMessages.Join;
import io.weft.core.membership.MemberMessages.Joined;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.ViewChange;
import io.weft.core.view.WholeView;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RootMachineTest {
    private final LoneRoot root = LoneRoot.formed(3, 2);

    private static Propose slice(ShardInfo shard, long number, int messages) {
        return slice(shard, number, messages, 0);
    }

    private static Propose slice(ShardInfo shard, long number, int messages, long viewVersion) {
        SliceBody body = new SliceBody.Inline(Unpooled.EMPTY_BUFFER);
        return new Propose(
                shard.id(), shard.generation(), number, messages, body, viewVersion, new long[0], new int[0]);
    }

    private static Failure.Code code(Object outcome) {
        return ((Failure) outcome).code();
    }

    @Test
    void slicesOfOneEntryShareAnEpochAndTakePositionsInTurn() {
        List<Object> grants =
                root.propose(slice(root.shard(1), 0, 5), slice(root.shard(0), 0, 0), slice(root.shard(1), 1, 2));

        assertThat(grants).containsExactly(new Grant(1, 0), new Grant(1, 5), new Grant(1, 5));
        assertThat(root.propose(slice(root.shard(0), 1, 1))).containsExactly(new Grant(2, 7));
    }

    @Test
    void aRepeatGetsTheSameGrantAndNoPositions() {
        List<Object> first = new ArrayList<>();
        for (int number = 0; number < 40; number++) {
            first.addAll(root.propose(slice(root.shard(0), number, 3)));
        }

        for (int number = 40 - Propose.MAX_IN_FLIGHT; number < 40; number++) {
            assertThat(root.propose(slice(root.shard(0), number, 3))).containsExactly(first.get(number));
        }
        assertThat(root.propose(slice(root.shard(0), 0, 3)).get(0)).isInstanceOf(Failure.class);
        assertThat(root.machine.end()).isEqualTo(120);
        assertThat(root.machine.nextEpoch()).isEqualTo(41);
    }

    @Test
    void aSliceOutOfTurnIsRefused() {
        assertThat(code(root.propose(slice(root.shard(0), 1, 3)).get(0))).isEqualTo(Failure.Code.UNAVAILABLE);
        assertThat(root.machine.end()).isZero();
    }

    @Test
    void aDeadOwnerIsFencedAndItsStandbyBeginsAfterItsLastSlice() {
        ShardInfo old = root.shard(0);
        Grant last = (Grant) root.propose(slice(old, 0, 3)).get(0);

        root.apply(new DeclareDead(old.node(), old.incarnation()));

        ShardInfo heir = root.shard(0);
        assertThat(heir.node()).isEqualTo(old.standby());
        assertThat(heir.firstEpoch()).isEqualTo(last.epoch() + 1);
        assertThat(heir.standby()).isNotIn(0, old.node(), heir.node());
        assertThat(root.propose(slice(old, 0, 3), slice(old, 1, 3)))
                .extracting(RootMachineTest::code)
                .containsOnly(Failure.Code.FENCED);
        assertThat(root.propose(slice(heir, 0, 1))).containsExactly(new Grant(heir.firstEpoch() + 1, 3));
    }

    @Test
    void aShardDoesNotGoToAStandbyThatDiesInTheSameRound() {
        ShardInfo old = root.shard(0);
        DeclareDead owner = new DeclareDead(old.node(), old.incarnation());
        Member standby = root.machine.view().members().get(old.standby());
        long orphans = root.machine.view().shards().stream()
                .filter(shard -> shard.node() == old.node() || shard.node() == standby.id())
                .count();
        long last = root.machine.view().shards().stream()
                .mapToLong(ShardInfo::generation)
                .max()
                .orElseThrow();

        root.apply(new DeclareAllDead(List.of(owner, new DeclareDead(standby.id(), standby.incarnation()), owner)));

        assertThat(root.machine.view().shards())
                .allMatch(shard -> root.machine.view().isUp(shard.node(), shard.incarnation()))
                .allMatch(shard -> shard.generation() <= last + orphans);
    }

    @Test
    void aRestartEndsTheOwnersGenerationButARepeatedJoinDoesNot() {
        ShardInfo old = root.shard(0);
        Join restart = LoneRoot.join(old.node(), "machine" + old.node(), 77);

        Joined joined = (Joined) root.apply(restart);
        long version = root.machine.view().version();

        assertThat(joined.incarnation()).isEqualTo(4);
        assertThat(root.shard(0).generation()).isGreaterThan(old.generation());
        assertThat(root.apply(restart)).isEqualTo(joined);
        root.apply(new DeclareDead(old.node(), old.incarnation()));
        assertThat(root.machine.view().version()).isEqualTo(version);
    }

    @Test
    void aViewIsConfirmedOnlyWhenEveryShardHasActedOnIt() {
        long version = root.machine.change(new ViewChange.StartSet(0));

        root.propose(slice(root.shard(0), 0, 0, version));
        assertThat(root.machine.viewConfirmedByShards()).isLessThan(version);

        root.apply(new DeclareDead(root.shard(1).node(), root.shard(1).incarnation()));
        assertThat(root.machine.viewConfirmedByShards()).isEqualTo(version);
    }

    @Test
    void nodesThatDoNotBelongAreRefusedWithTheCause() {
        Member fourth = LoneRoot.join(4, "machine4", 4).node();

        assertThat(((Failure) root.apply(new Join(fourth, 4, "test", 2))).message())
                .contains("set faults=1");
        assertThat(((Failure) root.apply(new Join(fourth, 4, "other", 1))).message())
                .contains("cluster.id");
        assertThat(((Failure) root.apply(LoneRoot.join(2, "elsewhere", 9))).message())
                .contains("already running at machine2:2");

        root.apply(new DeclareDead(2, 2));
        assertThat(root.apply(LoneRoot.join(2, "elsewhere", 9))).isInstanceOf(Joined.class);
    }

    @Test
    void aRemovedNodeDoesNotComeBackByItself() {
        assertThat(code(root.apply(new Members.Forget(3)))).isEqualTo(Failure.Code.INVALID);
        Member third = root.machine.view().members().get(3);
        root.apply(new DeclareDead(3, third.incarnation()));

        assertThat(root.apply(new Members.Forget(3))).isInstanceOf(Done.class);
        assertThat(((Failure) root.apply(new Join(third, 3, "test", 1))).message())
                .contains("has been removed");
    }

    @Test
    void aDrainOutlastsARestartAndADepartureDoesNot() {
        root.apply(new Drain(2, true));
        assertThat(((Failure) root.apply(new Drain(3, true))).message()).contains("too few brokers");
        root.apply(new Depart(3, 3));

        root.apply(LoneRoot.join(2, "machine2", 22));
        root.apply(LoneRoot.join(3, "machine3", 33));

        assertThat(root.machine.view().members().values())
                .extracting(Member::draining)
                .containsExactly(false, true, false);
    }

    @Test
    void aSnapshotCarriesOnExactlyAsTheOriginal() {
        root.propose(slice(root.shard(0), 0, 3));
        root.apply(new MoveShard(1, 1));
        ByteBuf snapshot = Unpooled.buffer();
        root.machine.save(snapshot);
        LoneRoot copy = new LoneRoot();
        copy.machine.load(snapshot);

        List<List<Object>> runs = new ArrayList<>();
        for (LoneRoot each : List.of(root, copy)) {
            List<Object> run = new ArrayList<>(each.propose(slice(each.shard(0), 0, 3), slice(each.shard(0), 1, 1)));
            run.add(each.apply(LoneRoot.join(3, "machine3", 3)));
            run.add(each.apply(LoneRoot.join(2, "machine2", 22)));
            each.settle();
            run.add(WholeView.of(each.machine.view()));
            runs.add(run);
        }

        assertThat(runs.get(1)).isEqualTo(runs.get(0));
        assertThat(copy.shard(1).node()).isEqualTo(1);
    }
}
