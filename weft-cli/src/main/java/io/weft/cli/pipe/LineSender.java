package io.weft.cli.pipe;

import io.weft.client.MessageBatch;
import io.weft.client.Publisher;
import io.weft.client.WeftException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns lines into batches. Every line that is not skipped gets a receipt. */
final class LineSender implements LineTaker {
    private final Publisher publisher;
    private final Receipts receipts;
    private final InputWindow window;
    private final Format format;
    private final @Nullable Progress progress;
    private final List<MessageBatch> finished = new ArrayList<>();
    private @Nullable Resumption resumption;
    private MessageBatch batch;
    private boolean refusing;

    /** @param separator what ends a line's key, or empty if lines have none */
    record Format(String topic, byte[] separator, int maxBytes) {
        String tooLarge(long length) {
            return "it is too large, with " + length + " bytes where the limit is " + maxBytes
                    + ". Split it, or raise --max-bytes";
        }
    }

    /** With {@code progress}, which a name has, a refused line ends the input, so that a count says where to resume. */
    LineSender(Publisher publisher, Receipts receipts, InputWindow window, Format format, @Nullable Progress progress) {
        this.window = window;
        this.publisher = publisher;
        this.batch = publisher.newBatch().divisible();
        this.receipts = receipts;
        this.format = format;
        this.progress = progress;
    }

    /** Has the first lines checked instead of sent. */
    void resume(Resumption skipping) {
        resumption = skipping;
    }

    @Override
    public void onLine(byte[] bytes, int offset, int length) {
        onLine(Line.parse(bytes, offset, length, format.separator));
    }

    private void onLine(Line line) {
        if (resumption != null) {
            resumption.onLine(line);
            if (!resumption.wantsMore()) {
                endResumption();
            }
        } else if (line.messageBytes() > format.maxBytes) {
            onTooLong(line.messageBytes());
        } else if (hasStopped()) {
            refuse("the publisher had stopped");
        } else {
            batch.add(format.topic, line.key(), line.bytes(), line.valueOffset(), line.valueLength());
            if (progress != null) {
                progress.onLine(line);
            }
            if (batch.isFull() || batch.bytes() >= window.batchBytes()) {
                finishBatch();
                if (progress == null || finished.size() == Progress.BATCHES_IN_GROUP) {
                    send();
                }
            }
        }
    }

    @Override
    public void onTooLong(long length) {
        if (resumption != null) {
            throw Resumption.refusal("a line that would be skipped is too large to have been published");
        }
        refuse(format.tooLarge(length));
        refusing |= progress != null;
    }

    @Override
    public boolean hasStopped() {
        return refusing || receipts.hasStopped();
    }

    @Override
    public void finish() {
        endResumption();
        send();
    }

    @Override
    public void send() {
        finishBatch();
        try {
            if (progress != null && !finished.isEmpty()) {
                progress.store(receipts);
            }
        } catch (WeftException e) {
            refusing = true;
            for (MessageBatch unsent : finished) {
                receipts.expect(unsent.messages()).refuse(String.valueOf(e.getMessage()));
                unsent.clear();
            }
            finished.clear();
        }
        finished.forEach(this::publish);
        finished.clear();
    }

    private void publish(MessageBatch lines) {
        int bytes = lines.bytes();
        window.take(bytes);
        Receipts.Receipt receipt = receipts.expect(lines.messages());
        receipt.whenDone(() -> window.onAnswered(bytes));
        publisher.publish(lines, receipt);
    }

    /** Throws if the skipped lines are too few, or not the name's. */
    private void endResumption() {
        if (resumption != null) {
            Objects.requireNonNull(progress).resume(resumption.check());
            List<Line> unpublished = resumption.readAhead();
            resumption = null;
            unpublished.forEach(this::onLine);
        }
    }

    @Override
    public void onFailed() {
        if (progress != null && !receipts.hasUnknown()) {
            progress.endAt(receipts.ordered());
        }
    }

    private void finishBatch() {
        if (batch.messages() > 0) {
            finished.add(batch);
            batch = publisher.newBatch(batch.bytes()).divisible();
            if (progress != null) {
                progress.onBatchEnd();
            }
        }
    }

    private void refuse(String why) {
        send();
        receipts.expect(1).refuse(why);
    }
}
