package io.weft.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Software;
import io.weft.kafka.topic.Conflicts;
import io.weft.protocol.time.Times;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * Lets a request that deletes or overwrites begin only while its sender still waits for it. Such a request names no
 * revision, so one that was held up would undo whatever has been done since.
 *
 * <p>One that may have waited out a pause of this listener is refused. One that ends a silence may have been held by the network.
 * It waits to see if the end of its connection follows, and the changes that are queued behind it share that wait. Any is
 * refused if it {@link Conflicts conflicts} with what was done to its topic since the last answer. A group checks that by itself.
 */
final class LateChanges {
    private final Lane lane;
    private final Peer peer;
    private final Runnable retire;
    private long passedNs;

    /** When the first change after the latest silence was checked. What has been done since may be this connection's own work. */
    private long resumedNs;

    /** @param retire closes the connection once the request under way has its answer */
    LateChanges(Lane lane, Peer peer, Runnable retire) {
        this.retire = retire;
        this.lane = lane;
        this.peer = peer;
        this.passedNs = peer.connectedNs;
        this.resumedNs = peer.connectedNs;
    }

    /** Completes on the lane when the request may begin. It throws or fails if it may not. */
    CompletableFuture<Void> screen(Caller caller, AbstractRequest request) {
        if (!destroys(request)) {
            // A commit must not wait. Its group orders it, but that may have been deleted during a pause.
            boolean mayCreateGroup =
                    request.data() instanceof OffsetCommitRequestData commit && commit.generationIdOrMemberEpoch() < 0;
            if (mayCreateGroup && mayHaveWaitedOutPause()) {
                retire.run();
                throw Errors.NOT_COORDINATOR.exception();
            }
            return completedFuture(null);
        }
        boolean endsSilence = endsSilence();
        refuseIf(mayHaveWaitedOutPause(), caller);
        boolean waits = endsSilence && System.nanoTime() - passedNs > Times.CALL_NS;
        CompletableFuture<Void> waited = new CompletableFuture<>();
        lane.loop().schedule(waits ? Times.SHORT_CALL_NS : 0, () -> waited.complete(null));
        // A listener that is cut off from the root waits here, where it can still drop the request.
        return waited.thenCompose(done -> lane.after(lane.control().topics.refresh()))
                .thenRun(() -> {
                    refuseIf(!caller.isAwaited().getAsBoolean() || mayHaveWaitedOutPause(), caller);
                    passedNs = System.nanoTime();
                    resumedNs = resumedNs - peer.quietNs() > 0 ? resumedNs : passedNs;
                    if (lane.control().conflicts.exist(caller, request.data(), peer.quietNs(), resumedNs)) {
                        throw refusal(caller);
                    }
                });
    }

    private static boolean destroys(AbstractRequest request) {
        return switch (request.apiKey()) {
            case DELETE_TOPICS, DELETE_RECORDS, DELETE_GROUPS, OFFSET_DELETE -> true;
            case ALTER_CONFIGS -> !((AlterConfigsRequestData) request.data()).validateOnly();
            case INCREMENTAL_ALTER_CONFIGS -> !((IncrementalAlterConfigsRequestData) request.data()).validateOnly();
            default -> false;
        };
    }

    /** Java's client repeats any call after a close. Others need their connection, and some repeat a deletion after this error. */
    private static RuntimeException refusal(Caller caller) {
        return caller.software() == Software.JAVA
                ? caller.refuseAsLate()
                : Errors.NOT_CONTROLLER.exception(
                        "the topic has changed since this request may have been sent: repeat it if you still mean it");
    }

    private boolean endsSilence() {
        return System.nanoTime() - peer.quietNs() > Times.CALL_NS;
    }

    private boolean mayHaveWaitedOutPause() {
        return lane.control().liveness.hasJustWoken() && (endsSilence() || peer.isNew());
    }

    private static void refuseIf(boolean mayBeLate, Caller caller) {
        if (mayBeLate) {
            throw caller.refuseAsLate();
        }
    }
}
