package io.weft.protocol.group;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.GroupMessages.Progress;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The {@link PassedFloors} of each slot. Among a group's offsets, the marks that hold for all slots have their plain names. Any other
 * has its slots in its name.
 */
public final class SlotMarks {
    private static final String SHARE = PassedFloors.PREFIX + "/in/";
    private static final Pattern OF_SHARE = Pattern.compile(SHARE + "[0-9a-z]{1,50}/.*");
    private static final int RADIX = Character.MAX_RADIX;

    private final PassedFloors[] bySlot = new PassedFloors[Slots.COUNT];

    public SlotMarks(PassedFloors ofAll) {
        Arrays.fill(bySlot, ofAll);
    }

    public static SlotMarks in(Collection<Offset> offsets) {
        SlotMarks marks = new SlotMarks(new PassedFloors(
                offsets.stream().filter(mark -> !isOfShare(mark)).toList()));
        Map<String, List<Offset>> shares = new HashMap<>();
        offsets.stream().filter(SlotMarks::isOfShare).forEach(mark -> {
            String[] parts = mark.name().substring(SHARE.length()).split("/", 2);
            shares.computeIfAbsent(parts[0], slots -> new ArrayList<>())
                    .add(new Offset(PassedFloors.PREFIX + parts[1], mark.offset(), ""));
        });
        shares.forEach((slots, own) ->
                marks.accept(Slots.where(new BigInteger(slots, RADIX)::testBit), new PassedFloors(own)));
        return marks;
    }

    /** Whether a request may give a group this offset. Only the group itself names slots. */
    static boolean isPlainMark(Offset offset) {
        return PassedFloors.isMark(offset) && !isOfShare(offset);
    }

    /** Empty unless the offset is a mark of one topic. */
    public static Optional<String> topicOf(Offset offset) {
        String name = isOfShare(offset)
                ? PassedFloors.PREFIX + offset.name().substring(SHARE.length()).split("/", 2)[1]
                : offset.name();
        return Optional.of(new Offset(name, 0, ""))
                .filter(PassedFloors::isMark)
                .map(PassedFloors::topicOf)
                .filter(Topics::isValid);
    }

    public PassedFloors of(int slot) {
        return bySlot[slot];
    }

    /** What holds for all of some slots, at their positions. */
    public PassedFloors common(Slots slots, IntToLongFunction positions) {
        return PassedFloors.common(slots, this::of, positions);
    }

    public void update(Slots slots, UnaryOperator<PassedFloors> change) {
        Map<PassedFloors, PassedFloors> changed = new HashMap<>();
        slots.stream().forEach(slot -> bySlot[slot] = changed.computeIfAbsent(bySlot[slot], change));
    }

    public void copy(Slots slots, SlotMarks from) {
        slots.stream().forEach(slot -> bySlot[slot] = from.bySlot[slot]);
    }

    /** A loss stays accepted. Marks of tombstones are replaced, since they hold only until the log is read. */
    private void accept(Slots slots, PassedFloors passed) {
        update(slots, old -> old.and(passed).withTombstonesOf(passed));
    }

    /** Takes a commit to a group whose slots stand at some positions, and returns the marks that the group then stores. */
    public List<Offset> after(CommitPassing passing, long[] before) {
        long[] positions = before.clone();
        Progress.copy(passing.commit().progress(), positions);
        accept(passing.slots(), new PassedFloors(passing.passed()));
        return toStore(positions);
    }

    /** The same for a delivery by a member that owns some slots. */
    public List<Offset> after(NoteDelivery note, Slots owned, long[] positions) {
        Slots named = Slots.where(slot -> note.slots().has(slot) && owned.has(slot));
        Slots doubtful = Slots.where(slot -> note.sought().has(slot) && !of(slot).isNew(positions[slot]));
        accept(named.without(doubtful), new PassedFloors(note.tombstones()));
        // Other members' slots that are still new take over the marks of tombstones, and all take over this one.
        update(named.isEmpty() ? Slots.ALL : named, own -> own.withHandedTo(note.handedTo()));
        return toStore(positions);
    }

    private List<Offset> toStore(long[] positions) {
        PassedFloors all = common(Slots.ALL, slot -> positions[slot]);
        List<Offset> offsets = new ArrayList<>(all.forGroup());
        for (PassedFloors own : Arrays.stream(bySlot).distinct().toList()) {
            Slots share = Slots.where(slot -> bySlot[slot].equals(own));
            String name = SHARE
                    + share.stream()
                            .mapToObj(BigInteger.ZERO::setBit)
                            .reduce(BigInteger.ZERO, BigInteger::or)
                            .toString(RADIX)
                    + "/";
            common(share, slot -> positions[slot]).beyond(all).marks().stream()
                    .limit(PassedFloors.MOST_IN_GROUP - offsets.size())
                    .forEach(mark -> offsets.add(
                            new Offset(name + mark.name().substring(PassedFloors.PREFIX.length()), mark.offset(), "")));
        }
        return offsets;
    }

    private static boolean isOfShare(Offset offset) {
        return OF_SHARE.matcher(offset.name()).matches();
    }
}
