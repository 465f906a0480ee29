package io.weft.core.diagnosis;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.weft.core.context.Cluster;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a node's timers once in each period, and tells the root's leader of the stages that are not quick. A quick node sends nothing. */
public final class StageReporter {
    /** Up to this mean time, a stage is quick. */
    static final long QUICK_NS = 5_000_000L;

    /** The period is a second, or as many as keep the leader's load below this. */
    private static final int MOST_REPORTS_PER_S = 250;

    /** A stage without work keeps its last time for this long. That covers the pause between two tests of an idle disk. */
    private static final int LASTING_PERIODS = 6;

    @Tag(0x7B3E51A9)
    public record ReportStages(int node, List<StageTime> times) implements Request<Done> {}

    @Sized
    public record StageTime(Stage stage, long meanNs) {}

    private final Cluster cluster;
    private final MeterRegistry metrics;
    private final List<Sampler> samplers =
            Stream.of(Stage.values()).map(Sampler::new).toList();
    private long sampledNs;
    private @Nullable Endpoint leader;
    private @Nullable Session session;

    public StageReporter(Cluster cluster, MeterRegistry metrics) {
        this.cluster = cluster;
        this.metrics = metrics;
        this.sampledNs = cluster.loop().nowNs();
    }

    static long periodNs(ClusterView view) {
        return TimeUnit.SECONDS.toNanos(1 + view.members().size() / MOST_REPORTS_PER_S);
    }

    /** Call this often. */
    public void tick() {
        if (cluster.loop().nowNs() - sampledNs < periodNs(cluster.view())) {
            return;
        }
        sampledNs = cluster.loop().nowNs();
        List<StageTime> times = samplers.stream()
                .map(Sampler::sample)
                .filter(time -> time.meanNs > QUICK_NS)
                .toList();
        send(times.isEmpty() ? null : cluster.rootLeader(), times);
    }

    /** A report is worth no retry, and its failure must cast no doubt on the leader. So it has a connection of its own. */
    private void send(@Nullable Endpoint to, List<StageTime> times) {
        if (session != null && !(session.isOpen() && Objects.equals(to, leader))) {
            session.close();
            session = null;
        }
        leader = to;
        if (to != null) {
            Session used = session != null ? session : Session.connect(cluster.loop(), to, new Routes());
            session = used;
            used.call(
                    new ReportStages(cluster.self().id(), times),
                    LASTING_PERIODS * periodNs(cluster.view()),
                    done -> {},
                    failure -> used.close());
        }
    }

    private final class Sampler {
        private final Stage stage;
        private long count;
        private double totalNs;
        private long meanNs;
        private int idlePeriods;

        Sampler(Stage stage) {
            this.stage = stage;
        }

        StageTime sample() {
            long countBefore = count;
            double totalBeforeNs = totalNs;
            count = 0;
            totalNs = 0;
            for (Timer timer : metrics.find(stage.timer).timers()) {
                count += timer.count();
                totalNs += timer.totalTime(TimeUnit.NANOSECONDS);
            }
            if (count > countBefore) {
                meanNs = (long) ((totalNs - totalBeforeNs) / (count - countBefore));
                idlePeriods = 0;
            } else if (++idlePeriods > LASTING_PERIODS) {
                meanNs = 0;
            }
            return new StageTime(stage, meanNs);
        }
    }
}
