package io.weft.protocol.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResolverTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final CompletableFuture<Void> givesUp = new CompletableFuture<>();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final Resolver resolver = new Resolver(host -> {
        if (host.equals("live")) {
            return new InetAddress[] {InetAddress.getLoopbackAddress()};
        }
        unanswered.incrementAndGet();
        givesUp.join();
        throw new UnknownHostException(host);
    });

    private CompletableFuture<List<InetSocketAddress>> lookUp(String host) {
        return resolver.lookUp(InetSocketAddress.createUnresolved(host, 7400));
    }

    @Test
    void namesThatGetNoAnswerHoldUpNoOther() {
        var stuck =
                IntStream.range(0, 200).mapToObj(i -> lookUp("dead" + i % 10)).toList();

        assertThat(lookUp("live"))
                .succeedsWithin(PATIENCE)
                .isEqualTo(List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7400)));

        givesUp.complete(null);
        stuck.forEach(lookup -> assertThat(lookup).succeedsWithin(PATIENCE).isEqualTo(List.of()));
        assertThat(unanswered).hasValue(10);
        assertThat(lookUp("dead0")).succeedsWithin(PATIENCE);
        assertThat(unanswered).as("a failure is not remembered").hasValue(11);
    }
}
