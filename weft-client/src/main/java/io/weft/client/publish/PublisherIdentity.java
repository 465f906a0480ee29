package io.weft.client.publish;

import io.weft.client.context.ClientContext;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.ClosePublisher;
import io.weft.protocol.publish.OpenForUser;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Conflict;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.publish.OpenWithRepeats;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;

/** The identity under which a publisher numbers its messages, and whether its shard is sure to still know it. */
final class PublisherIdentity {
    private final Opened opened;
    private final boolean expires;
    private final long wallOffsetMs;
    private long usedNs;
    private boolean abandoned;

    PublisherIdentity(Opened opened, boolean expires, Loop loop, long askedNs) {
        this.opened = opened;
        this.expires = expires;
        this.usedNs = askedNs;
        this.wallOffsetMs = wallOffsetMs(loop, loop.nowNs());
    }

    /** Gets a new identity. For a name, that fences whichever identity the name has. */
    static void open(
            ClientContext context,
            Options options,
            long deadlineNs,
            Consumer<PublisherIdentity> onOpened,
            Consumer<Failure> onFailure) {
        open(context, options, 0, deadlineNs, onOpened, onFailure);
    }

    /** Abandons this identity, which has no name, and gets another. The shard ends it and gives its place to the new one. */
    void renew(
            ClientContext context,
            Options options,
            long deadlineNs,
            Consumer<PublisherIdentity> onOpened,
            Consumer<Failure> onFailure) {
        abandon();
        open(context, options, opened.publisher(), deadlineNs, onOpened, onFailure);
    }

    private static void open(
            ClientContext context,
            Options options,
            long replaces,
            long deadlineNs,
            Consumer<PublisherIdentity> onOpened,
            Consumer<Failure> onFailure) {
        Loop loop = context.loop();
        long askedNs = loop.nowNs();
        // Without a name, the nonce only chooses the bucket.
        long nonce = options.name().isEmpty() && replaces != 0
                ? replaces
                : Stamps.nonce(loop.random().nextLong(), options.stamp());
        OpenPublisher request =
                new OpenPublisher(options.name(), nonce, replaces, options.stopAtLoss(), options.term());
        Consumer<OpenPublisher.Result> onResult = result -> {
            if (result instanceof Conflict conflict) {
                open(context, options, conflict.current(), deadlineNs, onOpened, onFailure);
            } else {
                onOpened.accept(
                        new PublisherIdentity((Opened) result, options.name().isEmpty(), loop, askedNs));
            }
        };
        context.ask(
                options.user() != 0 ? new OpenForUser(options.user(), request) : request,
                deadlineNs - askedNs,
                onResult,
                failure -> {
                    // Only a cluster that asks for this consent is sure to understand it.
                    if (options.acceptsRepeats() && failure.equals(OpenWithRepeats.NEEDED)) {
                        context.ask(new OpenWithRepeats(request), deadlineNs - loop.nowNs(), onResult, onFailure);
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    /** Ends it, if the cluster can be told soon. */
    void close(ClientContext context, long confirmed, Runnable then) {
        context.askInTurn(new ClosePublisher(opened.publisher(), confirmed), Times.RELAYED_CALL_NS, then);
    }

    Opened opened() {
        return opened;
    }

    /** The shard has answered a batch that was sent at this time. */
    void usedAt(long sentNs) {
        usedNs = Math.max(usedNs, sentNs);
    }

    /** Nothing more is sent under it. */
    void abandon() {
        abandoned = true;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** Whether it has been idle for half of its expiry time. A wrong yes only costs a new identity. */
    boolean mayExpire(Loop loop, long nowNs) {
        return expires && passedNs(usedNs, loop, nowNs) > opened.expiryNs() / 2;
    }

    /** Whether a moment lies within a span that the shard has timed. Half of that is left for clocks that run apart. */
    boolean isWithin(long atNs, long spanNs, Loop loop, long nowNs) {
        return passedNs(atNs, loop, nowNs) < spanNs / 2;
    }

    /** The monotonic clock stands still while a machine sleeps, so the time of day's lead over it counts too. */
    private long passedNs(long sinceNs, Loop loop, long nowNs) {
        return nowNs - sinceNs + Math.max(0, wallOffsetMs(loop, nowNs) - wallOffsetMs - 1_000) * 1_000_000;
    }

    private static long wallOffsetMs(Loop loop, long nowNs) {
        return loop.wallMs() - nowNs / 1_000_000;
    }
}
