package io.weft.core.writer;

import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ClusterView;

/** How large and how old one writer's segments may get, by the settings in force. */
final class SegmentLimits {
    private static final long MAX_SYSTEM_SEGMENT_BYTES = 32 << 20;

    private final Kind kind;
    private final WriterSegments segments;
    private final SegmentLifetime lifetime;
    private final SettingsInForce.Follower follower;
    private Settings inForce;
    private double share = 1;
    private int segmentBytes;

    SegmentLimits(Settings own, Kind kind, WriterSegments segments, SegmentLifetime lifetime) {
        this.kind = kind;
        this.segments = segments;
        this.lifetime = lifetime;
        this.inForce = own;
        this.follower = new SettingsInForce.Follower(own, settings -> {
            inForce = settings;
            apply();
        });
    }

    static int segmentBytes(Settings settings, Kind kind, double roomShare) {
        long most = kind == Kind.BATCHES
                ? (long) (roomShare * StoreSettings.mostSegmentBytes(settings))
                : MAX_SYSTEM_SEGMENT_BYTES;
        return (int) Math.min(settings.get(StoreSettings.SEGMENT_BYTES), Math.max(256, most));
    }

    int segmentBytes() {
        return segmentBytes;
    }

    void follow(ClusterView view, double roomShare) {
        follower.onView(view);
        if (roomShare != share) {
            share = roomShare;
            apply();
        }
    }

    private void apply() {
        segmentBytes = segmentBytes(inForce, kind, share);
        segments.setLimits(segmentBytes, (long) (share * StoreSettings.mostOpenBytes(inForce)));
        lifetime.follow(segmentBytes, inForce.get(StoreSettings.RETENTION_TIME));
    }
}
