package io.weft.protocol.net.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes and tunes sockets: with epoll where it can be loaded quietly, and otherwise with NIO. */
public final class Sockets {
    private static final boolean EPOLL = mayLoadNativeCode() && Epoll.isAvailable();
    static final WriteBufferWaterMark WATER_MARK =
            new WriteBufferWaterMark(Frames.WRITABLE_BYTES, Frames.UNWRITABLE_BYTES);
    private static final long UNSENT_IN_KERNEL_BYTES = 512 << 10;
    private static final int CONNECT_TIMEOUT_MS = 5_000;
    private static final int KEEPALIVE_SECONDS = 10;
    /** Some networks forget a path that has been idle for 30 s, which would delay a failover onto it. The kernel may be 2 s late. */
    private static final int MOST_IDLE_SECONDS = 27;

    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
    private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);
    private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, RENO.length);

    private Sockets() {}

    public static boolean usesEpoll() {
        return EPOLL;
    }

    static IoHandlerFactory handlers() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static Channel newSocket() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    public static Channel newServerSocket() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    public static void tune(Channel channel) {
        ChannelConfig config = channel.config();
        config.setAllocator(Transport.ALLOCATOR);
        config.setWriteBufferWaterMark(WATER_MARK);
        config.setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (EPOLL) {
            // Thousands of connections that were opened together would otherwise fill the link with their probes.
            int idleSeconds = MOST_IDLE_SECONDS - ThreadLocalRandom.current().nextInt(MOST_IDLE_SECONDS / 2);
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS);
        }
    }

    /**
     * The loopback device has no congestion to control, and an algorithm that paces, such as BBR, only adds timers and delay
     * there. Every kernel lets any user choose Reno. Other sockets keep the operator's choice. Accepted ones inherit it.
     */
    static void tuneFor(Channel channel, @Nullable SocketAddress address) {
        if (EPOLL
                && address instanceof InetSocketAddress inet
                && !inet.isUnresolved()
                && inet.getAddress().isLoopbackAddress()) {
            try {
                channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(RENO));
            } catch (ChannelException e) {
                LOG.debug("The socket keeps its congestion control: {}", e.toString());
            }
        }
    }

    /**
     * Keeps the kernel from taking megabytes that the peer has no room for. It would ask for more only after a third of them,
     * and until then a slow reader would look like one that has stopped.
     */
    public static void showProgress(Channel channel) {
        if (channel instanceof EpollSocketChannel && channel.isActive()) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES);
        }
    }

    /** Whether the kernel has sent new bytes within a time. That shows progress between the steps in which it takes more. */
    public static boolean hasSentWithin(Channel channel, Duration time) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return false;
        }
        EpollTcpInfo tcp = socket.tcpInfo();
        return tcp.retransmits() == 0 && tcp.lastDataSent() <= time.toMillis();
    }

    /** Whether the kernel is sending bytes again, and has heard nothing from the other machine for a time. One that only reads nothing still answers. */
    public static boolean isUnansweredFor(Channel channel, Duration time) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return false;
        }
        EpollTcpInfo tcp = socket.tcpInfo();
        return tcp.retransmits() > 1 && tcp.lastAckRecv() > time.toMillis();
    }

    /** From Java 24 on, loading a native library prints a warning unless the JVM was told to allow it. */
    private static boolean mayLoadNativeCode() {
        try {
            return Runtime.version().feature() < 24
                    || (Boolean) Module.class.getMethod("isNativeAccessEnabled").invoke(Epoll.class.getModule());
        } catch (ReflectiveOperationException e) {
            return false;
        }
    }
}
