package io.weft.client.publish;

import io.weft.client.context.ClientContext;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Conflict;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;

/** The identity under which a publisher numbers its messages, and whether its shard is sure to still know it. */
final class Identity {
    private final Opened opened;
    private final boolean expires;
    private final long wallOffsetMs;
    private long usedNs;

    private Identity(Opened opened, boolean expires, Loop loop, long askedNs) {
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
            Consumer<Identity> onOpened,
            Consumer<Failure> onFailure) {
        open(context, options, 0, deadlineNs, onOpened, onFailure);
    }

    private static void open(
            ClientContext context,
            Options options,
            long replaces,
            long deadlineNs,
            Consumer<Identity> onOpened,
            Consumer<Failure> onFailure) {
        Loop loop = context.loop();
        long askedNs = loop.nowNs();
        long nonce = Stamps.nonce(loop.random().nextLong(), options.stamp());
        context.ask(
                new OpenPublisher(options.name(), nonce, replaces, options.stopAtLoss(), options.term()),
                deadlineNs - askedNs,
                result -> {
                    if (result instanceof Conflict conflict) {
                        open(context, options, conflict.current(), deadlineNs, onOpened, onFailure);
                    } else {
                        onOpened.accept(
                                new Identity((Opened) result, options.name().isEmpty(), loop, askedNs));
                    }
                },
                onFailure);
    }

    Opened opened() {
        return opened;
    }

    /** The shard has answered a batch that was sent at this time. */
    void usedAt(long sentNs) {
        usedNs = Math.max(usedNs, sentNs);
    }

    /**
     * Whether it has been idle for half of its expiry time. The monotonic clock stands still while a machine sleeps, so
     * the time of day's lead over it counts as idleness too. A wrong yes only costs a new identity.
     */
    boolean mayExpire(Loop loop, long nowNs) {
        long sleptNs = Math.max(0, wallOffsetMs(loop, nowNs) - wallOffsetMs - 1_000) * 1_000_000;
        return expires && nowNs - usedNs + sleptNs > opened.expiryNs() / 2;
    }

    private static long wallOffsetMs(Loop loop, long nowNs) {
        return loop.wallMs() - nowNs / 1_000_000;
    }
}
