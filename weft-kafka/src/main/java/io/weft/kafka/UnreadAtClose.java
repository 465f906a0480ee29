package io.weft.kafka;

import io.weft.protocol.net.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts what one lane's closed connections still hold. A client with acks=0 closes once it has written, so not reading does not slow
 * it. Instead a user who has left much gets no answer on new connections, until its quota has let some of that be stored.
 *
 * <p>It has one entry for each user who has left something, and one for each connection that waits.
 */
final class UnreadAtClose {
    private static final int USER_BYTES = 1 << 20;
    private static final int MOST_BYTES = 32 << 20;

    private final Loop loop;
    private final Map<String, Long> byUser = new HashMap<>();
    private final Map<Runnable, String> waiting = new LinkedHashMap<>();
    private long bytes;

    UnreadAtClose(Loop loop) {
        this.loop = loop;
    }

    /** The change may be negative. */
    void count(String user, long change) {
        bytes += change;
        byUser.merge(user, change, Long::sum);
        byUser.remove(user, 0L);
        waiting.entrySet().removeIf(waiter -> {
            boolean goesOn = hasRoom(waiter.getValue());
            if (goesOn) {
                loop.execute(waiter.getKey());
            }
            return goesOn;
        });
    }

    /** Connections that were open already can leave more than their user may. */
    boolean isOverfull() {
        return bytes > MOST_BYTES;
    }

    /** Returns whether a new connection of the user may be answered, and otherwise runs the task when it may. */
    boolean admitsOrElse(String user, Runnable retry) {
        if (!hasRoom(user)) {
            waiting.put(retry, user);
        }
        return hasRoom(user);
    }

    void leave(Runnable retry) {
        waiting.remove(retry);
    }

    /** Without users there is no quota to wait for, and holding back the empty name would stop everybody. */
    private boolean hasRoom(String user) {
        return user.isEmpty() || byUser.getOrDefault(user, 0L) <= USER_BYTES;
    }
}
