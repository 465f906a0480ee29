package io.weft.node.http;

import io.weft.client.Gateway;
import io.weft.client.MessageView;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.net.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Compares a batch with the one that has its sequence in the log. It succeeds only if they are the same. */
final class RepeatCheck {
    private static final int BUFFER_BYTES = 1 << 20;

    private final Loop loop;
    private final List<Line> lines;
    private final long first;
    private final long defaultTimestamp;
    private final CompletableFuture<Boolean> same = new CompletableFuture<>();
    private int compared;

    /** A line with the default timestamp may have had any. */
    RepeatCheck(Loop loop, List<Line> lines, long first, long defaultTimestamp) {
        this.loop = loop;
        this.lines = lines;
        this.first = first;
        this.defaultTimestamp = defaultTimestamp;
    }

    CompletableFuture<Boolean> start(Weft weft) {
        Gateway.openAsStored(
                        weft,
                        weft.reader()
                                .from(first)
                                .until(first + lines.size())
                                .bufferBytes(BUFFER_BYTES)
                                .stallTimeout(Deadline.PATIENCE))
                .thenAcceptAsync(this::begin, loop)
                .exceptionally(thrown -> {
                    fail(thrown);
                    return null;
                });
        return same;
    }

    private void begin(Reader reader) {
        same.whenCompleteAsync((result, thrown) -> reader.closeAsync(), loop);
        reader.onNews(() -> loop.execute(() -> read(reader)));
        read(reader);
    }

    private void read(Reader reader) {
        try {
            while (!same.isDone() && reader.poll(Duration.ZERO, this::compare) > 0) {
                if (compared == lines.size()) {
                    same.complete(true);
                }
            }
            if (!same.isDone() && reader.isFinished()) {
                throw gone();
            }
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    private void compare(MessageView stored) {
        if (stored.position() != first + compared) {
            throw gone();
        }
        Line line = lines.get(compared++);
        if (!stored.topic().equals(line.topic())
                || !isSame(stored.key(), line.key())
                || !isSame(stored.value(), line.value())
                || !stored.headers().equals(line.headers())
                || (line.timestamp() != defaultTimestamp && stored.timestamp() != line.timestamp())) {
            throw Problem.SEQUENCE_USED.because(
                    "another batch is stored at this sequence: open the name again, and go on from its count");
        }
    }

    private void fail(Throwable thrown) {
        Throwable cause = ApiException.unwrap(thrown);
        if (cause instanceof ApiException known) {
            same.completeExceptionally(known);
        } else if (cause instanceof TrimmedException) {
            same.completeExceptionally(gone());
        } else {
            same.completeExceptionally(Problem.UNKNOWN_OUTCOME.because(
                    "a batch is stored at this sequence, and cannot be compared with this one now: "
                            + ApiException.of(cause).getMessage()));
        }
    }

    private ApiException gone() {
        return Problem.TRIMMED.at(
                first,
                "a batch of this length was stored at this sequence and position. It has been trimmed since,"
                        + " so it cannot be compared with this one");
    }

    private static boolean isSame(@Nullable ByteBuffer stored, byte @Nullable [] sent) {
        return Objects.equals(stored, sent == null ? null : ByteBuffer.wrap(sent));
    }
}
