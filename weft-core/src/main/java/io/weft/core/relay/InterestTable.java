package io.weft.core.relay;

import io.weft.protocol.feed.FeedMessages.Advice;
import io.weft.protocol.feed.FeedMessages.DropInterest;
import io.weft.protocol.feed.FeedMessages.Hold;
import io.weft.protocol.feed.FeedMessages.Interest;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.FeedMessages.Redirect;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Ranking;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the readers of a ring want, as they report it to one loop of one server. From that it cuts the log into stripes, and names each
 * reader's head. Wrong advice costs bytes or frames, never a message.
 *
 * <p>Through a head a message crosses one more link. That pays only if several readers want it. A topic's readers meet at the first
 * server in rank. If they are too much for one, the topic is cut into ranges of slots, which go to the next servers in rank.
 * {@link HeadPlaces} moves those that find no room.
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
    private static final long HEAVY_BYTES_PER_S = HeadPlaces.HEAD_WEIGHT / 4;

    /** A quieter stripe advances by heartbeats, so its delays say nothing of its head. */
    private static final long TIMED_BATCHES_PER_S = 20;

    private static final int REDIRECTS_RELEASE = 7;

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

    private int wholeReaders;

    /** The readers of a crowd have these in common. */
    private record Wish(String zone, String kind, Slots slots) {}

    /** It has no {@code place} while its ring is empty. */
    private record Entry(
            Interest interest, boolean subscribed, @Nullable Place place) {}

    /** {@code wish} is null for a reader of the whole log at relays, each of which has that from another. */
    private final class Place extends Seating.Seat {
        final Session session;
        final int reader;
        final @Nullable Wish wish;
        boolean hearsRedirects;

        Place(Session session, int reader, @Nullable Wish wish, HeadPlaces.Choice choice) {
            super(choice);
            this.session = session;
            this.reader = reader;
            this.wish = wish;
        }

        @Override
        void onNewAdvice() {
            if (hearsRedirects) {
                session.tell(new Redirect(reader, server().name, places.isTight(this)));
            }
        }
    }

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
        Standing standing = standingOf(interest);
        MalformedException.require(
                LongStream.of(
                                interest.bytesPerS(),
                                interest.batchesPerS(),
                                standing == null ? 0 : standing.gotBytesPerS(),
                                standing == null ? 0 : standing.neededBytesPerS())
                        .allMatch(rate -> rate >= 0 && rate < MOST_REPORTED),
                "rates out of range");
        Session session = reply.session();
        Principal reader = session.connection().principal();
        Entry last = forget(session, interest.reader());
        boolean wasSubscribed = last != null && last.subscribed;
        Failure denial = interest.filter().denialFor(reader);
        if (denial != null) {
            release(last);
            reply.fail(denial);
        } else if (!memory.tryTake(memoryBytes(interest))) {
            release(last);
            memory.noteShortage();
            reply.send(new Advice(false, wasSubscribed, interest.server(), false, false, false));
        } else {
            count(interest, 1);
            ReadPlan plan = plans.apply(interest.rack());
            boolean isSingle = interest.filter().isAll() && plan.relayed();
            boolean subscribed = !isSingle
                    && (!reader.mayAll(Principal.Right.READ)
                            || (interest.maySubscribe() && pays(interest, plan, wasSubscribed ? 1.5 : 1)));
            Place place = place(session, interest, plan, last, subscribed || isSingle || interest.standing() != null);
            entries(session).put(interest.reader(), new Entry(interest, subscribed, place));
            String server = place == null ? "" : place.server().name;
            boolean firm = place != null && places.isTight(place);
            boolean crowded = plan.relayed() && wantedSlots(interest.filter()) >= CROWDED_SLOTS;
            reply.send(new Advice(false, subscribed, server, isSingle && wholeReaders == 1 && !firm, firm, crowded));
        }
    }

    private @Nullable Place place(
            Session session, Interest interest, ReadPlan plan, @Nullable Entry last, boolean subscribes) {
        List<String> ring = plan.ring();
        if (ring.isEmpty()) {
            release(last);
            return null;
        }
        Filter filter = interest.filter();
        Wish wish = filter.isAll() && plan.relayed()
                ? null
                : new Wish(plan.zone().isEmpty() ? "" : interest.rack(), kindOf(filter), filter.slots());
        HeadPlaces.Choice choice = new HeadPlaces.Choice(
                wish == null ? ring : heads(filter, ring),
                () -> plans.apply("").ring().stream()
                        .filter(server -> !ring.contains(server))
                        .toList(),
                plan.relayed());
        Place known = last == null ? null : last.place;
        // One that begins to subscribe has no claim to the server that it was named while it weighed nothing.
        boolean stays =
                known != null && Objects.equals(known.wish, wish) && (known.weight > 0 || interest.standing() != null);
        Place place = known != null && stays ? known : new Place(session, interest.reader(), wish, choice);
        Standing standing = standingOf(interest);
        long need = standing == null || standing.neededBytesPerS() == 0
                ? (standing == null && place.need == 0 ? interest.bytesPerS() : place.need)
                : standing.neededBytesPerS();
        place.choice = choice;
        place.hearsRedirects = session.connection().peerRelease() >= REDIRECTS_RELEASE;
        boolean shuns = interest.delayNs() == Long.MAX_VALUE;
        if (stays && shuns && standing != null) {
            places.follow(place, standing);
        }
        place.update(need, subscribes, standing, shuns ? interest.server() : "");
        if (stays) {
            places.review(place);
        } else {
            release(last);
            boolean isServed = interest.standing() != null || (known != null && known.weight > 0);
            places.admit(place, wish, interest.server(), isServed);
        }
        return place;
    }

    /** A reader of release 6 tells only how long it has waited for the log's end. */
    private static @Nullable Standing standingOf(Interest interest) {
        if (interest.standing() != null || interest.delayNs() == 0 || interest.delayNs() == Long.MAX_VALUE) {
            return interest.standing();
        }
        boolean isHeld = interest.delayNs() > Times.SLOW_TICK_NS && interest.batchesPerS() >= TIMED_BATCHES_PER_S;
        long rate = interest.bytesPerS();
        return new Standing(interest.server(), rate, rate, isHeld, isHeld ? Hold.LINK : Hold.NONE);
    }

    /** The servers for the stripe that has most of a filter's slots, the best first. */
    private List<String> heads(Filter filter, List<String> ring) {
        String kind = kindOf(filter);
        long load = get(bytesByKind, kind) + Seating.READER_WEIGHT * get(readersByKind, kind);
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

    private void drop(Session session, int reader) {
        release(forget(session, reader));
    }

    /** Takes a reader's last report out of the sums. It keeps its place until that is released. */
    private @Nullable Entry forget(Session session, int reader) {
        Entry entry = entries(session).remove(reader);
        if (entry != null) {
            count(entry.interest, -1);
            if (!readersByKind.containsKey(kindOf(entry.interest.filter()))) {
                stripesByKind.remove(kindOf(entry.interest.filter()));
            }
            memory.giveBack(memoryBytes(entry.interest));
        }
        return entry;
    }

    private void release(@Nullable Entry entry) {
        if (entry != null && entry.place != null) {
            places.release(entry.place);
        }
    }

    private void count(Interest interest, int sign) {
        Filter filter = interest.filter();
        for (String topic : filter.topics().isEmpty() ? List.of(kindOf(filter)) : filter.topics()) {
            add(slotsByTopic, topic, (long) sign * filter.slots().size());
        }
        wholeReaders += filter.isAll() ? sign : 0;
        add(readersByKind, kindOf(filter), sign);
        add(bytesByKind, kindOf(filter), sign * interest.bytesPerS());
        add(batchesByKind, kindOf(filter), sign * interest.batchesPerS());
    }

    private Map<Integer, Entry> entries(Session session) {
        return readers.computeIfAbsent(session, unused -> new HashMap<>());
    }

    private static long memoryBytes(Interest interest) {
        Standing standing = interest.standing();
        int names = interest.server().length()
                + interest.rack().length()
                + (standing == null ? 0 : standing.server().length());
        return 2 * interest.filter().memoryBytes() + 2L * names;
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
