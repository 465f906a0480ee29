package io.weft.core.relay;

import io.weft.protocol.net.Loop;
import java.util.function.Consumer;

/** One pull's way to the caches, which may live on other loops. They keep a demand until they answer it. */
final class CachedPieces implements PieceSource {
    private final Loop loop;
    private final Consumer<PieceRequest> caches;
    private Runnable afterAnswer = () -> {};
    private boolean demanding;

    CachedPieces(Loop loop, Consumer<PieceRequest> caches) {
        this.loop = loop;
        this.caches = caches;
    }

    @Override
    public void read(PieceRequest request) {
        demanding = true;
        caches.accept(new PieceRequest(
                request.from(),
                request.to(),
                here(request.onPieces()),
                here(request.onFailure()),
                () -> loop.execute(request.onProgress())));
    }

    @Override
    public void close(Runnable onFreed) {
        if (demanding) {
            afterAnswer = onFreed;
        } else {
            onFreed.run();
        }
    }

    private <T> Consumer<T> here(Consumer<T> callback) {
        return answer -> loop.execute(() -> {
            demanding = false;
            afterAnswer.run();
            callback.accept(answer);
        });
    }
}
