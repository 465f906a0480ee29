package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.WeftException;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An application that polls its reader every two milliseconds, and keeps all that it gets. */
public final class App {
    public final SimMachine machine;
    public final Reader reader;
    public final List<Message> messages = new ArrayList<>();

    /** When each message arrived. */
    public final List<Long> timesNs = new ArrayList<>();

    public WeftException failure;
    public int refusedCommits;
    private final SimWorld world;
    private boolean polling = true;
    private boolean committing;
    private CompletableFuture<Void> commit = CompletableFuture.completedFuture(null);
    private long committedPosition = -1;

    public App(SimWorld world, SimMachine machine, Reader reader) {
        this.machine = machine;
        this.reader = reader;
        this.world = world;
        Loop loop = machine.newLoop();
        loop.execute(() -> loop.every(2_000_000, this::step));
    }

    /** From now on it commits after each poll that moved it, and waits for that before the next. */
    public App committing() {
        committing = true;
        return this;
    }

    public App polling(boolean on) {
        polling = on;
        return this;
    }

    public CompletableFuture<Void> close() {
        polling = false;
        return reader.closeAsync();
    }

    public List<Long> positions() {
        return messages.stream().map(Message::position).toList();
    }

    public long bytesReceived() {
        return machine.traffic().bytesReceived(Service.FETCH)
                + machine.traffic().bytesReceived(Service.FEED)
                + machine.traffic().bytesReceived(Service.INDEX);
    }

    /** The longest wait between two messages. */
    public Duration longestStall() {
        long longestNs = 0;
        for (int i = 1; i < timesNs.size(); i++) {
            longestNs = Math.max(longestNs, timesNs.get(i) - timesNs.get(i - 1));
        }
        return Duration.ofNanos(longestNs);
    }

    private void step() {
        if (!polling || !commit.isDone()) {
            return;
        }
        try {
            reader.poll(Duration.ZERO, view -> {
                Message message = view.toMessage();
                assertThat(view.key()).isEqualTo(ByteBuffer.wrap(message.key()));
                assertThat(view.value()).isEqualTo(ByteBuffer.wrap(message.value()));
                messages.add(message);
                timesNs.add(world.nowNs());
            });
            failure = null;
        } catch (WeftException e) {
            failure = e;
        }
        if (committing && reader.position() != committedPosition) {
            committedPosition = reader.position();
            commit = reader.commitAsync().exceptionally(refusal -> {
                refusedCommits++;
                committedPosition = -1;
                return null;
            });
        }
    }

    @Override
    public String toString() {
        return machine.toString();
    }
}
