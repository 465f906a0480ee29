package io.weft.kafka.fetch;

import io.weft.kafka.offset.PartitionExtent;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.topic.Topic;
import java.util.function.IntPredicate;
import org.apache.kafka.common.TopicPartition;

/** One partition's way through the log: which messages are its own, how far it has looked, and the offset that it has counted to. */
abstract class Partition {
    final String topic;
    final TopicPartition name;
    final PartitionExtent extent;

    /** Every record of the partition below this position has been taken. */
    long cursor;

    /** It stops before this position. */
    long until;

    private final Principal principal;

    /** The next record has this offset, unless the numbering jumps before it. */
    private long counted;

    private boolean stopped;

    /** It reads on from a position where the count is known, to the extent's last record. */
    Partition(Principal principal, TopicPartition name, PartitionExtent extent, long position, long counted) {
        this.principal = principal;
        this.topic = name.topic();
        this.name = name;
        this.extent = extent;
        this.cursor = position;
        this.counted = counted;
        this.until = extent.end().lastEnd();
    }

    /** Takes a record, or returns false to stop before it. */
    abstract boolean take(Block block, int row, long offset);

    /** Takes all records of the batch that begins at a row, or returns false to be offered them one by one. */
    boolean takeAll(Block block, int row, long offset, SharedBatch batch) {
        return false;
    }

    /** Whether a later request is likely to read on from where it stops. */
    boolean resumes() {
        return true;
    }

    final boolean isWholeLog() {
        return extent.topic() == null;
    }

    /** Whether it takes no more, as after it has refused the record at its cursor. */
    final boolean isStopped() {
        return stopped;
    }

    final boolean isDone() {
        return stopped || cursor >= until;
    }

    final long counted() {
        return counted;
    }

    /** Goes through the block that has its cursor. */
    final void pass(Block block) {
        int end = until < block.to() ? block.row(until) : block.count();
        IntPredicate isOwn = ownRows(block);
        int row = isWholeLog() || block.topicNumber(topic) >= 0 ? block.row(cursor) : end;
        while (row < end) {
            int passed = isOwn.test(row) ? count(block, row) : 1;
            if (passed == 0) {
                break;
            }
            row += passed;
        }
        stopped = row < end;
        cursor = stopped ? block.position(row) : Math.min(until, block.to());
    }

    /** Takes what it can of a block that has only its own records, at these offsets. */
    final void pass(Block block, long[] offsets) {
        int row = 0;
        for (; row < block.count(); row++) {
            long offset = extent.ofFiles().offsetOfStored(block.position(row), offsets[row]);
            if (!take(block, row, offset)) {
                break;
            }
            moveTo(block.position(row) + 1, offset + 1);
        }
        stopped = row < block.count();
    }

    /** Whether only its topic's own files can have its next record. */
    final boolean isBelowLog() {
        return !isWholeLog() && !isDone() && cursor < extent.logStart();
    }

    /** Goes on from a position where the count is known. */
    final void moveTo(long position, long count) {
        cursor = position;
        counted = count;
    }

    final void stop() {
        stopped = true;
    }

    /** Returns how many rows it has taken. */
    private int count(Block block, int row) {
        long offset = extent.numbering().offsetAt(block.position(row), counted);
        SharedBatch batch = block.sharedAt(row);
        int taken =
                batch != null && takeAll(block, row, offset, batch) ? batch.count : take(block, row, offset) ? 1 : 0;
        counted = taken > 0 ? offset + taken : counted;
        return taken;
    }

    private IntPredicate ownRows(Block block) {
        Topic own = extent.topic();
        if (own != null) {
            int number = block.topicNumber(topic);
            int index = name.partition();
            return row -> block.topicNumber(row) == number
                    && own.partitionOf(block.position(row), block.partitioning(row)) == index;
        }
        boolean[] readable = new boolean[block.topics().size()];
        for (int number = 0; number < readable.length; number++) {
            readable[number] = principal.may(Right.READ, block.topics().get(number));
        }
        return row -> readable[block.topicNumber(row)];
    }
}
