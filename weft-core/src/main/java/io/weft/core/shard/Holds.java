package io.weft.core.shard;

import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Tags;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The descriptors that came early. Each publisher with any has a numbered <em>queue</em>: one array, sorted by sequence,
 * so that a run of holds is written and released without a cache miss for each. A queue ends with its last hold, and its
 * array is kept for another. The caller keeps the bounds, which also bound what an insertion has to move.
 */
final class Holds {
    /** In place of a queue's number. */
    static final int NONE = 0;

    // The head of a queue. Its holds lie from index FIRST up to index END.
    private static final int PUBLISHER = 0;
    private static final int PRINCIPAL = 1;
    private static final int FIRST = 2;
    private static final int END = 3;
    private static final int HEAD_WORDS = 4;

    private static final int SEQUENCE = 0;
    private static final int TOKEN = 1;
    private static final int SEGMENT = 2;
    private static final int OFFSET_AND_LENGTH = 3;
    private static final int BROKER_KIND_AND_MESSAGES = 4;
    private static final int SINCE_NS = 5;
    private static final int DIGEST = 6;
    private static final int WORDS = DIGEST + DigestHeader.WORDS;

    /** Idle arrays of each size are kept until they have room for this many holds together. */
    private static final int MAX_IDLE_HOLDS = 16_384;

    private static final int FIRST_LOG_CAPACITY = 1;

    /** Empty, and never written. It has the size of a queue, so that reading one takes no test. */
    private static final long[] UNUSED = new long[HEAD_WORDS + WORDS];

    private final SessionNumbers brokers;
    private final IntArrayList freeQueues = new IntArrayList();
    /** By the logarithm of their capacity. */
    private final List<List<long[]>> idleArrays = new ArrayList<>();

    private long[][] queues = {UNUSED};
    private int endQueue = NONE + 1;
    private int size;

    Holds(SessionNumbers brokers) {
        this.brokers = brokers;
    }

    int size() {
        return size;
    }

    /** Every queue has a number below this. */
    int endQueue() {
        return endQueue;
    }

    /** How many holds a queue has, which is 0 for one that does not exist. */
    int count(int queue) {
        long[] words = queues[queue];
        return (int) (words[END] - words[FIRST]) / WORDS;
    }

    long publisher(int queue) {
        return queues[queue][PUBLISHER];
    }

    long lowestSequence(int queue) {
        long[] words = queues[queue];
        return words[(int) words[FIRST] + SEQUENCE];
    }

    boolean contains(int queue, long sequence) {
        long[] words = queues[queue];
        int at = indexAfter(words, sequence);
        return at > words[FIRST] && words[at - WORDS + SEQUENCE] == sequence;
    }

    /** Adds to a publisher's queue, or to a new one for {@link #NONE}, and returns the queue. Copies keep their order. */
    int add(int existing, Descriptor descriptor, long nowNs) {
        int queue = existing == NONE ? newQueue(descriptor) : existing;
        if (queues[queue][END] == queues[queue].length) {
            resize(queue);
        }
        long[] words = queues[queue];
        int first = (int) words[FIRST];
        int end = (int) words[END];
        int at = indexAfter(words, descriptor.sequence);
        if (first > HEAD_WORDS && at - first < end - at) {
            System.arraycopy(words, first, words, first - WORDS, at - first);
            words[FIRST] -= WORDS;
            at -= WORDS;
        } else {
            System.arraycopy(words, at, words, at + WORDS, end - at);
            words[END] += WORDS;
        }
        brokers.retain(descriptor.broker);
        words[at + SEQUENCE] = descriptor.sequence;
        words[at + TOKEN] = descriptor.token;
        words[at + SEGMENT] = descriptor.segment;
        words[at + OFFSET_AND_LENGTH] = (long) descriptor.offset << 32
                | Integer.toUnsignedLong(Tags.lengthWord(descriptor.length, descriptor.tag));
        words[at + BROKER_KIND_AND_MESSAGES] = (long) descriptor.broker << 40
                | (long) descriptor.kind << 32
                | Integer.toUnsignedLong(Tags.messagesWord(descriptor.messages, descriptor.tag));
        words[at + SINCE_NS] = nowNs;
        descriptor.digest.write(words, at + DIGEST);
        size++;
        return queue;
    }

    void readLowest(int queue, Descriptor into) {
        read(queues[queue], (int) queues[queue][FIRST], into);
    }

    /** Returns the queue, or {@link #NONE} if this has ended it. */
    int removeLowest(int queue) {
        long[] words = queues[queue];
        forget(words, (int) words[FIRST]);
        words[FIRST] += WORDS;
        return endIfEmpty(queue);
    }

    /**
     * Reads each hold of a queue in turn, and takes out those that the test does not keep. The test is given the time of
     * holding, and must leave the holds alone. Returns the queue, or {@link #NONE} if it has ended.
     */
    int filter(int queue, Descriptor into, LongPredicate keep) {
        long[] words = queues[queue];
        int end = (int) words[FIRST];
        for (int at = end; at < words[END]; at += WORDS) {
            read(words, at, into);
            if (keep.test(words[at + SINCE_NS])) {
                System.arraycopy(words, at, words, end, WORDS);
                end += WORDS;
            } else {
                forget(words, at);
            }
        }
        words[END] = end;
        if (count(queue) > 0 && 8 * count(queue) < capacity(words)) {
            resize(queue);
        }
        return endIfEmpty(queue);
    }

    /** Reads the start of a queue, so that it is in the cache when it is needed. */
    long touch(int queue) {
        long[] words = queues[queue];
        return words[END] + words[HEAD_WORDS + SINCE_NS];
    }

    /** The index of the first hold with a higher sequence. Most holds come in order, so the end is tried first. */
    private static int indexAfter(long[] words, long sequence) {
        int low = (int) words[FIRST];
        int high = (int) words[END];
        for (int probe = high - WORDS; low < high; probe = low + (high - low) / (2 * WORDS) * WORDS) {
            if (words[probe + SEQUENCE] <= sequence) {
                low = probe + WORDS;
            } else {
                high = probe;
            }
        }
        return low;
    }

    private void read(long[] words, int at, Descriptor into) {
        long packed = words[at + BROKER_KIND_AND_MESSAGES];
        into.broker = (int) (packed >>> 40);
        into.kind = (byte) (packed >>> 32);
        into.messages = Tags.messagesIn((int) packed);
        into.publisher = words[PUBLISHER];
        into.principal = words[PRINCIPAL];
        into.sequence = words[at + SEQUENCE];
        into.token = words[at + TOKEN];
        into.segment = words[at + SEGMENT];
        into.offset = (int) (words[at + OFFSET_AND_LENGTH] >>> 32);
        into.length = Tags.lengthIn((int) words[at + OFFSET_AND_LENGTH]);
        into.tag = Tags.tagIn((int) words[at + OFFSET_AND_LENGTH], (int) packed);
        into.digest.read(words, at + DIGEST);
        into.confirmed = 0;
    }

    private void forget(long[] words, int at) {
        brokers.release((int) (words[at + BROKER_KIND_AND_MESSAGES] >>> 40));
        size--;
    }

    private int newQueue(Descriptor descriptor) {
        int queue = freeQueues.isEmpty() ? endQueue++ : freeQueues.popInt();
        if (queue == queues.length) {
            queues = Arrays.copyOf(queues, 2 * queue);
            Arrays.fill(queues, queue, queues.length, UNUSED);
        }
        if (queues[queue] == UNUSED) {
            queues[queue] = takeArray(FIRST_LOG_CAPACITY);
        }
        long[] words = queues[queue];
        words[PUBLISHER] = descriptor.publisher;
        words[PRINCIPAL] = descriptor.principal;
        words[FIRST] = HEAD_WORDS;
        words[END] = HEAD_WORDS;
        return queue;
    }

    private int endIfEmpty(int queue) {
        if (count(queue) > 0) {
            return queue;
        }
        if (capacity(queues[queue]) > 1 << FIRST_LOG_CAPACITY) {
            giveBack(queues[queue]);
            queues[queue] = UNUSED;
        }
        freeQueues.push(queue);
        return NONE;
    }

    /** Moves a queue to the start of an array that it fills by half at most. */
    private void resize(int queue) {
        long[] old = queues[queue];
        int length = (int) (old[END] - old[FIRST]);
        long[] words = takeArray(Integer.SIZE - Integer.numberOfLeadingZeros(2 * count(queue) - 1));
        System.arraycopy(old, 0, words, 0, HEAD_WORDS);
        System.arraycopy(old, (int) old[FIRST], words, HEAD_WORDS, length);
        words[FIRST] = HEAD_WORDS;
        words[END] = HEAD_WORDS + length;
        queues[queue] = words;
        giveBack(old);
    }

    private long[] takeArray(int logCapacity) {
        while (idleArrays.size() <= logCapacity) {
            idleArrays.add(new ArrayList<>());
        }
        List<long[]> idle = idleArrays.get(logCapacity);
        return idle.isEmpty() ? new long[HEAD_WORDS + (WORDS << logCapacity)] : idle.remove(idle.size() - 1);
    }

    private void giveBack(long[] words) {
        List<long[]> idle = idleArrays.get(Integer.numberOfTrailingZeros(capacity(words)));
        if (idle.size() * capacity(words) < MAX_IDLE_HOLDS) {
            idle.add(words);
        }
    }

    private static int capacity(long[] words) {
        return (words.length - HEAD_WORDS) / WORDS;
    }
}
