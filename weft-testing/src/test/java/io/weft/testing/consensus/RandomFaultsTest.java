package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.testing.consensus.Group.Node;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Draws faults at random, with at most f disks lost, old or damaged at a time. {@link Group} checks safety throughout,
 * and once all is healed every voter must vote again with no operator. Run more with {@code -Dweft.seeds=N}, from {@code
 * -Dweft.seed=FIRST}.
 */
class RandomFaultsTest {
    @Test
    void nothingCommittedIsLostAndProgressResumes() {
        long first = Long.getLong("weft.seed", 0);
        LongStream.range(first, first + Long.getLong("weft.seeds", 200)).forEach(seed -> new Run(seed).play());
    }

    @Test
    void norIsAnythingLostWhenColdStartsGoOnWithoutAVoter() {
        LongStream.range(0, Long.getLong("weft.seeds", 60)).forEach(seed -> new Run(seed).play(Run.START_WITHOUT));
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new Run(1).play()).isEqualTo(new Run(1).play());
    }

    private static final class Run {
        private static final int KINDS = 21;
        private static final int START_WITHOUT = KINDS;
        private static final int HEALING_KINDS_FROM = 19;

        private final Group group;
        private final SplittableRandom random;
        private final int faults;
        private final List<Node> forgetful = new ArrayList<>();
        private final Map<Integer, SimDisk.Backup> backups = new HashMap<>();

        Run(long seed) {
            faults = 1 + (int) (seed % 2);
            group = Group.running(seed, 2 * faults + 1, seed % 3 == 0 ? 2 : 0);
            random = group.world.random();
            // Large entries bring snapshots forward.
            group.setEntryBytes(seed % 10 == 7 || seed % 10 == 8 ? 20_000 : Long.BYTES);
        }

        long play(int... moreKinds) {
            // Each run leaves some kinds of fault out, so that the others meet more often.
            int[] kinds = IntStream.concat(
                            IntStream.range(0, KINDS)
                                    .filter(kind -> kind >= HEALING_KINDS_FROM || random.nextInt(3) == 0),
                            IntStream.of(moreKinds))
                    .toArray();
            for (int step = 0; step < 80; step++) {
                forgetful.removeIf(Node::votes);
                strike(kinds[random.nextInt(kinds.length)], other());
                group.world.run(Duration.ofMillis(random.nextInt(1 << random.nextInt(11))));
            }
            heal();
            group.nodes.forEach(this::revive);
            group.awaitHealth();
            return group.world.eventCount();
        }

        private void strike(int kind, Node drawn) {
            List<Node> leaders = group.leaders();
            Node node = leaders.isEmpty() || random.nextInt(3) > 0 ? drawn : leaders.get(0);
            switch (kind) {
                case 0 -> node.machine.kill();
                case 1 -> node.machine.cutPower();
                case 2 -> node.machine.disk().cutPowerAfter(random.nextInt(12));
                case 3 -> node.machine.pause();
                case 4 ->
                    group.partition(group.nodes.stream()
                            .filter(any -> random.nextBoolean())
                            .toList());
                case 5 -> group.world.network().cut(node.machine, drawn.machine);
                case 6 -> group.partition(List.of(node));
                case 7 -> node.machine.disk().setSyncTime(Duration.ofMillis(1 + random.nextInt(200)));
                case 8 -> garble();
                case 9 -> backups.put(node.id, node.machine.disk().backUp());
                case 10, 11 -> forget(node);
                case 12 -> leaders.forEach(leader -> leader.tell(c -> c.replaceVoter(other().id, drawn.asVoter())));
                case 13 -> leaders.forEach(leader -> leader.tell(c -> c.handOver(done -> {})));
                case 14 -> {
                    group.nodes.forEach(each -> each.machine.cutPower());
                    group.nodes.forEach(Node::start);
                }
                case 15 -> {
                    group.nodes.forEach(each -> each.machine.cutPower());
                    for (int i = 0; i < faults; i++) {
                        forget(other());
                    }
                    group.nodes.forEach(this::revive);
                }
                case 16 ->
                    group.nodes.forEach(
                            each -> each.machine.disk().setSyncTime(Duration.ofMillis(1 << random.nextInt(7))));
                case 17 -> shuffleLinks();
                case START_WITHOUT -> startWithout(node);
                case 19 -> heal();
                case 18 -> revive(node);
                default -> group.nodes.forEach(this::revive);
            }
        }

        /** Others may run through the outage, or miss the operator's word. */
        private void startWithout(Node dead) {
            if (!countAsLost(dead)) {
                return;
            }
            group.nodes.stream().filter(any -> random.nextInt(4) > 0).forEach(node -> node.machine.cutPower());
            forget(other());
            dead.machine.cutPower();
            List<Node> others =
                    group.nodes.stream().filter(node -> node != dead).toList();
            others.forEach(this::revive);
            group.world.run(Duration.ofMillis(random.nextInt(2000)));
            others.stream()
                    .filter(node -> node.isRunning() && random.nextInt(8) > 0)
                    .forEach(node -> node.tell(consensus -> consensus.startWithout(List.of(dead.id))));
            group.world.run(Duration.ofMillis(random.nextInt(2000)));
        }

        private boolean countAsLost(Node node) {
            return forgetful.contains(node) || (forgetful.size() < faults && forgetful.add(node));
        }

        /** Cuts a new third of the links, one way each. */
        private void shuffleLinks() {
            group.world.network().heal();
            for (Node from : group.nodes) {
                for (Node to : group.nodes) {
                    if (random.nextInt(3) == 0) {
                        group.world.network().cut(from.machine, to.machine);
                    }
                }
            }
        }

        private Node other() {
            return group.nodes.get(random.nextInt(group.nodes.size()));
        }

        private void forget(Node node) {
            if (!countAsLost(node)) {
                return;
            }
            node.machine.cutPower();
            SimDisk.Backup backup = backups.get(node.id);
            int kind = random.nextInt(3);
            if (kind == 0 && backup != null) {
                node.machine.disk().restore(backup);
            } else if (kind == 1) {
                node.machine.disk().flipBit(path -> path.contains("log-"));
            } else {
                node.machine.disk().wipe();
            }
            node.start();
        }

        private void garble() {
            group.world.network().intercept(frame -> switch (random.nextInt(40)) {
                case 0, 1 -> Verdict.DROP;
                case 2 -> frame.type() == FrameType.NOTICE ? Verdict.DUPLICATE : Verdict.DELIVER;
                case 3 -> Verdict.delay(Duration.ofMillis(random.nextInt(1 << random.nextInt(10))));
                default -> Verdict.DELIVER;
            });
        }

        private void heal() {
            group.world.network().heal();
            group.world.network().intercept(frame -> Verdict.DELIVER);
            for (Node node : group.nodes) {
                node.machine.disk().setSyncTime(Duration.ofMillis(1));
                node.machine.disk().cutPowerAfter(-1);
            }
        }

        private void revive(Node node) {
            if (node.isRunning()) {
                node.machine.resume();
            } else {
                node.start();
            }
        }
    }
}
