package io.weft.client;

import io.weft.protocol.admin.RecoveryMessages.ArchivePlan;
import io.weft.protocol.admin.RecoveryMessages.Consent;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.RecoveryState;
import io.weft.protocol.wire.Done;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A recovery that has been worked out, and has changed nothing yet. Get it from {@link Admin#planRecovery}. */
public final class PlannedRecovery {
    private final RecoveryPlan plan;
    private final int lostArchiveSegments;
    private final @Nullable ArchivePlan archive;
    private final List<String> abortedTransactions;
    private final Function<Consent, CompletableFuture<Done>> accept;

    PlannedRecovery(RecoveryState state, Function<Consent, CompletableFuture<Done>> accept) {
        this.plan = Objects.requireNonNull(state.plan());
        this.lostArchiveSegments = state.lostArchiveSegments();
        this.archive = state.archive();
        this.abortedTransactions = state.abortedTransactions();
        this.accept = accept;
    }

    public RecoveryPlan plan() {
        return plan;
    }

    /** How many of the plan's lost segments are the archive's. {@link #archive} says what that costs, which the plan's count of messages leaves out. */
    public int lostArchiveSegments() {
        return lostArchiveSegments;
    }

    /** What becomes of the archive. It is null if there is none, and during an upgrade from release 0.4, when lost files go unnamed. */
    public @Nullable ArchivePlan archive() {
        return archive;
    }

    /**
     * The transactors that had batches in an open transaction when the plan was made, by the records that are left. A new history aborts
     * every open transaction. They come and go while the cluster runs, so the plan's id does not cover them.
     */
    public List<String> abortedTransactions() {
        return abortedTransactions;
    }

    /**
     * <b>Gives up for good</b> what the plan names, and begins a new history, which ends this client and all others. It
     * fails as {@code FENCED}, and changes nothing, if the plan is a minute old or the cluster has changed under it.
     */
    public CompletableFuture<Done> accept() {
        return accept.apply(Consent.ALL);
    }

    /**
     * As {@link #accept}, but groups and names in the buckets that the plan sets back or empties are refused until a later
     * plan is accepted, which then begins no history.
     */
    public CompletableFuture<Done> acceptForMessages() {
        return accept.apply(Consent.MESSAGES);
    }
}
