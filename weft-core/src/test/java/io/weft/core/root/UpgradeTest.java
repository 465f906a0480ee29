package io.weft.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.membership.MemberMessages.Joined;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UpgradeTest {
    private final Random random = new Random(1);
    private final LoneRoot root = LoneRoot.formed(3, 2);

    private void restartUpgraded(int... nodes) {
        for (int node : nodes) {
            root.apply(LoneRoot.join(node, "machine" + node, Upgrade.newProcess(random)));
        }
        root.apply(new Members.FinishUpgrade());
    }

    private ByteBuf snapshot() {
        ByteBuf snapshot = Unpooled.buffer();
        root.machine.save(snapshot);
        return snapshot;
    }

    @Test
    void anOldMemberKeepsTheOldFormatEvenWhileItIsDown() {
        root.apply(new DeclareDead(3, 3));
        restartUpgraded(1, 2);

        assertThat(root.machine.view().hasFormat(2)).isFalse();
        assertThat(snapshot().readByte()).isEqualTo((byte) 1);
    }

    @Test
    void theLastMemberEndsTheUpgradeForGood() {
        restartUpgraded(1, 2, 3);
        LoneRoot copy = new LoneRoot();
        copy.machine.load(snapshot());

        assertThat(copy.machine.view().hasFormat(2)).isTrue();
        assertThat(((Failure) copy.apply(LoneRoot.join(3, "machine3", 33))).message())
                .contains("upgrade this node");
    }

    @Test
    void formatThreeWaitsForAMemberThatJoinedAfterItWasAsked() {
        restartUpgraded(1, 2, 3);
        Members.RaiseFormat raise = new Members.RaiseFormat(3, root.members.incarnations());
        restartUpgraded(2);
        root.apply(raise);

        assertThat(root.machine.view().format()).isEqualTo(2);
        assertThat(snapshot().readByte()).isEqualTo((byte) 2);
    }

    @Test
    void oneOfFormat4IsRaisedFromThereButNotByAnOldEntry() {
        root.apply(new Members.RaiseAtStart(4));
        List<Integer> steps = new ArrayList<>();
        root.machine.add(new Steps(steps));
        root.apply(LoneRoot.join(1, "machine1", Upgrade.marked(1, 4)));

        root.apply(new Members.RaiseAtStart(5));
        assertThat(steps).isEmpty();

        root.apply(new Members.RaiseUnserved(6));
        root.apply(new Members.RaiseUnserved(6));
        assertThat(steps).containsExactly(5, 6);
        assertThat(root.machine.view().members().values()).noneMatch(Member::up);
    }

    @Test
    void aStoppedClusterTakesEveryStepOnceAndEndsItsMembersIncarnations() {
        List<Integer> steps = new ArrayList<>();
        root.machine.add(new Steps(steps));
        root.apply(new Members.RaiseAtStart(4));
        root.apply(LoneRoot.join(1, "machine1", Upgrade.marked(1, 4)));
        root.apply(new Members.RaiseAtStart(4));

        assertThat(steps).containsExactly(3, 4);
        assertThat(root.machine.view().members().values())
                .filteredOn(Member::up)
                .extracting(Member::id)
                .containsExactly(1);
        assertThat(root.apply(LoneRoot.join(3, "machine3", Upgrade.marked(3, 3))))
                .isEqualTo(Upgrade.OUTDATED);
    }

    private record Steps(List<Integer> heard) implements RootPart {
        @Override
        public void onWentBack(WayBack way) {}

        @Override
        public String name() {
            return "steps";
        }

        @Override
        public void onFormatRaised(int format) {
            heard.add(format);
        }

        @Override
        public void save(ByteBuf out) {}

        @Override
        public void load(ByteBuf in) {}
    }

    @Test
    void formatThreeShutsOutTheReleaseBefore() {
        restartUpgraded(1, 2, 3);
        root.apply(new Members.RaiseFormat(3, root.members.incarnations()));
        LoneRoot copy = new LoneRoot();
        copy.machine.load(snapshot());
        long process = Upgrade.newProcess(random);

        assertThat(snapshot().readByte()).isEqualTo((byte) 3);
        assertThat(copy.apply(LoneRoot.join(3, "machine3", process))).isEqualTo(Upgrade.OUTDATED);
        assertThat(copy.apply(LoneRoot.join(3, "machine3", Upgrade.marked(process, 3))))
                .isInstanceOf(Joined.class);
    }
}
