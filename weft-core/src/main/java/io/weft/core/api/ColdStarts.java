package io.weft.core.api;

import io.weft.protocol.admin.AdminMessages.Consented;
import io.weft.protocol.admin.AdminMessages.RecoverAt;
import io.weft.protocol.admin.AdminMessages.StartWithout;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes an operator's consent to a cold start to the voters. There is no root to hold a revision, so each voter names its present
 * wait by a random number, and the revision is made of those. Consent therefore never reaches a later wait.
 */
public final class ColdStarts {
    private static final Failure NOBODY_WAITS =
            new Failure(Failure.Code.INVALID, "no voter that this node can reach is waiting: see `weft status`");
    private static final Failure NO_ANSWER =
            new Failure(Failure.Code.UNAVAILABLE, "the waiting voters did not answer: try again");

    private final Loop loop;
    private final List<String> voters;

    /** Fails as unavailable at a voter that waits for nothing. */
    @Tag(0x6C1A7E06)
    public record AskWait() implements Request<Wait> {}

    public record Wait(long number) {}

    /** Gives consent to the voter that gets this, if one of the waits is its present one. */
    @Tag(0x6C1A7E07)
    public record EndWaits(List<Wait> waits) implements Request<Done> {}

    /** Tells the voter that gets this to go on without some others, if one of the waits is its present one. */
    @Tag(0x6C1A7E22)
    public record SkipVoters(List<Wait> waits, List<Integer> nodes) implements Request<Skipped> {}

    public record Skipped(@Nullable Failure refusal) {}

    ColdStarts(Loop loop, List<String> voters) {
        this.loop = loop;
        this.voters = voters;
    }

    void take(RecoverAt request, Reply<Consented> reply) {
        atRevision(request, reply, (waits, onTold) -> tell(waits, onTold, reply::fail));
    }

    void take(StartWithout request, Reply<Consented> reply) {
        atRevision(request, reply, (waits, onTold) -> skip(waits, request.nodes(), onTold, reply::fail));
    }

    private void atRevision(Guarded request, Reply<Consented> reply, BiConsumer<Map<String, Wait>, Runnable> tell) {
        askWaits(waits -> {
            long revision = waits.values().stream().mapToLong(Wait::number).sum() & Long.MAX_VALUE;
            if (revision != request.revision()) {
                reply.send(new Consented(false, revision));
            } else if (waits.isEmpty()) {
                reply.fail(NOBODY_WAITS);
            } else {
                tell.accept(waits, () -> reply.send(new Consented(true, revision)));
            }
        });
    }

    private void askWaits(Consumer<Map<String, Wait>> onWaits) {
        OneCall.sendToAll(loop, voters, Service.ROOT, new AskWait(), Times.CALL_NS, onWaits);
    }

    /** Each voter must be told, since none passes this on. One that refuses joins the leader which the others elect. */
    private void skip(Map<String, Wait> waits, List<Integer> nodes, Runnable onTold, Consumer<Failure> onFailure) {
        SkipVoters request = new SkipVoters(List.copyOf(waits.values()), nodes);
        OneCall.sendToAll(loop, List.copyOf(waits.keySet()), Service.ROOT, request, Times.CALL_NS, answers -> {
            List<Failure> refusals = answers.values().stream()
                    .flatMap(answer -> Stream.ofNullable(answer.refusal))
                    .toList();
            if (refusals.size() < answers.size()) {
                onTold.run();
            } else if (answers.size() < waits.size()) {
                onFailure.accept(NO_ANSWER);
            } else {
                onFailure.accept(Collections.min(refusals, Comparator.comparing(Failure::isPassing)));
            }
        });
    }

    /** One voter that waits is enough. */
    private void tell(Map<String, Wait> waits, Runnable onTold, Consumer<Failure> onFailure) {
        EndWaits request = new EndWaits(List.copyOf(waits.values()));
        OneCall.sendToAll(loop, List.copyOf(waits.keySet()), Service.ROOT, request, Times.CALL_NS, consenting -> {
            if (!consenting.isEmpty()) {
                onTold.run();
            } else {
                onFailure.accept(NO_ANSWER);
            }
        });
    }
}
