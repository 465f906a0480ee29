package io.weft.core.catalog;

import io.weft.client.Internals;
import io.weft.client.TransactionAdmin;
import io.weft.client.Weft;
import io.weft.core.catalog.CatalogMessages.ReportRoom;
import io.weft.core.root.Leadership;
import io.weft.protocol.time.Times;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionMessages.OpenTransaction;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The leader's guard against open transactions that would fill a disk, which no trim could free. When a broker keeps more bytes only for
 * them than it has free, it aborts the transaction that keeps the most. So it does once they alone keep a broker full whose retention would make room. It acts on brokers' reports of their room, and has no timer.
 */
final class PinWatch {
    /** Less than this part of a broker's disks is left alone while they have room. */
    private static final int HARMLESS_SHARE = 8;

    private final Leadership leadership;
    private final Pins pins;
    private final Retention retention;
    private final String address;

    /** Each broker's last, until it is found harmless. One abort may free nothing, and a full disk sends no other report. */
    private final Map<Integer, ReportRoom> reports = new TreeMap<>();

    private @Nullable Weft client;
    private boolean busy;

    PinWatch(Leadership leadership, Pins pins, Retention retention, String address) {
        this.leadership = leadership;
        this.pins = pins;
        this.retention = retention;
        this.address = address;
    }

    void onReport(ReportRoom room) {
        reports.put(room.node(), room);
        judge();
    }

    private void judge() {
        if (busy || !leadership.isActive()) {
            return;
        }
        reports.values().removeIf(room -> !isFilledByPins(room));
        if (!reports.isEmpty()) {
            busy = true;
            // The brokers get time to delete and to report, before the next is judged.
            abortLargest(reports.keySet().iterator().next())
                    .whenComplete((aborted, thrown) -> leadership
                            .loop()
                            .execute(() -> leadership.loop().schedule(Times.LONG_CALL_NS, this::resume)));
        }
    }

    private void resume() {
        busy = false;
        judge();
    }

    private boolean isFilledByPins(ReportRoom room) {
        long keptBytes = pins.bytesKeptOn(room.node());
        boolean staysFull = room.spareBytes() <= 0 && retention.bounds(room.node(), room.capacityBytes());
        return staysFull
                ? keptBytes > Math.min(-room.spareBytes(), room.capacityBytes() / HARMLESS_SHARE)
                : keptBytes > Math.max(room.spareBytes(), room.capacityBytes() / HARMLESS_SHARE);
    }

    /** A transaction keeps its own bytes, and in each of its segments about as many of others' as the broker's pinned ones have. */
    private static Comparator<OpenTransaction> byKeptBytes(
            List<OpenTransaction> all, double keptInEach, int allSegments) {
        double stagedInEach = all.stream().mapToDouble(OpenTransaction::bytes).sum() / allSegments;
        double othersInEach = Math.max(0, keptInEach - stagedInEach);
        return Comparator.comparingDouble(open -> open.bytes() + open.pinnedSegments() * othersInEach);
    }

    private CompletableFuture<?> abortLargest(int node) {
        if (client == null) {
            client = Internals.inNode(List.of(leadership.loop()), address);
            leadership.onEnd(client::closeAsync);
        }
        TransactionAdmin admin = client.admin().transactions();
        double keptInEach = (double) pins.bytesKeptOn(node) / pins.heldBy(node);
        int allSegments = pins.size();
        return admin.list()
                .thenCompose(all -> all.stream()
                        .max(byKeptBytes(all, keptInEach, allSegments))
                        .map(largest -> admin.abort(largest, AbortCause.NO_DISK_SPACE))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }
}
