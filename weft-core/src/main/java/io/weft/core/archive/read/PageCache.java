package io.weft.core.archive.read;

import io.netty.buffer.Unpooled;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.KeyPage;
import io.weft.core.archive.file.OrderTimes;
import io.weft.core.archive.file.Part;
import io.weft.core.archive.file.SlotPage;
import io.weft.core.archive.file.TopicPage;
import io.weft.core.host.Steps;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.record.Records;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** The footers and other pages of files that were read last, on the heap, for one loop. */
final class PageCache {
    /** About what one block or run takes. */
    private static final int ITEM_BYTES = 128;

    private final MemoryShare memory;
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    /** Names a part. */
    record Key(String file, Part part) {}

    private static final class Entry {
        final CompletableFuture<?> page;
        long bytes;

        Entry(CompletableFuture<?> page) {
            this.page = page;
        }
    }

    PageCache(MemoryShare memory) {
        this.memory = memory;
    }

    CompletableFuture<Footer> footer(ArchiveFile file) {
        return get(
                file,
                file.info().footer(),
                Footer.class,
                footer -> footer.blocks().size()
                        + footer.topics().stream()
                                .mapToInt(topic -> 2 + topic.keys().size() / 3)
                                .sum());
    }

    CompletableFuture<TopicPage> page(ArchiveFile file, Footer.TopicEntry topic) {
        return get(
                file,
                topic.page(),
                TopicPage.class,
                page -> page.runs().size() + page.after().size());
    }

    CompletableFuture<SlotPage> slots(ArchiveFile file, Footer.TopicEntry topic) {
        return get(
                file,
                topic.slots(),
                SlotPage.class,
                page -> (page.before().size()
                                + page.inSections().size()
                                + page.hidden().size())
                        / 3);
    }

    /** The blocks of some topics that may have a key. */
    CompletableFuture<Set<Footer.Block>> blocksWith(ArchiveFile file, Footer footer, Filter topics, byte[] key) {
        int keyCrc = new Records().crc(Unpooled.wrappedBuffer(key), 0, key.length);
        return Steps.all(footer.topics().stream()
                        .filter(topic -> topics.wants(topic.name()))
                        .map(topic -> topic.keys()
                                .get(KeyPage.numberFor(keyCrc, topic.keys().size())))
                        .map(part -> get(
                                file,
                                part,
                                KeyPage.class,
                                page -> 2 * Integer.BYTES * page.blocks().length / ITEM_BYTES))
                        .toList())
                .thenApply(pages -> pages.stream()
                        .flatMapToInt(page -> page.blocksWith(keyCrc))
                        .mapToObj(footer.blocks()::get)
                        .collect(Collectors.toSet()));
    }

    CompletableFuture<OrderTimes> times(ArchiveFile file) {
        return footer(file)
                .thenCompose(footer -> get(
                        file,
                        footer.times(),
                        OrderTimes.class,
                        times -> 2 * Long.BYTES * times.wallMs().length / ITEM_BYTES));
    }

    private <T> CompletableFuture<T> get(ArchiveFile file, Part part, Class<T> type, ToIntFunction<T> items) {
        Key key = new Key(file.name(), part);
        Entry known = entries.get(key);
        if (known != null) {
            return known.page.thenApply(type::cast);
        }
        Entry entry = new Entry(file.read(part, type));
        entries.put(key, entry);
        return entry.page.thenApply(type::cast).whenComplete((page, thrown) -> {
            if (thrown != null) {
                entries.remove(key, entry);
            } else if (entries.get(key) == entry) {
                entry.bytes = ITEM_BYTES * (4L + items.applyAsInt(page));
                bytes += entry.bytes;
                for (Iterator<Entry> oldest = entries.values().iterator(); !memory.count(bytes); oldest.remove()) {
                    bytes -= oldest.next().bytes;
                }
            }
        });
    }
}
