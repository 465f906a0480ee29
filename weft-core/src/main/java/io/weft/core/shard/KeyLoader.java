package io.weft.core.shard;

import io.weft.client.TopicScan;
import io.weft.client.Weft;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.wire.Failure;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the keys of conditional topics for a node's shards, one range at a time. Its loop starts when it is first needed. */
final class KeyLoader {
    private final Host host;
    private final Deque<Load> queue = new ArrayDeque<>();
    private final MessageDigest sha = Topics.newSha256();
    private @Nullable Loop started;
    private @Nullable Weft weft;
    private Runnable cancelFirst = () -> {};

    /** A message of a key, with the position after it. */
    record Found(int bucket, KeyHash key, long end) {}

    /** The callbacks run on the shard's loop. More is read only when it has taken the last keys. */
    record Load(
            Loop shard,
            String topic,
            Slots slots,
            long from,
            long to,
            BooleanSupplier wanted,
            Consumer<List<Found>> onKeys,
            Runnable onEnd,
            Consumer<Failure> onFailure) {}

    KeyLoader(Host host) {
        this.host = host;
    }

    /** From any thread. A shard has one at most for each topic. */
    void add(Load load) {
        loop().execute(() -> {
            queue.add(load);
            if (queue.size() == 1) {
                start(load);
            }
        });
    }

    /** From any thread. */
    void dropUnwanted() {
        loop().execute(() -> {
            Load first = queue.peek();
            if (first != null && !first.wanted.getAsBoolean()) {
                cancelFirst.run();
                end(first, () -> {});
            }
        });
    }

    private void start(Load load) {
        weft = weft != null ? weft : TopicScan.unpacedClient(loop(), NodeSettings.address(host.settings()));
        List<Found> found = new ArrayList<>();
        cancelFirst = new TopicScan(weft, load.topic, load.slots, load.from, load.to)
                .start(
                        message -> found.add(new Found(
                                KeyedBatches.bucket(message.routing()),
                                KeyHash.of(sha, load.topic, Objects.requireNonNull(message.key())),
                                message.position() + 1)),
                        goOn -> {
                            List<Found> turn = List.copyOf(found);
                            found.clear();
                            load.shard.execute(() -> {
                                load.onKeys.accept(turn);
                                goOn.run();
                            });
                        },
                        () -> end(load, load.onEnd),
                        cause -> end(load, () -> load.onFailure.accept(cause)));
    }

    private void end(Load load, Runnable outcome) {
        if (load.equals(queue.peek())) {
            queue.remove();
            load.shard.execute(outcome);
            queue.removeIf(other -> !other.wanted.getAsBoolean());
            if (!queue.isEmpty()) {
                start(queue.element());
            }
        }
    }

    private synchronized Loop loop() {
        started = started != null ? started : host.newLoop("key-loader");
        return started;
    }
}
