package io.weft.core.relay;

import io.weft.core.relay.HeadPlaces.Place;
import io.weft.core.relay.HeadPlaces.Wish;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the readers of a ring want, as they report it to one loop of one server. From that it cuts the log into stripes, and names each
 * reader's head. Wrong advice costs bytes or frames, never a message.
 *
 * <p>Through a head a message crosses one more link. That pays only if several readers want it. A topic's readers meet at the first
 * server in rank. If they are too much for one, the topic is cut into ranges of slots, which go to the next servers in rank.
 * {@link HeadPlaces} sends those that find no room further down. Readers of the whole log are spread evenly over relays.
 */
final class InterestTable {
    /** Messages count as shared once this many slots of their topic are wanted, by all readers together. */
    private static final int SHARED_SLOTS = Slots.COUNT * 7 / 4;

    /** Sending a frame costs about as much as sending this many bytes in it. */
    private static final long SMALL_BATCH_BYTES = 8 << 10;

    /** With so many readers, the further link adds under a quarter. */
    private static final int CROWDED_SLOTS = Slots.COUNT * 9 / 2;

    /** By default, brokers push to so many readers of the whole log. That spreads over all links what one head would send alone. */
    private static final int PUSHED_READERS = 8;

    /** A reader that takes so much gets large frames from the brokers too, and a few of them fill a head's link. */
    private static final long HEAVY_BYTES_PER_S = HeadPlaces.SERVER_BYTES_PER_S / 4;

    /** What a reader counts for besides its bytes, since each gets its own frames. */
    private static final long READER_BYTES_PER_S = 8 << 20;

    /** A quieter stripe advances by heartbeats, so its delays say nothing of its head. */
    private static final long TIMED_BATCHES_PER_S = 20;

    private static final long MOST_REPORTED = 1L << 40;

    /** Stands for every topic. */
    private static final String ALL = Filter.ALL.firstTopic();

    /** Stands for every slot of every topic. */
    private static final String WHOLE_LOG = "*";

    private final MemoryShare memory;
    private final Function<String, ReadPlan> plans;
    private final Map<Session, Map<Integer, Entry>> readers = new HashMap<>();
    private final Map<String, Long> slotsByTopic = new HashMap<>();
    private final Map<String, Long> bytesByKind = new HashMap<>();
    private final Map<String, Long> batchesByKind = new HashMap<>();
    private final Map<String, Long> readersByKind = new HashMap<>();
    private final Map<String, Integer> stripesByKind = new HashMap<>();
    private final HeadPlaces places;

    private final Map<String, Long> wholeReadersByServer = new HashMap<>();

    /** A reader of the whole log at relays needs no {@code place}. */
    private record Entry(
            Interest interest,
            boolean subscribed,
            String server,
            @Nullable Place place) {}

    /** {@code plans} gives the plan for a rack. */
    InterestTable(MemoryShare memory, Function<String, ReadPlan> plans, LongSupplier clockNs) {
        this.places = new HeadPlaces(clockNs);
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
        Entry last = entries(reply.session()).get(interest.reader());
        if (last != null
                && last.place != null
                && interest.delayNs() > 0
                && interest.batchesPerS() >= TIMED_BATCHES_PER_S) {
            places.onDelay(last.place, interest.delayNs());
        }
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
            Entry entry = interest.filter().isAll() && plan.relayed()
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
        return new Entry(interest, false, server, null);
    }

    /** {@code leeway} widens the limits for a reader that has subscribed, so that it does not go back and forth. */
    private Entry gather(Interest interest, ReadPlan plan, boolean limited, double leeway) {
        // A limited reader's replay also goes through its server, and must not drive the topic's other readers away.
        long load = READER_BYTES_PER_S
                + (limited ? Math.min(interest.bytesPerS(), HEAVY_BYTES_PER_S) : interest.bytesPerS());
        boolean subscribed = limited || (interest.maySubscribe() && pays(interest, plan, leeway));
        if (plan.ring().isEmpty()) {
            return new Entry(interest, subscribed, "", null);
        }
        Filter filter = interest.filter();
        Wish wish = new Wish(plan.ring(), plan.relayed(), kindOf(filter), filter.slots());
        Place place = places.take(wish, heads(filter, plan.ring()), interest.server(), subscribed ? load : 0);
        return new Entry(interest, subscribed, place.server(), place);
    }

    /** The servers for the stripe that has most of a filter's slots, the best first. */
    private List<String> heads(Filter filter, List<String> ring) {
        String kind = kindOf(filter);
        long load = get(bytesByKind, kind) + READER_BYTES_PER_S * get(readersByKind, kind);
        int stripes = places.parts(load, ring, stripesByKind.getOrDefault(kind, 1));
        stripesByKind.put(kind, stripes);
        double middle = filter.slots().stream().average().orElse(0);
        List<String> ranked = new ArrayList<>(Ranking.of(filter.isAll() ? 0 : kind.hashCode(), ring));
        Collections.rotate(ranked, -(int) (middle * stripes / Slots.COUNT));
        return ranked;
    }

    private boolean pays(Interest interest, ReadPlan plan, double leeway) {
        Filter filter = interest.filter();
        long wanted = wantedSlots(filter) + (plan.relayed() || filter.isAll() ? get(slotsByTopic, WHOLE_LOG) : 0);
        long batches = get(batchesByKind, kindOf(filter));
        // An idle topic counts as small. If many small batches found its readers on their own, they might never catch
        // up.
        boolean small = batches == 0 || get(bytesByKind, kindOf(filter)) < leeway * SMALL_BATCH_BYTES * batches;
        if (plan.relayed() || (small && !filter.isAll())) {
            return wanted >= SHARED_SLOTS;
        }
        if (filter.isAll() && wanted <= (long) PUSHED_READERS * Slots.COUNT) {
            return false;
        }
        // Heavy readers need a head on every broker, so each of those must have a crowd.
        boolean heavy = !small && interest.bytesPerS() >= leeway * HEAVY_BYTES_PER_S;
        return wanted >= (long) CROWDED_SLOTS * (heavy ? plan.ring().size() : 1);
    }

    /** For the most wanted of a filter's topics. A filter that names none is compared with others of its kind. */
    private long wantedSlots(Filter filter) {
        return get(slotsByTopic, ALL)
                + filter.topics().stream()
                        .mapToLong(topic -> get(slotsByTopic, topic))
                        .max()
                        .orElse(0);
    }

    /** Readers of one kind meet. Groups that name several topics seldom have the same first one, so their members meet by slots alone. */
    private static String kindOf(Filter filter) {
        if (filter.slots().equals(Slots.ALL)) {
            return filter.topics().isEmpty() ? WHOLE_LOG : filter.firstTopic();
        }
        return filter.topics().size() == 1 ? filter.firstTopic() : ALL;
    }

    /** Returns whether the reader had been advised to subscribe. */
    private boolean drop(Session session, int reader) {
        Entry entry = entries(session).remove(reader);
        if (entry == null) {
            return false;
        }
        count(entry.interest, -1);
        countAtServer(entry, -1);
        if (entry.place != null) {
            places.giveBack(entry.place);
        }
        if (!readersByKind.containsKey(kindOf(entry.interest.filter()))) {
            stripesByKind.remove(kindOf(entry.interest.filter()));
        }
        memory.giveBack(memoryBytes(entry.interest));
        return entry.subscribed;
    }

    private void countAtServer(Entry entry, int sign) {
        add(wholeReadersByServer, entry.server, entry.interest.filter().isAll() ? sign : 0);
    }

    private void count(Interest interest, int sign) {
        Filter filter = interest.filter();
        for (String topic : filter.topics().isEmpty() ? List.of(kindOf(filter)) : filter.topics()) {
            add(slotsByTopic, topic, (long) sign * filter.slots().size());
        }
        add(readersByKind, kindOf(filter), sign);
        add(bytesByKind, kindOf(filter), sign * interest.bytesPerS());
        add(batchesByKind, kindOf(filter), sign * interest.batchesPerS());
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
