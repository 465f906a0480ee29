package io.weft.testing.requests;

import static io.weft.testing.requests.Operator.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.core.group.Coordinator.CommitLimited;
import io.weft.core.group.Coordinator.KeepLimited;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.group.GroupMessages.Attempt;
import io.weft.protocol.group.GroupMessages.CommitOffsets;
import io.weft.protocol.group.GroupMessages.CommitSlots;
import io.weft.protocol.group.GroupMessages.DeleteGroup;
import io.weft.protocol.group.GroupMessages.KeepMember;
import io.weft.protocol.group.GroupMessages.ResetGroup;
import io.weft.protocol.group.PresenceMessages.KeepPresent;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Wire;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A change is made, its answer is lost, and before it is sent again something happens for which it would be refused. */
class LostAnswersTest {
    private final Operator operator = new Operator();
    private final Weft other = operator.cluster.client("other");

    /** The answer is lost on its way from the shard to a node, or from that node to the client. */
    @ParameterizedTest
    @EnumSource(names = {"GATHERED_SHARDS", "FRONT"})
    void aResetThatWasMadeIsNotCalledRefused(Service lostOn) {
        operator.await(operator.groups.resetAsync(GROUP, 60));

        CompletableFuture<Void> reset =
                losingItsAnswer(lostOn, () -> operator.groups.resetAsync(GROUP, 100), () -> position() == 100);
        operator.await(other.reader().group(GROUP).openAsync());

        assertLeftOpen(reset, "has members");
    }

    @ParameterizedTest
    @EnumSource(names = {"GATHERED_SHARDS", "FRONT"})
    void norIsADeletion(Service lostOn) {
        operator.await(operator.groups.resetAsync(GROUP, 60));

        CompletableFuture<Void> deletion = losingItsAnswer(
                lostOn,
                () -> operator.groups.deleteAsync(GROUP),
                () -> operator.await(other.groups().listAsync()).isEmpty());
        operator.await(other.reader().group(GROUP).fromEnd().openAsync());

        assertLeftOpen(deletion, "has members");
    }

    @ParameterizedTest
    @EnumSource(names = {"GATHERED_SHARDS", "FRONT"})
    void norIsACommitOfOffsets(Service lostOn) {
        operator.await(operator.groups.resetAsync(GROUP, 60));

        CompletableFuture<Void> commit = losingItsAnswer(
                lostOn,
                () -> operator.groups.commitOffsetsAsync(GROUP, 1, Map.of("mine", new Offset(1, ""))),
                () -> operator.await(other.groups().describeAsync(GROUP)).fence() == 1);
        operator.await(other.groups().commitOffsetsAsync(GROUP, 2, Map.of("theirs", new Offset(2, ""))));

        assertLeftOpen(commit, "later fence");
    }

    @ParameterizedTest
    @EnumSource(names = {"GATHERED_SHARDS", "FRONT"})
    void norIsAMembersCommit(Service lostOn) {
        Reader member = operator.member(terms -> terms.sessionTimeout(Duration.ofSeconds(1)));
        member.seek(70);
        operator.run(1);
        AnswerThief thief = new AnswerThief(lostOn, 1);
        boolean[] muted = {true};
        // Its heartbeats and the repeats of its commit stay away until the group has dropped it.
        operator.cluster.world().network().intercept(frame -> {
            boolean ofMember = frame.type() == FrameType.REQUEST
                    && Stream.of(
                                    KeepMember.class,
                                    KeepPresent.class,
                                    KeepLimited.class,
                                    CommitSlots.class,
                                    CommitLimited.class)
                            .anyMatch(type -> Wire.tag(type) == frame.body().getInt(0));
            return thief.struck && muted[0] && ofMember && frame.service() == lostOn
                    ? Verdict.DROP
                    : thief.apply(frame);
        });

        CompletableFuture<Void> commit = member.commitAsync();
        operator.run(3);
        muted[0] = false;

        assertThat(position()).isEqualTo(70);
        assertLeftOpen(commit, "dropped this reader");
    }

    @Test
    void norIsTheDeletionOfAName() {
        operator.cluster.clientMachine("owner").actAs(new User(1));
        Weft owner = operator.cluster.client("owner");
        operator.await(owner.publisher().name("gateway").openAsync());
        // That the stranger gets the name shows that it has been deleted.
        CompletableFuture<Void> deletion =
                losingItsAnswer(Service.FRONT, () -> owner.deletePublisherNameAsync("gateway"), () -> true);
        operator.cluster.clientMachine("stranger").actAs(new User(2));
        operator.await(
                operator.cluster.client("stranger").publisher().name("gateway").openAsync());

        assertLeftOpen(deletion, "another principal");
    }

    @Test
    void whichLeavesANameThatWasOpenedAgainMeanwhile() {
        operator.await(other.publisher().name("gateway").openAsync());
        CompletableFuture<Void> deletion =
                losingItsAnswer(Service.FRONT, () -> operator.weft.deletePublisherNameAsync("gateway"), () -> true);
        Publisher again = operator.await(other.publisher().name("gateway").openAsync());
        operator.await(again.publish("t", new byte[1]));
        operator.run(10);

        assertThat(operator.await(other.publisher().name("gateway").openAsync()).orderedBefore())
                .isOne();
        assertLeftOpen(deletion, "opened again");
    }

    @Test
    void aResetSucceedsIfATrimPassesItMeanwhile() {
        operator.await(operator.groups.resetAsync(GROUP, 60));

        CompletableFuture<Void> reset =
                losingItsAnswer(Service.FRONT, () -> operator.groups.resetAsync(GROUP, 10), () -> position() == 10);
        operator.await(other.admin().trim(30));

        operator.await(reset);
        assertThat(position()).isEqualTo(10);
    }

    @Test
    void anAdminsChangeIsGivenItsFirstOutcomeAndNotMadeAgain() {
        CompletableFuture<?> change = losingItsAnswer(
                Service.FRONT,
                () -> operator.admin.changeSettings(Map.of("retention.time", "1h")),
                () -> retention().equals("1h"));
        operator.await(other.admin().changeSettings(Map.of("retention.time", "30d")));

        operator.await(change);
        assertThat(retention()).isEqualTo("30d");
    }

    @Test
    void adminsChangesThatDoNotWaitForEachOtherKeepTheirOrder() {
        List<CompletableFuture<?>> changes = IntStream.rangeClosed(1, 20)
                .boxed()
                .flatMap(days -> List.<CompletableFuture<?>>of(
                        operator.admin.changeSettings(Map.of("retention.time", days + "d")),
                        other.admin().undrain(5))
                        .stream())
                .toList();
        changes.forEach(operator::await);

        assertThat(retention()).isEqualTo("20d");
    }

    @Test
    void deletingAMissingGroupStopsAnEarlierReset() {
        Attempt asked = operator.ask(new ResetGroup(GROUP, 60, Guarded.NO_REVISION));
        operator.await(operator.groups.deleteAsync(GROUP));

        assertThat(operator.ask(new ResetGroup(GROUP, 60, asked.revision())).made())
                .isFalse();
        assertThat(operator.await(operator.groups.listAsync())).isEmpty();
    }

    /** Starts a call, and drops the second reply that it gets about its change. The first gives it a revision. */
    private <T> CompletableFuture<T> losingItsAnswer(
            Service lostOn, Supplier<CompletableFuture<T>> call, BooleanSupplier made) {
        operator.await(operator.weft.describeAsync());
        operator.run(1);
        AnswerThief thief = new AnswerThief(lostOn, 2);
        operator.cluster.world().network().intercept(thief);
        CompletableFuture<T> outcome = call.get();
        operator.cluster.world().runUntil("an answer is lost", Duration.ofSeconds(5), () -> thief.struck);
        assertThat(made.getAsBoolean()).as("the change has been made").isTrue();
        assertThat(outcome).isNotDone();
        return outcome;
    }

    private void assertLeftOpen(CompletableFuture<?> call, String secondAnswer) {
        WeftException failure = operator.failure(call);
        assertThat(failure.code()).isEqualTo(Failure.Code.UNREACHABLE);
        assertThat(failure).hasMessageContainingAll("may have taken effect", secondAnswer);
    }

    private long position() {
        return operator.await(other.groups().describeAsync(GROUP)).position().orElseThrow();
    }

    private String retention() {
        return operator.await(other.admin().settings()).stream()
                .filter(setting -> setting.key().equals("retention.time"))
                .map(ClusterSetting::value)
                .findAny()
                .orElseThrow();
    }

    private record User(long id) implements Principal {
        @Override
        public boolean may(Right right, String subject) {
            return true;
        }

        @Override
        public boolean mayAll(Right right) {
            return right != Right.ADMIN;
        }
    }

    private static final class AnswerThief implements Function<Frame, Verdict> {
        private static final Set<Integer> CHANGES = Stream.of(
                        ResetGroup.class,
                        DeleteGroup.class,
                        CommitOffsets.class,
                        ChangeCluster.class,
                        CommitSlots.class,
                        CommitLimited.class,
                        DeleteName.class)
                .map(Wire::tag)
                .collect(Collectors.toSet());

        private final Service service;
        private final int victim;
        private final List<Frame> asked = new ArrayList<>();
        private int id;
        private boolean struck;

        /** It takes the answer to the request with this number, from 1. */
        AnswerThief(Service service, int victim) {
            this.victim = victim;
            this.service = service;
        }

        @Override
        public Verdict apply(Frame frame) {
            if (struck || frame.service() != service) {
                return Verdict.DELIVER;
            }
            if (frame.type() == FrameType.REQUEST
                    && CHANGES.contains(frame.body().getInt(0))) {
                asked.add(frame);
                id = frame.body().getInt(Integer.BYTES);
            }
            struck = frame.type() == FrameType.REPLY
                    && asked.size() == victim
                    && frame.to() == asked.get(victim - 1).from()
                    && frame.from() == asked.get(victim - 1).to()
                    && frame.body().getInt(0) == id;
            return struck ? Verdict.DROP : Verdict.DELIVER;
        }
    }
}
