package io.weft.testing.product;

import static java.time.Duration.ofSeconds;

import io.weft.client.PlannedRecovery;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.admin.RecoveryMessages.Fate;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.TopicRange;
import io.weft.testing.product.Removal.Effect;
import io.weft.testing.product.Removal.Path;
import io.weft.testing.recovery.Site;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Destroys every copy of a few segments or objects, accepts the plans of recoveries, and enters in the ledger just what those name. */
final class Recoveries {
    private final Stage stage;
    private final Operator operator;
    private PlannedRecovery planned;

    Recoveries(Stage stage, Operator operator) {
        this.stage = stage;
        this.operator = operator;
    }

    void loseSegments() {
        new Site(stage.cluster).killAll();
        try {
            SortedSet<Long> all = new TreeSet<>();
            for (SimMachine machine : stage.cluster.machines()) {
                all.addAll(StoredCopies.on(machine.disk()).keySet());
            }
            List<Long> lost = few(all);
            for (SimMachine machine : stage.cluster.machines()) {
                StoredCopies.lose(machine.disk(), lost);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        stage.cluster.ids().forEach(stage.cluster::start);
    }

    void loseObjects() {
        Set<String> all = stage.world.objectStore().files().keySet();
        few(all).forEach(all::remove);
    }

    /** Plans until nothing is left to give up. */
    void recover(Consumer<RecoveryPlan> onAccepted) {
        for (int plans = 0; plans < 10; plans++) {
            stage.world.run(ofSeconds(5));
            stage.endClients();
            if (!operator.command(
                    "plan a recovery",
                    () -> stage.admin()
                            .planRecovery(work -> stage.note("the recovery: %s", work))
                            .thenAccept(made -> planned = made))) {
                continue;
            }
            RecoveryPlan plan = planned.plan();
            if (plan.givesUpNothing()) {
                return;
            }
            stage.note("the plan gives up %s, and %s", plan.lostPositions(), planned.archive());
            List<Removal> removals = removalsOf(
                    plan,
                    planned.archive() == null ? List.of() : planned.archive().ranges());
            removals.forEach(stage.ledger::add);
            if (operator.command("accept the plan", planned::accept)) {
                stage.mandate.uncountedTo = stage.cluster.status().localStart();
                onAccepted.accept(plan);
            } else {
                removals.forEach(stage.ledger::withdraw);
            }
        }
        throw new AssertionError("recoveries do not end");
    }

    private <T> List<T> few(Set<T> all) {
        List<T> drawn = Stream.generate(() -> stage.pick(List.copyOf(all)))
                .limit(Math.min(all.size(), 1 + stage.random.nextInt(4)))
                .distinct()
                .toList();
        stage.note("%s are lost, of %d", drawn, all.size());
        return drawn;
    }

    private List<Removal> removalsOf(RecoveryPlan plan, List<TopicRange> ranges) {
        Predicate<Sent> ofLog = sent -> names(ranges, Mandate.LOG, sent, Fate.LOST)
                || plan.lostPositions().stream()
                        .anyMatch(range -> range.first() <= sent.position() && sent.position() < range.end());
        Function<Fate, Predicate<Sent>> ofTopic = fate -> sent -> names(ranges, sent.topic(), sent, fate);
        long nowNs = stage.world.nowNs();
        String cause = "plan " + plan.id();
        return List.of(
                new Removal(nowNs, cause, Effect.POSSIBLE, Set.of(Path.NAMED_TOPICS), ofTopic.apply(Fate.LOST)),
                new Removal(nowNs, cause, Effect.THINNED, Set.of(Path.KAFKA), ofTopic.apply(Fate.LOST)),
                new Removal(nowNs, cause, Effect.THINNED, Path.BY_TOPIC, ofTopic.apply(Fate.THINNED)),
                new Removal(nowNs, cause, Effect.GIVEN_UP, Set.of(Path.WHOLE_LOG), ofLog),
                new Removal(
                        nowNs,
                        cause,
                        Effect.GIVEN_UP,
                        Path.BY_TOPIC,
                        ofLog.and(ofTopic.apply(Fate.KEPT).negate())));
    }

    private static boolean names(List<TopicRange> ranges, String topic, Sent sent, Fate fate) {
        return ranges.stream()
                .anyMatch(range -> range.topic().equals(topic)
                        && range.fate() == fate
                        && range.first() <= sent.position()
                        && sent.position() < range.end());
    }
}
