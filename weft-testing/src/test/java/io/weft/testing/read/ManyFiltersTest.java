package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One relay has readers with more filters than it can gather at once. */
class ManyFiltersTest {
    private static final int TOPICS = 300;
    private static final int LOOK_MS = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Scene scene = new Scene(1, 1).topics(batch -> "t" + random.nextInt(TOPICS));
    private final List<Follower> followers = new ArrayList<>();

    @Test
    void lateReadersTakeTurnsAtThinLinks() {
        scene.valueBytes(200).batchMessages(200).start().publish(40_000);
        scene.batchMessages(10).startLoad(Duration.ofMillis(100));
        scene.run(4_000);
        open(500, 5, 20_000);
        scene.cluster
                .machines()
                .subList(0, 3)
                .forEach(broker -> scene.cluster.world().network().shape(broker, 600_000));

        assertThat(longestStandMs(10_000)).isLessThan(5_000);
        assertEachHasItsMessages();
    }

    @Test
    void aLateReaderGetsAPlaceAmongThoseAtTheTail() {
        scene.batchMessages(50).start().publish(5_000);
        long end = scene.end();
        scene.startLoad(Duration.ofMillis(100));
        scene.run(4_000);
        open(400, 256, 0);
        longestStandMs(2_000);
        open(1, 1, 1);

        assertThat(longestStandMs(4_000)).isLessThan(2_000);
        assertThat(followers).allMatch(follower -> follower.at > end);
        assertEachHasItsMessages();
    }

    /** A reader can have a message before its publisher has the position, so this waits for those. */
    private void assertEachHasItsMessages() {
        scene.stopLoad();
        followers.forEach(Follower::check);
    }

    /** Each reads one share of a topic, from below a position, or with 0 from the end. */
    private void open(int count, int mostShares, long below) {
        Weft weft = scene.cluster.client("readers-" + followers.size());
        List<Follower> opened = IntStream.range(0, count)
                .mapToObj(number -> new Follower(weft, 1 + random.nextInt(mostShares), below))
                .toList();
        followers.addAll(opened);
    }

    private long longestStandMs(int forMs) {
        long longestMs = 0;
        for (int ms = 0; ms < forMs; ms += LOOK_MS) {
            scene.run(LOOK_MS);
            for (Follower follower : followers) {
                longestMs = Math.max(longestMs, follower.look());
            }
        }
        return longestMs;
    }

    private final class Follower {
        private final String topic = "t" + random.nextInt(TOPICS);
        private final int shares;
        private final int share;
        private final Reader reader;
        private final long from;
        private final List<Long> read = new ArrayList<>();
        private long at;
        private long stoodMs;

        Follower(Weft weft, int shares, long below) {
            this.shares = shares;
            share = random.nextInt(shares);
            from = below == 0 ? scene.end() : random.nextLong(below);
            at = from;
            reader = scene.cluster.await(weft.reader()
                    .topics(topic)
                    .keyShare(share, shares)
                    .from(at)
                    .useRelays(true)
                    .openAsync());
        }

        /** Takes what has come, and returns for how long it has stood. */
        long look() {
            reader.poll(Duration.ZERO).forEach(message -> read.add(message.position()));
            long reached = reader.position();
            stoodMs = reached == at ? stoodMs + LOOK_MS : 0;
            at = reached;
            return stoodMs;
        }

        void check() {
            assertThat(read)
                    .isEqualTo(scene.log.subMap(from, at).entrySet().stream()
                            .filter(entry -> entry.getValue().topic().equals(topic)
                                    && Message.slotOf(entry.getValue().key()) % shares == share)
                            .map(entry -> entry.getKey())
                            .toList());
        }
    }
}
