package io.weft.core.epochlog;

import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.NewEpochs;
import io.weft.core.host.Steps;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies the recent epochs that index servers have in memory, which can outlive the segments that held them. */
final class RememberedEpochs {
    /** The top of the tree always follows, and a node that has not restarted has the most. */
    private static final int ASKED = 5;

    /** A server has sent all that it has once it has sent nothing new for this long. */
    private static final long QUIET_NS = 500_000_000;

    private RememberedEpochs() {}

    static CompletableFuture<Void> collect(Cluster cluster, Map<Long, Epoch> into) {
        List<Member> asked = cluster.view().members().values().stream()
                .filter(Member::up)
                .limit(Tree.FANOUT)
                .sorted(Comparator.comparingLong(Member::incarnation))
                .limit(ASKED)
                .toList();
        Loop loop = cluster.loop();
        return Steps.forEach(loop, asked, member -> collect(cluster, member.address(), into));
    }

    private static CompletableFuture<Void> collect(Cluster cluster, String address, Map<Long, Epoch> into) {
        Loop loop = cluster.loop();
        long askedMs = loop.wallMs();
        boolean[] heard = {false};
        Routes routes = new Routes().onNotice(NewEpochs.class, (session, news) -> {
            for (Epoch epoch : news.epochs()) {
                heard[0] |= epoch.wallMs() < askedMs;
                into.computeIfAbsent(epoch.number(), number -> epoch.copyTo(Unpooled.buffer(epoch.encodedBytes())));
            }
        });
        Session session = Session.connect(loop, new Endpoint(address, Service.EPOCHS), routes);
        EpochMessages.follow(session, cluster.view(), 0, true);
        return Steps.repeat(loop, () -> {
                    CompletableFuture<Boolean> more = new CompletableFuture<>();
                    heard[0] = false;
                    loop.schedule(QUIET_NS, () -> more.complete(heard[0]));
                    return more;
                })
                .thenRun(session::close);
    }
}
