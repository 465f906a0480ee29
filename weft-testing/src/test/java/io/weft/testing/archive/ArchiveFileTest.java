package io.weft.testing.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.archive.file.FileWriter;
import io.weft.core.archive.file.Footer;
import io.weft.core.archive.file.KeyPage;
import io.weft.core.archive.file.Merge;
import io.weft.core.archive.file.MergedRows;
import io.weft.core.archive.file.PartDecoder;
import io.weft.core.archive.file.Rows;
import io.weft.core.archive.file.TopicPage;
import io.weft.core.host.FileStore;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Body;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicSettings;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files against a plain list of their messages. */
class ArchiveFileTest {
    private static final int PARTITIONS = 3;
    private static final List<String> NAMES = List.of("table", "events", "rare");

    private final SimWorld world = new SimWorld(1);
    private final Loop loop = world.machine("archiver:1").newLoop();
    private final FileStore store = world.objectStore().on(loop);
    private final Map<String, Topic> topics = new TreeMap<>();
    private final Map<String, List<Place>> counts = new TreeMap<>();
    private final Map<String, Long> offsets = new TreeMap<>();
    private final List<Kept> log = new ArrayList<>();
    private int keys = 50;
    private boolean scatters;

    private record Kept(
            long position,
            String topic,
            int partition,
            long offset,
            long sequence,
            @Nullable String key,
            @Nullable String value,
            boolean isReplaced) {
        Kept flagged() {
            return new Kept(position, topic, partition, offset, sequence, key, value, true);
        }
    }

    ArchiveFileTest() {
        for (String name : NAMES) {
            topics.put(
                    name,
                    Topic.of(
                            name,
                            0,
                            0,
                            PARTITIONS,
                            TopicSettings.of(Map.of(TopicSettings.COMPACT, "" + name.equals("table")))));
            counts.put(name, Collections.nCopies(PARTITIONS, new Place(0, 0, 0, 0, 0, 0, Long.MIN_VALUE)));
        }
    }

    @Test
    void filesGiveBackEveryMessageWithItsOffset() {
        List<ArchiveFile> files = List.of(write(300), write(1), write(200));
        assertThat(await(files.get(0).footer()).sectionEnds()).hasSizeGreaterThan(2);
        assertThat(read(files)).isEqualTo(log);
    }

    @Test
    void keyPagesKnowEveryKeyAndNoOther() {
        keys = 1_000_000;
        ArchiveFile file = write(800);
        List<KeyPage> pages = await(file.footer()).topic("table").keys().stream()
                .map(part -> await(file.read(part, KeyPage.class)))
                .toList();
        Predicate<String> isListed = key -> {
            int crc = new Records().crc(Unpooled.copiedBuffer(key, UTF_8), 0, key.length());
            return pages.get(KeyPage.numberFor(crc, pages.size()))
                    .blocksWith(crc)
                    .findAny()
                    .isPresent();
        };
        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(log)
                .filteredOn(kept -> kept.topic.equals("table") && kept.key != null)
                .allMatch(kept -> isListed.test(kept.key));
        assertThat(IntStream.range(0, 1000).mapToObj(i -> "other" + i)).noneMatch(isListed);
    }

    @Test
    void damageAnywhereAndLossNameTheFile() {
        ArchiveFile file = write(3);
        await(file.check());
        byte[] bytes = world.objectStore().files().get(file.name());
        for (int at = 0; at < bytes.length; at += 7) {
            bytes[at] ^= 4;
            assertThatThrownBy(() -> await(file.check())).hasMessageContaining(file.name() + " is damaged");
            bytes[at] ^= 4;
        }
        world.objectStore().files().put(file.name(), Arrays.copyOf(bytes, bytes.length - 1));
        assertThatThrownBy(() -> await(file.check())).hasMessageContaining(file.name() + " is damaged");
        world.objectStore().files().clear();
        assertThatThrownBy(() -> await(file.check())).hasMessageContaining(file.name() + " is missing");
    }

    @ParameterizedTest
    @ValueSource(ints = {30 * 96, 1 << 20})
    void mergesKeepEachKeysLastMessageWhereItWas(int tableBytes) {
        List<ArchiveFile> files = List.of(write(60), write(60), write(1), write(20));
        long tombstonesBelow = log.size() - 40;
        for (long cleanTo = 0; cleanTo < log.size(); ) {
            List<ArchiveFile> outputs = new ArrayList<>();
            Merge.Rules rules = new Merge.Rules(topics, cleanTo, cleanTo, true, tombstonesBelow, 40_000, tableBytes);
            long reached = await(Merge.run(
                            loop, files, rules, written -> put(written).thenAccept(outputs::add)))
                    .cleanTo();
            assertThat(reached).isGreaterThan(cleanTo);
            cleanTo = reached;
            files = outputs;
        }
        Map<String, Long> last = new HashMap<>();
        log.stream().filter(kept -> kept.topic.equals("table")).forEach(kept -> last.put(kept.key, kept.position));
        assertThat(read(files))
                .hasSizeLessThan(log.size())
                .isEqualTo(log.stream()
                        .filter(kept -> !kept.topic.equals("table")
                                || kept.key == null
                                || (last.get(kept.key) == kept.position
                                        && (kept.value != null || kept.position >= tombstonesBelow)))
                        .toList());
        assertThat(page(files.get(files.size() - 1), "table").after()).isEqualTo(counts.get("table"));
    }

    /** After each pass, also one that runs out of memory, no key repeats for Weft's readers as far as it says. */
    @ParameterizedTest
    @ValueSource(ints = {30 * 104, 1 << 20})
    void mergesFlagWhatAnotherPartitionReplacesAndThenDropWhatIsHidden(int tableBytes) {
        scatters = true;
        List<ArchiveFile> files = List.of(write(60), write(60), write(1), write(20));
        long floor = log.size() - 100;
        Topic table = topics.get("table").withFloors(0, new long[] {0, floor});
        List<Kept> all = log.stream().filter(kept -> kept.topic.equals("table")).toList();
        for (long cleanTo = 0; cleanTo < log.size(); ) {
            long reached = cleanTo;
            List<ArchiveFile> outputs = new ArrayList<>();
            Merge.Rules rules = new Merge.Rules(Map.of("table", table), cleanTo, cleanTo, true, 0, 40_000, tableBytes);
            long next = cleanTo = await(Merge.run(
                            loop, files, rules, written -> put(written).thenAccept(outputs::add)))
                    .cleanTo();
            assertThat(next).isGreaterThan(reached);
            files = outputs;
            assertThat(read(files))
                    .filteredOn(kept -> !kept.isReplaced && kept.key != null)
                    .noneMatch(kept -> later(all, kept).anyMatch(other -> other.position < next));
            assertThat(read(files))
                    .map(Kept::position)
                    .containsAll(all.stream()
                            .filter(kept -> kept.partition == 1 && kept.position >= next && kept.position < floor)
                            .map(Kept::position)
                            .toList());
        }
        assertThat(read(files))
                .anyMatch(Kept::isReplaced)
                .isEqualTo(all.stream()
                        .filter(kept -> kept.position >= table.floor(kept.partition))
                        .filter(kept -> later(all, kept).noneMatch(other -> other.partition == kept.partition))
                        .map(kept -> later(all, kept).findAny().isPresent() ? kept.flagged() : kept)
                        .toList());

        List<ArchiveFile> joined = new ArrayList<>();
        await(Merge.run(
                loop,
                files,
                Merge.Rules.joining(Map.of("table", table), floor, 1 << 20),
                written -> put(written).thenAccept(joined::add)));
        assertThat(read(joined)).isEqualTo(read(files));
    }

    /** Nodes of release 0.5 must be able to read the files, and the cleaning that flags must find the hidden messages. */
    @Test
    void aMergeThatMayNotFlagKeepsHiddenMessages() {
        scatters = true;
        List<ArchiveFile> files = List.of(write(60));
        Topic table = topics.get("table").withFloors(0, new long[] {0, log.size()});
        List<ArchiveFile> outputs = new ArrayList<>();
        Merge.Rules rules = new Merge.Rules(Map.of("table", table), 0, 0, false, 0, 1 << 20, 1 << 20);
        await(Merge.run(loop, files, rules, written -> put(written).thenAccept(outputs::add)));

        assertThat(await(outputs.get(0).footer()).version()).isEqualTo(1);
        assertThat(read(outputs))
                .noneMatch(Kept::isReplaced)
                .containsAll(log.stream()
                        .filter(kept -> kept.topic.equals("table") && kept.partition == 1)
                        .toList());
    }

    private static Stream<Kept> later(List<Kept> all, Kept than) {
        return all.stream()
                .filter(kept -> kept.position > than.position && kept.key != null && kept.key.equals(than.key));
    }

    @Test
    void aMergeCountsWhatFloorsHideAsBeforeTheFile() {
        List<ArchiveFile> files = List.of(write(50), write(50));
        long floor = files.get(1).info().from();
        Merge.Rules rules = new Merge.Rules(
                Map.of("events", topics.get("events").withFloors(floor, new long[0])), 0, 0, true, 0, 1 << 20, 1 << 20);
        List<ArchiveFile> outputs = new ArrayList<>();
        await(Merge.run(loop, files, rules, written -> put(written).thenAccept(outputs::add)));
        assertThat(read(outputs))
                .isEqualTo(log.stream()
                        .filter(kept -> kept.topic.equals("events") && kept.position >= floor)
                        .toList());
        assertThat(page(outputs.get(0), "events").before())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("position")
                .isEqualTo(page(files.get(1), "events").before());
    }

    /** A reader holds one expanded section of each of its topics. */
    @Test
    void aMergeKeepsSectionsWithinHalfAFile() {
        List<ArchiveFile> outputs = new ArrayList<>();
        Merge.Rules rules = Merge.Rules.joining(topics, 0, 40_000);
        await(Merge.run(
                loop, List.of(write(500)), rules, written -> put(written).thenAccept(outputs::add)));

        assertThat(read(outputs)).isEqualTo(log);
        assertThat(await(outputs.get(0).footer()).sections())
                .map(blocks ->
                        blocks.stream().mapToLong(Footer.Block::plainBytes).sum())
                .allSatisfy(bytes -> assertThat(bytes).isLessThan(30_000));
    }

    private ArchiveFile write(int batches) {
        FileWriter writer = new FileWriter(loop.allocator(), log.size(), 64 << 10);
        NAMES.forEach(name -> writer.addTopic(topics.get(name), Numbering.DENSE, counts.get(name), List.of()));
        for (int i = 0; i < batches; i++) {
            long first = log.size();
            BatchBuilder builder = new BatchBuilder(loop.allocator(), 0);
            IntStream.rangeClosed(0, world.random().nextInt(12)).forEach(message -> publish(builder));
            ByteBuf bytes = builder.finish(Compression.values()[i % 3]);
            Batches.stamp(bytes, 0, 7, 1000 + first);
            BatchReader batch = new BatchReader().wrap(bytes, 0, bytes.writerIndex());
            IntStream.range(0, batch.messages()).forEach(message -> writer.add(first + message, batch, message));
        }
        ArchiveFile file = await(put(writer.finish(log.size())));
        NAMES.forEach(name -> counts.put(name, page(file, name).after()));
        return file;
    }

    private void publish(BatchBuilder builder) {
        SplittableRandom random = world.random();
        String topic = NAMES.get(random.nextInt(21) / 10);
        String key = random.nextInt(20) == 0 ? null : "key" + random.nextInt(keys);
        String value = random.nextInt(5) == 0 ? null : "v".repeat(random.nextInt(80)) + log.size();
        int routing = key == null || scatters ? random.nextInt(1000) : Routing.ofKey(key.getBytes(UTF_8));
        builder.add(
                topic,
                routing,
                log.size(),
                key == null ? null : key.getBytes(UTF_8),
                List.of(),
                value == null ? null : value.getBytes(UTF_8),
                0,
                value == null ? 0 : value.length());
        long offset = offsets.merge(topic + routing % PARTITIONS, 1L, Long::sum) - 1;
        log.add(new Kept(log.size(), topic, routing % PARTITIONS, offset, 1000 + log.size(), key, value, false));
    }

    private List<Kept> read(List<ArchiveFile> files) {
        List<Rows> blocks = new ArrayList<>();
        for (ArchiveFile file : files) {
            Footer footer = await(file.footer());
            ByteBuf stored = Unpooled.wrappedBuffer(world.objectStore().files().get(file.name()));
            footer.blocks()
                    .forEach(block -> blocks.add(new Rows(
                            footer.topicOf(block), new PartDecoder().rows(stored, 0, block.part(), loop.allocator()))));
        }
        List<Kept> read = new ArrayList<>();
        for (MergedRows merged = new MergedRows(blocks, (topic, partition) -> 0); merged.next(); ) {
            Rows rows = merged.rows();
            int row = merged.row();
            Body body = rows.body(row, new Body());
            read.add(new Kept(
                    rows.position(row),
                    rows.topic(),
                    rows.partition(row),
                    rows.offset(row),
                    rows.firstSequence(row) + rows.place(row),
                    text(body.key()),
                    text(body.value()),
                    rows.isReplaced(row)));
        }
        return read;
    }

    private static @Nullable String text(byte @Nullable [] bytes) {
        return bytes == null ? null : new String(bytes, UTF_8);
    }

    private TopicPage page(ArchiveFile file, String topic) {
        return await(file.read(await(file.footer()).topic(topic).page(), TopicPage.class));
    }

    private CompletableFuture<ArchiveFile> put(FileWriter.Written written) {
        String name = "file-" + world.objectStore().files().size();
        return store.put(name, written.bytes()).thenApply(done -> ArchiveFile.in(store, name, written.info()));
    }

    private <T> T await(CompletableFuture<T> future) {
        world.runUntil("it has ended", Duration.ofMinutes(1), future::isDone);
        return future.join();
    }
}
