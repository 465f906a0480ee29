package io.weft.cli.pipe;

import io.weft.client.ConditionalBatch;
import io.weft.client.PublishException;
import io.weft.client.Weft;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Publishes each line by itself, under one condition. Of several lines with one key, the first is decided first. */
final class ConditionalLines implements LineTaker {
    private final Weft weft;
    private final Receipts receipts;
    private final LineSender.Format format;
    private final long unchangedSince;
    private final Duration timeout;
    private final InputWindow window;
    private final Map<ByteBuffer, CompletableFuture<?>> open = new ConcurrentHashMap<>();

    ConditionalLines(Weft weft, Receipts receipts, LineSender.Format format, long unchangedSince, Duration timeout) {
        this.weft = weft;
        this.receipts = receipts;
        this.format = format;
        this.unchangedSince = unchangedSince;
        this.timeout = timeout;
        this.window = new InputWindow(timeout);
    }

    @Override
    public void onLine(byte[] bytes, int offset, int length) {
        Line line = Line.parse(bytes, offset, length, format.separator());
        byte[] key = line.key();
        if (line.messageBytes() > format.maxBytes()) {
            onTooLong(line.messageBytes());
        } else if (key == null) {
            receipts.expect(1).refuse("it has no key: put the key and --key-separator before its value");
        } else if (hasStopped()) {
            receipts.expect(1).refuse("an earlier line's outcome is unknown");
        } else {
            publish(key, line.copy().bytes(), receipts.expect(1));
        }
    }

    @Override
    public void onTooLong(long length) {
        receipts.expect(1).refuse(format.tooLarge(length));
    }

    @Override
    public boolean hasStopped() {
        return receipts.hasStopped();
    }

    private void publish(byte[] key, byte[] value, Receipts.Receipt receipt) {
        ByteBuffer name = ByteBuffer.wrap(key);
        open.getOrDefault(name, CompletableFuture.completedFuture(null)).join();
        int bytes = Batches.HEADER_BYTES + BatchBuilder.overheadBytes(format.topic()) + key.length + value.length;
        window.take(bytes);
        receipt.whenDone(() -> window.onAnswered(bytes));
        try {
            CompletableFuture<?> call = weft.publishIf(new ConditionalBatch(format.topic(), key, unchangedSince)
                            .add(value)
                            .timeout(timeout))
                    .handle((decision, failure) -> {
                        if (failure == null) {
                            receipt.onDecided(decision);
                        } else {
                            receipt.onFailed((PublishException) failure, 1);
                        }
                        return name;
                    });
            open.put(name, call);
            call.thenRun(() -> open.remove(name, call));
        } catch (IllegalArgumentException e) {
            receipt.refuse(String.valueOf(e.getMessage()));
        }
    }
}
