package io.weft.core.index;

import io.weft.core.cluster.Cluster;
import io.weft.core.index.EpochMessages.AskProgress;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.wire.Failure;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Notices readers of release 0.1 that have come from another history. They name none, but one that resumes past the end
 * of the log cannot have got there in this one.
 */
public final class StrayReaders {
    private static final long UNKNOWN_END = -1;
    private static final long RETRY_NS = 50_000_000;

    private final Cluster cluster;
    private final SharedQuestion<Long> end;
    private long knownEnd;

    public StrayReaders(Cluster cluster) {
        this.cluster = cluster;
        this.end = new SharedQuestion<>(onEnd -> cluster.askRoot(
                new AskProgress(), progress -> onEnd.accept(progress.end()), failure -> onEnd.accept(UNKNOWN_END)));
    }

    /**
     * Takes a position up to which a reader has been given the log. Until the upgrade has ended there is only one
     * history, and nodes of release 0.1 ask for positions that are yet to come.
     */
    public void check(Session session, long position, BooleanSupplier isReading, Consumer<Failure> onStray) {
        if (position <= knownEnd
                || session.connection().peerRelease() > 1
                || !cluster.view().upgraded()
                || !isReading.getAsBoolean()) {
            return;
        }
        end.ask(now -> {
            knownEnd = Math.max(knownEnd, now);
            if (now == UNKNOWN_END) {
                cluster.loop().schedule(RETRY_NS, () -> check(session, position, isReading, onStray));
            } else if (position > now && isReading.getAsBoolean()) {
                // Such a reader stops for no other code.
                onStray.accept(
                        new Failure(
                                Failure.Code.DENIED,
                                "this reader is at position " + position + ", and the log ends at " + now
                                        + ". The cluster has been replaced or recovered, so that position means nothing: start afresh"));
            }
        });
    }
}
