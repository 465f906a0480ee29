package io.weft.client.read;

import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Pull} on a worker's loop, which reads and checks its frames, for a listener on the home loop. */
final class RemotePull implements ChunkSource.Listener {
    private final Loop home;
    private final Loop away;
    private final ChunkSource.Listener listener;

    /** Belongs to the worker's loop. */
    private @Nullable Pull pull;

    /** Belongs to the home loop. */
    private boolean closed;

    RemotePull(
            Loop home,
            ReadContext worker,
            ChunkSource.Listener listener,
            BiFunction<FeedClient, ChunkSource.Listener, Pull> open) {
        this.home = home;
        this.away = worker.loop();
        this.listener = listener;
        hop(away, () -> pull = open.apply(worker.feeds(), this));
    }

    void grant(int bytes) {
        hop(away, () -> Objects.requireNonNull(pull).grant(bytes));
    }

    /** No call to the listener follows. */
    void close() {
        closed = true;
        hop(away, () -> Objects.requireNonNull(pull).close());
    }

    @Override
    public void onChunk(Chunk chunk) {
        hop(home, () -> {
            if (closed) {
                chunk.release();
            } else {
                listener.onChunk(chunk);
            }
        });
    }

    @Override
    public void onProgress() {
        hop(home, () -> {
            if (!closed) {
                listener.onProgress();
            }
        });
    }

    @Override
    public void onFailure(Failure failure) {
        hop(home, () -> {
            if (!closed) {
                listener.onFailure(failure);
            }
        });
    }

    private void hop(Loop target, Runnable task) {
        if (home == away) {
            task.run();
        } else {
            target.execute(task);
        }
    }
}
