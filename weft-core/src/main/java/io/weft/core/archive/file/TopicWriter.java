package io.weft.core.archive.file;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** What a {@link FileWriter} keeps of one topic. */
final class TopicWriter {
    final int number;
    final List<Partition> partitions = new ArrayList<>();
    final List<TopicPage.Run> runs = new ArrayList<>();
    final IntArrayList keyCrcs = new IntArrayList();
    final IntArrayList keyBlocks = new IntArrayList();

    /** By slot, the last message of the open section. */
    final Int2IntMap lastRows = new Int2IntOpenHashMap();

    final List<SlotPage.Last> inSections = new ArrayList<>();
    private final Int2ObjectMap<SlotPage.Last> hidden = new Int2ObjectOpenHashMap<>();
    private final List<Long> slotsBefore;
    Topic topic;
    Numbering numbering = Numbering.DENSE;

    /** The counts at the end of the last file that was merged in. They include what the merge left out. */
    private List<Place> merged = List.of();

    static final class Partition {
        /** Its messages in the open section. */
        final IntArrayList rows = new IntArrayList();

        Place before;

        /** With all that is in blocks. */
        final PartitionCount count;

        Partition(Place before) {
            this.before = before;
            this.count = new PartitionCount(before);
        }

        boolean isEmpty() {
            return rows.isEmpty() && count.messages() == before.messages();
        }
    }

    TopicWriter(int number, Topic topic, List<Long> slotEnds) {
        this.slotsBefore = slotEnds.isEmpty() ? Collections.nCopies(Slots.COUNT, 0L) : slotEnds;
        this.number = number;
        this.topic = topic;
    }

    void update(Topic latest, Numbering more, List<Place> before) {
        topic = latest;
        numbering = numbering.plus(more);
        before.stream().skip(partitions.size()).forEach(place -> partitions.add(new Partition(place)));
    }

    /** Whether no message lies between the last file that was merged in and the next, or only hidden ones do. */
    boolean meets(TopicPage next) {
        return IntStream.range(0, next.before().size()).allMatch(i -> {
            Place end = i < merged.size() ? merged.get(i) : Place.ofCount(0, 0);
            Place begin = next.before().get(i);
            return isAllHidden(i, begin) || (begin.messages() == end.messages() && begin.lastEnd() == end.lastEnd());
        });
    }

    void goOnWith(TopicPage next) {
        IntStream.range(0, next.before().size())
                .filter(i -> isAllHidden(i, next.before().get(i)))
                .forEach(i -> partitions.set(i, new Partition(next.before().get(i))));
        merged = next.after();
    }

    private boolean isAllHidden(int partition, Place count) {
        return count.lastEnd() <= topic.floor(partition)
                && (partition >= partitions.size() || partitions.get(partition).isEmpty());
    }

    void hide(SlotPage.Last message) {
        hidden.merge(
                message.partition() * Slots.COUNT + message.slot(),
                message,
                (one, other) -> one.end() > other.end() ? one : other);
    }

    SlotPage slotPage() {
        return new SlotPage(slotsBefore, inSections, List.copyOf(hidden.values()));
    }

    List<Long> slotsAfter() {
        List<Long> ends = new LongArrayList(slotsBefore);
        inSections.forEach(last -> ends.set(last.slot(), last.end()));
        return ends;
    }

    TopicPage page(long to) {
        List<Place> after = IntStream.range(0, partitions.size())
                .mapToObj(i -> i < merged.size() && merged.get(i).lastEnd() <= to
                        ? merged.get(i)
                        : partitions.get(i).count.at(to, numbering))
                .map(place -> place.position() > to ? place.at(to, numbering) : place)
                .toList();
        return new TopicPage(
                numbering,
                partitions.stream().map(partition -> partition.before).toList(),
                after,
                runs);
    }
}
