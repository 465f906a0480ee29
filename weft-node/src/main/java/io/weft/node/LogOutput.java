package io.weft.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.protocol.time.Times;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's standard error. A thread of its own writes it, so an output that nobody reads holds up no loop. Lines beyond
 * {@link #MOST_BYTES} are dropped whole, and the output then says how many.
 */
final class LogOutput extends OutputStream {
    static final int MOST_BYTES = 1 << 20;

    private final PrintStream target;
    private final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>();
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong droppedLines = new AtomicLong();

    LogOutput(PrintStream target) {
        this.target = target;
        Thread writer = new Thread(this::writeAll, "log");
        writer.setDaemon(true);
        writer.start();
    }

    /** Takes the place of {@link System#err}, whose {@code close} then waits a moment for what is queued. */
    static void install() {
        System.setErr(new PrintStream(new LogOutput(System.err), false, Charset.defaultCharset()));
    }

    @Override
    public synchronized void write(int b) {
        line.write(b);
        if (b != '\n') {
            return;
        }
        byte[] bytes = line.toByteArray();
        line.reset();
        if (queuedBytes.get() >= MOST_BYTES) {
            droppedLines.incrementAndGet();
            return;
        }
        queuedBytes.addAndGet(bytes.length);
        writes.add(() -> {
            target.writeBytes(bytes);
            queuedBytes.addAndGet(-bytes.length);
        });
    }

    /** Gives the last lines a moment to be written, before the process ends. */
    @Override
    public void close() {
        CountDownLatch written = new CountDownLatch(1);
        writes.add(written::countDown);
        try {
            written.await(Times.CALL_NS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void writeAll() {
        try {
            while (true) {
                writes.take().run();
                long dropped = writes.isEmpty() ? droppedLines.getAndSet(0) : 0;
                if (dropped > 0) {
                    target.writeBytes(("weft: " + dropped + " lines of this log were dropped, since it was not read\n")
                            .getBytes(UTF_8));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
