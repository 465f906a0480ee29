package io.weft.client.read;

import io.weft.protocol.archive.ArchiveMessages;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.feed.Chunks;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.net.netty.Listener;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads from the archive, as far as that reaches. It has one request open, and its server reads ahead by a multiple of what it has
 * taken so far. So a reader that seeks again has cost little.
 */
public final class ArchiveSource implements ChunkSource {
    private static final int FIRST_BYTES = 128 << 10;
    private static final int AHEAD_FACTOR = 4;

    /** Readers of a topic that begin within so many bits of positions share a server. */
    private static final int NEIGHBOUR_BITS = 24;

    private final ReadLoop home;
    private final long to;
    private final int bufferBytes;
    private final int affinity;
    private final Listener listener;
    private final Runnable onEnd;

    private Consumer<List<Offset>> onPassed = marks -> {};
    private Runnable unchecked = () -> {};
    private Wanted wanted;
    private long position;
    private long takenBytes;
    private long heldBytes;
    private long askedNs;
    private String trouble = "";
    private boolean asking;
    private boolean closed;

    /** {@code onEnd} runs if the archive ends before {@code to}, so that the rest is to be read from the brokers. */
    public ArchiveSource(
            ReadLoop home, Wanted wanted, long from, long to, int bufferBytes, Listener listener, Runnable onEnd) {
        this.home = home;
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
    public static Chunk decode(long from, Archived answer) {
        return new ChunkDecoder().decode(new Chunks.Header(0, from, answer.end(), answer.items()), answer.bytes());
    }

    /** Hears when the server has added to the reader's marks. */
    ArchiveSource onPassed(Consumer<List<Offset>> task) {
        onPassed = task;
        return this;
    }

    /** Why its last request failed, or empty. */
    String trouble() {
        return trouble;
    }

    @Override
    public int stalledTicks() {
        return asking ? (int) ((home.loop().nowNs() - askedNs) / TICK_NS) : 0;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void readOn() {
        if (!asking && position < to && heldBytes <= bufferBytes / 2) {
            asking = true;
            askedNs = home.loop().nowNs();
            ask();
        }
    }

    private void ask() {
        if (!closed) {
            int bytes =
                    (int) Math.min(FIRST_BYTES + takenBytes, Math.min(bufferBytes / 2, ArchiveMessages.MAX_READ_BYTES));
            int aheadBytes = (int) Math.min(Integer.MAX_VALUE, AHEAD_FACTOR * takenBytes);
            home.archive()
                    .call(new ReadArchive(wanted, position, to, bytes, aheadBytes), affinity)
                    .start(this::take, this::fail);
        }
    }

    private void take(Archived answer) {
        checkLast();
        if (closed) {
            return;
        }
        if (wanted.passed() == null || !answer.passed().isEmpty()) {
            wanted = wanted.passing(answer.passed());
            onPassed.accept(answer.passed());
        }
        if (answer.end() <= position) {
            close();
            onEnd.run();
            return;
        }
        long from = position;
        int bytes = Chunks.cost(from, answer.end(), answer.bytes().readableBytes());
        heldBytes += bytes;
        takenBytes += bytes;
        position = answer.end();
        trouble = "";
        asking = false;
        readOn();
        // The next request leaves first, so the server works while this answer is checked.
        answer.bytes().retain();
        unchecked = () -> deliver(from, answer, bytes);
        home.loop().schedule(1, this::checkLast);
    }

    private void checkLast() {
        Runnable check = unchecked;
        unchecked = () -> {};
        check.run();
    }

    private void deliver(long from, Archived answer, int bytes) {
        try {
            if (!closed) {
                Chunk chunk = decode(from, answer);
                chunk.afterRelease(() -> home.loop().execute(() -> {
                    heldBytes -= bytes;
                    readOn();
                }));
                listener.onChunk(chunk);
            }
        } catch (MalformedException e) {
            fail(new Failure(
                    Failure.Code.INVALID,
                    "the archive's messages from position " + from + " arrived damaged (" + e.getMessage()
                            + "): seek there to read them again"));
        } finally {
            answer.bytes().release();
        }
    }

    private void fail(Failure failure) {
        checkLast();
        trouble = failure.message();
        if (failure.isPassing()) {
            home.loop().schedule(TICK_NS, this::ask);
        } else if (!closed) {
            close();
            listener.onFailure(failure);
        }
    }
}
