package io.weft.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.WeftException;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.fetch.Bookmarks.Bookmark;
import io.weft.kafka.fetch.PartitionResponse.Wanted;
import io.weft.kafka.offset.PartitionExtent;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.kafka.offset.Standing;
import io.weft.protocol.net.Principal;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * One fetch. It asks the index what its partitions hold, and reads those records, counting their offsets. If they are too few it
 * waits for more. Those lie beyond what the index has said, and the topic may have changed in between, so it asks again before it answers.
 */
final class Fetch implements ArchiveWalk.Owner<PartitionResponse> {
    static final int MAX_FETCH_BYTES = 16 << 20;
    private static final int MAX_WAIT_MS = 30_000;

    /** What is in the log already is worth waiting for, however impatient the client is. */
    private static final int LEAST_READ_MS = 250;

    /** How long a fetch that has enough goes on filling itself while it is behind. */
    private static final long FILL_NS = 25_000_000;

    private static final long ROOM_NS = 1_000_000_000;

    /** After so many positions without a record, asking the index for the next one is quicker than reading on. */
    private static final int LONG_GAP = 1 << 14;

    /** A partition with one in so many of the messages is busy. Its records come in large batches, so longer gaps are usual. */
    private static final int BUSY_SHARE = 1 << 9;

    private static final int LONG_BUSY_GAP = 1 << 19;

    private final FetchHandler.Context context;
    private final Principal principal;
    private final FetchRequestData request;
    private final Bookmarks bookmarks;
    private final ArchivePatience patience;
    private final PartitionResponse.Room room;
    private final long startNs;
    private final List<Wanted> admitted = new ArrayList<>();
    private final Set<TopicPartition> named = new HashSet<>();
    private final List<PartitionResponse> partitions = new ArrayList<>();

    /** For the partitions that took records beyond their first extent. */
    private final Map<PartitionResponse, PartitionExtent> later = new HashMap<>();

    private @Nullable Walk walk;
    private Set<PartitionResponse> inFiles = Set.of();
    /** It is short if a partition is still being sought, for the next fetch. */
    private int mostWaitMs = MAX_WAIT_MS;

    /** Whether only the archive can locate any of its partitions, so that it may as well wait. */
    private boolean hasNothingElse;

    private boolean hasErrors;
    private boolean isCutShort;
    private boolean makesWay;

    Fetch(
            FetchHandler.Context context,
            Caller caller,
            FetchRequestData request,
            int leaderEpoch,
            Bookmarks bookmarks,
            ArchivePatience patience,
            RecordRoom forLarge,
            int quickBytes) {
        this.context = context;
        this.principal = caller.principal();
        this.request = request;
        this.bookmarks = bookmarks;
        this.patience = patience;
        this.startNs = context.loop().nowNs();
        this.room = new PartitionResponse.Room(
                context.loop().allocator(),
                Math.max(0, Math.min(MAX_FETCH_BYTES, request.maxBytes())),
                quickBytes,
                context.unsent(),
                forLarge,
                leaderEpoch,
                caller);
    }

    /** Returns a partition's part of the response, which {@link #run} fills in unless it has an error. */
    PartitionData add(String topic, FetchPartition wanted, Errors error) {
        PartitionData answer = new PartitionData()
                .setPartitionIndex(wanted.partition())
                .setHighWatermark(PartitionExtent.UNKNOWN)
                .setRecords(MemoryRecords.EMPTY);
        TopicPartition name = new TopicPartition(topic, wanted.partition());
        if (error == Errors.NONE && named.add(name)) {
            admitted.add(new Wanted(name, wanted, answer));
        } else {
            // Each repeat of a partition could cost its indexer a search.
            refuse(answer, error == Errors.NONE ? Errors.INVALID_REQUEST : error);
        }
        return answer;
    }

    CompletableFuture<Void> run() {
        return locate(false)
                .thenCompose(located -> readArchived())
                .thenCompose(read -> readKnown(partitions))
                .thenCompose(read -> awaitNew())
                .thenCompose(waited -> awaitRoom())
                .thenRun(this::finish)
                .exceptionallyCompose(thrown -> {
                    if (!(Futures.cause(thrown) instanceof WeftException)) {
                        return failedFuture(thrown);
                    }
                    admitted.forEach(wanted -> refuse(wanted.response(), Errors.NOT_LEADER_OR_FOLLOWER));
                    return completedFuture(null);
                });
    }

    /** Ends its waiting, since the connection has closed. */
    void cutShort() {
        isCutShort = true;
        if (walk != null) {
            walk.step(true);
        }
    }

    /** Ends its waiting for new records, since others need its memory. */
    void makeWay() {
        makesWay = true;
        if (walk != null) {
            walk.step(false);
        }
    }

    void release() {
        partitions.forEach(PartitionResponse::release);
        context.unsent().giveBack(room.heldBytes);
    }

    @Override
    public int roomBytes(PartitionResponse partition) {
        return isCutShort || room.starved || (hasSome() && room.isFull(0))
                ? 0
                : Math.max(1, Math.min(partition.maxBytes, room.maxBytes));
    }

    @Override
    public boolean hasSome() {
        return room.takenBytes > 0;
    }

    @Override
    public void onFailed(PartitionResponse partition, Errors error) {
        boolean isLoss = error == Errors.OFFSET_OUT_OF_RANGE;
        boolean isSure = partition.extent.standingOf(partition.nextOffset()) == Standing.LOST;
        refuse(partition.response, isLoss && !isSure ? Standing.UNSURE.error() : error);
    }

    /** At first it does not wait for starts that only the archive knows, so that the tail is served without that. */
    private CompletableFuture<Void> locate(boolean needsStarts) {
        List<Query> queries = admitted.stream()
                .map(wanted -> bookmark(wanted) != null
                        ? new Query(wanted.name(), null, needsStarts, hasNothingElse)
                        : new Query(
                                wanted.name(),
                                Lookup.atOffset(
                                        wanted.name().partition(),
                                        wanted.request().fetchOffset()),
                                needsStarts,
                                hasNothingElse))
                .toList();
        return context.extents().find(principal, queries).thenCompose(extents -> {
            for (int i = 0; i < extents.size(); i++) {
                Bookmark mark = bookmark(admitted.get(i));
                long offset = admitted.get(i).request().fetchOffset();
                PartitionExtent extent = extents.get(i);
                if (mark != null
                        && (!mark.scheme().equals(extent.scheme()) || extent.standingOf(offset) != Standing.KEPT)) {
                    bookmarks.outdate();
                    return locate(needsStarts);
                } else if (!needsStarts && needsStart(admitted.get(i), extent)) {
                    return locate(true);
                }
            }
            if (!hasNothingElse
                    && !hasErrors
                    && IntStream.range(0, extents.size()).noneMatch(i -> isLocated(admitted.get(i), extents.get(i)))) {
                hasNothingElse = true;
                return locate(needsStarts);
            }
            for (int i = 0; i < extents.size() && !isCutShort; i++) {
                if (isLocated(admitted.get(i), extents.get(i))) {
                    begin(admitted.get(i), extents.get(i));
                } else {
                    setBounds(
                            admitted.get(i).response(),
                            extents.get(i),
                            extents.get(i).latest());
                    mostWaitMs = LEAST_READ_MS;
                }
            }
            return completedFuture(null);
        });
    }

    /** Otherwise the archive has not answered yet, and the partition gets nothing this time. */
    private boolean isLocated(Wanted wanted, PartitionExtent extent) {
        return (bookmark(wanted) != null || extent.found().position() != Place.BOUND)
                && (extent.start().position() != Place.BOUND || !needsStart(wanted, extent));
    }

    /** Whether its offset may have been trimmed, for all that the extent says. */
    private boolean needsStart(Wanted wanted, PartitionExtent extent) {
        Topic topic = extent.topic();
        if (topic == null || extent.earliest() != PartitionExtent.UNKNOWN) {
            return false;
        }
        Bookmark mark = bookmark(wanted);
        return mark == null
                ? wanted.request().fetchOffset() < extent.found().offsetAfterLast()
                : mark.position()
                        < Math.max(extent.logStart(), topic.floor(wanted.name().partition()));
    }

    private @Nullable Bookmark bookmark(Wanted wanted) {
        return bookmarks.at(wanted.name(), wanted.request().fetchOffset(), room.leaderEpoch);
    }

    private void begin(Wanted wanted, PartitionExtent extent) {
        long offset = wanted.request().fetchOffset();
        Bookmark mark = bookmark(wanted);
        setBounds(wanted.response(), extent, extent.latest());
        context.cache().dropBelow(extent.logStart());
        Standing standing = offset > extent.highest() ? Standing.LOST : extent.standingOfFound(offset);
        Place from = extent.placeOfFound(offset);
        if (standing == Standing.LOST
                || (standing == Standing.UNSURE
                        && !bookmarks.hasReached(wanted.name(), offset, room.leaderEpoch, from))) {
            refuse(wanted.response(), standing.error());
        } else if (mark != null && mark.position() >= extent.start().position()) {
            PartitionResponse resumed =
                    new PartitionResponse(principal, wanted, extent, mark.position(), mark.counted(), room);
            resumed.gapFrom = mark.gapFrom();
            partitions.add(resumed);
        } else {
            partitions.add(new PartitionResponse(principal, wanted, extent, from.position(), from.offset(), room));
        }
    }

    private CompletableFuture<Void> readArchived() {
        List<PartitionResponse> archived =
                partitions.stream().filter(this::mayBeInFiles).toList();
        List<PartitionResponse> emptied =
                partitions.stream().filter(Fetch::hasOnlyDroppedAhead).toList();
        return readLogBefore(archived).thenCompose(read -> walkFiles(archived)).thenAccept(left -> {
            inFiles = left;
            for (PartitionResponse partition :
                    Stream.concat(archived.stream(), emptied.stream()).toList()) {
                // The log is no substitute for files that have not answered: it has what compaction has dropped.
                if (inFiles.contains(partition)) {
                    partition.stop();
                } else if (isCaughtUp(partition) && partition.nextOffset() < partition.extent.latest()) {
                    partition.passGap(partition.extent.latest());
                }
            }
        });
    }

    /** Room goes to partitions in the request's order, which clients rotate so that none starves. */
    private CompletableFuture<Void> readLogBefore(List<PartitionResponse> archived) {
        int first = archived.isEmpty() ? 0 : partitions.indexOf(archived.get(0));
        return first == 0 ? completedFuture(null) : readKnown(partitions.subList(0, first));
    }

    private CompletableFuture<Set<PartitionResponse>> walkFiles(List<PartitionResponse> archived) {
        ArchiveWalk<PartitionResponse> files = new ArchiveWalk<>(context, principal, this);
        return archived.isEmpty() || archived.size() == partitions.size()
                ? files.start(archived)
                : patience.walk(files, archived);
    }

    /** Whether the index has found no record from its offset on, although that is in range. Compaction leaves such ends. */
    private static boolean hasOnlyDroppedAhead(PartitionResponse partition) {
        return !partition.isWholeLog()
                && partition.isDone()
                && partition.extent.from(0).position() >= partition.until;
    }

    /** A consumer that has left a compacted topic's files stays in the log for as long as that has its records. */
    private boolean mayBeInFiles(PartitionResponse partition) {
        Bookmark mark = bookmarks.at(partition.name, partition.nextOffset(), room.leaderEpoch);
        Topic topic = partition.extent.topic();
        return partition.isBelowLog()
                || (topic != null
                        && (topic.settings().compact() || (topic.settings().outlivesLog() && mayMeetHole(partition)))
                        && !partition.isDone()
                        && (mark == null || mark.isInFiles()));
    }

    /** A recovery numbers by position what the log has lost, and a topic's own files may still have. */
    private static boolean mayMeetHole(Partition partition) {
        return partition.cursor < partition.extent.ofFiles().baseAt(Long.MAX_VALUE);
    }

    private CompletableFuture<Void> readKnown(List<PartitionResponse> some) {
        long fillEndNs = context.loop().nowNs() + FILL_NS;
        CompletableFuture<Void> read = walk(
                some,
                () -> (hasErrors && hasSome())
                        || (room.takenBytes >= Math.max(1, request.minBytes())
                                && context.loop().nowNs() - fillEndNs >= 0),
                Math.max(LEAST_READ_MS, hasErrors ? 0 : leftMs()));
        Walk started = Objects.requireNonNull(walk);
        if (!read.isDone()) {
            context.loop().schedule(FILL_NS, () -> started.step(false));
        }
        return read;
    }

    private CompletableFuture<Void> awaitNew() {
        List<PartitionResponse> open =
                partitions.stream().filter(Fetch::isCaughtUp).toList();
        open.forEach(partition -> partition.cursor = context.cache()
                .meetingPoint(
                        partition.cursor,
                        Math.max(partition.cursor, partition.extent.end().position())));
        if (hasErrors
                || room.takenBytes >= request.minBytes()
                || leftMs() <= 0
                || !partitions.stream().allMatch(Partition::isDone)) {
            return completedFuture(null);
        }
        open.forEach(partition -> partition.until = Long.MAX_VALUE);
        return walk(partitions, () -> makesWay || room.takenBytes >= request.minBytes(), leftMs())
                .thenCompose(waited -> confirm());
    }

    private CompletableFuture<Void> confirm() {
        List<PartitionResponse> beyond = partitions.stream()
                .filter(partition ->
                        partition.takenEnd() > partition.extent.end().position())
                .toList();
        long end =
                beyond.stream().mapToLong(partition -> partition.cursor).max().orElse(0);
        return context.extents()
                .find(
                        principal,
                        end,
                        beyond.stream()
                                .map(partition -> new Query(partition.name, null, false, false))
                                .toList())
                .thenAccept(extents ->
                        IntStream.range(0, beyond.size()).forEach(i -> later.put(beyond.get(i), extents.get(i))));
    }

    private CompletableFuture<Void> walk(List<PartitionResponse> some, BooleanSupplier hasEnough, long timeoutMs) {
        walk = new Walk(context, some, hasEnough);
        return walk.start(isCutShort ? 0 : timeoutMs);
    }

    /** A fetch that found no memory for its first record is answered empty, when asking again is worth it. */
    private CompletableFuture<Void> awaitRoom() {
        CompletableFuture<Void> waited = new CompletableFuture<>();
        Runnable end = () -> waited.complete(null);
        if (!room.starved || room.takenBytes > 0 || isCutShort) {
            return completedFuture(null);
        } else if (room.awaitsLarge) {
            room.forLarge.granted().thenRun(end);
        } else if (context.unsent().hasRoomOrElse(end)) {
            return completedFuture(null);
        }
        context.loop().schedule(ROOM_NS, end);
        return waited;
    }

    private void finish() {
        Map<TopicPartition, Bookmark> marks = new HashMap<>();
        boolean sameHistory = context.epochs().get().current() == room.leaderEpoch;
        for (PartitionResponse partition : partitions) {
            PartitionExtent extent = later.getOrDefault(partition, partition.extent);
            if (!sameHistory || !extent.scheme().equals(partition.extent.scheme()) || !agrees(partition, extent)) {
                refuse(partition.response, Errors.NOT_LEADER_OR_FOLLOWER);
                bookmarks.copy(partition.name, marks);
                continue;
            }
            // A client knows that it is at a partition's end when its offset is the watermark.
            boolean isAtEnd = extent.latest() == PartitionExtent.UNKNOWN && isCaughtUp(partition);
            setBounds(
                    partition.response.setRecords(partition.records()),
                    extent,
                    isAtEnd ? partition.nextOffset() : extent.latest());
            if (!isAdrift(partition)) {
                long position = Math.min(partition.cursor, extent.end().position());
                marks.put(
                        partition.name,
                        new Bookmark(
                                partition.nextOffset(),
                                position,
                                partition.counted(),
                                room.leaderEpoch,
                                extent.scheme(),
                                inFiles.contains(partition),
                                partition.gapFrom));
            }
        }
        bookmarks.replace(isCutShort ? Map.of() : marks);
    }

    /** The log and the index can differ for a moment, while one has heard of a recovery and the other has not. */
    private static boolean agrees(PartitionResponse partition, PartitionExtent extent) {
        return extent.latest() == PartitionExtent.UNKNOWN
                || !extent.isEndCounted()
                || partition.takenEnd() != extent.end().lastEnd()
                || partition.nextOffset() == extent.latest();
    }

    private static boolean isCaughtUp(Partition partition) {
        return !partition.isStopped()
                && partition.cursor >= partition.extent.end().lastEnd();
    }

    /** Whether the index should find its next record. That replays a part of the log, and the next fetch waits for it. */
    private boolean isAdrift(PartitionResponse partition) {
        PartitionExtent extent = partition.extent;
        if (extent.latest() == PartitionExtent.UNKNOWN || partition.isWholeLog() || partition.isStopped()) {
            return false;
        } else if (isCaughtUp(partition)) {
            return partition.nextOffset() < extent.latest();
        }
        long gap = partition.cursor - partition.gapFrom;
        boolean isBusy = (extent.latest() - partition.nextOffset()) * BUSY_SHARE
                > extent.end().lastEnd() - partition.cursor;
        return isBusy && hasSome() ? gap >= LONG_BUSY_GAP : partition.isEmpty() || gap >= LONG_GAP;
    }

    private long leftMs() {
        return Math.min(mostWaitMs, request.maxWaitMs())
                - TimeUnit.NANOSECONDS.toMillis(context.loop().nowNs() - startNs);
    }

    private static void setBounds(PartitionData answer, PartitionExtent extent, long watermark) {
        answer.setLogStartOffset(extent.earliest()).setHighWatermark(watermark).setLastStableOffset(watermark);
    }

    private void refuse(PartitionData answer, Errors error) {
        hasErrors = true;
        answer.setErrorCode(error.code());
    }
}
