package io.weft.core.shard;

import io.weft.client.TopicScan;
import io.weft.client.Weft;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Steps;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.wire.Failure;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of conditional topics for a node's shards, one range at a time. Shards mostly change owner together, and those
 * whose ranges overlap share a read. Its loop starts when it is first needed.
 */
final class KeyLoader {
    /** It reads ahead of the shards by so many turns of a scan. */
    private static final int TURNS_AHEAD = 16;

    private final Host host;
    private final List<Load> queue = new ArrayList<>();
    private final MessageDigest sha = Topics.newSha256();
    private @Nullable Loop started;
    private @Nullable Weft weft;
    private @Nullable SharedRead running;

    /** A message of a key, with the position after it. */
    record Found(int bucket, KeyHash key, long end) {}

    /**
     * The callbacks run on the shard's loop. They may tell of more slots and positions than it asked for.
     *
     * @param onEnd gets the position from which all has been read
     */
    record Load(
            Loop shard,
            String topic,
            Slots slots,
            long from,
            long to,
            BooleanSupplier wanted,
            Consumer<List<Found>> onKeys,
            LongConsumer onEnd,
            Consumer<Failure> onFailure) {}

    KeyLoader(Host host) {
        this.host = host;
    }

    /** From any thread. A shard has one at most for each topic. */
    void add(Load load) {
        loop().execute(() -> {
            queue.add(load);
            startNext();
        });
    }

    /** From any thread: the position from which none of a topic's messages is hidden. */
    CompletableFuture<Long> hiddenEnd(String topic) {
        return CompletableFuture.supplyAsync(this::client, loop())
                .thenCompose(client -> client.admin().topics().records(List.of(topic)))
                .thenApply(found -> found.isEmpty() ? 0 : found.get(0).highestFloor());
    }

    /** From any thread. */
    void dropUnwanted() {
        loop().execute(() -> {
            if (running != null) {
                running.endIfUnwanted();
            }
        });
    }

    /** Topics take turns. Within one, the shard that is furthest behind goes first, so that it catches up with the others. */
    private void startNext() {
        queue.removeIf(load -> !load.wanted.getAsBoolean());
        if (running != null || queue.isEmpty()) {
            return;
        }
        String topic = queue.get(0).topic;
        List<Load> loads = new ArrayList<>(queue);
        loads.removeIf(load -> !load.topic.equals(topic));
        long from = Collections.max(loads, Comparator.comparingLong(Load::to)).from;
        loads.removeIf(load -> load.to <= from);
        queue.removeAll(loads);
        running = new SharedRead(client(), topic, loads);
    }

    private Weft client() {
        weft = weft != null ? weft : TopicScan.keysClient(loop(), NodeSettings.address(host.settings()));
        return weft;
    }

    private synchronized Loop loop() {
        started = started != null ? started : host.newLoop("key-loader");
        return started;
    }

    private final class SharedRead {
        private final List<Load> loads;
        private final List<Found> found = new ArrayList<>();
        private final Deque<CompletableFuture<?>> turns = new ArrayDeque<>();
        private final Runnable cancel;
        private boolean ended;

        SharedRead(Weft client, String topic, List<Load> loads) {
            this.loads = loads;
            long from = loads.stream().mapToLong(Load::from).min().orElseThrow();
            long to = loads.stream().mapToLong(Load::to).max().orElseThrow();
            Slots slots = Slots.where(slot -> loads.stream().anyMatch(load -> load.slots.has(slot)));
            cancel = new TopicScan(client, topic, slots, from, to)
                    .start(
                            message -> found.add(new Found(
                                    KeyedBatches.bucket(message.routing()),
                                    KeyHash.of(sha, topic, Objects.requireNonNull(message.key())),
                                    message.position() + 1)),
                            this::endTurn,
                            () -> end(load -> load.onEnd.accept(from)),
                            cause -> end(load -> load.onFailure.accept(cause)));
        }

        void endIfUnwanted() {
            if (loads.stream().noneMatch(load -> load.wanted.getAsBoolean())) {
                cancel.run();
                end(load -> {});
            }
        }

        private void endTurn(Runnable goOn) {
            List<Found> keys = List.copyOf(found);
            found.clear();
            turns.add(onShards(load -> load.onKeys.accept(keys)));
            if (turns.size() > TURNS_AHEAD) {
                turns.remove().thenRun(goOn);
            } else {
                goOn.run();
            }
        }

        /** The next read waits until each shard has asked for its next range. */
        private void end(Consumer<Load> outcome) {
            if (!ended) {
                ended = true;
                onShards(outcome)
                        .thenRun(() -> loop().execute(() -> {
                            running = null;
                            startNext();
                        }));
            }
        }

        private CompletableFuture<?> onShards(Consumer<Load> task) {
            List<CompletableFuture<Load>> all = new ArrayList<>();
            for (Load load : loads) {
                CompletableFuture<Load> done = new CompletableFuture<>();
                all.add(done);
                load.shard.execute(() -> {
                    task.accept(load);
                    done.complete(load);
                });
            }
            return Steps.all(all);
        }
    }
}
