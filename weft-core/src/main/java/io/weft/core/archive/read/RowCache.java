package io.weft.core.archive.read;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer.Block;
import io.weft.core.archive.file.Part;
import io.weft.core.archive.file.PartDecoder;
import io.weft.core.archive.file.Rows;
import io.weft.core.archive.read.PageCache.Key;
import io.weft.core.host.Steps;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A node's expanded blocks, on one loop. Other loops expand them.
 *
 * <p>Reads take turns for a third of its memory, and reading ahead gets another third, counting what is on its way. Blocks that
 * nobody uses go when room is needed, those that were used longest ago first.
 */
final class RowCache {
    private static final long MOST_BYTES = 512 << 20;
    private static final int MOST_REQUESTS_AHEAD = 48;

    private final Loop loop;
    private final MemoryShare memory;
    private final long limitBytes;
    private final List<Expander> expanders;
    private final Counter fetchedBytes;
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final ArrayDeque<Turn> turns = new ArrayDeque<>();
    private long bytes;
    private long lentBytes;
    private long loadingBytes;
    private int requests;
    private int nextExpander;

    private record Expander(Loop loop, PartDecoder decoder) {}

    private record Turn(long bytes, CompletableFuture<Void> come) {}

    private static final class Entry {
        final CompletableFuture<ByteBuf> rows = new CompletableFuture<>();
        final Block block;
        int users;

        Entry(Block block) {
            this.block = block;
        }
    }

    RowCache(Loop loop, List<Loop> helpers, MemoryShare memory, Counter fetchedBytes) {
        this.loop = loop;
        this.memory = memory;
        this.limitBytes = Math.min(MOST_BYTES, memory.limitBytes());
        this.expanders = helpers.stream()
                .map(helper -> new Expander(helper, new PartDecoder()))
                .toList();
        this.fetchedBytes = fetchedBytes;
    }

    /** The most that all readers together should have read ahead. */
    long aheadBytes() {
        return limitBytes / 3;
    }

    /** Lends some sections' blocks to a function. One that needs more than its part of the memory runs alone. */
    <T> CompletableFuture<T> with(List<Section> sections, Function<List<Rows>, T> use) {
        Turn turn = new Turn(sections.stream().mapToLong(Section::bytes).sum(), new CompletableFuture<>());
        if (sections.size() > 1 && turn.bytes > Math.max(memory.limitBytes(), 4L * Batches.MAX_BYTES)) {
            return failedFuture(new Steps.Stopped(memory.refusal(Failure.Code.FULL, "read fewer topics at once")));
        }
        turns.add(turn);
        giveTurns();
        return turn.come
                .thenCompose(come -> lend(sections, use))
                .whenCompleteAsync(
                        (value, thrown) -> {
                            lentBytes -= turn.bytes;
                            giveTurns();
                        },
                        loop);
    }

    /** Begins to load a section, or returns false if enough is on its way. */
    boolean readAhead(Section section) {
        boolean hasRoom =
                turns.isEmpty() && requests < MOST_REQUESTS_AHEAD && loadingBytes + section.bytes() <= aheadBytes();
        if (hasRoom) {
            load(section).forEach(entry -> entry.users--);
        }
        return hasRoom;
    }

    /** Drops all that nobody uses. */
    void clear() {
        shrinkTo(0);
    }

    private void giveTurns() {
        while (!turns.isEmpty() && (lentBytes == 0 || lentBytes + turns.element().bytes <= limitBytes / 3)) {
            lentBytes += turns.element().bytes;
            turns.remove().come.complete(null);
        }
    }

    private <T> CompletableFuture<T> lend(List<Section> sections, Function<List<Rows>, T> use) {
        List<Entry> used = new ArrayList<>();
        List<CompletableFuture<Rows>> blocks = new ArrayList<>();
        for (Section section : sections) {
            for (Entry entry : load(section)) {
                used.add(entry);
                blocks.add(
                        entry.rows.thenApply(rows -> new Rows(section.footer().topicOf(entry.block), rows)));
            }
        }
        return Steps.all(blocks).thenApply(use).whenComplete((value, thrown) -> used.forEach(entry -> entry.users--));
    }

    /** Returns its entries, each with one more user. Missing neighbours are fetched together. */
    private List<Entry> load(Section section) {
        List<Entry> all = new ArrayList<>();
        List<List<Entry>> missing = new ArrayList<>();
        long end = -1;
        for (Block block : section.blocks()) {
            Key key = new Key(section.file().name(), block.part());
            Entry entry = entries.get(key);
            if (entry == null) {
                entry = new Entry(block);
                entries.put(key, entry);
                if (block.part().offset() != end) {
                    missing.add(new ArrayList<>());
                }
                missing.get(missing.size() - 1).add(entry);
                end = block.part().end();
            }
            entry.users++;
            all.add(entry);
        }
        missing.forEach(run -> fetch(section.file(), run));
        return all;
    }

    private void fetch(ArchiveFile file, List<Entry> run) {
        List<Part> parts = run.stream().map(entry -> entry.block.part()).toList();
        long storedBytes = parts.stream().mapToLong(Part::bytes).sum();
        long plainBytes =
                run.stream().mapToLong(entry -> entry.block.plainBytes()).sum();
        requests++;
        loadingBytes += plainBytes;
        bytes += storedBytes + plainBytes;
        shrinkTo(limitBytes);
        fetchedBytes.increment((double) storedBytes);
        file.fetch(parts, stored -> expand(stored, parts)).whenComplete((expanded, thrown) -> {
            requests--;
            loadingBytes -= plainBytes;
            bytes -= storedBytes + (thrown == null ? 0 : plainBytes);
            memory.count(bytes);
            if (thrown == null) {
                IntStream.range(0, run.size()).forEach(i -> run.get(i).rows.complete(expanded.get(i)));
            } else {
                parts.forEach(part -> entries.remove(new Key(file.name(), part)));
                run.forEach(entry -> entry.rows.completeExceptionally(thrown));
            }
        });
    }

    private CompletableFuture<List<ByteBuf>> expand(ByteBuf stored, List<Part> parts) {
        Expander expander = expanders.get(Math.floorMod(nextExpander++, expanders.size()));
        List<ByteBuf> blocks = new ArrayList<>();
        Runnable task = () -> parts.forEach(
                part -> blocks.add(expander.decoder.rows(stored, parts.get(0).offset(), part, loop.allocator())));
        return CompletableFuture.runAsync(task, expander.loop)
                .thenApply(done -> blocks)
                .whenCompleteAsync(
                        (done, thrown) -> {
                            if (thrown != null) {
                                blocks.forEach(ByteBuf::release);
                            }
                        },
                        loop);
    }

    private void shrinkTo(long mostBytes) {
        for (Iterator<Entry> oldest = entries.values().iterator(); bytes > mostBytes && oldest.hasNext(); ) {
            Entry entry = oldest.next();
            if (entry.users == 0 && entry.rows.isDone()) {
                oldest.remove();
                bytes -= entry.block.plainBytes();
                entry.rows.join().release();
            }
        }
        memory.count(bytes);
    }
}
