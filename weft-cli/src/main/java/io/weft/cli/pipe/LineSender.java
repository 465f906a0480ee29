package io.weft.cli.pipe;

import io.weft.client.MessageBatch;
import io.weft.client.Publisher;
import java.util.Arrays;

/** Turns lines into batches. Every line that is not skipped gets a receipt. */
final class LineSender implements Lines.Sink {
    private final Publisher publisher;
    private final MessageBatch batch;
    private final Receipts receipts;
    private final Format format;
    private long toSkip;
    private boolean refusing;

    /**
     * @param separator what ends a line's key, or empty if lines have none
     * @param stopsAtLoss whether a refused line ends the input, so that a count of ordered lines says where to resume
     */
    record Format(String topic, byte[] separator, int maxBytes, boolean stopsAtLoss) {}

    LineSender(Publisher publisher, Receipts receipts, Format format, long toSkip) {
        this.publisher = publisher;
        this.batch = publisher.newBatch().divisible();
        this.receipts = receipts;
        this.format = format;
        this.toSkip = toSkip;
    }

    @Override
    public void onLine(byte[] bytes, int offset, int length) {
        int keyEnd = findSeparator(bytes, offset, offset + length);
        int messageBytes = keyEnd < 0 ? length : length - format.separator.length;
        if (messageBytes > format.maxBytes) {
            onTooLong(messageBytes);
        } else if (toSkip > 0) {
            toSkip--;
        } else if (hasStopped()) {
            refuse("the publisher had stopped");
        } else {
            int valueStart = keyEnd < 0 ? offset : keyEnd + format.separator.length;
            byte[] key = keyEnd < 0 ? null : Arrays.copyOfRange(bytes, offset, keyEnd);
            if (batch.add(format.topic, key, bytes, valueStart, offset + length - valueStart)
                    .isFull()) {
                send();
            }
        }
    }

    @Override
    public void onTooLong(long length) {
        if (toSkip > 0) {
            toSkip--;
            return;
        }
        refuse("it is too large, with " + length + " bytes where the limit is " + format.maxBytes
                + ". Split it, or raise --max-bytes");
        refusing |= format.stopsAtLoss;
    }

    long leftToSkip() {
        return toSkip;
    }

    boolean hasStopped() {
        return refusing || receipts.hasStopped();
    }

    /** Sends the lines that have been gathered. */
    void send() {
        if (batch.messages() > 0) {
            publisher.publish(batch, receipts.expect(batch.messages()));
        }
    }

    private void refuse(String why) {
        send();
        receipts.expect(1).refuse(why);
    }

    private int findSeparator(byte[] bytes, int from, int to) {
        byte[] separator = format.separator;
        if (separator.length == 0) {
            return -1;
        }
        int end = to - separator.length + 1;
        int at = Lines.find(bytes, separator[0], from, end);
        while (at >= 0 && !Arrays.equals(bytes, at, at + separator.length, separator, 0, separator.length)) {
            at = Lines.find(bytes, separator[0], at + 1, end);
        }
        return at;
    }
}
