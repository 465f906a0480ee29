package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.wire.Failure;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Opens outgoing sockets. */
final class Dialer {
    private Dialer() {}

    static Connection dial(NettyLoop loop, Endpoint endpoint, Credentials credentials, Receiver receiver) {
        Failure refusal = loop.transport().standingRefusal(endpoint);
        if (refusal != null) {
            return LocalConnection.failed(loop, receiver, refusal);
        }
        boolean isNode = !credentials.clusterId().isEmpty();
        Channel begun = isNode ? loop.unfinishedDials().take(endpoint.address()) : null;
        if (begun != null) {
            SocketConnection connection = attach(loop, begun, endpoint, credentials, receiver);
            greet(loop, connection, endpoint, credentials);
            return connection;
        }
        InetSocketAddress address;
        Channel channel;
        try {
            address = Addresses.parse(endpoint.address());
            channel = Sockets.newSocket();
        } catch (IllegalArgumentException e) {
            return LocalConnection.failed(loop, receiver, new Failure(Failure.Code.INVALID, "" + e.getMessage()));
        } catch (ChannelException e) {
            return LocalConnection.failed(loop, receiver, SocketErrors.explain(endpoint.address(), e));
        }
        Sockets.tune(channel);
        channel.config().setRecvByteBufAllocator(new ReadPlan());
        SslContext tls = credentials.tls();
        if (tls != null) {
            SslHandler handler = Tls.connecting(tls, address);
            channel.pipeline().addLast(handler);
            handler.handshakeFuture().addListener(done -> {
                if (done.isSuccess()) {
                    loop.transport().secured(channel);
                }
            });
            if (isNode) {
                loop.unfinishedDials().watch(endpoint.address(), channel);
            }
        }
        SocketConnection connection = attach(loop, channel, endpoint, credentials, receiver);
        Throwable notRegistered = loop.eventLoop().register(channel).cause();
        if (notRegistered != null) {
            connection.fail(notRegistered);
            return connection;
        }
        greet(loop, connection, endpoint, credentials);
        if (NetUtil.createByteArrayFromIpAddressString(address.getHostString()) != null) {
            connect(channel, connection, Addresses.resolve(address));
        } else {
            loop.transport()
                    .resolver()
                    .lookUp(address)
                    .thenAcceptAsync(found -> connectToAny(loop, channel, connection, found), loop);
        }
        return connection;
    }

    private static SocketConnection attach(
            NettyLoop loop, Channel channel, Endpoint endpoint, Credentials credentials, Receiver receiver) {
        SocketConnection connection = new SocketConnection(loop, channel, endpoint.address(), Principal.TRUSTED);
        connection.setReceiver(receiver);
        connection.show(credentials);
        channel.pipeline().addLast(connection);
        return connection;
    }

    private static void greet(NettyLoop loop, SocketConnection connection, Endpoint endpoint, Credentials credentials) {
        connection.sayHello(
                endpoint,
                new Hello(credentials.clusterId(), endpoint.service(), endpoint.lane(), credentials.token()),
                loop.transport().historyGate().expectedAt(endpoint));
    }

    /** A socket gets one try, and this one has frames waiting. So others find the address for it. */
    private static void connectToAny(
            NettyLoop loop, Channel channel, SocketConnection connection, List<InetSocketAddress> addresses) {
        if (addresses.isEmpty() || !channel.isOpen()) {
            connection.fail(new UnknownHostException());
        } else if (addresses.size() == 1) {
            connect(channel, connection, addresses.get(0));
        } else {
            AddressRace race =
                    new AddressRace(loop, addresses, winner -> connect(channel, connection, winner), connection::fail);
            channel.closeFuture().addListener(closed -> race.end());
            race.tryNext();
        }
    }

    private static void connect(Channel channel, SocketConnection connection, InetSocketAddress address) {
        Sockets.tuneFor(channel, address);
        channel.connect(address).addListener(connected -> {
            if (!connected.isSuccess()) {
                connection.fail(connected.cause());
            }
        });
    }
}
