package io.weft.core.epochlog;

import java.util.List;

/**
 * The names of all topics that are counted below a position. The entry of a batch from before format 4 has only a short hash of
 * its topic's name, so a feed needs these to pass over the old batches of other feeds without reading them.
 */
public record ListedTopics(long end, List<String> names) {
    public static final ListedTopics UNKNOWN = new ListedTopics(0, List.of());
}
