package io.weft.examples.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One replica of a dispatch service. Any replica takes events and answers questions, and none talks to another: an event
 * changes the board only when it comes back from the log.
 *
 * <p>The board depends on every event there has been. So a replica never reads from wherever the log happens to start,
 * but from a {@link Snapshot}, and each takes one now and then. Retention must keep the log for longer than that.
 */
public final class Dispatch implements AutoCloseable {
    private static final long SNAPSHOT_SECONDS = 10;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Weft weft;
    private final Sender sender;
    private final Reader reader;
    private Board board;

    public Dispatch(String servers) {
        weft = Weft.connect(servers);
        try {
            sender = new Sender(weft.publisher().maxMessageBytes(Snapshot.MAX_BYTES));
            Snapshot snapshot = Snapshot.latest(weft);
            board = snapshot.board();
            reader = weft.reader()
                    .topics(Snapshot.EVENTS)
                    .from(snapshot.position())
                    .open();
            catchUp();
        } catch (RuntimeException e) {
            weft.close();
            throw e;
        }
        timer.scheduleWithFixedDelay(this::trySnapshot, SNAPSHOT_SECONDS, SNAPSHOT_SECONDS, TimeUnit.SECONDS);
    }

    /** Reads lines such as {@code orders o1}, {@code trucks t1} and {@code cancellations o1}, and prints the board. */
    public static void main(String[] arguments) {
        try (Dispatch dispatch = new Dispatch(arguments.length > 0 ? arguments[0] : "127.0.0.1:7400");
                Scanner input = new Scanner(System.in, UTF_8)) {
            System.out.println(dispatch.assignments());
            while (input.hasNext()) {
                dispatch.submit(input.next(), input.next()).join();
                System.out.println(dispatch.assignments());
            }
        }
    }

    /** Completes with the event's position, once it is safely in the log. */
    public CompletableFuture<Long> submit(String topic, String id) {
        return sender.publish(topic, id.getBytes(UTF_8));
    }

    /** Takes in every event that any replica had acknowledged before this call. */
    public synchronized Map<String, String> assignments() {
        catchUp();
        return board.assignments();
    }

    /** Stores the board in the log, and returns the position below which the log is then no longer needed. */
    public synchronized long snapshot() {
        catchUp();
        Snapshot snapshot = new Snapshot(reader.position(), board);
        sender.publish(Snapshot.TOPIC, snapshot.toBytes()).join();
        return snapshot.position();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        synchronized (this) {
            reader.close();
        }
        weft.close();
    }

    private void catchUp() {
        long end = weft.log().bounds().end();
        while (reader.position() < end) {
            if (timer.isShutdown()) {
                throw new IllegalStateException("this replica has been closed");
            }
            try {
                for (Message message : reader.poll(Duration.ofSeconds(1))) {
                    byte[] id = message.value();
                    if (id != null) {
                        board.apply(message.topic(), new String(id, UTF_8));
                    }
                }
            } catch (TrimmedException fellBehind) {
                Snapshot snapshot = Snapshot.latest(weft);
                if (snapshot.position() <= reader.position()) {
                    throw Snapshot.uncovered(Math.max(fellBehind.start(), fellBehind.clearPosition()));
                }
                board = snapshot.board();
                // Moving the slots by name accepts no loss, even if this is just the position that the exception gave.
                reader.seek(reader.slots(), snapshot.position());
            }
        }
    }

    /** An exception would end the timer's repeats. */
    private void trySnapshot() {
        try {
            snapshot();
        } catch (RuntimeException e) {
            System.err.println("dispatch: could not take a snapshot: " + e.getMessage());
        }
    }
}
