package io.weft.node;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.time.Times;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node with a hung loop look like a paused one, whose work the others take over. It runs on the loop that answers their pings,
 * and holds that up until the hung one moves again. It counts its own ticks, so a pause of the whole process accuses nobody.
 */
final class HungLoops {
    private static final Logger LOG = LoggerFactory.getLogger(HungLoops.class);

    /** Five seconds. A loop that is only starved must not cost its node the roles. */
    private static final int MOST_TICKS = 10;

    private final Map<NettyLoop, Probe> probes = new ConcurrentHashMap<>();

    private static final class Probe {
        CompletableFuture<Void> answer = CompletableFuture.completedFuture(null);
        int ticks;
    }

    /** From any thread, for a loop that must never block. */
    void watch(NettyLoop loop) {
        probes.putIfAbsent(loop, new Probe());
    }

    void runOn(Loop pinged) {
        pinged.execute(() -> pinged.every(Times.SLOW_TICK_NS, () -> probes.forEach(HungLoops::check)));
    }

    private static void check(NettyLoop loop, Probe probe) {
        if (probe.answer.isDone()) {
            probe.answer = CompletableFuture.runAsync(() -> {}, loop);
            probe.ticks = 0;
        } else if (++probe.ticks >= MOST_TICKS && !loop.isCurrent()) {
            LOG.error(
                    "A thread hangs, so this node leaves its work to others. Restart it, and report this",
                    loop.whereItIs());
            probe.answer.join();
            LOG.info("The thread that hung runs again");
        }
    }
}
