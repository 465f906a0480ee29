package io.weft.core.store;

import io.weft.core.host.Host;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loops that wait for the disk on behalf of one loop that must not. They are started as they are needed, up to a limit,
 * beyond which jobs wait their turn. Callers bound how many jobs they have.
 */
public final class DiskLoops {
    private final Host host;
    private final Loop owner;
    private final String name;
    private final int limit;
    private final ArrayDeque<Worker> idle = new ArrayDeque<>();
    private final ArrayDeque<Job> waiting = new ArrayDeque<>();
    private int started;

    /** Work for a disk loop. The object may be used again once it is done. */
    public interface Job {
        void run() throws IOException;

        /** Runs on the owner, with what {@link #run} threw. */
        void onDone(@Nullable IOException failure);
    }

    /** A computation that uses the disk. */
    public interface Work<T> {
        T run() throws IOException;
    }

    /** Work that has no result. */
    interface Action {
        void run() throws IOException;
    }

    public DiskLoops(Host host, Loop owner, String name, int limit) {
        this.host = host;
        this.owner = owner;
        this.name = name;
        this.limit = limit;
    }

    /** For a job that is not expected to wait for long. */
    public static void runHere(Job job) {
        IOException failure = null;
        try {
            job.run();
        } catch (IOException e) {
            failure = e;
        }
        job.onDone(failure);
    }

    public void submit(Job job) {
        if (idle.isEmpty() && started < limit) {
            idle.add(new Worker(host.newLoop(name + "-" + started++)));
        }
        if (idle.isEmpty()) {
            waiting.add(job);
        } else {
            idle.removeLast().start(job);
        }
    }

    public <T> void submit(Work<T> work, Consumer<T> onResult, Consumer<IOException> onFailure) {
        submit(new Job() {
            private Runnable outcome = () -> {};

            @Override
            public void run() throws IOException {
                T result = work.run();
                outcome = () -> onResult.accept(result);
            }

            @Override
            public void onDone(@Nullable IOException failure) {
                if (failure == null) {
                    outcome.run();
                } else {
                    onFailure.accept(failure);
                }
            }
        });
    }

    /** {@code onDone} gets what the action threw, or null. */
    void run(Action action, Consumer<@Nullable IOException> onDone) {
        submit(
                () -> {
                    action.run();
                    return action;
                },
                done -> onDone.accept(null),
                onDone::accept);
    }

    private final class Worker {
        private final Loop loop;
        private final Runnable work = this::work;
        private final Runnable finish = this::finish;
        private final ArrayDeque<Job> running = new ArrayDeque<>(1);
        private @Nullable IOException failure;

        Worker(Loop loop) {
            this.loop = loop;
        }

        void start(Job job) {
            running.add(job);
            failure = null;
            loop.execute(work);
        }

        private void work() {
            try {
                running.getFirst().run();
            } catch (IOException e) {
                failure = e;
            }
            owner.execute(finish);
        }

        private void finish() {
            Job job = running.removeFirst();
            IOException thrown = failure;
            if (waiting.isEmpty()) {
                idle.add(this);
            } else {
                start(waiting.removeFirst());
            }
            job.onDone(thrown);
        }
    }
}
