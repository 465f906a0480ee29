package io.weft.peers;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.DefaultEnsemblePlacementPolicy;
import org.apache.bookkeeper.client.api.BKException;
import org.apache.bookkeeper.client.api.BookKeeper;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;

/**
 * Writes one ledger at a time, striped over five bookies, and acknowledges an entry when three journals have synced it and
 * all before it. The writer numbers the messages. The reader has connections of its own and gets each entry from a bookie,
 * but hears of it from the writer at no cost. Only whole ledgers can be deleted, so the next is always made beforehand.
 */
public final class BookKeeperDriver extends SingleWriterDriver {
    private static final int BOOKIES = 5;
    private static final int COPIES = 3;
    private static final int READS_AT_ONCE = 256;
    private static final long LEDGER_BYTES = 512 << 20;
    private static final byte[] NO_PASSWORD = {};

    private record Ledger(WriteHandle writer, ReadHandle reader) {}

    private record Entry(Ledger ledger, long id, long first) {}

    private record Read(Entry entry, CompletableFuture<LedgerEntries> result) {}

    private final BookKeeper writing;
    private final BookKeeper reading;
    /** While this many entries are unanswered, messages gather into larger ones. */
    private final Semaphore window;

    private final BlockingQueue<Entry> unread = new LinkedBlockingQueue<>();
    private final Queue<Read> reads = new ArrayDeque<>();
    private CompletableFuture<Ledger> spare;
    private Ledger ledger;
    private CompletableFuture<?> acknowledged = CompletableFuture.completedFuture(null);
    private long written;
    private long next;
    private volatile boolean hasReader;
    /** The reader's own, or else that of whoever acknowledges. */
    private Ledger oldest;

    public BookKeeperDriver(List<String> topics, Map<String, String> settings)
            throws BKException, InterruptedException, IOException {
        super(topics);
        ClientConfiguration client = new ClientConfiguration();
        client.setMetadataServiceUri(settings.get("metadata"));
        client.setZkTimeout(60_000);
        client.setUseV2WireProtocol(true)
                .setThrottleValue(0)
                .setAddEntryTimeout(60)
                .setReadEntryTimeout(60)
                .setNumIOThreads(BOOKIES)
                .setNumWorkerThreads(2)
                .setEnsemblePlacementPolicy(DefaultEnsemblePlacementPolicy.class);
        writing = BookKeeper.newBuilder(client).build();
        reading = BookKeeper.newBuilder(client).build();
        window = new Semaphore(Integer.parseInt(settings.getOrDefault("window", "64")));
        ledger = create().join();
        oldest = ledger;
        spare = create();
        start(0, Integer.parseInt(settings.getOrDefault("entry-kib", "256")) << 10);
    }

    @Override
    public String name() {
        return "bookkeeper";
    }

    private CompletableFuture<Ledger> create() {
        return writing.newCreateLedgerOp()
                .withEnsembleSize(BOOKIES)
                .withWriteQuorumSize(COPIES)
                .withAckQuorumSize(COPIES)
                .withDigestType(DigestType.CRC32C)
                .withPassword(NO_PASSWORD)
                .execute()
                .thenCompose(writer -> reading.newOpenLedgerOp()
                        .withLedgerId(writer.getId())
                        .withRecovery(false)
                        .withDigestType(DigestType.CRC32C)
                        .withPassword(NO_PASSWORD)
                        .execute()
                        .thenApply(reader -> new Ledger(writer, reader)));
    }

    @Override
    void append(ByteBuffer bytes, Acknowledgement acknowledgement) throws InterruptedException {
        if (acknowledged.isCompletedExceptionally()) {
            acknowledged.join();
        }
        if (written >= LEDGER_BYTES && spare.isDone()) {
            ledger = spare.join();
            spare = create();
            written = 0;
        }
        Ledger target = ledger;
        long first = next;
        next += bytes.getInt(0);
        written += bytes.remaining();
        ByteBuf copy =
                PooledByteBufAllocator.DEFAULT.directBuffer(bytes.remaining()).writeBytes(bytes);
        CompletableFuture<Long> stored = target.writer.appendAsync(copy);
        stored.whenComplete((id, failure) -> window.release());
        acknowledged = stored.thenAcceptBoth(acknowledged, (id, earlier) -> {
            acknowledgement.at(first);
            if (hasReader) {
                unread.add(new Entry(target, id, first));
            } else {
                deleteBefore(target);
            }
        });
        window.acquire();
    }

    @Override
    void openReader() {
        hasReader = true;
    }

    @Override
    void read(Duration timeout, Reader reader) throws InterruptedException {
        Entry entry = unread.poll(reads.isEmpty() ? timeout.toNanos() : 0, TimeUnit.NANOSECONDS);
        for (; entry != null; entry = reads.size() < READS_AT_ONCE ? unread.poll() : null) {
            reads.add(new Read(entry, entry.ledger.reader.readUnconfirmedAsync(entry.id, entry.id)));
        }
        for (Read read = reads.poll(); read != null; read = isNextDone() ? reads.poll() : null) {
            try (LedgerEntries entries = read.result.join()) {
                reader.deliver(read.entry.first, entries.getEntry(read.entry.id).getEntryNioBuffer());
            }
            deleteBefore(read.entry.ledger);
        }
    }

    private boolean isNextDone() {
        return !reads.isEmpty() && reads.element().result.isDone();
    }

    private void deleteBefore(Ledger reached) {
        if (reached != oldest) {
            delete(oldest);
            oldest = reached;
        }
    }

    private CompletableFuture<Void> delete(Ledger finished) {
        return finished.reader
                .closeAsync()
                .thenCompose(closed -> finished.writer.closeAsync())
                .thenCompose(closed -> writing.newDeleteLedgerOp()
                        .withLedgerId(finished.writer.getId())
                        .execute());
    }

    @Override
    void disconnect() {
        try (writing;
                reading) {
            CompletableFuture.allOf(delete(ledger), spare.thenCompose(this::delete))
                    .join();
        } catch (BKException | InterruptedException e) {
            throw new IllegalStateException("BookKeeper's client did not close", e);
        }
    }
}
