package io.weft.protocol.net.netty;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.internal.PlatformDependent;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the transport alone, with both ends in this process: one stream of frames of each given size, whose receiver
 * checksums them and keeps the last few MiB as a store would, and then the memory of idle connections. With
 * {@code -Dsecrets=DIR}, a folder from {@code weft init} for 127.0.0.1, it uses TLS.
 */
final class TransportBench {
    private static final int KEPT_BYTES = 8 << 20;
    private static final int IDLE_CONNECTIONS = 8_000;
    private static final long RUN_MS = 2_000;

    private final Transport node = new Transport(Credentials.NONE, Throwable::printStackTrace);
    private final NettyLoop sender;
    private final LongAdder frames = new LongAdder();
    private final Records records = new Records();
    private final Queue<ByteBuf> kept = new ArrayDeque<>();
    private final Endpoint endpoint;
    private long keptBytes;

    private TransportBench(String secrets) throws IOException {
        Path ca = Path.of(secrets, "ca.pem");
        boolean plain = secrets.isEmpty();
        SslContext tls = plain ? null : Tls.server(ca, Path.of(secrets, "node-1.pem"), Path.of(secrets, "node-1.key"));
        Credentials credentials = plain ? Credentials.NONE : new Credentials("", "", Tls.client(ca, null, null));
        sender = new Transport(credentials, Throwable::printStackTrace).newLoop("sender");
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        MemoryBudget memory = MemoryBudget.unlimited();
        ConnectionLimit clients = new ConnectionLimit(Integer.MAX_VALUE, memory.share(MemoryUse.CONNECTIONS), true);
        Listener listener = new Listener(node, new Listener.Options(any, "", tls, Gate.OPEN, clients, memory));
        Routes routes = new Routes().onFrame(FrameType.BYTES, (session, body) -> receive(body));
        listener.serve(Service.BROKER, List.of(new Listener.Lane(node.newLoop("receiver"), routes)));
        endpoint = new Endpoint("127.0.0.1:" + listener.port(), Service.BROKER);
    }

    public static void main(String[] sizes) throws Exception {
        System.out.println("Java " + Runtime.version().feature() + ", "
                + Sockets.handlers().getClass().getName() + ", Unsafe " + PlatformDependent.hasUnsafe());
        TransportBench bench = new TransportBench(System.getProperty("secrets", ""));
        checksum();
        for (String size : sizes) {
            bench.stream(Integer.parseInt(size));
        }
        bench.idle();
    }

    private static void checksum() {
        ByteBuf bytes = Transport.ALLOCATOR.directBuffer(64 << 10).writeZero(64 << 10);
        Records records = new Records();
        long bestNs = Long.MAX_VALUE;
        for (int round = 0; round < 200; round++) {
            long startNs = System.nanoTime();
            for (int i = 0; i < 500; i++) {
                bytes.setInt(0, records.crc(bytes, 0, bytes.readableBytes()));
            }
            bestNs = Math.min(bestNs, System.nanoTime() - startNs);
        }
        System.out.printf("CRC-32C %.0f GB/s%n", 500.0 * bytes.readableBytes() / bestNs);
    }

    private void receive(ByteBuf body) {
        records.crc(body, 0, body.readableBytes());
        keptBytes += body.readableBytes() + 1024;
        kept.add(body.retainedSlice());
        while (keptBytes > KEPT_BYTES) {
            keptBytes -= kept.element().readableBytes() + 1024;
            kept.remove().release();
        }
        frames.increment();
    }

    private void stream(int size) throws InterruptedException {
        ByteBuf payload = Transport.ALLOCATOR.directBuffer(size).writeZero(size);
        sender.execute(() -> {
            Session session = Session.connect(sender, endpoint, new Routes().onWritable(s -> fill(s, payload)));
            fill(session, payload);
            sender.schedule(2 * RUN_MS * 1_000_000, session::close);
        });
        Thread.sleep(RUN_MS);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startCpuNs = system.getProcessCpuTime();
        frames.reset();
        Thread.sleep(RUN_MS);
        double count = frames.sum();
        double cpuNs = system.getProcessCpuTime() - startCpuNs;
        System.out.printf(
                "%8d bytes: %,10.0f frames/s, %.2f GB/s, %.2f CPU s/GB, %.2f CPU us a frame%n",
                size, count * 1e3 / RUN_MS, count * size / RUN_MS / 1e6, cpuNs / count / size, cpuNs / count / 1e3);
    }

    private static void fill(Session session, ByteBuf payload) {
        Connection connection = session.connection();
        while (connection.isWritable() && session.isOpen()) {
            connection.send(connection.frame(FrameType.BYTES, 0), payload.retainedSlice());
        }
    }

    private void idle() throws InterruptedException {
        long before = usedBytes();
        frames.reset();
        for (int i = 1; i <= IDLE_CONNECTIONS; i++) {
            sender.execute(() -> {
                Connection connection =
                        Session.connect(sender, endpoint, new Routes()).connection();
                connection.send(connection.frame(FrameType.BYTES, 0));
            });
            while (frames.sum() < i - 500) {
                Thread.sleep(1);
            }
        }
        System.out.printf("%d bytes for both ends of an idle connection%n", (usedBytes() - before) / IDLE_CONNECTIONS);
    }

    private static long usedBytes() throws InterruptedException {
        Thread.sleep(1_000);
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
                + ((PooledByteBufAllocator) Transport.ALLOCATOR).metric().usedDirectMemory();
    }
}
