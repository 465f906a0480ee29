package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.BatchSplitter;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Principal;
import io.weft.protocol.record.Records;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Picks the messages that a reader wants and may read out of a batch, for one thread. Wrap a batch once, and then choose and
 * write for each filter in turn: they share one {@link BatchSplitter}. Choosing looks only at the batch's tables.
 */
public final class MessageSelector {
    private final BatchReader batch = new BatchReader();
    private final BatchSplitter splitter = new BatchSplitter(batch);
    private final Records checksums = new Records();

    /** By topic, or null for one that is not wanted. An entry holds for the choice that {@link #judgedIn} has. */
    private @Nullable Partitions[] wantedTopics = new Partitions[0];

    private long[] judgedIn = {};
    private long choices;
    private int[] chosen = {};
    private int count;

    /** The batch at hand, which the caller wraps. */
    public BatchReader batch() {
        return batch;
    }

    public Records checksums() {
        return checksums;
    }

    /** Chooses messages of the batch, and returns how many. */
    public int choose(Filter filter, Principal reader) {
        if (wantedTopics.length < batch.topicCount()) {
            wantedTopics = new Partitions[batch.topicCount()];
            judgedIn = new long[batch.topicCount()];
        }
        choices++;
        count = 0;
        if (batch.topicCount() == 1 && wanted(0, filter, reader) == null) {
            return 0;
        }
        int inSlots = chooseSlots(filter.slots());
        char[] topics = splitter.topicNumbers();
        for (int i = 0; i < inSlots; i++) {
            int message = chosen[i];
            Partitions partitions = wanted(topics[message], filter, reader);
            if (partitions != null && (partitions.count() == 1 || partitions.has(batch.partitioning(message)))) {
                chosen[count++] = message;
            }
        }
        return count;
    }

    /** The most that {@link #writeChosen} appends. */
    public int chosenBytes() {
        return splitter.mostBytes(chosen, count);
    }

    /**
     * Appends a selection of the chosen messages, and returns whether it corrected a checksum. Readers refuse a message
     * that lacks its own. If the batch is just as it was published, which the caller must then check, the publisher wrote a
     * wrong one. Unfiltered readers see that message, so filtered ones must too, and must not be stuck on it.
     */
    public boolean writeChosen(ByteBuf out) throws IOException {
        try {
            return splitter.write(chosen, count, out);
        } catch (LinkageError e) {
            throw new IOException(
                    "a node cannot load " + batch.compression() + " from its temporary folder, so it cannot filter"
                            + " such batches. Name another folder with WEFT_JAVA_OPTS=-Djava.io.tmpdir=DIR",
                    e);
        }
    }

    /** It has no branch to mispredict, since it runs for each message and filter. */
    private int chooseSlots(Slots slots) {
        int[] routings = splitter.routings();
        if (chosen.length < routings.length) {
            chosen = new int[routings.length];
        }
        long[] words = slots.words();
        int found = 0;
        for (int message = 0, messages = batch.messages(); message < messages; message++) {
            int slot = Slots.ofRouting(routings[message]);
            chosen[found] = message;
            found += (int) (words[slot / Long.SIZE] >>> slot) & 1;
        }
        return found;
    }

    private @Nullable Partitions wanted(int topic, Filter filter, Principal reader) {
        if (judgedIn[topic] != choices) {
            judgedIn[topic] = choices;
            String name = batch.topicName(topic);
            wantedTopics[topic] =
                    filter.wants(name) && reader.may(Principal.Right.READ, name) ? filter.partitionsOf(name) : null;
        }
        return wantedTopics[topic];
    }
}
