package io.weft.core.epochlog;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.epochlog.EpochMessages.FollowEpochs;
import io.weft.core.epochlog.EpochMessages.FollowRewound;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.core.epochlog.EpochMessages.StoreBlock;
import io.weft.core.epochlog.EpochMessages.StoreRewound;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** This cluster stands for a node or a voter that has yet to hear that its cluster has failed back. */
class RewoundEpochsTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Loop loop = cluster.clientMachine("node").newLoop();

    @ParameterizedTest
    @EnumSource(names = {"ROOT", "EPOCHS"})
    void itFeedsNoFollowerThatHas(Service service) {
        FollowEpochs follow = new FollowEpochs(0, true);

        assertThat(epochsFor(service, follow)).isNotEmpty();
        assertThat(epochsFor(service, new FollowRewound(1, follow))).isEmpty();
    }

    @Test
    void itStoresNoBlockForALeaderThatHas() {
        long epoch = Collections.max(epochsFor(Service.ROOT, new FollowEpochs(0, true)));
        StoreBlock block = new StoreBlock(epoch, epoch + 1, 0);

        assertThat(outcomeOf(block)).isInstanceOf(Span.class);
        assertThat(outcomeOf(new StoreRewound(1, block))).isInstanceOf(Failure.class);
    }

    private List<Long> epochsFor(Service service, Record follow) {
        List<Long> numbers = new ArrayList<>();
        Routes routes = new Routes()
                .onNotice(NewEpochs.class, (from, news) -> news.epochs().forEach(epoch -> numbers.add(epoch.number())));
        loop.execute(() -> connect(service, routes).tell(follow));
        cluster.world().run(ofSeconds(1));
        return List.copyOf(numbers);
    }

    private Object outcomeOf(Request<Span> order) {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        loop.execute(() ->
                connect(Service.ROOT, new Routes()).call(order, Times.CALL_NS, outcome::complete, outcome::complete));
        return cluster.await(outcome);
    }

    private Session connect(Service service, Routes routes) {
        return Session.connect(loop, new Endpoint(cluster.addresses().get(0), service), routes);
    }
}
