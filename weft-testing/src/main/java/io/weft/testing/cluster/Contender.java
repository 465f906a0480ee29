package io.weft.testing.cluster;

import io.weft.client.Bounds;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Makes one compare-and-set after another on keys that others use too. A few keys are busy, and most are seldom used. */
public final class Contender {
    private final Weft weft;
    private final ConditionHistory history;
    private final SplittableRandom random;
    private final int keys;
    private final Duration timeout;
    private final Map<String, Long> knownEnds = new HashMap<>();

    public Contender(Weft weft, ConditionHistory history, SplittableRandom random, int keys, Duration timeout) {
        this.weft = weft;
        this.history = history;
        this.random = random;
        this.keys = keys;
        this.timeout = timeout;
    }

    /** Mostly it names what it last heard of the key. Now and then it names the log's end, which the key's shard may not know yet. */
    public CompletableFuture<?> next() {
        String key = "key-" + (int) Math.pow(keys, random.nextDouble());
        int messages = random.nextInt(4) == 0 ? 3 : 1;
        CompletableFuture<Long> condition = random.nextInt(4) == 0
                ? weft.log().boundsAsync().thenApply(Bounds::end)
                : CompletableFuture.completedFuture(knownEnds.getOrDefault(key, 0L));
        return condition
                .thenCompose(since -> history.publishIf(weft, key, since, messages, timeout))
                .thenAccept(
                        decision -> knownEnds.put(key, decision.position() + (decision.isConflict() ? 1 : messages)));
    }
}
