package io.weft.testing.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Work that is answered, however late, gets done. */
class SlowAnswersTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Weft weft = cluster.client("app");

    @Test
    void aBatchIsAcknowledgedThoughEveryAnswerOfItsShardTakesSeconds() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.ANSWERS ? Verdict.delay(ofSeconds(3)) : Verdict.DELIVER);

        assertThat(cluster.await(publisher.publish("t", new byte[1]))).isZero();
    }

    @Test
    void aDistantClientClosesAllOfManyPublishers() {
        Stream.generate(() -> weft.publisher().openAsync()).limit(8000).toList().forEach(cluster::await);
        assertThat(publishers()).isEqualTo(8000);
        cluster.world().network().slow(cluster.clientMachine("app"), ofMillis(100));

        cluster.await(weft.closeAsync());

        assertThat(publishers()).isZero();
    }

    private double publishers() {
        cluster.world().run(ofSeconds(2));
        return cluster.metric("weft.shard.publishers");
    }
}
