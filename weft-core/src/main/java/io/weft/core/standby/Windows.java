package io.weft.core.standby;

import io.weft.core.context.Cluster;
import io.weft.core.context.ClusterSettings;
import io.weft.core.host.Settings;
import io.weft.core.root.RootState;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The view's fact about the {@code follow.window} in each node's file. The smallest counts, whichever node leads. */
@Sized
@Tag(0x57DB0015)
record Windows(List<Stated> stated) {
    private static final long UNSTATED = 0;

    /** It is also the command by which a node tells its own. */
    @Tag(0x57DB0039)
    record Stated(int node, long incarnation, long window) implements Request<Done>, Upgrade.Format7 {}

    /** The one that counts. */
    static long in(ClusterView view) {
        return in(view, new Settings(Map.of()));
    }

    /** The same on a leader, which may not have told its own yet. */
    static long in(ClusterView view, Settings own) {
        return LongStream.concat(statedIn(view).mapToLong(Stated::window), LongStream.of(statedIn(own)))
                .filter(window -> window != UNSTATED)
                .min()
                .orElseGet(() -> own.get(ClusterSettings.FOLLOW_WINDOW));
    }

    /** Has a node tell its own whenever the view has another for it. */
    static void report(Cluster cluster, Settings own) {
        long window = statedIn(own);
        Runnable check = () -> {
            int node = cluster.self().id();
            long told = statedIn(cluster.view())
                    .filter(stated -> stated.node == node)
                    .mapToLong(Stated::window)
                    .sum();
            if (told != window && cluster.view().hasFormat(7)) {
                cluster.askRoot(new Stated(node, cluster.self().incarnation(), window), done -> {}, failure -> {});
            }
        };
        check.run();
        cluster.loop().every(Times.HOUSEKEEPING_NS, check);
    }

    static Done note(RootState root, Stated command) {
        if (root.view().isUp(command.node, command.incarnation)) {
            root.change(ViewChange.FactSet.of(new Windows(Stream.concat(
                            statedIn(root.view()).filter(other -> other.node != command.node),
                            Stream.of(command).filter(stated -> stated.window != UNSTATED))
                    .toList())));
        }
        return new Done();
    }

    private static Stream<Stated> statedIn(ClusterView view) {
        return Stream.ofNullable(view.fact(Windows.class))
                .flatMap(fact -> fact.stated.stream())
                .filter(stated -> view.members().containsKey(stated.node));
    }

    private static long statedIn(Settings own) {
        return own.has(ClusterSettings.FOLLOW_WINDOW) ? own.get(ClusterSettings.FOLLOW_WINDOW) : UNSTATED;
    }
}
