package io.weft.core.settings;

import io.weft.core.cluster.Cluster;
import io.weft.core.front.PendingChange;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingsList;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Optional;

/**
 * In format 2 every voter takes the other nodes' value once a node's file no longer counts, even if that value is lower. So until
 * format 3 a node sends the root no such command. The leader may be of release 0.2, which tells only whose files differ.
 */
record LeavingFile(int node, ClusterView view, SettingsList list) {
    private static final long ASK_NS = 1_000_000_000;

    /** From this release on, the leader itself refuses such a removal. */
    private static final int FIRST_GUARDING_RELEASE = 3;

    private static final Failure NO_LEADER =
            new Failure(Failure.Code.UNAVAILABLE, "the root's leader did not answer: see `weft status`");

    static boolean canLower(ClusterView view) {
        return view.upgraded() && !view.hasFormat(3);
    }

    static void remove(Cluster cluster, Remove remove, PendingChange<Done> change) {
        if (!canLower(cluster.view()) || !cluster.view().members().containsKey(remove.node())) {
            change.submit(remove);
            return;
        }
        cluster.askRoot(
                new ListSettings(),
                list -> new LeavingFile(remove.node(), cluster.view(), list).removeIfHarmless(cluster, change),
                change::fail);
    }

    private void removeIfHarmless(Cluster cluster, PendingChange<Done> change) {
        List<SharedSetting> atRisk = atRisk();
        Endpoint leader = cluster.rootLeader();
        if (atRisk.isEmpty()) {
            change.submit(new Remove(node));
        } else if (leader == null) {
            change.fail(NO_LEADER);
        } else {
            OneCall.findReleases(
                    cluster.loop(), List.of(leader.address()), Service.ROOT, new ListSettings(), ASK_NS, releases -> {
                        if (releases.getOrDefault(leader.address(), 0) >= FIRST_GUARDING_RELEASE) {
                            change.submit(new Remove(node));
                        } else {
                            change.fail(releases.isEmpty() ? NO_LEADER : refusal(atRisk.get(0)));
                        }
                    });
        }
    }

    /** The settings that follow the files, and whose value no other node that has a say gives. */
    List<SharedSetting> atRisk() {
        return SharedSetting.ALL.stream()
                .filter(shared -> find(shared.key())
                        .filter(setting -> !setting.byAdmin() && allOthersDiffer(shared, setting))
                        .isPresent())
                .toList();
    }

    /** The command changes no value. That of all brokers would end the limits of single ones, so it names one of those. */
    String advice(String key) {
        ClusterSetting kept = list.settings().stream()
                .filter(setting -> isSize(key) && StoreSettings.nodeOfRetentionKey(setting.key()) != 0)
                .findFirst()
                .or(() -> find(key))
                .orElseThrow();
        return "Choose first, as with `weft admin settings " + kept.key() + "=" + kept.value()
                + "`, which changes no value and makes the files no longer count";
    }

    private Failure refusal(SharedSetting shared) {
        return new Failure(
                Failure.Code.INVALID,
                "without node " + node + ", the other nodes' files could lower " + shared.key() + ". "
                        + advice(shared.key()));
    }

    private boolean allOthersDiffer(SharedSetting shared, ClusterSetting setting) {
        List<Integer> others = view.members().values().stream()
                .filter(shared.usedBy())
                .map(Member::id)
                .filter(other -> other != node)
                .toList();
        return !others.isEmpty()
                && others.stream()
                        .allMatch(other -> setting.ignoredFiles().contains(other)
                                || (isSize(shared.key())
                                        && find(StoreSettings.retentionBytesKey(other))
                                                .isPresent()));
    }

    private Optional<ClusterSetting> find(String key) {
        return list.settings().stream()
                .filter(setting -> setting.key().equals(key))
                .findAny();
    }

    private static boolean isSize(String key) {
        return key.equals(StoreSettings.RETENTION_BYTES.key());
    }
}
