package io.weft.cli.bench;

import io.weft.client.Decision;
import io.weft.client.MessageView;
import io.weft.client.Reader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Every call of a run, with its outcome and its place in the log. It is in flat arrays, so that the collector has nothing to do for it. */
final class CallBook {
    private static final Duration POLL = Duration.ofMillis(50);

    enum Kind {
        FAILED,
        ORDERED,
        CONFLICT
    }

    /** By key: one past its last message that the reader has seen. */
    private final AtomicLongArray ends;

    // By call.
    private final int[] keys;
    private final long[] conditions;
    private final byte[] kinds;
    private final long[] toldPositions;

    // By message, in the log's order.
    private final long[] positions;
    private final int[] senders;

    private volatile long readerPosition;
    private int calls;
    private int messages;
    private long lostUpdates;

    CallBook(int keyCount, int mostCalls) {
        ends = new AtomicLongArray(keyCount);
        keys = new int[mostCalls];
        conditions = new long[mostCalls];
        kinds = new byte[mostCalls];
        toldPositions = new long[mostCalls];
        positions = new long[mostCalls];
        senders = new int[mostCalls];
    }

    boolean hasRoom() {
        return calls < keys.length;
    }

    /** Returns the call's number, with which its value begins. */
    int begin(int key, long unchangedSince) {
        keys[calls] = key;
        conditions[calls] = unchangedSince;
        return calls++;
    }

    void end(int call, Decision decision) {
        kinds[call] = (byte) (decision.isConflict() ? Kind.CONFLICT : Kind.ORDERED).ordinal();
        toldPositions[call] = decision.position();
    }

    long readerPosition() {
        return readerPosition;
    }

    long endOf(int key) {
        return ends.get(key);
    }

    /** Reads the topic up to an end that is given later, and closes the reader. */
    void follow(Reader reader, CompletableFuture<Long> end) {
        try (reader) {
            while (readerPosition < end.getNow(Long.MAX_VALUE)) {
                reader.poll(POLL, this::onMessage);
                readerPosition = reader.position();
            }
        }
    }

    long count(int firstCall, Kind kind) {
        return IntStream.range(firstCall, calls).filter(call -> is(call, kind)).count();
    }

    long keysUsed() {
        return IntStream.range(0, ends.length())
                .filter(key -> ends.get(key) > 0)
                .count();
    }

    /** Lost updates, messages that their callers were not told of, and outcomes that the log does not bear out. */
    long violations() {
        return lostUpdates
                + IntStream.range(0, messages)
                        .filter(message -> !wasTold(senders[message], positions[message]))
                        .count()
                + IntStream.range(0, calls)
                        .filter(call -> !is(call, Kind.FAILED) && !isTrue(call))
                        .count();
    }

    private void onMessage(MessageView message) {
        ByteBuffer value = Objects.requireNonNull(message.value());
        int call = value.getInt(value.position());
        lostUpdates += ends.getAndSet(keys[call], message.position() + 1) > conditions[call] ? 1 : 0;
        positions[messages] = message.position();
        senders[messages++] = call;
    }

    private boolean wasTold(int call, long position) {
        return is(call, Kind.FAILED) || (is(call, Kind.ORDERED) && toldPositions[call] == position);
    }

    private boolean isTrue(int call) {
        int message = Arrays.binarySearch(positions, 0, messages, toldPositions[call]);
        if (message < 0 || is(call, Kind.ORDERED)) {
            return message >= 0 && senders[message] == call;
        }
        return keys[senders[message]] == keys[call] && toldPositions[call] >= conditions[call];
    }

    private boolean is(int call, Kind kind) {
        return kinds[call] == kind.ordinal();
    }
}
