package io.weft.kafka;

import io.netty.channel.Channel;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Software;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import java.net.InetSocketAddress;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * What one connection has shown of its client, on its lane: which library it is, whether it is one of the {@link Tools}, and
 * how long it has been silent. Times are {@link System#nanoTime}.
 */
final class Peer {
    final long connectedNs = System.nanoTime();

    private final Channel channel;
    private final Loop loop;
    private final Tools tools;
    private final BooleanSupplier isQuiet;
    private Software software = Software.PERHAPS_KAFKAJS;
    private boolean movesRecords;
    private long quietNs = connectedNs;
    private Loop.@Nullable Timer dismissal;

    /** @param isQuiet whether all that has arrived has been answered */
    Peer(Channel channel, Loop loop, Tools tools, BooleanSupplier isQuiet) {
        this.channel = channel;
        this.loop = loop;
        this.tools = tools;
        this.isQuiet = isQuiet;
        channel.closeFuture().addListener(closed -> tools.remove(this));
    }

    Software software() {
        return software;
    }

    String host() {
        return ((InetSocketAddress) channel.remoteAddress()).getHostString();
    }

    boolean isConnected() {
        return channel.isOpen();
    }

    /** Whether it has never had all its requests answered. */
    boolean isNew() {
        return quietNs == connectedNs;
    }

    /** How long ago it last had all its requests answered, or else connected. */
    long unansweredNs() {
        return System.nanoTime() - quietNs;
    }

    void onRequest(AbstractRequest request) {
        switch (request.apiKey()) {
            case API_VERSIONS -> {
                software = Software.of((ApiVersionsRequest) request);
                countAsTool();
            }
            case PRODUCE, FETCH, INIT_PRODUCER_ID, JOIN_GROUP, HEARTBEAT -> {
                if (!movesRecords) {
                    movesRecords = true;
                    tools.remove(this);
                }
            }
            case METADATA -> {
                // So asks a producer that has nothing to send yet. kcat exits if it loses its only connection.
                if (((MetadataRequest) request).allowAutoTopicCreation()) {
                    tools.remove(this);
                }
            }
            default -> countAsTool();
        }
    }

    private void countAsTool() {
        if (software == Software.PERHAPS_LIBRDKAFKA && !movesRecords && channel.isOpen()) {
            tools.add(this);
        }
    }

    void onAnswer() {
        if (isQuiet.getAsBoolean()) {
            quietNs = System.nanoTime();
        }
        if (dismissal != null) {
            dismissal.cancel();
            dismissal = null;
        }
    }

    Caller caller(RequestHeader header, Principal principal) {
        return new Caller(
                principal,
                software,
                header.apiVersion(),
                header.clientId(),
                "/" + host(),
                connectedNs,
                untilSilentNs() > 0 ? OptionalLong.empty() : OptionalLong.of(quietNs),
                channel::close);
    }

    /** From any thread. Closes the connection once it is silent, unless it is used first. */
    void dismiss() {
        loop.execute(() -> {
            if (dismissal == null) {
                dismissal = loop.schedule(Math.max(0, untilSilentNs()), () -> {
                    if (isQuiet.getAsBoolean()) {
                        channel.close();
                    }
                });
            }
        });
    }

    /** A tool that polls is not silent between its polls, so a connection may pause for as long as it has been in use. */
    private long untilSilentNs() {
        return quietNs + Times.POLL_NS + Math.min(Times.LONG_RETRY_NS, quietNs - connectedNs) - System.nanoTime();
    }
}
