package io.weft.client;

import io.weft.client.read.ReadLoop;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.index.IndexMessages.Found;
import io.weft.protocol.index.IndexMessages.SeekTime;
import io.weft.protocol.wire.Request;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Questions about the log as a whole. Each fails with a {@link WeftException} if the cluster cannot answer. */
public final class Log {
    private final Weft weft;
    private final ReadLoop home;

    Log(Weft weft, ReadLoop home) {
        this.weft = weft;
        this.home = home;
    }

    /** The end lies after everything that was acknowledged, to anyone, before this was called. */
    public Bounds bounds() {
        return weft.await(boundsAsync());
    }

    public CompletableFuture<Bounds> boundsAsync() {
        return ask(new AskBounds()).thenApply(bounds -> new Bounds(bounds.start(), bounds.end()));
    }

    /** The first kept position that was ordered at or after a time, by the cluster's clock, or else the end. */
    public long positionAt(Instant time) {
        return weft.await(positionAtAsync(time));
    }

    public CompletableFuture<Long> positionAtAsync(Instant time) {
        return ask(new SeekTime(time.toEpochMilli())).thenApply(Found::position);
    }

    private <R> CompletableFuture<R> ask(Request<R> request) {
        return Weft.start(home.loop(), (onReply, onFailure) -> home.askIndex(request, onReply, onFailure));
    }
}
