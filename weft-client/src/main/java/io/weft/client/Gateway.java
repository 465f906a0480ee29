package io.weft.client;

import io.weft.client.context.BoundLoop;
import io.weft.client.publish.Options;
import io.weft.client.publish.PublishLoop;
import io.weft.client.publish.RelaySender;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.AskOutcome;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.publish.OpenWithRepeats;
import io.weft.protocol.publish.Stamps;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.wire.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * For Weft's own use: what a node needs of its client to serve publishers and members that run in other processes. The client has one loop,
 * and all of this is called there.
 *
 * @hidden
 */
public final class Gateway {
    private Gateway() {}

    /** Has a new client make its requests about names and groups with a user's rights, at its own node. Messages still travel as the node's. */
    public static void actFor(Weft weft, Principal user) {
        weft.contexts().forEach(context -> context.loop().actFor(user, context.ownNode()));
    }

    /**
     * Opens a name, and keeps nothing. Opens with one nonce get one identity. Each attempt replaces only an identity that was seen while the
     * open was still awaited, so one that its caller has given up fences no later one. The end of the caller's connection may be on its way
     * while a later open is done elsewhere, so it gets a moment to arrive before anybody is fenced.
     */
    public static CompletableFuture<Opened> openName(
            Weft weft, String name, long nonce, boolean acceptsRepeats, BooleanSupplier isAwaited) {
        return open(
                weft, new OpenPublisher(name, Stamps.nonce(nonce, Stamps.NONE), 0, true), acceptsRepeats, isAwaited);
    }

    private static CompletableFuture<Opened> open(
            Weft weft, OpenPublisher attempt, boolean acceptsRepeats, BooleanSupplier isAwaited) {
        return weft.ask(acceptsRepeats ? new OpenWithRepeats(attempt) : attempt).thenCompose(result -> {
            if (!(result instanceof OpenPublisher.Conflict conflict)) {
                return CompletableFuture.completedFuture((Opened) result);
            }
            return (conflict.current() > 0 ? pause(weft) : CompletableFuture.completedFuture(true))
                    .thenCompose(done -> {
                        if (!isAwaited.getAsBoolean()) {
                            throw new WeftException(
                                    Failure.Code.UNAVAILABLE,
                                    "the open was given up, since its sender may have gone: keep the connection open both ways");
                        }
                        OpenPublisher next =
                                new OpenPublisher(attempt.name(), attempt.nonce(), conflict.current(), true);
                        return open(weft, next, acceptsRepeats, isAwaited);
                    });
        });
    }

    private static CompletableFuture<Boolean> pause(Weft weft) {
        BoundLoop loop = weft.contexts().get(0).loop();
        return Weft.start(loop, (onEnd, onFailure) -> loop.schedule(Times.URGENT_RETRY_NS, () -> onEnd.accept(true)));
    }

    /** Fails as {@code FENCED} unless the identity is a name's current one, and as {@code DENIED} unless it is this client's user's. */
    public static CompletableFuture<?> checkOwner(Weft weft, long publisher) {
        return weft.ask(NameNote.read(publisher));
    }

    public static CompletableFuture<AskOutcome.SequenceUse> outcome(Weft weft, long publisher, long sequence) {
        return weft.ask(new AskOutcome(publisher, sequence));
    }

    public static <R> CompletableFuture<R> ask(Weft weft, TransactionMessages.TransactionRequest<R> request) {
        return weft.ask(request);
    }

    /** A publisher under an identity that a transactor's shard has issued. Its settings must have a name, which is not opened. */
    public static CompletableFuture<Publisher> adopt(Weft weft, PublisherBuilder settings, long identity) {
        Options options = settings.options();
        PublishLoop home = weft.nextPublishLoop();
        return Weft.start(
                home.loop(),
                (onOpened, onFailure) -> home.adopt(
                        options,
                        new Opened(identity, TimeUnit.DAYS.toNanos(1), 0, List.of(), false),
                        pipeline -> onOpened.accept(new Publisher(weft, home.loop(), options, pipeline)),
                        onFailure));
    }

    public static RelaySender newRelaySender(Weft weft) {
        return weft.nextPublishLoop().newRelaySender();
    }

    /** Opens a reader of the log itself, with what floors hide and compaction drops. */
    public static CompletableFuture<Reader> openAsStored(Weft weft, ReaderBuilder builder) {
        return builder.openAsync(weft.nextReadLoop(), true);
    }

    /** The id under which a member has its present slots. */
    public static long memberId(Reader member) {
        return Objects.requireNonNull(member.owned.assignment()).member();
    }

    /** Polls without waiting. The taker gets each message, and says whether it has room for another. */
    public static int poll(Reader reader, int maxMessages, Predicate<MessageView> taker) {
        return reader.show(Duration.ZERO, maxMessages, taker);
    }

    /** Takes on a new assignment as a poll would, but neither hands a message over nor has one counted. */
    public static void takeNews(Reader member) {
        member.takeNews();
    }

    public static Slots slots(Reader member) {
        return member.owned.slots();
    }

    /** The slots that the next poll would hand over in good order. There are none if it would find that any have been lost. */
    public static Slots slotsToRevoke(Reader member) {
        Assignment next = member.inbox.peekAssignment();
        return next == null || !member.owned.lostBy(next).isEmpty() ? Slots.NONE : member.owned.revokedBy(next);
    }

    /** Two receipts of one reader with the same pass differ only in their positions. A later pass has a higher number. */
    public static long pass(Receipt receipt) {
        return receipt.pass().number();
    }

    /** The receipt for an earlier moment of the same pass. */
    public static Receipt earlier(Receipt receipt, long position) {
        return new Receipt(receipt.pass(), Math.min(position, receipt.position()));
    }
}
