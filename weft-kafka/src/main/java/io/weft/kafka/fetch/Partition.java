package io.weft.kafka.fetch;

import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.summary.Contents;
import org.apache.kafka.common.TopicPartition;

/** One partition's way through the log: which messages are its own, and how far it has looked. */
abstract class Partition {
    static final int LEAST_SKIP = 1 << 10;

    final String topic;
    final TopicPartition name;
    final int partitions;

    /** Every message of the partition below this position has been taken. */
    long cursor;

    private final int index;
    private final Principal principal;
    private boolean done;

    Partition(Principal principal, String topic, int index, int partitions, long from) {
        this.principal = principal;
        this.topic = topic;
        this.index = index;
        this.name = new TopicPartition(topic, index);
        this.partitions = partitions;
        this.cursor = from;
    }

    /** Takes a message, or returns false to stop before it. */
    abstract boolean take(Block block, int row);

    /** It has no use for a message that is earlier than this. */
    long timeMs() {
        return Long.MIN_VALUE;
    }

    /** Moves the cursor over what it is known to have no use for, unless reading on is as quick as beginning elsewhere. */
    final void skip(Contents contents) {
        long next = contents.next(cursor, timeMs());
        if (cursor >= contents.endOfLoss() && (next - cursor >= LEAST_SKIP || next == contents.end())) {
            cursor = next;
        }
    }

    final boolean isWholeLog() {
        return topic.equals(TopicTable.WHOLE_LOG);
    }

    final boolean isDone() {
        return done;
    }

    /** Goes through the block that has its cursor. */
    final void pass(Block block) {
        int row = block.row(cursor);
        if (isWholeLog()) {
            row = passReadable(block, row);
        } else {
            int number = block.topicNumber(topic);
            row = number < 0 ? block.count() : row;
            while (row < block.count()
                    && (block.topicNumber(row) != number
                            || block.partitioning(row) % partitions != index
                            || take(block, row))) {
                row++;
            }
        }
        done = row < block.count();
        cursor = done ? block.position(row) : block.to();
    }

    private int passReadable(Block block, int firstRow) {
        boolean[] readable = new boolean[block.topics().size()];
        for (int number = 0; number < readable.length; number++) {
            readable[number] = principal.may(Right.READ, block.topics().get(number));
        }
        int row = firstRow;
        while (row < block.count() && (!readable[block.topicNumber(row)] || take(block, row))) {
            row++;
        }
        return row;
    }
}
