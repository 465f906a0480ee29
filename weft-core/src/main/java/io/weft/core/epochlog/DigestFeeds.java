package io.weft.core.epochlog;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.index.DigestRows;
import io.weft.protocol.index.DigestWriter;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens {@link DigestFeed}s on one loop, and fetches their rows over the connections that they share. It needs format 4. */
public final class DigestFeeds {
    private static final Logger LOG = LoggerFactory.getLogger(DigestFeeds.class);

    private final LocalIndex index;
    private final Loop loop;
    private final Supplier<ListedTopics> listed;
    private final Fetcher rows;
    private final Fetcher payloads;
    private final BatchReader batch = new BatchReader();
    private final DigestWriter writer = new DigestWriter();

    /** {@code listed} is called on another thread. */
    public DigestFeeds(LocalIndex index, Loop loop, Supplier<ListedTopics> listed) {
        this.listed = listed;
        this.index = index;
        this.loop = loop;
        // Rows are few bytes, and answers and trims wait for them, so they must not queue behind readers' replays.
        this.rows = new Fetcher(loop, index.locator(loop)).unpaced();
        this.payloads = new Fetcher(loop, index.locator(loop));
    }

    /**
     * Follows the log from the batch that holds a position.
     *
     * @param buckets those of the topics that it wants. It may also give batches with several topics, none of them wanted
     * @param needsRows whether a batch's header is not enough. It is asked ahead as a hint, and again when the batch is next
     * @param onNews runs when the feed may have more to give, has moved on or has been trimmed. Never from within a call to it
     */
    public DigestFeed open(long position, IntPredicate buckets, Predicate<Digest> needsRows, Runnable onNews) {
        return new DigestFeed(this, index, loop, position, new TopicBuckets(buckets, listed), needsRows, onNews);
    }

    /** Close its feeds first. */
    public void close() {
        rows.close();
        payloads.close();
    }

    /** Fills in some digests of one segment, by rising offset, with one request. */
    Fetcher.Fetch fetch(List<Digest> digests, Runnable onFilled, Consumer<Failure> onFailure) {
        long segment = digests.get(0).segment;
        int[] ranges = new int[2 * digests.size()];
        for (int i = 0; i < digests.size(); i++) {
            ranges[2 * i] = digests.get(i).offset;
            ranges[2 * i + 1] = digests.get(i).length;
        }
        Consumer<ByteBuf> onRecords = records -> {
            try {
                digests.forEach(digest -> fill(digest, records.readSlice(digest.length)));
            } catch (MalformedException e) {
                LOG.error("Segment {} does not hold what the epoch log says: {}", segment, e.getMessage());
                onFailure.accept(new Failure(Failure.Code.INVALID, String.valueOf(e.getMessage())));
                return;
            }
            onFilled.run();
        };
        boolean onlyRows = digests.stream().allMatch(digest -> digest.header().isKnown());
        return (onlyRows ? rows : payloads).gather(segment, ranges, onRecords, onFailure);
    }

    private void fill(Digest digest, ByteBuf record) {
        int payloadBytes = digest.length - Records.HEADER_BYTES;
        if (digest.header().isKnown()) {
            DigestRows.check(record, 0, digest.messages());
            digest.rows = Unpooled.copiedBuffer(record.slice(Records.HEADER_BYTES, payloadBytes));
        } else {
            batch.wrap(record, Records.HEADER_BYTES, payloadBytes);
            require(batch.messages() == digest.messages(), "a batch has another number of messages");
            writer.digest(batch);
            digest.header().copyFrom(writer.header());
            digest.rows = Unpooled.copiedBuffer(writer.rows());
        }
    }
}
