package io.weft.testing.shard;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.context.ShardRequests;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live publisher without a name has exactly one place. */
class IdentityLeasesTest {
    private static final OpenPublisher OPEN = new OpenPublisher("", 77, 0, false);

    /** The next owner learns of the open from a slice, or after some time from a checkpoint. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void copiesOfAnOpenTakeOnePlaceUnderAnyOwner(int idleSeconds) {
        ShardRig rig = new ShardRig(1, "shard.checkpoint.time=500ms");
        Opened first = (Opened) rig.open(OPEN);
        assertThat(rig.open(OPEN)).isEqualTo(first);

        rig.world.run(ofSeconds(idleSeconds));
        rig.ownerOf(first.publisher()).kill();
        rig.world.run(ofSeconds(2));

        assertThat(rig.open(OPEN)).isEqualTo(first);
    }

    @Test
    void anotherUsersOpenWithTheSameNonceIsNoCopy() {
        ShardRig rig = new ShardRig(1);

        assertThat(rig.open(OPEN)).isNotEqualTo(rig.call(OPEN.bucket(), new ShardRequests.Open(7, OPEN)));
    }

    @Test
    void aRepeatedRenewalKeepsItsPlaceInAFullShard() {
        ShardRig rig = new ShardRig(1, "shards=1", "shard.publishers=1");
        long old = rig.open();
        OpenPublisher renewal = new OpenPublisher("", old, old, false);
        Opened renewed = (Opened) rig.open(renewal);

        assertThat(renewed.publisher()).isNotEqualTo(old);
        assertThat(rig.open(renewal)).isEqualTo(renewed);
    }

    @Test
    void aLoweredExpiryEndsNoPublisherThatWasPromisedMore() {
        SimCluster cluster = new SimCluster(1, 1).start();
        Weft weft = cluster.client("app");
        List<Publisher> idle = open(cluster, weft, 20);
        cluster.await(weft.admin().changeSettings(Map.of("publisher.expiry", "12s")));
        cluster.world().run(ofSeconds(30));

        cluster.machine(cluster.status().shards().get(0).node()).pause();

        assertAllPublish(cluster, idle);
    }

    @Test
    void anIdlePublisherKeepsItsPlaceFromNewcomers() {
        SimCluster cluster = new SimCluster(1, 1)
                .set("shards", "1")
                .set("shard.publishers", "5")
                .set("publisher.expiry", "12s")
                .start();
        List<Publisher> idle = open(cluster, cluster.client("app"), 3);
        cluster.world().run(ofSeconds(30));

        Weft newcomers = cluster.client("newcomers");
        List<CompletableFuture<Publisher>> opens = Stream.generate(
                        () -> newcomers.publisher().openAsync())
                .limit(5)
                .toList();
        cluster.world().run(ofSeconds(1));

        assertAllPublish(cluster, idle);
        assertThat(opens)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(3);
    }

    private static List<Publisher> open(SimCluster cluster, Weft weft, int count) {
        return Stream.generate(() -> cluster.await(weft.publisher()
                        .deliveryTimeout(ofSeconds(5))
                        .giveUpTimeout(ofSeconds(5))
                        .openAsync()))
                .limit(count)
                .toList();
    }

    private static void assertAllPublish(SimCluster cluster, List<Publisher> publishers) {
        List<CompletableFuture<Long>> positions = publishers.stream()
                .map(publisher -> publisher.publish("t", new byte[1]))
                .toList();
        cluster.world().run(ofSeconds(6));
        assertThat(positions).allSatisfy(position -> assertThat(position).isCompleted());
    }
}
