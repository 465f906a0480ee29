package io.weft.core.catalog;

import io.weft.core.catalog.Retention.AgeLog;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.StoreSettings;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work on {@link Retention}: it advances the log's clock, has a lowered limit applied, and logs what was
 * trimmed and why. It reads the cluster's settings alone, never this node's.
 */
final class Trimmer {
    private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
    private static final long NS_PER_MS = 1_000_000;
    private static final long TICK_NS = 50 * NS_PER_MS;
    private static final long LONGEST_PERIOD_NS = 10_000 * NS_PER_MS;

    /** A busy log is trimmed many times a second, so one line tells of all that retention took in this long. */
    private static final long LOG_PERIOD_NS = 10_000 * NS_PER_MS;

    /** A longer gap between ticks is a pause, in which the cluster may not have run. */
    private static final long LONGEST_TICK_NS = 1_000 * NS_PER_MS;

    private final Leadership leadership;
    private final RootState root;
    private final Retention retention;
    private final long firstClockMs;
    private final Map<String, Trimmed> unlogged = new LinkedHashMap<>();
    private long retentionNs = Setting.UNLIMITED;
    private boolean mayBeOverLimit;
    private long tickedNs;

    /** For how long this leader has run with {@code retention.time} on. */
    private long countedNs;

    private long agedNs;
    private long loggedNs;

    private record Trimmed(long messages, long start) {}

    Trimmer(Leadership leadership, RootState root, Retention retention) {
        this.leadership = leadership;
        this.root = root;
        this.retention = retention;
        this.firstClockMs = retention.clockMs();
        this.tickedNs = leadership.loop().nowNs();
        this.agedNs = tickedNs;
        this.loggedNs = tickedNs - LOG_PERIOD_NS;
    }

    void start() {
        SettingsInForce.Follower settings = new SettingsInForce.Follower(new Settings(Map.of()), inForce -> {
            retentionNs = inForce.get(StoreSettings.RETENTION_TIME);
            mayBeOverLimit = root.view().upgraded();
        });
        leadership.every(TICK_NS, () -> {
            boolean wasOn = isTimeOn();
            settings.onView(root.view());
            tick(wasOn && isTimeOn());
        });
        retention.observe(this::onTrimmed);
        leadership.onEnd(() -> {
            retention.observe((cause, from, to) -> {});
            log();
        });
    }

    private boolean isTimeOn() {
        return retentionNs != Setting.UNLIMITED;
    }

    private void tick(boolean counts) {
        long nowNs = leadership.loop().nowNs();
        countedNs += counts ? Math.min(nowNs - tickedNs, LONGEST_TICK_NS) : 0;
        tickedNs = nowNs;
        mayBeOverLimit = mayBeOverLimit && retention.isOverLimit();
        boolean ages = isTimeOn()
                && root.end() > root.view().start()
                && nowNs - agedNs >= Math.min(retentionNs / 32, LONGEST_PERIOD_NS);
        if (ages || mayBeOverLimit) {
            agedNs = nowNs;
            leadership.submit(new AgeLog(firstClockMs + countedNs / NS_PER_MS, root.end(), retentionNs / NS_PER_MS));
        }
        if (nowNs - loggedNs >= LOG_PERIOD_NS) {
            log();
        }
    }

    private void onTrimmed(String cause, long from, long to) {
        unlogged.merge(
                cause,
                new Trimmed(to - from, to),
                (earlier, later) -> new Trimmed(earlier.messages + later.messages, to));
        if (cause.equals(Retention.BY_ADMIN) || leadership.loop().nowNs() - loggedNs >= LOG_PERIOD_NS) {
            log();
        }
    }

    private void log() {
        unlogged.forEach((cause, trimmed) -> {
            loggedNs = leadership.loop().nowNs();
            LOG.info("Trimmed {} messages, up to position {}, because of {}", trimmed.messages, trimmed.start, cause);
        });
        unlogged.clear();
    }
}
