package io.weft.core.settings;

import io.weft.core.api.FrontRoutes;
import io.weft.core.api.PendingChange;
import io.weft.core.api.RequestLimiter;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.settings.SettingsRegistry.FileValue;
import io.weft.core.settings.SettingsRegistry.ReportFile;
import io.weft.core.settings.SettingsRegistry.SetValues;
import io.weft.core.settings.SettingsRegistry.Value;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.admin.SettingsMessages.ChangeSettings;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.admin.SettingsMessages.SettingsList;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in the cluster's settings: it reports its file to the root, logs what is in force, and serves admins. */
public final class SettingsAgent {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsAgent.class);

    /** Every node's view holds the texts. */
    private static final int MAX_TEXT = 32;

    private final Settings own;
    private volatile Settings inForce;
    private boolean reporting;
    private boolean reported;

    public SettingsAgent(Settings own, Agent agent, FrontRoutes front) {
        this.own = own;
        this.inForce = own;
        front.onRequest(ListSettings.class, new RequestLimiter<>(4, SettingsAgent::list));
        front.onChange(ChangeSettings.class, this::change);
        front.forwardAdmin(Remove.class, request -> request);
        agent.onJoined(front.loop(), cluster -> {
            SettingsInForce.follow(cluster, own, this::onChange);
            cluster.onChange(() -> report(cluster));
            report(cluster);
        });
    }

    /** This node's settings, with the cluster's in their place. It is the same object until they change. For any thread. */
    public Settings inForce() {
        return inForce;
    }

    /** Checks a key and its value, or throws {@link IllegalArgumentException} with what is wrong. */
    public static void check(SettingText change) {
        parse(change);
    }

    private static Value parse(SettingText change) {
        int node = StoreSettings.nodeOfRetentionKey(change.key());
        Setting<? extends Number> setting = SharedSetting.find(
                        node == 0 ? change.key() : StoreSettings.RETENTION_BYTES.key())
                .orElseThrow(() ->
                        new IllegalArgumentException("'" + change.key() + "' is not one of the cluster's settings: "
                                + SharedSetting.ALL.stream()
                                        .map(SharedSetting::key)
                                        .sorted()
                                        .collect(Collectors.joining(", "))))
                .setting();
        String text = change.value().strip();
        if (text.length() > MAX_TEXT) {
            throw new IllegalArgumentException(change.key() + " is longer than " + MAX_TEXT + " characters");
        }
        return new Value(
                change.key(),
                text,
                new Settings(Map.of(setting.key(), text)).get(setting).longValue());
    }

    private static void list(Cluster cluster, ListSettings request, Reply<SettingsList> reply) {
        cluster.askRoot(request, reply::send, reply::fail);
    }

    private void change(Cluster cluster, ChangeSettings request, PendingChange<SettingsList> change) {
        List<Value> values;
        try {
            values = request.changes().stream().map(SettingsAgent::parse).toList();
        } catch (IllegalArgumentException e) {
            change.fail(new Failure(Failure.Code.INVALID, String.valueOf(e.getMessage())));
            return;
        }
        // The root checks this too, but only from format 7 on.
        int promised = Faults.in(cluster.view(), own.get(NodeSettings.FAULTS)).promised();
        String obstacle = SettingsRegistry.obstacle(values, cluster.view(), promised);
        if (obstacle.isEmpty() || cluster.view().hasFormat(7)) {
            change.submit(new SetValues(values));
        } else {
            change.fail(new Failure(Failure.Code.INVALID, obstacle));
        }
    }

    private void report(Cluster cluster) {
        if (reported || reporting || !cluster.self().up()) {
            return;
        }
        reporting = true;
        Member self = cluster.self();
        List<FileValue> file = SharedSetting.ALL.stream()
                .filter(shared -> shared.hasSay(self, own))
                .map(SharedSetting::setting)
                .map(setting -> new FileValue(
                        new Value(
                                setting.key(),
                                own.text(setting),
                                own.get(setting).longValue()),
                        own.has(setting)))
                .toList();
        boolean founder = self.id() <= own.get(NodeSettings.SEEDS).size();
        cluster.askRoot(
                new ReportFile(self.id(), self.incarnation(), founder, file),
                done -> reported = true,
                failure -> retry(cluster));
    }

    private void retry(Cluster cluster) {
        cluster.loop().schedule(Times.RETRY_NS, () -> {
            reporting = false;
            report(cluster);
        });
    }

    /** A broker's own limit takes the place of that of all. */
    private Settings forThisNode(Settings settings) {
        Map<String, String> values = new HashMap<>(settings.values());
        String limit = values.get(StoreSettings.retentionBytesKey(own.get(NodeSettings.NODE_ID)));
        if (limit != null) {
            values.put(StoreSettings.RETENTION_BYTES.key(), limit);
        }
        return new Settings(values);
    }

    private void onChange(Settings changed) {
        Settings before = forThisNode(inForce);
        Settings now = forThisNode(changed);
        inForce = changed;
        for (SharedSetting shared : SharedSetting.ALL) {
            Setting<? extends Number> setting = shared.setting();
            if (now.get(setting).equals(before.get(setting))) {
                continue;
            }
            if (own.has(setting) && !own.get(setting).equals(now.get(setting))) {
                LOG.warn(
                        "The cluster's {} is {}. This node's file says {}, which has no effect: files only seed a new"
                                + " cluster. Change the value with `weft admin settings`, or correct the file",
                        setting.key(),
                        now.text(setting),
                        own.text(setting));
            } else {
                LOG.info("The cluster's {} is {}", setting.key(), now.text(setting));
            }
        }
    }
}
