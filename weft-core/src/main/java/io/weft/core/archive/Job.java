package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.JobMessages.AskJob;
import io.weft.core.archive.JobMessages.CommitJob;
import io.weft.core.archive.JobMessages.JobInput;
import io.weft.core.archive.JobMessages.JobResult;
import io.weft.core.archive.JobMessages.RenewLease;
import io.weft.core.archive.JobMessages.RevokeLease;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one lease on a worker's loop: asks for its task, renews it, and commits the result. It gives up at the first failure, or when it
 * makes no progress, and the root then leases the task afresh. So the tasks need no retries of their own.
 */
final class Job {
    private static final int MOST_IDLE_TICKS = 120;
    private static final Failure ENDED = new Failure(Failure.Code.FENCED, "its lease has ended");
    private static final Failure STALLED = new Failure(Failure.Code.UNAVAILABLE, "it makes no progress");

    final Archiver.Worker worker;
    final Loop loop;
    final long generation;

    private final Set<CompletableFuture<?>> awaited = new LinkedHashSet<>();
    private final List<Runnable> onEnd = new ArrayList<>();

    /** An upload may land after its fenced job has been swept. So a job that ends without offering its result deletes what it stored. */
    private final List<Runnable> undoUploads = new ArrayList<>();

    private int idleTicks;
    private long mostIdleTicks = MOST_IDLE_TICKS;
    private int uploads;
    private boolean ended;

    private Job(Archiver.Worker worker, long generation) {
        this.worker = worker;
        this.loop = worker.cluster().loop();
        this.generation = generation;
    }

    /** For any thread. */
    static Job start(Archiver.Worker worker, long generation) {
        Job job = new Job(worker, generation);
        job.loop.execute(job::run);
        return job;
    }

    /** For any thread. */
    void cancel() {
        loop.execute(this::end);
    }

    /** A future for the next step. It fails if the job ends first, so that the task unwinds and releases what it holds. */
    <T> CompletableFuture<T> step() {
        noteProgress();
        CompletableFuture<T> step = new CompletableFuture<>();
        awaited.add(step);
        step.whenComplete((value, thrown) -> awaited.remove(step));
        return step;
    }

    /** Throws if the job has ended. */
    void noteProgress() {
        if (ended) {
            throw new Steps.Stopped(ENDED);
        }
        idleTicks = 0;
    }

    <R> CompletableFuture<R> askRoot(Request<R> request) {
        CompletableFuture<R> reply = step();
        worker.cluster().askRoot(request, reply::complete, Steps.failing(reply));
        return reply;
    }

    CompletableFuture<TopicFollower> syncTopics() {
        CompletableFuture<TopicFollower> synced = step();
        worker.topics().sync(() -> synced.complete(worker.topics()), Steps.failing(synced));
        return synced;
    }

    /** Reading it counts as progress. */
    ArchiveFile open(FileEntry entry) {
        ArchiveFile file = worker.manifest().open(entry);
        return new ArchiveFile(file.name(), file.info(), (offset, length) -> {
            idleTicks = 0;
            return ended
                    ? failedFuture(new Steps.Stopped(ENDED))
                    : file.source().get(offset, length);
        });
    }

    /** Takes over the bytes. It counts as progress for as long as it lasts, since the store's client gives up when no bytes move. */
    CompletableFuture<Done> upload(FileStore store, String name, ByteBuf bytes) {
        uploads++;
        return store.put(name, bytes).whenComplete((done, thrown) -> {
            uploads--;
            idleTicks = 0;
            if (ended) {
                store.delete(name);
            } else {
                undoUploads.add(() -> store.delete(name));
            }
        });
    }

    void onEnd(Runnable task) {
        onEnd.add(task);
    }

    void everyTick(Runnable task) {
        onEnd(loop.every(Archiver.TICK_NS, task)::cancel);
    }

    void fail(Failure cause) {
        if (!ended) {
            worker.cluster().askRoot(new RevokeLease(generation, cause), done -> {}, failure -> {});
            end();
        }
    }

    private void run() {
        everyTick(() -> {
            if (uploads == 0 && ++idleTicks > mostIdleTicks) {
                fail(STALLED);
            } else {
                worker.cluster().askRoot(new RenewLease(generation), done -> {}, failure -> {});
            }
        });
        askRoot(new AskJob(generation))
                .thenCompose(
                        input -> worker.manifest().verifyStore(input.samples()).thenCompose(done -> perform(input)))
                .thenCompose(this::commit)
                .whenComplete(
                        (done, thrown) -> loop.execute(thrown == null ? this::end : () -> fail(Steps.cause(thrown))));
    }

    private CompletableFuture<JobResult> perform(JobInput input) {
        noteProgress();
        if (input.task().kind() == Task.Kind.REFILL) {
            // A recovery's plan waits for it, and it may be waiting for an index that only the recovery brings back.
            mostIdleTicks = Times.REQUEST_NS / Archiver.TICK_NS;
        }
        JobFiles files = new JobFiles(this, input);
        return switch (input.task().kind()) {
            case COPY_LOG, COPY_LAZILY, COPY_EAGERLY -> new CopyJob(this, input, files).run();
            case TIDY -> TidyJob.run(this, input, files);
            case EXPIRE -> new UpkeepJobs(this, input).expire();
            case FOLD -> new UpkeepJobs(this, input).fold(files);
            case SWEEP -> new UpkeepJobs(this, input).sweep();
            case SURVEY -> new UpkeepJobs(this, input).survey();
            case CHECK -> new UpkeepJobs(this, input).check();
            case CUT, REFILL -> new CutJob(this, input, files).run();
            case ADOPT -> new AdoptJob(this, input, files).run();
        };
    }

    /** If the lease still runs after the last upload, any later sweep finds them all. */
    private CompletableFuture<Done> commit(JobResult result) {
        return (undoUploads.isEmpty() ? completedFuture(new Done()) : askRoot(new RenewLease(generation)))
                .thenCompose(running -> {
                    undoUploads.clear();
                    return askRoot(new CommitJob(generation, result));
                });
    }

    private void end() {
        if (!ended) {
            ended = true;
            List.copyOf(awaited).forEach(step -> Steps.failing(step).accept(ENDED));
            onEnd.forEach(Runnable::run);
            undoUploads.forEach(Runnable::run);
        }
    }
}
