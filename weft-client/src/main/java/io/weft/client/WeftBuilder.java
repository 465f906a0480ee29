package io.weft.client;

import io.weft.protocol.net.History;
import io.weft.protocol.net.netty.Addresses;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The settings of a {@link Weft}. */
public final class WeftBuilder {
    private static final int MAX_THREADS = 256;

    /** As good as for ever, and safe to add to a clock. */
    private static final Duration LONGEST = Duration.ofDays(3650);

    private final List<String> seeds;
    private Credentials credentials = Credentials.NONE;
    private String rack = "";
    private History history = History.FIRST_MET;
    private int threads = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
    private long bufferBytes = defaultBufferBytes();
    private Duration connectTimeout = Duration.ofSeconds(5);

    WeftBuilder(String servers) {
        seeds = Arrays.stream(servers.split("[,\\s]+"))
                .filter(s -> !s.isEmpty())
                .toList();
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("no server given: name one as HOST:PORT");
        }
        seeds.forEach(Addresses::parse);
    }

    static long defaultBufferBytes() {
        return Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);
    }

    /** Uses TLS, trusting only the given CA certificate, and logs in with a token. */
    public WeftBuilder token(Path ca, String token) {
        return secure(ca, token.strip(), null, null);
    }

    /** Uses TLS, trusting only the given CA certificate, and logs in with a certificate. All three are PEM files. */
    public WeftBuilder certificate(Path ca, Path certificate, Path key) {
        return secure(ca, "", certificate, key);
    }

    public WeftBuilder credentials(Credentials credentials) {
        this.credentials = credentials;
        return this;
    }

    /** Requires the history that {@link Weft#history} once gave. With any other, the client fails as {@code OTHER_HISTORY}. */
    public WeftBuilder history(String id) {
        this.history = History.parse(id);
        return this;
    }

    /** Names the zone that it runs in, as the nodes' {@code rack} does. Its publishers and readers then use the servers there, where they can. */
    public WeftBuilder rack(String name) {
        this.rack = name.strip();
        return this;
    }

    /** How many threads carry its connections. By default a quarter of the cores, from 1 to 4. */
    public WeftBuilder threads(int threads) {
        if (threads < 1 || threads > MAX_THREADS) {
            throw new IllegalArgumentException("threads is " + threads + ": it must be from 1 to " + MAX_THREADS);
        }
        this.threads = threads;
        return this;
    }

    /**
     * How much memory the unanswered batches of all its publishers may take before the busiest ones wait. Each can always
     * have one batch. By default a quarter of the heap's limit, up to 1 GiB.
     */
    public WeftBuilder bufferBytes(long bytes) {
        this.bufferBytes = bytes;
        return this;
    }

    /** How long {@link #connect} tries, 5 s by default. */
    public WeftBuilder connectTimeout(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("connectTimeout is " + timeout + ": it must be above zero");
        }
        this.connectTimeout = timeout.compareTo(LONGEST) > 0 ? LONGEST : timeout;
        return this;
    }

    /** Returns once a node has described the cluster, or throws {@link WeftException}. */
    public Weft connect() {
        Weft weft = connectLazily();
        try {
            weft.await(weft.describe(connectTimeout.toNanos()));
            return weft;
        } catch (WeftException e) {
            weft.close();
            throw new WeftException(
                    e.code(),
                    "cannot use a cluster at " + String.join(",", seeds) + ": " + e.getMessage()
                            + (e.code() == Failure.Code.UNREACHABLE
                                    ? ". Check the address, and that the cluster is up"
                                    : ""));
        }
    }

    /** Returns at once and connects when first used, so that {@link Weft#admin} can reach a cluster that is not up. */
    public Weft connectLazily() {
        Transport transport = new Transport(
                credentials,
                escaped -> LoggerFactory.getLogger(Weft.class).error("A task of the client failed", escaped));
        List<NettyLoop> loops = IntStream.range(0, threads)
                .mapToObj(i -> transport.newLoop("weft-client-" + i))
                .toList();
        Weft weft = new Weft(loops, seeds, history, bufferBytes, transport::close).inRack(rack);
        weft.processName = "pid-" + ProcessHandle.current().pid();
        return weft;
    }

    private WeftBuilder secure(Path ca, String token, @Nullable Path certificate, @Nullable Path key) {
        try {
            return credentials(new Credentials("", token, Tls.client(ca, certificate, key)));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
