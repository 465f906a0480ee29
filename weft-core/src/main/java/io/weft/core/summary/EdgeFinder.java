package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.summary.TallyMessages.AskDoubts;
import io.weft.core.summary.TallyMessages.Doubts;
import io.weft.core.summary.TallyMessages.NamedEdge;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a trim would leave in doubt, on the summary's loop. It keeps its last patient scan, which may outlast the request
 * that began it, so a trim that is asked for again does not start afresh.
 */
final class EdgeFinder {
    static final Failure UNREAD = new Failure(
            Failure.Code.UNAVAILABLE,
            "the log has yet to be read to learn what each topic would lose. Start any brokers that are down, and trim again later or at a lower position");

    private final SummaryReader.Runner runner;
    private @Nullable Scan last;

    private record Scan(long position, Doubts doubts, CompletableFuture<Optional<List<NamedEdge>>> edges) {
        boolean settles(long otherPosition, Doubts others) {
            return position == otherPosition
                    && doubts.from() <= others.from()
                    && Set.copyOf(doubts.topics()).containsAll(others.topics())
                    && (!edges.isDone() || edges.join().isPresent());
        }
    }

    EdgeFinder(SummaryReader.Runner runner) {
        this.runner = runner;
    }

    /** From any loop: moves the end of a trim's step up to that of its batch, or to a limit. It answers on the given one. */
    void endStep(long position, long limit, Loop on, LongConsumer onEnd) {
        runner.execute(reader -> reader.cutBetweenBatches(position, limit, end -> on.execute(() -> onEnd.accept(end))));
    }

    /** From any loop. It answers on the given one. */
    void find(long position, boolean patient, Loop on, Consumer<List<NamedEdge>> onFound, Consumer<Failure> onFailure) {
        runner.execute(reader -> {
            Cluster cluster = reader.cluster();
            cluster.askRoot(
                    new AskDoubts(position),
                    doubts -> scan(reader, position, doubts, patient)
                            .thenAccept(edges ->
                                    on.execute(() -> edges.ifPresentOrElse(onFound, () -> onFailure.accept(UNREAD)))),
                    failure -> on.execute(() -> onFailure.accept(failure)));
        });
    }

    private CompletableFuture<Optional<List<NamedEdge>>> scan(
            SummaryReader reader, long position, Doubts doubts, boolean patient) {
        if (!patient) {
            return EdgeScan.start(reader, doubts, position, false);
        } else if (last == null || !last.settles(position, doubts)) {
            last = new Scan(position, doubts, EdgeScan.start(reader, doubts, position, true));
        }
        return last.edges;
    }
}
