package io.weft.core.summary;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.memory.MemoryShare;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The topics, partitioning numbers and positions of the batches that one lane of a broker has taken lately. The lane writes these
 * notes, and the summary's loop reads and releases them, so the lane does little more than copy.
 *
 * <p>They are soft state. When the ring is full a batch goes unnoted, and its range is later read from the log. The reader
 * may also miss a position that has just been written. Either way the range's check does not add up.
 *
 * <p>Trims wait for that reading, which a heavy load outruns. So once the ring begins to fill, a batch whose topics have no
 * partitions gets a brief note, without partitioning numbers.
 */
public final class RecentBatches {
    /** Stands for the note of a batch that has none. */
    public static final long NONE = -1;

    private static final int MAX_WORDS = 1 << 20;

    /** Topics come and go. When their names take this much it notes nothing until the ring is empty, and then numbers them afresh. */
    private static final long MAX_NAME_BYTES = 16 << 20;

    private static final int ENTRY_BYTES = 128;

    private static final long UNANSWERED = -1;
    private static final long NOT_ORDERED = -2;

    /** A note is the position, the latest timestamp, the number of messages, and each one's topic and partitioning number. */
    private static final int HEADER_WORDS = 3;

    /** Added to the third word of a brief note. Each of its rows is a topic and how many messages in a row have it. */
    private static final long BRIEF = 1L << Integer.SIZE;

    private final Map<String, Integer> topicNumbers = new HashMap<>();
    private final AtomicLong written = new AtomicLong();
    private final MemoryShare memory;
    private final int maxWords;
    private final long maxNameBytes;
    private long nameBytes;
    private long[] batchTopics = new long[1];
    private volatile String[] topics = new String[16];
    private volatile long[] ring = new long[256];
    private volatile long released;
    private volatile Set<String> partitioned = Set.of();

    /** It takes at most {@code limitBytes} of the share: up to two thirds for the ring, and the rest for names. */
    RecentBatches(MemoryShare memory, long limitBytes) {
        this.memory = memory;
        this.maxWords =
                (int) Math.min(MAX_WORDS, Long.highestOneBit(Math.max(ring.length, limitBytes / 3 * 2 / Long.BYTES)));
        this.maxNameBytes = Math.min(MAX_NAME_BYTES, Math.max(ENTRY_BYTES, limitBytes - (long) Long.BYTES * maxWords));
    }

    /** On the lane's loop. Returns the note, which {@link #onAnswered} must be given once. */
    public long note(BatchReader batch) {
        long note = written.getPlain();
        int messages = batch.messages();
        if (nameBytes >= maxNameBytes && released == note) {
            topicNumbers.clear();
            memory.giveBack(nameBytes);
            nameBytes = 0;
        }
        boolean brief = note + messages - released > maxWords / 4 && !hasPartitions(batch);
        int rows = brief ? runsOfTopics(batch) : messages;
        if (nameBytes >= maxNameBytes || !makeRoom(note + HEADER_WORDS + rows)) {
            memory.noteShortage();
            return NONE;
        }
        numberTopics(batch);
        long[] words = ring;
        int mask = words.length - 1;
        int at = (int) note;
        words[at++ & mask] = UNANSWERED;
        words[at++ & mask] = batch.latestTimestampMs();
        words[at++ & mask] = brief ? BRIEF | rows : rows;
        for (int message = 0; message < messages; ) {
            int next = brief ? endOfRun(batch, message) : message + 1;
            words[at++ & mask] =
                    batchTopics[batch.topicNumber(message)] | (brief ? next - message : batch.partitioning(message));
            message = next;
        }
        written.setRelease(note + HEADER_WORDS + rows);
        return note;
    }

    /** On the lane's loop. The position is negative unless this very copy of the batch was ordered. */
    public void onAnswered(long note, long position) {
        if (note >= released) {
            long[] words = ring;
            words[(int) note & words.length - 1] = position < 0 ? NOT_ORDERED : position;
        }
    }

    /** Takes the topics that have more than one partition. A brief note of any other is of no use once that has some too. */
    void setPartitioned(Set<String> topics) {
        partitioned = topics;
    }

    /** Adds the batches that begin in a range to a tally, and returns the sum of their checks. */
    long addTo(Tally tally, long from, long to) {
        long end = written.getAcquire();
        long[] words = ring;
        String[] names = topics;
        Tally.Topic[] wanted = new Tally.Topic[names.length];
        boolean[] lookedUp = new boolean[names.length];
        int mask = words.length - 1;
        long check = 0;
        for (long note = released; note < end; note += HEADER_WORDS + (int) words[(int) note + 2 & mask]) {
            long position = words[(int) note & mask];
            if (position < from || position >= to) {
                continue;
            }
            int rowCount = (int) words[(int) note + 2 & mask];
            boolean brief = words[(int) note + 2 & mask] >= BRIEF;
            int rows = (int) note + HEADER_WORDS;
            long at = position;
            boolean told = true;
            for (int first = 0, next = 1; first < rowCount; first = next++) {
                long row = words[rows + first & mask];
                int number = (int) (row >>> Integer.SIZE);
                if (!lookedUp[number]) {
                    lookedUp[number] = true;
                    wanted[number] = tally.topic(names[number]);
                }
                Tally.Topic topic = wanted[number];
                int messages = brief ? (int) row : 1;
                if (topic != null) {
                    int partition = topic.partitionOf((int) row);
                    while (!brief && next < rowCount && isIn(words[rows + next & mask], number, topic, partition)) {
                        next++;
                        messages++;
                    }
                    told &= !brief || partition == TallyMessages.WHOLE_TOPIC;
                    topic.add(partition, at, messages, words[(int) note + 1 & mask]);
                }
                at += messages;
            }
            check += told ? Tally.check(position, at) : 0;
        }
        return check;
    }

    /** Forgets the oldest notes, up to one of a later position. One without an answer holds that up until room is short. */
    void releaseBelow(long position) {
        long end = written.getAcquire();
        long[] words = ring;
        int mask = words.length - 1;
        long note = released;
        for (; note < end; note += HEADER_WORDS + (int) words[(int) note + 2 & mask]) {
            long noted = words[(int) note & mask];
            if (noted >= position || (noted == UNANSWERED && end - note < maxWords / 2)) {
                break;
            }
        }
        released = note;
    }

    private boolean hasPartitions(BatchReader batch) {
        Set<String> names = partitioned;
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            if (names.contains(batch.topicName(topic))) {
                return true;
            }
        }
        return false;
    }

    private static int runsOfTopics(BatchReader batch) {
        int runs = 0;
        for (int message = 0; message < batch.messages(); message = endOfRun(batch, message)) {
            runs++;
        }
        return runs;
    }

    private static int endOfRun(BatchReader batch, int first) {
        int end = batch.topicCount() == 1 ? batch.messages() : first + 1;
        while (end < batch.messages() && batch.topicNumber(end) == batch.topicNumber(first)) {
            end++;
        }
        return end;
    }

    private static boolean isIn(long row, int number, Tally.Topic topic, int partition) {
        return row >>> Integer.SIZE == number && topic.partitionOf((int) row) == partition;
    }

    private boolean makeRoom(long end) {
        long from = released;
        long[] words = ring;
        if (end - from > words.length && end - from <= maxWords) {
            long[] grown = new long[Integer.highestOneBit((int) (end - from) - 1) << 1];
            for (long at = from; at < written.getPlain(); at++) {
                grown[(int) at & grown.length - 1] = words[(int) at & words.length - 1];
            }
            ring = grown;
            memory.take((long) Long.BYTES * (grown.length - words.length));
        }
        return end - from <= maxWords;
    }

    private void numberTopics(BatchReader batch) {
        if (batchTopics.length < batch.topicCount()) {
            batchTopics = new long[batch.topicCount()];
        }
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            Integer number = topicNumbers.get(batch.topicName(topic));
            batchTopics[topic] = (long) (number == null ? addTopic(batch.topicName(topic)) : number) << Integer.SIZE;
        }
    }

    private int addTopic(String name) {
        int number = topicNumbers.size();
        String[] names = number < topics.length ? topics : Arrays.copyOf(topics, 2 * number);
        names[number] = name;
        topics = names;
        topicNumbers.put(name, number);
        nameBytes += ENTRY_BYTES + name.length();
        memory.take(ENTRY_BYTES + name.length());
        return number;
    }
}
