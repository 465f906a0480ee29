package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * The sockets of one port that have yet to say who they are. They take no client's place. A few are let in beyond the limit on
 * clients. When those are in use too, the oldest is closed that has been here for a second, or is a client's that waits for its TLS
 * handshake. Only while there is none does the port stop accepting, since other nodes then wait in the kernel behind any crowd.
 */
public final class PendingHandshakes {
    /** How many sockets may be here, however many clients there are. */
    public static final int SPARE_SOCKETS = 64;

    private static final long STAY_NS = 1_000_000_000;

    private final Loop loop;
    private final Channel port;
    private final ConnectionLimit clients;

    private record Guest(long sinceNs, AtomicBoolean counted) {}

    /** Oldest first. */
    private final Map<Channel, Guest> sockets = new LinkedHashMap<>();

    private BooleanSupplier paused = () -> false;
    private boolean crowded;

    /** All calls come on the loop that accepts for the port. */
    public PendingHandshakes(Loop loop, Channel port, ConnectionLimit clients) {
        this.loop = loop;
        this.port = port;
        this.clients = clients;
        // Clients of another port can use up the room meanwhile.
        loop.execute(() -> loop.every(Times.TICK_NS, this::check));
    }

    /** The port also stops accepting while this holds. */
    public void pauseWhile(BooleanSupplier condition) {
        paused = condition;
    }

    /** The socket must have been given its loop. It leaves when it closes. */
    public void enter(Channel socket) {
        Guest guest = new Guest(loop.nowNs(), new AtomicBoolean(true));
        sockets.put(socket, guest);
        clients.addGreeting(1);
        socket.closeFuture().addListener(closed -> {
            // Until then its descriptor would count as free twice, and clients would get one of the node's.
            uncount(guest);
            loop.execute(() -> leave(socket));
        });
        check();
    }

    public void leave(Channel socket) {
        Guest guest = sockets.remove(socket);
        if (guest != null) {
            uncount(guest);
        }
    }

    private void uncount(Guest guest) {
        if (guest.counted.getAndSet(false)) {
            clients.addGreeting(-1);
        }
    }

    private void check() {
        if (!crowded && (!hasRoom() || paused.getAsBoolean())) {
            makeRoom();
        }
    }

    private void makeRoom() {
        if (!hasRoom()) {
            sockets.entrySet().stream()
                    .filter(guest ->
                            loop.nowNs() - guest.getValue().sinceNs > STAY_NS || TlsAcceptor.awaitsTurn(guest.getKey()))
                    .findFirst()
                    .map(Map.Entry::getKey)
                    .ifPresent(socket -> {
                        leave(socket);
                        // TLS would wait to say goodbye.
                        socket.eventLoop().execute(() -> socket.unsafe().close(socket.voidPromise()));
                    });
        }
        crowded = !hasRoom() || paused.getAsBoolean();
        port.config().setAutoRead(!crowded);
        if (crowded) {
            loop.schedule(Times.FIRST_RETRY_NS, this::makeRoom);
        }
    }

    private boolean hasRoom() {
        return sockets.size() < SPARE_SOCKETS || clients.sockets() < clients.limit();
    }
}
