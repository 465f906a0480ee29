package io.weft.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.batch.Compression;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A poll that returns copies keeps within its bytes, and hands over all of them or none. */
class PollCopiesTest {
    private static final int MESSAGES = 400;
    private static final int VALUE_BYTES = 100_000;

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("app");

    @Test
    void aPollOfCompressedMessagesCopiesAFewMegabytes() {
        Reader reader = behindABacklog();

        for (long next = 0; next < MESSAGES; next = reader.position()) {
            List<Message> messages = reader.poll(Duration.ZERO);
            assertThat(messages).hasSizeBetween(1, (5 << 20) / VALUE_BYTES);
            assertThat(messages.get(0).position()).isEqualTo(next);
        }
    }

    @Test
    void aPollThatRunsOutOfMemoryMovesNothing() {
        Reader reader = behindABacklog();
        assertThat(reader.poll(Duration.ZERO, 3)).hasSize(3);

        assertThatThrownBy(() -> reader.copy(Duration.ZERO, MESSAGES, view -> {
                    if (view.position() == 10) {
                        throw new OutOfMemoryError();
                    }
                    return view.toMessage();
                }))
                .isInstanceOf(OutOfMemoryError.class);

        cluster.await(reader.commitAsync());
        assertThat(cluster.await(weft.groups().describeAsync("g")).position()).hasValue(3);
        cluster.world().run(Duration.ofSeconds(1));
        assertThat(reader.poll(Duration.ZERO).get(0).position()).isEqualTo(3);
    }

    private Reader behindABacklog() {
        Publisher publisher =
                cluster.await(weft.publisher().compression(Compression.ZSTD).openAsync());
        for (int i = 0; i < MESSAGES; i++) {
            cluster.await(publisher.publish("t", new byte[VALUE_BYTES]));
        }
        Reader reader = cluster.await(weft.reader().group("g").openAsync());
        cluster.world().run(Duration.ofSeconds(2));
        return reader;
    }
}
