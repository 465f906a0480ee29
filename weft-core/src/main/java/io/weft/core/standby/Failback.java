package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.history.Rewinds;
import io.weft.core.history.Rollback;
import io.weft.core.host.Steps;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.standby.CutMessages.AskParting;
import io.weft.core.standby.CutMessages.AskRows;
import io.weft.core.standby.CutMessages.Rows;
import io.weft.core.standby.CutMessages.Successor;
import io.weft.core.standby.CutMessages.Supersede;
import io.weft.core.standby.PairCommands.NoteShared;
import io.weft.core.standby.PairCommands.Rewind;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.admin.StandbyMessages.FailBack;
import io.weft.protocol.admin.StandbyMessages.FailbackPlan;
import io.weft.protocol.admin.StandbyMessages.FailbackState;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the root's leader of an old primary does to become the standby of the cluster that was promoted. It changes nothing but the role
 * until its last command, which drops all that the two do not share.
 *
 * <p>A segment is shared if both have it closed with one id, length and mark. Its bytes are then the same, since neither has begun another
 * history, and the promoted one gives ids above all of this one's.
 */
final class Failback {
    static final int SEGMENTS_A_QUESTION = 8192;
    static final String REMEDY =
            ". Read what it has, then empty its folders and start it with follow set to the new primary";

    private static final Logger LOG = LoggerFactory.getLogger(Failback.class);

    private final Pair pair;
    private final Leadership leadership;
    private final PartnerLink link;
    private final Supplier<List<Integer>> voters;
    private @Nullable Attempt attempt;

    private record Attempt(boolean goes, CompletableFuture<FailbackPlan> outcome) {}

    Failback(Pair pair, Leadership leadership, Supplier<List<Integer>> voters) {
        this.voters = voters;
        this.pair = pair;
        this.leadership = leadership;
        this.link = new PartnerLink(pair, leadership, List.of());
    }

    /** Begins an attempt unless one runs, and tells the outcome of each once. */
    FailbackState onAsk(FailBack ask) {
        ClusterView view = pair.root.view();
        if (ask.goes() && pair.partner().role() == Role.STARTING && Rewinds.in(view) > 0) {
            // The nodes stopped before they could answer, and the caller has asked on.
            return new FailbackState(
                    new FailbackPlan(pair.partner().addresses(), pair.root.end(), view.start(), pair.root.end()));
        }
        if (attempt == null || (attempt.outcome.isDone() && attempt.goes != ask.goes())) {
            attempt = begin(ask.goes());
        }
        CompletableFuture<FailbackPlan> outcome = attempt.outcome;
        if (!outcome.isDone()) {
            return new FailbackState(null);
        }
        attempt = null;
        try {
            return new FailbackState(outcome.join());
        } catch (CompletionException e) {
            throw new Refusal(Failure.Code.INVALID, Steps.cause(e).message());
        }
    }

    private Attempt begin(boolean goes) {
        Role role = pair.partner().role();
        if (role != Role.SUPERSEDED && role != Role.PRIMARY && role != Role.STANDBY) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "no standby of this cluster has been promoted: give --server the old primary's address");
        }
        long id = pair.partner().id();
        CompletableFuture<FailbackPlan> outcome = ask(new AskParting(
                        id, pair.mirror.format().known()))
                .thenCompose(next -> leadership
                        .commit(new Supersede(id, next.addresses()))
                        .thenApply(done -> plan(next))
                        .thenCompose(plan -> goes ? rewind(id, next).thenApply(done -> plan) : completedFuture(plan)))
                .whenComplete((plan, thrown) -> link.disconnect());
        return new Attempt(goes, outcome);
    }

    private FailbackPlan plan(Successor next) {
        Parting parting = next.parting();
        ClusterView view = pair.root.view();
        if (!next.obstacle().isEmpty()) {
            throw stopped(next.obstacle());
        } else if (!parting.left().equals(pair.history())
                || parting.loaded().isForgottenBy(view)
                || Rollback.in(view) != null) {
            throw stopped("this cluster has been recovered or rolled back since its standby last copied it" + REMEDY);
        } else if (view.nextSegment() > parting.firstSegment()) {
            throw stopped(
                    "this cluster has run for so long beside the new primary that their segments' ids meet" + REMEDY);
        }
        for (int voter : voters.get()) {
            Member member = view.members().get(voter);
            if (member == null || !member.up()) {
                throw stopped("every node must restart, and the others would then wait for voter " + voter
                        + ", which is down: start it, or have another node replace it");
            }
        }
        return new FailbackPlan(
                next.addresses(), Math.min(parting.sharedEnd(), pair.root.end()), view.start(), pair.root.end());
    }

    private CompletableFuture<Done> rewind(long id, Successor next) {
        long[] own = pair.segments.closedIds().toArray();
        List<Integer> firsts = Stream.iterate(0, first -> first <= own.length, first -> first + SEGMENTS_A_QUESTION)
                .toList();
        return Steps.forEach(
                        leadership.loop(),
                        firsts,
                        first -> ask(new AskRows(Arrays.copyOfRange(
                                        own, first, Math.min(own.length, first + SEGMENTS_A_QUESTION))))
                                .thenCompose(
                                        theirs -> leadership.commit(new NoteShared(first == 0, shared(theirs, next)))))
                .thenCompose(noted -> {
                    LOG.info("The cluster fails back to {}, so every node will stop", next.addresses());
                    long random = leadership.loop().random().nextLong(1, Long.MAX_VALUE);
                    return leadership.commit(
                            new Rewind(id, next.lineage(), next.addresses(), random, pair.mirror.blankParts()));
                });
    }

    private long[] shared(Rows theirs, Successor next) {
        if (!theirs.history().equals(next.lineage().history())) {
            throw stopped("the new primary has just begun another history");
        }
        return theirs.rows().stream()
                .filter(pair.segments::shares)
                .mapToLong(row -> row.segment().id())
                .toArray();
    }

    private <R> CompletableFuture<R> ask(Request<R> request) {
        return link.ask(request).exceptionally(thrown -> {
            throw stopped(
                    "cannot fail back to " + String.join(",", pair.partner().addresses()) + ": "
                            + Steps.cause(thrown).message());
        });
    }

    private static Steps.Stopped stopped(String why) {
        return new Steps.Stopped(new Failure(Failure.Code.INVALID, why));
    }
}
