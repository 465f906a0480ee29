package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.net.netty.Sockets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A client's only reader takes its frames from a relay on the thread that polls, over TLS. The application must not notice. */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class PollingThreadTest {
    private static final Duration LONG = Duration.ofHours(1);
    private static final Duration SESSION = Duration.ofSeconds(3);

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static Weft publishing;

    @AutoClose
    private Weft reading;

    private Publisher publisher;
    private Reader reader;
    private String topic;
    private int published;
    private int received;
    private volatile Thread receiver;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        assumeTrue(Sockets.usesEpoll());
        cluster = LocalCluster.temporary(
                folder, new Layout().nodes(2).faults(0).secure(true).set(2, "roles", "relay"));
        publishing = connect();
    }

    @BeforeEach
    void open(TestInfo test) throws IOException {
        topic = test.getTestMethod().orElseThrow().getName();
        publisher = publishing.publisher().open();
        reading = connect();
        reader = reading.reader()
                .topics(topic)
                .group(topic)
                .sessionTimeout(SESSION)
                .useRelays(true)
                .open();
        reader.onNews(() -> receiver = Thread.currentThread());
        readUntilLent();
    }

    @Test
    void aBusyApplicationStaysInItsGroup() throws InterruptedException {
        Thread.sleep(2 * SESSION.toMillis());

        reader.commit();
        readUntilLent();
    }

    @Test
    void pollsThatNeverWaitGetMessagesToo() {
        publish();

        while (received < published) {
            take(reader.poll(Duration.ZERO));
        }
        assertThat(receiver).isNotSameAs(Thread.currentThread());
    }

    @Test
    void soDoThoseOfAnInterruptedThread() {
        publish();
        Thread.currentThread().interrupt();
        long deadlineNs = System.nanoTime() + 10 * SESSION.toNanos();
        while (received < published && System.nanoTime() - deadlineNs < 0) {
            take(reader.poll(LONG));
        }
        assertThat(Thread.interrupted()).isTrue();
        assertThat(received).isEqualTo(published);
    }

    @Test
    void aTaskThatRunsInAPollMayNotWaitForTheClient() {
        Thread polling = Thread.currentThread();
        CompletableFuture<Throwable> refusal = new CompletableFuture<>();
        reader.onNews(() -> {
            if (Thread.currentThread() == polling) {
                refusal.complete(catchThrowable(reading.log()::bounds));
            }
        });
        while (!refusal.isDone()) {
            readOne();
        }
        assertThat(refusal.join()).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aWakeupAndAnInterruptEndThePoll() {
        CompletableFuture.runAsync(reader::wakeup);
        assertThat(reader.poll(LONG)).isEmpty();

        readUntilLent();
        CompletableFuture.runAsync(Thread.currentThread()::interrupt);
        assertThat(reader.poll(LONG)).isEmpty();
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void noCallbackRunsInAPoll() {
        for (int i = 0; i < 50; i++) {
            checkCallback(reader::commitAsync);
        }
        try (Publisher own = reading.publisher().open()) {
            for (int i = 0; i < 50; i++) {
                checkCallback(() -> own.publish("other", new byte[1]));
            }
        }
    }

    @Test
    void commitsThatNobodyWaitsForAreStoredWithOrWithoutAnotherPoll() throws InterruptedException {
        commitQuietly();

        reader.commitAsync();
        while (reading.groups().describe(topic).position().orElse(-1) < reader.position()) {
            Thread.sleep(10);
        }
        commitQuietly();
        assertThat(reader.commitAsync()).succeedsWithin(SESSION);
    }

    @Test
    void norDoesTheFirstCallbackAfterThose() {
        commitQuietly();

        noCallbackRunsInAPoll();
    }

    /** Until the answer to one was taken in within a poll, with the loop still lent. Only a commit that the poller has sent gets there. */
    private void commitQuietly() {
        do {
            readUntilLent();
            CompletableFuture<Void> commit = reader.commitAsync();
            while (!commit.isDone()) {
                take(reader.poll(Duration.ofMillis(5)));
            }
            assertThat(commit).isCompleted();
            receiver = null;
            readOne();
        } while (receiver != Thread.currentThread());
    }

    private void checkCallback(Supplier<CompletableFuture<?>> call) {
        Thread polling = Thread.currentThread();
        boolean[] inPoll = {false};
        CompletableFuture<Boolean> intruded =
                call.get().thenApply(done -> Thread.currentThread() == polling && inPoll[0]);
        inPoll[0] = true;
        do {
            readOne();
        } while (!intruded.isDone());
        assertThat(intruded.join()).isFalse();
    }

    private void readUntilLent() {
        do {
            receiver = null;
            readOne();
        } while (receiver != Thread.currentThread());
    }

    private void readOne() {
        publish();
        while (received < published) {
            take(reader.poll(LONG));
        }
    }

    private void publish() {
        publisher.publish(topic, ByteBuffer.allocate(3000).putInt(published++).array());
    }

    private void take(List<Message> messages) {
        for (Message message : messages) {
            assertThat(ByteBuffer.wrap(message.value()).getInt()).isEqualTo(received++);
        }
    }

    private static Weft connect() throws IOException {
        return Weft.builder(cluster.servers())
                .credentials(cluster.credentials())
                .threads(1)
                .connect();
    }
}
