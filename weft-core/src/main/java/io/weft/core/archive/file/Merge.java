package io.weft.core.archive.file;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.archive.file.KeyHistories.Fate;
import io.weft.core.host.Steps;
import io.weft.protocol.batch.Body;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites files into fewer, without what floors hide, and for compacted topics with only each key's last message. What stays has the
 * position and the offset that it had. It reads twice: first to find each key's last position, and then to copy.
 *
 * <p>As in Kafka, a key counts within its partition, and a message with no value is a tombstone. A message with no key stays.
 * A message that a later one replaces only in another partition stays for Kafka's consumers, and is {@linkplain Rows#isReplaced flagged}.
 * A hidden message stays until it has replaced all older ones of its key.
 */
public final class Merge {
    private final Loop loop;
    private final Rules rules;
    private final Function<FileWriter.Written, CompletableFuture<?>> sink;
    private final KeyHistories keys;
    private final HiddenKeys hidden;
    private final PartDecoder decoder = new PartDecoder();
    private final Body body = new Body();
    private final Map<String, Long> tombstoneEnds = new TreeMap<>();
    /** By topic, the position below which hidden messages go. */
    private final Map<String, Long> reaches = new HashMap<>();

    private @Nullable FileWriter writer;
    private long writtenTo;
    private long cleanTo;
    private long keptTombstones;
    private long firstKept = Long.MAX_VALUE;

    /**
     * What to keep.
     *
     * @param topics by name. The messages of any other topic are dropped
     * @param cleanTo below this position no key repeats, as an earlier merge found. Or 0
     * @param flaggedTo below this position that is so for Weft's readers too
     * @param flags whether it flags messages, which takes format 6. Then {@code cleanTo} must be no higher than {@code flaggedTo}
     * @param tombstonesBelow tombstones below this position go. It must be 0 if a file before the first has messages of these topics
     * @param fileBytes an output takes inputs while they would fit in this size
     * @param tableBytes the heap for keys. When that is full, only the keys in it are compacted further
     */
    public record Rules(
            Map<String, Topic> topics,
            long cleanTo,
            long flaggedTo,
            boolean flags,
            long tombstonesBelow,
            long fileBytes,
            long tableBytes) {
        /** It looks at no key. Any other merge of a compacted topic must begin with its first file. */
        public static Rules joining(Map<String, Topic> topics, long flaggedTo, long fileBytes) {
            return new Rules(topics, Long.MAX_VALUE, flaggedTo, false, 0, fileBytes, 0);
        }
    }

    /**
     * How far it got.
     *
     * @param cleanTo below this position no key repeats in the outputs
     * @param tombstoneEnds for each topic that lost a tombstone, one past the last one's position
     * @param keptTombstones how many have yet to expire
     * @param firstKept the position of the outputs' first message, or the largest long
     */
    public record Result(long cleanTo, Map<String, Long> tombstoneEnds, long keptTombstones, long firstKept) {}

    private record Pages(Topic topic, TopicPage counts, SlotPage slots) {}

    private Merge(Loop loop, Rules rules, HiddenKeys hidden, Function<FileWriter.Written, CompletableFuture<?>> sink) {
        this.loop = loop;
        this.rules = rules;
        this.sink = sink;
        this.keys = new KeyHistories(rules.tableBytes - hidden.bytes());
        this.hidden = hidden;
    }

    /**
     * Merges one or more files, whose ranges rise and do not overlap.
     *
     * @param sink takes over each output. The merge goes on once its future has completed
     */
    public static CompletableFuture<Result> run(
            Loop loop, List<ArchiveFile> inputs, Rules rules, Function<FileWriter.Written, CompletableFuture<?>> sink) {
        return run(loop, inputs, rules, new HiddenKeys(0), sink);
    }

    /** The same, where hidden messages that the inputs may lack replace older ones too. Their keys count against the heap for keys. */
    public static CompletableFuture<Result> run(
            Loop loop,
            List<ArchiveFile> inputs,
            Rules rules,
            HiddenKeys hidden,
            Function<FileWriter.Written, CompletableFuture<?>> sink) {
        return new Merge(loop, rules, hidden, sink).run(inputs);
    }

    private CompletableFuture<Result> run(List<ArchiveFile> inputs) {
        cleanTo = Math.min(hidden.end(), inputs.get(inputs.size() - 1).info().to());
        return Steps.forEach(loop, inputs, this::findLast)
                .thenCompose(found -> Steps.forEach(loop, inputs, this::copy))
                .thenCompose(copied -> endOutput())
                .thenApply(copied -> new Result(cleanTo, tombstoneEnds, keptTombstones, firstKept))
                .whenComplete((result, thrown) -> {
                    if (writer != null) {
                        writer.close();
                    }
                });
    }

    private CompletableFuture<?> findLast(ArchiveFile file) {
        return file.footer()
                .thenCompose(footer -> scan(file, footer, block -> block.end() > rules.cleanTo, this::noteKey));
    }

    private void noteKey(Rows rows, int row) {
        Topic topic = rules.topics.get(rows.topic());
        byte[] key = topic == null || rows.position(row) < rules.cleanTo ? null : keyOf(topic, rows, row);
        if (topic != null && key != null && !keys.note(topic.name(), key, placeOf(rows, row))) {
            cleanTo = Math.min(cleanTo, rows.position(row));
        }
    }

    /** Null unless the message takes part in compaction. */
    private byte @Nullable [] keyOf(Topic topic, Rows rows, int row) {
        return topic.settings().compact() ? rows.body(row, body).key() : null;
    }

    private static LastPositions.Last placeOf(Rows rows, int row) {
        return new LastPositions.Last(rows.position(row), rows.partition(row));
    }

    private CompletableFuture<?> copy(ArchiveFile file) {
        return file.footer()
                .thenCompose(footer -> pages(file, footer)
                        .thenCompose(pages -> outputFor(file, pages))
                        .thenCompose(out -> file.read(footer.times(), OrderTimes.class)
                                .thenCompose(times -> {
                                    for (int mark = 0; mark < times.positions().length; mark++) {
                                        out.addTime(times.positions()[mark], times.wallMs()[mark]);
                                    }
                                    return scan(file, footer, block -> true, (rows, row) -> copyRow(rows, row, out));
                                })));
    }

    private CompletableFuture<List<Pages>> pages(ArchiveFile file, Footer footer) {
        return Steps.all(footer.topics().stream()
                .filter(entry -> rules.topics.containsKey(entry.name()))
                .map(entry -> file.read(entry.page(), TopicPage.class)
                        .thenCombine(
                                file.read(entry.slots(), SlotPage.class),
                                (counts, slots) ->
                                        new Pages(requireNonNull(rules.topics.get(entry.name())), counts, slots)))
                .toList());
    }

    /** An output ends where messages were lost between two inputs, since only the later one's counts tell of them. */
    private CompletableFuture<FileWriter> outputFor(ArchiveFile file, List<Pages> pages) {
        FileWriter open = writer;
        boolean joins = open != null
                && open.bytes() + file.info().bytes() <= rules.fileBytes
                && pages.stream().allMatch(page -> open.meets(page.topic, page.counts));
        return (joins ? completedFuture(true) : endOutput()).thenApply(ready -> {
            FileWriter out = writer != null
                    ? writer
                    : new FileWriter(loop.allocator(), file.info().from(), rules.fileBytes);
            writer = out;
            writtenTo = file.info().to();
            pages.forEach(page -> out.addPage(page.topic, page.counts, page.slots));
            return out;
        });
    }

    private CompletableFuture<?> endOutput() {
        FileWriter out = writer;
        writer = null;
        return out == null ? completedFuture(true) : sink.apply(out.finish(writtenTo));
    }

    private void copyRow(Rows rows, int row, FileWriter out) {
        Topic topic = rules.topics.get(rows.topic());
        // A recovery may have listed the file with an earlier end.
        if (topic == null || rows.position(row) >= writtenTo) {
            return;
        }
        long position = rows.position(row);
        boolean isHidden = position < topic.floor(rows.partition(row));
        if (isHidden && position < reaches.computeIfAbsent(topic.name(), name -> reachIn(topic))) {
            out.trim(rows, row);
            return;
        }
        byte[] key = keyOf(topic, rows, row);
        Fate fate = key == null ? Fate.LAST : keys.fateOf(topic.name(), key, placeOf(rows, row));
        // A hidden message leaves no gap, so that the count at its floor stays exact.
        if (fate == Fate.REPLACED && !isHidden) {
            return;
        }
        if (key != null && body.valueLength() < 0) {
            if (position < Math.min(cleanTo, rules.tombstonesBelow)) {
                tombstoneEnds.put(topic.name(), position + 1);
                return;
            }
            keptTombstones++;
        }
        firstKept = Math.min(firstKept, position);
        boolean isReplaced = fate != Fate.LAST || (key != null && hidden.hasLater(topic.name(), key, position));
        out.copy(rows, row, rows.isReplaced(row) || (rules.flags && isReplaced));
    }

    private long reachIn(Topic topic) {
        long flaggedTo = rules.flags ? Math.max(rules.flaggedTo, cleanTo) : rules.flaggedTo;
        return topic.settings().compact() ? Math.max(topic.lowestFloor(), flaggedTo) : Long.MAX_VALUE;
    }

    /** Shows the messages of each section that has a wanted block, by position. */
    private CompletableFuture<Void> scan(
            ArchiveFile file, Footer footer, Predicate<Footer.Block> wanted, ObjIntConsumer<Rows> viewer) {
        return Steps.forEach(
                loop,
                footer.sections(),
                section -> section.stream().noneMatch(wanted)
                        ? completedFuture(true)
                        : file.show(footer, section, decoder, loop.allocator(), viewer));
    }
}
