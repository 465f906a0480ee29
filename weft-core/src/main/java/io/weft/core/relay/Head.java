package io.weft.core.relay;

import io.weft.client.read.ReadChunk;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.FeedMessages;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.ThrottledTask;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what a feed server's readers want, once for all of them. It owns the {@link Stripe}s, on one loop. A demand is answered only
 * from blocks whose stripe covers its part, so which stripes there are decides the cost and never the answer.
 *
 * <p>A part that nothing covers gets a stripe of its own. Gatherings that are near each other are then joined into one of a wider
 * stripe, and one that takes in more than is still wanted goes on in a narrower. A late reader is only an older position in these.
 * If there are more of those than places, they queue, and take turns.
 */
final class Head {
    private static final int MAX_GATHERINGS = 256;

    /** So many gatherings at the tail never wait behind late ones, or give way to them. */
    private static final int KEPT_FOR_TAIL = MAX_GATHERINGS / 2;

    private static final int MAX_STRIPES = 2 * MAX_GATHERINGS;
    private static final int MOST_BUFFER_BYTES = 16 << 20;
    private static final int LEAST_BUFFER_BYTES = 256 << 10;
    private static final int ANSWER_BYTES = 1 << 20;
    private static final long LONGEST_REST_NS = FeedMessages.HEARTBEAT_NS / 10;

    /** A reader that has left may soon be back, so a stripe is narrowed only this often. */
    private static final int NARROWING_BEATS = 10;

    /** Beyond so many, frames cost more than the bytes that a wider stripe takes in for nobody. */
    private static final int FEW_GATHERINGS = 16;

    /** Each gathering is compared with so many ahead of it. */
    private static final int NEIGHBOURS = 8;

    /** Readers that come from a failed server are a little apart. One so far ahead of a gathering waits a heartbeat for it. */
    private static final int NEAR_POSITIONS = 1 << 16;

    private final Loop loop;
    private final Sources sources;
    private final long cacheBytes;
    private final KeptBlocks kept;
    private final BatchReader batches = new BatchReader();
    private final Map<Filter, Stripe> stripes = new LinkedHashMap<>();
    private final List<Demand> putOff = new ArrayList<>();

    /** They wait for a place among the gatherings. */
    private final ArrayDeque<Demand> queue = new ArrayDeque<>();

    private final Set<Gathering> due = new LinkedHashSet<>();
    private final AtomicInteger frames = new AtomicInteger();
    private final ThrottledTask sealing;
    private long stripesVersion;
    private long beats;
    private boolean beating;

    Head(Loop loop, long cacheBytes, Sources sources) {
        this.loop = loop;
        this.sources = sources;
        this.cacheBytes = cacheBytes;
        this.kept = new KeptBlocks(cacheBytes);
        this.sealing = new ThrottledTask(loop, () -> LONGEST_REST_NS, this::sealDue);
    }

    /** Whether a reader at a position is far behind. Any loop may ask. */
    boolean isOld(long position) {
        return sources.isOld(position);
    }

    /** From any loop. */
    void read(Demand demand) {
        loop.execute(() -> route(demand, NEAR_POSITIONS));
    }

    /** From any loop: so many small frames have been sent. The more there are, the longer it rests between blocks. */
    void countFrames(int count) {
        frames.addAndGet(count);
    }

    void clear() {
        gatherings().forEach(gathering -> putOff(gathering.close()));
        stripes.values().forEach(kept::dropAllOf);
    }

    /** For a demand that a gathering has given up. It waits for no other that is behind. */
    void readAlone(Demand demand) {
        loop.execute(() -> route(demand, 0));
    }

    /** They are answered with nothing at the next heartbeat. */
    void putOff(List<Demand> demands) {
        putOff.addAll(demands);
    }

    void sealSoon(Gathering gathering) {
        due.add(gathering);
        sealing.request();
    }

    long beats() {
        return beats;
    }

    int bufferBytes() {
        long fairBytes = sources.memory().limitBytes() / (gatherings().size() + 8);
        return (int) Math.min(cacheBytes / 4, Math.max(LEAST_BUFFER_BYTES, Math.min(MOST_BUFFER_BYTES, fairBytes)));
    }

    Block keep(List<ReadChunk> chunks, long limit, Stripe stripe) {
        Block block = Block.of(chunks, limit, loop.allocator(), batches);
        kept.add(block, stripe, beats);
        return block;
    }

    void evict() {
        kept.evict(beats);
    }

    /** Returns false if no block has its position. */
    boolean answer(Demand demand) {
        for (Stripe stripe : stripesFor(demand.part())) {
            Block block = stripe.blockAt(demand.from());
            if (block != null) {
                List<Block> found = new ArrayList<>(2);
                for (int bytes = 0; block != null && bytes < ANSWER_BYTES && block.first < demand.to(); ) {
                    kept.onUsed(block, beats);
                    block.items.retain();
                    found.add(block);
                    bytes += block.memoryBytes();
                    block = stripe.blocks.get(block.end);
                }
                stripe.noteWanted(demand.part());
                demand.onBlocks().accept(found);
                return true;
            }
        }
        return false;
    }

    private void route(Demand demand, int nearPositions) {
        if (!place(demand, nearPositions, () -> queue.isEmpty() || mayPassQueue(demand))) {
            queue.add(demand);
        }
    }

    private boolean mayPassQueue(Demand demand) {
        return !sources.isOld(demand.from())
                && gatherings().stream().filter(each -> !each.isLate()).count() < KEPT_FOR_TAIL;
    }

    /** Returns false if it needs a gathering of its own, and gets none. */
    private boolean place(Demand demand, int nearPositions, BooleanSupplier mayBegin) {
        long start = sources.start();
        if (demand.from() < start) {
            demand.onFailure().accept(new Failure(Failure.Code.TRIMMED, "the first position kept is " + start));
        } else if (!answer(demand)) {
            keepBeating();
            Gathering gathering = nearest(demand);
            if (gathering == null || demand.from() - gathering.fetchedPosition() > nearPositions) {
                gathering = mayBegin.getAsBoolean() ? begin(demand) : null;
            }
            if (gathering == null) {
                return false;
            }
            gathering.stripe.noteWanted(demand.part());
            gathering.add(demand);
        }
        return true;
    }

    /** Gives the places that are free to those who have waited longest, and ends as many turns as there are others. */
    private void serveQueue() {
        List<Demand> queued = List.copyOf(queue);
        queue.clear();
        for (Demand demand : queued) {
            if (!place(demand, 0, queue::isEmpty)) {
                queue.add(demand);
            }
        }
        if (!queue.isEmpty()) {
            List<Gathering> all = gatherings();
            Stream<Gathering> narrowest = all.stream()
                    .filter(each -> !each.isLate())
                    .sorted(Comparator.comparingLong(each -> -each.stripe.filter.size()))
                    .skip(KEPT_FOR_TAIL);
            Stream.concat(all.stream().filter(Gathering::isLate), narrowest)
                    .filter(Gathering::hasHadTurn)
                    .sorted(Comparator.comparingLong(each -> each.beganBeat))
                    .limit(queue.size())
                    .forEach(Gathering::endTurn);
        }
        if (beats % Demand.MOST_BEATS == 0) {
            putOff.addAll(0, queue);
            queue.clear();
        }
    }

    private @Nullable Gathering nearest(Demand demand) {
        Gathering best = null;
        for (Stripe stripe : stripesFor(demand.part())) {
            Gathering each = stripe.gatheringFor(demand.from());
            if (each != null
                    && (!each.isStuck() || stripe.filter.equals(demand.part().filter))
                    && (best == null || each.fetchedPosition() > best.fetchedPosition())) {
                best = each;
            }
        }
        return best;
    }

    /** It ends where another stripe has the part. Null if there are too many, and none can be spared. */
    private @Nullable Gathering begin(Demand demand) {
        List<Gathering> all = gatherings();
        if (all.size() >= MAX_GATHERINGS) {
            Gathering spare = all.stream()
                    .min(Comparator.comparingLong(Gathering::spareRank))
                    .orElseThrow();
            if (spare.spareRank() == Long.MAX_VALUE) {
                return null;
            }
            putOff(spare.close());
        }
        long limit = stripesFor(demand.part()).stream()
                .mapToLong(stripe -> stripe.nextStart(demand.from()))
                .reduce(demand.to(), Math::min);
        return gather(stripeOf(demand.part().filter), demand.from(), limit);
    }

    /** The stripe must have no block at the position. One of its gatherings that would get there later is cut short. */
    private Gathering gather(Stripe stripe, long from, long limit) {
        Gathering before = stripe.gatheringFor(from);
        if (before != null && from <= before.fetchedPosition()) {
            return before;
        } else if (before != null) {
            before.endAt(from, null);
        }
        return new Gathering(this, sources, stripe, from, Math.min(limit, stripe.nextStart(from)));
    }

    private Stripe stripeOf(Filter filter) {
        Stripe stripe = stripes.get(filter);
        if (stripe == null) {
            if (stripes.size() >= MAX_STRIPES) {
                stripes.values().stream()
                        .filter(each -> each.gatherings.isEmpty())
                        .findFirst()
                        .ifPresent(oldest -> {
                            kept.dropAllOf(oldest);
                            stripes.remove(oldest.filter);
                        });
            }
            stripe = new Stripe(filter, beats);
            stripes.put(filter, stripe);
            stripesVersion++;
        }
        return stripe;
    }

    /** The narrowest comes first, since its blocks have least to leave out. */
    private List<Stripe> stripesFor(Part part) {
        if (part.stripesVersion != stripesVersion) {
            part.stripesVersion = stripesVersion;
            part.stripes = stripes.values().stream()
                    .filter(stripe -> stripe.filter.covers(part.filter))
                    .sorted(Comparator.comparingLong(stripe -> stripe.filter.size()))
                    .toList();
        }
        return part.stripes;
    }

    private List<Gathering> gatherings() {
        return stripes.values().stream()
                .flatMap(stripe -> stripe.gatherings.values().stream())
                .toList();
    }

    private int sealDue() {
        int woken = frames.getAndSet(0);
        List<Gathering> all = List.copyOf(due);
        due.clear();
        all.forEach(Gathering::seal);
        return woken;
    }

    private void keepBeating() {
        if (!beating) {
            beating = true;
            loop.schedule(FeedMessages.HEARTBEAT_NS, this::beat);
        }
    }

    private void beat() {
        beating = false;
        beats++;
        gatherings().forEach(Gathering::beat);
        List.copyOf(stripes.values()).forEach(this::narrow);
        joinNeighbours();
        serveQueue();
        putOff.forEach(demand -> demand.onBlocks().accept(List.of()));
        putOff.clear();
        evict();
        if (stripes.values().removeIf(Stripe::isEmpty)) {
            stripesVersion++;
        }
        if (!stripes.isEmpty()) {
            keepBeating();
        }
    }

    private void narrow(Stripe stripe) {
        if (beats - stripe.talliedBeat >= NARROWING_BEATS) {
            long wantedSize = stripe.wantedSize();
            Filter wanted = stripe.takeWanted(beats);
            List<Gathering> running = stripe.gatherings.values().stream()
                    .filter(Gathering::isRunning)
                    .toList();
            if (wanted.size() > wantedSize && gatherings().size() < FEW_GATHERINGS / 2) {
                // No one filter fits. Each part begins a stripe of its own, and those that fit are joined again.
                running.forEach(gathering -> gathering.endAt(gathering.fetchedPosition(), null));
            } else if (!wanted.slots().isEmpty() && !wanted.equals(stripe.filter)) {
                running.forEach(gathering -> goOn(gathering, stripeOf(wanted)));
            }
        }
    }

    /** The one ahead widens, and those behind end where it does so. Nobody waits, and nothing is fetched twice. */
    private void joinNeighbours() {
        List<Join> joins = new ArrayList<>();
        gatherings().stream()
                .filter(Gathering::isRunning)
                .sorted(Comparator.comparingLong(Gathering::fetchedPosition).reversed())
                .forEach(behind -> {
                    List<Join> near = joins.subList(Math.max(0, joins.size() - NEIGHBOURS), joins.size());
                    if (near.stream().noneMatch(join -> join.take(behind, joins.size() >= FEW_GATHERINGS))) {
                        joins.add(new Join(behind));
                    }
                });
        for (Join join : joins) {
            if (!join.behind.isEmpty()) {
                Stripe wider = stripeOf(join.filter);
                join.behind.forEach(each -> each.endAt(join.ahead.fetchedPosition(), wider));
                goOn(join.ahead, wider);
            }
        }
    }

    private void goOn(Gathering gathering, Stripe next) {
        long from = gathering.fetchedPosition();
        if (gathering.stripe != next) {
            gathering.endAt(from, next);
            if (next.blockAt(from) == null) {
                gather(next, from, Long.MAX_VALUE);
            }
        }
    }

    /** A gathering, and those behind it that it is to take over. */
    private static final class Join {
        final Gathering ahead;
        final List<Gathering> behind = new ArrayList<>();
        Filter filter;
        long wantedSize;

        Join(Gathering ahead) {
            this.ahead = ahead;
            this.filter = ahead.stripe.filter;
            this.wantedSize = filter.size();
        }

        boolean take(Gathering other, boolean mayWaste) {
            Filter its = other.stripe.filter;
            boolean fits = mayWaste
                    ? filter.widensWellTo(its, wantedSize)
                    : filter.or(its).size() <= wantedSize + its.size();
            if (!ahead.isWithinReach(other.fetchedPosition()) || !fits) {
                return false;
            }
            filter = filter.or(its);
            wantedSize += its.size();
            return behind.add(other);
        }
    }
}
