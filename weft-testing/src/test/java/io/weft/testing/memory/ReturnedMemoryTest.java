package io.weft.testing.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Lag;
import io.weft.protocol.feed.FeedMessages.CancelPull;
import io.weft.protocol.feed.FeedMessages.OpenPull;
import io.weft.protocol.feed.FeedMessages.PullFailed;
import io.weft.protocol.feed.FeedMessages.Subscribe;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.index.IndexMessages.FollowSelected;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages.DefineFilter;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A share counts what is really held, gets back what is no longer used, and costs only the user who passes it. */
class ReturnedMemoryTest {
    private static final Filter ONE_TOPIC = new Filter(List.of("topic-0"), Slots.ALL);
    private static final List<String> MANY_TOPICS =
            IntStream.range(0, Filter.MAX_TOPICS).mapToObj(i -> "topic-" + i).toList();

    private final Scene scene = new Scene(1, 0);
    private final SimCluster cluster = scene.cluster;
    private final List<PullFailed> refusals = new ArrayList<>();
    private final List<Failure> closings = new ArrayList<>();

    @Test
    void theFiltersOfClosedReadersMakeWay() {
        limit(MemoryUse.FILTERS, 512 << 10);
        scene.start().publish(200);
        for (int i = 0; i < 24; i++) {
            App app = scene.app("app" + i, reader -> reader.topics(MANY_TOPICS).useRelays(false));
            scene.assertReadAll(app);
            cluster.await(app.close());
        }

        scene.run(65_000);
        assertThat(shares(MemoryUse.FILTERS)).allMatch(share -> share.usedBytes() == 0);
    }

    @Test
    void subscriptionsThatAreCancelledAtOnceStartNothing() {
        scene.start().publish(10);
        int[] questions = {0};
        cluster.world().network().intercept(frame -> {
            questions[0] += frame.service() == Service.FRONT && frame.type() == FrameType.REQUEST ? 1 : 0;
            return Verdict.DELIVER;
        });
        on(
                Service.FEED,
                session -> IntStream.range(0, 5_000).forEach(pull -> {
                    session.tell(new Subscribe(new OpenPull(pull, 0, Long.MAX_VALUE, ONE_TOPIC, 1 << 20)));
                    session.tell(new CancelPull(pull));
                }));
        scene.run(2_000);

        assertThat(questions[0]).isLessThan(500);
        assertThat(shares(MemoryUse.FILTERS)).allMatch(share -> share.usedBytes() == 0);
    }

    @Test
    void aCancelledPullCountsWhileTheCacheKeepsItsDemand() {
        limit(MemoryUse.FILTERS, 64 << 10);
        scene.start();
        List<Session> sessions = new ArrayList<>();
        Loop loop = on(Service.FEED, sessions::add);
        scene.run(100);
        for (int pull = 0; pull < 500; pull++) {
            int id = pull;
            loop.execute(() -> {
                sessions.get(0).tell(new CancelPull(id - 1));
                sessions.get(0).tell(new Subscribe(new OpenPull(id, 0, 100, ONE_TOPIC, 1 << 20)));
            });
            scene.run(4);
        }
        loop.execute(() -> sessions.get(0).tell(new CancelPull(499)));
        scene.run(3_000);

        assertThat(refusals).hasSizeGreaterThan(400);
        assertThat(shares(MemoryUse.FILTERS)).allMatch(share -> share.usedBytes() == 0);
    }

    @Test
    void aFilterOfVeryManyTopicsIsNotDecoded() {
        scene.start();
        cluster.world().network().expectMalformedFrames();
        Map.of(Service.FEED, Subscribe.class, Service.INDEX, FollowSelected.class, Service.FETCH, DefineFilter.class)
                .forEach((service, notice) -> on(
                        service,
                        session -> session.connection()
                                .send(session.connection()
                                        .frame(FrameType.NOTICE, 0)
                                        .writeInt(Wire.tag(notice))
                                        .writeZero(1 << 20))));
        scene.run(1_000);

        assertThat(closings).hasSize(3).allMatch(why -> why.message().contains("too large"));
    }

    @Test
    void aGroupThatIsTooWideToCountCostsNoOtherItsLag() {
        limit(MemoryUse.LAG_QUESTIONS, 64 << 10);
        scene.topics(batch -> "topic-0").start().publish(10);
        cluster.await(cluster.client("creator").admin().topics().use(MANY_TOPICS));
        Groups groups = cluster.client("admin").groups();
        List<GroupInfo> described = new ArrayList<>();
        for (List<String> topics : List.of(MANY_TOPICS, ONE_TOPIC.topics())) {
            String name = "of-" + topics.size();
            cluster.await(groups.resetAsync(name, 3));
            scene.app(name, reader -> reader.group(name).topics(topics)).polling(false);
            scene.run(500);
            described.add(cluster.await(groups.describeAsync(name)));
        }

        Map<String, Lag> lags = cluster.await(groups.lagsAsync(described, true));

        assertThat(lags.get("of-1024")).isEqualTo(new Lag(scene.end() - 3, false, Map.of()));
        assertThat(lags.get("of-1").messages()).isEqualTo(scene.end() - 3);
        assertThat(lags.get("of-1").shares()).hasSize(1);
    }

    private Loop on(Service service, Consumer<Session> task) {
        Loop loop = cluster.clientMachine("odd").newLoop();
        Routes routes = new Routes()
                .onNotice(PullFailed.class, (from, failed) -> refusals.add(failed))
                .onFrame(FrameType.CHUNK, (from, body) -> {})
                .onClose((from, why) -> closings.add(why));
        loop.execute(() -> task.accept(
                Session.connect(loop, new Endpoint(cluster.machine(1).address(), service), routes)));
        return loop;
    }

    private void limit(MemoryUse use, long bytes) {
        cluster.machines().forEach(machine -> machine.limitMemory(use, bytes));
    }

    private Stream<MemoryShare> shares(MemoryUse use) {
        return cluster.machines().stream()
                .map(machine -> Objects.requireNonNull(machine.host()).memory().share(use));
    }
}
