package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.MirroredSegments;
import io.weft.core.catalog.MirroredSegments.Arrival;
import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.catalog.Tally;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Steps;
import io.weft.core.repair.Thinner;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.standby.CopyOrders.Way;
import io.weft.core.standby.PairCommands.ExpectSegments;
import io.weft.core.standby.PairCommands.SegmentsArrived;
import io.weft.core.view.Member;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a standby's brokers copy which segments, and when. Whenever one copy ends the next begins, on the broker that has
 * least to do. The next cut to load comes first, with its newest segments, since the primary may trim the oldest meanwhile.
 *
 * <p>What room is left goes to later cuts. Those bytes are only fetched: the root hears of them when their cut is the next, and the brokers
 * confirm them. So the catalog is never further on than one cut.
 */
final class SegmentCopier {
    /** Of the segments that are being copied, and of those that have been fetched ahead. Each is in every node's view meanwhile. */
    private static final int MOST_SEGMENTS = 256;

    /** A broker is given so many segments at a time, or as many bytes in smaller ones. */
    private static final int LARGE_A_BROKER = 4;

    private static final int LARGE_BYTES = 16 << 20;

    /** So many later cuts keep the link busy. Brokers that ran further ahead would take it from one that the next cut waits for. */
    private static final int CUTS_AHEAD = 4;

    /** Less is no load, so that a light log spreads over all brokers. */
    private static final int LEAST_LOAD_BYTES = 16 << 10;

    final CopyOrders orders;
    private final MirroredSegments segments;
    private final RootState root;
    private final Leadership leadership;
    private final Loop loop;
    private final OncePerTurn beginning;

    /** The later cuts, by ticket. */
    private final Map<Long, Wanted> ahead = new LinkedHashMap<>();

    /** The last orders for the segments of which the root has yet to hear how far they were ordered. */
    private final Map<Long, Ordered> ordered = new HashMap<>();

    /** What each broker is fetching from the primary, until the others have it too. */
    private final Int2LongOpenHashMap busyBytes = new Int2LongOpenHashMap();

    private final List<Arrival> unnoted = new ArrayList<>();
    private @Nullable Wanted next;
    private long takenRoom;
    private boolean isNoting;

    private record Ordered(List<Member> replicas, int length) {}

    /** One row on its way. Of its bytes, these are in no earlier order. */
    private record Job(Wanted wanted, Row row, List<Member> replicas, Way way, long bytes) {
        long room() {
            return Math.min(bytes, LARGE_BYTES);
        }
    }

    /** What one cut lacks. */
    private final class Wanted {
        final Source.Site site;
        final Map<Integer, String> addresses;
        final Long2IntMap tallies = new Long2IntOpenHashMap();
        final Int2LongOpenHashMap growingBytes = new Int2LongOpenHashMap();
        final CompletableFuture<Done> copied = new CompletableFuture<>();
        final Queue<Row> left = new ArrayDeque<>();
        long bytesLeft;
        int open;

        @Nullable
        Failure failure;

        Wanted(Stream<Row> rows, Source.Site site, List<Cut.Broker> brokers, List<Tally> given) {
            this.site = site;
            this.addresses = brokers.stream().collect(Collectors.toMap(Cut.Broker::node, Cut.Broker::address));
            given.forEach(tally -> tallies.put(tally.segment(), tally.bytes()));
            Map<Boolean, List<Row>> byPlaced = rows.filter(SegmentCopier.this::isLacking)
                    .sorted(Comparator.comparing(Row::isClosed)
                            .thenComparingLong(
                                    row -> row.isClosed() ? -row.segment().id() : -missingBytes(row)))
                    .collect(Collectors.partitioningBy(SegmentCopier.this::isPlaced));
            left.addAll(byPlaced.get(true));
            left.addAll(byPlaced.get(false));
            this.bytesLeft =
                    left.stream().mapToLong(SegmentCopier.this::missingBytes).sum();
        }

        Source sourceOf(Row row) {
            return new Source(
                    site,
                    Arrays.stream(row.nodes())
                            .mapToObj(addresses::get)
                            .filter(Objects::nonNull)
                            .toList());
        }

        /** Appends would store its fillers at their full length, and nothing could thin them before the cut has loaded. */
        boolean isNewAndWasteful(Row row) {
            Closed segment = row.segment();
            return row.isClosed()
                    && segment.mark() != Closed.PINNED
                    && segments.arrivedBytes(segment.id()) == 0
                    && !ordered.containsKey(segment.id())
                    && Thinner.isGainful(segment.length(), tallies.getOrDefault(segment.id(), segment.length()));
        }

        void fail(Failure cause) {
            failure = failure == null ? cause : failure;
            left.clear();
        }
    }

    SegmentCopier(Pair pair, Leadership leadership) {
        this.segments = pair.segments;
        this.root = pair.root;
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.orders = new CopyOrders(root, leadership);
        this.beginning = new OncePerTurn(loop, this::begin);
    }

    /** Of the last cut that was the next. */
    long bytesLeft() {
        return next == null ? 0 : next.bytesLeft;
    }

    /**
     * For the cut that is to load next, one call at a time. It ends when f+1 brokers have synced all that the cut refers to. What has
     * arrived is noted even if it fails.
     */
    CompletableFuture<Done> copy(Cut cut) {
        ahead.remove(cut.mark().ticket());
        return copy(wantedFor(cut, cut.rows().stream()));
    }

    /** Instead of that: repairs unclosed segments from the standby's own copies, which a cut would do otherwise. */
    CompletableFuture<Done> repairUnclosed() {
        List<Row> rows = segments.unclosedRows()
                .filter(row -> !holders(row.segment().id()).isEmpty())
                .toList();
        ordered.clear();
        return copy(new Wanted(rows.stream(), Source.Site.OWN, Cut.Broker.allOf(rows, root.view()), List.of()));
    }

    /** For a later cut. It leaves out the archive's segments, since a promotion finds only those of the next cut. */
    void fetchAhead(Cut cut) {
        ahead.put(
                cut.mark().ticket(),
                wantedFor(cut, cut.rows().stream().filter(row -> row.segment().kind() != Kind.ARCHIVE)));
        beginning.request();
    }

    /** Begins no more for the later cuts. */
    void forgetAhead() {
        ahead.clear();
    }

    private Wanted wantedFor(Cut cut, Stream<Row> rows) {
        Source.Site site = cut.base() == 0 && !cut.isLast() ? Source.Site.PRIMARY_IN_BACKGROUND : Source.Site.PRIMARY;
        return new Wanted(rows, site, cut.brokers(), cut.tallies());
    }

    private CompletableFuture<Done> copy(Wanted wanted) {
        ordered.entrySet()
                .removeIf(entry -> !root.view().unclosedSegments().containsKey(entry.getKey())
                        || segments.arrivedBytes(entry.getKey()) >= entry.getValue().length);
        orders.takeFull();
        next = wanted;
        beginning.request();
        return wanted.copied;
    }

    private boolean isLacking(Row row) {
        long id = row.segment().id();
        return segments.isClosed(id)
                ? segments.isLost(id)
                : missingBytes(row) > 0 || !segments.areEnough(segments.liveReplicas(id));
    }

    private long missingBytes(Row row) {
        return Math.max(
                0, row.segment().length() - segments.arrivedBytes(row.segment().id()));
    }

    private boolean isPlaced(Row row) {
        return !holders(row.segment().id()).isEmpty();
    }

    /** The brokers that have some of a segment that is not closed here, or are about to. */
    private List<Member> holders(long segment) {
        List<Member> live = segments.liveReplicas(segment);
        Ordered last = ordered.get(segment);
        return Stream.concat(
                        (live.isEmpty() ? segments.likelyHolders(segment) : live).stream(),
                        Stream.ofNullable(last)
                                .flatMap(order -> order.replicas.stream())
                                .filter(member -> root.view().isUp(member.id(), member.incarnation()))
                                .map(member -> root.view().members().get(member.id()))
                                .filter(member -> !member.draining()))
                .distinct()
                .limit(root.faults() + 1L)
                .toList();
    }

    private void begin() {
        Wanted first = next;
        if (first == null) {
            return;
        }
        List<Job> jobs = new ArrayList<>();
        boolean hasRoom = take(first, jobs);
        for (Wanted later : ahead.values().stream().limit(CUTS_AHEAD).toList()) {
            hasRoom = hasRoom && take(later, jobs);
        }
        List<Closed> unknown = jobs.stream()
                .map(job -> job.row.segment())
                .filter(segment -> segments.find(segment.id()) == null)
                .toList();
        CompletableFuture<Done> expected =
                unknown.isEmpty() ? completedFuture(new Done()) : leadership.commit(new ExpectSegments(unknown));
        for (Job job : jobs) {
            Steps.await(
                    loop,
                    expected.thenCompose(
                            done -> orders.copy(job.row, job.replicas, job.wanted.sourceOf(job.row), job.way)),
                    done -> onEnded(job, null),
                    failure -> onEnded(job, failure));
        }
        note(first);
    }

    /** Returns whether there was room for all of its rows. */
    private boolean take(Wanted wanted, List<Job> jobs) {
        long room = (long) LARGE_A_BROKER
                * LARGE_BYTES
                * root.view().members().values().stream()
                        .filter(member -> member.takes(NodeSettings.Role.BROKER))
                        .count();
        for (Row row = wanted.left.peek(); row != null; wanted.left.remove(), row = wanted.left.peek()) {
            boolean isAhead = wanted != next;
            boolean hasRoom = isAhead
                    ? takenRoom < room && ordered.size() < MOST_SEGMENTS
                    : wanted.open == 0 || (takenRoom < room && wanted.open < MOST_SEGMENTS);
            if (!hasRoom && !isPlaced(row)) {
                return false;
            }
            Way way = segments.isClosed(row.segment().id())
                    ? Way.REPLACE
                    : wanted.isNewAndWasteful(row) ? Way.REBUILD : isAhead ? Way.GROW : Way.GROW_OR_REBUILD;
            if (!isAhead || (way == Way.GROW && newBytes(row) > 0)) {
                jobs.add(open(wanted, row, way));
            }
        }
        return true;
    }

    private long newBytes(Row row) {
        Ordered last = ordered.get(row.segment().id());
        return Math.max(0, Math.min(missingBytes(row), row.segment().length() - (last == null ? 0 : last.length)));
    }

    /** A segment that will grow is placed by the others that will. One for which too few brokers are left gets none. */
    private Job open(Wanted wanted, Row row, Way way) {
        long id = row.segment().id();
        Int2LongOpenHashMap loads = row.isClosed() ? busyBytes : wanted.growingBytes;
        List<Member> replicas = Objects.requireNonNullElse(
                segments.place(
                        holders(id).stream().filter(orders::isUsable).toList(),
                        orders::isUsable,
                        Comparator.<Member>comparingLong(member -> loads.get(member.id()) / LEAST_LOAD_BYTES)
                                .thenComparingLong(member -> HashCommon.mix(id + member.id()))),
                List.of());
        Job job = new Job(wanted, row, replicas, way, newBytes(row));
        if (way == Way.GROW || way == Way.GROW_OR_REBUILD) {
            ordered.merge(
                    id,
                    new Ordered(replicas, row.segment().length()),
                    (last, now) -> new Ordered(replicas, Math.max(last.length, now.length)));
        }
        if (!replicas.isEmpty() && !row.isClosed()) {
            wanted.growingBytes.addTo(replicas.get(0).id(), missingBytes(row));
        }
        count(job, 1);
        return job;
    }

    private void count(Job job, int sign) {
        job.wanted.open += sign;
        takenRoom += sign * job.room();
        job.replicas.stream().limit(1).forEach(first -> busyBytes.addTo(first.id(), sign * job.bytes));
    }

    private void onEnded(Job job, @Nullable Failure failure) {
        count(job, -1);
        beginning.request();
        if (job.way == Way.GROW) {
            return;
        } else if (failure != null) {
            job.wanted.fail(failure);
            return;
        }
        job.wanted.bytesLeft -= missingBytes(job.row);
        if (job.row.isClosed()) {
            ordered.remove(job.row.segment().id());
        }
        if (job.way != Way.REPLACE) {
            List<Replica> replicas = job.replicas.stream()
                    .map(member -> new Replica(member.id(), member.incarnation()))
                    .toList();
            unnoted.add(new Arrival(job.row.segment(), job.row.isClosed(), replicas, job.row.closedAt()));
        }
    }

    /** Tells the root what has arrived, in one command at a time, and ends the copy after the last. */
    private void note(Wanted wanted) {
        if (isNoting) {
            return;
        } else if (!unnoted.isEmpty()) {
            isNoting = true;
            Runnable onEnded = () -> {
                isNoting = false;
                beginning.request();
            };
            Steps.await(
                    loop,
                    leadership.commit(new SegmentsArrived(List.copyOf(unnoted))),
                    done -> onEnded.run(),
                    failure -> {
                        wanted.fail(failure);
                        onEnded.run();
                    });
            unnoted.clear();
        } else if (wanted.open == 0 && wanted.failure != null) {
            Steps.failing(wanted.copied).accept(wanted.failure);
        } else if (wanted.open == 0 && wanted.left.isEmpty()) {
            wanted.copied.complete(new Done());
        }
    }
}
