package io.weft.client;

import io.weft.client.read.ReadLoop;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.wire.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read of a topic for some {@link KeyQuery}s. It reads only their keys' slots, and for a single key uses the archive's index. */
final class KeySearch {
    private static final int MESSAGES_IN_A_TURN = 4096;

    private final ReadLoop home;
    private final List<KeyQuery> queries;
    private final Consumer<KeySearch> onEnded;
    private final Consumer<KeyQuery> askAgain;
    private final Map<ByteBuffer, List<Finding>> byKey = new LinkedHashMap<>();
    private final AtomicBoolean willPoll = new AtomicBoolean();
    private @Nullable Reader reader;
    private boolean ended;

    private static final class Finding {
        final KeyQuery query;
        OptionalLong position = OptionalLong.empty();

        Finding(KeyQuery query) {
            this.query = query;
        }
    }

    KeySearch(ReadLoop home, List<KeyQuery> queries, Consumer<KeyQuery> askAgain, Consumer<KeySearch> onEnded) {
        this.askAgain = askAgain;
        this.home = home;
        this.queries = queries;
        this.onEnded = onEnded;
    }

    void open(ReaderBuilder builder) {
        KeyQuery first = queries.get(0);
        BitSet slots = new BitSet();
        long from = first.from();
        long to = first.to();
        for (KeyQuery query : queries) {
            byKey.computeIfAbsent(ByteBuffer.wrap(query.key()), key -> new ArrayList<>(1))
                    .add(new Finding(query));
            slots.set(Message.slotOf(query.key()));
            from = Math.min(from, query.from());
            to = Math.max(to, query.to());
        }
        builder.filter(new Filter(List.of(first.topic()), Slots.where(slots::get)))
                .from(from)
                .until(to);
        if (byKey.size() == 1 && !first.readsAsStored()) {
            builder.key(first.key());
        }
        builder.bufferBytes(Batches.MAX_BYTES / 4)
                .openAsync(home, first.readsAsStored())
                .whenCompleteAsync(this::onOpened, home.loop());
    }

    void endIfUnwanted() {
        if (queries.stream().noneMatch(KeyQuery::isWanted)) {
            end();
        }
    }

    private void onOpened(@Nullable Reader opened, @Nullable Throwable thrown) {
        reader = opened;
        if (ended) {
            end();
        } else if (opened == null) {
            fail(thrown instanceof CompletionException ? thrown.getCause() : thrown);
        } else {
            opened.onNews(this::pollSoon);
            pollSoon();
        }
    }

    private void pollSoon() {
        if (!willPoll.getAndSet(true)) {
            home.loop().execute(this::poll);
        }
    }

    private void poll() {
        willPoll.set(false);
        if (reader == null) {
            return;
        }
        try {
            int count = reader.poll(Duration.ZERO, MESSAGES_IN_A_TURN, this::onMessage);
            if (reader.isFinished()) {
                end();
                byKey.values()
                        .forEach(findings ->
                                findings.forEach(each -> each.query.onFound().accept(each.position)));
            } else if (count > 0) {
                home.loop().afterTurn(this::pollSoon);
            }
        } catch (WeftException e) {
            fail(e);
        }
    }

    private void onMessage(MessageView message) {
        for (Finding finding : byKey.getOrDefault(message.key(), List.of())) {
            if (finding.query.matches(message)) {
                finding.position = OptionalLong.of(message.position());
            }
        }
    }

    private void fail(@Nullable Throwable thrown) {
        end();
        Failure cause = thrown instanceof WeftException known
                ? new Failure(known.code(), String.valueOf(known.getMessage()))
                : new Failure(Failure.Code.INVALID, "the topic could not be read: " + thrown);
        if (queries.size() > 1 && cause.code() == Failure.Code.TRIMMED) {
            // What is gone may concern only some of them.
            queries.forEach(query -> askAgain.accept(query.alone()));
        } else {
            queries.forEach(query -> query.onFailure().accept(cause));
        }
    }

    private void end() {
        ended = true;
        if (reader != null) {
            reader.closeAsync();
            reader = null;
        }
        onEnded.accept(this);
    }
}
