package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.Listing;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the first file that passes a test which all later files pass too. The manifest knows only positions, so it bisects those.
 *
 * @param <T> what it reads of a file
 */
final class FileSearch<T> {
    /** A file that is listed for a topic may have none of it. */
    private static final int FILES_LISTED = 2;

    private final Loop loop;
    private final Lister lister;
    private final Function<ArchiveFile, CompletableFuture<Optional<T>>> reader;
    private final Predicate<T> test;
    private Optional<T> best = Optional.empty();
    /** Why files could not be read, by their first positions. */
    private final NavigableMap<Long, Throwable> unreadable = new TreeMap<>();
    // What is sought lies after the last file that has failed the test, and begins no later than the best.
    private long failedFrom = -1;
    private long bestFrom = Long.MAX_VALUE;

    // A better file would reach above low, and begin below high.
    private long low;
    private long high;

    /** The first file that ends above this position is tested next. There is none from here up to {@link #cursor}. */
    private long probe;

    private long cursor;

    /** Lists files that do not overlap. */
    interface Lister {
        CompletableFuture<Listing> list(long from, int most);
    }

    /** {@code reader} gives nothing for a file that does not count. */
    FileSearch(
            Loop loop, Lister lister, Function<ArchiveFile, CompletableFuture<Optional<T>>> reader, Predicate<T> test) {
        this.loop = loop;
        this.lister = lister;
        this.reader = reader;
        this.test = test;
    }

    CompletableFuture<Optional<T>> between(long from, long to) {
        low = from;
        high = to;
        probe = from;
        cursor = from;
        return Steps.repeat(
                        loop,
                        () -> low < high
                                ? lister.list(cursor, FILES_LISTED)
                                        .thenCompose(this::step)
                                        .thenApply(done -> true)
                                : completedFuture(false))
                .thenCompose(done -> {
                    Map.Entry<Long, Throwable> next = unreadable.higherEntry(failedFrom);
                    return next != null && next.getKey() < bestFrom
                            ? CompletableFuture.failedFuture(next.getValue())
                            : completedFuture(best);
                });
    }

    private CompletableFuture<Void> step(Listing listing) {
        ArchiveFile file = listing.files().isEmpty() ? null : listing.files().get(0);
        if (listing.end() <= cursor
                || cursor >= high
                || (file != null && file.info().from() >= high)) {
            narrow(low, probe);
        } else if (file == null) {
            cursor = listing.end();
        } else {
            long end = Math.min(file.info().to(), listing.end());
            return read(file).thenAccept(read -> {
                if (read.isEmpty()) {
                    cursor = end;
                } else if (test.test(read.get())) {
                    best = read;
                    bestFrom = file.info().from();
                    narrow(low, Math.min(probe, file.info().from()));
                } else {
                    failedFrom = file.info().from();
                    narrow(end, high);
                }
            });
        }
        return completedFuture(null);
    }

    /** A damaged file is passed over. It fails the search only if no later file shows that it has failed the test. */
    private CompletableFuture<Optional<T>> read(ArchiveFile file) {
        return reader.apply(file).exceptionallyCompose(thrown -> {
            if (Steps.cause(thrown).isPassing()) {
                return CompletableFuture.failedFuture(thrown);
            }
            unreadable.put(file.info().from(), thrown);
            return completedFuture(Optional.empty());
        });
    }

    private void narrow(long newLow, long newHigh) {
        low = newLow;
        high = newHigh;
        probe = low + (high - low) / 2;
        cursor = probe;
    }
}
