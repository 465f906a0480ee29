package io.weft.core.relay;

import io.weft.protocol.feed.FeedMessages.Advice;
import io.weft.protocol.feed.FeedMessages.DropInterest;
import io.weft.protocol.feed.FeedMessages.Interest;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Ranking;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What the readers of a ring want, as they report it to one loop of one server. From that it advises each on its path. Wrong
 * advice costs bytes or frames, never a message.
 *
 * <p>Through a feed server a message crosses one more link. That pays only if several readers want it: it then spares the
 * brokers bytes, and if batches are small, a subscription spares everybody most of the frames. A topic's readers
 * meet at the first server in rank that has room. Those of the whole log are spread evenly.
 */
final class InterestTable {
    /** Messages count as shared once this many slots of their topic are wanted, by all readers together. */
    private static final int SHARED_SLOTS = Slots.COUNT * 7 / 4;

    /** Sending a frame costs about as much as sending this many bytes in it. */
    private static final long SMALL_BATCH_BYTES = 8 << 10;

    /** What one loop sends to its subscribers with time to spare. */
    private static final long LOOP_BYTES_PER_S = 256 << 20;

    private static final long MOST_REPORTED = 1L << 40;

    /** Stands for every topic. */
    private static final String ALL = Filter.ALL.firstTopic();

    private final MemoryShare memory;
    private final int loops;
    private final Function<String, ReadPlan> plans;
    private final Map<Session, Map<Integer, Entry>> readers = new HashMap<>();
    private final Map<String, Long> slotsByTopic = new HashMap<>();
    private final Map<String, Long> bytesByFirstTopic = new HashMap<>();
    private final Map<String, Long> batchesByFirstTopic = new HashMap<>();
    private final Map<String, Long> bytesByServer = new HashMap<>();

    private final Map<String, Long> wholeReadersByServer = new HashMap<>();

    /** {@code load} is the bytes a second that it counts for at its server. */
    private record Entry(Interest interest, boolean subscribed, String server, long load) {}

    /** {@code plans} gives the plan for a rack. Every server is taken to have so many loops. */
    InterestTable(MemoryShare memory, Function<String, ReadPlan> plans, int loops) {
        this.loops = loops;
        this.plans = plans;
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
            reply.send(new Advice(false, wasSubscribed, interest.server(), false));
        } else {
            count(interest, 1);
            ReadPlan plan = plans.apply(interest.rack());
            Entry entry = interest.filter().isAll()
                    ? spread(interest, plan)
                    : gather(interest, plan, !reader.mayAll(Principal.Right.READ), wasSubscribed ? 1.5 : 1);
            boolean alone = interest.filter().isAll() && wholeReadersByServer.isEmpty() && plan.relayed();
            countAtServer(entry, 1);
            entries(reply.session()).put(interest.reader(), entry);
            reply.send(new Advice(false, entry.subscribed, entry.server, alone));
        }
    }

    private Entry spread(Interest interest, ReadPlan plan) {
        String server = plan.ring().stream()
                .min(Comparator.comparingLong((String each) -> get(wholeReadersByServer, each))
                        .thenComparing(each -> !each.equals(interest.server())))
                .orElse("");
        return new Entry(interest, false, server, 0);
    }

    /** {@code leeway} widens the limits for a reader that has subscribed, so that it does not go back and forth. */
    private Entry gather(Interest interest, ReadPlan plan, boolean limited, double leeway) {
        // A limited reader's replay also goes through its server, and must not drive the topic's other readers away.
        long load = limited ? Math.min(interest.bytesPerS(), LOOP_BYTES_PER_S / 4) : interest.bytesPerS();
        double meanLoad = plan.ring().stream()
                .mapToLong(each -> get(bytesByServer, each))
                .average()
                .orElse(0);
        // Relays are there to spare the brokers, so one of them always has room.
        double limit = plan.relayed()
                ? Math.max(LOOP_BYTES_PER_S, meanLoad + load)
                : Math.max(LOOP_BYTES_PER_S, Math.min(loops * LOOP_BYTES_PER_S, 1.5 * meanLoad + load));
        boolean stays = leeway > 1
                && plan.ring().contains(interest.server())
                && get(bytesByServer, interest.server()) + load <= leeway * limit;
        String server = Ranking.of(interest.filter().rankingKey(), plan.ring()).stream()
                .filter(each -> (stays && each.equals(interest.server())) || get(bytesByServer, each) + load <= limit)
                .findFirst()
                .orElse("");
        String topic = interest.filter().firstTopic();
        long batches = get(batchesByFirstTopic, topic);
        // An idle topic counts as small. If many small batches found its readers on their own, they might never catch
        // up.
        boolean small = batches == 0 || get(bytesByFirstTopic, topic) < leeway * SMALL_BATCH_BYTES * batches;
        boolean pays = wantedSlots(interest.filter()) >= SHARED_SLOTS && (small || plan.relayed());
        boolean subscribed = limited || (interest.maySubscribe() && pays && !server.isEmpty());
        return new Entry(interest, subscribed, server, subscribed ? load : 0);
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
        countAtServer(entry, -1);
        memory.giveBack(memoryBytes(entry.interest));
        return entry.subscribed;
    }

    private void countAtServer(Entry entry, int sign) {
        add(bytesByServer, entry.server, sign * entry.load);
        add(wholeReadersByServer, entry.server, entry.interest.filter().isAll() ? sign : 0);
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
        return 2 * interest.filter().memoryBytes()
                + 2L * (interest.server().length() + interest.rack().length());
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
