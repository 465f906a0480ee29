package io.weft.testing.consensus;

import io.weft.testing.consensus.Group.Node;
import io.weft.testing.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Draws drains, replacements, faults of disks and cold starts with latecomers at random. Any node's disk may be lost or old,
 * also a spare's or a retired voter's, at most f of them between two times at which those nodes ran beside a healthy root.
 * Run more with {@code -Dweft.seeds=N}, from {@code -Dweft.seed=FIRST}.
 */
class RandomSuccessionTest {
    @Test
    void nothingCommittedIsLostAndProgressResumes() {
        long first = Long.getLong("weft.seed", 0);
        LongStream.range(first, first + Long.getLong("weft.seeds", 100)).forEach(seed -> new Run(seed).play());
    }

    private static final class Run {
        private final Group group;
        private final SplittableRandom random;
        private final int faults;
        private final Set<Integer> forgetful = new HashSet<>();
        private final Map<Integer, SimDisk.Backup> backups = new HashMap<>();

        Run(long seed) {
            faults = seed % 4 == 3 ? 2 : 1;
            group = Group.running(seed, 2 * faults + 1, 1 + (int) (seed % 3));
            random = group.world.random();
            group.nodes.forEach(this::backUp);
        }

        void play() {
            for (int step = 0; step < 10; step++) {
                switch (random.nextInt(4)) {
                    case 0 -> replace(node -> {});
                    case 1 -> replace(node -> group.partition(List.of(node)));
                    default -> replace(node -> node.machine.cutPower());
                }
                switch (random.nextInt(6)) {
                    case 0 -> backUp(any(group.nodes));
                    case 1, 2 -> {
                        forget(any(group.nodes));
                        heal();
                    }
                    default -> startCold();
                }
            }
        }

        /** A drain, or the replacement of a voter that has died, with a fault at any step of it. */
        private void replace(Consumer<Node> fault) {
            if (group.leaders().size() != 1) {
                heal();
            }
            List<Node> spares = new ArrayList<>(group.nodes);
            List<Node> voters = group.voters();
            spares.removeAll(voters);
            if (spares.isEmpty()) {
                return;
            }
            Node old = any(voters);
            Node spare = any(spares);
            Node leader = group.leader();
            if (old != leader && random.nextBoolean()) {
                old.machine.kill();
            }
            leader.tell(consensus -> consensus.replaceVoter(old.id, spare.asVoter()));
            group.world.run(Duration.ofMillis(random.nextInt(200)));
            fault.accept(any(voters));
            group.world.run(Duration.ofMillis(random.nextInt(400)));
        }

        private void startCold() {
            List<Node> leaders = group.leaders();
            group.nodes.forEach(node -> node.machine.cutPower());
            group.world.network().heal();
            for (int i = 0; i < faults; i++) {
                forget(any(leaders.isEmpty() || random.nextInt(3) == 0 ? group.nodes : leaders));
            }
            // The first voters are the likeliest to be mistaken for the present ones.
            boolean firstVoters = random.nextBoolean();
            Node late = any(group.nodes);
            group.nodes.stream()
                    .filter(node -> !node.isRunning() && (firstVoters ? node.id <= 2 * faults + 1 : node != late))
                    .forEach(Node::start);
            group.world.run(Duration.ofSeconds(3));
            heal();
        }

        private void backUp(Node node) {
            backups.put(node.id, node.machine.disk().backUp());
        }

        private void forget(Node node) {
            if (forgetful.size() < faults || forgetful.contains(node.id)) {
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
            group.awaitHealth();
            group.world.run(Duration.ofSeconds(1));
            group.awaitHealth();
            forgetful.clear();
        }

        private Node any(List<Node> nodes) {
            return nodes.get(random.nextInt(nodes.size()));
        }
    }
}
