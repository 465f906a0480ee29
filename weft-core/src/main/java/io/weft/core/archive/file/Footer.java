package io.weft.core.archive.file;

import static io.weft.protocol.wire.MalformedException.require;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last {@link Part} of a file, which lists the others. Whoever refers to a part has its checksum, from the manifest down.
 *
 * <pre>
 * sections  for each: its blocks of {@link Rows}, by topic and partition, and then their {@link KeysOnly} copies
 * topics    for each: its {@link TopicPage}, its {@link SlotPage} and its {@link KeyPage}s
 * times     {@link OrderTimes}
 * footer
 * </pre>
 *
 * <p>A reader of one topic wants that topic's bytes together, and a reader of the whole log wants to merge in little memory. So a
 * file is sorted only within a section, which is a few MiB of consecutive positions.
 *
 * @param sectionEnds the position after each section
 * @param blocks in the order in which they lie in the file
 */
@Sized
public record Footer(int version, long[] sectionEnds, List<Block> blocks, List<TopicEntry> topics, Part times) {
    static final int VERSION = 1;
    /** The same layout, for a file in which a row is {@linkplain Rows#isReplaced flagged}. */
    static final int WITH_FLAGS = 2;

    public Footer {
        require(version == VERSION || version == WITH_FLAGS, "unknown version of an archive file");
    }

    /**
     * Messages of one topic.
     *
     * @param topic its place among the footer's
     * @param first the lowest position
     * @param end one past the highest
     */
    @Sized
    public record Block(
            int section,
            int topic,
            int firstPartition,
            int lastPartition,
            long first,
            long end,
            int plainBytes,
            Part part,
            @Added @Nullable KeysOnly keysOnly) {
        /** The smallest block that has its keys. */
        public Block forKeys() {
            return keysOnly == null ? this : with(keysOnly.plainBytes, keysOnly.part, null);
        }

        Block with(int newPlainBytes, Part newPart, @Nullable KeysOnly copy) {
            return new Block(section, topic, firstPartition, lastPartition, first, end, newPlainBytes, newPart, copy);
        }
    }

    /** A copy of a conditional topic's block without headers and values, from which a shard loads its keys. There is none unless it halves the block. */
    @Sized
    public record KeysOnly(int plainBytes, Part part) {}

    @Sized
    public record TopicEntry(String name, Part page, Part slots, List<Part> keys) {}

    public String topicOf(Block block) {
        return topics.get(block.topic).name;
    }

    public @Nullable TopicEntry topic(String name) {
        return topics.stream()
                .filter(topic -> topic.name.equals(name))
                .findFirst()
                .orElse(null);
    }

    /** The blocks of each section. */
    public Collection<List<Block>> sections() {
        return sections(blocks.stream());
    }

    public static Collection<List<Block>> sections(Stream<Block> some) {
        return some.collect(Collectors.groupingBy(Block::section, TreeMap::new, Collectors.toList()))
                .values();
    }
}
