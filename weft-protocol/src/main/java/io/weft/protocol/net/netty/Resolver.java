package io.weft.protocol.net.netty;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Looks host names up on threads of its own, so that a slow name server stalls no loop. Each name has one lookup at a time, on a
 * thread to itself, so names that get no answer hold up no other.
 */
final class Resolver {
    /** It may block. */
    interface Source {
        InetAddress[] addressesOf(String host) throws UnknownHostException;
    }

    private final Executor threads = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            5,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("weft-resolver", true));

    private final Source source;
    private final Map<String, CompletableFuture<List<InetAddress>>> underWay = new ConcurrentHashMap<>();

    /** How often each name with several addresses has been looked up. */
    private final Map<InetSocketAddress, Integer> turns = new ConcurrentHashMap<>();

    Resolver(Source source) {
        this.source = source;
    }

    /**
     * All addresses of a name, or none if it is unknown. Each call starts one address further on, so a caller that tries
     * again gets past a host that accepts connections and does not work.
     */
    CompletableFuture<List<InetSocketAddress>> lookUp(InetSocketAddress name) {
        return underWay.computeIfAbsent(
                        name.getHostString(), host -> CompletableFuture.supplyAsync(() -> ask(host), threads))
                .thenApply(found -> inTurn(name, found));
    }

    private List<InetAddress> ask(String host) {
        try {
            return List.of(source.addressesOf(host));
        } catch (UnknownHostException e) {
            return List.of();
        } finally {
            // This waits for the call that is adding the entry.
            underWay.compute(host, (key, lookup) -> null);
        }
    }

    private List<InetSocketAddress> inTurn(InetSocketAddress name, List<InetAddress> found) {
        List<InetSocketAddress> addresses = new ArrayList<>();
        found.forEach(address -> addresses.add(new InetSocketAddress(address, name.getPort())));
        if (addresses.size() > 1) {
            Collections.rotate(addresses, 1 - turns.merge(name, 1, Integer::sum));
        }
        return addresses;
    }
}
