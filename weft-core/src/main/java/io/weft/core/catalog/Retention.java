package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.DeferredTrim;
import io.weft.core.view.RetentionLag;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The floor of each kind of segment, which only rises. That of batches is the log's trim point, which a {@link DeferredTrim} can be ahead of.
 *
 * <p>Trimming by time uses no time
 * of day: the log has its own clock, which each leader advances by its monotonic clock. It stands still while there is
 * no leader or no {@code retention.time}, so a message may be trimmed late but never early. Both limits are the cluster's settings, and no node's.
 *
 * <p>The leader carries out trims once they are {@link #due} and it knows what they take. Those that may not {@link Wait} any
 * longer happen in the step that closes a segment or advances the clock. Where they wait without a limit, a {@link RetentionPacer}
 * keeps the log from growing meanwhile.
 */
public final class Retention {
    static final String BY_ADMIN = "an admin's request";

    /** The most marks that one period of retention holds. */
    private static final int MARKS = 256;

    /** One command deletes no more segments than this, so that epochs are not held up. The next one goes on. */
    private static final int MAX_TRIMMED_AT_ONCE = 2048;

    /** How late a trim by time may be if it waits briefly. */
    public static final long GRACE_MS = 30_000;

    /** What a trim may take when all is well. An eighth of a small limit is less. */
    static final long TRIM_MS = 2_000;

    /** A limit is far exceeded once it is by this fraction. */
    private static final int GRACE_SHARE = 8;

    private static final long NS_PER_MS = 1_000_000;

    private final RootState root;
    private final ClosedSegments closed;
    private final long[] floors = new long[Kind.values().length];
    private final Map<Integer, Long> limitBytes = new TreeMap<>();
    private final ArrayDeque<TimeMark> marks = new ArrayDeque<>();
    private Settings inForce = new Settings(Map.of());
    private final SettingsInForce.Follower settings = new SettingsInForce.Follower(inForce, now -> inForce = now);
    private Observer observer = (cause, from, to) -> {};
    private Supplier<Wait> wait = () -> Wait.NEVER;
    private long clockMs;
    private LongSupplier interimNs = () -> Setting.UNLIMITED;
    private @Nullable InterimRetention interim;

    /** How long a trim that is due is left to the leader. */
    public enum Wait {
        NEVER,
        /** Until it is 30 s or an eighth of the size late. From format 3 on, the leader counts those 30 s, from when it became due. */
        BRIEFLY,
        UNTIL_KNOWN
    }

    /** Hears that the trim point has moved. */
    interface Observer {
        void onTrimmed(String cause, long from, long to);
    }

    /** Every position below {@code end} had been ordered when the log's clock showed this time. */
    private record TimeMark(long clockMs, long end) {}

    /** The leader advances the log's clock. Only format 1 heeds {@code retentionMs}. */
    @Tag(0x74C589E5)
    record AgeLog(long clockMs, long end, long retentionMs) implements Request<Done> {}

    Retention(RootState root, ClosedSegments closed) {
        this.root = root;
        this.closed = closed;
    }

    void register(Requests requests) {
        requests.command(AdminMessages.Trim.class, this::trim);
        requests.command(DeferredTrim.Declare.class, this::defer);
        requests.command(AgeLog.class, this::age);
        requests.command(RetentionLag.Declare.class, request -> {
            root.change(ViewChange.FactSet.of(request.lag()));
            return new Done();
        });
    }

    /** The policy must follow from the root's state alone. */
    public void setWait(Supplier<Wait> policy) {
        wait = policy;
    }

    /** Where the log should begin next. It is above the trim point only if a limit has been passed, or a trim was deferred. */
    public long due() {
        return Math.max(DeferredTrim.positionIn(root.view()), Math.max(dueByTime(), dueBySize(this::limitOf)));
    }

    boolean waitsUntilKnown() {
        return wait.get() == Wait.UNTIL_KNOWN;
    }

    /** Where it would begin if {@code retention.bytes} were an eighth higher. */
    long overdueBySize() {
        return dueBySize(node -> withGrace(limitOf(node)));
    }

    /** Where it would begin if {@code retention.time} were an eighth longer, and as much again as a trim may take. */
    long overdueByTime() {
        return olderThan(withGrace(retentionMs()) + TRIM_MS);
    }

    static long withGrace(long limit) {
        return limit + Math.min(limit / GRACE_SHARE, Long.MAX_VALUE - limit);
    }

    /** Gives the {@code retention.time} for {@link InterimRetention}, which is unlimited once the cluster has one. */
    public void setInterim(LongSupplier retentionNs) {
        interimNs = retentionNs;
    }

    void lead(Leadership leadership) {
        interim = new InterimRetention(leadership, root, interimNs);
        leadership.onEnd(() -> interim = null);
    }

    /** On the leader alone: where {@link InterimRetention} would have the log begin. No voter can check it, so it is trimmed to as an admin's position is. */
    public long interimDue() {
        return interim == null ? 0 : interim.due();
    }

    /** How far one command can trim towards a position. */
    public long reach(long position) {
        LongList oldest = closed.oldestWhile(
                Kind.BATCHES,
                MAX_TRIMMED_AT_ONCE,
                segment -> closed.get(segment).mark() < position);
        return oldest.size() < MAX_TRIMMED_AT_ONCE ? position : endOf(oldest);
    }

    /** Whether nobody holds some segment, of whatever kind, so that part of the log may never be read again. */
    public boolean hasLostSegments() {
        return closed.orphans() > 0;
    }

    private long endOf(LongList segments) {
        return segments.longStream()
                .map(segment -> closed.get(segment).mark() + 1)
                .max()
                .orElse(0);
    }

    private long dueBySize(IntToLongFunction limits) {
        Map<Integer, Long> excess = new TreeMap<>();
        root.view()
                .members()
                .keySet()
                .forEach(node -> excess.put(node, closed.batchBytesOn(node) - limits.applyAsLong(node)));
        excess.values().removeIf(bytes -> bytes <= 0);
        return endOf(closed.oldestWhile(Kind.BATCHES, root.view().hasFormat(3) ? MAX_TRIMMED_AT_ONCE : 1, segment -> {
            boolean needed = !excess.isEmpty();
            long length = closed.get(segment).length();
            closed.holdersInFull(segment).stream()
                    .filter(holder -> !holder.uncounted())
                    .forEach(holder -> excess.computeIfPresent(
                            holder.node(), (node, bytes) -> bytes > length ? bytes - length : null));
            return needed;
        }));
    }

    /** From a command: trims to a position that was due, unless a setting has changed since. */
    public AdminMessages.Trimmed trimDue(long position) {
        if (position <= due()) {
            boolean byAdmin = position <= DeferredTrim.positionIn(root.view());
            trimTo(position, byAdmin ? BY_ADMIN : position <= dueByTime() ? byTime() : "retention.bytes");
            marks.removeIf(mark -> mark.end <= floor(Kind.BATCHES));
        }
        return new AdminMessages.Trimmed(floor(Kind.BATCHES));
    }

    private long dueByTime() {
        return olderThan(retentionMs());
    }

    private long retentionMs() {
        return inForce().get(StoreSettings.RETENTION_TIME) / NS_PER_MS;
    }

    private long olderThan(long ageMs) {
        return marks.stream()
                .takeWhile(mark -> clockMs - mark.clockMs > ageMs)
                .mapToLong(TimeMark::end)
                .max()
                .orElse(0);
    }

    private String byTime() {
        return "retention.time, which is " + inForce().text(StoreSettings.RETENTION_TIME);
    }

    long floor(Kind kind) {
        return floors[kind.ordinal()];
    }

    long[] floors() {
        return floors.clone();
    }

    long clockMs() {
        return clockMs;
    }

    void observe(Observer newObserver) {
        observer = newObserver;
    }

    void raiseFloor(Kind kind, long mark) {
        if (mark > floor(kind)) {
            floors[kind.ordinal()] = mark;
            closed.removeBelow(kind, mark);
            if (kind == Kind.BATCHES) {
                root.change(new ViewChange.StartSet(mark));
            }
        }
    }

    /** In format 1 a broker's own file gives its limit. Those limits hold until the cluster has a setting of its own. */
    void setLimit(int node, long bytes) {
        if (!root.view().upgraded()) {
            limitBytes.put(node, bytes);
        }
        fit(node);
    }

    void forget(int node) {
        limitBytes.remove(node);
    }

    /** Trims the log until a node is within its limit. */
    void fit(int node) {
        if (isOverLimit(node)) {
            long before = floor(Kind.BATCHES);
            trimWhile(() -> isOverLimit(node));
            tell("retention.bytes, which allows node " + node + " " + limitOf(node) + " bytes", before);
        }
    }

    boolean isOverLimit() {
        return root.view().members().keySet().stream().anyMatch(this::isOverLimit);
    }

    private boolean isOverLimit(int node) {
        return closed.batchBytesOn(node) > limitOf(node)
                && switch (wait.get()) {
                    case NEVER -> true;
                    case BRIEFLY -> closed.batchBytesOn(node) > withGrace(limitOf(node));
                    case UNTIL_KNOWN -> false;
                };
    }

    long limitOf(int node) {
        Settings now = inForce();
        return now.has(StoreSettings.RETENTION_BYTES) || now.values().containsKey(StoreSettings.retentionBytesKey(node))
                ? StoreSettings.retentionBytes(now, node)
                : limitBytes.getOrDefault(node, Setting.UNLIMITED);
    }

    private Settings inForce() {
        settings.onView(root.view());
        return inForce;
    }

    /** Moves the trim point to a position, or part of the way, and returns whether it got there. */
    private boolean trimTo(long position, String cause) {
        long before = floor(Kind.BATCHES);
        if (trimWhile(() -> closed.lowestMark(Kind.BATCHES) < position)) {
            raiseFloor(Kind.BATCHES, position);
        }
        tell(cause, before);
        return floor(Kind.BATCHES) >= position;
    }

    private boolean trimWhile(BooleanSupplier needed) {
        long start = floor(Kind.BATCHES);
        for (int i = 0; i < MAX_TRIMMED_AT_ONCE && needed.getAsBoolean(); i++) {
            start = closed.lowestMark(Kind.BATCHES) + 1;
            closed.removeBelow(Kind.BATCHES, start);
        }
        raiseFloor(Kind.BATCHES, start);
        return !needed.getAsBoolean();
    }

    private void tell(String cause, long startBefore) {
        if (floor(Kind.BATCHES) > startBefore) {
            observer.onTrimmed(cause, startBefore, floor(Kind.BATCHES));
        }
    }

    void save(ByteBuf out) {
        for (int i = 0; i < Kind.TOPIC_INDEX.ordinal(); i++) {
            out.writeLong(floors[i]);
        }
        out.writeLong(clockMs).writeInt(marks.size());
        marks.forEach(mark -> out.writeLong(mark.clockMs).writeLong(mark.end));
        out.writeInt(limitBytes.size());
        limitBytes.forEach((node, bytes) -> out.writeInt(node).writeLong(bytes));
    }

    void load(ByteBuf in) {
        for (int i = 0; i < Kind.TOPIC_INDEX.ordinal(); i++) {
            floors[i] = in.readLong();
        }
        // The topic index raises its own again when it is loaded.
        floors[Kind.TOPIC_INDEX.ordinal()] = 0;
        clockMs = in.readLong();
        marks.clear();
        for (int left = in.readInt(); left > 0; left--) {
            marks.add(new TimeMark(in.readLong(), in.readLong()));
        }
        limitBytes.clear();
        for (int left = in.readInt(); left > 0; left--) {
            limitBytes.put(in.readInt(), in.readLong());
        }
    }

    /** From a command. */
    public AdminMessages.Trimmed trim(AdminMessages.Trim command) {
        requireInLog(command.position());
        // The cause is only logged, by the leader.
        boolean isInterim = command.position() <= interimDue();
        trimTo(command.position(), isInterim ? "retention.time, as the root's nodes have it in their files" : BY_ADMIN);
        return progressTo(command.position());
    }

    /** The admin waits for the room, unless the reading may have to wait for a broker. */
    private AdminMessages.Trimmed defer(DeferredTrim.Declare command) {
        requireInLog(command.position());
        if (command.position() > DeferredTrim.firstKept(root.view())) {
            root.change(ViewChange.FactSet.of(new DeferredTrim(command.position())));
        }
        return root.view().hasBrokerDown()
                ? new AdminMessages.Trimmed(DeferredTrim.firstKept(root.view()))
                : progressTo(command.position());
    }

    /** An admin's client asks again while this is below its position. */
    private AdminMessages.Trimmed progressTo(long position) {
        long floor = floor(Kind.BATCHES);
        return new AdminMessages.Trimmed(floor < position ? floor : DeferredTrim.firstKept(root.view()));
    }

    private void requireInLog(long position) {
        if (position > root.end()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "position " + position + " is past the end of the log: trim at " + root.end() + " or below");
        }
    }

    /** A command that was on its way while the setting changed must not trim by the old one. */
    private Done age(AgeLog command) {
        boolean upgraded = root.view().upgraded();
        long retentionMs = upgraded ? retentionMs() : command.retentionMs;
        clockMs = Math.max(clockMs, command.clockMs);
        TimeMark last = marks.peekLast();
        if (last == null || (command.end > last.end && clockMs - last.clockMs >= retentionMs / MARKS)) {
            marks.add(new TimeMark(clockMs, command.end));
        }
        if (wait.get() != Wait.NEVER && root.view().hasFormat(3)) {
            // Of those that are overdue only the last matters, however long the trim waits.
            long overdue = overdueByTime();
            marks.removeIf(mark -> mark.end < overdue);
        } else {
            trimOlderThan(retentionMs + (wait.get() == Wait.BRIEFLY ? GRACE_MS : 0));
        }
        if (upgraded) {
            root.view().members().keySet().forEach(this::fit);
        }
        return new Done();
    }

    private void trimOlderThan(long ageMs) {
        while (!marks.isEmpty()
                && clockMs - marks.getFirst().clockMs > ageMs
                && trimTo(marks.getFirst().end, byTime())) {
            marks.removeFirst();
        }
    }
}
