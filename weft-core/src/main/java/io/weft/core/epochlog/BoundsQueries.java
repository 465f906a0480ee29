package io.weft.core.epochlog;

import io.weft.core.context.Cluster;
import io.weft.core.epochlog.EpochMessages.AskProgress;
import io.weft.core.epochlog.EpochMessages.Progress;
import io.weft.core.host.Steps;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.index.IndexMessages.Bounds;
import io.weft.protocol.index.IndexMessages.Found;
import io.weft.protocol.index.IndexMessages.SeekTime;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.wire.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Answers readers' questions about bounds and times, so that the root hears each question from
 * a node once, however many readers ask it.
 */
final class BoundsQueries {
    /** Beyond this many that wait, a question is refused as unavailable. */
    private static final int MOST_WAITING = 65_536;

    private final Epochs epochs;
    private final WaitingQuestions<Seek> seeks;
    private final WaitingQuestions<BooleanSupplier> times;
    private final SharedQuestion<Consumer<Asker>> rootProgress;

    BoundsQueries(Cluster cluster, Epochs epochs, Routes routes) {
        this.rootProgress = new SharedQuestion<>(onAnswer -> cluster.askRoot(
                new AskProgress(),
                answer -> onAnswer.accept(asker -> asker.then.accept(answer)),
                failure -> onAnswer.accept(asker -> asker.reply.fail(failure))));
        this.epochs = epochs;
        this.times = new WaitingQuestions<>(cluster.loop(), BooleanSupplier::getAsBoolean);
        this.seeks = new WaitingQuestions<>(cluster.loop(), this::answer);
        routes.onRequest(AskBounds.class, this::onAskBounds).onRequest(SeekTime.class, this::onSeekTime);
    }

    boolean awaitsEpochs() {
        return seeks.size() + times.size() > 0;
    }

    /** Answers the seeks that waited for epochs. */
    void pump() {
        seeks.retry();
        times.retry();
    }

    /** Completes a future on the caller's loop, unless the caller has ended it. */
    void timesFrom(Loop caller, long position, CompletableFuture<EpochTimes> answer) {
        times.ask(() -> {
            EpochLookup lookup = epochs.find(Key.POSITION, position);
            if (lookup instanceof EpochLookup.Found found) {
                EpochTimes known = EpochTimes.of(found.epochs());
                caller.execute(() -> answer.complete(known));
            } else if (lookup == EpochLookup.Missing.TRIMMED) {
                caller.execute(() -> Steps.failing(answer)
                        .accept(new Failure(Failure.Code.TRIMMED, "position " + position + " has been trimmed")));
            }
            return lookup != EpochLookup.Missing.NOT_YET || answer.isDone();
        });
    }

    private void onAskBounds(AskBounds ask, Reply<Bounds> reply) {
        withProgress(
                reply,
                progress -> reply.send(
                        new Bounds(progress.start(), progress.end(), progress.hasArchive(), progress.onlyArchived())));
    }

    private void onSeekTime(SeekTime seek, Reply<Found> reply) {
        withProgress(reply, progress -> seeks.ask(new Seek(seek, progress, reply)));
    }

    private boolean answer(Seek seek) {
        Progress progress = seek.progress;
        if (!seek.reply.session().isOpen() || epochs.endEpoch() < progress.nextEpoch()) {
            return !seek.reply.session().isOpen();
        }
        EpochLookup lookup = epochs.find(Key.TIME, seek.request.wallMs());
        if (lookup instanceof EpochLookup.Found found) {
            seek.reply.send(
                    new Found(Math.max(progress.start(), found.epochs().get(0).firstPosition())));
        } else if (lookup == EpochLookup.Missing.TRIMMED) {
            withProgress(seek.reply, fresh -> seek.reply.send(new Found(fresh.start())));
        } else if (epochs.isAfterAll(seek.request.wallMs())) {
            seek.reply.send(new Found(progress.end()));
        } else {
            return false;
        }
        return true;
    }

    private void withProgress(Reply<?> reply, Consumer<Progress> then) {
        if (admit(reply)) {
            rootProgress.ask(outcome -> outcome.accept(new Asker(reply, then)));
        }
    }

    private boolean admit(Reply<?> reply) {
        boolean room = rootProgress.waiting() + seeks.size() < MOST_WAITING;
        if (!room) {
            reply.fail(Failure.Code.UNAVAILABLE, "this index server has too many open questions: ask another");
        }
        return room;
    }

    private record Asker(Reply<?> reply, Consumer<Progress> then) {}

    private record Seek(SeekTime request, Progress progress, Reply<Found> reply) {}
}
