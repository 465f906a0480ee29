package io.weft.kafka.fetch;

import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread and a {@link Reader} that make one block at a time for the cache. It ends when it has been idle for a while. */
final class Scan {
    private static final Logger LOG = LoggerFactory.getLogger(Scan.class);
    private static final int LEAST_BLOCK_BYTES = 2 << 10;
    private static final int MOST_BLOCK_BYTES = 1 << 20;
    private static final Duration TURN = Duration.ofMillis(100);
    private static final BlockIsFull FULL = new BlockIsFull();

    // The cache's lock guards these four.
    long position = -1;
    boolean busy;
    long usedNs;
    long movedNs;

    private final Weft weft;
    private final BlockCache cache;
    private final BlockingQueue<Long> work = new LinkedBlockingQueue<>();
    private final ScanFilter filter = new ScanFilter();
    private @Nullable Reader reader;
    private Set<String> readerTopics = Set.of();
    private int readerEpoch;
    private int blockBytes = LEAST_BLOCK_BYTES;
    private int blockMessages = 1;

    /** Ends a poll before the message at hand, which the next poll then begins with. */
    private static final class BlockIsFull extends RuntimeException {
        private static final long serialVersionUID = 1;

        BlockIsFull() {
            super(null, null, false, false);
        }
    }

    Scan(Weft weft, BlockCache cache) {
        this.weft = weft;
        this.cache = cache;
    }

    /** Exactly one call of {@link BlockCache#onRead} or {@link BlockCache#onFailed} follows. */
    void read(long from) {
        work.add(from);
    }

    void run() {
        try {
            while (true) {
                Long from = work.poll(TURN.toMillis(), TimeUnit.MILLISECONDS);
                if (from != null) {
                    takeTurn(from);
                } else if (cache.onIdle(this)) {
                    return;
                } else if (cache.isShortOfMemory()) {
                    closeReader();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            closeReader();
        }
    }

    private void takeTurn(long from) throws InterruptedException {
        Block block;
        try {
            block = readBlock(from);
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!(e instanceof TrimmedException)) {
                LOG.warn("Cannot read position {} for Kafka's consumers: {}", from, e.toString());
                Thread.sleep(TURN.toMillis());
            }
            closeReader();
            cache.onFailed(this);
            return;
        }
        if (block.to() == from) {
            block.bytes.release();
        }
        cache.onRead(this, block.to() == from ? null : block);
    }

    private Block readBlock(long from) {
        Interests.Selection selection = cache.interests.selection();
        Block block = new Block(from, selection, blockBytes, blockMessages);
        try {
            fill(block, readerAt(from, filter.topics(selection), selection.epoch()), selection);
            filter.onRead(block.to() - from);
            return block;
        } catch (RuntimeException | OutOfMemoryError e) {
            block.bytes.release();
            throw e;
        }
    }

    /** A block never grows, which would copy it. Instead the next one is sized by how this one turned out. */
    private void fill(Block block, Reader source, Interests.Selection selection) {
        try {
            source.poll(TURN, message -> {
                if (!block.add(message)) {
                    throw FULL;
                }
                filter.onMessage(selection, message.topic(), 1 + message.valueLength());
            });
            block.reach(source.position());
            blockBytes = Math.max(blockBytes / 2, block.bytes.writerIndex() * 5 / 4);
        } catch (BlockIsFull e) {
            blockBytes *= 2;
        }
        blockMessages = block.count() * 5 / 4 + 1;
        blockBytes = Math.max(LEAST_BLOCK_BYTES, Math.min(MOST_BLOCK_BYTES, blockBytes));
    }

    private Reader readerAt(long from, Set<String> topics, int epoch) {
        if (reader == null || reader.position() != from || !topics.equals(readerTopics) || epoch != readerEpoch) {
            closeReader();
            reader = weft.reader()
                    .topics(topics)
                    .from(from)
                    .bufferBytes(cache.readAheadBytes())
                    .open();
            readerTopics = topics;
            readerEpoch = epoch;
        }
        return reader;
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
