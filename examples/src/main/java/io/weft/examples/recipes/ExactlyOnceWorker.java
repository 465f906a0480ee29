package io.weft.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import io.weft.client.BatchCallback;
import io.weft.client.Bookmark;
import io.weft.client.Message;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns each message of one topic into one of another, exactly once. Results and the input's bookmark go into the log as one batch, so
 * a crash keeps both or neither. Opening the name fences an earlier worker, even one that still runs.
 */
public final class ExactlyOnceWorker implements AutoCloseable {
    private final String output;
    private final String checkpoints;
    private final Publisher publisher;
    private final Reader reader;

    /** The topic {@code name.checkpoints} must keep its last message, so create it with {@code compact=true}. */
    public ExactlyOnceWorker(Weft weft, String name, String input, String output) {
        this.output = output;
        checkpoints = name + ".checkpoints";
        // Fence first. Only then is the last checkpoint final.
        publisher = weft.publisher().name(name).open();
        ReaderBuilder resumed = weft.reader().topics(input);
        Bookmark last = lastCheckpoint(weft, checkpoints);
        if (last != null) {
            resumed.from(last);
        } else if (publisher.orderedBefore() > 0) {
            publisher.close();
            throw new IllegalStateException(checkpoints + " has lost its messages, so any start could skip or repeat");
        }
        reader = resumed.open();
    }

    private static @Nullable Bookmark lastCheckpoint(Weft weft, String checkpoints) {
        Bookmark last = null;
        try (Reader saved = weft.reader().topics(checkpoints).untilEnd().open()) {
            while (!saved.isFinished()) {
                for (Message checkpoint : saved.poll(ofSeconds(1))) {
                    last = Bookmark.parse(new String(Objects.requireNonNull(checkpoint.value()), UTF_8));
                }
            }
        }
        return last;
    }

    /** Works on the next messages, and returns how many there were. If it throws, close this worker and make another. */
    public int step(Function<Message, byte[]> work) {
        List<Message> messages = reader.poll(ofSeconds(1), 10);
        if (messages.isEmpty()) {
            return 0;
        }
        MessageBatch batch = publisher.newBatch();
        Stored stored = new Stored();
        try {
            messages.forEach(message -> batch.add(output, message.key(), work.apply(message)));
            batch.add(checkpoints, new byte[0], reader.bookmark().toString().getBytes(UTF_8));
            publisher.publish(batch, stored);
        } finally {
            batch.clear();
        }
        stored.join();
        return messages.size();
    }

    @Override
    public void close() {
        reader.close();
        publisher.close();
    }

    private static final class Stored extends CompletableFuture<Long> implements BatchCallback {
        @Override
        public void onOrdered(long firstPosition, int messages) {
            complete(firstPosition);
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            completeExceptionally(failure);
        }
    }
}
