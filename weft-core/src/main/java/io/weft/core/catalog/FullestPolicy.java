package io.weft.core.catalog;

import io.weft.core.catalog.FreeSpace.Room;
import io.weft.core.view.Member;
import io.weft.protocol.time.Times;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The leader's choice of the {@link FullestBrokers}. A light load is written to a few brokers, faster than copies could be moved off them.
 * So it is steered instead, by deficit round robin. The heavier the load, the fewer brokers are left out, and at the peak none is.
 *
 * <p>A broker's share follows its disks' room, so that all disks fill up together. Under {@code retention.bytes} it follows the limit and not the room.
 * The log is trimmed from its start, so a broker that had been filled first would have nothing old to give up, and its next byte would trim half of the log.
 */
final class FullestPolicy {
    /** A broker that writes less than this is taken to have headroom, unless it is pressed. */
    private static final double LIGHT_BYTES_PER_S = 64 << 20;

    /** A broker is left out once it is ahead of its share by this fraction of its capacity, until it no longer is. */
    private static final int GAP_SHARE = 64;

    /** Nobody is left out until some broker has used this fraction of its capacity. */
    private static final int USED_SHARE = 4;

    /** A load shows only as its segments close, which takes about this long. */
    private static final int LAG_TICKS = 10;

    private static final int LOAD_TICKS = 4 * LAG_TICKS;

    private final IntSupplier copiesNow;
    private Map<Integer, Double> aheadBytes = Map.of();
    private double bytesPerS;
    private long pressed;

    FullestPolicy(IntSupplier copiesNow) {
        this.copiesNow = copiesNow;
    }

    /** It takes the bytes of the copies that have closed on each broker since the last tick. */
    void onTick(List<Room> rooms, Int2LongMap closedBytes) {
        double total = closedBytes.values().longStream().sum();
        double weights = rooms.stream().mapToDouble(FullestPolicy::weight).sum();
        pressed = rooms.stream().filter(Room::pressed).count();
        bytesPerS += (total * 1e9 / Times.FAST_TICK_NS - bytesPerS) / LOAD_TICKS;
        aheadBytes = rooms.stream()
                .collect(Collectors.toMap(room -> room.broker().id(), room -> {
                    double ahead = ahead(room) + closedBytes.get(room.broker().id()) - total * weight(room) / weights;
                    // What could not be steered is forgiven, or making up for it would be as uneven.
                    return Math.max(-8 * gap(room), Math.min(8 * gap(room), ahead));
                }));
    }

    SortedSet<Integer> choose(List<Room> rooms, Set<Integer> before) {
        int copies = copiesNow.getAsInt();
        double brokersNeeded = isHeavy() ? rooms.size() : Math.max(copies, bytesPerS / LIGHT_BYTES_PER_S);
        ToDoubleFunction<Room> excess = room ->
                ahead(room) - (before.contains(room.broker().id()) ? 0 : gap(room)) + Math.max(0, -room.bytes());
        SortedSet<Integer> fullest = new TreeSet<>();
        Set<String> racks = new HashSet<>();
        Set<String> machines = new HashSet<>();
        boolean used = rooms.stream()
                .anyMatch(room -> room.capacityBytes() - room.bytes() > room.capacityBytes() / USED_SHARE);
        int kept = 0;
        for (Room room :
                rooms.stream().sorted(Comparator.comparingDouble(excess)).toList()) {
            Member broker = room.broker();
            boolean needed = kept < brokersNeeded
                    || (racks.size() < copies && !racks.contains(broker.rack()))
                    || (machines.size() < copies && !machines.contains(broker.machine()));
            if (used && !needed && excess.applyAsDouble(room) > 0) {
                fullest.add(broker.id());
            } else {
                kept++;
                racks.add(broker.rack());
                machines.add(broker.machine());
            }
        }
        return fullest;
    }

    /** Whether the load needs all brokers. */
    boolean isHeavy() {
        return pressed > aheadBytes.size() / 3 || bytesPerS > aheadBytes.size() * LIGHT_BYTES_PER_S;
    }

    /** What a broker takes before that shows here. Acting on smaller differences would only make the load swing. */
    long unseenBytes() {
        return (long) (bytesPerS * LAG_TICKS * Times.FAST_TICK_NS / 1e9 / Math.max(1, aheadBytes.size()));
    }

    private double ahead(Room room) {
        return aheadBytes.getOrDefault(room.broker().id(), 0.0);
    }

    private double gap(Room room) {
        return Math.max((double) room.capacityBytes() / GAP_SHARE, unseenBytes());
    }

    private static double weight(Room room) {
        return Math.max(1, room.diskBound() ? room.bytes() : room.capacityBytes());
    }
}
