package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.weft.client.BatchCallback;
import io.weft.client.LostException;
import io.weft.client.Message;
import io.weft.client.MessageBatch;
import io.weft.client.MessageView;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.UnreadableException;
import io.weft.client.Weft;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Header;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What goes wrong in the application, with one message or one callback, touches no other message. */
class FailedPublishTest {
    private static final byte[] KEY = {7};
    private static final byte[] VALUE = {1, 2, 3};

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("app");
    private final Publisher publisher = cluster.await(weft.publisher().openAsync());

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPublishThatThrowsLeavesNothingInTheOpenBatch(int failing) {
        for (int i = 0; i < 3; i++) {
            if (i == failing) {
                assertThatThrownBy(() -> publisher.publish("other", KEY, VALUE, failingHeaders()))
                        .isInstanceOf(OutOfMemoryError.class);
            } else {
                publisher.publish("t", KEY, VALUE);
            }
        }
        cluster.await(publisher.closeAsync());

        assertThat(readLog()).hasSize(2).allSatisfy(FailedPublishTest::assertWhole);
    }

    @Test
    void anAddThatThrowsLeavesNothingInAMessageBatch() {
        MessageBatch batch = publisher.newBatch();
        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(() -> batch.add("other", 0, 0, KEY, failingHeaders(), VALUE, 0, VALUE.length))
                    .isInstanceOf(OutOfMemoryError.class);
            batch.add("t", KEY, VALUE);
        }
        publisher.publish(batch, new Callback(() -> {}));
        cluster.await(publisher.closeAsync());

        assertThat(readLog()).hasSize(2).allSatisfy(FailedPublishTest::assertWhole);
    }

    @Test
    void closeReturnsAfterACallbackHasThrownAnError() {
        publisher.publish(publisher.newBatch().add("t", KEY, VALUE), new Callback(() -> {
            throw new AssertionError("the application's own");
        }));
        CompletableFuture<Long> next = publisher.publish("t", VALUE);

        cluster.await(publisher.closeAsync());

        assertThat(next).isCompletedWithValue(1L);
    }

    /** As from a client of release 0.2 that ran out of memory: the batch has a good checksum and a bad body. */
    @ParameterizedTest
    @EnumSource(Compression.class)
    void aBodyThatCannotBeReadIsNeverAcknowledged(Compression compression) {
        Publisher damaging =
                cluster.await(weft.publisher().compression(compression).openAsync());
        cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.BATCHES && Sender.payloadsIn(frame).equals(List.of(0L))) {
                ByteBuf body = frame.body();
                int at = Submissions.BATCH_PREFIX_BYTES;
                int length = Submissions.length(body, 0) - at;
                body.setLong(at + Batches.HEADER_BYTES + 2, -1);
                body.setInt(at - Integer.BYTES, new Records().crc(body, at, length));
            }
            return Verdict.DELIVER;
        });

        CompletableFuture<Long> damaged = damaging.publish("t", KEY, new byte[500]);
        cluster.await(damaging.flushAsync());
        cluster.await(damaging.publish("t", KEY, VALUE));

        assertThatThrownBy(damaged::join).hasCauseInstanceOf(LostException.class);
        assertThat(readLog()).singleElement().satisfies(FailedPublishTest::assertWhole);
    }

    /** The damage is done to what the reader fetches, with a checksum to match, as if a broker had stored it unchecked. */
    @Test
    void oneThatWasStoredStopsItsReaderThere() {
        MessageBatch batch = publisher.newBatch();
        for (int i = 0; i < 5; i++) {
            batch.add("t", KEY, VALUE);
        }
        int bodyBytes = Long.BYTES + 3 + KEY.length + VALUE.length;
        publisher.publish(batch, new Callback(() -> {}));
        cluster.await(publisher.closeAsync());
        cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.BYTES && frame.to() == cluster.clientMachine("app")) {
                ByteBuf body = frame.body();
                int at = body.readerIndex() + Integer.BYTES + Records.HEADER_BYTES;
                int place = body.getInt(at - Integer.BYTES) ^ new Records().crc(body, at, body.writerIndex() - at);
                for (int message : List.of(2, 3)) {
                    body.setInt(at + Batches.HEADER_BYTES + message * bodyBytes + Long.BYTES, -1);
                }
                body.setInt(at - Integer.BYTES, place ^ new Records().crc(body, at, body.writerIndex() - at));
            }
            return Verdict.DELIVER;
        });
        Reader reader = cluster.await(weft.reader().untilEnd().openAsync());
        cluster.world().run(ofSeconds(1));

        assertThat(reader.poll(Duration.ZERO)).hasSize(2).allSatisfy(FailedPublishTest::assertWhole);
        assertThatThrownBy(() -> reader.poll(Duration.ZERO))
                .isInstanceOf(UnreadableException.class)
                .hasMessageContaining("positions 2 to 3");
        assertThatThrownBy(() -> reader.poll(Duration.ZERO, MessageView::value))
                .isInstanceOfSatisfying(UnreadableException.class, thrown -> reader.seek(thrown.end()));
        cluster.world().run(ofSeconds(1));
        assertThat(reader.poll(Duration.ZERO)).singleElement().satisfies(FailedPublishTest::assertWhole);
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    void aPartitionComesBackBesideTheSlotOrIsRefusedAtOnce(Compression compression) {
        Publisher choosing =
                cluster.await(weft.publisher().compression(compression).openAsync());
        choosing.publish("t", Publisher.BY_KEY, 4095, 0, KEY, List.of(), new byte[500]);
        choosing.publish("t", 300, 0, 0, null, List.of(), VALUE);
        for (int partition : List.of(-2, 4096)) {
            assertThatThrownBy(() -> choosing.publish("t", 0, partition, 0, KEY, List.of(), VALUE))
                    .isInstanceOf(IllegalArgumentException.class);
        }
        choosing.publish("t", KEY, VALUE);
        choosing.publish(
                choosing.newBatch().add("t", 5, 6, 0, null, List.of(), new byte[500], 0, 500), new Callback(() -> {}));
        cluster.await(choosing.closeAsync());

        List<Message> log = readLog();
        assertThat(log).map(Message::partition).containsExactly(4095, 0, Publisher.BY_ROUTING, 6);
        assertThat(log).map(Message::slot).containsExactly(Message.slotOf(KEY), 300 % 256, Message.slotOf(KEY), 5);
        assertThat(log).map(Message::key).containsExactly(KEY, null, KEY, null);
    }

    @Test
    void aGivenTimestampIsNotTheDefaultOfItsBatch() {
        MessageBatch batch = publisher.newBatch().add("t", 0, 5, KEY, List.of(), VALUE, 0, VALUE.length);
        publisher.publish(batch.add("t", KEY, VALUE), new Callback(() -> {}));
        publisher.publish("t", KEY, VALUE);
        cluster.await(publisher.closeAsync());

        List<Message> log = readLog();
        assertThat(log.get(0).timestamp()).isEqualTo(5);
        assertThat(log.get(1).timestamp()).isEqualTo(log.get(2).timestamp());
    }

    @Test
    void namesWithHalfACharacterAreRefused() {
        String whole = "load-\uD83D\uDE00";
        for (String name : List.of(whole.substring(0, 6), whole.substring(6))) {
            assertThatThrownBy(() -> weft.publisher().name(name)).isInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(() -> new Header(name, null)).isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(cluster.await(weft.publisher().name(whole).openAsync()).orderedBefore())
                .isZero();
    }

    /** A message is tried for its whole delivery timeout, and for little longer. */
    @Test
    void anOutageLosesOnlyTheMessagesThatHaveWaitedThatLong() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        cluster.await(publisher.publish("t", new byte[1]));
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.world().run(ofSeconds(1));
        List<Long> lostAfterMs = new ArrayList<>();

        for (int i = 0; i < 350; i++) {
            long sentNs = cluster.world().nowNs();
            publisher.publish("t", new byte[1]).exceptionally(lost -> {
                lostAfterMs.add((cluster.world().nowNs() - sentNs) / 1_000_000);
                return -1L;
            });
            cluster.world().run(ofMillis(100));
        }
        cluster.ids().forEach(cluster::start);
        cluster.await(publisher.flushAsync());

        assertThat(lostAfterMs).isNotEmpty().allMatch(ms -> ms >= 30_000);
        assertThat(lostAfterMs.subList(0, 30)).allMatch(ms -> ms <= 31_000);
    }

    @Test
    void lingeringTakesNothingFromTheTimeout() {
        Publisher publisher = cluster.await(weft.publisher()
                .deliveryTimeout(ofSeconds(2))
                .linger(ofSeconds(3))
                .openAsync());

        CompletableFuture<Long> position = publisher.publish("t", new byte[1]);
        cluster.world().network().partition(List.of(cluster.clientMachine("app")), cluster.machines());
        cluster.world().run(ofMillis(3_500));
        cluster.world().network().heal();

        assertThat(cluster.await(position)).isZero();
    }

    /** Can be measured, and fails when it is copied. */
    private static List<Header> failingHeaders() {
        return new AbstractList<>() {
            private int reads;

            @Override
            public Header get(int index) {
                if (++reads > 1) {
                    throw new OutOfMemoryError("staged");
                }
                return new Header("h", KEY);
            }

            @Override
            public int size() {
                return 1;
            }
        };
    }

    private static void assertWhole(Message message) {
        assertThat(message.topic()).isEqualTo("t");
        assertThat(message.key()).isEqualTo(KEY);
        assertThat(message.value()).isEqualTo(VALUE);
    }

    private List<Message> readLog() {
        Reader reader = cluster.await(weft.reader().untilEnd().openAsync());
        List<Message> log = new ArrayList<>();
        cluster.world().runUntil("the log is read", ofSeconds(60), () -> {
            log.addAll(reader.poll(Duration.ZERO));
            return reader.isFinished();
        });
        return log;
    }

    private record Callback(Runnable onOutcome) implements BatchCallback {
        @Override
        public void onOrdered(long firstPosition, int messages) {
            onOutcome.run();
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            onOutcome.run();
        }
    }
}
