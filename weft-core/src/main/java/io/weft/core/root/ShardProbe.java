package io.weft.core.root;

import io.weft.core.context.ShardRequests;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The leader's proof, for the status, that every shard works. A live owner is not enough: it may never manage to load the
 * shard's state, or get no slice granted. So each is asked to close a publisher that cannot exist. That changes nothing, and
 * is answered only once a slice has committed. Shards are probed only while somebody asks, at most twice a second.
 */
final class ShardProbe {
    private static final long FRESH_NS = 500_000_000L;
    private static final long PATIENCE_NS = 600_000_000L;

    private final Loop loop;
    private final RootState state;
    private final Map<Long, Probe> byGeneration = new HashMap<>();
    private final List<Asker> askers = new ArrayList<>();
    private boolean polling;

    private record Asker(long askedNs, Consumer<String> onVerdict) {}

    ShardProbe(Loop loop, RootState state) {
        this.loop = loop;
        this.state = state;
    }

    /** {@code onVerdict} gets what the shards wait for, or nothing if they all work. */
    void check(Consumer<String> onVerdict) {
        askers.add(new Asker(loop.nowNs(), onVerdict));
        poll();
    }

    private void poll() {
        List<ShardInfo> shards = state.view().shards();
        byGeneration
                .keySet()
                .retainAll(shards.stream().map(ShardInfo::generation).toList());
        for (ShardInfo shard : shards) {
            byGeneration
                    .computeIfAbsent(shard.generation(), generation -> new Probe())
                    .sendIfStale(shard);
        }
        judge();
        if (!askers.isEmpty() && !polling) {
            polling = true;
            loop.schedule(Times.URGENT_RETRY_NS, () -> {
                polling = false;
                if (!askers.isEmpty()) {
                    poll();
                }
            });
        }
    }

    private void judge() {
        askers.removeIf(asker -> {
            List<ShardInfo> unproven = state.view().shards().stream()
                    .filter(shard -> !hasWorkedSince(shard, asker.askedNs - FRESH_NS))
                    .toList();
            boolean decided = unproven.isEmpty() || loop.nowNs() - asker.askedNs >= PATIENCE_NS;
            if (decided) {
                asker.onVerdict.accept(unproven.isEmpty() ? "" : describe(unproven));
            }
            return decided;
        });
    }

    private boolean hasWorkedSince(ShardInfo shard, long sinceNs) {
        Probe probe = byGeneration.get(shard.generation());
        return probe != null && probe.hasWorked && probe.workedNs - sinceNs >= 0;
    }

    private String describe(List<ShardInfo> unproven) {
        ShardInfo first = unproven.get(0);
        Probe probe = byGeneration.get(first.generation());
        String others = unproven.size() == 1 ? "" : " and " + (unproven.size() - 1) + " more";
        return "shard " + first.id() + " on node " + first.node() + others
                + (probe == null || probe.isRefused
                        ? ", which no publisher can use until its state is loaded. If this lasts, its checkpoints or"
                                + " epochs have no copy within reach: bring back a disk that had them, or run `weft admin recover`"
                        : ", which has committed nothing in " + PATIENCE_NS / 1_000_000
                                + " ms: check that node, and the disks of the voters and the brokers");
    }

    /** What is known of one generation of a shard. */
    private final class Probe {
        boolean isOpen;
        boolean isRefused;
        boolean hasWorked;
        long workedNs;

        void sendIfStale(ShardInfo shard) {
            Member owner = state.view().members().get(shard.node());
            if (isOpen || owner == null || (hasWorked && loop.nowNs() - workedNs < FRESH_NS)) {
                return;
            }
            isOpen = true;
            OneCall.send(
                    loop,
                    GatheredShards.endpoint(
                            owner, shard.id(), GatheredShards.in(state.view()).includes(shard)),
                    new ShardRequests.Close(0, new ClosePublisher(Buckets.publisher(shard.firstBucket(), 0), 0)),
                    Times.RELAYED_CALL_NS,
                    done -> {
                        isOpen = false;
                        isRefused = false;
                        hasWorked = true;
                        workedNs = loop.nowNs();
                        judge();
                    },
                    failure -> {
                        isOpen = false;
                        isRefused = failure.code() == Failure.Code.UNAVAILABLE;
                    });
        }
    }
}
