package io.weft.examples.dispatch;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * The board after every event below a position. Snapshots are messages in the log, so a replica can start although
 * retention has deleted the events that they stand for.
 */
record Snapshot(long position, Board board) {
    static final String TOPIC = "dispatch-snapshots";
    static final List<String> EVENTS = List.of(Board.ORDERS, Board.TRUCKS, Board.CANCELLATIONS);

    /** The largest message that Weft takes. A service with more state would store it elsewhere, and publish where. */
    static final int MAX_BYTES = 8 << 20;

    /** The newest one. It throws unless the log still has every event after that, since no right board could be built. */
    static Snapshot latest(Weft weft) {
        Snapshot latest = new Snapshot(0, new Board());
        try (Reader snapshots = weft.reader().topics(TOPIC).untilEnd().open()) {
            while (!snapshots.isFinished()) {
                try {
                    for (Message message : snapshots.poll(Duration.ofSeconds(1))) {
                        ByteBuffer bytes = ByteBuffer.wrap(Objects.requireNonNull(message.value()));
                        long position = bytes.getLong();
                        latest = position > latest.position ? new Snapshot(position, Board.read(bytes)) : latest;
                    }
                } catch (TrimmedException e) {
                    snapshots.seek(e.start());
                }
            }
        }
        long start = weft.log().bounds(EVENTS).start();
        if (latest.position < start) {
            throw uncovered(start);
        }
        return latest;
    }

    static IllegalStateException uncovered(long end) {
        return new IllegalStateException("the events before position " + end + " have been trimmed, and no snapshot"
                + " covers them: have a running replica take one, and keep the log for longer than their period");
    }

    byte[] toBytes() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeLong(position);
            board.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
