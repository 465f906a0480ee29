package io.weft.protocol.net.netty;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Looks host names up on threads of its own, so that a slow name server stalls no loop. */
final class Resolver implements Executor {
    private static final int THREADS = 4;

    private final ThreadPoolExecutor threads =
            new ThreadPoolExecutor(THREADS, THREADS, 5, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
                Thread thread = new Thread(task, "weft-resolver");
                thread.setDaemon(true);
                return thread;
            });

    /** How often each name with several addresses has been looked up. */
    private final Map<InetSocketAddress, Integer> turns = new ConcurrentHashMap<>();

    Resolver() {
        threads.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable task) {
        threads.execute(task);
    }

    /**
     * All addresses of a name, or none if it is unknown. This blocks. Each call starts one address further on, so a caller
     * that tries again gets past a host that accepts connections and does not work.
     */
    List<InetSocketAddress> lookUp(InetSocketAddress name) {
        List<InetSocketAddress> addresses = new ArrayList<>();
        try {
            for (InetAddress address : InetAddress.getAllByName(name.getHostString())) {
                addresses.add(new InetSocketAddress(address, name.getPort()));
            }
        } catch (UnknownHostException e) {
            return List.of();
        }
        if (addresses.size() > 1) {
            Collections.rotate(addresses, 1 - turns.merge(name, 1, Integer::sum));
        }
        return addresses;
    }
}
