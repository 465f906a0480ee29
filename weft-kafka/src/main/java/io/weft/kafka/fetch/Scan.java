package io.weft.kafka.fetch;

import io.weft.client.KafkaPartitions;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.kafka.common.Futures;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Reader} that makes one block at a time for the cache, on one loop. It ends when it has been idle for a while. */
final class Scan {
    private static final Logger LOG = LoggerFactory.getLogger(Scan.class);
    private static final int LEAST_BLOCK_BYTES = 2 << 10;
    private static final int MOST_BLOCK_BYTES = 1 << 20;
    private static final long TURN_NS = 100_000_000;
    private static final BlockIsFull FULL = new BlockIsFull();

    // The cache's lock guards these five.
    long position = -1;
    boolean busy;
    long usedNs;
    long movedNs;
    /** How much more it reads though no fetch waits. */
    long aheadBytes;

    private final Loop loop;
    private final Weft weft;
    private final BlockCache cache;
    private final ScanFilter filter = new ScanFilter();
    private final AtomicBoolean woken = new AtomicBoolean();
    private @Nullable Reader reader;
    private Filter readerFilter = Filter.ALL;
    private int readerEpoch;
    private int readerAheadBytes;
    private int blockBytes = LEAST_BLOCK_BYTES;
    private int blockMessages = 1;

    /** The block that it is filling, once its reader is open. */
    private @Nullable Block block;

    /** The end of its turn, or between turns the next look for work. */
    private Loop.Timer timer = () -> {};

    /** Ends a poll before the message at hand, which the next poll then begins with. */
    private static final class BlockIsFull extends RuntimeException {
        private static final long serialVersionUID = 1;

        BlockIsFull() {
            super(null, null, false, false);
        }
    }

    Scan(Loop loop, Weft weft, BlockCache cache) {
        this.loop = loop;
        this.weft = weft;
        this.cache = cache;
    }

    /** From any thread. Exactly one call of {@link BlockCache#onRead} or {@link BlockCache#onFailed} follows. */
    void read(long from) {
        loop.execute(() -> attempt(() -> beginTurn(from)));
    }

    private void beginTurn(long from) {
        timer.cancel();
        Interests.Selection selection = cache.interests.selection();
        Filter wanted = filter.of(selection);
        int aheadBytes = filter.aheadBytes(cache.readAheadBytes());
        if (reader != null
                && reader.position() == from
                && wanted.equals(readerFilter)
                && aheadBytes == readerAheadBytes
                && selection.epoch() == readerEpoch) {
            beginBlock(from, selection);
            return;
        }
        closeReader();
        readerFilter = wanted;
        readerAheadBytes = aheadBytes;
        readerEpoch = selection.epoch();
        KafkaPartitions.filtered(weft.reader(), wanted)
                .from(from)
                .bufferBytes(aheadBytes)
                .openAsync()
                .whenCompleteAsync((opened, thrown) -> onOpened(from, selection, opened, thrown), loop);
    }

    private void onOpened(long from, Interests.Selection selection, Reader opened, @Nullable Throwable thrown) {
        if (thrown != null) {
            fail(Futures.cause(thrown));
            return;
        }
        reader = opened;
        opened.onNews(this::wake);
        attempt(() -> beginBlock(from, selection));
    }

    private void beginBlock(long from, Interests.Selection selection) {
        block = new Block(from, selection, loop.allocator().directBuffer(blockBytes), blockMessages);
        timer = loop.schedule(TURN_NS, () -> attempt(() -> fill(true)));
        fill(false);
    }

    private void wake() {
        if (!woken.getAndSet(true)) {
            loop.execute(() -> {
                woken.set(false);
                attempt(() -> fill(false));
            });
        }
    }

    /** A block never grows, which would copy it. Instead the next one is sized by how this one turned out. */
    private void fill(boolean turnIsOver) {
        Block filling = block;
        if (filling == null || reader == null) {
            return;
        }
        try {
            long before = reader.position();
            int count = reader.poll(Duration.ZERO, message -> {
                int kept = filling.count();
                if (!filling.add(message, cache.produced())) {
                    throw FULL;
                }
                filter.onMessage(filling.count() > kept, KafkaPartitions.bodyBytes(message));
            });
            if (count == 0 && !turnIsOver) {
                if (reader.position() > before) {
                    wake();
                }
                return;
            }
            filling.reach(reader.position());
            blockBytes = Math.max(blockBytes / 2, filling.looseBytes() * 5 / 4);
        } catch (BlockIsFull e) {
            blockBytes *= filling.hasEnoughShared() ? 1 : 2;
        }
        blockMessages = filling.count() * 5 / 4 + 1;
        blockBytes = Math.max(LEAST_BLOCK_BYTES, Math.min(MOST_BLOCK_BYTES, blockBytes));
        filter.onRead(filling.to() - filling.from);
        block = null;
        rest();
        boolean isEmpty = filling.to() == filling.from;
        if (isEmpty) {
            filling.release();
        }
        cache.onRead(this, isEmpty ? null : filling);
    }

    private void attempt(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | OutOfMemoryError e) {
            fail(e);
        }
    }

    private void fail(Throwable cause) {
        boolean isTrimmed = cause instanceof TrimmedException;
        if (!isTrimmed) {
            LOG.warn("Cannot read the log for Kafka's consumers: {}", cause.toString());
        }
        if (block != null) {
            block.release();
            block = null;
        }
        closeReader();
        timer.cancel();
        timer = loop.schedule(isTrimmed ? 0 : TURN_NS, () -> {
            rest();
            cache.onFailed(this);
        });
    }

    private void rest() {
        timer.cancel();
        timer = loop.schedule(TURN_NS, () -> {
            boolean ends = cache.onIdle(this);
            if (ends || cache.isShortOfMemory()) {
                closeReader();
            }
            if (!ends) {
                rest();
            }
        });
    }

    private void closeReader() {
        if (reader != null) {
            reader.closeAsync();
            reader = null;
        }
    }
}
