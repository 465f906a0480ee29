package io.weft.node.http;

import io.weft.client.Gateway;
import io.weft.client.WeftException;
import io.weft.client.publish.RelaySender;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.AskOutcome;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores one batch of a named publisher. The name's shard puts it in order and knows a repeat, whichever nodes the batches come through. It
 * keeps no bytes, so a repeat is compared with the log.
 */
final class SequencedPublish implements RelaySender.Listener {
    /** What it takes besides its lines, with the reader for a comparison. It may wait long after its client has gone. */
    static final int BYTES = 16 << 10;

    private final MessagesApi api;
    private final Principal caller;
    private final PublisherSession.Place place;
    private final List<Line> lines;
    private final long defaultTimestamp;
    private final CompletableFuture<Long> position = new CompletableFuture<>();

    /** A batch that waits for an earlier one must leave its user's turn to that. */
    private final CompletableFuture<Boolean> turnEnded = new CompletableFuture<>();

    SequencedPublish(
            MessagesApi api, Principal caller, PublisherSession.Place place, List<Line> lines, long defaultTimestamp) {
        this.api = api;
        this.caller = caller;
        this.place = place;
        this.lines = lines;
        this.defaultTimestamp = defaultTimestamp;
    }

    CompletableFuture<Long> start(List<String> topics, int bodyBytes) {
        if (place.ownSequence() < 0) {
            throw Problem.SEQUENCE_USED.because("the name had "
                    + place.session().count() + " messages when this session began: its sequences start there");
        }
        position.whenComplete((stored, thrown) -> turnEnded.complete(true));
        api.named()
                .checkOwner(caller, place.session().publisher())
                .thenCompose(owned -> api.shares().inTurn(caller.name(), bodyBytes, () -> send(topics)))
                .exceptionallyAsync(
                        thrown -> {
                            ApiException failure = ApiException.of(thrown);
                            if (failure.is(Problem.FULL)) {
                                onRefused(failure);
                            } else {
                                position.completeExceptionally(failure);
                            }
                            return true;
                        },
                        api.loop());
        return position;
    }

    private CompletableFuture<Boolean> send(List<String> topics) {
        return api.publishing().createTopics(caller.name(), topics).thenCompose(created -> {
            api.named().sender().send(place.session().publisher(), place.ownSequence(), encode(), this);
            return turnEnded;
        });
    }

    /** The limits of a body keep it within those of a batch. */
    private BatchBuilder encode() {
        BatchBuilder builder = new BatchBuilder(api.loop().allocator(), (int)
                lines.stream().mapToLong(Line::heapBytes).sum());
        int keylessRouting = api.loop().random().nextInt() >>> 1;
        for (Line line : lines) {
            byte[] key = line.key();
            int routing = key == null ? keylessRouting : Routing.ofKey(key);
            builder.add(
                    line.topic(), routing, line.timestamp(), key, line.headers(), line.value(), 0, line.valueBytes());
        }
        return builder;
    }

    @Override
    public void onHeld() {
        turnEnded.complete(true);
    }

    @Override
    public void onOrdered(long first, int messages) {
        position.complete(first);
    }

    @Override
    public void onOrderedBefore(long first) {
        new RepeatCheck(api.loop(), lines, first, defaultTimestamp)
                .start(api.weft())
                .thenApply(same -> position.complete(first))
                .exceptionally(position::completeExceptionally);
    }

    @Override
    public void onSequenceUsed(boolean isForgotten) {
        position.completeExceptionally(
                Problem.SEQUENCE_USED.because(
                        isForgotten
                                ? "a batch was stored at this sequence too long ago to be compared: repeat only those that had no answer"
                                : "this sequence is used by a batch with another start or length: repeat a batch exactly as it was"));
    }

    @Override
    public void onFenced() {
        position.completeExceptionally(NamedPublishers.fenced());
    }

    @Override
    public void onGap(long missing) {
        position.completeExceptionally(Problem.UNKNOWN_OUTCOME.because("this batch waits for the one with sequence "
                + (place.session().count() + missing) + ", and may be stored after it: send that, and repeat this"));
    }

    @Override
    public void onFailed(Failure cause, boolean lost, int messages) {
        ApiException failure =
                lost ? ApiException.of(new WeftException(cause)) : Problem.UNKNOWN_OUTCOME.because(cause.message());
        if (cause.isPassing()) {
            position.completeExceptionally(failure);
        } else {
            onRefused(failure);
        }
    }

    /** The refusal ends its publisher, and came before the shard had seen the batch. An earlier request may have stored that. */
    private void onRefused(ApiException refusal) {
        turnEnded.complete(true);
        Runnable inDoubt = () -> position.completeExceptionally(Problem.UNKNOWN_OUTCOME.because(
                "an earlier attempt may be stored, and this one is refused: " + refusal.getMessage()));
        if (!api.hasFormat(AskOutcome.FORMAT)) {
            inDoubt.run();
            return;
        }
        Loop.Timer timer = api.loop().schedule(Times.READING_CALL_NS, inDoubt);
        api.clients()
                .call(caller, client -> Gateway.outcome(client, place.session().publisher(), place.ownSequence()))
                .whenCompleteAsync(
                        (use, thrown) -> {
                            timer.cancel();
                            if (thrown == null) {
                                onSequence(use, refusal);
                            } else if (ApiException.codeOf(thrown) == Failure.Code.FENCED) {
                                onFenced();
                            } else {
                                inDoubt.run();
                            }
                        },
                        api.loop());
    }

    private void onSequence(AskOutcome.SequenceUse use, ApiException refusal) {
        OpenPublisher.Outcome stored = use.batch();
        if (!use.isUsed()) {
            position.completeExceptionally(refusal);
        } else if (stored == null
                || stored.orderedBefore() != place.ownSequence()
                || stored.messages() != lines.size()) {
            onSequenceUsed(stored == null);
        } else if (stored.position() < 0) {
            onFenced();
        } else {
            onOrderedBefore(stored.position());
        }
    }
}
