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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        makeThin(cluster, 10);

        assertThat(cluster.await(publisher.publish("topic", new byte[VALUE_BYTES])))
                .isEqualTo(1);
        assertThat(weft.publishStats().resends()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void butGoesThroughAnotherBrokerInTimeIfOnlySomeTrickle(int thinWays) {
        publishBeside(thinWays);
    }

    @Test
    @ExpectedToFail("fix6-one-thin-broker-holds-publisher")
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
