package io.weft.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import java.util.Objects;

/** An event-sourced aggregate: its state is the sum of its key's events. Any number of processes may use it, and none can overdraw it. */
public final class Account {
    private final Weft weft;
    private final String topic;
    private final byte[] key;

    private record State(long balance, long position) {}

    /** The topic must be conditional, and be kept for ever. */
    public Account(Weft weft, String topic, String id) {
        this.weft = weft;
        this.topic = topic;
        this.key = id.getBytes(UTF_8);
    }

    public long balance() {
        return load().balance();
    }

    /** Adds an amount, or returns false if the balance would fall below zero. After a conflict it decides again. If it throws with an unknown outcome, the amount may have been added. */
    public boolean add(long amount) {
        byte[] event = Long.toString(amount).getBytes(UTF_8);
        while (true) {
            State state = load();
            if (state.balance() + amount < 0) {
                return false;
            }
            if (!weft.publishIf(topic, key, state.position(), event).join().isConflict()) {
                return true;
            }
        }
    }

    private State load() {
        long balance = 0;
        try (Reader events = weft.reader().topics(topic).key(key).untilEnd().open()) {
            while (!events.isFinished()) {
                for (Message event : events.poll(ofSeconds(1))) {
                    balance += Long.parseLong(new String(Objects.requireNonNull(event.value()), UTF_8));
                }
            }
            return new State(balance, events.position());
        }
    }
}
