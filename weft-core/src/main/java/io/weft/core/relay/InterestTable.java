package io.weft.core.relay;

import io.weft.protocol.feed.FeedMessages.Advice;
import io.weft.protocol.feed.FeedMessages.DropInterest;
import io.weft.protocol.feed.FeedMessages.Interest;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the readers of a ring want, as they report it to one loop of one server. From that it advises each on its path. Wrong
 * advice costs bytes or frames, never a message.
 *
 * <p>Through a feed server a message crosses one more link. That pays only if several readers want it: it then spares the
 * brokers bytes, and if batches are small, a subscription spares everybody most of the frames.
 */
final class InterestTable {
    /** Messages count as shared once this many slots of their topic are wanted, by all readers together. */
    private static final int SHARED_SLOTS = Slots.COUNT * 7 / 4;

    /** Sending a frame costs about as much as sending this many bytes in it. */
    private static final long SMALL_BATCH_BYTES = 8 << 10;

    /** What one loop sends to its subscribers with time to spare. */
    private static final long SERVER_BYTES_PER_S = 256 << 20;

    private static final long MOST_REPORTED = 1L << 40;

    /** Stands for every topic. */
    private static final String ALL = Filter.ALL.firstTopic();

    private final MemoryShare memory;
    private final Map<Session, Map<Integer, Entry>> readers = new HashMap<>();
    private final Map<String, Long> slotsByTopic = new HashMap<>();
    private final Map<String, Long> bytesByFirstTopic = new HashMap<>();
    private final Map<String, Long> batchesByFirstTopic = new HashMap<>();
    private final Map<String, Long> bytesByServer = new HashMap<>();

    /** {@code load} is the bytes a second that it counts for at its server. */
    private record Entry(Interest interest, boolean subscribed, long load) {}

    InterestTable(MemoryShare memory) {
        this.memory = memory;
    }

    Routes addTo(Routes routes) {
        return routes.onRequest(Interest.class, (Interest interest, Reply<Advice> reply) -> onInterest(interest, reply))
                .onNotice(DropInterest.class, (session, drop) -> drop(session, drop.reader()))
                .onClose((session, cause) -> {
                    List.copyOf(entries(session).keySet()).forEach(reader -> drop(session, reader));
                    readers.remove(session);
                });
    }

    private void onInterest(Interest interest, Reply<Advice> reply) {
        MalformedException.require(
                Math.min(interest.bytesPerS(), interest.batchesPerS()) >= 0
                        && Math.max(interest.bytesPerS(), interest.batchesPerS()) < MOST_REPORTED,
                "rates out of range");
        Principal reader = reply.session().connection().principal();
        boolean wasSubscribed = drop(reply.session(), interest.reader());
        Failure denial = interest.filter().denialFor(reader);
        if (denial != null) {
            reply.fail(denial);
        } else if (!memory.tryTake(memoryBytes(interest))) {
            memory.noteShortage();
            reply.send(new Advice(true, wasSubscribed));
        } else {
            count(interest, 1);
            boolean shared = wantedSlots(interest.filter()) >= SHARED_SLOTS;
            Entry entry = judge(interest, shared, !reader.mayAll(Principal.Right.READ), wasSubscribed ? 1.5 : 1);
            add(bytesByServer, interest.server(), entry.load);
            entries(reply.session()).put(interest.reader(), entry);
            reply.send(new Advice(shared, entry.subscribed));
        }
    }

    /** {@code leeway} widens the limits for a reader that has subscribed, so that it does not go back and forth. */
    private Entry judge(Interest interest, boolean shared, boolean limited, double leeway) {
        // Stripes would read the whole log for a reader with limited rights, so one quick replay does not send it
        // there.
        long load = limited ? Math.min(interest.bytesPerS(), SERVER_BYTES_PER_S / 4) : interest.bytesPerS();
        boolean fits = get(bytesByServer, interest.server()) + load <= leeway * SERVER_BYTES_PER_S;
        String topic = interest.filter().firstTopic();
        long batches = get(batchesByFirstTopic, topic);
        // An idle topic counts as small. If many small batches found its readers on their own, they might never catch
        // up.
        boolean small = batches == 0 || get(bytesByFirstTopic, topic) < leeway * SMALL_BATCH_BYTES * batches;
        boolean subscribed = limited
                ? !topic.equals(ALL) && (fits || !shared)
                : interest.maySubscribe() && !interest.filter().isAll() && shared && small && fits;
        return new Entry(interest, subscribed, subscribed ? load : 0);
    }

    /** For the most wanted of a filter's topics. A filter that names none is compared with others of its kind. */
    private long wantedSlots(Filter filter) {
        return get(slotsByTopic, ALL)
                + filter.topics().stream()
                        .mapToLong(topic -> get(slotsByTopic, topic))
                        .max()
                        .orElse(0);
    }

    /** Returns whether the reader had been advised to subscribe. */
    private boolean drop(Session session, int reader) {
        Entry entry = entries(session).remove(reader);
        if (entry == null) {
            return false;
        }
        count(entry.interest, -1);
        add(bytesByServer, entry.interest.server(), -entry.load);
        memory.giveBack(memoryBytes(entry.interest));
        return entry.subscribed;
    }

    private void count(Interest interest, int sign) {
        Filter filter = interest.filter();
        for (String topic : filter.topics().isEmpty() ? List.of(ALL) : filter.topics()) {
            add(slotsByTopic, topic, (long) sign * filter.slots().size());
        }
        add(bytesByFirstTopic, filter.firstTopic(), sign * interest.bytesPerS());
        add(batchesByFirstTopic, filter.firstTopic(), sign * interest.batchesPerS());
    }

    private Map<Integer, Entry> entries(Session session) {
        return readers.computeIfAbsent(session, unused -> new HashMap<>());
    }

    private static long memoryBytes(Interest interest) {
        return 2 * interest.filter().memoryBytes() + 2L * interest.server().length();
    }

    private static long get(Map<String, Long> sums, String key) {
        return sums.getOrDefault(key, 0L);
    }

    private static void add(Map<String, Long> sums, String key, long change) {
        if (change != 0) {
            sums.merge(key, change, (sum, more) -> sum + more == 0 ? null : sum + more);
        }
    }
}
