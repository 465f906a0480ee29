package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.feed.FeedMessages.OpenPull;
import io.weft.protocol.feed.FeedMessages.PullFailed;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterBudgetTest {
    private static final Filter LARGEST = new Filter(
            IntStream.range(0, Filter.MAX_TOPICS)
                    .mapToObj(i -> "t".repeat(245) + i)
                    .toList(),
            Slots.ALL);

    private final SimCluster cluster = new SimCluster(1, 0);

    @Test
    void connectionsShareTheRoomForFiltersAndGiveItBack() {
        cluster.machine(1).limitMemory(MemoryUse.FILTERS, 64 << 20);
        cluster.start();
        assertThat(refusals("first", 150)).isEmpty();
        assertThat(refusals("second", 150))
                .isNotEmpty()
                .allMatch(refusal -> refusal.failure().message().contains("no memory for more readers' filters"));
        cluster.clientMachine("first").kill();
        cluster.world().run(Duration.ofSeconds(1));
        assertThat(refusals("third", 100)).isEmpty();
    }

    private List<PullFailed> refusals(String client, int pulls) {
        List<PullFailed> refusals = new ArrayList<>();
        Loop loop = cluster.clientMachine(client).newLoop();
        loop.execute(() -> {
            Session session = Session.connect(
                    loop,
                    new Endpoint(cluster.machine(1).address(), Service.FEED),
                    new Routes().onNotice(PullFailed.class, (from, failed) -> refusals.add(failed)));
            IntStream.range(0, pulls).forEach(pull -> session.tell(new OpenPull(pull, 0, 10, LARGEST, 0)));
        });
        cluster.world().run(Duration.ofSeconds(2));
        return refusals;
    }
}
