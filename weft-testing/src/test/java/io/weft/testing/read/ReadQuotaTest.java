package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ReaderBuilder;
import io.weft.testing.cluster.NamedUser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers of a user with a read.rate, who may read every topic or one. Times are simulated. */
class ReadQuotaTest {
    private static final int VALUE_BYTES = 4000;
    private static final int QUOTA = 400_000;

    @ParameterizedTest
    @CsvSource({"*, 1, false", "*, 5, false", "*, 5, true", "t, 1, false", "t, 5, false", "t, 5, true"})
    void readersTogetherGetTheQuotaAndEveryMessage(String readable, int readers, boolean atTail) {
        Scene scene = new Scene(1, 0)
                .valueBytes(VALUE_BYTES)
                .batchMessages(4)
                .topics(batch -> "t")
                .start();
        NamedUser user =
                new NamedUser("audit", readable).addTo(scene.cluster, Map.of("read.rate", String.valueOf(QUOTA)));
        if (atTail) {
            scene.startLoad(Duration.ofMillis(20));
        } else {
            scene.publish(70 * QUOTA / VALUE_BYTES);
        }
        List<App> apps = IntStream.range(0, readers)
                .mapToObj(i -> {
                    scene.cluster.clientMachine("app" + i).actAs(user);
                    return scene.app("app" + i, ReaderBuilder::fromStart);
                })
                .toList();

        scene.run(20_000);
        long before = messages(apps);
        scene.run(40_000);

        double share = (messages(apps) - before) * VALUE_BYTES / 40.0 / QUOTA;
        System.out.printf(
                "%d readers of %s, tail %s: %.3f of the quota, %.3f before, longest stall %s (simulated)%n",
                readers,
                readable,
                atTail,
                share,
                before * VALUE_BYTES / 20.0 / QUOTA,
                apps.get(0).longestStall());
        assertThat(apps).allSatisfy(app -> {
            assertThat(app.failure).isNull();
            assertThat(app.positions())
                    .isNotEmpty()
                    .isEqualTo(LongStream.range(0, app.messages.size()).boxed().toList());
            scene.assertUnchanged(app);
        });
        assertThat(share).isBetween(0.9, 1.1);
    }

    /** It fetches from the replicas and takes pushes, until its next plan. */
    @Test
    void aNewQuotaHoldsAReaderAtTheTailAndNoOtherUser() {
        Scene scene = new Scene(1, 0).valueBytes(VALUE_BYTES).batchMessages(4).start();
        scene.cluster.clientMachine("audit").actAs(new NamedUser("audit"));
        scene.cluster.clientMachine("shop").actAs(new NamedUser("shop"));
        List<App> held = List.of(
                scene.sibling("audit", ReaderBuilder::fromStart), scene.sibling("audit", ReaderBuilder::fromStart));
        App other = scene.app("shop", ReaderBuilder::fromStart);
        scene.startLoad(Duration.ofMillis(10));
        scene.run(3_000);

        new NamedUser("audit").addTo(scene.cluster, Map.of("read.rate", String.valueOf(QUOTA)));
        long receivedBytes = held.get(0).bytesReceived();
        scene.run(10_000);
        assertThat((held.get(0).bytesReceived() - receivedBytes) / 10.0 / QUOTA).isLessThan(1.2);
        long before = messages(held);
        scene.run(20_000);
        assertThat((messages(held) - before) * VALUE_BYTES / 20.0 / QUOTA).isBetween(0.9, 1.1);

        scene.stopLoad();
        assertThat(other.longestStall()).isLessThan(Duration.ofMillis(200));
        scene.cluster.await(
                scene.cluster.client("operator").admin().changeQuota("audit", Map.of("read.rate", "default")));
        held.forEach(scene::assertReadAll);
    }

    @Test
    void subscribersThatWaitAtTheEndGetANewMessageOneAfterAnother() {
        Scene scene = new Scene(1, 0)
                .valueBytes(QUOTA)
                .batchMessages(1)
                .topics(batch -> "t")
                .start();
        NamedUser user = new NamedUser("audit", "t").addTo(scene.cluster, Map.of("read.rate", String.valueOf(QUOTA)));
        List<App> apps = IntStream.range(0, 30)
                .mapToObj(i -> {
                    scene.cluster.clientMachine("app" + i).actAs(user);
                    return scene.app("app" + i, ReaderBuilder::fromStart);
                })
                .toList();
        scene.run(3_000);

        scene.publish(1);
        scene.run(2_000);

        assertThat(messages(apps))
                .as("two seconds, one that was saved up, and a batch at each node")
                .isLessThanOrEqualTo(3L + scene.cluster.machines().size());
        long all = apps.size() * scene.end();
        scene.cluster
                .world()
                .runUntil(
                        "each has all, at nearly the quota",
                        Duration.ofSeconds(all * 5 / 4),
                        () -> messages(apps) == all);
    }

    private static long messages(List<App> apps) {
        return apps.stream().mapToLong(app -> app.messages.size()).sum();
    }
}
