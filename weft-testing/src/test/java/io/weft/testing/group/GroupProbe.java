package io.weft.testing.group;

import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.cluster.SimCluster;
import java.util.function.Consumer;

/** Shows a group's state, with every slot's position, again and again. */
final class GroupProbe {
    private static final long PERIOD_NS = 30_000_000;
    private static final long TIMEOUT_NS = 300_000_000;

    private final SimCluster cluster;
    private final Loop loop;
    private final String group;
    private final Consumer<GroupState> onState;

    GroupProbe(SimCluster cluster, String group, Consumer<GroupState> onState) {
        this.cluster = cluster;
        this.loop = cluster.clientMachine("probe").newLoop();
        this.group = group;
        this.onState = onState;
        loop.execute(this::connect);
    }

    private void connect() {
        String node = cluster.machines()
                .get(loop.random().nextInt(cluster.machines().size()))
                .address();
        ask(Session.connect(loop, new Endpoint(node, Service.FRONT), new Routes()));
    }

    private void ask(Session session) {
        Consumer<GroupState> onReply = state -> {
            onState.accept(state);
            loop.schedule(PERIOD_NS, () -> ask(session));
        };
        session.call(new DescribeGroup(group), TIMEOUT_NS, onReply, failure -> {
            session.close();
            loop.schedule(PERIOD_NS, this::connect);
        });
    }
}
