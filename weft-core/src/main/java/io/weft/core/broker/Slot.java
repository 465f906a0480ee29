package io.weft.core.broker;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.index.Tags;
import io.weft.protocol.publish.RelayedBatches;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One descriptor that a lane has yet to see answered. {@link Ring} reuses these objects. */
final class Slot {
    enum State {
        FREE,
        /** In the ring, while its batch is copied and synced, and its topics are registered. */
        WRITING,
        /** In the ring, until its shard answers. */
        ORDERING,
        /** In the parked table, until its shard answers, which has stalled. */
        ASIDE,
        /** In the parked table, while its shard holds it. */
        PARKED
    }

    final int index;
    /** Names this use of the slot to the writer and the shard. Later uses have higher tokens. */
    long token;

    State state = State.FREE;
    /** What it takes of the ring. */
    int units;
    /** What its bytes took, while it is stored and waits for its shard. Its sender still counts those. */
    int storedUnits;

    byte kind;
    long publisher;
    long sequence;
    int messages;
    long confirmed;
    long principal;
    long segment;
    int offset;
    int length;
    int tag;
    final DigestHeader digest = new DigestHeader();

    /** Whether the root has yet to answer for its topics. */
    boolean awaitsRoot;

    /** The last deletion of topics that the lane had heard of when it looked them up. */
    long knownDeletion;

    /** The ids of its topics. Most batches have one, and then need no array. */
    long firstTopic;

    long[] otherTopics = LongArrays.EMPTY_ARRAY;

    byte refusal;
    int refusedTopic;

    /** Only a conditional batch has one. */
    @Nullable
    SentKey key;

    /** Whether its shard has said that it holds it, since it was last sent there. */
    boolean held;

    long admittedNs;

    /** When its current stage began, if it is one of those that are timed. */
    long stageNs;

    boolean timed;

    private @Nullable LaneClient client;
    private @Nullable ShardLink shard;

    Slot(int index) {
        this.index = index;
    }

    boolean isRelayed() {
        return RelayedBatches.isRelayed(principal, confirmed) && key == null;
    }

    /** Begins a descriptor, which has no record yet. */
    void describe(byte kind, long sequence, int messages, long confirmed) {
        this.kind = kind;
        this.sequence = sequence;
        this.messages = messages;
        this.confirmed = confirmed;
        segment = 0;
        offset = 0;
        length = 0;
        tag = Tags.ANY;
        digest.clear();
        key = null;
        timed = false;
        refusedTopic = KnownTopics.ALL_KNOWN;
        held = false;
    }

    void noteTopics(BatchReader batch) {
        firstTopic = batch.topicId(0);
        otherTopics = batch.topicCount() == 1
                ? LongArrays.EMPTY_ARRAY
                : IntStream.range(1, batch.topicCount())
                        .mapToLong(batch::topicId)
                        .toArray();
    }

    LongStream topics() {
        return LongStream.concat(LongStream.of(firstTopic), LongStream.of(otherTopics));
    }

    long touch() {
        return token + (shard == null ? 0 : 1);
    }

    LaneClient client() {
        return Objects.requireNonNull(client);
    }

    ShardLink shard() {
        return Objects.requireNonNull(shard);
    }

    void attach(@Nullable LaneClient client, @Nullable ShardLink shard) {
        this.client = client;
        this.shard = shard;
    }
}
