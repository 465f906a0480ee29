package io.weft.core.epochlog;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.SliceEntries;
import io.weft.core.epoch.SliceWriter;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.stream.Stream;

/** Fills the holes of slices with their {@link Substitutes}, for one index server. */
final class SubstituteTables {
    private final Cluster cluster;
    private final RecordCache<SortedMap<Long, Substitutes.Batch>> cache;
    private SortedMap<Integer, ViewChange.FactSet> facts = ClusterView.EMPTY.facts();
    private List<Substitutes.Table> tables = List.of();

    SubstituteTables(Cluster cluster, Fetcher fetcher, Runnable onProgress) {
        this.cluster = cluster;
        this.cache = new RecordCache<>(cluster.loop(), fetcher, 0, Substitutes::decode, table -> {}, onProgress);
    }

    /** Fetches the tables of an epoch that are not at hand, and returns whether there were none. */
    boolean fetch(Epoch epoch) {
        if (cluster.view().facts() != facts) {
            facts = cluster.view().facts();
            tables = Substitutes.in(cluster.view()).tables();
        }
        return tables.isEmpty()
                || tablesIn(epoch.firstPosition(), epoch.endPosition())
                        .allMatch(table -> cache.get(table.ref()) != null);
    }

    /** Takes the entries of a slice whose epoch has been {@linkplain #fetch fetched} in this task, and gives them with fewer holes. */
    SliceEntries fill(Granted slice, SliceEntries entries) {
        if (tables.isEmpty()) {
            return entries;
        }
        Queue<Substitutes.Batch> left = new ArrayDeque<>();
        tablesIn(slice.firstPosition(), slice.endPosition())
                .map(table -> requireNonNull(cache.get(table.ref())))
                .forEach(all -> left.addAll(
                        all.subMap(slice.firstPosition(), slice.endPosition()).values()));
        if (left.isEmpty()) {
            return entries;
        }
        SliceWriter out = new SliceWriter();
        while (entries.next()) {
            long next = entries.firstPosition();
            while (!left.isEmpty() && left.element().position() < entries.endPosition()) {
                Substitutes.Batch batch = left.remove();
                if (entries.segment == Entries.HOLE) {
                    addHole(out, batch.position() - next);
                    out.add(entryOf(batch));
                    next = batch.position() + batch.messages();
                }
            }
            if (entries.segment == Entries.HOLE) {
                addHole(out, entries.endPosition() - next);
            } else {
                out.add(entries);
            }
        }
        ByteBuf filled = out.finish(cluster.loop().allocator());
        slice.setBody(Unpooled.copiedBuffer(filled));
        filled.release();
        return slice.entries();
    }

    /** One that lies below the log's start may be gone. */
    private Stream<Substitutes.Table> tablesIn(long first, long end) {
        PositionRange kept = new PositionRange(Math.max(first, cluster.view().start()), end);
        return tables.stream().filter(table -> table.range().overlaps(kept));
    }

    private static OrderedBatch entryOf(Substitutes.Batch batch) {
        OrderedBatch entry = new OrderedBatch();
        entry.segment = batch.ref().segment();
        entry.offset = batch.ref().offset();
        entry.length = batch.ref().length();
        entry.messages = batch.messages();
        entry.tag = batch.tag();
        entry.digest.read(batch.digest(), 0);
        return entry;
    }

    private static void addHole(SliceWriter out, long messages) {
        if (messages > 0) {
            OrderedBatch hole = new OrderedBatch();
            hole.segment = Entries.HOLE;
            hole.length = Records.HEADER_BYTES;
            hole.messages = (int) messages;
            out.add(hole);
        }
    }
}
