package io.weft.core.diagnosis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.weft.core.diagnosis.StageReporter.ReportStages;
import io.weft.core.diagnosis.StageReporter.StageTime;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The leader's table of what the {@link StageReporter}s say, for the status. It is soft state, with at most one row for each member
 * and stage.
 *
 * <p>Load makes all nodes slower alike, so a stage is judged by its peers. It is named only once it has been slow for a while, so
 * neither a pause nor the start or end of a load names anyone.
 */
public final class SlowStages {
    private static final int SLOWER_TIMES = 4;

    /** Credit keeps the queues of a mere load far shorter, so this is slow even if all peers are too. */
    private static final long ALWAYS_SLOW_NS = 20 * StageReporter.QUICK_NS;

    /** A row's score rises by one in each period in which it is slow, and falls by one in any other. */
    private static final int NAMING_SCORE = 12;

    private static final int TOP_SCORE = 20;
    private static final int FRESH_PERIODS = 3;
    private static final int MOST_NAMED = 64;

    private record Key(int node, Stage stage) {}

    /** {@code score} is as of {@code atNs}. The last two are from the last report that was slow. */
    private record Row(Key key, long atNs, long meanNs, double score, long slowNs, long peersNs) {
        double scoreAt(long nowNs, long periodNs) {
            return Math.max(0, score - (double) (nowNs - atNs) / periodNs);
        }
    }

    private final Predicate<Member> isVoter;
    private final Map<Key, Row> rows = new HashMap<>();

    public SlowStages(Predicate<Member> isVoter) {
        this.isVoter = isVoter;
    }

    public void add(ReportStages report, ClusterView view, long nowNs) {
        long periodNs = StageReporter.periodNs(view);
        if (rows.size() > Stage.values().length * view.members().size()) {
            rows.keySet().removeIf(key -> !view.members().containsKey(key.node));
        }
        for (StageTime time : report.times()) {
            Key key = new Key(report.node(), time.stage());
            Row last = rows.getOrDefault(key, new Row(key, nowNs, 0, 0, 0, 0));
            double score = last.scoreAt(nowNs, periodNs);
            long meanNs = time.meanNs();
            rows.put(key, new Row(key, nowNs, meanNs, score, last.slowNs, last.peersNs));
            if (meanNs > SLOWER_TIMES * StageReporter.QUICK_NS) {
                long peersNs = peersNs(key.stage, view, nowNs - FRESH_PERIODS * periodNs);
                if (meanNs > Math.min(SLOWER_TIMES * peersNs, ALWAYS_SLOW_NS)) {
                    rows.put(key, new Row(key, nowNs, meanNs, Math.min(TOP_SCORE, score + 2), meanNs, peersNs));
                }
            }
        }
    }

    /** The slowest first. */
    public List<Status.SlowStage> named(ClusterView view, long nowNs) {
        long periodNs = StageReporter.periodNs(view);
        return rows.values().stream()
                .filter(row -> row.scoreAt(nowNs, periodNs) >= NAMING_SCORE)
                .sorted(Comparator.comparingLong((Row row) -> -row.slowNs)
                        .thenComparingInt(row -> row.key.node)
                        .thenComparing(row -> row.key.stage))
                .limit(MOST_NAMED)
                .map(SlowStages::describe)
                .toList();
    }

    /** The time that the quickest quarter of the nodes with this stage keep to. Most may so be slow, as two of three. */
    private long peersNs(Stage stage, ClusterView view, long sinceNs) {
        long[] times = view.members().values().stream()
                .filter(member -> member.up() && has(member, stage))
                .map(member -> rows.get(new Key(member.id(), stage)))
                .mapToLong(row -> row == null || row.atNs - sinceNs < 0 ? StageReporter.QUICK_NS : row.meanNs)
                .sorted()
                .toArray();
        return times.length == 0 ? StageReporter.QUICK_NS : times[(times.length - 1) / 4];
    }

    private boolean has(Member member, Stage stage) {
        return switch (stage) {
            case DISK -> member.has(Role.BROKER);
            case ROOT_LOG -> isVoter.test(member);
            case NETWORK -> true;
        };
    }

    private static Status.SlowStage describe(Row row) {
        long delayMs = NANOSECONDS.toMillis(row.slowNs);
        String peers = (row.peersNs == StageReporter.QUICK_NS ? "under " : "") + NANOSECONDS.toMillis(row.peersNs);
        return new Status.SlowStage(
                row.key.node,
                row.key.stage.label,
                delayMs,
                row.key.stage.words + " " + delayMs + " ms, against " + peers + " ms on the quicker nodes");
    }
}
