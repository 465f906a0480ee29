package io.weft.core.catalog;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.RequestedTrim;
import io.weft.core.view.ViewChange;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * The floor of each kind of segment, which only rises, and how far the cluster's limits would have the log trimmed. The floor of
 * batches is the log's start.
 *
 * <p>Trimming by time uses no time of day: the log has its own clock, which each leader advances by its monotonic clock. It
 * stands still while there is no leader or no {@code retention.time}, so a message may be trimmed late but never early.
 */
public final class Retention {

    /** The most marks that one period of retention holds. */
    private static final int MARKS = 256;

    /** One command deletes no more segments than this, so that epochs are not held up. The next one goes on. */
    static final int MAX_TRIMMED_AT_ONCE = 2048;

    /** A trim is urgent once a broker is over its limit by this fraction. */
    static final int SLACK_SHARE = 16;

    private final RootState root;
    private final ClosedSegments closed;
    private final long[] floors = new long[Kind.values().length];

    /** The limits that brokers' files gave in format 1. They hold until the cluster has a setting of its own. */
    private final Map<Integer, Long> limitBytes = new TreeMap<>();

    private final ArrayDeque<TimeMark> marks = new ArrayDeque<>();
    private Settings inForce = new Settings(Map.of());

    /** By broker: its limit under the settings in force, if they give one. Parsing is too slow to be done for each copy. */
    private final Map<Integer, OptionalLong> limitsInForce = new HashMap<>();

    private final SettingsInForce.Follower settings = new SettingsInForce.Follower(inForce, now -> {
        inForce = now;
        limitsInForce.clear();
    });
    private final LegacyRetention legacy;
    private long clockMs;

    /** Every position below {@code end} had been ordered when the log's clock showed this time. */
    record TimeMark(long clockMs, long end) {}

    /** What a standby copies. */
    record Ages(long[] floors, long clockMs, List<TimeMark> marks) {}

    /** The leader advances the log's clock. Only format 1 heeds {@code retentionMs}. */
    @Tag(0x74C589E5)
    record AgeLog(long clockMs, long end, long retentionMs) implements Request<Done> {}

    Retention(RootState root, ClosedSegments closed) {
        this.root = root;
        this.closed = closed;
        this.legacy = new LegacyRetention(root, closed, this, marks, limitBytes);
    }

    void register(Requests requests) {
        requests.command(AgeLog.class, this::age);
    }

    public LegacyRetention legacy() {
        return legacy;
    }

    /** Where the log should begin. It is above the start only if a limit has been passed, or an admin has asked for that. */
    public long due() {
        return due(Map.of());
    }

    /** The same if some brokers may hold so many bytes beyond their limits, which are being moved. */
    public long due(Map<Integer, Long> spared) {
        return Math.max(dueWithoutSize(), dueBySize(spared, limit -> 0));
    }

    /**
     * The part of what is {@link #due} that cannot wait. One broker's small excess can, while the others have room: it may hold none of the
     * oldest segments, so trimming for it would take far more from the others.
     */
    public long urgent(Map<Integer, Long> spared) {
        return Math.max(
                dueWithoutSize(),
                Math.max(
                        dueByTotal(),
                        dueBySize(spared, limit -> limit == Setting.UNLIMITED ? 0 : limit / SLACK_SHARE)));
    }

    /** What is due in a log that goes on in an object store, where {@code retention.bytes} bounds only the brokers' disks. */
    public long dueWithoutSize() {
        return Math.max(RequestedTrim.positionIn(root.view()), dueByTime());
    }

    /** Why the log should begin at a position that is due, for people. */
    public String causeOf(long position) {
        if (position <= RequestedTrim.positionIn(root.view())) {
            return "an admin's request";
        }
        return position <= dueByTime()
                ? "retention.time, which is " + inForce().text(StoreSettings.RETENTION_TIME)
                : "retention.bytes";
    }

    /** From a command: moves the log's start up to a position, unless a setting has changed since that was due. */
    public void trim(long position) {
        if (position <= due()) {
            raiseFloor(Kind.BATCHES, position);
            long logStart = ArchiveBounds.logStart(root.view());
            marks.removeIf(mark -> mark.end <= logStart);
        }
    }

    /** From a recovery's command: the brokers' disks begin at a position, though no limit asks for that. */
    public void skipTo(long position) {
        raiseFloor(Kind.BATCHES, position);
    }

    /** From a command, which it may refuse. */
    public void requireInLog(long position) {
        if (position > root.end()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "position " + position + " is past the end of the log: trim at " + root.end() + " or below");
        }
    }

    /** How far one command can trim towards a position. */
    public long reach(long position) {
        LongList oldest =
                closed.oldestWhile(Kind.BATCHES, MAX_TRIMMED_AT_ONCE, segment -> closed.age(segment) < position);
        return oldest.size() < MAX_TRIMMED_AT_ONCE ? position : endOf(oldest);
    }

    long endOf(LongList segments) {
        return segments.longStream()
                .map(segment -> closed.age(segment) + 1)
                .max()
                .orElse(0);
    }

    private long dueBySize(Map<Integer, Long> spared, LongUnaryOperator slackBytes) {
        Map<Integer, Long> excess = new TreeMap<>();
        root.view()
                .members()
                .keySet()
                .forEach(node -> excess.put(
                        node,
                        closed.batchBytesOn(node)
                                - limitOf(node)
                                - Math.max(spared.getOrDefault(node, 0L), slackBytes.applyAsLong(limitOf(node)))));
        excess.values().removeIf(bytes -> bytes <= 0);
        return endOf(closed.oldestWhile(Kind.BATCHES, root.view().hasFormat(3) ? MAX_TRIMMED_AT_ONCE : 1, segment -> {
            boolean needed = !excess.isEmpty();
            long length = closed.keptBytes(segment);
            closed.holdersInFull(segment).stream()
                    .filter(holder -> !holder.uncounted())
                    .forEach(holder -> excess.computeIfPresent(
                            holder.node(), (node, bytes) -> bytes > length ? bytes - length : null));
            return needed;
        }));
    }

    private long dueByTotal() {
        double[] excess = {
            root.view().members().values().stream()
                    .filter(member -> member.takes(Role.BROKER) && limitOf(member.id()) != Setting.UNLIMITED)
                    .mapToDouble(broker ->
                            closed.batchBytesOn(broker.id()) - limitOf(broker.id()) * (1 - 1.0 / (2 * SLACK_SHARE)))
                    .sum()
        };
        return endOf(closed.oldestWhile(Kind.BATCHES, MAX_TRIMMED_AT_ONCE, segment -> {
            boolean needed = excess[0] > 0;
            excess[0] -= closed.keptBytes(segment) * (root.faults() + 1.0);
            return needed;
        }));
    }

    private long dueByTime() {
        return olderThan(retentionMs());
    }

    long retentionMs() {
        return TimeUnit.NANOSECONDS.toMillis(inForce().get(StoreSettings.RETENTION_TIME));
    }

    long olderThan(long ageMs) {
        return marks.stream()
                .takeWhile(mark -> clockMs - mark.clockMs > ageMs)
                .mapToLong(TimeMark::end)
                .max()
                .orElse(0);
    }

    long floor(Kind kind) {
        return floors[kind.ordinal()];
    }

    long[] floors() {
        return floors.clone();
    }

    /** For how long the log has aged under a {@code retention.time}. */
    public long clockMs() {
        return clockMs;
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

    /** For segments that have been listed with an age below the log's start. */
    void applyStart() {
        closed.removeBelow(Kind.BATCHES, floor(Kind.BATCHES));
    }

    void forget(int node) {
        limitBytes.remove(node);
    }

    /** Whether retention would keep a broker below so many bytes, or may. */
    boolean bounds(int node, long bytes) {
        return limitOf(node) < bytes || inForce().get(StoreSettings.RETENTION_TIME) != Setting.UNLIMITED;
    }

    long limitOf(int node) {
        Settings now = inForce();
        OptionalLong set = limitsInForce.computeIfAbsent(node, unused -> limitIn(now, node));
        return set.isPresent() ? set.getAsLong() : limitBytes.getOrDefault(node, Setting.UNLIMITED);
    }

    private static OptionalLong limitIn(Settings now, int node) {
        return now.has(StoreSettings.RETENTION_BYTES) || now.values().containsKey(StoreSettings.retentionBytesKey(node))
                ? OptionalLong.of(StoreSettings.retentionBytes(now, node))
                : OptionalLong.empty();
    }

    private Settings inForce() {
        settings.onView(root.view());
        return inForce;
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

    Ages ages() {
        return new Ages(floors(), clockMs, List.copyOf(marks));
    }

    /** On a cluster that fails back. */
    void rewind() {
        Arrays.fill(floors, 0);
        marks.clear();
        root.change(new ViewChange.StartSet(0));
    }

    /** On a standby. */
    void adopt(Ages ages) {
        Arrays.stream(Kind.values()).forEach(kind -> raiseFloor(kind, ages.floors[kind.ordinal()]));
        clockMs = ages.clockMs;
        marks.clear();
        marks.addAll(ages.marks);
    }

    /** From a command: the whole log was there so long ago. */
    void pass(long timeMs) {
        if (inForce().get(StoreSettings.RETENTION_TIME) != Setting.UNLIMITED) {
            age(new AgeLog(clockMs, root.end(), 0));
            age(new AgeLog(clockMs + timeMs, root.end(), 0));
        }
    }

    /** A command that was on its way while the setting changed must not trim by the old one. */
    private Done age(AgeLog command) {
        root.requireWritable();
        long retentionMs = root.view().hasFormat(2) ? retentionMs() : command.retentionMs;
        clockMs = Math.max(clockMs, command.clockMs);
        TimeMark last = marks.peekLast();
        if (last == null || (command.end > last.end && clockMs - last.clockMs >= retentionMs / MARKS)) {
            marks.add(new TimeMark(clockMs, command.end));
        }
        if (root.view().hasFormat(4)) {
            // Of those that are due only the last matters, however long the trim takes.
            long due = dueByTime();
            marks.removeIf(mark -> mark.end < due);
        } else {
            legacy.onAged(retentionMs);
        }
        return new Done();
    }
}
