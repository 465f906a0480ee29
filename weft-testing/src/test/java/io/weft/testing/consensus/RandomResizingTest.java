package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.SeatPlan;
import io.weft.testing.consensus.Group.Node;
import io.weft.testing.sim.SimDisk;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Changes the number of seats back and forth, with a fault or a cold start at any step. As many disks as the promise allows are lost
 * or old. Run more with {@code -Dweft.seeds=N}, from {@code -Dweft.seed=FIRST}.
 */
class RandomResizingTest {
    @Test
    void nothingCommittedIsLostAndEachChangeEnds() {
        long first = Long.getLong("weft.seed", 0);
        LongStream.range(first, first + Long.getLong("weft.seeds", 30)).forEach(seed -> new Run(seed).play());
    }

    private static final class Run {
        private final Group group;
        private final SplittableRandom random;
        private final Set<Integer> forgetful = new HashSet<>();
        private final Map<Integer, SimDisk.Backup> backups = new HashMap<>();
        private int promised;
        private int wanted;

        Run(long seed) {
            promised = 1 + (int) (seed % 2);
            wanted = promised;
            group = Group.running(seed, 2 * promised + 1, 4 - 2 * promised + (int) (seed % 3));
            random = group.world.random();
            group.nodes.forEach(this::backUp);
        }

        void play() {
            for (int step = 0; step < 10; step++) {
                wanted = 3 - wanted;
                promised = Math.min(promised, wanted);
                work(random.nextInt(500));
                switch (random.nextInt(6)) {
                    case 0 -> backUp(any());
                    case 1 -> any().machine.cutPower();
                    case 2 -> group.partition(List.of(any(), any()));
                    case 3 -> forget(any());
                    default -> startCold();
                }
                work(random.nextInt(1000));
                heal();
                if (random.nextBoolean()) {
                    finish();
                }
            }
            finish();
        }

        private void finish() {
            for (int i = 0; i < 100 && (promised < wanted || group.voters().size() != 2 * wanted + 1); i++) {
                work(300);
            }
            assertThat(promised).as("seed %d", group.world.seed()).isEqualTo(wanted);
            assertThat(group.voters()).as("seed %d", group.world.seed()).hasSize(2 * wanted + 1);
        }

        /** Does what the root's leader would. */
        private void work(int millis) {
            for (int left = millis; left >= 0; left -= 20) {
                int goal = wanted;
                group.leaders().forEach(leader -> leader.tell(consensus -> plan(consensus, goal)));
                group.world.run(Duration.ofMillis(20));
            }
        }

        private void plan(Consensus consensus, int goal) {
            List<Integer> voters =
                    consensus.voters().stream().map(Consensus.Voter::node).toList();
            List<Consensus.Voter> spares = group.nodes.stream()
                    .filter(node -> voters.size() < 2 * goal + 1 && !voters.contains(node.id))
                    .map(Node::asVoter)
                    .limit(2)
                    .toList();
            if (consensus
                            .resize(new SeatPlan(2 * goal + 1, spares, List.of(), false))
                            .fulfilled()
                    && goal == wanted) {
                promised = goal;
            }
        }

        private void startCold() {
            group.nodes.forEach(node -> node.machine.cutPower());
            for (int i = 0; i < promised; i++) {
                forget(any());
            }
            boolean firstVoters = random.nextBoolean();
            Node late = any();
            group.nodes.stream()
                    .filter(node -> !node.isRunning() && (firstVoters ? node.id <= 3 : node != late))
                    .forEach(Node::start);
            work(3000);
        }

        private void backUp(Node node) {
            backups.put(node.id, node.machine.disk().backUp());
        }

        private void forget(Node node) {
            if (forgetful.size() < promised || forgetful.contains(node.id)) {
                forgetful.add(node.id);
                node.machine.cutPower();
                if (random.nextBoolean()) {
                    node.machine.disk().restore(backups.get(node.id));
                } else {
                    node.machine.disk().wipe();
                }
                node.start();
            }
        }

        private void heal() {
            group.world.network().heal();
            group.nodes.stream().filter(node -> !node.isRunning()).forEach(Node::start);
            work(1000);
            group.awaitHealth();
            group.world.run(Duration.ofSeconds(1));
            group.awaitHealth();
            forgetful.clear();
        }

        private Node any() {
            return group.nodes.get(random.nextInt(group.nodes.size()));
        }
    }
}
