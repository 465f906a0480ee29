package io.weft.client;

import io.weft.client.read.ReadLoop;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * For Weft's own use: one read of a range of some slots of a topic, which runs on a client's loop and never blocks it.
 *
 * @hidden
 */
public final class TopicScan {
    private static final int MESSAGES_IN_A_TURN = 1024;

    private final ReaderBuilder builder;
    private final ReadLoop home;
    private final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private LongSupplier compactedTo = () -> 0;
    private boolean asStored;
    private boolean pausing;

    /** It runs on the client's first loop. */
    public TopicScan(Weft weft, String topic, Slots slots, long from, long to) {
        this.home = weft.homeLoop();
        this.builder = weft.reader()
                .filter(new Filter(List.of(topic), slots))
                .from(from)
                .until(to)
                .bufferBytes(Batches.MAX_BYTES / 4);
    }

    /** A node's client for scans that load a shard's keys. Call it on the loop. */
    public static Weft keysClient(Loop loop, String address) {
        Weft weft = Internals.inNode(List.of(loop), address);
        weft.homeLoop().loadKeysOnly();
        return weft;
    }

    /** Reads the log itself, with what floors hide and compaction drops. */
    public void readAsStored() {
        asStored = true;
    }

    /** Begins with whatever the topic keeps, also below its range, so what it does not find may have been there. */
    public void readWhatIsKept() {
        builder.fromKept(0);
    }

    /** Reads on beyond its range, as far as compaction may have replaced the range's messages with later ones. */
    void readReplacements() {
        builder.moveEndWithCompaction();
    }

    /** By what it has read so far, compaction may have dropped messages below this position. Call it on its loop. */
    public long compactedTo() {
        return compactedTo.getAsLong();
    }

    public void readOnly(byte[] key) {
        builder.key(key);
    }

    /**
     * Begins, and returns what cancels it. Call both on its loop. Unless it is cancelled, one of the last two callbacks runs.
     *
     * @param pace is given, after each turn's messages, what goes on to the next
     */
    public Runnable start(Consumer<MessageView> onMessage, Executor pace, Runnable onEnd, Consumer<Failure> onFailure) {
        builder.filesFirst(!asStored)
                .openAsync(home, asStored)
                .thenAcceptAsync(reader -> follow(reader, onMessage, pace), home.loop())
                .exceptionallyAsync(
                        thrown -> {
                            done.completeExceptionally(thrown.getCause());
                            return null;
                        },
                        home.loop());
        done.whenCompleteAsync(
                (finished, thrown) -> {
                    if (thrown != null) {
                        Failure.Code code = thrown instanceof WeftException known ? known.code() : Failure.Code.INVALID;
                        onFailure.accept(new Failure(code, String.valueOf(thrown.getMessage())));
                    } else if (finished) {
                        onEnd.run();
                    }
                },
                home.loop());
        return () -> done.complete(false);
    }

    private void follow(Reader reader, Consumer<MessageView> onMessage, Executor pace) {
        compactedTo = reader.floors::compactedTo;
        // A handler may cancel the scan, and a reader cannot close within its poll.
        done.whenComplete((finished, thrown) -> home.loop().execute(reader::closeAsync));
        reader.onNews(() -> {
            if (!woken.getAndSet(true)) {
                home.loop().execute(() -> poll(reader, onMessage, pace));
            }
        });
        poll(reader, onMessage, pace);
    }

    private void poll(Reader reader, Consumer<MessageView> onMessage, Executor pace) {
        woken.set(false);
        if (pausing || done.isDone()) {
            return;
        }
        try {
            // A poll also returns nothing after a long stretch without a wanted message, and no news need follow that.
            long before = reader.position();
            if (reader.poll(Duration.ZERO, MESSAGES_IN_A_TURN, onMessage) > 0 || reader.position() > before) {
                pausing = true;
                pace.execute(() -> home.loop().execute(() -> {
                    pausing = false;
                    poll(reader, onMessage, pace);
                }));
            } else if (reader.isFinished()) {
                done.complete(true);
            }
        } catch (WeftException e) {
            done.completeExceptionally(e);
        }
    }
}
