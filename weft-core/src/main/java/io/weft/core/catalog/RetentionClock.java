package io.weft.core.catalog;

import io.weft.core.catalog.Retention.AgeLog;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Partner;
import io.weft.protocol.time.Times;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The leader's work of advancing the log's clock. It reads the cluster's settings alone, never this node's. */
final class RetentionClock {
    private static final long LONGEST_PERIOD_NS = 200 * Times.FAST_TICK_NS;

    /** A longer gap between ticks is a pause, in which the cluster may not have run. */
    private static final long LONGEST_TICK_NS = 20 * Times.FAST_TICK_NS;

    private final Leadership leadership;
    private final RootState root;
    private final long firstClockMs;
    private long retentionNs = Setting.UNLIMITED;
    private long tickedNs;

    /** For how long this leader has run with {@code retention.time} on. */
    private long countedNs;

    private long agedNs;

    RetentionClock(Leadership leadership, RootState root, long firstClockMs) {
        this.leadership = leadership;
        this.root = root;
        this.firstClockMs = firstClockMs;
        this.tickedNs = leadership.loop().nowNs();
        this.agedNs = tickedNs;
    }

    void start() {
        SettingsInForce.Follower settings = new SettingsInForce.Follower(
                new Settings(Map.of()), inForce -> retentionNs = inForce.get(StoreSettings.RETENTION_TIME));
        leadership.every(Times.FAST_TICK_NS, () -> {
            boolean wasOn = isOn();
            settings.onView(root.view());
            tick(wasOn && isOn());
        });
    }

    private boolean isOn() {
        return retentionNs != Setting.UNLIMITED;
    }

    private void tick(boolean counts) {
        long nowNs = leadership.loop().nowNs();
        countedNs += counts ? Math.min(nowNs - tickedNs, LONGEST_TICK_NS) : 0;
        tickedNs = nowNs;
        if (isOn()
                && !Partner.isReadOnly(root.view())
                && root.end() > ArchiveBounds.logStart(root.view())
                && nowNs - agedNs >= Math.min(retentionNs / 32, LONGEST_PERIOD_NS)) {
            agedNs = nowNs;
            leadership.submit(new AgeLog(
                    firstClockMs + TimeUnit.NANOSECONDS.toMillis(countedNs),
                    root.end(),
                    TimeUnit.NANOSECONDS.toMillis(retentionNs)));
        }
    }
}
