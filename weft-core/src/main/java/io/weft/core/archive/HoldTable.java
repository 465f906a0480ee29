package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.SegmentHold;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.BackupMessages.BackupLease;
import io.weft.protocol.admin.BackupMessages.BeginBackup;
import io.weft.protocol.admin.BackupMessages.KeepBackup;
import io.weft.protocol.admin.BackupMessages.ReleaseHold;
import io.weft.protocol.admin.BackupMessages.RenewBackup;
import io.weft.protocol.front.Status;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The root's {@link Hold}s. A backup holds segments while it copies them, and objects for as long as it may be restored.
 *
 * <p>Each hold has a series in the manifest. An object that is freed goes into that of the newest hold which needs it. When a hold
 * ends, its series is freed again, for the older holds. So an object is deleted only once no hold needs it.
 *
 * <p>Holds age by the time for which leaders have run, and never by the time of day.
 */
final class HoldTable implements RootPart {
    private static final int MOST = 1024;
    private static final int MOST_INTERRUPTED = 16;
    private static final long HOURS_A_DAY = 24;

    /** So long may a replaced backup still be restored from a copy of its folder, or be needed by a cluster that was restored from it. */
    private static final long ENDING_DAYS = 7;

    private final RootState root;
    private final LongSupplier lastGeneration;
    private final NavigableMap<Long, Hold> byNumber = new TreeMap<>();
    private final SortedSet<Long> endedSeries = new TreeSet<>();
    private long lastNumber;
    private long hour;

    /** On the leader: for how long it has not heard of each backup that is copying. */
    private final Map<Long, Long> silenceNs = new HashMap<>();

    /** The leader advances the clock, and ends the holds that are over. */
    @Tag(0xBAC4B011)
    record AgeHolds(long hour) implements Request<Done>, Upgrade.Format5 {}

    /** Ends the lease of a backup that has fallen silent. One of release 0.4 never speaks, so its objects stay for a week. */
    @Tag(0xBAC4B012)
    record EndCopying(long number) implements Request<Done>, Upgrade.Format5 {}

    @Sized
    record SavedHolds(List<Hold> holds, List<Long> endedSeries, long lastNumber, long hour) {}

    HoldTable(RootState root, LongSupplier lastGeneration) {
        this.root = root;
        this.lastGeneration = lastGeneration;
    }

    @Override
    public String name() {
        return "holds";
    }

    @Override
    public void register(Requests requests) {
        requests.command(BeginBackup.class, this::begin);
        requests.command(RenewBackup.class, this::renew);
        requests.command(KeepBackup.class, this::keep);
        requests.command(ReleaseHold.class, command -> {
            find(command.run()).ifPresent(command.replaced() ? this::endLater : this::end);
            return new Done();
        });
        requests.command(EndCopying.class, command -> {
            those(hold -> hold.number() == command.number && hold.kind() == Hold.Kind.COPYING)
                    .forEach(this::endLater);
            return new Done();
        });
        requests.command(AgeHolds.class, command -> {
            hour = Math.max(hour, command.hour);
            those(this::isOver).forEach(this::end);
            return new Done();
        });
    }

    @Override
    public void forgetBackups() {
        those(hold -> true).forEach(this::end);
    }

    @Override
    public void lead(Leadership leadership) {
        silenceNs.clear();
        leadership.every(Times.HOUSEKEEPING_NS, () -> {
            if (!those(this::isOver).isEmpty()) {
                leadership.submit(new AgeHolds(hour));
            }
            silenceNs.keySet().retainAll(byNumber.keySet());
            for (Hold hold : those(each -> each.kind() == Hold.Kind.COPYING)) {
                if (silenceNs.merge(hold.number(), Times.HOUSEKEEPING_NS, Long::sum) > 5 * Times.FORGET_NS) {
                    leadership.submit(new EndCopying(hold.number()));
                }
            }
        });
        leadership.every(TimeUnit.HOURS.toNanos(1), () -> {
            if (!byNumber.isEmpty()) {
                leadership.submit(new AgeHolds(hour + 1));
            }
        });
    }

    /** A hold only keeps more. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(
                out, SavedHolds.class, new SavedHolds(those(hold -> true), List.copyOf(endedSeries), lastNumber, hour));
    }

    @Override
    public void load(ByteBuf in) {
        SavedHolds saved = Wire.read(in, SavedHolds.class);
        byNumber.clear();
        saved.holds.forEach(hold -> byNumber.put(hold.number(), hold));
        endedSeries.clear();
        endedSeries.addAll(saved.endedSeries);
        lastNumber = saved.lastNumber;
        hour = saved.hour;
    }

    long nextNumber() {
        return lastNumber + 1;
    }

    Optional<Hold> find(long id) {
        return byNumber.values().stream().filter(hold -> hold.id() == id).findAny();
    }

    List<Status.Hold> describe() {
        return those(hold -> hold.kind() != Hold.Kind.INTERRUPTED).stream()
                .map(Hold::describe)
                .toList();
    }

    /** The series that must take an object of a generation which leaves another series, if any must. A copy of this cluster may have older holds too. */
    OptionalLong seriesFor(long generation, long leftSeries) {
        long newer = leftSeries < FileEntry.HELD ? Long.MAX_VALUE : leftSeries - FileEntry.HELD;
        return Stream.concat(
                        byNumber.headMap(newer, false).descendingMap().values().stream(),
                        byNumber.tailMap(newer, false).values().stream()
                                .filter(hold -> hold.kind() == Hold.Kind.SHARED))
                .filter(hold -> generation <= hold.lastGeneration())
                .mapToLong(hold -> FileEntry.HELD + hold.number())
                .findFirst();
    }

    /** Those of holds that have ended, until they are empty. */
    SortedSet<Long> endedSeries() {
        return endedSeries;
    }

    /** Takes over the one hold of format 4, with its series. */
    void inherit(long generation, long wallMs) {
        put(new Hold(wallMs, 0, Hold.Kind.ENDING, generation, SegmentHold.NONE, wallMs, endOfWeek()));
    }

    /** Holds all files up to a generation, for whoever else may list them. One hold serves all such. */
    void share(long generation) {
        put(theOne(Hold.Kind.SHARED).as(Hold.Kind.SHARED, generation, 0));
    }

    /** Keeps what is put into it until the log begins at its present end. */
    long seriesOfInterrupted() {
        List<Hold> earlier = those(hold -> hold.kind() == Hold.Kind.INTERRUPTED);
        Hold hold = earlier.stream()
                .reduce((older, newer) -> newer)
                .filter(last -> last.end() == root.end() || earlier.size() >= MOST_INTERRUPTED)
                .orElseGet(() -> next(lastNumber + 1, SegmentHold.NONE));
        put(hold.as(Hold.Kind.INTERRUPTED, -1, root.end()));
        return FileEntry.HELD + hold.number();
    }

    /** Keeps what is put into it until the next hour. */
    long seriesOfRefused() {
        Hold hold = theOne(Hold.Kind.REFUSED);
        put(hold.as(Hold.Kind.REFUSED, -1, hour + 1));
        return FileEntry.HELD + hold.number();
    }

    private Hold theOne(Hold.Kind kind) {
        return those(hold -> hold.kind() == kind).stream()
                .findAny()
                .orElseGet(() -> next(lastNumber + 1, SegmentHold.NONE));
    }

    private boolean isOver(Hold hold) {
        return switch (hold.kind()) {
            case ENDING, REFUSED -> hold.end() <= hour;
            case INTERRUPTED -> hold.end() <= ArchiveBounds.logStart(root.view());
            case COPYING, BACKUP, SHARED -> false;
        };
    }

    private Hold next(long id, SegmentHold segments) {
        return new Hold(id, ++lastNumber, Hold.Kind.COPYING, Long.MAX_VALUE, segments, root.wallMs(), 0);
    }

    private BackupLease begin(BeginBackup command) {
        if (find(command.run()).isEmpty()) {
            if (command.number() != nextNumber()) {
                return new BackupLease(0, nextNumber());
            } else if (byNumber.size() >= MOST) {
                throw new Refusal(
                        Failure.Code.INVALID,
                        "the object store is held for " + MOST
                                + " backups already: release those that you have deleted, with `weft admin release`");
            }
            put(next(command.run(), command.onlyObjects() ? SegmentHold.NONE : SegmentHold.ALL));
        }
        return new BackupLease(command.run(), find(command.run()).orElseThrow().number());
    }

    private Done renew(RenewBackup command) {
        Hold hold = leased(command.lease());
        silenceNs.remove(hold.number());
        put(hold.narrowed(lastGeneration.getAsLong(), new SegmentHold(command.firstBatches(), command.endSegment())));
        return new Done();
    }

    private Done keep(KeepBackup command) {
        if (hasObjectStore()) {
            Hold hold = leased(command.lease());
            put(hold.as(Hold.Kind.BACKUP, lastNeededBy(hold), 0));
        } else {
            find(command.lease().run()).ifPresent(this::end);
        }
        return new Done();
    }

    private Hold leased(BackupLease lease) {
        return find(lease.run())
                .filter(hold -> hold.number() == lease.number() && hold.kind() != Hold.Kind.ENDING)
                .orElseThrow(() -> new Refusal(
                        Failure.Code.NOT_FOUND,
                        "the backup was silent for five minutes, or its hold was released: run it again"));
    }

    /** Those that end on the same day become one, so that frequent backups leave few. It has a new id, or releasing one would end all. */
    private void endLater(Hold hold) {
        if (!hasObjectStore()) {
            end(hold);
        } else if (hold.kind() != Hold.Kind.ENDING) {
            List<Hold> joined =
                    those(each -> each.equals(hold) || (each.kind() == Hold.Kind.ENDING && each.end() == endOfWeek()));
            long generation =
                    joined.stream().mapToLong(this::lastNeededBy).max().orElseThrow();
            long id = joined.size() == 1 ? hold.id() : hold.number();
            put(new Hold(
                    id,
                    joined.get(0).number(),
                    Hold.Kind.ENDING,
                    generation,
                    SegmentHold.NONE,
                    hold.wallMs(),
                    endOfWeek()));
            joined.stream().skip(1).forEach(this::end);
        }
    }

    private long endOfWeek() {
        return (hour / HOURS_A_DAY + 1 + ENDING_DAYS) * HOURS_A_DAY;
    }

    private long lastNeededBy(Hold hold) {
        return Math.min(hold.lastGeneration(), lastGeneration.getAsLong());
    }

    private void end(Hold hold) {
        byNumber.remove(hold.number());
        if (hasObjectStore()) {
            endedSeries.add(FileEntry.HELD + hold.number());
        }
        announce();
    }

    private void put(Hold hold) {
        byNumber.put(hold.number(), hold);
        announce();
    }

    private void announce() {
        SegmentHold all = byNumber.values().stream().map(Hold::segments).reduce(SegmentHold.NONE, SegmentHold::union);
        if (!all.equals(SegmentHold.in(root.view()))) {
            root.change(ViewChange.FactSet.of(all));
        }
    }

    private List<Hold> those(Predicate<Hold> test) {
        return byNumber.values().stream().filter(test).toList();
    }

    private boolean hasObjectStore() {
        return ArchiveBounds.in(root.view()).hasWholeLog();
    }
}
