package io.weft.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.batch.Header;
import io.weft.protocol.wire.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One of any number of workers that share a topic's keys. A job that keeps throwing, or keeps crashing its worker, goes to {@code TOPIC.dead}
 * and holds up no other. A job is retried in place, so each key keeps its order. After a crash a job or a dead letter may come twice.
 */
public final class RetryingWorker implements AutoCloseable {
    private static final int ATTEMPTS = 3;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

    private final Reader reader;
    private final Publisher deadLetters;
    private final Job job;

    public interface Job {
        void run(Message message) throws Exception;
    }

    public RetryingWorker(Weft weft, String group, String topic, Job job) {
        this.job = job;
        // A dead letter needs room for its two headers.
        deadLetters = weft.publisher().maxMessageBytes(2 << 20).open();
        reader = weft.reader()
                .group(group)
                .topics(topic)
                .sharedByKey()
                .countDeliveries()
                .open();
    }

    /** Call it in a loop, and start the process again if it throws. */
    public void step() throws InterruptedException {
        for (Message message : reader.poll(Duration.ofSeconds(1))) {
            if (message.earlierDeliveries() < ATTEMPTS) {
                attempt(message);
            } else {
                setAside(message, ATTEMPTS + " workers ended before they had done it");
            }
            reader.commitAsync(message.receipt());
        }
        try {
            reader.commit();
        } catch (WeftException e) {
            // If its keys have moved, their new worker does what is left.
            if (e.code() != Failure.Code.FENCED) {
                throw e;
            }
        }
    }

    private void attempt(Message message) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                job.run(message);
                return;
            } catch (InterruptedException e) {
                throw e;
            } catch (Exception e) {
                if (attempt == ATTEMPTS) {
                    setAside(message, e.toString());
                    return;
                }
                Thread.sleep(FIRST_PAUSE.toMillis() << (attempt - 1));
            }
        }
    }

    /** It waits, since the commit must not pass a message whose dead letter is not stored. */
    private void setAside(Message message, String why) {
        List<Header> headers = new ArrayList<>(message.headers());
        headers.add(
                new Header("dead.position", Long.toString(message.position()).getBytes(UTF_8)));
        headers.add(new Header("dead.reason", why.getBytes(UTF_8)));
        deadLetters
                .publish(message.topic() + ".dead", message.key(), message.value(), headers)
                .join();
    }

    @Override
    public void close() {
        try (deadLetters) {
            reader.close();
        }
    }
}
