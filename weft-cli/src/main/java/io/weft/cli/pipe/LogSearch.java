package io.weft.cli.pipe;

import io.weft.client.Bounds;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Finds in the log what a name has published, where its note does not tell: release 0.1 and other programs keep none.
 * The identities of a name share a slot, which others can have had only before it. So the newest messages from that slot
 * are the name's, and the search goes backwards from the end. It reads all topics, or older messages would stand in for
 * those that the name has published elsewhere.
 */
final class LogSearch {
    private static final int FIRST_POSITIONS = 1 << 10;
    private static final int MOST_POSITIONS = 1 << 22;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    /** In place of a message's hash. */
    private static final long OTHER_TOPIC = Long.MIN_VALUE;

    private final Weft weft;
    private final Publisher publisher;
    private final String topic;
    private final long deadlineNs;

    LogSearch(Weft weft, Publisher publisher, String topic, Duration patience) {
        this.weft = weft;
        this.publisher = publisher;
        this.topic = topic;
        this.deadlineNs = System.nanoTime() + patience.toNanos();
    }

    /** Goes back to a count, or as far as the log, the right to read and the time allow. */
    List<Fingerprint> backTo(long count) {
        List<Fingerprint> found = new ArrayList<>();
        long unfound = publisher.orderedBefore();
        Bounds bounds = weft.log().bounds();
        long end = bounds.end();
        try {
            checkRightToRead(bounds);
            for (int step = FIRST_POSITIONS; unfound > count && end > bounds.start(); step += step) {
                step = Math.min(step, MOST_POSITIONS);
                long start = Math.max(bounds.start(), end - step);
                LongList hashes = new LongArrayList();
                if (!read(start, end, hashes)) {
                    return found;
                }
                int own = (int) Math.min(unfound, hashes.size());
                if (hashes.subList(hashes.size() - own, hashes.size()).contains(OTHER_TOPIC)) {
                    throw otherTopics();
                }
                unfound -= own;
                Fingerprint part = Fingerprint.emptyAt(unfound);
                for (int i = hashes.size() - own; i < hashes.size(); i++) {
                    part = part.plus(hashes.getLong(i));
                }
                found.add(part);
                end = start;
            }
        } catch (WeftException e) {
            if (e.code() != Failure.Code.DENIED && e.code() != Failure.Code.TRIMMED) {
                throw e;
            }
        }
        if (end == 0 && unfound > count) {
            throw otherTopics();
        }
        return found;
    }

    private UncheckedIOException otherTopics() {
        return Resumption.refusal("the name has published to other topics than " + topic);
    }

    /** A reader of all topics would pass over this one in silence. */
    private void checkRightToRead(Bounds bounds) {
        if (bounds.end() > bounds.start()) {
            try (Reader reader = weft.reader()
                    .topics(topic)
                    .from(bounds.end() - 1)
                    .until(bounds.end())
                    .open()) {
                while (isReading(reader)) {
                    reader.poll(POLL_TIMEOUT, view -> {});
                }
            }
        }
    }

    private boolean isReading(Reader reader) {
        return !reader.isFinished() && System.nanoTime() - deadlineNs < 0;
    }

    /** Returns false if the time ran out. */
    private boolean read(long start, long end, LongList hashes) {
        long topicHash = Fingerprint.hash(topic);
        try (Reader reader = weft.reader().from(start).until(end).open()) {
            while (isReading(reader)) {
                reader.poll(POLL_TIMEOUT, view -> {
                    if (Buckets.shareSlot(view.publisher(), publisher.id())) {
                        Message message = view.toMessage();
                        byte[] value = Objects.requireNonNullElse(message.value(), new byte[0]);
                        hashes.add(
                                message.topic().equals(topic)
                                        ? Fingerprint.hash(topicHash, message.key(), value, 0, value.length)
                                        : OTHER_TOPIC);
                    }
                });
            }
            return reader.isFinished();
        }
    }
}
