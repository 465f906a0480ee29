package io.weft.testing.cluster;

import io.weft.cli.check.History;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A service that reads from the start, checks and records all that it gets, and in a group commits now and then. */
final class SimReader {
    /** What a reader asks for: a group or "", and one topic's tag or -1. */
    record Kind(String group, boolean shared, int tag) {}

    private static final int POLLS_FOR_EACH_COMMIT = 10;

    private final History history;
    private final Supplier<ReaderBuilder> builder;
    private final LongSupplier numbers;
    private final Kind kind;
    private final Consumer<Message> ofWholeLog;
    private @Nullable CompletableFuture<Reader> opening;
    private @Nullable Reader reader;
    private long number;
    private int polls;

    SimReader(
            History history,
            Supplier<ReaderBuilder> builder,
            LongSupplier numbers,
            Kind kind,
            Consumer<Message> ofWholeLog) {
        this.ofWholeLog = ofWholeLog;
        this.history = history;
        this.builder = builder;
        this.numbers = numbers;
        this.kind = kind;
    }

    Kind kind() {
        return kind;
    }

    boolean isActive() {
        return reader != null && reader.isActive();
    }

    long position() {
        return reader == null ? 0 : reader.position();
    }

    void poll() {
        Reader current = reader == null ? open() : reader;
        if (current == null) {
            return;
        }
        try {
            current.poll(Duration.ZERO).forEach(this::record);
        } catch (TrimmedException e) {
            history.trimmed(number, e.start());
            current.seek(e.start());
        }
        if (!kind.group.isEmpty() && ++polls % POLLS_FOR_EACH_COMMIT == 0) {
            current.commitAsync();
        }
    }

    /** Claims that this reader, or its group, has had everything before a position. */
    void claim(long position) {
        history.reached(number, position);
    }

    /** The service's process has died. */
    void abandon() {
        reader = null;
        opening = null;
    }

    private void record(Message message) {
        if (kind.group.isEmpty() && kind.tag < 0) {
            ofWholeLog.accept(message);
        }
        byte[] value = Objects.requireNonNull(message.value());
        history.read(
                number,
                message.position(),
                1,
                SimPayloads.publisher(value),
                SimPayloads.sequence(value),
                History.NO_DIGEST);
        if (!SimPayloads.isIntact(message.topic(), Objects.requireNonNull(message.key()), value)) {
            history.damaged(number, message.position());
        }
    }

    private @Nullable Reader open() {
        if (opening == null) {
            ReaderBuilder next = builder.get();
            if (kind.tag >= 0) {
                next.topics(SimPayloads.topic(kind.tag));
            }
            if (!kind.group.isEmpty()) {
                next.group(kind.group);
            }
            opening = (kind.shared ? next.sharedByKey() : next).openAsync();
        } else if (opening.isDone()) {
            reader = opening.isCompletedExceptionally() ? null : opening.join();
            opening = null;
            if (reader != null) {
                number = numbers.getAsLong();
                long tags = kind.tag < 0 ? History.ALL_TAGS : 1L << kind.tag;
                history.readerOpened(number, kind.group, kind.shared, tags, reader.isActive() ? position() : 1L << 60);
            }
        }
        return reader;
    }
}
