package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.host.Steps;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.wire.Failure;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Searches in files that their askers have stopped waiting for. They go on, so that a slow store still answers whoever asks again. */
final class OverdueSearches {
    private final Loop loop;
    private final Map<Key, CompletableFuture<Place>> overdue;
    private String reported = "";

    record Key(long topicVersion, Numbering ofFiles, Lookup lookup, long patienceNs) {}

    OverdueSearches(Loop loop, long most) {
        this.loop = loop;
        this.overdue = new BoundedMap<>(most);
    }

    /** Gives {@code unknown} if the search fails or takes too long, and at once while it is overdue. Nothing below {@code from} is kept. */
    CompletableFuture<Place> await(Key key, long from, Place unknown, Supplier<CompletableFuture<Place>> search) {
        CompletableFuture<Place> earlier = overdue.get(key);
        if (earlier != null) {
            if (!earlier.isDone()) {
                return completedFuture(unknown);
            }
            overdue.remove(key);
            // Only an offset has the same place whatever is trimmed before it.
            if (key.lookup.kind() == Lookup.Kind.OFFSET && earlier.join().position() >= from) {
                return earlier;
            }
        }
        CompletableFuture<Place> found = search.get().exceptionally(thrown -> {
            report(Steps.cause(thrown));
            return unknown;
        });
        CompletableFuture<Place> answer = found.copy();
        if (!found.isDone()) {
            Loop.Timer timer = loop.schedule(Math.min(key.patienceNs, Indexer.PATIENCE_NS), () -> {
                overdue.put(key, found);
                answer.complete(unknown);
            });
            found.thenRun(timer::cancel);
        }
        return answer;
    }

    void clear() {
        overdue.clear();
    }

    private void report(Failure failure) {
        if (!failure.isPassing() && !failure.message().equals(reported)) {
            reported = failure.message();
            LoggerFactory.getLogger(OverdueSearches.class).warn("Cannot count in the archive: {}", reported);
        }
    }
}
