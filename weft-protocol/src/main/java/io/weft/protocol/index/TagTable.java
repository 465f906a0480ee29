package io.weft.protocol.index;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Readers by what they want, for one loop. It finds those that a tag may match without looking at the readers of other
 * topics, so one pass over some batches serves them all.
 */
public final class TagTable<T> {
    private final Map<T, Row<T>> rows = new LinkedHashMap<>();

    /** Those that name no topic are under {@link Tags#ANY}. */
    private final IntObjectMap<List<Row<T>>> byHash = new IntObjectHashMap<>();

    private static final class Row<T> {
        final T reader;
        final Slots slots;
        final int[] hashes;

        Row(T reader, Filter filter) {
            this.reader = reader;
            this.slots = filter.slots();
            this.hashes = filter.topics().isEmpty()
                    ? new int[] {Tags.ANY}
                    : filter.topics().stream().mapToInt(Tags::hash).distinct().toArray();
        }

        boolean mayWantTopicOf(int tag) {
            for (int hash : hashes) {
                if (Tags.mayHoldTopic(tag, hash)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The reader must be new to the table. */
    public void add(T reader, Filter filter) {
        Row<T> row = new Row<>(reader, filter);
        rows.put(reader, row);
        for (int hash : row.hashes) {
            byHash.computeIfAbsent(hash, unused -> new ArrayList<>(2)).add(row);
        }
    }

    public void remove(T reader) {
        Row<T> row = rows.remove(reader);
        for (int i = 0; row != null && i < row.hashes.length; i++) {
            byHash.computeIfPresent(row.hashes[i], (hash, some) -> some.remove(row) && some.isEmpty() ? null : some);
        }
    }

    /** A view. */
    public Collection<T> readers() {
        return rows.keySet();
    }

    /** Visits each reader that may want a batch with this tag, once. The visitor must not change the table. */
    public void forEach(int tag, Consumer<T> visitor) {
        if (Tags.topicHash(tag) != Tags.ANY) {
            visit(byHash.get(Tags.topicHash(tag)), tag, visitor);
            visit(byHash.get(Tags.ANY), tag, visitor);
            return;
        }
        for (Row<T> row : rows.values()) {
            if (row.mayWantTopicOf(tag)) {
                visitor.accept(row.reader);
            }
        }
    }

    private void visit(@Nullable List<Row<T>> some, int tag, Consumer<T> visitor) {
        for (int i = 0; some != null && i < some.size(); i++) {
            if (Tags.mayHoldSlots(tag, some.get(i).slots)) {
                visitor.accept(some.get(i).reader);
            }
        }
    }
}
