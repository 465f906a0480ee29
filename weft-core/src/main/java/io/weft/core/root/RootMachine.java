package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Consensus;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Granted;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Partner;
import io.weft.core.view.PromotionHoles;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.core.view.WholeView;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root's replicated state. It owns the view, the next epoch and the next position, and drives the {@link RootPart}s.
 *
 * <p>It keeps true that positions and epochs are given out densely and once, only by applying a committed entry, and only
 * to the current generation of a shard. A new generation begins with an empty epoch, which lies after every slice of the
 * earlier owners of its buckets.
 */
public final class RootMachine implements Consensus.StateMachine, RootState {
    /**
     * The parts that each released format brought. Any other belongs to the newest. A snapshot holds only the parts of the cluster's
     * format, since a voter that knows no later one may have to load it.
     */
    private static final List<Set<String>> PARTS_BY_FORMAT = List.of(
            Set.of("catalog", "checkpoints", "epochs", "members", "shards", "topics", "users"),
            Set.of("histories", "keys", "recovery", "settings", "summaries"),
            Set.of("changes", "rollbacks"),
            Set.of("archive", "inherited-totals", "quotas", "topic-index", "topic-retention", "trim-notes", "trims"),
            Set.of("adoption", "holds", "mending", "ownership", "places", "tidy-clock"),
            Set.of(Mirror.PARTNER));

    private final List<RootPart> parts = new ArrayList<>();
    private final Map<Integer, Function<byte[], Object>> commands = new HashMap<>();
    /** The tags of the commands that a read-only cluster refuses. */
    private final Set<Integer> writingCommands = new HashSet<>();

    private final SliceLedger ledger = new SliceLedger();
    private final List<ViewChange> changes = new ArrayList<>();
    private final List<Object> outcomes = new ArrayList<>();
    private final Proposal proposal = new Proposal();
    private final ByteBuf epochBytes = Unpooled.buffer();
    private int grantedSlices;
    private Observer observer = (entryId, results, changed) -> {};
    private Runnable inspection = () -> {};
    private Supplier<@Nullable RootMachine> blanks = () -> null;
    private LongSupplier roomBytes = () -> Long.MAX_VALUE;
    private ClusterView view = ClusterView.EMPTY;
    private Partner partner = Partner.in(view);
    private long nextEpoch;
    private long end;
    private long wallMs;
    private Stamp stamp = new Stamp(0, 0);
    private int faults;
    private long viewConfirmedByShards;
    private boolean marksEpoch;

    /** What a leader has put on an entry: an id from a run that it drew at random, and its own time of day. */
    record Stamp(long id, long wallMs) {}

    /** Hears what an entry did. A snapshot that was loaded counts as entry 0, with no outcomes and no changes. */
    interface Observer {
        /** There is one outcome, a reply or a {@link Failure}, for each slice and then for each command. The list is borrowed. */
        void onApplied(long entryId, List<Object> outcomes, List<ViewChange> changes);
    }

    private record Saved(
            WholeView view,
            long nextEpoch,
            long end,
            long wallMs,
            int faults,
            List<SliceLedger.Saved> ledger,
            List<String> parts) {}

    private record SavedFacts(List<ViewChange.FactSet> facts) {}

    void add(RootPart part) {
        parts.add(part);
    }

    /** The first refusal that a part gives, or null. */
    @Nullable
    Failure refusal(Function<RootPart, @Nullable Failure> check) {
        Failure failure = null;
        for (int i = 0; i < parts.size() && failure == null; i++) {
            failure = check.apply(parts.get(i));
        }
        return failure;
    }

    /** Why the leader must not put a command into the log, or null. Every command passes here, also one that another wraps. */
    @Nullable
    Failure refusalOf(Request<?> command) {
        if (isBarred(Wire.tag(command.getClass()))) {
            return Partner.refusalIn(view);
        }
        long room = roomBytes.getAsLong();
        if (parts.stream().anyMatch(part -> part.growthBy(command).neededBytes > room)) {
            return Growth.REFUSAL;
        }
        return view.hasFormat(Upgrade.formatOf(command)) ? refusal(part -> part.admit(command)) : Upgrade.UNFINISHED;
    }

    boolean isReadOnly() {
        return partner.role().isReadOnly();
    }

    private boolean isBarred(int command) {
        return isReadOnly() && writingCommands.contains(command);
    }

    List<RootPart> parts() {
        return parts;
    }

    void wentBack(WayBack way) {
        parts.forEach(part -> part.onWentBack(way));
    }

    /** It belongs to the part that was added last. */
    <R, Q extends Request<R>> void addCommand(Class<Q> type, Function<Q, R> apply) {
        if (commands.put(Wire.tag(type), body -> apply.apply(Wire.fromBytes(body, type))) != null) {
            throw new IllegalArgumentException("two commands share the tag of " + type);
        }
        if (!Mirror.takesCommandsWhenReadOnly(parts.get(parts.size() - 1))) {
            writingCommands.add(Wire.tag(type));
        }
    }

    void observe(Observer newObserver) {
        observer = newObserver;
    }

    void inspect(Runnable newInspection) {
        inspection = newInspection;
    }

    void setRoom(LongSupplier bytes) {
        roomBytes = bytes;
    }

    void setBlanks(Supplier<@Nullable RootMachine> newBlanks) {
        blanks = newBlanks;
    }

    @Override
    public @Nullable RootMachine blank() {
        return blanks.get();
    }

    /** How many slices a shard has had granted in its present generation. */
    long grantedSlices(ShardInfo shard) {
        return ledger.grantedSlices(shard);
    }

    void setFaults(int clusterFaults) {
        faults = clusterFaults;
    }

    @Override
    public void apply(ByteBuf entry) {
        Entry.open(entry);
        long id = entry.readLong();
        stamp = new Stamp(id, entry.readLong());
        wallMs = Math.max(wallMs, stamp.wallMs);
        outcomes.clear();
        beginEpoch();
        for (int slices = entry.readInt(); slices > 0; slices--) {
            outcomes.add(order(proposal.read(entry)));
        }
        if (grantedSlices > 0) {
            finishEpoch();
        }
        for (int left = entry.readInt(); left > 0; left--) {
            outcomes.add(execute(Wire.read(entry, Entry.Command.class)));
            if (marksEpoch && !isReadOnly()) {
                beginEpoch();
                finishEpoch();
            }
            marksEpoch = false;
            inspection.run();
        }
        List<ViewChange> changed = changes.isEmpty() ? List.of() : List.copyOf(changes);
        changes.clear();
        observer.onApplied(id, outcomes, changed);
    }

    private Object order(Proposal slice) {
        SliceLedger.Turn turn = ledger.of(slice);
        if (turn == null) {
            return new Failure(Failure.Code.FENCED, "shard " + slice.shard() + " has a new generation");
        }
        if (slice.sliceNumber() != turn.next()) {
            Propose.Grant earlier = turn.grantOf(slice.sliceNumber());
            return earlier != null
                    ? earlier
                    : new Failure(Failure.Code.UNAVAILABLE, "slice " + turn.next() + " is next");
        }
        if (isReadOnly()) {
            return Partner.refusalIn(view);
        }
        ShardInfo shard = turn.shard();
        for (RootPart part : parts) {
            Failure failure = part.checkSlice(shard, slice);
            if (failure != null) {
                return failure;
            }
        }
        Propose.Grant grant = new Propose.Grant(nextEpoch, end);
        turn.grant(slice, grant);
        end += slice.messages();
        Granted.write(epochBytes, shard.firstBucket(), shard.endBucket(), slice);
        grantedSlices++;
        for (RootPart part : parts) {
            part.onSliceGranted(shard, slice, grant);
        }
        return grant;
    }

    /** From a command: makes an epoch whose positions, up to this one, have no messages. */
    void addHole(long to) {
        change(ViewChange.FactSet.of(PromotionHoles.in(view).plus(end, to)));
        beginEpoch();
        for (; end < to; grantedSlices++) {
            int messages = (int) Math.min(Integer.MAX_VALUE, to - end);
            Granted.writeHole(epochBytes, messages);
            end += messages;
        }
        finishEpoch();
        parts.forEach(RootPart::onHole);
    }

    /** From a command: the log has reached so far on the primary. */
    void advanceTo(long newEnd, long newNextEpoch, long newWallMs) {
        end = newEnd;
        nextEpoch = newNextEpoch;
        wallMs = Math.max(wallMs, newWallMs);
    }

    private void beginEpoch() {
        Epoch.begin(epochBytes.clear(), nextEpoch, end, wallMs, 0);
        grantedSlices = 0;
    }

    private void finishEpoch() {
        Epoch epoch = Epoch.finish(epochBytes, grantedSlices);
        nextEpoch++;
        viewConfirmedByShards = ledger.lowestViewVersion();
        for (RootPart part : parts) {
            part.onEpoch(epoch);
        }
    }

    /** Returns its reply, or a {@link Failure}. */
    Object execute(Entry.Command command) {
        Function<byte[], Object> handler = commands.get(command.tag());
        if (handler == null) {
            throw new IllegalStateException(
                    "the root's log has a command of a later version of Weft: upgrade this node");
        }
        try {
            return isBarred(command.tag()) ? Partner.refusalIn(view) : handler.apply(command.body());
        } catch (Refusal refusal) {
            return refusal.failure();
        }
    }

    @Override
    public long change(ViewChange change) {
        long start = view.start();
        view = view.with(change);
        changes.add(change);
        if (change instanceof ViewChange.FactSet) {
            partner = Partner.in(view);
        }
        if (change instanceof ViewChange.StartSet set && !isReadOnly()) {
            parts.forEach(part -> part.onTrimmed(start, set.start()));
        }
        if (change instanceof ViewChange.ShardsSet set) {
            checkBucketsCovered();
            ledger.follow(view);
            marksEpoch |= set.changed().stream().anyMatch(shard -> shard.firstEpoch() == nextEpoch);
        }
        return view.version();
    }

    @Override
    public void markEpoch() {
        marksEpoch = true;
    }

    private void checkBucketsCovered() {
        int bucket = 0;
        for (ShardInfo shard : view.shards()) {
            bucket = shard.firstBucket() == bucket ? shard.endBucket() : -1;
        }
        if (bucket != Buckets.COUNT && !view.shards().isEmpty()) {
            throw new IllegalStateException("a bucket has no owner or two: " + view.shards());
        }
    }

    @Override
    public void save(ByteBuf out) {
        List<String> names = savedParts().stream().map(RootPart::name).toList();
        out.writeByte(view.format());
        Wire.write(
                out, Saved.class, new Saved(WholeView.of(view), nextEpoch, end, wallMs, faults, ledger.save(), names));
        if (view.hasFormat(2)) {
            Wire.write(
                    out,
                    SavedFacts.class,
                    new SavedFacts(List.copyOf(view.facts().values())));
        }
        for (RootPart part : savedParts()) {
            int lengthAt = out.writerIndex();
            part.save(out.writeInt(0));
            out.setInt(lengthAt, out.writerIndex() - lengthAt - Integer.BYTES);
        }
    }

    @Override
    public List<byte[]> blocks() {
        return savedParts().stream().flatMap(part -> part.blocks().stream()).toList();
    }

    private List<RootPart> savedParts() {
        return parts.stream()
                .filter(part -> view.hasFormat(firstFormatOf(part.name())))
                .filter(part -> !part.name().equals(Mirror.PARTNER) || partner.id() != 0)
                .toList();
    }

    private static int firstFormatOf(String part) {
        return IntStream.rangeClosed(1, PARTS_BY_FORMAT.size())
                .filter(format -> PARTS_BY_FORMAT.get(format - 1).contains(part))
                .findAny()
                .orElse(PARTS_BY_FORMAT.size() + 1);
    }

    /** The view in a saved state. */
    public static ClusterView viewIn(byte[] state) {
        ByteBuf in = Unpooled.wrappedBuffer(state);
        int version = readVersion(in);
        return readView(version, Wire.read(in, Saved.class), in);
    }

    private static ClusterView readView(int version, Saved saved, ByteBuf rest) {
        return saved.view.toView(version == 1 ? List.of() : Wire.read(rest, SavedFacts.class).facts);
    }

    private static int readVersion(ByteBuf in) {
        int version = in.readByte();
        if (version < 1 || version > Upgrade.NEWEST_FORMAT) {
            throw new IllegalStateException(
                    "the root's snapshot was written by a later version of Weft: upgrade this node");
        }
        return version;
    }

    @Override
    public void load(ByteBuf in) {
        int version = readVersion(in);
        Saved saved = Wire.read(in, Saved.class);
        view = readView(version, saved, in);
        partner = Partner.in(view);
        nextEpoch = saved.nextEpoch;
        end = saved.end;
        wallMs = saved.wallMs;
        faults = saved.faults;
        ledger.load(saved.ledger);
        viewConfirmedByShards = ledger.lowestViewVersion();
        saved.parts.forEach(name -> part(name).load(in.readSlice(in.readInt())));
        saved.parts.forEach(name -> part(name).loadBlocks(in));
        inspection.run();
        observer.onApplied(0, List.of(), List.of());
    }

    private RootPart part(String name) {
        return parts.stream()
                .filter(part -> part.name().equals(name))
                .findAny()
                .orElseThrow(() -> new IllegalStateException("the root's snapshot has an unknown part: " + name));
    }

    @Override
    public ClusterView view() {
        return view;
    }

    @Override
    public long nextEpoch() {
        return nextEpoch;
    }

    @Override
    public long end() {
        return end;
    }

    /** From a command: that of its entry. */
    Stamp stamp() {
        return stamp;
    }

    @Override
    public long wallMs() {
        return wallMs;
    }

    @Override
    public int faults() {
        return faults;
    }

    @Override
    public long viewConfirmedByShards() {
        return viewConfirmedByShards;
    }
}
