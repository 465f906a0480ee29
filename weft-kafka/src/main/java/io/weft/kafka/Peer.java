package io.weft.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Software;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import java.net.InetSocketAddress;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * What one connection has shown of its client, on its lane: which library it is, and how long it has been silent. Times are {@link System#nanoTime}.
 */
final class Peer {
    final long connectedNs = System.nanoTime();

    private final Channel channel;
    private final ClusterLiveness liveness;
    private final BooleanSupplier isQuiet;
    private Software software = Software.PERHAPS_KAFKAJS;
    private long quietNs = connectedNs;

    /** @param isQuiet whether all that has arrived has been answered */
    Peer(Channel channel, ClusterLiveness liveness, BooleanSupplier isQuiet) {
        this.liveness = liveness;
        this.channel = channel;
        this.isQuiet = isQuiet;
    }

    Software software() {
        return software;
    }

    String host() {
        return ((InetSocketAddress) channel.remoteAddress()).getHostString();
    }

    /** Whether it has never had all its requests answered. */
    boolean isNew() {
        return quietNs == connectedNs;
    }

    /** When it last had all its requests answered, or else connected. */
    long quietNs() {
        return quietNs;
    }

    /** Whether a send may have lain unread for all its timeout, in a pause of this process. Its client then reports it as failed. */
    boolean mayHaveGivenUp(ProduceRequestData send) {
        long pauseNs = send.acks() == 0 || send.timeoutMs() <= 0 ? 0 : liveness.lastPauseNs();
        return pauseNs > 0 && Math.min(pauseNs, System.nanoTime() - quietNs) >= MILLISECONDS.toNanos(send.timeoutMs());
    }

    void onRequest(AbstractRequest request) {
        if (request instanceof ApiVersionsRequest versions) {
            software = Software.of(versions);
        }
    }

    void onAnswer() {
        if (isQuiet.getAsBoolean()) {
            quietNs = System.nanoTime();
        }
    }

    Caller caller(RequestHeader header, Principal principal) {
        long readNs = System.nanoTime();
        return new Caller(
                principal,
                software,
                header.apiVersion(),
                header.clientId(),
                "/" + host(),
                connectedNs,
                untilSilentNs() > 0 ? OptionalLong.empty() : OptionalLong.of(quietNs),
                () -> channel.isOpen() && !liveness.hasPausedSince(readNs),
                channel::close);
    }

    /** A tool that polls is not silent between its polls, so a connection may pause for as long as it has been in use. */
    private long untilSilentNs() {
        return quietNs + Times.POLL_NS + Math.min(Times.LONG_RETRY_NS, quietNs - connectedNs) - System.nanoTime();
    }
}
