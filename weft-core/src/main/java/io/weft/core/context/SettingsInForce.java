package io.weft.core.context;

import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.wire.Tag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The fact in the view that gives the values of the settings that belong to the whole cluster. */
@Tag(0xFEF83303)
public record SettingsInForce(List<SettingText> values) {
    private static final Settings NONE = new Settings(Map.of());

    /** Only those that the cluster has a value for. This copies them, so keep it off the path of batches. */
    public static Settings of(ClusterView view) {
        return over(NONE, view);
    }

    /** A node's own settings, with the cluster's in their place wherever it has a value. */
    public static Settings over(Settings own, ClusterView view) {
        SettingsInForce fact = view.fact(SettingsInForce.class);
        Settings shared = fact == null ? own : fact.over(own);
        Faults faults = view.fact(Faults.class);
        return faults == null
                ? shared
                : new SettingsInForce(
                                List.of(new SettingText(NodeSettings.FAULTS.key(), String.valueOf(faults.wanted()))))
                        .over(shared);
    }

    public Settings over(Settings own) {
        Map<String, String> merged = new HashMap<>(own.values());
        // Release 0.2 took M for minutes, and may have stored it.
        values.forEach(value -> merged.put(value.key(), value.value().replaceFirst("M$", "m")));
        return new Settings(merged);
    }

    /** Gives a listener the settings in force, now and after each change. It stays for as long as the loop does. */
    public static void follow(Cluster cluster, Settings own, Consumer<Settings> listener) {
        Follower follower = new Follower(own, listener);
        follower.onView(cluster.view());
        cluster.onChange(() -> follower.onView(cluster.view()));
    }

    /** Gives a listener the settings in force at the first view, and at each later one in which they have changed. */
    public static final class Follower {
        private final Settings own;
        private final Consumer<Settings> listener;
        private @Nullable SettingsInForce fact;
        private @Nullable Faults faults;
        private Settings latest = NONE;
        private boolean started;

        public Follower(Settings own, Consumer<Settings> listener) {
            this.own = own;
            this.listener = listener;
        }

        /** This is cheap unless the settings have changed. */
        public void onView(ClusterView view) {
            SettingsInForce before = fact;
            fact = view.fact(SettingsInForce.class);
            Faults faultsBefore = faults;
            faults = view.fact(Faults.class);
            if (started && Objects.equals(fact, before) && Objects.equals(faults, faultsBefore)) {
                return;
            }
            Settings now = over(own, view);
            if (!started || !now.equals(latest)) {
                started = true;
                latest = now;
                listener.accept(now);
            }
        }
    }
}
