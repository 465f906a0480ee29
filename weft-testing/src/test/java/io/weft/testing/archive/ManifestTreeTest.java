package io.weft.testing.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.archive.FileEntry;
import io.weft.core.archive.ManifestTree;
import io.weft.core.archive.StoredFile;
import io.weft.core.archive.TopicFilter;
import io.weft.core.archive.file.FileInfo;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ManifestTreeTest {
    private final Map<String, ManifestTree.Page> pages = new HashMap<>();
    private final ManifestTree tree =
            new ManifestTree(link -> completedFuture(pages.get(link.stored().name())));
    private long stored;

    @Test
    void itListsWhatAPlainMapDoesAndFreesEveryPageThatItLeaves() {
        Random random = new Random(1);
        NavigableMap<FileEntry.Key, FileEntry> model = new TreeMap<>();
        ManifestTree.Link head = null;
        for (int round = 0; round < 60; round++) {
            SortedMap<FileEntry.Key, ManifestTree.Edit> edits = new TreeMap<>();
            for (int i = 0; i < 2000; i++) {
                FileEntry file = file(random.nextInt(5), 1 + random.nextInt(20_000));
                FileEntry.Key doomed = round < 20 && i % 4 > 0
                        ? null
                        : i % 2 == 0 ? model.ceilingKey(file.key()) : model.floorKey(file.key());
                if (doomed != null) {
                    model.remove(doomed);
                    edits.put(doomed, new ManifestTree.Edit(0, doomed, null));
                } else if (round < 20) {
                    model.put(file.key(), file);
                    edits.put(file.key(), new ManifestTree.Edit(0, file.key(), file));
                }
            }
            ManifestTree.Version version = new ManifestTree.Version(head, List.copyOf(edits.values()));
            FileEntry.Key after = new FileEntry.Key(random.nextInt(5), random.nextInt(20_000));
            Predicate<long[]> topics = TopicFilter.anyOf(round % 2 == 0 ? List.of() : List.of("rare"));
            assertThat(tree.scan(version, after, topics, 300).join())
                    .isEqualTo(model.tailMap(after, false).values().stream()
                            .filter(file -> file.series() == after.series() && topics.test(file.topics()))
                            .limit(300)
                            .toList());
            head = update(version, LongSet.of()).head();
        }
        assertThat(head).isNull();
        assertThat(pages).isEmpty();
    }

    @Test
    void aLostPageCostsOnlyItsOwnFilesAndIsNamed() {
        List<ManifestTree.Edit> edits = LongStream.rangeClosed(1, 3 * ManifestTree.FAN_OUT)
                .mapToObj(to -> file(1, to))
                .map(file -> new ManifestTree.Edit(0, file.key(), file))
                .toList();
        ManifestTree.Link whole =
                update(new ManifestTree.Version(null, edits), LongSet.of()).head();

        ManifestTree.Updated mended = update(new ManifestTree.Version(whole, List.of()), LongSet.of(2));
        assertThat(mended.losses())
                .containsExactly(new ManifestTree.Loss(1, new FileEntry.Key(1, 2 * ManifestTree.FAN_OUT)));
        assertThat(tree.scan(
                                new ManifestTree.Version(mended.head(), List.of()),
                                new FileEntry.Key(1, 0),
                                any -> true,
                                1000)
                        .join())
                .hasSize(2 * ManifestTree.FAN_OUT);
    }

    /** 4 GB a second for 30 days, in files of 32 MB. Pages are half full, and are made up as they are read. */
    @Test
    void aSeekInAMonthOfFilesReadsFivePagesAndTheRootHoldsUnderAMegabyte() {
        long files = 30 * 86_400L * 4000 / 32;
        long[] allTopics = TopicFilter.of(
                IntStream.range(0, 10_000).mapToObj(i -> "topic-" + i).toList());
        List<ManifestTree.Page> read = new ArrayList<>();
        ManifestTree month = new ManifestTree(link -> {
            long from = Long.parseLong(link.stored().name());
            long step = (link.last().to() - from - 1) / (ManifestTree.FAN_OUT / 2) + 1;
            LongStream starts =
                    LongStream.iterate(from, start -> start < link.last().to(), start -> start + step);
            read.add(
                    step == 1
                            ? new ManifestTree.Page(
                                    starts.mapToObj(start -> file(0, start + 1)).toList(), List.of())
                            : new ManifestTree.Page(
                                    List.of(),
                                    starts.mapToObj(start -> link(
                                                    start,
                                                    Math.min(
                                                            start + step,
                                                            link.last().to()),
                                                    allTopics))
                                            .toList()));
            return completedFuture(read.get(read.size() - 1));
        });
        List<ManifestTree.Edit> unfolded = LongStream.rangeClosed(files + 1, files + 1024)
                .mapToObj(to ->
                        new FileEntry(0, file(0, to).info(), new StoredFile("n".repeat(48), List.of()), allTopics))
                .map(file -> new ManifestTree.Edit(0, file.key(), file))
                .toList();
        ManifestTree.Version version = new ManifestTree.Version(link(0, files, allTopics), unfolded);

        assertThat(month.scan(version, new FileEntry.Key(0, files / 3), any -> true, 1)
                        .join())
                .singleElement()
                .extracting(file -> file.info().from())
                .isEqualTo(files / 3);
        assertThat(read).hasSize(5);
        assertThat(Wire.toBytes(ManifestTree.Version.class, version)).hasSizeLessThan(700_000);
    }

    private ManifestTree.Updated update(ManifestTree.Version version, LongSet lost) {
        ManifestTree.Updated updated = tree.update(version, lost, loss -> false, page -> {
                    pages.put("page-" + ++stored, page);
                    return completedFuture(
                            page.linkAt(new StoredFile("page-" + stored, List.of(new RecordRef(stored, 0, 1))), 0, 0));
                })
                .join();
        updated.freed().forEach(page -> pages.remove(page.name()));
        return updated;
    }

    private static ManifestTree.Link link(long from, long to, long[] topics) {
        return new ManifestTree.Link(new FileEntry.Key(0, to), topics, new StoredFile("" + from, List.of()), 0, 0);
    }

    private static FileEntry file(long series, long to) {
        return new FileEntry(
                series,
                new FileInfo(to - 1, to, 1, 0, 0),
                new StoredFile(series + "-" + to, List.of()),
                TopicFilter.of(List.of(to % 997 == 0 ? "rare" : "common")));
    }
}
