package io.weft.core.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.MirroredSegments;
import io.weft.core.catalog.MirroredSegments.Arrival;
import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Steps;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.repair.Thinner;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.core.segment.StoreMessages;
import io.weft.core.standby.PairCommands.ExpectSegments;
import io.weft.core.standby.PairCommands.SegmentsArrived;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Has a standby's brokers copy the segments of a cut. For each, one broker fetches the new bytes from the primary and the others fetch
 * from that one, so a byte crosses once. The newest go first, since the primary may trim the oldest meanwhile.
 */
final class SegmentCopier {
    private static final int MOST_IN_A_WAVE = 256;

    /** Batches go to so many of a broker's lanes, if it has them. */
    private static final int LANES = 4;

    /** Less is no load, so that a light log spreads over all brokers. */
    private static final int LEAST_LOAD_BYTES = 16 << 10;

    /** Of the steps that one wave has under way, for each broker. */
    private static final int STEPS_A_BROKER = 4;

    /** An order gets the time that its bytes take at this rate. A broker that has stopped is noticed sooner. */
    private static final long SLOWEST_BYTES_PER_S = 64 << 10;

    private static final Failure TOO_FEW =
            new Failure(Failure.Code.UNAVAILABLE, "too few of the standby's brokers are ready and have room");

    private final MirroredSegments segments;
    private final RootState root;
    private final Leadership leadership;
    private final Loop loop;
    private final Sessions stores;
    private final Map<Session, Member> asked = new LinkedHashMap<>();
    private final Set<Member> resting = new HashSet<>();
    private final LongSet rebuilt = new LongLinkedOpenHashSet();

    /** The replicas of the present cut's unclosed segments. */
    private final Map<Long, List<Member>> growing = new HashMap<>();

    /** Each broker's last order of this wave to make a copy again. They take turns, since it refuses one beside a large one. */
    private final Map<Member, CompletableFuture<Done>> rebuilds = new HashMap<>();

    /** The present cut's tallies. */
    private final Long2IntMap orderedBytes = new Long2IntOpenHashMap();

    private long bytesLeft;
    private boolean wasFull;

    SegmentCopier(Pair pair, Leadership leadership) {
        this.segments = pair.segments;
        this.root = pair.root;
        this.leadership = leadership;
        this.loop = leadership.loop();
        this.stores = new Sessions(loop, new Routes().onClose((session, cause) -> asked.remove(session)));
        leadership.onViewChange(this::leaveDeadBrokers);
        leadership.onEnd(stores::close);
    }

    long bytesLeft() {
        return bytesLeft;
    }

    /** The segments that a broker had to copy whole since the last call, while they are open. */
    long[] takeRebuilt() {
        long[] taken = rebuilt.toLongArray();
        rebuilt.clear();
        return taken;
    }

    /** It ends when f+1 brokers have synced all that the cut refers to. */
    CompletableFuture<Void> copy(Cut cut) {
        Source.Site site = cut.base() == 0 && !cut.isLast() ? Source.Site.PRIMARY_IN_BACKGROUND : Source.Site.PRIMARY;
        Function<Row, Source> sources = sourcesAt(site, cut.brokers());
        wasFull = false;
        orderedBytes.clear();
        cut.tallies().forEach(tally -> orderedBytes.put(tally.segment(), tally.bytes()));
        return copy(cut.rows(), sources).thenCompose(copied -> replaceLost(cut.rows(), sources));
    }

    /** Whether a broker has refused a copy of the last cut for lack of room. */
    boolean wasFull() {
        return wasFull;
    }

    /** Has one broker fetch each closed segment of which the standby has lost every copy. Its own repair then spreads that. */
    private CompletableFuture<Void> replaceLost(List<Row> rows, Function<Row, Source> sources) {
        Queue<Row> left = rows.stream()
                .filter(row -> segments.isLost(row.segment().id()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        bytesLeft = left.stream().mapToLong(this::missingBytes).sum();
        return Steps.repeat(loop, () -> {
            rebuilds.clear();
            return Steps.all(place(nextWave(left)).entrySet().stream()
                            .map(placed -> replace(placed.getKey(), placed.getValue(), sources))
                            .toList())
                    .thenApply(all -> !left.isEmpty());
        });
    }

    private CompletableFuture<Done> replace(Row row, List<Member> brokers, Function<Row, Source> sources) {
        return brokers.isEmpty() || !leadership.isActive()
                ? failedFuture(new Steps.Stopped(TOO_FEW))
                : rebuild(brokers.get(0), receive(brokers.get(0), row, sources.apply(row)), true);
    }

    /** Repairs unclosed segments from the standby's own copies, which a cut would do otherwise. */
    CompletableFuture<Void> repairUnclosed() {
        List<Row> rows = segments.unclosedRows()
                .filter(row -> !holders(row.segment().id()).isEmpty())
                .toList();
        return copy(rows, sourcesAt(Source.Site.OWN, Cut.Broker.allOf(rows, root.view())));
    }

    private CompletableFuture<Void> copy(List<Row> rows, Function<Row, Source> sources) {
        Queue<Row> left = rows.stream()
                .filter(this::isLacking)
                .sorted(Comparator.comparingLong(row -> -row.segment().id()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        growing.clear();
        bytesLeft = left.stream().mapToLong(this::missingBytes).sum();
        return Steps.repeat(loop, () -> left.isEmpty() ? completedFuture(false) : copyWave(nextWave(left), sources));
    }

    /** Has the replicas of growing segments fetch beyond the cut. Nothing waits for that, or counts on it. */
    void copyAhead(CutMessages.Growth growth) {
        Function<Row, Source> sources = sourcesAt(Source.Site.PRIMARY, growth.brokers());
        for (Row row : growth.rows()) {
            List<Member> replicas = growing.get(row.segment().id());
            if (replicas != null && row.segment().kind() == Kind.BATCHES) {
                copy(row, replicas, sources.apply(row), false);
            }
        }
    }

    private static Function<Row, Source> sourcesAt(Source.Site site, List<Cut.Broker> brokers) {
        Map<Integer, String> addresses =
                brokers.stream().collect(Collectors.toMap(Cut.Broker::node, Cut.Broker::address));
        return row -> new Source(
                site,
                Arrays.stream(row.nodes())
                        .mapToObj(addresses::get)
                        .filter(Objects::nonNull)
                        .toList());
    }

    private boolean isLacking(Row row) {
        long id = row.segment().id();
        return !segments.isClosed(id) && (missingBytes(row) > 0 || !segments.areEnough(segments.liveReplicas(id)));
    }

    private long missingBytes(Row row) {
        return row.segment().length() - segments.arrivedBytes(row.segment().id());
    }

    private List<Row> nextWave(Queue<Row> left) {
        long brokers = root.view().members().values().stream()
                .filter(member -> member.takes(NodeSettings.Role.BROKER))
                .count();
        List<Row> wave = new ArrayList<>();
        long room = Math.max(1, brokers) * STEPS_A_BROKER * SegmentReceiver.STEP_BYTES;
        while (room > 0 && wave.size() < MOST_IN_A_WAVE && !left.isEmpty()) {
            room -= Math.min(SegmentReceiver.STEP_BYTES, missingBytes(left.element()));
            wave.add(left.remove());
        }
        return wave;
    }

    /** What has arrived is noted even if the rest of the wave fails. */
    private CompletableFuture<Boolean> copyWave(List<Row> wave, Function<Row, Source> sources) {
        List<Closed> unknown = wave.stream()
                .map(Row::segment)
                .filter(segment -> !root.view().unclosedSegments().containsKey(segment.id()))
                .toList();
        List<Arrival> arrivals = new ArrayList<>();
        rebuilds.clear();
        long bytes = wave.stream().mapToLong(this::missingBytes).sum();
        CompletableFuture<?> copied = (unknown.isEmpty()
                        ? completedFuture(new Done())
                        : leadership.commit(new ExpectSegments(unknown)))
                .thenCompose(expected -> Steps.all(place(wave).entrySet().stream()
                        .map(placed -> copy(placed.getKey(), placed.getValue(), sources.apply(placed.getKey()), true)
                                .thenAccept(arrivals::add))
                        .toList()));
        return copied.handle((all, thrown) -> arrivals.isEmpty())
                .thenCompose(
                        none -> none ? completedFuture(new Done()) : leadership.commit(new SegmentsArrived(arrivals)))
                .thenCompose(noted -> copied)
                .thenApply(all -> {
                    bytesLeft -= bytes;
                    return true;
                });
    }

    /**
     * A wave takes as long as its busiest broker, so the largest of the new segments go to the least busy. One that will grow is placed by
     * the others that will. A segment for which too few brokers are left gets none.
     */
    private Map<Row, List<Member>> place(List<Row> wave) {
        Predicate<Member> usable = member -> !resting.contains(member);
        Map<Member, Long> allBytes = new HashMap<>();
        Map<Member, Long> growingBytes = new HashMap<>();
        Map<Row, List<Member>> placed = new LinkedHashMap<>();
        Comparator<Row> stickyFirst =
                Comparator.comparing(row -> holders(row.segment().id()).isEmpty());
        for (Row row : wave.stream()
                .sorted(stickyFirst.thenComparingLong(row -> -missingBytes(row)))
                .toList()) {
            long id = row.segment().id();
            Map<Member, Long> loads = row.isClosed() ? allBytes : growingBytes;
            List<Member> replicas = Objects.requireNonNullElse(
                    segments.place(
                            holders(id).stream().filter(usable).toList(),
                            usable,
                            Comparator.<Member>comparingLong(
                                            member -> loads.getOrDefault(member, 0L) / LEAST_LOAD_BYTES)
                                    .thenComparingLong(member -> HashCommon.mix(id + member.id()))),
                    List.of());
            placed.put(row, replicas);
            growing.compute(id, (same, before) -> row.isClosed() ? null : replicas);
            if (!replicas.isEmpty()) {
                allBytes.merge(replicas.get(0), missingBytes(row), Long::sum);
                growingBytes.merge(replicas.get(0), row.isClosed() ? 0 : missingBytes(row), Long::sum);
            }
        }
        return placed;
    }

    private List<Member> holders(long segment) {
        List<Member> live = segments.liveReplicas(segment);
        return live.isEmpty() ? segments.likelyHolders(segment) : live;
    }

    private CompletableFuture<Arrival> copy(Row row, List<Member> replicas, Source primary, boolean mayRebuild) {
        if (replicas.isEmpty() || !leadership.isActive()) {
            return failedFuture(new Steps.Stopped(TOO_FEW));
        }
        Source first = new Source(Source.Site.OWN, List.of(replicas.get(0).address()));
        return order(replicas.get(0), row, primary, mayRebuild)
                .thenCompose(fetched -> Steps.all(replicas.stream()
                        .skip(1)
                        .map(other -> order(other, row, first, mayRebuild))
                        .toList()))
                .thenApply(all -> new Arrival(
                        row.segment(),
                        row.isClosed(),
                        replicas.stream()
                                .map(member -> new Replica(member.id(), member.incarnation()))
                                .toList(),
                        row.closedAt()));
    }

    private CompletableFuture<Done> order(Member broker, Row row, Source source, boolean mayRebuild) {
        Closed segment = row.segment();
        int lane = segment.kind() == Kind.BATCHES
                ? Math.floorMod(segment.id() >> Records.LANE_BITS, LANES)
                : StoreMessages.SYSTEM_LANE;
        SegmentReceiver.Receive receive = receive(broker, row, source);
        if (mayRebuild && isNewAndWasteful(row)) {
            return rebuild(broker, receive, false);
        }
        return call(broker, lane, receive, segment).exceptionallyCompose(thrown -> {
            if (!mayRebuild || Steps.cause(thrown).code() != Failure.Code.NOT_FOUND) {
                return failedFuture(thrown);
            } else if (!row.isClosed()) {
                rebuilt.add(segment.id());
            }
            return rebuild(broker, receive, false);
        });
    }

    /** Appends would store its fillers at their full length, and nothing could thin them before the cut has loaded. */
    private boolean isNewAndWasteful(Row row) {
        Closed segment = row.segment();
        int ordered = orderedBytes.getOrDefault(segment.id(), segment.length());
        return row.isClosed()
                && segment.mark() != Closed.PINNED
                && segments.arrivedBytes(segment.id()) == 0
                && Thinner.isGainful(segment.length(), ordered);
    }

    private SegmentReceiver.Receive receive(Member broker, Row row, Source source) {
        return new SegmentReceiver.Receive(
                row.segment(), source, broker.incarnation(), root.view().version());
    }

    private CompletableFuture<Done> rebuild(Member broker, SegmentReceiver.Receive order, boolean isClosed) {
        CompletableFuture<Done> turn = rebuilds.getOrDefault(broker, completedFuture(new Done()));
        CompletableFuture<Done> made = turn.thenCompose(done ->
                call(broker, StoreMessages.SYSTEM_LANE, new SegmentReceiver.Rebuild(order, isClosed), order.segment()));
        rebuilds.put(broker, made);
        return made;
    }

    private CompletableFuture<Done> call(Member broker, int lane, Request<Done> order, Closed segment) {
        CompletableFuture<Done> done = new CompletableFuture<>();
        Session session = stores.to(new Endpoint(broker.address(), Service.STORE, lane));
        asked.put(session, broker);
        long timeoutNs = Times.RECOVERY_NS + TimeUnit.SECONDS.toNanos(segment.length() / SLOWEST_BYTES_PER_S);
        session.call(order, timeoutNs, done::complete, failure -> {
            wasFull |= failure.code() == Failure.Code.FULL;
            if (BrokerRoom.isFullOrFailed(failure) && resting.add(broker)) {
                loop.schedule(Times.IDLE_NS, () -> resting.remove(broker));
            } else if (failure.code() == Failure.Code.UNREACHABLE) {
                session.close();
            }
            Steps.failing(done).accept(new Failure(failure.code(), "node " + broker.id() + ": " + failure.message()));
        });
        return done;
    }

    private void leaveDeadBrokers() {
        asked.entrySet().stream()
                .filter(entry -> !root.view()
                        .isUp(entry.getValue().id(), entry.getValue().incarnation()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(Session::close);
    }
}
