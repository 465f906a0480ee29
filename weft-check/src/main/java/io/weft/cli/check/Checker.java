package io.weft.cli.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Holds a history to every {@link Promise}. Feed it events from one thread, then call {@link #finish} once.
 *
 * <p>It keeps about 40 bytes for each batch, 8 for each run of positions that a consumer got, and 150 bytes for each publisher.
 * Digests cost 100 bytes more for each record that has one. It takes up to 2^23 publishers of 2^40 messages each. An
 * event that no recorder could have made throws {@link IllegalArgumentException}.
 */
public final class Checker implements History {
    private static final long SEQUENCES = 1L << PublisherCheck.SEQUENCE_BITS;
    private static final int MAX_PUBLISHERS = 1 << (63 - PublisherCheck.SEQUENCE_BITS);
    private static final long POSITIONS = 1L << 61;

    private record Extent(long firstMessage, int count) {}

    private final Findings findings = new Findings();
    private final KnownLog log = new KnownLog();
    private final List<PublisherCheck> publishers = new ArrayList<>();
    private final Long2ObjectMap<PublisherCheck> publishersById = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<ReaderState> readers = new Long2ObjectOpenHashMap<>();
    private final Map<String, ConsumerCheck> consumers = new TreeMap<>();
    private final Map<Long, Timeline> timelines = new TreeMap<>();
    private final Map<Extent, Long> digests = new HashMap<>();
    private final Map<Integer, PositionSet> acknowledgedByTag = new TreeMap<>();
    private final PositionSet acknowledged = new PositionSet();
    private final PositionSet read = new PositionSet();
    private final long[] messagesByOutcome = new long[Outcome.values().length];
    private final PublisherCheck foreign = publisher(FOREIGN);
    private Timeline timeline = timeline(0);
    private int firstTag;
    private long delivered;

    @Override
    public void clock(long clock) {
        timeline = timeline(clock);
    }

    @Override
    public void firstTag(int tag) {
        firstTag = tag;
    }

    @Override
    public void waive(Promise promise) {
        findings.waive(promise);
    }

    @Override
    public void published(
            long publisher,
            long sequence,
            int count,
            int tag,
            long digest,
            Outcome outcome,
            long position,
            long sentNs,
            long outcomeNs) {
        require(publisher != FOREIGN && tag >= 0 && tag < Long.SIZE, "a batch's publisher or tag is out of range");
        require(count > 0 && sequence >= 0 && sequence < SEQUENCES - count, "a batch's messages are out of range");
        PublisherCheck check = publisher(publisher);
        check.onOutcome(sequence, count, outcome, findings);
        messagesByOutcome[outcome.ordinal()] += count;
        if (outcome == Outcome.ACKNOWLEDGED) {
            claim("an acknowledgement", position, count, check.message(sequence));
            compareDigest(check.message(sequence), count, digest);
            acknowledged.add(position, position + count);
            acknowledgedByTag
                    .computeIfAbsent(firstTag + tag, unused -> new PositionSet())
                    .add(position, position + count);
            timeline.batch(position, count, sentNs, outcomeNs);
        }
    }

    @Override
    public void resumed(long publisher, long ordered) {
        publisher(publisher).onResumed(ordered, findings);
    }

    @Override
    public void finished(long publisher) {
        publisher(publisher).onFinished();
    }

    @Override
    public void readerOpened(long reader, String group, boolean shared, long tags, long from) {
        require(!readers.containsKey(reader), "a reader was opened twice; was one history given twice?");
        String name = "reader " + reader;
        ConsumerCheck consumer = consumers.computeIfAbsent(
                group.isEmpty() ? name : "group " + group,
                key -> new ConsumerCheck(key, !group.isEmpty(), tags, firstTag));
        require(consumer.tags() == tags, "the members of a group have different filters");
        consumer.onOpened(from);
        readers.put(reader, new ReaderState(name, consumer, !group.isEmpty(), shared, from));
    }

    @Override
    public void read(long reader, long position, int count, long publisher, long sequence, long digest) {
        ReaderState state = reader(reader);
        delivered += count;
        long first = publisher == FOREIGN ? position & (SEQUENCES / 2 - 1) : sequence;
        require(count > 0 && first >= 0 && first < SEQUENCES - count, "a read's messages are out of range");
        long message = publisher(publisher).message(first);
        claim(state.name, position, count, message);
        compareDigest(message, count, digest);
        read.add(position, position + count);
        state.consumer.onRead(position, count);
        // A member of a group goes back to the committed position when it takes over, so only the union is judged.
        if (!state.member && position < state.next) {
            findings.add(Promise.NO_GAPS, "%s got position %d when %d was next", state.name, position, state.next);
        }
        state.next = position + count;
        if (!state.shared) {
            state.consumer.onReached(state.next);
        }
    }

    @Override
    public void damaged(long reader, long position) {
        findings.add(Promise.BYTES_UNCHANGED, "%s got wrong bytes at position %d", reader(reader).name, position);
    }

    @Override
    public void trimmed(long reader, long firstKept) {
        reader(reader).consumer.onTrimmed(firstKept);
    }

    @Override
    public void reached(long reader, long position) {
        reader(reader).consumer.onReached(position);
    }

    @Override
    public void endSeen(long end, long askedNs, long answeredNs) {
        require(end >= 0 && end < POSITIONS, "the end of the log is out of range");
        timeline.query(end, askedNs, answeredNs);
    }

    /** Makes the checks that need the whole history. */
    public Verdict finish() {
        log.forEach((position, count, message) -> {
            PublisherCheck publisher = publisherOf(message);
            if (publisher != foreign) {
                publisher.onRun(position, count, message % SEQUENCES, log, acknowledged, findings);
            }
        });
        timelines.values().forEach(each -> each.check(findings));
        consumers.values().forEach(each -> each.check(acknowledged, acknowledgedByTag, findings));
        return new Verdict(
                findings.counts(),
                findings.examples(),
                findings.waived(),
                messagesByOutcome[Outcome.ACKNOWLEDGED.ordinal()],
                acknowledged.sharedWith(read),
                messagesByOutcome[Outcome.LOST.ordinal()],
                messagesByOutcome[Outcome.UNKNOWN.ordinal()],
                delivered);
    }

    /** How many acknowledged messages a reader, or its group, asked for and never got. */
    public long missedBy(long reader) {
        return reader(reader).consumer.missed(acknowledgedByTag);
    }

    private void claim(String witness, long position, int count, long message) {
        require(position >= 0 && position < POSITIONS, "a position is out of range");
        long conflict = log.claim(position, count, message);
        if (conflict >= 0) {
            findings.add(
                    Promise.ONE_MESSAGE_PER_POSITION,
                    "position %d holds %s, but %s has %s there",
                    conflict,
                    describe(log.messageAt(conflict)),
                    witness,
                    describe(message + conflict - position));
        }
    }

    private void compareDigest(long message, int count, long digest) {
        if (digest != NO_DIGEST && digests.computeIfAbsent(new Extent(message, count), unused -> digest) != digest) {
            findings.add(Promise.BYTES_UNCHANGED, "%s was seen with two different contents", describe(message));
        }
    }

    private String describe(long message) {
        return publisherOf(message).describe(message % SEQUENCES);
    }

    private PublisherCheck publisherOf(long message) {
        return publishers.get((int) (message / SEQUENCES));
    }

    private PublisherCheck publisher(long id) {
        PublisherCheck check = publishersById.get(id);
        if (check == null) {
            require(publishers.size() < MAX_PUBLISHERS, "the history has over " + MAX_PUBLISHERS + " publishers");
            check = new PublisherCheck(id, publishers.size());
            publishers.add(check);
            publishersById.put(id, check);
        }
        return check;
    }

    private Timeline timeline(long clock) {
        return timelines.computeIfAbsent(clock, unused -> new Timeline());
    }

    private ReaderState reader(long id) {
        ReaderState state = readers.get(id);
        if (state == null) {
            throw new IllegalArgumentException("reader " + id + " was never opened");
        }
        return state;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    private static final class ReaderState {
        final String name;
        final ConsumerCheck consumer;
        final boolean member;
        final boolean shared;
        long next;

        ReaderState(String name, ConsumerCheck consumer, boolean member, boolean shared, long next) {
            this.name = name;
            this.consumer = consumer;
            this.member = member;
            this.shared = shared;
            this.next = next;
        }
    }
}
