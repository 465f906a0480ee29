package io.weft.testing.read;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's own link is so thin that one batch takes many seconds. A frame that is arriving is no silence. */
class ThinLinkTest {
    private static final int VALUE_BYTES = 1_000_000;

    private static SimCluster cluster(int relays) {
        SimCluster cluster = new SimCluster(1, 1).set("segment.bytes", "8MiB").set("relay.cache.bytes", "16MiB");
        for (int i = 0; i < relays; i++) {
            cluster.addNode("relay");
        }
        return cluster.start();
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "2, 10", "1, 25", "0, 25"})
    void aReaderGetsPastALargeMessage(int relays, int secondsForIt) {
        SimCluster cluster = cluster(relays);
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        for (int bytes : List.of(10, VALUE_BYTES, 10)) {
            cluster.await(publisher.publish("topic", new byte[bytes]));
        }
        makeThin(cluster, secondsForIt);
        Reader reader = cluster.await(cluster.client("app").reader().fromStart().openAsync());

        List<Message> read = new ArrayList<>();
        for (int second = 0; second < secondsForIt + 5 && read.size() < 3; second++) {
            cluster.world().run(ofSeconds(1));
            read.addAll(reader.poll(Duration.ZERO));
        }

        assertThat(read).extracting(message -> message.value().length).containsExactly(10, VALUE_BYTES, 10);
    }

    /** It takes 10 s of the 30 that are allowed. On a real link every further copy would add as much. */
    @Test
    void aPublisherSendsOneOnlyOnce() {
        SimCluster cluster = cluster(0);
        Weft weft = cluster.client("app");
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        cluster.await(publisher.publish("topic", new byte[10]));
        LongAdder carried = limitUploads(cluster, VALUE_BYTES / 10, broker -> true);

        assertThat(cluster.await(publisher.publish("topic", new byte[VALUE_BYTES])))
                .isEqualTo(1);
        assertThat(weft.publishStats().resends()).isZero();
        assertThat(carried.sum()).isBetween((long) VALUE_BYTES, VALUE_BYTES * 107L / 100);
    }

    @Test
    void alsoIfNothingComesBackForAMoment() {
        SimCluster cluster = cluster(0);
        Weft weft = cluster.client("app");
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        limitUploads(cluster, VALUE_BYTES / 10, broker -> true);
        CompletableFuture<Long> position = publisher.publish("topic", new byte[VALUE_BYTES]);

        cluster.world().run(ofSeconds(3));
        cluster.machines().forEach(node -> cluster.world().network().cut(node, cluster.clientMachine("app")));
        cluster.world().run(Duration.ofMillis(500));
        cluster.world().network().heal();

        assertThat(cluster.await(position)).isZero();
        assertThat(weft.publishStats().resends()).isZero();
    }

    @Test
    void andProbesItsOwnLinkOnlyOnceForMany() {
        SimCluster cluster = cluster(0);
        Weft weft = cluster.client("app");
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        LongAdder carried = limitUploads(cluster, VALUE_BYTES / 10, broker -> true);

        for (int i = 0; i < 4; i++) {
            cluster.await(publisher.publish("topic", new byte[VALUE_BYTES / 2]));
        }

        assertThat(weft.publishStats().resends()).isZero();
        assertThat(carried.sum()).isLessThan(2 * VALUE_BYTES * 104L / 100);
    }

    /** Each message is sent once the last has its outcome, so no other batch shows that there is a quicker way. */
    @ParameterizedTest
    @CsvSource({"1, 20000", "1, 60000", "2, 10000"})
    void thinWaysToAsManyBrokersAsMayFailHoldNoMessageForLong(int faults, int bytesPerS) {
        SimCluster cluster =
                new SimCluster(1, faults).set("segment.bytes", "8MiB").start();
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        Set<SimMachine> thin = new HashSet<>();
        limitUploads(cluster, bytesPerS, broker -> thin.contains(broker) || (thin.size() < faults && thin.add(broker)));

        for (int i = 0; i < 20; i++) {
            long startNs = cluster.world().nowNs();
            cluster.await(publisher.publish("topic", new byte[VALUE_BYTES / 2]));
            assertThat(Duration.ofNanos(cluster.world().nowNs() - startNs)).isLessThan(ofSeconds(5));
            cluster.world().run(ofSeconds(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void butGoesThroughAnotherBrokerInTimeIfOnlySomeTrickle(int thinWays) {
        publishBeside(thinWays);
    }

    @Test
    void andDoesNotWaitLongForThat() {
        assertThat(publishBeside(1)).isLessThan(ofSeconds(5));
    }

    private static Duration publishBeside(int thinWays) {
        SimCluster cluster = cluster(0);
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        int[] copies = {0};
        cluster.world()
                .network()
                .intercept(frame -> frame.body().readableBytes() >= VALUE_BYTES && copies[0]++ < thinWays
                        ? Verdict.trickle(ofSeconds(100))
                        : Verdict.DELIVER);

        long startNs = cluster.world().nowNs();
        assertThat(cluster.await(publisher.publish("topic", new byte[VALUE_BYTES])))
                .isZero();
        return Duration.ofNanos(cluster.world().nowNs() - startNs);
    }

    /** Has each frame of a packet or more take its time on the way to some nodes, and counts those frames' bytes. */
    private static LongAdder limitUploads(SimCluster cluster, int bytesPerS, Predicate<SimMachine> isThin) {
        SimMachine app = cluster.clientMachine("app");
        LongAdder carried = new LongAdder();
        cluster.world().network().intercept(frame -> {
            int bytes = frame.body().readableBytes();
            if (frame.from() != app || bytes < 1_500 || !isThin.test(frame.to())) {
                return Verdict.DELIVER;
            }
            carried.add(bytes);
            return Verdict.trickle(ofSeconds(bytes).dividedBy(bytesPerS));
        });
        return carried;
    }

    private static void makeThin(SimCluster cluster, int secondsForIt) {
        SimMachine app = cluster.clientMachine("app");
        cluster.world()
                .network()
                .intercept(frame -> (frame.to() == app || frame.from() == app)
                                && frame.body().readableBytes() >= VALUE_BYTES
                        ? Verdict.trickle(ofSeconds(secondsForIt))
                        : Verdict.DELIVER);
    }
}
