package io.weft.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.PendingHandshakes;
import java.lang.management.ManagementFactory;

/** Leaves clients only those file descriptors that the node neither uses nor may soon need. */
final class FileDescriptors {
    /** For what a node opens between two counts, or after clients have taken theirs: files, threads, peers, and two ports' lobbies. */
    private static final int RESERVE = 256 + 2 * PendingHandshakes.SPARE_SOCKETS;

    /** A large cluster opens more at once, and has a higher limit. */
    private static final int RESERVED_PART = 32;

    private static final long PERIOD_NS = 250_000_000;

    /** Counting takes time for each descriptor. */
    private static final long PERIOD_EACH_NS = 250_000;

    /** These come out of the reserve if need be, so that an operator can reach a node that has used up the rest itself. */
    private static final int LEAST_CLIENTS = 32;

    private static final UnixOperatingSystemMXBean SYSTEM =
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

    static long most() {
        return SYSTEM.getMaxFileDescriptorCount();
    }

    private void count() {
        long most = most();
        long open;
        int nodeSockets = limit.nodes().sockets();
        try {
            open = SYSTEM.getOpenFileDescriptorCount();
        } catch (InternalError e) {
            open = most; // Counting takes a descriptor too.
        }
        limit.nodes().setDescriptors(most - (open - nodeSockets));
        long spare = most - (open - limit.sockets()) - RESERVE - most / RESERVED_PART;
        limit.setDescriptors(Math.max(LEAST_CLIENTS, spare));
        loop.schedule(Math.max(PERIOD_NS, open * PERIOD_EACH_NS), this::count);
    }
}
