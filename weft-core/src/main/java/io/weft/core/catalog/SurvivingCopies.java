package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.context.Cluster;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Steps;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreMessages.AskIntact;
import io.weft.core.segment.StoreMessages.ReadOldCheckpoints;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What can still be read after a loss: the segments that have a holder, and of each other one the records from its start
 * that some broker has undamaged. It changes nothing, and is used on one loop.
 */
public final class SurvivingCopies {
    private static final int STEP_BYTES = 1 << 20;

    private final Cluster cluster;
    private final List<Losses.Listed> segments;
    private final Sessions brokers;
    private final Fetcher fetcher;
    private final List<GivenUp.Cut> cuts = new ArrayList<>();
    private final Map<Long, List<String>> partHolders = new HashMap<>();
    private final Long2IntMap lengths = new Long2IntOpenHashMap();
    private GivenUp lacking;
    private boolean closed;

    /** Hears of a record. The payload is borrowed. */
    public interface Visitor {
        void onRecord(RecordRef ref, ByteBuf payload);
    }

    /** {@code earlier} is what earlier recoveries gave up. */
    public SurvivingCopies(Cluster cluster, List<Losses.Listed> segments, GivenUp earlier) {
        this.cluster = cluster;
        this.segments = segments;
        this.lacking = earlier;
        segments.forEach(
                listed -> lengths.put(listed.segment().id(), listed.segment().length()));
        this.brokers = new Sessions(cluster.loop(), new Routes());
        this.fetcher = new Fetcher(cluster.loop(), (locate, onReply, onFailure) -> {
            List<String> holders = partHolders.get(locate.segment());
            Consumer<Locate.Replicas> found =
                    listed -> onReply.accept(holders == null ? listed : new Locate.Replicas(holders));
            // Only the root knows whether a lost segment has been let go since, with what was left of it.
            cluster.askRoot(new Locate(locate.segment(), false), found, failure -> {
                if (holders == null
                        || (failure.code() == Failure.Code.TRIMMED && lengths.containsKey(locate.segment()))) {
                    onFailure.accept(failure);
                } else {
                    onReply.accept(new Locate.Replicas(holders));
                }
            });
        });
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Asks every broker about every lost segment. All else is for afterwards. */
    public CompletableFuture<Void> measure() {
        return Steps.forEach(cluster.loop(), lost().toList(), this::measure)
                .thenRun(() -> lacking = lacking.plus(cuts, 0, 0));
    }

    public List<GivenUp.Cut> cuts() {
        return cuts;
    }

    /** All that is missing, whether earlier recoveries gave it up or not. */
    public GivenUp lacking() {
        return lacking;
    }

    /** Whether the catalog has a record, and it is not lacking. */
    public boolean has(RecordRef record) {
        return record.end() <= lengths.get(record.segment()) && !lacking.lacks(record);
    }

    /** The brokers that have a segment up to a record's end, unless the catalog has it. It can then be fetched. */
    public CompletableFuture<GivenUp.Cut> findForgotten(RecordRef last) {
        List<Member> asked = lengths.containsKey(last.segment()) ? List.of() : runningBrokers();
        return Steps.all(asked.stream()
                        .map(broker -> ask(broker, new AskIntact(last.segment(), 0, last.end())))
                        .toList())
                .thenApply(intact -> {
                    List<Member> holders = IntStream.range(0, asked.size())
                            .filter(i -> intact.get(i).end() == last.end())
                            .mapToObj(asked::get)
                            .toList();
                    if (!holders.isEmpty()) {
                        partHolders.put(
                                last.segment(),
                                holders.stream().map(Member::address).toList());
                    }
                    return new GivenUp.Cut(
                            last.segment(),
                            last.end(),
                            holders.stream().mapToInt(Member::id).toArray());
                });
    }

    /** It also finds what is left of lost segments. */
    public Fetcher fetcher() {
        return fetcher;
    }

    /** The highest mark of a lost segment of a kind, or -1. */
    public long lastLostMark(Kind kind) {
        return lost().filter(segment -> segment.kind() == kind)
                .mapToLong(Closed::mark)
                .max()
                .orElse(-1);
    }

    /** The payload of a record that is not lacking, on the heap. */
    public CompletableFuture<ByteBuf> read(RecordRef ref) {
        return fetch(ref.segment(), ref.offset(), ref.length(), ref.end())
                .thenApply(record -> record.skipBytes(Records.HEADER_BYTES).slice());
    }

    /** Goes through every record that is left in the segments of a kind. */
    public CompletableFuture<Void> scan(Kind kind, Visitor visitor) {
        List<Closed> all = segments.stream()
                .map(Losses.Listed::segment)
                .filter(segment -> segment.kind() == kind)
                .toList();
        return Steps.forEach(cluster.loop(), all, segment -> scan(segment, visitor));
    }

    /** Goes through the checkpoints of earlier histories that brokers have from a segment on, whether the catalog lists them or not. */
    public CompletableFuture<Void> scanOldCheckpoints(long fromSegment, Visitor visitor) {
        return Steps.forEach(cluster.loop(), runningBrokers(), broker -> {
            ReadOldCheckpoints[] next = {new ReadOldCheckpoints(fromSegment, 0)};
            return Steps.repeat(
                    cluster.loop(),
                    () -> ask(broker, next[0]).thenApply(run -> {
                        int end = visit(run.segment(), run.offset(), Unpooled.wrappedBuffer(run.records()), visitor);
                        next[0] = new ReadOldCheckpoints(run.segment(), end);
                        return run.records().length > 0;
                    }));
        });
    }

    /** Fails whatever reads next. */
    public void close() {
        closed = true;
        brokers.close();
        fetcher.close();
    }

    private Stream<Closed> lost() {
        return segments.stream().filter(Losses.Listed::lost).map(Losses.Listed::segment);
    }

    /** Copies may be damaged in different places, so all are asked again from where the best one ended. */
    private CompletableFuture<Void> measure(Closed segment) {
        List<Member> asked = runningBrokers();
        int[] fromStart = new int[asked.size()];
        Set<String> holders = new TreeSet<>();
        int[] kept = {0};
        return Steps.repeat(cluster.loop(), () -> {
                    int from = kept[0];
                    return CompletableFuture.allOf(IntStream.range(0, asked.size())
                                    .mapToObj(i -> askIntact(asked.get(i), segment, from)
                                            .thenAccept(end -> {
                                                fromStart[i] = from == 0 ? end : fromStart[i];
                                                kept[0] = Math.max(kept[0], end);
                                                if (end > from) {
                                                    holders.add(asked.get(i).address());
                                                }
                                            }))
                                    .toArray(CompletableFuture<?>[]::new))
                            .thenApply(all -> kept[0] > from && kept[0] < segment.length());
                })
                .thenRun(() -> {
                    partHolders.put(segment.id(), List.copyOf(holders));
                    cuts.add(new GivenUp.Cut(
                            segment.id(),
                            kept[0],
                            IntStream.range(0, asked.size())
                                    .filter(i -> kept[0] > 0 && fromStart[i] == kept[0])
                                    .map(i -> asked.get(i).id())
                                    .toArray()));
                });
    }

    public List<Member> runningBrokers() {
        return cluster.view().members().values().stream()
                .filter(member -> member.up() && member.has(Role.BROKER))
                .toList();
    }

    private CompletableFuture<Integer> askIntact(Member broker, Closed segment, int from) {
        return ask(broker, new AskIntact(segment.id(), from, segment.length())).thenApply(StoreMessages.Intact::end);
    }

    public <R> CompletableFuture<R> ask(Member broker, Request<R> request) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        requireOpen();
        brokers.to(new Endpoint(broker.address(), Service.STORE, StoreMessages.SYSTEM_LANE))
                .call(request, Times.RECOVERY_NS, reply::complete, Steps.failing(reply));
        return reply;
    }

    private CompletableFuture<Void> scan(Closed segment, Visitor visitor) {
        int index = Arrays.binarySearch(lacking.segments(), segment.id());
        int length = index < 0 ? segment.length() : lacking.keptBytes()[index];
        int[] offset = {0};
        return Steps.repeat(
                cluster.loop(),
                () -> offset[0] == length
                        ? CompletableFuture.completedFuture(false)
                        : fetch(segment.id(), offset[0], STEP_BYTES, length).thenApply(records -> {
                            offset[0] = visit(segment.id(), offset[0], records, visitor);
                            return true;
                        }));
    }

    /** Returns the offset after the records. */
    private static int visit(long segment, int offset, ByteBuf records, Visitor visitor) {
        int end = offset;
        while (records.isReadable()) {
            ByteBuf record = records.readSlice(Records.claimedLength(records, records.readerIndex()));
            RecordRef ref = new RecordRef(segment, end, record.readableBytes());
            end = ref.end();
            visitor.onRecord(ref, record.skipBytes(Records.HEADER_BYTES).slice());
        }
        return end;
    }

    private CompletableFuture<ByteBuf> fetch(long segment, int offset, int length, int end) {
        requireOpen();
        return Steps.fetch(
                cluster.loop(), fetcher, new RecordRef(segment, offset, end - offset), length, Times.RECOVERY_NS);
    }

    public void requireOpen() {
        if (closed) {
            throw new Steps.Stopped(new Failure(Failure.Code.UNAVAILABLE, "the inquiry has ended"));
        }
    }
}
