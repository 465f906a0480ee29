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
 * them than it has free, it aborts the transaction that pins the most. It acts on brokers' reports of their room, and has no timer.
 */
final class PinWatch {
    /** Less than this part of a broker's disks is not what fills them. */
    private static final int HARMLESS_SHARE = 8;

    private final Leadership leadership;
    private final Pins pins;
    private final String address;

    /** Each broker's last, until it is found harmless. One abort may free nothing, and a full disk sends no other report. */
    private final Map<Integer, ReportRoom> reports = new TreeMap<>();

    private @Nullable Weft client;
    private boolean busy;

    PinWatch(Leadership leadership, Pins pins, String address) {
        this.leadership = leadership;
        this.pins = pins;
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
            abortLargest()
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
        return pins.bytesKeptOn(room.node()) > Math.max(room.spareBytes(), room.capacityBytes() / HARMLESS_SHARE);
    }

    private CompletableFuture<?> abortLargest() {
        if (client == null) {
            client = Internals.inNode(List.of(leadership.loop()), address);
            leadership.onEnd(client::closeAsync);
        }
        TransactionAdmin admin = client.admin().transactions();
        return admin.list()
                .thenCompose(all -> all.stream()
                        .max(Comparator.comparingInt(OpenTransaction::pinnedSegments))
                        .map(largest -> admin.abort(largest, AbortCause.NO_DISK_SPACE))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }
}
