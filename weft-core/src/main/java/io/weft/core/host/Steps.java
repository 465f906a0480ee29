package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Long work on a loop, written as a chain of futures that all complete on that loop. */
public final class Steps {
    private Steps() {}

    /** Takes one step after another for as long as they answer true. Other tasks get their turn in between. */
    public static CompletableFuture<Void> repeat(Loop loop, Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        next(loop, step, done);
        return done;
    }

    public static <T> CompletableFuture<Void> forEach(
            Loop loop, Iterable<T> items, Function<T, CompletableFuture<?>> step) {
        Iterator<T> left = items.iterator();
        return repeat(
                loop,
                () -> left.hasNext()
                        ? step.apply(left.next()).thenApply(result -> true)
                        : CompletableFuture.completedFuture(false));
    }

    /** Fetches about {@code stepBytes} from the start of a run of records, and at least one, onto the heap. */
    public static CompletableFuture<ByteBuf> fetch(
            Loop loop, Fetcher fetcher, RecordRef run, int stepBytes, long timeoutNs) {
        return fetch(fetcher, run, stepBytes, (fetch, giveUp) -> loop.schedule(timeoutNs, giveUp));
    }

    /** The same, but it fails only if for so long no replica has been sending, or has said to wait. */
    public static CompletableFuture<ByteBuf> fetchPatiently(
            Loop loop, Fetcher fetcher, RecordRef run, int stepBytes, long silenceNs) {
        long[] heardNs = {loop.nowNs()};
        return fetch(
                fetcher,
                run,
                stepBytes,
                (fetch, giveUp) -> loop.every(Times.HOUSEKEEPING_NS, () -> {
                    if (fetch.isProgressing()) {
                        heardNs[0] = loop.nowNs();
                    } else if (loop.nowNs() - heardNs[0] > silenceNs) {
                        giveUp.run();
                    }
                }));
    }

    private static CompletableFuture<ByteBuf> fetch(
            Fetcher fetcher, RecordRef run, int stepBytes, BiFunction<Fetcher.Fetch, Runnable, Loop.Timer> watch) {
        CompletableFuture<ByteBuf> records = new CompletableFuture<>();
        Fetcher.Fetch fetch = fetcher.fetchSome(
                run.segment(),
                run.offset(),
                stepBytes,
                run.end(),
                borrowed -> records.complete(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(borrowed))),
                failing(records));
        Loop.Timer timeout = watch.apply(fetch, () -> {
            fetch.cancel();
            failing(records).accept(new Failure(Failure.Code.UNAVAILABLE, "no broker serves segment " + run.segment()));
        });
        return records.whenComplete((bytes, thrown) -> timeout.cancel());
    }

    /** Ends when all have, even if one fails. */
    public static <T> CompletableFuture<List<T>> all(List<? extends CompletableFuture<? extends T>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        done -> parts.stream().<T>map(CompletableFuture::join).toList());
    }

    /** Runs one of two callbacks in a later task. An exception that is no {@link Failure} escapes there, like any other bug. */
    public static <T> void await(
            Loop loop, CompletableFuture<T> future, Consumer<T> onValue, Consumer<Failure> onFailure) {
        future.whenComplete((value, thrown) -> loop.execute(() -> {
            if (thrown == null) {
                onValue.accept(value);
            } else if (thrown instanceof Stopped || thrown.getCause() instanceof Stopped) {
                onFailure.accept(cause(thrown));
            } else {
                throw new IllegalStateException("a chain of steps has failed", thrown);
            }
        }));
    }

    /** Fails a future with a {@link Stopped}. */
    public static Consumer<Failure> failing(CompletableFuture<?> future) {
        return failure -> future.completeExceptionally(new Stopped(failure));
    }

    /** The failure that ended a chain. */
    public static Failure cause(Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown;
        return cause instanceof Stopped stopped ? stopped.failure : new Failure(Failure.Code.INVALID, cause.toString());
    }

    private static void next(Loop loop, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> done) {
        CompletableFuture.supplyAsync(step, loop)
                .thenCompose(started -> started)
                .whenComplete((more, thrown) -> {
                    if (thrown != null) {
                        done.completeExceptionally(thrown);
                    } else if (more) {
                        next(loop, step, done);
                    } else {
                        done.complete(null);
                    }
                });
    }

    /** Carries a {@link Failure} through a chain. */
    public static final class Stopped extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient Failure failure;

        public Stopped(Failure failure) {
            super(failure.message(), null, false, false);
            this.failure = failure;
        }
    }
}
