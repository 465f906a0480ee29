package io.weft.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One replica of a map. A write counts when it comes back from the log, and a read first catches up, so all replicas act as one. */
public final class KeyValueStore implements AutoCloseable {
    private final Weft weft;
    private final String topic;
    private final Publisher publisher;
    private final Reader reader;
    private final Map<String, String> entries = new HashMap<>();

    /** The topic must keep each key's last message for ever. */
    public KeyValueStore(Weft weft, String topic) {
        this.weft = weft;
        this.topic = topic;
        publisher = weft.publisher().open();
        reader = weft.reader().topics(topic).open();
    }

    /** A null value removes the key. If it throws, the write may still count: close this replica and make another. */
    public void put(String key, @Nullable String value) {
        publisher
                .publish(topic, key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8))
                .join();
    }

    /** Sees every put that had returned, on any replica. */
    public synchronized Optional<String> get(String key) {
        long end = weft.log().bounds().end();
        while (!reader.hasCaughtUp(end)) {
            reader.poll(ofSeconds(1)).forEach(this::apply);
        }
        return Optional.ofNullable(entries.get(key));
    }

    private void apply(Message message) {
        String key = new String(Objects.requireNonNull(message.key()), UTF_8);
        byte[] value = message.value();
        if (value == null) {
            entries.remove(key);
        } else {
            entries.put(key, new String(value, UTF_8));
        }
    }

    @Override
    public synchronized void close() {
        reader.close();
        publisher.close();
    }
}
