package io.weft.core.broker;

import io.weft.core.cluster.Cluster;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingsList;

/**
 * A lane's {@code batch.max.bytes}. A refusal is final, and a node that is paused or cut off misses changes. So a larger batch
 * is refused only for a moment after the root has confirmed the limit, and otherwise waits for that.
 */
final class SizeLimit {
    private static final long CONFIRMED_FOR_NS = 1_000_000_000L;

    private final Cluster cluster;
    private long bytes;
    private long confirmedUntilNs;
    private boolean asking;

    SizeLimit(Cluster cluster) {
        this.cluster = cluster;
        this.confirmedUntilNs = cluster.loop().nowNs();
    }

    void set(long maxBytes) {
        bytes = maxBytes;
    }

    long bytes() {
        return bytes;
    }

    /** Whether a batch must be sent again, when the root has answered. Before an upgrade has ended, the limit is the node's own. */
    boolean awaitsRoot(int batchBytes) {
        if (batchBytes <= bytes || !cluster.view().upgraded()) {
            return false;
        }
        long nowNs = cluster.loop().nowNs();
        boolean awaits = nowNs - confirmedUntilNs >= 0;
        if (awaits && !asking) {
            asking = true;
            cluster.askRoot(new ListSettings(), list -> onAnswer(list, nowNs), failure -> asking = false);
        }
        return awaits;
    }

    private void onAnswer(SettingsList list, long askedNs) {
        asking = false;
        if (list.settings().stream()
                .filter(setting -> setting.key().equals(BrokerSettings.BATCH_MAX_BYTES.key()))
                .allMatch(setting -> BrokerSettings.BATCH_MAX_BYTES.parser().apply(setting.value()) <= bytes)) {
            confirmedUntilNs = askedNs + CONFIRMED_FOR_NS;
        }
    }
}
