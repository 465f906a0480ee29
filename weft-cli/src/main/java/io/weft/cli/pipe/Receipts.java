package io.weft.cli.pipe;

import io.weft.client.BatchCallback;
import io.weft.client.Decision;
import io.weft.client.OutcomeUnknownException;
import io.weft.client.PublishException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of lines, counted and printed in the order of the lines. It has a thread of its own, so a slow standard
 * output holds up the input and never the client's threads.
 */
final class Receipts {
    private static final int MAX_OPEN = 16_384;
    private static final long LOST = -1;
    private static final long UNKNOWN = -2;

    /** Less the position of the key's last message. */
    private static final long CONFLICT = -3;

    private final BlockingQueue<Receipt> open = new ArrayBlockingQueue<>(MAX_OPEN);
    private final Receipt end = new Receipt(0);
    private final @Nullable PrintWriter out;
    private final boolean stopsAtLoss;
    private final Thread thread = new Thread(this::run, "receipts");
    private volatile boolean stopped;
    /** The name's count, or how many lines were acknowledged. */
    private volatile long ordered;

    private volatile boolean hasUnknown;

    private long lines;
    private long failedLines;
    private String firstFailure = "";

    /** The outcome of a run of lines: the first one's position, {@link #LOST}, {@link #UNKNOWN} or a {@link #CONFLICT}. */
    private record Outcome(int lines, long position, String cause) {
        String text(int line) {
            if (position <= CONFLICT) {
                return "conflict " + (CONFLICT - position);
            }
            return position == LOST ? "lost" : position == UNKNOWN ? "unknown" : Long.toString(position + line);
        }
    }

    /** The outcomes of a batch of lines. It has several if the batch was split. */
    static final class Receipt implements BatchCallback {
        private final List<Outcome> outcomes = new ArrayList<>(1);
        private final CompletableFuture<List<Outcome>> all = new CompletableFuture<>();
        private int linesLeft;

        private Receipt(int lines) {
            this.linesLeft = lines;
        }

        @Override
        public void onOrdered(long firstPosition, int messages) {
            add(new Outcome(messages, firstPosition, ""));
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            long position = failure instanceof OutcomeUnknownException ? UNKNOWN : LOST;
            add(new Outcome(messages, position, String.valueOf(failure.getMessage())));
        }

        void onDecided(Decision decision) {
            long position = decision.position();
            add(
                    decision.isConflict()
                            ? new Outcome(
                                    1,
                                    CONFLICT - position,
                                    "conflict: its key's last message is at position " + position
                                            + ". Read the key, and name a later position")
                            : new Outcome(1, position, ""));
        }

        void whenDone(Runnable task) {
            all.thenRun(task);
        }

        /** The lines were never sent. */
        void refuse(String why) {
            add(new Outcome(linesLeft, LOST, why));
        }

        private void add(Outcome outcome) {
            outcomes.add(outcome);
            linesLeft -= outcome.lines;
            if (linesLeft == 0) {
                all.complete(outcomes);
            }
        }
    }

    /** {@code skipped} lines come before the first receipt's. */
    Receipts(@Nullable PrintWriter out, boolean stopsAtLoss, long skipped, long orderedBefore) {
        this.ordered = orderedBefore;
        this.out = out;
        this.stopsAtLoss = stopsAtLoss;
        this.lines = skipped;
        thread.setDaemon(true);
        thread.start();
    }

    Receipt expect(int count) {
        Receipt receipt = new Receipt(count);
        put(receipt);
        return receipt;
    }

    /** Whether no later line can be acknowledged. */
    boolean hasStopped() {
        return stopped;
    }

    long ordered() {
        return ordered;
    }

    /** Whether more lines may have been ordered than it has heard of. */
    boolean hasUnknown() {
        return hasUnknown;
    }

    /** Returns false if it has stopped instead. */
    synchronized boolean awaitOrdered(long count) {
        try {
            while (ordered < count && !stopped) {
                wait();
            }
            return !stopped;
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    /** Waits for every outcome, and returns what went wrong, or null if all lines were acknowledged. */
    @Nullable
    String finish() throws InterruptedException {
        put(end);
        thread.join();
        return failedLines == 0
                ? null
                : (failedLines == 1 ? "1 line was" : failedLines + " lines were") + " not acknowledged. "
                        + firstFailure;
    }

    private void put(Receipt receipt) {
        try {
            open.put(receipt);
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    private static IllegalStateException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new IllegalStateException("interrupted", cause);
    }

    private void run() {
        try {
            for (Receipt receipt = open.take(); receipt != end; receipt = open.take()) {
                receipt.all.join().forEach(this::report);
                Receipt next = open.peek();
                if (out != null && (next == null || !next.all.isDone())) {
                    out.flush();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void count(Outcome outcome) {
        ordered += outcome.position < 0 ? 0 : outcome.lines;
        hasUnknown |= outcome.position == UNKNOWN;
        stopped |= hasUnknown || (stopsAtLoss && outcome.position == LOST);
        notifyAll();
    }

    private void report(Outcome outcome) {
        long position = outcome.position;
        if (position < 0) {
            if (failedLines == 0) {
                firstFailure = "Line " + (lines + 1) + ": " + outcome.cause;
            }
            failedLines += outcome.lines;
        }
        count(outcome);
        lines += outcome.lines;
        for (int i = 0; out != null && i < outcome.lines; i++) {
            out.println(outcome.text(i));
        }
    }
}
