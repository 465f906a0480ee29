package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.weft.cli.keys.Authority;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.memory.PeerSpeed;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Gate;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.net.netty.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Frames under TLS, between a node on BoringSSL and a client on that or on the JDK, which decrypt in different ways. */
@Timeout(120)
class TlsTransportTest {
    private final List<Throwable> escaped = new CopyOnWriteArrayList<>();
    private final Transport node = new Transport(Credentials.NONE, escaped::add);
    private final NettyLoop lane = node.newLoop("lane");
    private final BlockingQueue<byte[]> echoes = new LinkedBlockingQueue<>();
    private final CompletableFuture<Connection> paused = new CompletableFuture<>();
    private final AtomicInteger arrived = new AtomicInteger();
    private final Random random = new Random(1);
    private final MemoryBudget memory = MemoryBudget.unlimited();
    private final CompletableFuture<Channel> secured = new CompletableFuture<>();
    private final Semaphore unanswered = new Semaphore(0);
    private Transport client;
    private Loop loop;
    private Connection connection;

    @TempDir
    private Path folder;

    @AfterEach
    void close() {
        client.close();
        node.close();
        assertThat(escaped).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void framesOfEverySizeComeBackWholeWhereverTheRecordsEnd(SslProvider provider) throws Exception {
        connect(provider);
        for (int round = 0; round < 300; round++) {
            List<byte[]> bodies = new ArrayList<>();
            for (int i = random.nextInt(8); i >= 0; i--) {
                bodies.add(
                        new byte
                                [random.nextBoolean()
                                        ? random.nextInt(1 << random.nextInt(21))
                                        : (random.nextInt(1, 6) << 14) - random.nextInt(12)]);
            }
            bodies.forEach(random::nextBytes);
            loop.execute(() -> bodies.forEach(this::send));
            for (byte[] body : bodies) {
                assertThat(Arrays.mismatch(echoes.take(), body)).isEqualTo(-1);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void aPausedReceiverTakesNothingMoreUntilItResumes(SslProvider provider) throws Exception {
        connect(provider);
        int frames = 100;
        loop.execute(() -> {
            connection.send(connection.frame(FrameType.EPOCHS, 0));
            for (int i = 0; i < frames; i++) {
                send(new byte[256 << 10]);
            }
        });
        Connection far = paused.get();
        Thread.sleep(500);
        assertThat(arrived).hasValue(0);
        lane.execute(() -> far.setReading(true));
        for (int i = 0; i < frames; i++) {
            assertThat(echoes.take()).hasSize(256 << 10);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void framesThatWaitForRoomComeWholeInTheirTurn(SslProvider provider) throws Exception {
        memory.with(MemoryUse.UNFINISHED_FRAMES, 1 << 20).with(MemoryUse.UNFINISHED_SMALL_FRAMES, 1 << 10);
        connect(provider);
        List<MemoryShare> shares =
                List.of(memory.share(MemoryUse.UNFINISHED_FRAMES), memory.share(MemoryUse.UNFINISHED_SMALL_FRAMES));
        for (int round = 0; round < 20; round++) {
            byte[] body = new byte[(300 << 10) + random.nextInt(1 << 20)];
            random.nextBytes(body);
            PeerSpeed other = new PeerSpeed(Runnable::run, System::nanoTime);
            List<Reservation> all = shares.stream()
                    .map(share ->
                            new Reservation(share.frameQueue(), other, (int) share.limitBytes(), () -> {}, ended -> {}))
                    .toList();
            while (shares.stream().anyMatch(share -> share.usedBytes() > 0)) {
                Thread.sleep(1);
            }
            assertThat(all).allMatch(Reservation::request);
            loop.execute(() -> send(body));
            while (!shares.get(0).frameQueue().isAwaited()) {
                Thread.sleep(1);
            }
            all.forEach(Reservation::cancel);
            assertThat(Arrays.mismatch(echoes.take(), body)).isEqualTo(-1);
        }
    }

    /** The node decrypts past Netty's bound on such replies, so none may pile up for a client that would not read them. */
    @Test
    void requestsForKeyUpdatesShareOneReply() throws Exception {
        // A client would also get signs of life, as many as the run's time allows.
        connect(SslProvider.JDK, Service.STORE);
        loop.execute(() -> send(new byte[1]));
        echoes.take();
        Channel channel = secured.get();
        AtomicInteger encryptedBytes = new AtomicInteger();
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                encryptedBytes.addAndGet(((ByteBuf) bytes).readableBytes());
                context.fireChannelRead(bytes);
            }
        });
        SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
        for (int update = 0; update < 1_000; update++) {
            CompletableFuture.runAsync(
                            () -> {
                                assertThatCode(engine::beginHandshake).doesNotThrowAnyException();
                                connection.send(connection.frame(FrameType.CHUNK, 0));
                            },
                            loop)
                    .get();
            unanswered.acquire();
        }
        loop.execute(() -> send(new byte[1]));
        echoes.take();

        assertThat(encryptedBytes.get()).as("one update and the echo").isBetween(50, 200);
    }

    private void send(byte[] body) {
        connection.send(connection.frame(FrameType.BYTES, 0), Unpooled.wrappedBuffer(body));
    }

    private void connect(SslProvider provider) throws IOException {
        connect(provider, Service.BROKER);
    }

    private void connect(SslProvider provider, Service service) throws IOException {
        Authority.create(folder, "cluster").issueNode("node", List.of("127.0.0.1"));
        Path ca = folder.resolve("ca.pem");
        SslContext server = Tls.server(ca, folder.resolve("node.pem"), folder.resolve("node.key"));
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        ConnectionLimit clients = new ConnectionLimit(1, memory.share(MemoryUse.CONNECTIONS), true);
        Listener listener = new Listener(node, new Listener.Options(any, "", server, Gate.OPEN, clients, memory));
        Routes echo = new Routes()
                .onFrame(FrameType.BYTES, (session, body) -> {
                    arrived.incrementAndGet();
                    session.connection().send(session.connection().frame(FrameType.BYTES, 0), body.retainedSlice());
                })
                .onFrame(FrameType.CHUNK, (session, body) -> unanswered.release())
                .onFrame(FrameType.EPOCHS, (session, body) -> {
                    session.connection().setReading(false);
                    paused.complete(session.connection());
                });
        listener.serve(service, List.of(new Listener.Lane(lane, echo)));

        SslContext tls = SslContextBuilder.forClient()
                .sslProvider(provider)
                .trustManager(ca.toFile())
                .build();
        client = new Transport(new Credentials("", "", tls), escaped::add);
        client.onSecured(secured::complete);
        loop = client.newLoop("client");
        Routes listen =
                new Routes().onFrame(FrameType.BYTES, (session, body) -> echoes.add(ByteBufUtil.getBytes(body)));
        Endpoint endpoint = new Endpoint("127.0.0.1:" + listener.port(), service);
        loop.execute(() -> connection = Session.connect(loop, endpoint, listen).connection());
    }
}
