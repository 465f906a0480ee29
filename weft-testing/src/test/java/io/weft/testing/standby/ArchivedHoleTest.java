package io.weft.testing.standby;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Weft;
import io.weft.protocol.net.Service;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A topic is kept for longer than the log, across the hole that a promotion leaves. */
class ArchivedHoleTest {
    @Test
    void aKafkaConsumerPassesItThoughEachReadTakesSomeTime() {
        Sites sites = new Sites(1).start();
        Weft before = sites.client(sites.east);
        sites.east.await(before.admin().topics().create("kept", 1, Map.of("retention.time", "unlimited")));
        sites.publish(sites.east.await(before.publisher().openAsync()), "kept", 0, 5);
        sites.awaitCaughtUp(sites.west);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.west.awaitHealthy();
        Weft after = sites.client(sites.west);
        long last = sites.publish(sites.west.await(after.publisher().openAsync()), "kept", 5, 5);
        after.admin().trim(last + 1);
        sites.world.run(ofSeconds(10));
        sites.west.awaitStatus("the log is trimmed", report -> report.start() > last);
        sites.world
                .network()
                .intercept(frame -> frame.service() == Service.ARCHIVE ? Verdict.delay(ofMillis(5)) : Verdict.DELIVER);

        assertThat(Sites.offsets(sites.west, "kept").stream().map(SimFetching.Seen::position))
                .containsExactlyElementsOf(
                        LongStream.concat(LongStream.range(0, 5), LongStream.rangeClosed(last - 4, last))
                                .boxed()
                                .toList());
    }
}
