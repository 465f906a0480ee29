package io.weft.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.Lobby;
import java.lang.management.ManagementFactory;

/** Leaves clients only those file descriptors that the node neither uses nor may soon need. */
final class FileDescriptors {
    /** For what a node opens between two counts, or after clients have taken theirs: files, threads, peers, and two ports' lobbies. */
    private static final int RESERVE = 256 + 2 * Lobby.SPARE_SOCKETS;

    /** A large cluster opens more at once, and has a higher limit. */
    private static final int RESERVED_PART = 32;

    private static final long PERIOD_NS = 250_000_000;

    /** Counting takes time for each descriptor. */
    private static final long PERIOD_EACH_NS = 250_000;

    private final UnixOperatingSystemMXBean system =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    private final Loop loop;
    private final ConnectionLimit limit;

    private FileDescriptors(Loop loop, ConnectionLimit limit) {
        this.loop = loop;
        this.limit = limit;
    }

    /** The loop must be the one that accepts, so that few sockets come while they are counted. */
    static void watch(Loop loop, ConnectionLimit limit) {
        loop.execute(new FileDescriptors(loop, limit)::count);
    }

    private void count() {
        long most = system.getMaxFileDescriptorCount();
        long open;
        try {
            open = system.getOpenFileDescriptorCount();
        } catch (InternalError e) {
            open = most; // Counting takes a descriptor too.
        }
        limit.setDescriptors(most - (open - limit.sockets()) - RESERVE - most / RESERVED_PART);
        loop.schedule(Math.max(PERIOD_NS, open * PERIOD_EACH_NS), this::count);
    }
}
