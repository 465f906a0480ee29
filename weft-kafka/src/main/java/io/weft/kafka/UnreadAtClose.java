package io.weft.kafka;

import io.weft.protocol.net.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts what one lane's closed connections still hold. A client with acks=0 closes once it has written, so not reading does not slow
 * it. Instead a user who has left much gets no answer on new connections, until its quota has let some of that be stored. A cluster without
 * users has no login to hold back, so there the port stops accepting. Connections that were open already can leave more, which waits in a file.
 *
 * <p>It has one entry for each user who has left something, and one for each connection that waits.
 */
final class UnreadAtClose {
    private static final int USER_BYTES = 1 << 20;
    private static final int MEMORY_BYTES = 16 << 20;

    /** It is high, because all clients wait from then on. */
    private static final int UNNAMED_BYTES = 256 << 20;

    private final Loop loop;
    private final Map<String, Long> byUser = new HashMap<>();
    private final Map<Runnable, String> waiting = new LinkedHashMap<>();
    private final SpillFile file = new SpillFile();
    private long bytes;
    private volatile boolean holdsUpPort;

    UnreadAtClose(Loop loop) {
        this.loop = loop;
    }

    /** The change may be negative. */
    void count(String user, long change) {
        bytes += change;
        byUser.merge(user, change, Long::sum);
        byUser.remove(user, 0L);
        holdsUpPort = byUser.getOrDefault("", 0L) > UNNAMED_BYTES;
        waiting.entrySet().removeIf(waiter -> {
            boolean goesOn = hasRoom(waiter.getValue());
            if (goesOn) {
                loop.execute(waiter.getKey());
            }
            return goesOn;
        });
    }

    boolean exceedsMemory() {
        return bytes > MEMORY_BYTES;
    }

    SpillFile file() {
        return file;
    }

    /** From any thread. */
    boolean holdsUpPort() {
        return holdsUpPort;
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

    private boolean hasRoom(String user) {
        return user.isEmpty() || byUser.getOrDefault(user, 0L) <= USER_BYTES;
    }
}
