package io.weft.core.archive.file;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.host.Steps;
import io.weft.protocol.batch.Body;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.Topic;
import java.util.BitSet;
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
 * A tombstone stays while any partition has an older value of its key.
 */
public final class Merge {
    /** Where keys meet that moved to another partition when partitions were added. */
    private static final int ANY_PARTITION = -1;

    private final Loop loop;
    private final Rules rules;
    private final Function<FileWriter.Written, CompletableFuture<?>> sink;
    private final LastPositions last = new LastPositions();
    private final NeededTombstones tombstones;
    private final long mostKeys;
    private final PartDecoder decoder = new PartDecoder();
    private final Body body = new Body();
    private final Map<String, Long> tombstoneEnds = new TreeMap<>();
    private final Map<String, UnevenFloors> uneven = new TreeMap<>();
    private @Nullable FileWriter writer;
    private long writtenTo;
    private long cleanTo;
    private long keptTombstones;

    /**
     * What to keep.
     *
     * @param topics by name. The messages of any other topic are dropped
     * @param cleanTo below this position no key repeats, as an earlier merge found. Or 0
     * @param tombstonesBelow tombstones below this position go. It must be 0 if a file before the first has messages of these topics
     * @param fileBytes an output takes inputs while they would fit in this size
     * @param tableBytes the heap for keys. When that is full, only the keys in it are compacted further
     */
    public record Rules(
            Map<String, Topic> topics, long cleanTo, long tombstonesBelow, long fileBytes, long tableBytes) {
        /** Any other merge of a compacted topic must begin with its first file. */
        boolean onlyJoins() {
            return cleanTo == Long.MAX_VALUE;
        }
    }

    /**
     * How far it got.
     *
     * @param cleanTo below this position no key repeats in the outputs
     * @param tombstoneEnds for each topic that lost a tombstone, one past the last one's position
     * @param keptTombstones how many have yet to expire
     */
    public record Result(long cleanTo, Map<String, Long> tombstoneEnds, long keptTombstones) {}

    private record Pages(Topic topic, TopicPage counts, SlotPage slots) {}

    /**
     * The stretch in which some of a compacted topic's partitions hide messages, and others do not.
     *
     * @param lastHidden by partition, the position of its last hidden message
     * @param withTombstone the partitions in which a hidden tombstone has stayed so far
     */
    private record UnevenFloors(long from, long to, long[] lastHidden, BitSet withTombstone) {
        UnevenFloors(Topic topic) {
            this(topic.floorOfTombstones(), topic.highestFloor(), new long[topic.mostPartitions()], new BitSet());
        }
    }

    private Merge(Loop loop, long inputBytes, Rules rules, Function<FileWriter.Written, CompletableFuture<?>> sink) {
        this.loop = loop;
        this.rules = rules;
        this.sink = sink;
        rules.topics.values().stream()
                .filter(topic -> topic.floorOfTombstones() != Long.MAX_VALUE)
                .forEach(topic -> uneven.put(topic.name(), new UnevenFloors(topic)));
        long dueBelow = uneven.values().stream().mapToLong(UnevenFloors::to).reduce(rules.tombstonesBelow, Math::max);
        long filterBytes = dueBelow == 0 || rules.onlyJoins() ? 0 : Math.min(rules.tableBytes / 4, 2 * inputBytes);
        this.tombstones = new NeededTombstones(filterBytes, dueBelow);
        this.mostKeys = (rules.tableBytes - filterBytes) / LastPositions.KEY_BYTES;
    }

    /**
     * Merges one or more files, whose ranges rise and do not overlap.
     *
     * @param sink takes over each output. The merge goes on once its future has completed
     */
    public static CompletableFuture<Result> run(
            Loop loop, List<ArchiveFile> inputs, Rules rules, Function<FileWriter.Written, CompletableFuture<?>> sink) {
        long inputBytes = inputs.stream().mapToLong(file -> file.info().bytes()).sum();
        return new Merge(loop, inputBytes, rules, sink).run(inputs);
    }

    private CompletableFuture<Result> run(List<ArchiveFile> inputs) {
        cleanTo = inputs.get(inputs.size() - 1).info().to();
        return Steps.forEach(loop, inputs, this::findLast)
                .thenCompose(found -> Steps.forEach(loop, inputs, this::copy))
                .thenCompose(copied -> endOutput())
                .thenApply(copied -> new Result(cleanTo, tombstoneEnds, keptTombstones))
                .whenComplete((result, thrown) -> {
                    if (writer != null) {
                        writer.close();
                    }
                });
    }

    private CompletableFuture<?> findLast(ArchiveFile file) {
        return file.footer()
                .thenCompose(footer -> scan(
                        file,
                        footer,
                        block -> block.end() > rules.cleanTo || mayNeedTombstone(footer.topicOf(block), block.first()),
                        this::noteKey));
    }

    private boolean mayNeedTombstone(String name, long position) {
        Topic topic = rules.topics.get(name);
        UnevenFloors floors = rules.onlyJoins() ? null : uneven.get(name);
        return position < Math.max(rules.tombstonesBelow, floors == null ? 0 : floors.to)
                && topic != null
                && topic.mostPartitions() > 1;
    }

    private void noteKey(Rows rows, int row) {
        Topic topic = rules.topics.get(rows.topic());
        long position = rows.position(row);
        UnevenFloors floors = uneven.get(rows.topic());
        if (topic != null && floors != null && position < topic.floor(rows.partition(row))) {
            floors.lastHidden[rows.partition(row)] = position;
        }
        byte[] key = topic != null && topic.settings().compact()
                ? rows.body(row, body).key()
                : null;
        if (topic == null || key == null) {
            return;
        }
        if (body.valueLength() < 0 && mayNeedTombstone(topic.name(), position)) {
            tombstones.onExpired(topic.name(), key);
        }
        if (position >= rules.cleanTo) {
            noteLast(topic.name(), rows.partition(row), key, position);
            if (mayHaveMoved(topic, key, rows.routing(row))) {
                noteLast(topic.name(), ANY_PARTITION, key, position);
            }
        }
    }

    private void noteLast(String topic, int partition, byte[] key, long position) {
        if (last.size() < mostKeys || last.get(topic, partition, key) >= 0) {
            last.put(topic, partition, key, position);
        } else {
            cleanTo = Math.min(cleanTo, position);
        }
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
        if (rows.position(row) < topic.floor(rows.partition(row))) {
            copyHidden(topic, rows, row, out);
        } else if (!topic.settings().compact() || survives(topic, rows, row)) {
            out.copy(rows, row);
        }
    }

    /**
     * A hidden tombstone stays while another partition has an older value of its key. Its partition's last hidden message then stays too,
     * unseen, so that the count at the floor lies in no gap. One that added partitions have moved ages like any other, since a reader may
     * have the value from earlier files or from the log.
     */
    private void copyHidden(Topic topic, Rows rows, int row, FileWriter out) {
        UnevenFloors floors = uneven.get(topic.name());
        int partition = rows.partition(row);
        if (floors == null || rows.position(row) < floors.from) {
            out.trim(rows, row);
        } else if (rules.onlyJoins() || keepsHidden(topic, rows, row)) {
            floors.withTombstone.set(partition);
            out.copy(rows, row);
        } else if (!floors.withTombstone.get(partition)) {
            out.trim(rows, row);
        } else if (rows.position(row) == floors.lastHidden[partition]) {
            out.copy(rows, row);
        } else {
            out.hide(rows, row);
        }
    }

    private boolean keepsHidden(Topic topic, Rows rows, int row) {
        byte[] key = rows.isTombstone(row, body) ? body.key() : null;
        if (key == null) {
            return false;
        }
        return hasMoved(topic, key, rows, row)
                ? keepsTombstone(topic, key, rows.position(row))
                : !isReplaced(topic, key, rows, row) && tombstones.isNeeded(topic.name(), key);
    }

    /** Whether a message's key had another partition before partitions were added. */
    private static boolean hasMoved(Topic topic, byte[] key, Rows rows, int row) {
        int routing = rows.routing(row);
        return mayHaveMoved(topic, key, routing)
                && topic.spans().stream()
                        .anyMatch(span -> span.from() <= rows.position(row)
                                && routing % span.partitions() != rows.partition(row));
    }

    private boolean isReplaced(Topic topic, byte[] key, Rows rows, int row) {
        long position = rows.position(row);
        return last.get(topic.name(), rows.partition(row), key) > position
                || (mayHaveMoved(topic, key, rows.routing(row))
                        && last.get(topic.name(), ANY_PARTITION, key) > position);
    }

    private boolean survives(Topic topic, Rows rows, int row) {
        long position = rows.position(row);
        byte[] key = rows.body(row, body).key();
        if (key == null) {
            return true;
        }
        if (isReplaced(topic, key, rows, row)) {
            return false;
        }
        if (body.valueLength() < 0) {
            return keepsTombstone(topic, key, position);
        }
        tombstones.onValue(topic.name(), key);
        return true;
    }

    /** Also counts it if it has yet to expire, and notes it as dropped if it goes. */
    private boolean keepsTombstone(Topic topic, byte[] key, long position) {
        if (position >= Math.min(cleanTo, rules.tombstonesBelow)) {
            keptTombstones++;
        } else if (!tombstones.isNeeded(topic.name(), key)) {
            tombstoneEnds.put(topic.name(), position + 1);
            return false;
        }
        return true;
    }

    private static boolean mayHaveMoved(Topic topic, byte[] key, int routing) {
        return topic.spans().size() > 1 && routing == Routing.ofKey(key);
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
