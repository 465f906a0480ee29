package io.weft.core.epochlog;

import io.weft.client.read.Subscription;
import io.weft.core.epoch.EpochSource;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.segment.Fetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's {@link IndexServer}, for the roles on its other loops. What they ask before the node has joined waits. */
public final class LocalIndex implements EpochSource {
    private final Loop loop;
    private final List<Consumer<IndexServer>> early = new ArrayList<>();
    private @Nullable IndexServer server;

    LocalIndex(Loop loop) {
        this.loop = loop;
    }

    @Override
    public Subscription follow(Loop shardLoop, long firstEpoch, int firstBucket, int endBucket, Listener listener) {
        ShardFollower follower = new ShardFollower(loop, shardLoop, firstEpoch, firstBucket, endBucket, listener);
        onServer(started -> started.add(follower));
        return follower;
    }

    Loop loop() {
        return loop;
    }

    void onStarted(IndexServer started) {
        server = started;
        early.forEach(task -> task.accept(started));
        early.clear();
    }

    void add(DigestScan scan) {
        onServer(started -> started.add(scan));
    }

    void wake(DigestScan scan) {
        onServer(started -> started.pump(scan));
    }

    void askForMore(DigestScan scan, List<Digest> passed) {
        onServer(started -> {
            scan.askForMore(passed);
            started.pump(scan);
        });
    }

    /** Completes a future on the caller's loop with the times of the epochs from a position on. It waits until the caller ends that future. */
    public void timesFrom(Loop caller, long position, CompletableFuture<EpochTimes> answer) {
        onServer(started -> started.questions().timesFrom(caller, position, answer));
    }

    /** One that answers on the caller's loop. */
    public Fetcher.Locator locator(Loop caller) {
        return (request, onReply, onFailure) -> onServer(started -> started.locator()
                .locate(
                        request,
                        replicas -> caller.execute(() -> onReply.accept(replicas)),
                        failure -> caller.execute(() -> onFailure.accept(failure))));
    }

    private void onServer(Consumer<IndexServer> task) {
        loop.execute(() -> {
            if (server == null) {
                early.add(task);
            } else {
                task.accept(server);
            }
        });
    }
}
