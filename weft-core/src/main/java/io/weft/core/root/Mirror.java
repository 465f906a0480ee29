package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.history.Lineage;
import io.weft.core.history.NotedEpoch;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What of the root's state a standby copies, and how a cluster stops and begins to order. All calls that change something come
 * from a command.
 *
 * <p>A part is copied unless it is named here. While a cluster is read-only, no command or hook of its own changes a copied part.
 */
public final class Mirror {
    /** The part that keeps the pair's state. Only a cluster with a {@link Partner} saves it. */
    public static final String PARTNER = "partner";

    /** These are about a cluster's own nodes and disks. */
    private static final Set<String> OWN = Set.of(
            "members", "shards", "histories", "changes", "catalog", "keys", "settings", "holds", "places", PARTNER);

    /** These have all their state in the view, or copy it in a way of their own. */
    private static final Set<String> UNSAVED = Set.of("rollbacks", "recovery", "epochs");

    /** Of the others, only these have work for the leader of a read-only cluster. */
    private static final Set<String> SERVING = Set.of("epochs", "topics", "quotas", "topic-index");

    private final RootMachine machine;
    private final Shards shards;
    private final Histories histories;
    private final PairFormat format;

    /** A part's {@link RootPart#save}. */
    public record SavedPart(String name, byte[] bytes) {}

    /** The counters that must never go back, whichever cluster orders. Release 0.6 gives no format and no start. */
    @Sized
    public record Counters(
            long end,
            long nextEpoch,
            long wallMs,
            long nextSegment,
            long lastGeneration,
            @Added int format,
            @Added long start) {}

    Mirror(RootMachine machine, Shards shards, Histories histories, PairFormat format) {
        this.format = format;
        this.machine = machine;
        this.shards = shards;
        this.histories = histories;
    }

    static boolean takesCommandsWhenReadOnly(RootPart part) {
        return OWN.contains(part.name()) || part instanceof Rollbacks;
    }

    static boolean leadsWhenReadOnly(RootPart part) {
        return OWN.contains(part.name()) || SERVING.contains(part.name());
    }

    public PairFormat format() {
        return format;
    }

    public Counters counters() {
        return new Counters(
                machine.end(),
                machine.nextEpoch(),
                machine.wallMs(),
                machine.view().nextSegment(),
                shards.lastGeneration(),
                machine.view().format(),
                machine.view().start());
    }

    /**
     * All that are copied whole. The epochs are copied as they come.
     *
     * @param earlier the caller's, in which this keeps what need not be saved again
     */
    public List<SavedPart> saveParts(Map<Object, SavedPart> earlier) {
        Map<Object, SavedPart> known = Map.copyOf(earlier);
        earlier.clear();
        return copied().map(part -> {
                    Object mark = part.changeMark();
                    return mark == null
                            ? save(part)
                            : earlier.computeIfAbsent(
                                    mark, key -> known.containsKey(key) ? known.get(key) : save(part));
                })
                .toList();
    }

    private static SavedPart save(RootPart part) {
        ByteBuf out = Unpooled.buffer();
        part.save(out);
        return new SavedPart(part.name(), ByteBufUtil.getBytes(out));
    }

    /** Takes the primary's counters, and those of its parts that have changed. The view must have its facts already. */
    public void load(Counters counters, List<SavedPart> changed) {
        machine.advanceTo(counters.end, counters.nextEpoch, counters.wallMs);
        shards.skipGenerations(counters.lastGeneration);
        if (counters.nextSegment > machine.view().nextSegment()) {
            Rollbacks.skipTo(machine, counters.nextSegment - 1);
        }
        Map<String, byte[]> bytes = changed.stream().collect(Collectors.toMap(SavedPart::name, SavedPart::bytes));
        copied().filter(part -> bytes.containsKey(part.name()))
                .forEach(part -> part.load(Unpooled.wrappedBuffer(bytes.get(part.name()))));
        copied().forEach(part -> part.onCutLoaded(bytes.containsKey(part.name())));
    }

    /** On the leader: whether this is a new standby that has not reached its primary yet. */
    public boolean awaitsPrimary() {
        return histories.awaitsPrimary();
    }

    /** On the leader: the era of the root's log. */
    public int era() {
        return histories.era();
    }

    /** Gives a new cluster its primary's history. {@code random} names its own folders. */
    public void adoptHistory(Lineage primarys, int era, long random) {
        histories.adopt(primarys, era, random);
    }

    /** Ends all that the nodes were doing for the log, when the cluster stops or begins to order. */
    public void changeSite() {
        machine.parts().forEach(RootPart::onSiteChanged);
        shards.renewAll();
    }

    public void passUnseenTime(long unseenMs) {
        machine.parts().forEach(part -> part.onTimeUnseen(unseenMs));
    }

    /** Begins a new history, whose log goes on at a position after one hole. */
    public void branchAt(long position, long random) {
        histories.branch(random);
        histories.passUnknownSegments();
        machine.addHole(position);
        machine.wentBack(WayBack.PROMOTION);
    }

    /** On the leader: the copied parts of a root that has had no entry. */
    public List<SavedPart> blankParts() {
        return copied(Objects.requireNonNull(machine.blank())).map(Mirror::save).toList();
    }

    /**
     * Makes the log's counters and the copied parts those of a new standby of a history, and ends every node's incarnation.
     *
     * @param facts the view's that are about the log
     */
    public void rewindInto(Lineage primarys, List<Class<? extends Record>> facts, List<SavedPart> blank) {
        histories.rewindInto(primarys);
        Stream.concat(facts.stream(), Stream.of(NotedEpoch.class))
                .forEach(type -> machine.change(new ViewChange.FactCleared(Wire.tag(type))));
        load(new Counters(0, 0, 0, 0, 0, 0, 0), blank);
        IntStream.rangeClosed(3, machine.view().format())
                .forEach(step -> copied().forEach(part -> part.onFormatRaised(step)));
    }

    private Stream<RootPart> copied() {
        return copied(machine);
    }

    private static Stream<RootPart> copied(RootMachine machine) {
        return machine.parts().stream().filter(part -> !OWN.contains(part.name()) && !UNSAVED.contains(part.name()));
    }
}
