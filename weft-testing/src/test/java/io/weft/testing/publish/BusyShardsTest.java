package io.weft.testing.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shards are balanced by their load, with no operator. Times are simulated. */
class BusyShardsTest {
    private final SimCluster cluster = new SimCluster(4, 1)
            .set("shards", "6")
            .set("segment.bytes", "8MiB")
            .set("index.cache.bytes", "1MiB")
            .start();
    private final Weft weft = cluster.client("app");

    @Test
    void twoBusyShardsOnOneNodeAreParted() {
        cluster.world().run(ofSeconds(5));
        List<Status.Shard> before = cluster.status().shards();
        List<Status.Shard> busy = before.stream()
                .filter(shard -> shard.node() == before.get(0).node())
                .toList();
        assertThat(busy).hasSize(2);
        List<Sender> senders = busy.stream().map(this::senderIn).toList();

        senders.forEach(sender -> sender.sendFor(ofSeconds(16), 6000));
        cluster.world().run(ofSeconds(16));

        Sender.assertAllOrdered(cluster, senders);
        List<Status.Shard> after = cluster.status().shards();
        assertThat(busy.stream().map(shard -> after.get(before.indexOf(shard)).node()))
                .doesNotHaveDuplicates();
        assertThat(senders).allMatch(sender -> sender.latenciesNs.stream().allMatch(waitNs -> waitNs < 250_000_000L));
    }

    private Sender senderIn(Status.Shard shard) {
        String name = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "name-" + number)
                .filter(each -> Buckets.ofName(each) >= shard.firstBucket() && Buckets.ofName(each) < shard.endBucket())
                .findFirst()
                .orElseThrow();
        return Sender.open(cluster, weft.publisher().name(name));
    }
}
