package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Partitions;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Principal;
import io.weft.protocol.record.Records;
import java.io.IOException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the messages that a reader wants and may read out of a batch, for one thread. It looks at the batch's tables, and
 * at no other message.
 */
public final class MessageSelector {
    private final BatchReader batch = new BatchReader();
    private final BatchReader selection = new BatchReader();
    private final Records checksums = new Records();
    private final IntPredicate wanted = this::isWanted;
    /** By topic, or null for one that is not wanted. */
    private @Nullable Partitions[] wantedTopics = new Partitions[0];

    private Slots wantedSlots = Slots.ALL;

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
        }
        wantedSlots = filter.slots();
        boolean any = false;
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            String name = batch.topicName(topic);
            wantedTopics[topic] =
                    filter.wants(name) && reader.may(Principal.Right.READ, name) ? filter.partitionsOf(name) : null;
            any |= wantedTopics[topic] != null;
        }
        int chosen = 0;
        for (int message = 0; any && message < batch.messages(); message++) {
            chosen += isWanted(message) ? 1 : 0;
        }
        return chosen;
    }

    /** The most that {@link #writeChosen} appends. */
    public int chosenBytes() {
        return batch.selectionBytes(wanted);
    }

    /**
     * Appends a selection of the chosen messages, and returns whether it corrected a checksum. Readers refuse a message
     * that lacks its own. If the batch is just as it was published, which the caller must then check, the publisher wrote a
     * wrong one. Unfiltered readers see that message, so filtered ones must too, and must not be stuck on it.
     */
    public boolean writeChosen(ByteBuf out) throws IOException {
        int index = out.writerIndex();
        try {
            batch.copySelected(wanted, out);
        } catch (LinkageError e) {
            throw new IOException(
                    "a node cannot load " + batch.compression() + " from its temporary folder, so it cannot filter"
                            + " such batches. Name another folder with WEFT_JAVA_OPTS=-Djava.io.tmpdir=DIR",
                    e);
        }
        selection.wrap(out, index, out.writerIndex() - index);
        boolean corrected = false;
        for (int message = 0; message < selection.messages(); message++) {
            if (!selection.isIntact(message)) {
                corrected = true;
                selection.reseal(message);
            }
        }
        return corrected;
    }

    private boolean isWanted(int message) {
        Partitions partitions = wantedTopics[batch.topicNumber(message)];
        return partitions != null
                && wantedSlots.has(Slots.ofRouting(batch.routing(message)))
                && (partitions.count() == 1 || partitions.has(batch.partitioning(message)));
    }
}
