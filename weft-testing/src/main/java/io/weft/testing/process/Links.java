package io.weft.testing.process;

import io.weft.cli.local.Layout;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts links between local processes, without privileges. Each node advertises a port of this proxy on "localhost", and
 * resolves that name to a loopback address of its own, which tells the proxy who dialed. A cut direction carries nothing,
 * not even the end of a connection, until it heals.
 */
final class Links implements AutoCloseable {
    /** Stands for every process that is not a node. */
    static final int CLIENTS = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Links.class);
    private static final int BACKLOG = 1024;
    private static final int BUFFER_BYTES = 64 << 10;

    private record Direction(int from, int to) {}

    private final Set<Direction> cuts = ConcurrentHashMap.newKeySet();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "link");
        thread.setDaemon(true);
        return thread;
    });

    /** Lays the nodes out on ports from {@code port} on, and the proxy on as many after those. */
    Links(Layout layout, int nodes, int port, Path folder) throws IOException {
        layout.nodes(nodes).port(port).set("advertise", "localhost:" + (port + nodes));
        for (int node = 1; node <= nodes; node++) {
            Path hosts = Files.createTempFile(Files.createDirectories(folder), "weft-", ".hosts");
            hosts.toFile().deleteOnExit();
            Files.writeString(hosts, dialedBy(node) + " localhost\n");
            layout.jvmOption(node, "-Djdk.net.hosts.file=" + hosts.toAbsolutePath());
            for (int dialer = CLIENTS; dialer <= nodes; dialer++) {
                ServerSocket listener =
                        new ServerSocket(port + nodes + node - 1, BACKLOG, InetAddress.getByName(dialedBy(dialer)));
                Direction inward = new Direction(dialer, node);
                listeners.add(listener);
                threads.execute(() -> accept(listener, inward, port + inward.to - 1));
            }
        }
    }

    void cut(int from, int to) {
        cuts.add(new Direction(from, to));
    }

    void heal() {
        cuts.clear();
    }

    @Override
    public void close() throws IOException {
        heal();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private static String dialedBy(int dialer) {
        return "127.0.0." + (1 + dialer);
    }

    private void accept(ServerSocket listener, Direction inward, int port) {
        while (!listener.isClosed()) {
            try {
                Socket dialed = listener.accept();
                threads.execute(() -> forward(dialed, inward, port));
            } catch (IOException e) {
                LOG.debug("{} takes no connection: {}", inward, e.toString());
            }
        }
    }

    private void forward(Socket dialed, Direction inward, int port) {
        awaitOpen(inward);
        try (dialed;
                Socket onward = new Socket(InetAddress.getLoopbackAddress(), port)) {
            threads.execute(() -> pump(onward, dialed, new Direction(inward.to, inward.from)));
            pump(dialed, onward, inward);
        } catch (IOException e) {
            LOG.debug("nobody listens for {}: {}", inward, e.toString());
        }
    }

    private void pump(Socket from, Socket to, Direction direction) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (from;
                to) {
            to.setTcpNoDelay(true);
            for (int length = read(from, buffer, direction); length > 0; length = read(from, buffer, direction)) {
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException e) {
            LOG.debug("a link broke in {}: {}", direction, e.toString());
        }
    }

    private int read(Socket from, byte[] buffer, Direction direction) throws IOException {
        try {
            return from.getInputStream().read(buffer);
        } finally {
            awaitOpen(direction);
        }
    }

    private void awaitOpen(Direction direction) {
        while (cuts.contains(direction)) {
            LockSupport.parkNanos(Times.FAST_POLL_NS);
        }
    }
}
