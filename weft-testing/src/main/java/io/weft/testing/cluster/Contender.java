package io.weft.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Bounds;
import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.publish.KeyedBatches;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Makes one compare-and-set after another on keys that others use too. A few keys are busy, and most are seldom used. */
public final class Contender {
    private final Weft weft;
    private final ConditionHistory history;
    private final SplittableRandom random;
    private final List<String> keys;
    private final Duration timeout;
    private final Map<String, Long> knownEnds = new HashMap<>();

    public Contender(
            Weft weft, ConditionHistory history, SplittableRandom random, List<String> keys, Duration timeout) {
        this.weft = weft;
        this.history = history;
        this.random = random;
        this.keys = keys;
        this.timeout = timeout;
    }

    /** So many keys that lie in so many buckets. */
    public static List<String> keys(int count, int buckets) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> "key-" + i)
                .filter(key -> KeyedBatches.bucket(Routing.ofKey(key.getBytes(UTF_8))) % (Buckets.COUNT / buckets) == 0)
                .limit(count)
                .toList();
    }

    /** Mostly it names what it last heard of the key. Now and then it names the log's end, which the key's shard may not know yet. */
    public CompletableFuture<?> next() {
        String key = keys.get((int) Math.pow(keys.size(), random.nextDouble()));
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
