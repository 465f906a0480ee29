package io.weft.testing.index;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages of two spans make the directory six levels deep, and a tiny cache sends every lookup down them. */
class EpochLogTest {
    private static final int MESSAGES = 200;

    private final SimCluster cluster = new SimCluster(1, 1)
            .set("index.page.spans", "2")
            .set("index.cache.bytes", "1KiB")
            .set("shard.inline.bytes", "64")
            .start();
    private final Weft weft = cluster.client("client");
    private final List<Instant> sentAt = new ArrayList<>();

    @BeforeEach
    void publishAndRestart() {
        var clock = cluster.clientMachine("clock").newLoop();
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        for (int i = 0; i < MESSAGES; i++) {
            sentAt.add(Instant.ofEpochMilli(clock.wallMs()));
            assertThat(cluster.await(publisher.publish("t", new byte[] {(byte) i})))
                    .isEqualTo(i);
            cluster.world().run(ofMillis(200));
        }
        cluster.machines().forEach(machine -> machine.cutPower());
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    @Test
    void anyPositionAndAnyTimeIsFoundThroughThePages() {
        for (int i = 0; i < MESSAGES; i += 13) {
            assertThat(firstFrom(i).value()).containsExactly((byte) i);
            assertThat(positionAt(sentAt.get(i))).isEqualTo(i);
        }
        assertThat(positionAt(Instant.EPOCH)).isZero();
        assertThat(positionAt(sentAt.get(MESSAGES - 1).plusSeconds(3600))).isEqualTo(MESSAGES);
    }

    @Test
    void aTrimKeepsTheEpochOfItsPositionAndNamesIt() {
        cluster.await(weft.admin().trim(150));
        cluster.world().run(ofSeconds(60));
        assertThat(firstFrom(150).value()).containsExactly((byte) 150);
        assertThat(positionAt(sentAt.get(3))).isEqualTo(150);
        assertThat(positionAt(sentAt.get(170))).isEqualTo(170);
        assertThatThrownBy(() -> firstFrom(149)).hasMessageContaining("150");
    }

    private long positionAt(Instant time) {
        return cluster.await(weft.log().positionAtAsync(time));
    }

    private Message firstFrom(long position) {
        Reader reader = cluster.await(weft.reader().from(position).openAsync());
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("a message is read", ofSeconds(10), () -> {
            read.addAll(reader.poll(Duration.ZERO, 1));
            return !read.isEmpty();
        });
        reader.closeAsync();
        assertThat(read.get(0).position()).isEqualTo(position);
        return read.get(0);
    }
}
