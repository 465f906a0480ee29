package io.weft.core.catalog;

import io.weft.core.host.NodeSettings;
import io.weft.core.repair.RepairHeadroom;
import io.weft.core.root.RootState;
import io.weft.core.view.Member;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The leader's check that the copies which a higher f adds fit on the disks, and within {@code retention.bytes}, which would trim for them. */
record RoomForCopies(RootState root, ClosedSegments closed, Retention retention, FreeSpace freeSpace) {
    private static final double MIB = 1 << 20;

    /** Null if they fit, or if the command itself will refuse that f. */
    @Nullable
    Failure refusalOf(int faults) {
        int added = faults - root.promisedFaults();
        if (added <= 0 || faults == root.faults() || faults > NodeSettings.MOST_FAULTS) {
            return null;
        }
        List<Member> brokers = root.view().members().values().stream()
                .filter(freeSpace::canStore)
                .toList();
        if (!brokers.stream().allMatch(broker -> freeSpace.hasReported(broker.id()))) {
            return new Failure(Failure.Code.UNAVAILABLE, "the brokers are being asked for their room: try again");
        }
        double allBytes = closed.distinctBytes();
        double logBytes = closed.distinctBatchBytes();
        double forLog =
                (faults + 1) * logBytes - brokers.stream().mapToLong(this::held).sum();
        double forAll = forLog + added * (allBytes - logBytes);
        double onDisks = fitting(
                brokers,
                allBytes,
                broker -> freeSpace.reportedBytes(broker.id()) - (double) held(broker) / RepairHeadroom.SHARE);
        if (onDisks < forAll) {
            return refusal(faults, forAll, "the brokers' disks have", onDisks, "add disks");
        }
        double inLimits = fitting(brokers, logBytes, broker -> (double) retention.limitOf(broker.id()) - held(broker));
        return inLimits < forLog ? refusal(faults, forLog, "retention.bytes leaves", inLimits, "raise it") : null;
    }

    /** A broker takes one copy of each segment at most, however much room it has. */
    private double fitting(List<Member> brokers, double distinctBytes, ToDoubleFunction<Member> room) {
        return brokers.stream()
                .mapToDouble(broker -> Math.max(0, Math.min(room.applyAsDouble(broker), distinctBytes - held(broker))))
                .sum();
    }

    private long held(Member broker) {
        return closed.batchBytesOn(broker.id()) + closed.uncountedBytesOn(broker.id());
    }

    private static Failure refusal(int faults, double neededBytes, String what, double roomBytes, String remedy) {
        return new Failure(
                Failure.Code.INVALID,
                String.format(
                        Locale.ROOT,
                        "f = %d takes %,.1f MiB more for copies, and %s room for %,.1f: %s, add brokers or trim the log",
                        faults,
                        neededBytes / MIB,
                        what,
                        roomBytes / MIB,
                        remedy));
    }
}
