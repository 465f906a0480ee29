package io.weft.core.store;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.store.CopyTable.Move;
import io.weft.core.store.CopyTable.Usage;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees sparse extents, by moving what they hold into the copies' own files. So padding and deleted copies take space only for a
 * moment, and a light load ends up in one exact file for each segment. It works on the keeper's disk loop.
 *
 * <p>A span is given up only once its bytes and their file's name are durable. Until then readers and a start prefer the span, so it
 * does no harm if a power cut garbles the blocks that are being written.
 */
final class Evacuator {
    static final long TICK_NS = LogHead.TICK_NS / 10;

    private static final Logger LOG = LoggerFactory.getLogger(Evacuator.class);
    private static final int STEP_BYTES = 1 << 20;

    /** A larger flush would get in the way of appends. */
    private static final int MAX_UNSYNCED_BYTES = 2 << 20;

    /** After so much, seals and deletions get their turn. */
    private static final int PASS_BYTES = 32 << 20;

    /**
     * An extent that has lost some copies mostly loses the rest to the next trims. So it must stay as it is for a tick for
     * each so many bytes that would have to be moved.
     */
    private static final int SETTLING_BYTES = 1 << 20;

    private static final long RETRY_NS = 2 * LogHead.TICK_NS;

    private final Loop loop;
    private final DiskLoops keeper;
    private final LongFunction<Disk.Reader> readers;
    private final CopyTable table;
    private final CopyFiles files;
    private final DiskSpace space;
    private final Counter movedBytes;
    private final LongConsumer onSuspect;

    /** Since when each sparse extent has been as it is. */
    private Map<Usage, Long> sinceNs = Map.of();

    private boolean passing;
    private long nextWarningNs;

    Evacuator(
            Loop loop,
            DiskLoops keeper,
            LongFunction<Disk.Reader> readers,
            CopyTable table,
            CopyFiles files,
            DiskSpace space,
            Counter movedBytes,
            LongConsumer onSuspect) {
        this.loop = loop;
        this.keeper = keeper;
        this.readers = readers;
        this.table = table;
        this.files = files;
        this.space = space;
        this.movedBytes = movedBytes;
        this.onSuspect = onSuspect;
        this.nextWarningNs = loop.nowNs();
        loop.every(TICK_NS, this::look);
    }

    /** Any loop may call it. */
    void wake() {
        loop.execute(this::look);
    }

    private void look() {
        List<Extent> due = passing ? List.of() : due();
        if (!due.isEmpty()) {
            passing = true;
            keeper.submit(
                    () -> pass(due),
                    moved -> {
                        passing = false;
                        if (moved) {
                            look();
                        }
                    },
                    failure -> passing = false);
        }
    }

    /** Those without a footer come first, since more of them keep coming. */
    private List<Extent> due() {
        long nowNs = loop.nowNs();
        Map<Usage, Long> before = sinceNs;
        sinceNs = new HashMap<>();
        List<Extent> due = new ArrayList<>();
        for (Usage usage : table.sparseExtents()) {
            Extent extent = usage.extent();
            long since = before.getOrDefault(usage, nowNs);
            sinceNs.put(usage, since);
            long waitNs = RETRY_NS + usage.liveBytes() / SETTLING_BYTES * LogHead.TICK_NS;
            if ((!extent.hasFooter || space.isShort() || nowNs - since >= waitNs)
                    && !moves(extent).isEmpty()) {
                due.add(extent);
            }
        }
        due.sort(Comparator.comparing(extent -> extent.hasFooter));
        return due;
    }

    private List<Move> moves(Extent extent) {
        long nowNs = loop.nowNs();
        return table.movesFrom(extent).stream()
                .filter(move -> nowNs >= move.copy().evacuateAfterNs)
                .toList();
    }

    /** Returns whether anything has moved. Each file is synced once for all the extents, so a slow disk catches up. */
    private boolean pass(List<Extent> due) throws IOException {
        Map<Copy, List<Move>> byCopy = new LinkedHashMap<>();
        long bytes = 0;
        for (int i = 0; i < due.size() && bytes < PASS_BYTES; i++) {
            for (Move move : moves(due.get(i))) {
                byCopy.computeIfAbsent(move.copy(), copy -> new ArrayList<>()).add(move);
                bytes += move.blocks().length();
            }
        }
        byCopy.entrySet().removeIf(moves -> !tryWrite(moves.getKey(), moves.getValue()));
        if (byCopy.keySet().stream().anyMatch(copy -> !copy.hasDurableName)) {
            files.syncNames();
        }
        byCopy.forEach((copy, moves) -> {
            copy.hasDurableName = true;
            moves.forEach(table::onMoved);
            if (copy.sealed) {
                files.rename(copy);
            }
        });
        return !byCopy.isEmpty();
    }

    /** After a failure the bytes stay in the log, and the next try writes them all again. */
    private boolean tryWrite(Copy copy, List<Move> moves) {
        try {
            space.claim(
                    moves.stream().mapToLong(move -> move.blocks().length()).sum(),
                    copy.hasBatches() ? Use.REPAIR : Use.SYSTEM);
            write(copy, moves);
            return true;
        } catch (IOException e) {
            long nowNs = loop.nowNs();
            copy.evacuateAfterNs = nowNs + RETRY_NS;
            if (!(e instanceof SegmentStore.FullException) && nowNs - nextWarningNs >= 0) {
                nextWarningNs = nowNs + 10 * RETRY_NS;
                LOG.warn("Cannot move segment {} into its file, and will try again: {}", copy.segment, e.toString());
            }
            return false;
        }
    }

    private void write(Copy copy, List<Move> moves) throws IOException {
        ByteBuf bytes = loop.allocator().directBuffer();
        try (Disk.File file = files.openToWrite(copy);
                Disk.Reader log = readers.apply(copy.segment)) {
            if (file.size() < copy.fileBytes) {
                // Somebody has deleted or shortened it, which its length will no longer show.
                copy.mayHaveHoles = true;
                onSuspect.accept(copy.segment);
            }
            int unsyncedBytes = 0;
            for (Move move : moves) {
                for (int at = move.blocks().start(); at < move.blocks().end(); ) {
                    int length = Math.min(move.blocks().end(), SegmentFiles.blockStart(at + STEP_BYTES)) - at;
                    if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
                        file.sync();
                        unsyncedBytes = 0;
                    }
                    bytes.clear().writeBytes(at == 0 ? SegmentFiles.header(copy.segment) : Unpooled.EMPTY_BUFFER);
                    if (log.read(at, bytes.ensureWritable(length), length) < length) {
                        throw new IOException(move.blocks().extent().name + " has lost bytes");
                    }
                    file.write(at == 0 ? 0 : (long) SegmentFiles.HEADER_BYTES + at, bytes);
                    movedBytes.increment(length);
                    unsyncedBytes += length;
                    at += length;
                }
            }
            file.sync();
            copy.fileBytes = file.size();
        } finally {
            bytes.release();
        }
    }
}
