package io.weft.core.archive.file;

import io.weft.protocol.feed.Slots;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks through the messages of some blocks by position. */
public final class MergedRows {
    private final PriorityQueue<Run> waiting =
            new PriorityQueue<>((one, other) -> Long.compare(one.position, other.position));
    private @Nullable Run current;
    private Predicate<MergedRows> wanted = any -> true;

    private static final class Run {
        final Rows rows;
        final int end;
        int row;
        long position;

        Run(Rows rows, int row, int end) {
            this.rows = rows;
            this.row = row;
            this.end = end;
            this.position = rows.position(row);
        }
    }

    /** Says from which position on each partition's messages are wanted. */
    public interface Starts {
        long of(String topic, int partition);
    }

    /** It stands before the first message. */
    public MergedRows(List<Rows> blocks, Starts starts) {
        for (Rows rows : blocks) {
            for (int end = 0; end < rows.count(); ) {
                int partition = rows.partition(end);
                int first = rows.find(partition, starts.of(rows.topic(), partition));
                end = rows.find(partition, Long.MAX_VALUE);
                if (first < end) {
                    waiting.add(new Run(rows, first, end));
                }
            }
        }
    }

    /** From now on it passes over the messages that fail a test. */
    public MergedRows only(Predicate<MergedRows> test) {
        wanted = test;
        return this;
    }

    /** Moves to the next message, or returns false if there is none. */
    public boolean next() {
        while (step()) {
            if (wanted.test(this)) {
                return true;
            }
        }
        return false;
    }

    private boolean step() {
        Run run = current;
        if (run != null && ++run.row < run.end) {
            run.position = run.rows.position(run.row);
            if (waiting.isEmpty() || run.position < waiting.element().position) {
                return true;
            }
            waiting.add(run);
        }
        current = waiting.poll();
        return current != null;
    }

    public Rows rows() {
        return Objects.requireNonNull(current).rows;
    }

    public int row() {
        return Objects.requireNonNull(current).row;
    }

    public int slot() {
        return Slots.ofRouting(rows().routing(row()));
    }

    public long position() {
        return Objects.requireNonNull(current).position;
    }
}
