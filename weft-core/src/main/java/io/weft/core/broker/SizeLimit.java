package io.weft.core.broker;

import io.weft.core.context.Cluster;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingsList;
import io.weft.protocol.time.Times;

/**
 * A lane's {@code batch.max.bytes}. A refusal is final, and a node that is paused or cut off misses changes. So a larger batch
 * is refused only for a moment after the root has confirmed the limit, and otherwise waits for that.
 */
final class SizeLimit {
    private final Cluster cluster;
    private final Runnable onAsked;
    private long bytes;
    private long confirmedUntilNs;
    private boolean asking;

    /** @param onAsked runs when the root has answered, or failed to */
    SizeLimit(Cluster cluster, Runnable onAsked) {
        this.cluster = cluster;
        this.onAsked = onAsked;
        this.confirmedUntilNs = cluster.loop().nowNs();
    }

    void set(long maxBytes) {
        bytes = maxBytes;
    }

    long bytes() {
        return bytes;
    }

    boolean refuses(int batchBytes) {
        return batchBytes > bytes && cluster.loop().nowNs() - confirmedUntilNs < 0;
    }

    /** Whether a batch can be neither taken nor refused until the root has answered. */
    boolean awaitsRoot(int batchBytes) {
        boolean awaits = batchBytes > bytes && !refuses(batchBytes);
        if (awaits && !asking) {
            asking = true;
            long nowNs = cluster.loop().nowNs();
            cluster.askRoot(new ListSettings(), list -> onAnswer(list, nowNs), failure -> endAsking());
        }
        return awaits;
    }

    private void onAnswer(SettingsList list, long askedNs) {
        if (list.settings().stream()
                .filter(setting -> setting.key().equals(BrokerSettings.BATCH_MAX_BYTES.key()))
                .allMatch(setting -> BrokerSettings.BATCH_MAX_BYTES.parser().apply(setting.value()) <= bytes)) {
            confirmedUntilNs = askedNs + Times.CACHED_NS;
        }
        endAsking();
    }

    private void endAsking() {
        asking = false;
        onAsked.run();
    }
}
