package io.weft.protocol.memory;

import java.util.Locale;

/**
 * Everything that a node's memory is spent on. A weight is a use's part of the heap or of the buffers, relative to the
 * other uses that the node's roles have.
 */
public enum MemoryUse {
    UNFINISHED_FRAMES(Pool.BUFFERS, 8, "unfinished frames"),
    UNFINISHED_SMALL_FRAMES(Pool.BUFFERS, 3, "small unfinished frames"),
    UNSENT_FRAMES(Pool.BUFFERS, 6, "answers that clients have not read"),
    UNSENT_READS(Pool.BUFFERS, 6, "messages on their way to readers"),
    WEB_ANSWERS(Pool.BUFFERS, 2, "pages and metrics that have not been read"),
    HTTP_READS(Pool.BUFFERS, 2, "reads for clients of HTTP"),
    HTTP_LINES(Pool.BUFFERS, 1, "lines that clients of HTTP have not read"),
    RINGS(Pool.BUFFERS, 6, "batches that wait for their copies"),
    APPENDS(Pool.BUFFERS, 6, "copies that wait for the disk"),
    TAIL_CACHE(Pool.BUFFERS, 6, "copies that were written last"),
    DISK_READS(Pool.BUFFERS, 4, "reads from the disk"),
    INDEX_CACHE(Pool.BUFFERS, 4, "cached epochs"),
    FEED_CACHE(Pool.BUFFERS, 6, "cached chunks"),
    ARCHIVE_CACHE(Pool.BUFFERS, 6, "blocks that were read from the archive"),
    FEED_READS(Pool.BUFFERS, 6, "reads for filtered readers"),
    EPOCHS(Pool.BUFFERS, 3, "epochs that wait for the epoch log"),
    ARCHIVE_WRITES(Pool.BUFFERS, 6, "files that are being written to the archive"),
    KAFKA_CACHE(Pool.BUFFERS, 5, "blocks for Kafka's consumers"),
    KAFKA_READS(Pool.BUFFERS, 5, "reads for Kafka's consumers"),
    KAFKA_RESPONSES(Pool.BUFFERS, 4, "responses to Kafka's clients"),
    KAFKA_RECORDS(Pool.BUFFERS, 0, "large records on their way to Kafka's consumers"),
    CONNECTIONS(Pool.HEAP, 9, "connections"),
    REQUESTS(Pool.HEAP, 3, "requests"),
    HTTP_REQUESTS(Pool.HEAP, 4, "requests over HTTP"),
    HTTP_BATCHES(Pool.HEAP, 1, "batches that are expanded for clients of HTTP"),
    USERS(Pool.HEAP, 3, "users"),
    FILTERS(Pool.HEAP, 2, "readers' filters"),
    PARKED(Pool.HEAP, 2, "parked batches"),
    HOLDS(Pool.HEAP, 2, "held batches"),
    PUBLISHERS(Pool.HEAP, 14, "publishers and their names"),
    NAME_HISTORY(Pool.HEAP, 2, "outcomes of temporary names' earlier publishers"),
    TRANSACTIONS(Pool.HEAP, 2, "transactors and their open transactions"),
    CONDITION_KEYS(Pool.HEAP, 4, "keys of conditional topics"),
    GROUPS(Pool.HEAP, 21, "groups"),
    TOPIC_INDEX(Pool.HEAP, 10, "counts of the topic index"),
    COMPACTION_KEYS(Pool.HEAP, 3, "keys of a topic that is being compacted"),
    ARCHIVE_PAGES(Pool.HEAP, 2, "footers of the archive's files"),
    ROOT_LOG(Pool.HEAP, 4, "entries of the root's log"),
    CATALOG(Pool.HEAP, 4, "segments in the catalog"),
    TOPICS(Pool.HEAP, 0, "topics"),
    LAG_QUESTIONS(Pool.HEAP, 3, "questions about lag"),
    KAFKA_PRODUCERS(Pool.HEAP, 4, "partitions that Kafka's producers write"),
    KAFKA_FETCHES(Pool.HEAP, 3, "partitions that Kafka's consumers fetch"),
    KAFKA_NOTES(Pool.HEAP, 3, "what the listener has learned of partitions"),
    KAFKA_REQUESTS(Pool.HEAP, 6, "requests of Kafka's clients"),
    KAFKA_SCANS(Pool.HEAP, 10, "batches that are expanded for Kafka's consumers"),
    KAFKA_GROUPS(Pool.HEAP, 4, "members of Kafka's groups");

    /** The size of {@link #TOPICS}, which voters must agree on. It comes out of the heap that is not shared by weight. */
    public static final long TOPICS_BYTES = 32 << 20;

    /** The least size of {@link #KAFKA_RECORDS}, which holds three of the largest. It too is beside what is shared by weight. */
    public static final long KAFKA_RECORDS_BYTES = 28 << 20;

    final Pool pool;
    final int weight;
    final String description;

    /** The two kinds of memory, each with the option that sets its size. What is not shared is for the allocator's slack, the collector, the root's snapshot, and what one loop copies at a time. */
    enum Pool {
        HEAP("-Xmx", 70),
        BUFFERS("-XX:MaxDirectMemorySize", 60);

        final String option;
        final int sharedPercent;

        Pool(String option, int sharedPercent) {
            this.sharedPercent = sharedPercent;
            this.option = option;
        }
    }

    MemoryUse(Pool pool, int weight, String description) {
        this.pool = pool;
        this.weight = weight;
        this.description = description;
    }

    /** Its name in metrics. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
