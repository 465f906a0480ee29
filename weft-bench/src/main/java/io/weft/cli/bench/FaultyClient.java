package io.weft.cli.bench;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.cli.common.ServerOptions;
import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Transport;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A client with a thread and sockets of its own, which can die as a killed process does, or lose a batch on its way. */
final class FaultyClient {
    private final Transport transport;
    private final Weft weft;
    private volatile @Nullable Loss loss;

    private record Loss(ByteBuf marker, long untilNs) {}

    /** Only one that is {@code lossy} can {@link #lose} frames, since looking at them takes time. */
    FaultyClient(ServerOptions server, boolean lossy) {
        transport = new Transport(
                server.credentials(),
                escaped -> LoggerFactory.getLogger(Bench.class).error("A task of the client failed", escaped));
        Loop loop = transport.newLoop("weft-client-0");
        weft = Internals.on(
                List.of(lossy ? lossy(loop) : loop), List.of(server.servers().split("\\s*,\\s*")));
    }

    Weft weft() {
        return weft;
    }

    /** Drops, for so long, each frame that it sends with these bytes in it. */
    void lose(byte[] marker, long durationNs) {
        loss = new Loss(Unpooled.wrappedBuffer(marker), System.nanoTime() + durationNs);
    }

    /** Closes its sockets with no word to the cluster. */
    void kill() {
        transport.close();
    }

    void close() {
        weft.close();
        kill();
    }

    private Loop lossy(Loop loop) {
        return proxy(Loop.class, (self, method, arguments) -> {
            Object result = forward(loop, method, arguments);
            return result instanceof Connection connection ? lossy(connection) : result;
        });
    }

    private Connection lossy(Connection connection) {
        return proxy(Connection.class, (self, method, arguments) -> {
            Loss now = loss;
            if (now != null
                    && System.nanoTime() < now.untilNs
                    && method.getName().equals("send")) {
                List<ByteBuf> parts = Arrays.stream(arguments)
                        .filter(ByteBuf.class::isInstance)
                        .map(ByteBuf.class::cast)
                        .toList();
                if (parts.stream().anyMatch(part -> ByteBufUtil.indexOf(now.marker, part) >= 0)) {
                    parts.forEach(ByteBuf::release);
                    return null;
                }
            }
            return forward(connection, method, arguments);
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static @Nullable Object forward(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }
}
