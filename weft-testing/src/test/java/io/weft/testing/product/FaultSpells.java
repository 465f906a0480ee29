package io.weft.testing.product;

import static java.time.Duration.ofSeconds;

import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.RandomFaults;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.List;

/** Stages faults in the background, one spell after another: a burst of the short {@link RandomFaults}, or one that outlasts timeouts. */
final class FaultSpells {
    private final Stage stage;
    private final SimWorld world;
    private final RandomFaults shortFaults;
    private boolean isOver;

    private enum Kind {
        BURST,
        DOWN,
        PAUSED,
        CUT_OFF,
        READ_ERRORS,
        CLOCK_STEP,
        STORE_AWAY,
        STORE_FLAKY
    }

    /** The cluster must be whole, since other disks than before may be destroyed. */
    FaultSpells(Stage stage) {
        this.stage = stage;
        this.world = stage.world;
        this.shortFaults = new RandomFaults(stage.cluster, stage, () -> 0, false);
        later(ofSeconds(10), this::begin);
    }

    void end() {
        isOver = true;
        heal();
    }

    private void begin() {
        Kind kind = stage.random.nextInt(3) == 0 ? Kind.BURST : stage.pick(List.of(Kind.values()));
        SimMachine machine = stage.pick(stage.cluster.machines());
        stage.note("a spell of %s begins, at %s", kind, machine);
        switch (kind) {
            case BURST -> {
                burst(1 + stage.random.nextInt(6));
                return;
            }
            case DOWN -> machine.cutPower();
            case PAUSED -> machine.pause();
            case CUT_OFF ->
                world.network()
                        .partition(
                                List.of(machine),
                                stage.cluster.machines().stream()
                                        .filter(other -> !other.equals(machine))
                                        .toList());
            case READ_ERRORS ->
                machine.disk()
                        .failWhere((operation, path) ->
                                operation == SimDisk.Operation.READ && stage.random.nextInt(4) == 0);
            case CLOCK_STEP -> machine.stepClock(Duration.ofDays(stage.random.nextInt(-10, 30)));
            case STORE_AWAY -> world.objectStore().refuse(new Failure(Failure.Code.UNREACHABLE, "it is away"));
            case STORE_FLAKY -> world.objectStore().setFaultShare(0.2);
        }
        later(ofSeconds(stage.random.nextInt(10) == 0 ? 150 : 25), this::pause);
    }

    private void burst(int faults) {
        shortFaults.stageAny();
        later(ofSeconds(2), faults > 1 ? () -> burst(faults - 1) : this::pause);
    }

    private void pause() {
        heal();
        later(ofSeconds(15), this::begin);
    }

    private void heal() {
        world.objectStore().refuse(null);
        world.objectStore().setFaultShare(0);
        stage.cluster.machines().forEach(machine -> machine.disk().failWhere((operation, path) -> false));
        shortFaults.heal();
    }

    private void later(Duration most, Runnable step) {
        world.after(stage.upTo(most), () -> {
            if (!isOver) {
                step.run();
            }
        });
    }
}
