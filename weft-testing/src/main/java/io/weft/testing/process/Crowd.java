package io.weft.testing.process;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Threads that each repeat one use of a cluster, whatever the answer, and count what was done and what was refused. */
public final class Crowd implements AutoCloseable {
    private static final Duration AFTER_A_FAILURE = Duration.ofMillis(500);
    private static final int REASON_CHARS = 130;

    private final Map<String, Tally> tallies = new ConcurrentSkipListMap<>();
    private final List<AutoCloseable> clients = new CopyOnWriteArrayList<>();
    private volatile boolean closed;

    /** One round of a use, which returns how many things it did. Rounds are numbered across the use's threads. */
    public interface Use {
        long run(int round) throws Exception;
    }

    private static final class Tally {
        final AtomicLong rounds = new AtomicLong();
        final AtomicLong done = new AtomicLong();
        final AtomicLong failed = new AtomicLong();
        volatile String reason = "";
    }

    public void repeat(String name, int threads, Duration pause, Use use) {
        Tally tally = new Tally();
        tallies.put(name, tally);
        for (int i = 0; i < threads; i++) {
            Thread thread = new Thread(() -> run(tally, pause, use), name);
            thread.setDaemon(true);
            thread.start();
        }
    }

    /** Has a client closed with the crowd. */
    public <T extends AutoCloseable> T keep(T client) {
        clients.add(client);
        return client;
    }

    public String report() {
        return tallies.entrySet().stream()
                .map(entry -> "%-20s %,11d done %,7d failed  %s"
                        .formatted(
                                entry.getKey(),
                                entry.getValue().done.get(),
                                entry.getValue().failed.get(),
                                entry.getValue().reason))
                .collect(Collectors.joining(System.lineSeparator()));
    }

    /** Clients may take long to close, so nothing waits for them. */
    @Override
    public void close() {
        closed = true;
        for (AutoCloseable client : clients) {
            Thread thread = new Thread(() -> attempt(new Tally(), round -> {
                client.close();
                return 1;
            }));
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void run(Tally tally, Duration pause, Use use) {
        while (!closed) {
            Drill.sleep(attempt(tally, use) ? pause : pause.plus(AFTER_A_FAILURE));
        }
    }

    private static boolean attempt(Tally tally, Use use) {
        try {
            tally.done.addAndGet(use.run((int) tally.rounds.getAndIncrement()));
            return true;
        } catch (Exception e) {
            String reason = String.valueOf(e.getMessage())
                    .replaceAll("(.)\\1{9,}", "$1...")
                    .replaceAll("\\S+Exception: ", "");
            tally.reason = reason.substring(0, Math.min(reason.length(), REASON_CHARS));
            tally.failed.incrementAndGet();
            return false;
        }
    }
}
