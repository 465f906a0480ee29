package io.weft.testing.product;

import static java.time.Duration.ofSeconds;

import io.weft.testing.cluster.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * One seed's run of all features together. In each round an operator gives random commands amid load, readers and faults. Then the
 * faults heal, and everything is read on every path. Odd seeds have a bucket, a quarter have a standby, and a quarter change f.
 * From {@link Stage#FIRST_WASTEFUL_SEED} on they have {@link Wasters} too.
 *
 * <p>The rule: each acknowledged message is readable on every path, at one position and one offset, unless a setting, a command or an
 * accepted plan removed it. A reader is told of each real loss, and of no other. Unless it is told, it ends on each key's true state in a
 * compacted topic. {@link RemovalCheck} holds the root to that, {@link Account} and {@link KeyStates} each reader, and {@link OffsetBook} the offsets.
 */
public final class ProductSimulation {
    private static final int ROUNDS = 3;
    private static final int COMMANDS_IN_A_ROUND = 20;

    private final Stage stage;
    private final RootWatch watch;
    private final OffsetBook book;
    private final Writers writers;
    private final Transactors transactors;
    private final KafkaTransactors kafkaTransactors;
    private final Wasters wasters;
    private final Audience audience;
    private final Operator operator;
    private final TopicOperator topics;
    private final GroupOperator groups;
    private final Backups backups;
    private final FaultsOperator faultsOperator;
    private final Standbys standbys;

    /** What a run did. Two runs of one seed give equal results. */
    record Result(int acknowledged, long checkedCommands, long bytesThroughHeads, long events) {}

    private ProductSimulation(long seed) {
        stage = new Stage(seed);
        watch = new RootWatch(stage);
        book = new OffsetBook(stage);
        writers = new Writers(stage);
        transactors = new Transactors(stage, writers);
        kafkaTransactors = new KafkaTransactors(stage, writers);
        wasters = new Wasters(stage, writers);
        audience = new Audience(stage, book);
        operator = new Operator(stage, book);
        topics = new TopicOperator(stage, operator, writers);
        groups = new GroupOperator(stage, operator, audience);
        backups = new Backups(stage);
        faultsOperator = new FaultsOperator(stage, operator);
        standbys = new Standbys(stage, watch);
    }

    /** Runs the seeds from the first argument to below the second on all cores, and prints each failure. */
    public static void main(String[] args) {
        LongAdder messages = new LongAdder();
        Simulation.runSeeds(
                args, seed -> messages.add(run(seed).acknowledged), () -> messages + " messages acknowledged");
    }

    static Result run(long seed) {
        return new ProductSimulation(seed).run();
    }

    private Result run() {
        stage.cluster.start();
        TopicOperator.NAMES.forEach(topics::establish);
        audience.gather();
        if (stage.hasStandby) {
            standbys.start();
        }
        for (int round = 0; round < ROUNDS; round++) {
            playRound();
            backups.finish();
            if (stage.changesFaults) {
                faultsOperator.destroyAsManyAsPromised();
            }
            if (stage.random.nextInt(3) == 0) {
                loseAndRecover();
            }
            audit();
            if (stage.hasStandby) {
                changeSites();
            }
            if (backups.hasAny() && stage.random.nextInt(ROUNDS - round) == 0) {
                restore();
            }
        }
        if (stage.hasStandby) {
            failBack();
        }
        return new Result(
                stage.ledger.messages.size(), watch.commands(), audience.bytesThroughHeads, stage.world.eventCount());
    }

    private void playRound() {
        List<Runnable> commands = drawCommands();
        writers.start();
        transactors.start();
        kafkaTransactors.start();
        if (stage.wastes) {
            operator.limitLogBytes();
            wasters.start();
        }
        FaultSpells faults = new FaultSpells(stage);
        for (int i = 0; i < COMMANDS_IN_A_ROUND; i++) {
            stage.world.run(stage.upTo(ofSeconds(6)));
            stage.pick(commands).run();
        }
        faults.end();
        if (stage.wastes) {
            wasters.stop();
        }
        transactors.stop();
        kafkaTransactors.stop();
        writers.stop();
    }

    /** A round leaves some kinds out, so that those which remove much do not always hide the others' mistakes. */
    private List<Runnable> drawCommands() {
        List<Runnable> commands = new ArrayList<>(List.of(operator::trim, topics::changeSetting, topics::moveLoad));
        Stream.<Runnable>of(
                        topics::changeSetting,
                        topics::addPartition,
                        topics::delete,
                        topics::deleteAnyIfEmpty,
                        operator::deleteRecords,
                        this::cutHistories,
                        operator::changeLogRetention,
                        operator::forceTrim,
                        backups::begin,
                        groups::evict,
                        groups::skip,
                        groups::look,
                        audience::addAny)
                .filter(command -> stage.random.nextBoolean())
                .forEach(commands::add);
        if (stage.changesFaults) {
            commands.add(faultsOperator::change);
        }
        if (stage.hasStandby) {
            commands.addAll(List.of(standbys::disturb, standbys::disturb));
        }
        return commands;
    }

    /** A reader begins just after one partition of a compacted topic has lost its records. */
    private void cutHistories() {
        String topic = stage.pick(TopicOperator.COMPACTED);
        operator.deleteRecentRecords(topic);
        audience.addOf(topic);
    }

    private void loseAndRecover() {
        stage.cluster.awaitHealthy();
        Recoveries recoveries = new Recoveries(stage, operator);
        audience.leaveDuring(() -> book.renumberDuring(() -> {
            if (stage.hasBucket && stage.random.nextBoolean()) {
                backups.forget();
                recoveries.loseObjects();
            } else {
                recoveries.loseSegments();
            }
            recoveries.recover(audience::onRecovery);
        }));
    }

    /** The standby has three nodes, which is too few for a change of f. */
    private void changeSites() {
        if (stage.random.nextBoolean()) {
            audience.leaveDuring(() -> standbys.switchAndReturn(operator));
        } else if (!stage.changesFaults) {
            backups.forget();
            audience.leaveDuring(() -> book.renumberDuring(standbys::promote));
        }
        audit();
    }

    /** The cluster that has failed back is then the primary for one more round. */
    private void failBack() {
        backups.forget();
        audience.leaveDuring(() -> book.renumberDuring(standbys::promoteAndFailBack));
        audit();
        audience.leaveDuring(standbys::switchForGood);
        playRound();
        backups.finish();
        audit();
    }

    private void restore() {
        audience.leaveDuring(() -> book.renumberDuring(() -> backups.restore(watch)));
        book.forget();
        audience.gather();
        audit();
    }

    private void audit() {
        stage.cluster.awaitHealthy();
        stage.cluster.awaitStatus("all is in two racks", report -> report.segmentsInTooFewRacks() == 0);
        stage.note("an audit begins");
        audience.audit();
        watch.awaitFloors();
        stage.ledger.settle();
        if (stage.hasStandby) {
            standbys.replaceIfStopped();
            stage.note("an audit of the standby begins");
            audience.auditAt(standbys.catchUp());
        }
    }
}
