package io.weft.client.read;

import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the archive, as far as that reaches. Its server reads ahead by a multiple of what it has taken so far, so a reader that
 * seeks again has cost little. A reader of everything has a few requests open, for neighbouring ranges. Any other has one, since its marks
 * may change with each answer.
 *
 * <p>In a node, answers count in a share of its memory, and requests wait for their {@link ArchiveTurns turns}. There every reader has
 * one request open, so that no answer holds memory while it waits for an earlier one.
 */
public final class ArchiveSource implements ChunkSource {
    private static final int FIRST_BYTES = 128 << 10;
    private static final int AHEAD_FACTOR = 4;
    private static final int MOST_OPEN = 4;

    /** Readers of a topic that begin within so many bits of positions share a server. */
    private static final int NEIGHBOUR_BITS = 24;

    private final ReadLoop home;
    private final MemoryShare memory;
    private final long to;
    private final int bufferBytes;
    private final int affinity;
    private final Listener listener;
    private final Runnable onEnd;

    /** What has not been delivered below {@link #position}, in order and with no gap. */
    private final List<Part> parts = new ArrayList<>();

    private Consumer<List<Offset>> onPassed = marks -> {};
    private LongConsumer onCompacted = position -> {};
    private Wanted wanted;

    /** Where the next part begins. */
    private long position;

    /** About so many positions fit in an answer, or 0 while it has one request at a time. */
    private long span;

    private long takenBytes;
    private long heldBytes;
    private long askedNs;
    private long queuedNs;
    private boolean queued;
    private String trouble = "";
    private boolean closed;

    /** A range for one request. Its outcome waits for those of the parts before it. */
    private static final class Part {
        final long from;
        final long stop;
        boolean asked;

        @Nullable
        Archived answer;

        @Nullable
        Failure failure;

        Part(long from, long stop) {
            this.from = from;
            this.stop = stop;
        }

        int bytes() {
            return answer == null || answer.end() <= from
                    ? 0
                    : Chunks.cost(from, answer.end(), answer.bytes().readableBytes());
        }

        boolean hasEnded() {
            return answer != null || failure != null;
        }
    }

    /** {@code onEnd} runs if the archive ends before {@code to}, so that the rest is to be read from the brokers. */
    public ArchiveSource(
            ReadLoop home, Wanted wanted, long from, long to, int bufferBytes, Listener listener, Runnable onEnd) {
        this.home = home;
        this.memory = home.workers().get(0).memory();
        this.wanted = wanted;
        this.position = from;
        this.to = to;
        this.bufferBytes = bufferBytes;
        this.affinity = wanted.filter().firstTopic().hashCode() + (int) (from >>> NEIGHBOUR_BITS);
        this.listener = listener;
        this.onEnd = onEnd;
        // One key's messages are too few to make its requests grow, and each takes a block.
        this.takenBytes = wanted.key() == null ? 0 : ArchiveMessages.MAX_READ_BYTES;
        readOn();
    }

    /** Checks the answer to a read from a position, or throws {@link MalformedException}. */
    public static ReadChunk decode(long from, Archived answer) {
        return new ChunkDecoder().decode(new Chunks.Header(0, from, answer.end(), answer.items()), answer.bytes());
    }

    /** Hears when the server has added to the reader's marks. */
    ArchiveSource onPassed(Consumer<List<Offset>> task) {
        onPassed = task;
        return this;
    }

    /** Hears, before an answer's messages are delivered, how far their files were compacted. */
    ArchiveSource onCompacted(LongConsumer task) {
        onCompacted = task;
        return this;
    }

    /** Why its last request failed, or empty. */
    String trouble() {
        return trouble;
    }

    @Override
    public int stalledTicks() {
        askedNs = home.archive().isKeptWaiting() ? home.loop().nowNs() - excusedNs() : askedNs;
        return !parts.isEmpty() && parts.get(0).asked
                ? (int) ((home.loop().nowNs() - askedNs - excusedNs()) / TICK_NS)
                : 0;
    }

    /** Waiting in a line that moves is no stall. */
    private long excusedNs() {
        return queued ? home.archiveTurns().movingSince(queuedNs) : 0;
    }

    @Override
    public void close() {
        closed = true;
        for (Part part : parts) {
            if (part.answer != null) {
                memory.giveBack(part.bytes());
                part.answer.bytes().release();
            }
        }
        parts.clear();
    }

    private void readOn() {
        int open = 0;
        for (int i = 0; !closed && open < MOST_OPEN && (i < parts.size() || position < to); i++) {
            if (i == 0
                    ? heldBytes > bufferBytes / 2
                    : heldBytes + (long) parts.size() * ArchiveMessages.MAX_READ_BYTES >= bufferBytes / 3) {
                return;
            } else if (i == parts.size()) {
                parts.add(new Part(position, span == 0 ? to : position + Math.min(span, to - position)));
                position = parts.get(i).stop;
            }
            Part part = parts.get(i);
            if (!part.asked) {
                part.asked = true;
                askedNs = i == 0 ? home.loop().nowNs() : askedNs;
                ask(part);
            }
            open += part.hasEnded() ? 0 : 1;
        }
    }

    private void ask(Part part) {
        if (!closed) {
            int bytes =
                    (int) Math.min(FIRST_BYTES + takenBytes, Math.min(bufferBytes / 2, ArchiveMessages.MAX_READ_BYTES));
            int aheadBytes = (int) Math.min(Integer.MAX_VALUE, AHEAD_FACTOR * takenBytes);
            home.archive()
                    .call(
                            new ReadArchive(wanted, part.from, to, bytes, aheadBytes, part.stop, home.loadsKeys()),
                            affinity,
                            this::inTurn)
                    .start(answer -> take(part, answer), failure -> onFailure(part, failure));
        }
    }

    private void inTurn(Consumer<Runnable> attempt) {
        ArchiveTurns turns = home.archiveTurns();
        queued = true;
        queuedNs = home.loop().nowNs();
        turns.take(() -> {
            askedNs += excusedNs();
            queued = false;
            if (closed) {
                turns.giveBack();
            } else {
                attempt.accept(turns::giveBack);
            }
        });
    }

    private void take(Part part, Archived answer) {
        deliverEnded();
        if (closed) {
            return;
        }
        onCompacted.accept(answer.compactedTo());
        if (wanted.passed() == null || !answer.passed().isEmpty()) {
            wanted = wanted.passing(answer.passed());
            onPassed.accept(answer.passed());
        }
        answer.bytes().retain();
        part.answer = answer;
        int bytes = part.bytes();
        memory.take(bytes);
        home.archiveTurns().onAnswer();
        trouble = parts.indexOf(part) == 0 ? "" : trouble;
        if (answer.end() > part.from) {
            takenBytes += bytes;
            if (home.loadsKeys()) {
                // No budget paces these. An answer that held a thin link for long would cause the next takeover.
                takenBytes = Math.min(
                        takenBytes,
                        3L * bytes * TICK_NS / Math.max(1, home.loop().nowNs() - askedNs));
            }
            if (wanted.filter().isAll()
                    && wanted.key() == null
                    && !home.isInNode()
                    && takenBytes > MOST_OPEN * ArchiveMessages.MAX_READ_BYTES) {
                span = (long) Math.ceil(
                        0.9 * ArchiveMessages.MAX_READ_BYTES / Math.max(1, bytes) * (answer.end() - part.from));
            }
            if (part.stop == position) {
                position = answer.end();
            } else if (answer.end() < part.stop) {
                parts.add(parts.indexOf(part) + 1, new Part(answer.end(), part.stop));
            }
            readOn();
        }
        // The next request leaves first, so the server works while this answer is checked.
        home.loop().schedule(1, this::deliverEnded);
    }

    private void onFailure(Part part, Failure failure) {
        trouble = failure.message();
        if (failure.isPassing()) {
            home.loop().schedule(TICK_NS, () -> ask(part));
        } else {
            part.failure = failure;
            deliverEnded();
        }
    }

    private void deliverEnded() {
        while (!parts.isEmpty() && parts.get(0).hasEnded()) {
            Part part = parts.remove(0);
            askedNs = home.loop().nowNs();
            if (part.answer != null) {
                deliver(part.from, part.answer, part.bytes());
            } else if (part.failure != null) {
                fail(part.failure);
            }
        }
        readOn();
    }

    private void deliver(long from, Archived answer, int bytes) {
        try {
            if (answer.end() <= from) {
                close();
                onEnd.run();
                return;
            }
            ReadChunk chunk = decode(from, answer);
            heldBytes += bytes;
            chunk.afterRelease(() -> home.loop().execute(() -> {
                heldBytes -= bytes;
                memory.giveBack(bytes);
                readOn();
            }));
            listener.onChunk(chunk);
        } catch (MalformedException e) {
            memory.giveBack(bytes);
            fail(new Failure(
                    Failure.Code.INVALID,
                    "the archive's messages from position " + from + " arrived damaged (" + e.getMessage()
                            + "): seek there to read them again"));
        } finally {
            answer.bytes().release();
        }
    }

    private void fail(Failure failure) {
        trouble = failure.message();
        if (!closed) {
            close();
            listener.onFailure(failure);
        }
    }
}
