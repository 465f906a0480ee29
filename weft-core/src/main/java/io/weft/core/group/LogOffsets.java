package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Those of a group's named offsets that stand for places in the log, which a recovery may have to set back. */
final class LogOffsets {
    private LogOffsets() {}

    static List<Offset> among(Collection<Offset> offsets) {
        List<Offset> all = List.copyOf(offsets);
        Map<String, Long> partitions = KafkaGroups.partitionOffsets(KafkaGroups.byName(all));
        return all.stream()
                .filter(offset ->
                        Dropped.isMark(offset) || PassedFloors.isMark(offset) || partitions.containsKey(offset.name()))
                .toList();
    }

    static List<Offset> ofPartitions(Collection<Offset> offsets) {
        return among(offsets).stream()
                .filter(offset -> !Dropped.isMark(offset) && !PassedFloors.isMark(offset))
                .toList();
    }

    /** Whether there are any besides these, and the notes of a Kafka listener. */
    static boolean hasOthers(Map<String, Offset> offsets) {
        boolean isKafkas = offsets.containsKey(KafkaGroups.IDLE) || offsets.containsKey(KafkaGroups.ROSTER);
        long notes = offsets.values().stream()
                .filter(offset -> isKafkas && offset.name().startsWith("#") && !Dropped.isMark(offset))
                .count();
        return offsets.size() > among(offsets.values()).size() + notes;
    }

    /** The new values of those that are beyond a position, or beyond the highest offset of their topic. */
    static List<Offset> lowered(Collection<Offset> offsets, long position, ToLongFunction<String> highestOffset) {
        List<Offset> lowered = new ArrayList<>();
        for (Offset offset : among(offsets)) {
            long most = KafkaGroups.topicOf(offset.name())
                    .map(highestOffset::applyAsLong)
                    .orElse(position);
            if (offset.offset() > most) {
                lowered.add(new Offset(offset.name(), most, offset.note()));
            }
        }
        return lowered;
    }
}
