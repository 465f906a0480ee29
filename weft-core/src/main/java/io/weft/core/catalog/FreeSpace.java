package io.weft.core.catalog;

import io.weft.core.catalog.CatalogMessages.ReportRoom;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.view.FullestBrokers;
import io.weft.core.view.FullestBrokers.DeclareFullest;
import io.weft.core.view.Member;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Done;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The leader's knowledge of each broker's <em>room</em>: what it can still take, by its {@code retention.bytes} and by its disks. */
final class FreeSpace {
    private final RootState root;
    private final ClosedSegments closed;
    private final Copies copies;
    private final Retention retention;
    private final Map<Integer, ReportRoom> reports = new TreeMap<>();
    private Consumer<ReportRoom> onReport = report -> {};
    private Int2LongOpenHashMap closedBytes = new Int2LongOpenHashMap();

    /** @param diskBound its disks run out before its {@code retention.bytes}, which does not count the archive's files */
    record Room(Member broker, long bytes, long capacityBytes, boolean diskBound, boolean pressed) {
        /** What it takes of another broker's excess. Less room under a limit is the usual slack of a log that is being trimmed. */
        long offeredBytes() {
            return bytes - (diskBound ? 0 : capacityBytes / Retention.SLACK_SHARE);
        }
    }

    FreeSpace(RootState root, ClosedSegments closed, Copies copies, Retention retention) {
        this.root = root;
        this.closed = closed;
        this.copies = copies;
        this.retention = retention;
    }

    void register(Requests requests) {
        requests.query(ReportRoom.class, report -> {
            reports.put(report.node(), report);
            onReport.accept(report);
            return new Done();
        });
        requests.command(DeclareFullest.class, command -> {
            root.change(ViewChange.FactSet.of(new FullestBrokers(command.nodes())));
            return new Done();
        });
    }

    /** None of this is replicated, so each leader term starts afresh. The listener hears that term's reports. */
    void beginTerm(Consumer<ReportRoom> listener) {
        onReport = listener;
        reports.clear();
        closedBytes.clear();
    }

    void onClosed(int node, int bytes) {
        closedBytes.addTo(node, bytes);
    }

    /** The bytes of the copies that have closed on each broker since the last call. */
    Int2LongMap takeClosed() {
        Int2LongMap taken = closedBytes;
        closedBytes = new Int2LongOpenHashMap();
        return taken;
    }

    /** Of the brokers that can take copies, and have reported. */
    List<Room> all() {
        Map<Integer, Member> members = root.view().members();
        reports.keySet().retainAll(members.keySet());
        return reports.values().stream()
                .map(report -> room(Objects.requireNonNull(members.get(report.node())), report))
                .filter(room -> canStore(room.broker))
                .toList();
    }

    /** A broker that has not reported all its disks to this leader is judged by its limit. */
    Room lastKnown(Member broker) {
        return room(broker, lastReport(broker.id()));
    }

    boolean canStore(Member broker) {
        return broker.takes(Role.BROKER) && copies.counts(broker.id());
    }

    boolean hasReported(int node) {
        return reports.containsKey(node);
    }

    /** On the disks that work. */
    long reportedBytes(int node) {
        return Objects.requireNonNull(reports.get(node)).spareBytes();
    }

    long spareBytes(int node) {
        return lastReport(node).spareBytes();
    }

    private ReportRoom lastReport(int node) {
        ReportRoom report = reports.get(node);
        return report == null || report.lacksADisk()
                ? new ReportRoom(node, Long.MAX_VALUE, Long.MAX_VALUE, false, false)
                : report;
    }

    private Room room(Member broker, ReportRoom disks) {
        long limitBytes = retention.limitOf(broker.id());
        long leftBytes = limitBytes - closed.batchBytesOn(broker.id()) - closed.uncountedBytesOn(broker.id());
        return disks.spareBytes() < leftBytes
                ? new Room(broker, disks.spareBytes(), disks.capacityBytes(), true, disks.pressed())
                : new Room(broker, leftBytes, limitBytes, false, disks.pressed());
    }
}
