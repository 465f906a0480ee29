package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds which of a name's addresses accepts connections. It tries them in order, and starts on the next when one refuses or
 * is slow. Its sockets carry nothing, and are closed as soon as one has connected.
 */
final class AddressRace {
    /** Short, since a peer that is not reached within a failure timeout or two is taken for dead. */
    private static final long HEAD_START_NS = 50_000_000;

    private final NettyLoop loop;
    private final List<InetSocketAddress> addresses;
    private final Consumer<InetSocketAddress> onWinner;
    private final Consumer<Throwable> onFailure;
    private final List<Channel> sockets = new ArrayList<>();
    private int started;
    private int failed;
    private boolean ended;

    AddressRace(
            NettyLoop loop,
            List<InetSocketAddress> addresses,
            Consumer<InetSocketAddress> onWinner,
            Consumer<Throwable> onFailure) {
        this.loop = loop;
        this.addresses = addresses;
        this.onWinner = onWinner;
        this.onFailure = onFailure;
    }

    void tryNext() {
        if (ended || started == addresses.size()) {
            return;
        }
        InetSocketAddress address = addresses.get(started++);
        Channel socket;
        try {
            socket = Sockets.newSocket();
        } catch (ChannelException e) {
            onRefused(e);
            return;
        }
        Sockets.tune(socket);
        Throwable notRegistered = loop.eventLoop().register(socket).cause();
        if (notRegistered != null) {
            onRefused(notRegistered);
            return;
        }
        sockets.add(socket);
        loop.schedule(HEAD_START_NS, this::tryNext);
        socket.connect(address).addListener(connected -> {
            if (!connected.isSuccess()) {
                onRefused(connected.cause());
            } else if (end()) {
                onWinner.accept(address);
            }
        });
    }

    /** Returns whether it was still running. */
    boolean end() {
        if (ended) {
            return false;
        }
        ended = true;
        sockets.forEach(Channel::close);
        return true;
    }

    private void onRefused(Throwable cause) {
        if (++failed < addresses.size()) {
            tryNext();
        } else if (end()) {
            onFailure.accept(cause);
        }
    }
}
