package io.weft.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.weft.kafka.common.ConnectionAge;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Software;
import io.weft.kafka.fetch.FetchHandler;
import io.weft.kafka.produce.BatchOrigin;
import io.weft.kafka.produce.PartitionWriters;
import io.weft.kafka.produce.Producer;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Kafka client's connection, on its lane. Responses leave in the order of their requests. Produce requests overlap,
 * so that a client's window is in the cluster at once. Any other holds back those behind it, as in Kafka.
 *
 * <p>Nothing is served before the login. Whatever a request does wrong, only its own connection closes. It stops reading
 * at its limit of requests, and while the client does not read.
 *
 * <p>A produce request is answered as timed out once its own timeout has passed. As in Kafka, it may still be stored.
 */
final class ConnectedClient extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectedClient.class);
    private static final int MAX_REQUESTS = 64;
    private static final int CONNECTION_BYTES = 48 << 10;
    private static final long CHECK_NS = 10_000_000_000L;
    private static final long IDLE_NS = 600_000_000_000L;
    private static final RequestHeader BARE_TOKEN = new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0);

    private final Channel channel;
    private final Lane lane;
    private final Framer framer;
    private final Responses responses;
    private final Login login;
    private final Producer producer;
    private final FetchHandler fetchHandler;
    private final Dispatcher dispatcher;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
    private final Runnable send = this::send;
    private final Peer peer;
    private final OpenRequests openRequests;
    private Loop.@Nullable Timer checks;
    private @Nullable Exchange holding;
    private long usedNs;
    /** Whether it produces with acks=0. Such a client closes as soon as it has written, and still wants that published. */
    private boolean waitsForNothing;

    /** Whether the socket has closed. What was read from it is then still served, if it waits for nothing. */
    private boolean draining;

    /** Whether it is drained only because a request with acks=0 may be among those unread. No other is served. */
    private boolean skimming;

    /** What it counts in {@link UnreadAtClose}. */
    private long leftBytes;

    private String userAtClose = "";

    /** Whether it has been answered since its login. */
    private boolean welcomed;

    /** Whether this side has closed, and reads on until the client does. */
    private boolean hungUp;

    private Runnable endHangUp = () -> {};
    private @Nullable String clientId;
    private boolean aborted;
    private boolean closed;

    /** Whether it takes no more requests, and closes once it has answered those that it has. */
    private boolean retiring;

    ConnectedClient(Channel channel, Lane lane, PartitionWriters writers, Login login) {
        this.channel = channel;
        this.lane = lane;
        this.login = login;
        this.framer = new Framer(channel, lane, this);
        this.peer = new Peer(channel, lane.control().liveness, () -> isIdle() && framer.isEmpty());
        this.openRequests = new OpenRequests(lane.control().listeners);
        this.responses = new Responses(
                lane.loop(),
                channel,
                lane.fetching().unsent(),
                lane.fetching().largeRecords(),
                () -> abort(new IOException("it does not read its responses, and others wait for the memory")));
        this.producer = new Producer(
                lane.producing(),
                writers,
                new BatchOrigin(
                        lane.control().liveness::endBeforeAccept,
                        lane.control().liveness::settledEnd,
                        () -> lane.loop().execute(this::sendAway)),
                new ConnectionAge(lane.loop(), lane.control().liveness.hasJustWoken()));
        this.fetchHandler = new FetchHandler(lane.fetching());
        this.dispatcher = new Dispatcher(lane, peer, producer, fetchHandler, this::retire);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        usedNs = lane.loop().nowNs();
        checks = lane.loop().every(CHECK_NS, this::closeIfUnused);
        lane.control().liveness.closeWhenLost(channel);
        Runnable forget =
                lane.control().listeners.whenPassedOver(() -> lane.loop().execute(this::sendAway));
        channel.closeFuture().addListener(closed -> forget.run());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        framer.add((ByteBuf) message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        framer.resume();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            channel.close();
        } else {
            abort(cause);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        draining = true;
        usedNs = lane.loop().nowNs();
        lane.unreadAtClose().leave(send);
        leftBytes = CONNECTION_BYTES + framer.unreadBytes();
        userAtClose = user();
        lane.unreadAtClose().count(userAtClose, leftBytes);
        skimming |= !waitsForNothing && !retiring && !aborted && mayLinger() && mayHaveUnseenSends();
        if (skimming && !hungUp) {
            waitsForNothing = true;
            producer.abandon();
        }
        if (waitsForNothing) {
            if (lane.unreadAtClose().exceedsMemory()) {
                framer.spill();
            }
            fetchHandler.close();
            send();
            framer.resume();
            endIfDrained();
        } else {
            end();
        }
    }

    /** A group's request may wait for minutes, and ends only with its connection. A producer sends none. */
    private boolean mayHaveUnseenSends() {
        ApiKeys api = holding == null ? null : holding.header.apiKey();
        return api == ApiKeys.PRODUCE
                || (framer.hasUnread() && (api == ApiKeys.METADATA || !dispatcher.waitsForControl()));
    }

    /** The clients of a listener that is cut off go on elsewhere, and what they left here must not be stored long after. */
    private boolean mayLinger() {
        return (login.isDone() || !login.needsCredentials())
                && !lane.control().liveness.isLost();
    }

    boolean isSkimming() {
        return skimming;
    }

    void retire() {
        retiring = true;
        waitsForNothing = false;
        send();
        endIfDrained();
    }

    /** Loses nothing that it has sent. A client whose connection closes asks who leads now. */
    private void sendAway() {
        if (waitsForNothing) {
            hangUp();
        } else {
            retire();
        }
    }

    /** With no acknowledgement, a close is the only way to tell of a failure. What was sent until the client sees it is still published. */
    private void hangUp() {
        if (!hungUp && !draining) {
            LOG.info(
                    "Closing the Kafka connection of {}: its batches with acks=0 cannot go on there",
                    channel.remoteAddress());
            hungUp = true;
            skimming = true;
            producer.abandon();
            endHangUp = lane.control().hangUps.add(sender(), lane.loop(), () -> !draining && !framer.hasUnread());
            ((DuplexChannel) channel).shutdownOutput();
        }
    }

    private void endIfDrained() {
        if (draining && (!waitsForNothing || (isIdle() && !framer.hasUnread()))) {
            lane.loop().execute(this::end);
        }
    }

    private void end() {
        if (closed) {
            return;
        }
        closed = true;
        if (checks != null) {
            checks.cancel();
        }
        lane.unreadAtClose().count(userAtClose, -leftBytes);
        framer.close();
        producer.close();
        dispatcher.close();
        endHangUp.run();
        send();
    }

    /** A request that has its room is read to its end, also while the client is behind with its responses. */
    boolean wantsMore(boolean hasBegun) {
        return holding == null
                && !retiring
                && exchanges.size() < MAX_REQUESTS
                && (draining || hungUp || hasBegun || (channel.isWritable() && !responses.keepOthersWaiting()));
    }

    boolean isClosed() {
        return closed;
    }

    String user() {
        return login.user();
    }

    Software software() {
        return peer.software();
    }

    boolean isIdle() {
        return exchanges.isEmpty();
    }

    /** If it has not, this begins the login, after which the framer goes on. */
    boolean hasLoggedIn() {
        if (!login.isDone()) {
            login.principal().thenRun(framer::resume);
        }
        return login.isDone();
    }

    CompletableFuture<Void> predecessors() {
        return lane.control().hangUps.before(sender(), peer.connectedNs);
    }

    private HangUps.Sender sender() {
        return new HangUps.Sender(peer.host(), user(), clientId);
    }

    void abort(Throwable cause) {
        if (channel.isActive()) {
            LOG.info("Closing the Kafka connection of {}: {}", channel.remoteAddress(), cause.toString());
        }
        aborted = true;
        waitsForNothing = false;
        channel.close();
        endIfDrained();
    }

    /** Takes over the start of such a request. */
    void onTooLarge(Framer.Request frame) {
        ByteBuf start = frame.bytes();
        LOG.info("Refusing a send of {}, which is too large for one Kafka request", channel.remoteAddress());
        Exchange exchange = new Exchange(
                new RequestHeader(ApiKeys.PRODUCE, start.getShort(Short.BYTES), "", start.getInt(Integer.BYTES)),
                frame);
        exchanges.add(exchange);
        finish(exchange, exchange.encode(Producer.failedSend(Errors.MESSAGE_TOO_LARGE)));
    }

    /** Takes over a whole request. */
    void onRequest(Framer.Request frame) {
        ByteBuffer bytes = frame.bytes().nioBuffer().slice();
        boolean isToken = login.awaitsBareToken();
        RequestHeader header;
        try {
            header = isToken ? BARE_TOKEN : RequestHeader.parse(bytes);
        } catch (RuntimeException e) {
            framer.release(frame);
            throw e;
        }
        Exchange exchange = new Exchange(header, frame);
        exchanges.add(exchange);
        holding = exchange;
        clientId = isToken ? clientId : header.clientId();
        completedFuture(bytes)
                .thenCompose(body -> isToken ? login.authenticateBare(body) : parse(exchange, body))
                .whenComplete((response, thrown) -> {
                    if (thrown != null) {
                        abort(Futures.cause(thrown));
                    }
                    finish(exchange, thrown == null ? response : Unpooled.EMPTY_BUFFER);
                });
    }

    /** The result completes on the lane, and fails if the connection must close. */
    private CompletableFuture<ByteBuf> parse(Exchange exchange, ByteBuffer body) {
        RequestHeader header = exchange.header;
        if (!Apis.takes(header) && header.apiKey() == ApiKeys.API_VERSIONS) {
            return completedFuture(
                    Apis.encode(header, (short) 0, Apis.versions().setErrorCode(Errors.UNSUPPORTED_VERSION.code())));
        }
        // Only a pause gets past the check for idleness, and what was sent before it may be older than a name's expiry.
        MalformedException.require(lane.loop().nowNs() - usedNs < IDLE_NS + 2 * CHECK_NS, "the listener was paused");
        Apis.check(header, body.remaining());
        return lane.parser().parse(header, body).thenCompose(parsed -> {
            exchange.parsedBytes = parsed.heldBytes();
            return answer(exchange, parsed.request());
        });
    }

    private CompletableFuture<ByteBuf> answer(Exchange exchange, AbstractRequest request) {
        boolean unawaited = Apis.isUnawaited(request);
        if (skimming && !unawaited) {
            return completedFuture(Unpooled.EMPTY_BUFFER);
        }
        waitsForNothing |= unawaited;
        return completedFuture(request)
                .thenCompose(parsed -> admit(exchange, parsed))
                .exceptionally(thrown -> refusal(exchange, request, Futures.cause(thrown)));
    }

    private CompletableFuture<ByteBuf> admit(Exchange exchange, AbstractRequest request) {
        peer.onRequest(request);
        openRequests.onRequest(request, exchanges.size() > 1);
        if (request instanceof ApiVersionsRequest) {
            return (login.needsCredentials() ? completedFuture(null) : login.principal())
                    .thenApply(any -> exchange.encode(Apis.versions()));
        } else if (request instanceof SaslHandshakeRequest handshake) {
            return completedFuture(exchange.encode(login.handshake(handshake)));
        } else if (request instanceof SaslAuthenticateRequest authenticate) {
            return login.authenticate(authenticate.data()).thenApply(exchange::encode);
        }
        return login.principal().thenCompose(principal -> {
            TopicTable topics = lane.control().topics;
            return Apis.topics(request.data())
                                    .allMatch(topic -> topics.isResolved(topic) || !TopicTable.maySee(principal, topic))
                            && !Apis.exceeds(topics, request.data())
                    ? handle(exchange, principal, request)
                    : lane.after(topics.refresh()).thenCompose(done -> handle(exchange, principal, request));
        });
    }

    private CompletableFuture<ByteBuf> handle(Exchange exchange, Principal principal, AbstractRequest request) {
        if (closed || (skimming && !Apis.isUnawaited(request))) {
            return completedFuture(Unpooled.EMPTY_BUFFER);
        } else if (request.data() instanceof ProduceRequestData produce) {
            if (peer.mayHaveGivenUp(produce)) {
                return failedFuture(new IOException("its send may have timed out while this node was paused"));
            } else if (exchange.frame.pass() == null) {
                lane.users().onReadBeforeLogin(user(), exchange.frame.bytes().capacity());
            }
            CompletableFuture<ByteBuf> answered = producer.produce(peer.caller(exchange.header, principal), produce)
                    .thenApply(response ->
                            produce.acks() == 0 ? silence(response) : exchange.encodeProduce(response, lane));
            if (produce.acks() != 0 && produce.timeoutMs() > 0) {
                Loop.Timer timer = lane.loop()
                        .schedule(
                                MILLISECONDS.toNanos(produce.timeoutMs()),
                                () -> respond(exchange, exchange.encodeProduce(Refusals.ofLateSend(request), lane)));
                answered.whenComplete((response, thrown) -> timer.cancel());
            }
            holding = null;
            framer.resume();
            return answered;
        }
        return dispatcher.answer(
                peer.caller(exchange.header, principal), request, body -> exchange.encode(openRequests.amend(body)));
    }

    private ByteBuf silence(ProduceResponseData response) {
        if (Refusals.hasAny(response)) {
            hangUp();
        }
        return Unpooled.EMPTY_BUFFER;
    }

    private ByteBuf refusal(Exchange exchange, AbstractRequest request, Throwable cause) {
        if (request.data() instanceof ProduceRequestData produce) {
            producer.onRefused(produce);
        }
        ApiMessage response = Refusals.of(request, cause);
        if (response == null) {
            throw new CompletionException(cause);
        }
        return exchange.encode(response);
    }

    private void finish(Exchange exchange, ByteBuf response) {
        framer.release(exchange.frame);
        lane.parser().release(exchange.parsedBytes);
        respond(exchange, response);
    }

    /** Only the first response counts. */
    private void respond(Exchange exchange, ByteBuf response) {
        if (exchange.response != null) {
            response.release();
            return;
        }
        exchange.response = response;
        exchange.freeRoom = exchange.header.apiKey() == ApiKeys.FETCH ? fetchHandler.handOverRoom() : null;
        lane.fetching().unsent().take(response.readableBytes());
        if (holding == exchange) {
            holding = null;
        }
        send();
        framer.resume();
        endIfDrained();
    }

    private void send() {
        if (!welcomed && !draining && !lane.unreadAtClose().admitsOrElse(user(), send)) {
            return;
        }
        welcomed = login.isDone();
        while (!exchanges.isEmpty() && exchanges.element().response != null) {
            Exchange exchange = exchanges.remove();
            ByteBuf response = Objects.requireNonNull(exchange.response);
            int bytes = response.readableBytes();
            long sinceNs = lane.loop().nowNs();
            producer.onAnswer();
            peer.onAnswer();
            responses.write(response, exchange.freeRoom, written -> {
                if (exchange.header.apiKey() == ApiKeys.FETCH) {
                    fetchHandler.onSent(bytes, lane.loop().nowNs() - sinceNs);
                }
                if (responses.isEmpty() && framer.hasUnread()) {
                    lane.loop().execute(framer::resume);
                }
                if (written.isSuccess() && login.isDone()) {
                    usedNs = lane.loop().nowNs();
                }
            });
        }
        if (retiring && isIdle()) {
            GentleClose.begin(channel, lane.loop());
        }
        responses.flush();
    }

    private void closeIfUnused() {
        long unusedNs = lane.loop().nowNs() - usedNs;
        boolean waitsForUs = (!exchanges.isEmpty() || framer.isWaiting()) && channel.isWritable();
        if (draining && (!exchanges.isEmpty() || framer.isWaiting()) && mayLinger()) {
            // Only by a tick, so that a pause of this process still shows.
            usedNs += Math.min(unusedNs, CHECK_NS);
        } else if (draining && unusedNs > Times.CLIENT_TIMEOUT_NS) {
            end();
        } else if (login.isDone() ? unusedNs > IDLE_NS && !waitsForUs : unusedNs > Times.CLIENT_TIMEOUT_NS) {
            channel.close();
        }
    }
}
