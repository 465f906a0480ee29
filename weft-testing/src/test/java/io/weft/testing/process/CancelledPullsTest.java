package io.weft.testing.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.feed.FeedMessages.CancelPull;
import io.weft.protocol.feed.FeedMessages.Echo;
import io.weft.protocol.feed.FeedMessages.OpenPull;
import io.weft.protocol.feed.FeedMessages.PullFailed;
import io.weft.protocol.feed.FeedMessages.Subscribe;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Tls;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.Done;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A user opens and cancels standing pulls as fast as a real node takes them. The heap is measured, since no share may count what is left. */
@Timeout(300)
@Isolated
class CancelledPullsTest {
    private static final int PAIRS = 600_000;
    private static final Filter MINE = new Filter(List.of("mine"), Slots.ALL);

    private final CompletableFuture<Object> allTaken = new CompletableFuture<>();
    private int sent;

    @Test
    void theyLeaveNothingOnTheHeap(@TempDir Path folder) throws Exception {
        Layout layout = new Layout().nodes(3).faults(1).secure(true);
        for (int node = 1; node <= 3; node++) {
            layout.jvmOption(node, "-Xmx512m").jvmOption(node, "-XX:MaxDirectMemorySize=512m");
        }
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Transport user = new Transport(newUser(cluster), Throwable::printStackTrace)) {
            LocalNode node = cluster.node(1);
            long beforeBytes = Footprint.of(node).liveHeapBytes();
            Loop loop = user.newLoop("churn");
            Routes routes = new Routes()
                    .onWritable(this::churn)
                    .onClose((session, why) -> allTaken.complete(why))
                    .onNotice(PullFailed.class, (session, refusal) -> {})
                    .onFrame(FrameType.CHUNK, (session, body) -> {});

            loop.execute(() -> churn(Session.connect(loop, new Endpoint(node.address(), Service.FEED), routes)));

            assertThat(allTaken.get()).isInstanceOf(Done.class);
            assertThat(Footprint.of(node).liveHeapBytes() - beforeBytes).isLessThan(32L << 20);
            assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
            try (Weft weft = Weft.builder(node.address())
                            .credentials(cluster.credentials())
                            .connect();
                    Publisher publisher = weft.publisher().open()) {
                assertThat(publisher.publish("mine", new byte[1]).join()).isZero();
            }
        }
    }

    private void churn(Session session) {
        while (sent < PAIRS && session.connection().isWritable()) {
            int pull = sent++ % 10_000;
            session.tell(new Subscribe(new OpenPull(pull, 0, 10, MINE, 1000)));
            session.tell(new CancelPull(pull));
            if (sent == PAIRS) {
                session.call(new Echo(), SECONDS.toNanos(120), allTaken::complete, allTaken::complete);
            }
        }
    }

    private static Credentials newUser(LocalCluster cluster) throws IOException {
        Path authority = cluster.folder().resolve("ca.pem");
        String token = Cli.at(cluster.servers())
                .with("WEFT_CA_FILE", authority)
                .with("WEFT_TOKEN_FILE", cluster.folder().resolve("admin.token"))
                .run("tokens create app --read mine")
                .expect(0)
                .out()
                .strip();
        return new Credentials("", token, Tls.client(authority, null, null));
    }
}
