package io.weft.core.recovery;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.archive.file.Rows;
import io.weft.core.context.Cluster;
import io.weft.core.epochlog.Substitutes;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.view.Upgrade;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.DigestWriter;
import io.weft.protocol.index.Tags;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Stores files' messages as batches again, as a broker would. */
final class SubstituteWriter implements SegmentWriter.Listener {
    private final Cluster cluster;
    private final SegmentWriter writer;
    private final BatchReader reader = new BatchReader();
    private final DigestWriter digests = new DigestWriter();
    private final SubstituteBuilder builder;
    private final Map<Long, CompletableFuture<RecordRef>> unstored = new HashMap<>();
    private final List<CompletableFuture<Substitutes.Batch>> unflushed = new ArrayList<>();
    private long nextToken;

    /** Refers to records before their segments close. If the recovery does not come about, they go with the positions below {@code end}. */
    @Tag(0x1BFC682C)
    record KeepSubstitutes(List<RecordRef> records, long end) implements Request<Done>, Upgrade.Format5 {}

    SubstituteWriter(Host host, Cluster cluster) {
        this.cluster = cluster;
        this.writer = new SegmentWriter(host, cluster, SegmentInfo.Kind.BATCHES, 0, this);
        this.builder = new SubstituteBuilder(cluster.loop().allocator(), this::store);
    }

    /** Between two flushes, they must be of one topic, and in order. */
    void add(Rows rows, int row) {
        builder.add(rows, row);
    }

    /** Gives the batches since the last call, once the root keeps them. There must be some. */
    CompletableFuture<List<Substitutes.Batch>> flush() {
        builder.endRun();
        CompletableFuture<List<Substitutes.Batch>> stored = Steps.all(List.copyOf(unflushed));
        unflushed.clear();
        return stored.thenCompose(
                batches -> keep(batches.stream().map(Substitutes.Batch::ref).toList(), rangeOf(batches))
                        .thenApply(done -> batches));
    }

    /** Stores the tables of batches that are in order. */
    CompletableFuture<Substitutes> list(List<Substitutes.Batch> batches) {
        List<Substitutes.Table> tables = new ArrayList<>();
        List<List<Substitutes.Batch>> parts = IntStream.iterate(
                        0, first -> first < batches.size(), first -> first + Substitutes.IN_A_TABLE)
                .mapToObj(first -> batches.subList(first, Math.min(batches.size(), first + Substitutes.IN_A_TABLE)))
                .toList();
        return Steps.forEach(
                        cluster.loop(),
                        parts,
                        part -> append(Unpooled.wrappedBuffer(Substitutes.encode(part)))
                                .thenCompose(ref -> keep(List.of(ref), rangeOf(part))
                                        .thenRun(() -> tables.add(new Substitutes.Table(rangeOf(part), ref)))))
                .thenApply(done -> new Substitutes(tables));
    }

    void close() {
        writer.close();
    }

    @Override
    public void onStored(long token, long segment, int offset, int length) {
        requireNonNull(unstored.remove(token)).complete(new RecordRef(segment, offset, length));
    }

    @Override
    public boolean awaitsOrder(long segment) {
        return true;
    }

    /** A recovery must end with one rack left. Repair spreads the copies once another is back. */
    @Override
    public boolean storesNewMessages() {
        return false;
    }

    private void store(PositionRange range, ByteBuf bytes) {
        digests.digest(reader.wrap(bytes, 0, bytes.writerIndex()));
        int messages = reader.messages();
        int tag = Tags.of(reader);
        long[] digest = new long[DigestHeader.WORDS];
        digests.header().write(digest, 0);
        writer.prepend(digests.rows(), bytes.writerIndex());
        unflushed.add(append(bytes).thenApply(ref -> new Substitutes.Batch(range.first(), messages, ref, tag, digest)));
    }

    private CompletableFuture<RecordRef> append(ByteBuf payload) {
        CompletableFuture<RecordRef> stored = new CompletableFuture<>();
        unstored.put(nextToken, stored);
        writer.append(payload, nextToken++);
        return stored;
    }

    /** The last record of each segment stands for the others. */
    private CompletableFuture<Done> keep(List<RecordRef> records, PositionRange range) {
        SortedMap<Long, RecordRef> last = new TreeMap<>();
        records.forEach(ref -> last.merge(ref.segment(), ref, (one, other) -> one.end() > other.end() ? one : other));
        CompletableFuture<Done> kept = new CompletableFuture<>();
        cluster.askRoot(
                new KeepSubstitutes(List.copyOf(last.values()), range.end()), kept::complete, Steps.failing(kept));
        return kept;
    }

    private static PositionRange rangeOf(List<Substitutes.Batch> batches) {
        return new PositionRange(
                batches.get(0).position(),
                batches.get(batches.size() - 1).range().end());
    }
}
