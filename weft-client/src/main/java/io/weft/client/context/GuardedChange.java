package io.weft.client.context;

import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * One call that changes something by {@link Guarded} requests. It learns a revision, and asks with the latest that it is told
 * until the change is made.
 *
 * <p>It passes on a refusal only if no copy of its requests has taken effect, or ever can. Otherwise it fails as {@code
 * UNREACHABLE}, which leaves the outcome open.
 */
public final class GuardedChange<A extends Guarded.Answer> {
    private static final Failure GIVEN_UP = new Failure(
            Failure.Code.UNREACHABLE, "the change was given up, since its sender may no longer wait for it");

    private final ClientContext context;
    private final LongFunction<Request<A>> atRevision;
    private final long deadlineNs;
    private final long attemptNs;
    private final BooleanSupplier isAwaited;
    private final Consumer<A> onMade;
    private final Consumer<Failure> onFailure;

    /** Whether a copy of the present request has gone unanswered. */
    private boolean sentAgain;

    /** Whether an earlier request may have taken effect. */
    private boolean inDoubt;

    private GuardedChange(
            ClientContext context,
            LongFunction<Request<A>> atRevision,
            long timeoutNs,
            long attemptNs,
            BooleanSupplier isAwaited,
            Consumer<A> onMade,
            Consumer<Failure> onFailure) {
        this.context = context;
        this.atRevision = atRevision;
        this.deadlineNs = context.loop().nowNs() + timeoutNs;
        this.attemptNs = attemptNs;
        this.isAwaited = isAwaited;
        this.onMade = onMade;
        this.onFailure = onFailure;
    }

    /** It fails as {@link Request#TOO_NEW} at a node that does not know the request. */
    public static <A extends Guarded.Answer> Call<A> of(
            ClientContext context, LongFunction<Request<A>> atRevision, long timeoutNs) {
        return of(context, atRevision, timeoutNs, Times.SHORT_CALL_NS);
    }

    /** The same, for a request that a healthy node may take up to {@code attemptNs} to answer. */
    public static <A extends Guarded.Answer> Call<A> of(
            ClientContext context, LongFunction<Request<A>> atRevision, long timeoutNs, long attemptNs) {
        return of(context, atRevision, timeoutNs, attemptNs, () -> true);
    }

    /** The same on behalf of another sender. A revision counts only if that one is found to wait after it was learned. */
    public static <A extends Guarded.Answer> Call<A> of(
            ClientContext context,
            LongFunction<Request<A>> atRevision,
            long timeoutNs,
            long attemptNs,
            BooleanSupplier isAwaited) {
        return (onMade, onFailure) -> new GuardedChange<>(
                        context, atRevision, timeoutNs, attemptNs, isAwaited, onMade, onFailure)
                .ask(Guarded.NO_REVISION);
    }

    /** Sends a request that has no guarded form. Its refusals are passed on by the same rule. */
    public static <R> Call<R> unguarded(ClientContext context, Request<R> request, long timeoutNs) {
        return (onReply, onFailure) -> {
            boolean[] sentAgain = {false};
            context.ask(
                    request,
                    timeoutNs,
                    Times.SHORT_CALL_NS,
                    () -> sentAgain[0] = true,
                    onReply,
                    failure -> onFailure.accept(sentAgain[0] ? leftOpen(failure) : failure));
        };
    }

    private void ask(long revision) {
        Request<A> request = atRevision.apply(revision);
        boolean mayTakeEffect = ((Guarded) request).mayTakeEffect();
        sentAgain = false;
        context.ask(
                request,
                deadlineNs - context.loop().nowNs(),
                attemptNs,
                () -> sentAgain = mayTakeEffect,
                this::hear,
                failure -> fail(failure, sentAgain));
    }

    private void hear(A answer) {
        Failure refusal = answer.refusal();
        if (answer.made()) {
            onMade.accept(answer);
        } else if (refusal != null) {
            fail(refusal, false);
        } else if (!isAwaited.getAsBoolean()) {
            onFailure.accept(GIVEN_UP);
        } else {
            inDoubt |= answer.leavesDoubt(sentAgain);
            ask(answer.revision());
        }
    }

    private void fail(Failure failure, boolean copyAtLarge) {
        onFailure.accept(inDoubt || copyAtLarge ? leftOpen(failure) : failure);
    }

    /** Neither the end of a history or of the client, nor a node that is too old, is a judgement of the change. */
    public static Failure leftOpen(Failure failure) {
        if (failure.isPassing()
                || failure.code() == Failure.Code.OTHER_HISTORY
                || failure.equals(FrontCalls.CLOSED)
                || failure.equals(Request.TOO_NEW)) {
            return failure;
        }
        return new Failure(
                Failure.Code.UNREACHABLE,
                "the change may have taken effect, so check before you repeat it. Its answer was lost, and a second attempt"
                        + " was told: " + failure.message());
    }
}
