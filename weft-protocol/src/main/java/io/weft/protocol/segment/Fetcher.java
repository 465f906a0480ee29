package io.weft.protocol.segment;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.DelayEstimator;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.HedgeBudget;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.PeerGroup;
import io.weft.protocol.net.PeerHealth;
import io.weft.protocol.net.Service;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches runs of records from whichever replica has them, on one loop, and checks every record before it is handed on.
 *
 * <p>A fetch goes to a favoured replica, for readers the first, unless that is far slower or busier than
 * another. If the chosen one is silent the next is asked as well, and
 * the first good answer wins. One whose bytes flow, or that has said to wait, is not silent. The next is then asked only within a
 * {@link HedgeBudget}, since it may be the reader's own link that is full. When every replica has been tried, the segment is
 * located afresh. A fetch ends only with its bytes, a lasting failure or a cancel. The caller bounds how many are open.
 */
public final class Fetcher {
    private static final long TICK_NS = PeerHealth.TOLERANCE_NS / 4;

    /** How much slower the favoured replica may be. Keeping to one saves connections and packets. */
    private static final long LOYALTY_NS = 6 * DelayEstimator.MARGIN_NS;

    static final int UNCHECKED = -1;

    final Loop loop;
    private final int lane;
    private final Locations locations;
    final Records records = new Records();
    final Selections selections = new Selections();
    private final Map<Endpoint, Source> sources = new LinkedHashMap<>();
    final PeerGroup replicas = new PeerGroup(30 * Patience.LEAST_NS, Patience.LAST_NS);
    final Patience patience = new Patience();
    final HedgeBudget hedges;
    ToIntFunction<String> remoteness = address -> 0;
    int nextId;
    long allOutstandingBytes;
    private long nextSweepNs;
    private Loop.@Nullable Timer ticker;
    private boolean dozes;
    /** The bits of an id that say how replicas are to pace it. */
    int pacing;

    private int favoured;
    private boolean closed;

    /** Answers {@link Locate}, through an index server or the root. Exactly one of the callbacks must follow, later. */
    public interface Locator {
        void locate(Locate request, Consumer<Locate.Replicas> onReply, Consumer<Failure> onFailure);
    }

    public Fetcher(Loop loop, Locator locator) {
        this(loop, loop.random().nextInt(1 << 20), locator);
    }

    /** Fetchers with consecutive lanes are served by different loops of a replica. */
    public Fetcher(Loop loop, int lane, Locator locator) {
        this.loop = loop;
        this.lane = lane;
        this.hedges = new HedgeBudget(loop.nowNs());
        this.locations = new Locations(loop, locator);
    }

    /** Fetches a run of whole records. {@code onBytes} borrows them, headers included: retain the buffer to keep it. */
    public Fetch fetch(long segment, int offset, int length, Consumer<ByteBuf> onBytes, Consumer<Failure> onFailure) {
        return gather(segment, new int[] {offset, length}, onBytes, onFailure);
    }

    /**
     * Fetches the {@link Selections} for one or more records of some runs, from the first. With no filter it is {@link #gather}.
     *
     * @param ranges pairs of an offset and a length, by rising offset
     * @param atTail whether the reader keeps up with the log, so that replicas must not pace it
     */
    public Fetch select(
            long segment,
            int[] ranges,
            @Nullable Filter filter,
            boolean atTail,
            Consumer<ByteBuf> onBytes,
            Consumer<Failure> onFailure) {
        return start(new Fetch(segment, ranges, 0, filter, atTail, onBytes, onFailure));
    }

    /** Fetches several runs of whole records, given as for {@link #select}, in one buffer. */
    public Fetch gather(long segment, int[] ranges, Consumer<ByteBuf> onBytes, Consumer<Failure> onFailure) {
        return select(segment, ranges, null, false, onBytes, onFailure);
    }

    public Fetch fetch(RecordRef ref, Consumer<ByteBuf> onBytes, Consumer<Failure> onFailure) {
        return fetch(ref.segment(), ref.offset(), ref.length(), onBytes, onFailure);
    }

    /** Fetches one record or more from a record's offset: about {@code length} bytes, and none beyond {@code end}. */
    public Fetch fetchSome(
            long segment, int offset, int length, int end, Consumer<ByteBuf> onBytes, Consumer<Failure> onFailure) {
        int[] range = {offset, Math.min(length, end - offset)};
        return start(new Fetch(segment, range, end, null, false, onBytes, onFailure));
    }

    /** Fetches bytes that are cut anywhere, so the caller must check them. It fails once every replica has been asked in vain. */
    Fetch fetchUnchecked(long segment, int offset, int length, Consumer<ByteBuf> onBytes, Consumer<Failure> onFailure) {
        return start(new Fetch(segment, new int[] {offset, length}, UNCHECKED, null, false, onBytes, onFailure));
    }

    /** What such a fetch would wait behind, in bytes. It is -1 until the segment has been located. */
    long queueFor(long segment) {
        return locations.remembered(segment).stream()
                .mapToLong(address -> source(address).bulkCost(loop.nowNs()))
                .min()
                .orElse(-1);
    }

    /** Has replicas serve its fetches outside their background budget: for work that is paced elsewhere, or cannot wait. */
    public Fetcher unpaced() {
        pacing = FetchMessages.UNPACED;
        return this;
    }

    /**
     * For a standby's fetches from its primary, which that paces apart from its readers'. In another region a connection or one lost packet
     * takes longer than a near replica may be silent.
     */
    public Fetcher ofStandby() {
        pacing = FetchMessages.OF_STANDBY;
        patience.expectDistance();
        return this;
    }

    /** For new copies. Replicas pace those apart from their readers, since only they know when their own links are full. */
    public Fetcher ofRepair() {
        pacing = FetchMessages.OF_REPAIR;
        return this;
    }

    /** For what every node may want at once, such as a slice: it favours a replica by its lane. */
    public Fetcher spread() {
        favoured = lane;
        return this;
    }

    /** Whether answers have lately taken as long as they do when replicas pace a reader. */
    public boolean waitsLong() {
        return patience.waitsLong();
    }

    /** Takes a replica of a higher rank only while those of lower ones are far slower. */
    public void prefer(ToIntFunction<String> rank) {
        remoteness = rank;
    }

    /** Passes over a node for a while, where there is a choice, because the caller has found it silent. */
    public void shun(String address) {
        source(address).health.shun(loop.nowNs());
    }

    /** The same, but only until it shows that it is idle and not frozen. */
    public void probe(String address) {
        source(address).probe();
    }

    /** Ends every fetch without a callback, and closes the connections. */
    public void close() {
        closed = true;
        sources.values().forEach(Source::disconnect);
    }

    private Fetch start(Fetch fetch) {
        if (fetch.length < Records.HEADER_BYTES || fetch.length > Records.MAX_BYTES || fetch.offset < 0) {
            throw new IllegalArgumentException("cannot fetch " + fetch.length + " bytes at " + fetch.offset);
        }
        hedges.onFirstSend(fetch.length, loop.nowNs());
        fetch.locate(false);
        return fetch;
    }

    private Source source(String address) {
        return sources.computeIfAbsent(
                new Endpoint(address, Service.FETCH, lane), endpoint -> new Source(this, endpoint));
    }

    void keepTicking() {
        if ((ticker == null || dozes) && allOutstandingBytes > 0 && !closed) {
            // A crowd that only waits for its turns would take the cores with ticks.
            boolean isQueued = sources.values().stream().allMatch(Source::isIdleOrQueued);
            if (ticker != null && !isQueued) {
                ticker.cancel();
                ticker = null;
            }
            if (ticker == null) {
                dozes = isQueued;
                ticker = loop.schedule(dozes ? Times.TICK_NS : TICK_NS, this::tick);
            }
        }
    }

    private void tick() {
        ticker = null;
        long nowNs = loop.nowNs();
        long patienceNs = patience.ns();
        for (Source source : List.copyOf(sources.values())) {
            source.watch(nowNs, patienceNs);
        }
        if (nowNs - nextSweepNs >= 0) {
            nextSweepNs = nowNs + Times.FORGET_NS;
            sources.values().removeIf(source -> source.closeIfIdle(nowNs));
        }
        keepTicking();
    }

    /** One range on its way. */
    public final class Fetch {
        final long segment;
        final int offset;
        private final int length;
        /** For a fetch that may end at any record, the offset that it must not pass. Otherwise 0 or {@link #UNCHECKED}. */
        final int end;

        final @Nullable Filter filter;
        final boolean atTail;
        final int[] further;
        private final Consumer<ByteBuf> onBytes;
        private final Consumer<Failure> onFailure;
        private final List<String> untried = new ArrayList<>(3);
        private int rounds;
        private boolean done;

        private Fetch(
                long segment,
                int[] ranges,
                int end,
                @Nullable Filter filter,
                boolean atTail,
                Consumer<ByteBuf> onBytes,
                Consumer<Failure> onFailure) {
            this.filter = filter;
            this.atTail = atTail;
            this.segment = segment;
            this.offset = ranges[0];
            this.length = ranges[1];
            this.further = Arrays.copyOfRange(ranges, 2, ranges.length);
            this.end = end;
            this.onBytes = onBytes;
            this.onFailure = onFailure;
        }

        /** No callback follows. */
        public void cancel() {
            done = true;
        }

        /** Whether a replica that it has asked is sending an answer just now, or has said to wait. */
        public boolean isProgressing() {
            return !done
                    && sources.values().stream()
                            .anyMatch(from -> from.health.isBusy(loop.nowNs()) && from.isAsked(this));
        }

        /** The most bytes that it has asked a replica for and has no answer to. A large record makes that more than its length. */
        public int awaitedBytes() {
            return sources.values().stream()
                    .flatMap(source -> source.attempts.values().stream())
                    .filter(attempt -> attempt.fetch == this)
                    .mapToInt(attempt -> attempt.length)
                    .max()
                    .orElse(0);
        }

        boolean isOver() {
            return done || closed;
        }

        void finish(ByteBuf bytes) {
            done = true;
            onBytes.accept(bytes);
        }

        private void locate(boolean fresh) {
            if (!isOver()) {
                locations.find(segment, fresh, this::onLocated, this::onNotLocated);
            }
        }

        private void onLocated(List<String> addresses) {
            untried.addAll(addresses);
            tryNext();
        }

        private void onNotLocated(Failure failure) {
            if (failure.isPassing()) {
                tryNext();
            } else {
                fail(failure);
            }
        }

        void fail(Failure failure) {
            if (!isOver()) {
                done = true;
                onFailure.accept(failure);
            }
        }

        void tryNext() {
            if (isOver()) {
                return;
            }
            if (untried.isEmpty() && end == UNCHECKED && rounds > 0 && awaitedBytes() == 0) {
                fail(new Failure(Failure.Code.UNAVAILABLE, "no replica has sent that range"));
                return;
            }
            if (untried.isEmpty()) {
                loop.schedule(rounds == 0 ? 0 : 10_000_000L << Math.min(rounds, 6), () -> locate(true));
                rounds++;
                return;
            }
            long nowNs = loop.nowNs();
            Source first = source(untried.get(favoured % untried.size()));
            Source best = Collections.min(
                    untried.stream().map(Fetcher.this::source).toList(),
                    Comparator.comparingLong(each -> end == UNCHECKED
                            ? each.bulkCost(nowNs) - (each == first ? 1 : 0)
                            : each.cost(nowNs) - (each == first ? LOYALTY_NS : 0)));
            untried.remove(best.endpoint.address());
            if (rounds > 0 && best.isAsked(this)) {
                tryNext();
            } else {
                best.ask(this, lengthToAsk());
            }
        }

        /** A replica sends nothing of a range that it lacks a part of. So a fetch that may end at any record asks for less and less. */
        private int lengthToAsk() {
            return end <= 0 ? length : Math.max(Records.HEADER_BYTES, length >> (3 * Math.min(rounds, 10)));
        }
    }
}
