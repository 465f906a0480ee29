package io.weft.node.http;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Principal;
import io.weft.protocol.quota.Throttle;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One POST. It waits for its user's quota with the body unread, or before each part if the body has no length. It takes memory as the body arrives, and keeps that until the batch has
 * its outcome, also if the client has left by then.
 */
final class PublishRequest implements Throttle.Waiter {
    /** Enough for the line of any message of 1 MiB. */
    private static final int MAX_BODY_BYTES = 8 * MessageParser.MAX_MESSAGE_BYTES;

    /** So much more of a body must arrive within each {@link Deadline#PATIENCE}. */
    private static final int PROGRESS_BYTES = 128 << 10;

    private static final String CONDITION = "if_unchanged_since";
    private static final byte[] EMPTY = {};

    private final MessagesApi api;
    private final Exchange exchange;
    private final MemoryShare memory;
    private final @Nullable String defaultTopic;
    private final Optional<Long> unchangedSince;
    private final Optional<IdempotencyKey> key;
    private final Optional<PublisherSession.Place> place;

    /** 0 for a body in chunks. */
    private final long declaredBytes;

    private @Nullable Principal caller;
    private byte[] body = EMPTY;
    private int length;
    private long heldBytes;
    private long paidBytes;
    private boolean hasTurn;
    private boolean complete;
    private boolean parsing;
    private boolean publishing;

    PublishRequest(MessagesApi api, Exchange exchange) {
        this.api = api;
        this.exchange = exchange;
        memory = api.memory(MemoryUse.HTTP_REQUESTS);
        HttpRequest request = exchange.request();
        Query query = new Query(request.uri(), "topic", CONDITION, "session", "sequence");
        defaultTopic = query.text("topic").map(Topics::check).orElse(null);
        unchangedSince = query.number(CONDITION);
        key = IdempotencyKey.of(request.headers());
        place = PublisherSession.Place.of(query);
        if (place.isPresent() && (key.isPresent() || unchangedSince.isPresent())) {
            throw Problem.INVALID.because("a batch with a session takes no condition, and needs no Idempotency-Key");
        }
        declaredBytes = HttpUtil.getContentLength(request, 0L);
        checkSize(declaredBytes);
        if (!request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity")) {
            throw Problem.WRONG_ENCODING.because("send the body without compression");
        }
        exchange.onBody(this::append);
        exchange.whenEnded(this::releaseIfIdle);
    }

    void start(Principal principal) {
        place.ifPresent(given -> api.requireFormat());
        caller = principal;
        api.shares().onRequest(user());
        api.shares().count(holder(), heldBytes);
        exchange.whenEnded(() -> api.publishQuota().leave(principal.name(), this));
        awaitQuota();
        api.publishQuota().inTurn(principal.name(), this);
    }

    private void awaitQuota() {
        hasTurn = false;
        exchange.setReading(false);
        failAfter(Deadline.PATIENCE.multipliedBy(3), Problem.THROTTLED, "this user's publish.rate is spent: send less");
    }

    @Override
    public void onTurn() {
        exchange.attempt(() -> {
            hasTurn = true;
            pay();
            exchange.setReading(true);
            if (complete) {
                publish();
                return;
            }
            awaitProgress();
            if (length == 0) {
                exchange.inviteBody();
            }
        });
    }

    private void append(HttpContent content) {
        int bytes = content.content().readableBytes();
        try {
            makeRoom(length + bytes);
        } catch (ApiException e) {
            releaseIfIdle();
            throw e;
        }
        content.content().readBytes(body, length, bytes);
        length += bytes;
        complete = content instanceof LastHttpContent;
        if (hasTurn && length > paidBytes && !admitsPart()) {
            awaitQuota();
        } else if (hasTurn) {
            pay();
            if (complete) {
                publish();
            } else if (length % PROGRESS_BYTES < bytes) {
                awaitProgress();
            }
        }
    }

    private boolean admitsPart() {
        return paidBytes > 0
                ? api.publishQuota().admitsBegun(user(), this)
                : api.publishQuota().admits(user(), this);
    }

    private void makeRoom(int bytes) {
        checkSize(bytes);
        if (bytes > body.length) {
            int capacity = (int) Math.min(2L * bytes, declaredBytes >= bytes ? declaredBytes : MAX_BODY_BYTES);
            hold(capacity);
            body = Arrays.copyOf(body, capacity);
        }
    }

    private void publish() {
        exchange.deadline().clear();
        long nowMs = api.loop().wallMs();
        parsing = true;
        api.parsers()
                .parse(length, () -> MessageParser.parse(body, length, defaultTopic, nowMs))
                .whenComplete((lines, refusal) -> {
                    parsing = false;
                    if (refusal == null) {
                        exchange.attempt(() -> store(lines, nowMs));
                    } else {
                        exchange.fail(refusal);
                    }
                    releaseIfIdle();
                });
    }

    private void store(List<Line> lines, long nowMs) {
        Principal principal = Objects.requireNonNull(caller);
        List<String> topics = lines.stream().map(Line::topic).distinct().toList();
        for (String topic : topics) {
            MessagesApi.require(principal, Principal.Right.PUBLISH, topic);
            if (unchangedSince.isPresent()) {
                MessagesApi.require(principal, Principal.Right.READ, topic);
            }
        }
        IdempotencyKey.Use once = key.map(given -> given.use(
                        principal,
                        Objects.toString(defaultTopic, "") + " " + unchangedSince.orElse(-1L),
                        ByteBuffer.wrap(body, 0, length)))
                .orElse(null);
        body = EMPTY;
        hold(lines.stream().mapToLong(Line::heapBytes).sum() + (place.isPresent() ? SequencedPublish.BYTES : 0));
        int count = lines.size();
        CompletableFuture<Long> stored = place.isPresent()
                ? new SequencedPublish(api, principal, place.get(), lines, nowMs).start(topics, length)
                : api.shares().inTurn(user(), length, unsequenced(topics, lines, once));
        publishing = true;
        exchange.answerWhenDone(stored.whenCompleteAsync(
                        (position, thrown) -> {
                            publishing = false;
                            releaseIfIdle();
                        },
                        api.loop())
                .thenApply(position -> "{\"position\":" + position + ",\"count\":" + count + "}"));
    }

    private Supplier<CompletableFuture<Long>> unsequenced(
            List<String> topics, List<Line> lines, IdempotencyKey.@Nullable Use once) {
        return unchangedSince.isPresent()
                ? new ConditionalPublish(api.weft(), api.loop(), lines, unchangedSince.get(), once)::start
                : () -> api.publishing().publish(user(), topics, lines, once);
    }

    private static void checkSize(long bytes) {
        if (bytes > MAX_BODY_BYTES) {
            throw Problem.TOO_LARGE.because("a body holds up to 8 MiB: send less at once");
        }
    }

    private void pay() {
        long bytes = Math.max(declaredBytes, length) - paidBytes;
        if (bytes > 0) {
            paidBytes += bytes;
            api.publishQuota().spend(user(), bytes);
        }
    }

    private String user() {
        return Objects.requireNonNull(caller).name();
    }

    private void awaitProgress() {
        failAfter(Deadline.PATIENCE, Problem.TIMEOUT, "the body comes too slowly: send less at once");
    }

    private void failAfter(Duration delay, Problem problem, String message) {
        exchange.deadline().set(delay, () -> {
            exchange.fail(problem.because(message));
            releaseIfIdle();
        });
    }

    /** A body that is alone may be of any size. Large ones can fill the share for minutes, so small ones may take a quarter more. */
    private void hold(long bytes) {
        long more = bytes - heldBytes;
        countForUser(-heldBytes);
        heldBytes = bytes;
        countForUser(bytes);
        if (more <= 0) {
            memory.giveBack(-more);
        } else if (!memory.take(more)
                && api.bodyBytes() > bytes
                && (bytes > PROGRESS_BYTES || memory.usedBytes() > memory.limitBytes() / 4 * 5)) {
            api.named().makeRoom();
            throw ApiException.noRoom(memory);
        } else if (caller != null && api.shares().hasTooMuch(holder(), bytes, memory)) {
            api.named().makeRoom();
            throw Problem.UNAVAILABLE.because(
                    "this user's requests have their share of the node's memory: try again, or use another node");
        }
    }

    private void countForUser(long bytes) {
        if (caller != null) {
            api.shares().count(holder(), bytes);
        }
    }

    private UserShares.Holder holder() {
        return new UserShares.Holder(user(), heldBytes <= PROGRESS_BYTES);
    }

    private void releaseIfIdle() {
        if (!parsing && !publishing) {
            body = EMPTY;
            hold(0);
        }
    }
}
