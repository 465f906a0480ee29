package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Drives real members at random, against the two rules of groups. No commit passes a message that the application has not
 * dealt with, except by a seek or a trim. Members that poll, work and commit see nothing twice.
 */
class MemberModelTest {
    private final Set<Long> finished = new HashSet<>();
    private final Set<Long> skipped = new TreeSet<>();

    /** For each slot, the highest position to which a seek or a trim has sent it. */
    private final long[] excused = new long[Slots.COUNT];

    private final long[] checked = new long[Slots.COUNT];
    private Scene scene;
    private SplittableRandom random;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noCommitPassesUnfinishedWork(long seed) {
        driveLaggingMembers(seed, false, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norIfMembersSeekBackToTheGroupsCommit(long seed) {
        driveLaggingMembers(seed, true, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norIfTheyCommitReceipts(long seed) {
        driveLaggingMembers(seed, seed % 2 == 0, true);
    }

    /** A sink gathers a batch while others join and it seeks back, fails to save it, reads it again and commits. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRetriedBatchIsStored(long seed) {
        start(seed);
        new GroupProbe(scene.cluster, "g", state -> System.arraycopy(state.positions(), 0, checked, 0, Slots.COUNT));
        App sink = scene.app("sink", builder -> builder.group("g").sharedByKey());
        long saved = 0;
        for (int batch = 0; batch < 4; batch++) {
            for (int move = random.nextInt(4); move >= 0; move--) {
                scene.publish(100 + random.nextInt(100));
                scene.awaitEnd(sink);
                if (random.nextInt(3) == 0) {
                    scene.app(
                            "m-" + batch + "-" + move,
                            builder -> builder.group("g").sharedByKey());
                    scene.run(1_000);
                } else {
                    sink.reader.seek(random.nextLong(saved, scene.end()));
                }
            }
            scene.awaitEnd(sink);
            sink.reader.seek(saved);
            scene.awaitEnd(sink);
            long next = sink.messages.get(sink.messages.size() - 1).position() + 1;
            scene.cluster.await(sink.reader.commitAsync(next));
            scene.run(500);

            assertThat(sink.reader.slots()).isNotEmpty().allMatch(slot -> checked[slot] == next);
            saved = next;
        }
    }

    private void driveLaggingMembers(long seed, boolean rewinding, boolean byReceipt) {
        start(seed);
        new GroupProbe(scene.cluster, "g", this::check);
        List<LaggingMember> members = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            int action = members.size() < 2 ? 0 : random.nextInt(members.size() > 3 ? 2 : 0, 10);
            switch (action) {
                case 0, 1 ->
                    members.add(new LaggingMember(
                            scene, "member-" + step, seed % 4 != 0, byReceipt, random.split(), finished, this::excuse));
                case 2, 3 -> members.remove(random.nextInt(members.size())).close();
                case 4 -> kill(members.remove(random.nextInt(members.size())));
                case 5 -> cutOff(members.get(random.nextInt(members.size())).app.machine);
                case 6 -> cutOff(scene.cluster.machine(1 + random.nextInt(3)));
                case 7 -> trim();
                default -> scene.publish(50 + random.nextInt(300));
            }
            publishSometimes();
            scene.run(random.nextInt(700));
            if (rewinding && random.nextBoolean()) {
                LaggingMember member = members.get(random.nextInt(members.size()));
                member.rewind(member.app.reader.slots().stream()
                        .mapToLong(slot -> checked[slot])
                        .min()
                        .orElse(0));
            }
            assertThat(skipped).as("skipped by step %d", step).isEmpty();
        }

        assertThat(LongStream.of(checked).sum()).as("commits were seen").isPositive();
        assertThat(finished).isNotEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void orderlyMembersSeeEachMessageOnce(long seed) {
        driveOrderlyMembers(seed, OrderlyMember.Style.EACH_RECEIPT.ordinal());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void alsoIfSomeCommitEachReceipt(long seed) {
        driveOrderlyMembers(seed, OrderlyMember.Style.values().length);
    }

    /** They use the first so many styles. */
    private void driveOrderlyMembers(long seed, int styles) {
        start(seed);
        List<Long> seen = new ArrayList<>();
        List<OrderlyMember> all = new ArrayList<>();
        List<OrderlyMember> members = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            if (members.size() < 2 || (members.size() < 5 && random.nextBoolean())) {
                OrderlyMember.Style style = OrderlyMember.Style.values()[random.nextInt(styles)];
                int longestMs = random.nextBoolean() ? 20 : 900;
                members.add(new OrderlyMember(scene, "m-" + step, style, () -> 1 + random.nextInt(longestMs), seen));
                all.add(members.get(members.size() - 1));
            } else {
                members.remove(random.nextInt(members.size())).close();
            }
            publishSometimes();
            scene.run(random.nextInt(600));
        }
        scene.runUntil("all is read", () -> new HashSet<>(seen).size() == scene.log.size());
        all.stream().map(OrderlyMember::close).toList().forEach(scene.cluster::await);
        OrderlyMember last = new OrderlyMember(scene, "last", OrderlyMember.Style.EACH_POLL, () -> 5, seen);
        scene.runUntil("it is at the end", () -> last.reader.position() == scene.end());

        assertThat(seen).doesNotHaveDuplicates().hasSameSizeAs(scene.log.keySet());
        assertThat(all).allMatch(member -> member.losses == 0);
        assertThat(all).flatMap(member -> member.commits).noneMatch(commit -> commit.isCompletedExceptionally());
    }

    private void start(long seed) {
        random = new SplittableRandom(seed);
        scene = new Scene(seed, 0).start();
    }

    /** Few messages leave some members idle while others have a backlog. */
    private void publishSometimes() {
        if (random.nextInt(3) > 0) {
            scene.publish(1 + random.nextInt(random.nextBoolean() ? 3 : 100));
        }
    }

    private void kill(LaggingMember member) {
        member.stop();
        member.app.machine.kill();
    }

    private void cutOff(SimMachine machine) {
        List<SimMachine> others = new ArrayList<>(scene.cluster.machines());
        others.remove(machine);
        scene.cluster.world().network().partition(List.of(machine), others);
        scene.run(random.nextInt(2_500));
        scene.cluster.world().network().heal();
        scene.cluster.awaitHealthy();
    }

    private void trim() {
        long position = random.nextLong(scene.end() / 2 + 1);
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            excuse(Set.of(slot), position);
        }
        scene.cluster.await(scene.cluster.client("admin").admin().trim(position));
    }

    private void excuse(Set<Integer> slots, long position) {
        slots.forEach(slot -> excused[slot] = Math.max(excused[slot], position));
    }

    private void check(GroupState state) {
        System.arraycopy(state.positions(), 0, checked, 0, Slots.COUNT);
        scene.log.forEach((position, sent) -> {
            int slot = finished.contains(position) ? -1 : Message.slotOf(sent.key());
            if (slot >= 0 && position >= excused[slot] && position < checked[slot]) {
                skipped.add(position);
            }
        });
    }
}
