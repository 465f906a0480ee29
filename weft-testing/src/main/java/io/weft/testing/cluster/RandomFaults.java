package io.weft.testing.cluster;

import io.weft.client.Weft;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws faults and stages them on a loaded cluster. Any number of nodes may crash, pause or be cut off. Only f nodes,
 * drawn at the start, may lose or damage what they had synced, since beyond that nothing is promised.
 */
public final class RandomFaults {
    /** The kinds of fault. A run uses a random subset, so that each kind sometimes has the stage to itself. */
    enum Kind {
        KILL,
        POWER_CUT,
        POWER_CUT_IN_WRITE,
        POWER_CUT_EVERYWHERE,
        PAUSE,
        PARTITION,
        ONE_WAY_CUT,
        RESET_CONNECTIONS,
        SLOW_LINK,
        SLOW_DISK,
        FAILED_SYNC,
        EMPTY_DISK,
        OLD_DISK,
        BIT_FLIP,
        BIT_FLIP_UNDER_CACHE,
        CLOCK_STEP,
        CLIENT_CRASH,
        RESHARD,
        TRIM
    }

    private static final Logger LOG = LoggerFactory.getLogger(RandomFaults.class);
    private static final Duration USUAL_SYNC = Duration.ofNanos(300_000);

    private final SimCluster cluster;
    private final SimClients load;
    private final LongSupplier checked;
    private final SimWorld world;
    private final SplittableRandom random;
    private final Weft operator;
    private final List<Kind> kinds;
    private final List<Integer> fragile;
    private final Map<Integer, SimDisk.Backup> backups = new HashMap<>();
    private final boolean drains;
    private boolean garbles;
    private int staged;

    /** With {@code drains}, an operator drains nodes and takes that back, beside the faults. No trim passes {@code checked}. */
    public RandomFaults(SimCluster cluster, SimClients load, LongSupplier checked, boolean drains) {
        this.checked = checked;
        this.drains = drains;
        this.cluster = cluster;
        this.load = load;
        this.world = cluster.world();
        this.random = world.random().split();
        this.operator = cluster.client("operator");
        this.kinds = shuffled(List.of(Kind.values())).subList(0, 2 + random.nextInt(Kind.values().length - 1));
        this.fragile = shuffled(cluster.ids()).subList(0, cluster.faults());
        fragile.forEach(id -> backups.put(id, cluster.machine(id).disk().backUp()));
    }

    /** Has every disk garble torn blocks, and adds power cuts that find all nodes in the middle of a write. */
    void garbleTornBlocks() {
        garbles = true;
        disks().forEach(random.nextBoolean() ? SimDisk::garbleTornBlocks : SimDisk::garbleSomeTornBlocks);
    }

    int staged() {
        return staged;
    }

    public void run(Duration duration) {
        int meanGapMs = 100 << random.nextInt(4);
        for (long endNs = world.nowNs() + duration.toNanos(); world.nowNs() < endNs; staged++) {
            if (drains) {
                drainOrUndrain();
            }
            if (garbles && random.nextInt(3) == 0) {
                cutPowerInWritesEverywhere();
            }
            stageAny();
            world.run(Duration.ofMillis(random.nextInt(2 * meanGapMs)));
            for (int id : cluster.ids()) {
                if (random.nextInt(3) == 0) {
                    revive(id);
                }
            }
        }
    }

    /** Stages one fault, and lets no time pass. A node that it ends stays down. */
    public void stageAny() {
        stage(pick(kinds));
    }

    public void heal() {
        LOG.debug("{} ms: healing", world.nowNs() / 1_000_000);
        world.network().heal();
        for (int id : cluster.ids()) {
            SimMachine machine = cluster.machine(id);
            machine.disk().cutPowerAfter(-1);
            machine.disk().failNextSyncs(0);
            machine.disk().setSyncTime(USUAL_SYNC);
            machine.resume();
            revive(id);
        }
    }

    /** The next fault follows after about as long as the seat takes to move. */
    private void drainOrUndrain() {
        int id = pick(cluster.ids());
        if (random.nextBoolean()) {
            LOG.debug("{} ms: draining node {}", world.nowNs() / 1_000_000, id);
            operator.admin().drain(id);
            world.run(upToMs(700));
        } else {
            operator.admin().undrain(id);
        }
    }

    /** Nodes start again at once, and some lose power once more as they replay. */
    private void cutPowerInWritesEverywhere() {
        LOG.debug("{} ms: power cuts in writes everywhere", world.nowNs() / 1_000_000);
        // All copies of a segment write a block at once, which chance alone seldom hits.
        disks().forEach(
                        random.nextBoolean()
                                ? SimDisk::cutPowerInNextAppend
                                : disk -> disk.cutPowerAfter(random.nextInt(8)));
        world.run(upToMs(100));
        cluster.machines().forEach(SimMachine::cutPower);
        disks().forEach(disk -> disk.cutPowerAfter(random.nextInt(-1, 30)));
        cluster.ids().forEach(this::revive);
        world.run(upToMs(30));
        disks().forEach(disk -> disk.cutPowerAfter(-1));
        cluster.ids().forEach(this::revive);
        world.run(upToMs(1500));
    }

    private void stage(Kind kind) {
        boolean destroys = kind == Kind.EMPTY_DISK
                || kind == Kind.OLD_DISK
                || kind == Kind.BIT_FLIP
                || kind == Kind.BIT_FLIP_UNDER_CACHE;
        int id = pick(destroys ? fragile : cluster.ids());
        SimMachine machine = cluster.machine(id);
        LOG.debug("{} ms: {} at node {}", world.nowNs() / 1_000_000, kind, id);
        switch (kind) {
            case KILL -> machine.kill();
            case POWER_CUT -> machine.cutPower();
            case POWER_CUT_IN_WRITE -> machine.disk().cutPowerAfter(random.nextInt(40));
            case POWER_CUT_EVERYWHERE -> cluster.machines().forEach(SimMachine::cutPower);
            case PAUSE -> forAWhile(machine::pause, machine::resume);
            case PARTITION -> forAWhile(this::partition, world.network()::heal);
            case ONE_WAY_CUT -> forAWhile(() -> cutOneWay(machine), world.network()::heal);
            case RESET_CONNECTIONS -> Stream.ofNullable(pick(everyone()).host()).forEach(SimHost::resetConnections);
            case SLOW_LINK -> forAWhile(() -> world.network().slow(machine, upToMs(200)), world.network()::heal);
            case SLOW_DISK ->
                forAWhile(
                        () -> machine.disk().setSyncTime(upToMs(300)),
                        () -> machine.disk().setSyncTime(USUAL_SYNC));
            case FAILED_SYNC -> {
                machine.disk().forgetFailedWrites();
                machine.disk().failNextSyncs(1);
            }
            case EMPTY_DISK -> replaceDisk(machine, machine.disk()::wipe);
            case OLD_DISK -> restoreOldCopy(id);
            case BIT_FLIP -> machine.disk().flipBit(path -> true);
            case BIT_FLIP_UNDER_CACHE -> machine.disk().flipBitUnderCache(path -> true);
            case CLOCK_STEP -> machine.stepClock(Duration.ofHours(random.nextInt(-12, 13)));
            case CLIENT_CRASH -> load.crashClient(random.nextInt(load.machines().size()));
            case RESHARD -> operator.admin().reshard(1 + random.nextInt(8));
            case TRIM -> operator.admin().trim(random.nextLong(Math.min(load.delivered(), checked.getAsLong()) + 1));
        }
    }

    private void restoreOldCopy(int id) {
        SimDisk disk = cluster.machine(id).disk();
        Stream.ofNullable(backups.put(id, disk.backUp()))
                .forEach(old -> replaceDisk(cluster.machine(id), () -> disk.restore(old)));
    }

    private void replaceDisk(SimMachine machine, Runnable replace) {
        machine.cutPower();
        replace.run();
    }

    private void partition() {
        List<SimMachine> all = shuffled(everyone());
        int split = 1 + random.nextInt(all.size() / 2);
        world.network().partition(all.subList(0, split), all.subList(split, all.size()));
    }

    private void cutOneWay(SimMachine machine) {
        boolean outward = random.nextBoolean();
        for (SimMachine other : everyone()) {
            if (random.nextInt(3) > 0) {
                world.network().cut(outward ? machine : other, outward ? other : machine);
            }
        }
    }

    private void forAWhile(Runnable begin, Runnable end) {
        begin.run();
        world.after(upToMs(random.nextBoolean() ? 400 : 3000), end);
    }

    private void revive(int id) {
        if (!cluster.machine(id).isRunning()) {
            LOG.debug("{} ms: starting node {}", world.nowNs() / 1_000_000, id);
            cluster.start(id);
        }
    }

    private List<SimDisk> disks() {
        return cluster.machines().stream().map(SimMachine::disk).toList();
    }

    private List<SimMachine> everyone() {
        return Stream.concat(cluster.machines().stream(), load.machines().stream())
                .toList();
    }

    private Duration upToMs(int mostMs) {
        return Duration.ofMillis(1 + random.nextInt(mostMs));
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    private <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, new Random(random.nextLong()));
        return copy;
    }
}
