package io.weft.core.retention;

import io.weft.core.catalog.ExcessWatch;
import io.weft.core.catalog.Retention;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.retention.Trims.PrepareTrim;
import io.weft.core.retention.Trims.TrimLog;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.topicindex.Indexers;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.PromotionHoles;
import io.weft.core.view.RequestedTrim;
import io.weft.core.view.Shortage;
import io.weft.protocol.front.Status;
import io.weft.protocol.time.Times;
import io.weft.protocol.topicindex.AskIndexers.Owners;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work of moving the log's start to where it is due. It keeps to one target until the log begins there, and the next
 * takes all that has become due meanwhile. So a slow trim is a long one, and retention keeps pace with any load that the indexers do.
 *
 * <p>If only a trim can get the log going again, because the disks are full or segments are lost, the indexers may be unable to
 * prepare it. Then it is forced after a while.
 *
 * <p>Indexers that keep being replaced may never last for the reads that an old position takes. Then the log's end is prepared instead,
 * and trimmed once it is due.
 */
final class Trimmer {
    private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
    private static final long TICK_NS = 20_000_000;

    /** Each trim costs every indexer a write, so retention begins no more than one in this long. */
    private static final long PERIOD_NS = 10 * TICK_NS;

    private static final long SAMPLE_PATIENCE_NS = 4 * PERIOD_NS;

    /** A trim that is not urgent waits for once or twice this long. */
    private static final long DEFERRAL_NS = 10 * PERIOD_NS;

    /** Far longer than a step takes. Groups that take longer to be looked at get bounds for their losses. */
    private static final long LATE_NS = Times.REQUEST_NS * 2 / 5;

    private static final long PATIENCE_NS = 1_500 * TICK_NS;

    /** With full disks, for indexers that can store and still do not get on. */
    private static final long FULL_PATIENCE_NS = 4 * PATIENCE_NS;

    /** A busy log is trimmed many times a second, so one line tells of all that retention took in this long. */
    private static final long LOG_PERIOD_NS = 500 * TICK_NS;

    private final Leadership leadership;
    private final Trims trims;
    private final RootState root;
    private final Retention retention;
    private final ExcessWatch excess;
    private final Map<String, Long> unlogged = new LinkedHashMap<>();
    private long loggedNs;

    /** Where the log is to begin next, or 0. */
    private long target;

    /** Once the target is prepared: what it still waits for. */
    private @Nullable Survey survey;

    private long begunNs;

    /** When it last chose a target, or found nothing due. */
    private long caughtUpNs;

    /** What was due when that was last noted, and the time before. */
    private long notedDue;

    private long overdue;
    private long notedNs;

    /** When the start last moved, or no admin waited for that. */
    private long requestMovedNs;

    /** When it first saw the admin's forced trim that is under way. */
    private long forcedSinceNs = Long.MAX_VALUE;

    private @Nullable ForcedStep forcedStep;

    private boolean waiting;

    /** When buckets of a growing log last changed their indexers, or this leader began. */
    private long indexersMovedNs;

    private long indexersMovedAt;
    private @Nullable Owners indexers;

    Trimmer(Leadership leadership, Trims trims) {
        this.leadership = leadership;
        this.trims = trims;
        this.root = trims.root;
        this.retention = trims.catalog.retention();
        this.excess = trims.catalog.excess();
        this.begunNs = leadership.loop().nowNs() - PERIOD_NS;
        this.caughtUpNs = begunNs;
        this.indexersMovedNs = begunNs - PATIENCE_NS;
        this.requestMovedNs = begunNs;
        this.notedNs = begunNs - DEFERRAL_NS;
        this.loggedNs = leadership.loop().nowNs() - LOG_PERIOD_NS;
    }

    void start() {
        noteIndexers();
        leadership.onViewChange(this::noteIndexers);
        leadership.every(TICK_NS, this::tick);
        leadership.onEnd(() -> {
            dropTarget();
            log();
        });
    }

    /** Whether a trim has waited for far longer than one takes. */
    boolean isStuck() {
        return target > 0 && waitedNs() > LATE_NS;
    }

    /** Whether an admin's trim is only slow, and needs nobody's help. It also waits out a short fault. */
    boolean isWorthWaitingFor() {
        long stillNs = leadership.loop().nowNs() - requestMovedNs;
        return needsHelp() ? stillNs < Times.REQUEST_NS : stillNs < FULL_PATIENCE_NS + PATIENCE_NS;
    }

    private boolean needsHelp() {
        Status.Archive archive = trims.archive.archiveStatus();
        long brokersDown = root.view().members().values().stream()
                .filter(member -> member.has(Role.BROKER) && !member.up())
                .count();
        return brokersDown > root.promisedFaults()
                || (archive != null && !archive.problem().isEmpty());
    }

    private void noteIndexers() {
        Owners now = Indexers.ownersIn(root.view());
        if (!now.equals(indexers) && root.end() > indexersMovedAt) {
            indexersMovedNs = leadership.loop().nowNs();
            indexersMovedAt = root.end();
        }
        indexers = now;
    }

    private void tick() {
        if (leadership.loop().nowNs() - loggedNs >= LOG_PERIOD_NS) {
            log();
        }
        long start = root.view().start();
        boolean isRequested = RequestedTrim.positionIn(root.view()) > start;

        if (RequestedTrim.positionIn(root.view()) <= ArchiveBounds.logStart(root.view())) {
            requestMovedNs = leadership.loop().nowNs();
        }
        if (waiting || (target == 0 && !isRequested && waitedNs() < PERIOD_NS)) {
            return;
        }
        Map<Integer, Long> spared = excess.spared();
        long due = Math.min(retention.due(spared), trims.archive.trimLimit());
        if (leadership.loop().nowNs() - notedNs >= DEFERRAL_NS) {
            notedNs = leadership.loop().nowNs();
            overdue = notedDue;
            notedDue = due;
        }
        boolean mayPrepareAhead = leadership.loop().nowNs() - indexersMovedNs < PATIENCE_NS
                && !isRequested
                && !Shortage.isIn(root.view())
                && trims.catalog.lostSegments() == 0;
        forcedSinceNs = trims.forcedEnd() > start
                ? Math.min(forcedSinceNs, leadership.loop().nowNs())
                : Long.MAX_VALUE;
        if (trims.forcedEnd() > start) {
            if (forcedStep == null || forcedStep.position <= start) {
                forcedStep = new ForcedStep(
                        trims,
                        retention.reach(trims.forcedEnd()),
                        leadership.loop().nowNs());
            }
            forceOnceSampled(forcedStep);
        } else if (mayPrepareAhead && trims.index.isTrimPointOutrun(due)) {
            dropTarget();
            submit(new PrepareTrim(0, true), done -> {});
        } else if (mayPrepareAhead && trims.index.isTrimPointAhead(due)) {
            begunNs = leadership.loop().nowNs();
        } else if (target > start && target <= due) {
            pursue(isRequested ? LATE_NS : PATIENCE_NS);
        } else {
            dropTarget();
            begunNs = leadership.loop().nowNs();
            long next = due > start ? Math.min(due, Math.max(overdue, retention.urgent(spared))) : due;
            if (next > start) {
                // An earlier leader's target comes first, or frequent elections would keep the log from being trimmed.
                long wanted = trims.index.wantedTrimPoint();
                target = wanted > start && wanted <= due ? wanted : choose(retention.reach(next), isRequested);
            } else {
                caughtUpNs = begunNs;
            }
            if (target > 0) {
                caughtUpNs = begunNs;
                pursue(PATIENCE_NS);
            }
        }
    }

    /** Any position but a sample's makes indexers read old digests from the disks. A busy log soon has one due, so retention waits for it. */
    private long choose(long due, boolean isRequested) {
        long sampled = isRequested ? due : trims.index.sampledAtOrBelow(due);
        return sampled > root.view().start() ? sampled : begunNs - caughtUpNs > SAMPLE_PATIENCE_NS ? due : 0;
    }

    private void pursue(long patienceNs) {
        boolean wouldBeUntold = !trims.index.hasOffsets() && trims.hasOldKafkaTopics.getAsBoolean();
        if (trims.isPrepared(target) && !wouldBeUntold) {
            trimOnceSurveyed();
        } else if (trims.index.wantedTrimPoint() != target) {
            submit(new PrepareTrim(target, false), done -> {});
        } else if (waitedNs() > patienceNs) {
            forceIfStopped(target);
        }
    }

    private void trimOnceSurveyed() {
        Survey current = survey;
        if (current == null) {
            begunNs = leadership.loop().nowNs();
            survey = new Survey(root.view().start(), target);
        } else if (current.batches.isDone() && (current.commits.isDone() || waitedNs() > LATE_NS)) {
            trim(target, false);
        } else if (waitedNs() > (trims.catalog.lostSegments() > 0 ? LATE_NS : FULL_PATIENCE_NS)) {
            trim(target, false);
        } else if (waitedNs() > LATE_NS) {
            // Shards may be unable to answer while the log is stopped, and then only this trim can help them.
            ifFull(() -> trim(target, false));
        }
    }

    /** A sample at the log's end takes no read, and tells later which of Kafka's commits have lost nothing. So it is worth a moment, as the step's own work is. */
    private void forceOnceSampled(ForcedStep step) {
        long nowNs = leadership.loop().nowNs();
        if (trims.index.lacksSampleFrom(step.position) && nowNs - forcedSinceNs <= DEFERRAL_NS) {
            if (trims.index.wantedTrimPoint() < step.position) {
                submit(new PrepareTrim(0, true), done -> {});
            }
        } else if (!step.isWorthDelaying() || nowNs - step.begunNs > DEFERRAL_NS) {
            trim(step.position, true, step.quiet());
        }
    }

    private void forceIfStopped(long position) {
        if (trims.catalog.lostSegments() > 0) {
            trim(position, true);
        } else {
            ifFull(() -> forceUnlessStoring(position));
        }
    }

    /** Runs a task if the log is stopped for lack of space. Ticks wait until it has submitted a command, or paused. */
    private void ifFull(Runnable task) {
        waiting = true;
        checkRoom(full -> {
            if (leadership.isActive() && full) {
                task.run();
            } else {
                pause();
            }
        });
    }

    private void checkRoom(Consumer<Boolean> onFull) {
        if (Shortage.isIn(root.view())) {
            onFull.accept(true);
        } else {
            BrokerRoom.findShortage(
                    leadership.loop(),
                    root.view().members().values(),
                    root.faults() + 1,
                    false,
                    barred -> onFull.accept(
                            barred.values().stream().anyMatch(cause -> cause.code() == Failure.Code.FULL)));
        }
    }

    /** Indexers have reserved space, so those that are only slow are worth waiting for. */
    private void forceUnlessStoring(long position) {
        if (!trims.index.hasOffsets() || waitedNs() > FULL_PATIENCE_NS) {
            trim(position, true);
            return;
        }
        trims.index.checkStoring(storing -> {
            if (storing) {
                pause();
            } else {
                trim(position, true);
            }
        });
    }

    private void pause() {
        leadership.loop().schedule(PERIOD_NS, () -> waiting = false);
    }

    private void trim(long position, boolean forced) {
        trim(position, forced, new long[0]);
    }

    private void trim(long position, boolean forced, long[] quiet) {
        long from = root.view().start();
        String cause = retention.causeOf(position);
        boolean isRequested = position <= RequestedTrim.positionIn(root.view());
        boolean uncounted = forced && !trims.isPrepared(position);
        submit(new TrimLog(position, forced, quiet), trimmed -> {
            if (trimmed.start() > from) {
                dropTarget();
                excess.onTrimmed();
                requestMovedNs = leadership.loop().nowNs();
                unlogged.merge(cause, PromotionHoles.in(root.view()).messagesIn(from, trimmed.start()), Long::sum);
                if (uncounted) {
                    LOG.warn(
                            "Forced the trim of positions {} to {}. They were not counted, so Kafka's offsets jump,"
                                    + " and every reader below them is told of a loss",
                            from,
                            trimmed.start() - 1);
                }
                if (isRequested) {
                    log();
                }
            }
        });
    }

    private <R> void submit(Request<R> command, Consumer<R> onApplied) {
        waiting = true;
        leadership.submit(
                command,
                reply -> {
                    waiting = false;
                    onApplied.accept(reply);
                },
                failure -> waiting = false);
    }

    private void dropTarget() {
        if (survey != null) {
            survey.wanted = false;
        }
        survey = null;
        target = 0;
    }

    private long waitedNs() {
        return leadership.loop().nowNs() - begunNs;
    }

    private void log() {
        unlogged.forEach((cause, messages) -> {
            loggedNs = leadership.loop().nowNs();
            LOG.info(
                    "Trimmed {} messages, up to position {}, because of {}",
                    messages,
                    root.view().start(),
                    cause);
        });
        unlogged.clear();
    }

    /** The noting of what a prepared trim will pass. */
    private final class Survey {
        private final CompletableFuture<Void> commits;
        private final CompletableFuture<Void> batches;
        private volatile boolean wanted = true;

        Survey(long from, long to) {
            commits = trims.lags.noteCommits(from, to, () -> wanted);
            batches = trims.lags.noteBatches(from, to, () -> wanted);
        }
    }
}
