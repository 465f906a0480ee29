package io.weft.protocol.topic;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root's record of a topic.
 *
 * @param version the table's, at this topic's last change. No two records share one
 * @param created the log's end when the topic was created, or 0 if an earlier release did that. It tells a topic from a deleted one of its name
 * @param base a record at or above this position has this offset, plus the number of its partition's records from here up to it. Below,
 *     offsets are positions. It is 0 for a name that is new, stays when a name is used again, and is {@link #NO_BASE} until the root has taken over an earlier release's topics
 * @param spans the numbers of partitions that it has had, oldest first. The first is from position 0
 * @param earlierSpans the same for the deleted topics of its name whose counts it goes on from. The first is from the oldest one's creation
 * @param floor its messages below this position are hidden. It never falls, even if the name is deleted and used again
 * @param floors the same for single partitions. It may be shorter than their number
 * @param deleted {@link #NOT_DELETED}, or the position below which its deletion knew every message. A later one brings it back
 * @param renumbered null unless a recovery or a forced trim has renumbered messages that were gone by then
 * @param reach null unless some floors do not apply in full to Weft's readers yet
 * @param usersFloors the floors of single partitions as users have last raised them, from format 6 on. Retention leaves these alone
 * @param born the table's version when it was created or came back, or 0 if that was before format 6. Unlike {@code created}, it differs from
 *     a forebear's even if the log has stood still
 */
@Sized
public record Topic(
        String name,
        long version,
        long created,
        long base,
        List<Span> spans,
        List<Span> earlierSpans,
        long floor,
        long[] floors,
        TopicSettings settings,
        long deleted,
        @Added @Nullable Renumbered renumbered,
        @Added @Nullable Reach reach,
        @Added long[] usersFloors,
        @Added long born) {
    public static final int MAX_PARTITIONS = 4096;
    public static final long NO_BASE = Long.MAX_VALUE;
    public static final long NOT_DELETED = -1;
    private static final long[] NO_FLOORS = {};

    /**
     * Messages from a position on fall into this many partitions.
     *
     * @param keepsLeaders whether the earlier partitions stay with their Kafka listeners, as they do from format 5 on
     */
    @Sized
    public record Span(long from, int partitions, @Added boolean keepsLeaders) {
        public Span(long from, int partitions) {
            this(from, partitions, false);
        }
    }

    /** Where a topic's kept messages began when the records from a position on took their positions as offsets. */
    @Sized
    public record Renumbered(long from, long floor, long[] floors) {}

    /**
     * A key of a compacted topic may have an older value in another partition, which would come back if a floor hid the later message
     * before a cleaning had seen both. So for Weft's readers, single partitions' floors reach only as far as the topic has been clean.
     *
     * @param askedTo the highest floor that a user has asked for meanwhile, or 0. Its cleaning is due at once
     */
    @Sized
    public record Reach(long position, long askedTo) {}

    /** A node may hold 100,000, so they share what they can. */
    public Topic {
        name = name.intern();
        spans = List.copyOf(spans);
        earlierSpans = List.copyOf(earlierSpans);
        floors = floors.length == 0 ? NO_FLOORS : floors;
        usersFloors = usersFloors.length == 0 ? NO_FLOORS : usersFloors;
        settings = settings.equals(TopicSettings.NONE) ? TopicSettings.NONE : settings;
    }

    public static Topic of(String name, long created, long base, int partitions, TopicSettings settings) {
        List<Span> spans = List.of(new Span(0, partitions));
        return new Topic(
                name,
                0,
                created,
                base,
                spans,
                List.of(),
                0,
                new long[0],
                settings,
                NOT_DELETED,
                null,
                null,
                NO_FLOORS,
                0);
    }

    /** As the successor of a deleted topic of its name, whose counts and offsets go on in it. */
    public Topic after(Topic earlier) {
        List<Span> all = new ArrayList<>(earlier.earlierSpans);
        for (Span span : earlier.spans) {
            if (all.isEmpty() || all.get(all.size() - 1).partitions != span.partitions) {
                all.add(new Span(Math.max(span.from, earlier.created), span.partitions));
            }
        }
        return new Topic(
                name,
                version,
                created,
                earlier.base,
                spans,
                all,
                floor,
                floors,
                settings,
                deleted,
                renumbered,
                reach,
                usersFloors,
                born);
    }

    /** The position from which the messages of its name are counted. */
    public long firstCreated() {
        return earlierSpans.isEmpty() ? created : earlierSpans.get(0).from;
    }

    /** It has no message below this position. What a deleted topic of its name has hidden does not count. */
    public long origin() {
        return Math.max(firstCreated(), Math.min(created, floor));
    }

    /** A deleted topic of its name, whose counts are gone, may have had messages and offsets below this. Otherwise it is 0. */
    public long forgottenEnd() {
        return Math.min(base, firstCreated());
    }

    /** Whether a deleted topic may have had its name. */
    public boolean hasForebear() {
        return !earlierSpans.isEmpty() || forgottenEnd() > 0;
    }

    /** What stands for its name in descriptors and digests. The root refuses a name whose id is another's. */
    public long id() {
        return Topics.id(name);
    }

    public int partitions() {
        return spans.get(spans.size() - 1).partitions;
    }

    /** So many of its first partitions are spread evenly over Kafka's listeners. */
    public int spacedPartitions() {
        return spans.stream()
                .filter(span -> !span.keepsLeaders)
                .mapToInt(Span::partitions)
                .max()
                .orElseThrow();
    }

    /** Also those of the deleted topics of its name count. */
    public int mostPartitions() {
        return earlierSpans.stream().mapToInt(Span::partitions).reduce(partitions(), Math::max);
    }

    public int partitionsAt(long position) {
        List<Span> then = position < created && !earlierSpans.isEmpty() ? earlierSpans : spans;
        int span = then.size() - 1;
        while (span > 0 && then.get(span).from > position) {
            span--;
        }
        return then.get(span).partitions;
    }

    /** {@code partitioning} is a message's routing number, or the partition that it is pinned to. */
    public int partitionOf(long position, int partitioning) {
        return partitioning % partitionsAt(position);
    }

    /** A partition's messages below this position are hidden. */
    public long floor(int partition) {
        return partition < floors.length ? Math.max(floor, floors[partition]) : floor;
    }

    /** Where a user, and not retention, has last raised a partition's floor to, or 0. */
    public long usersFloor(int partition) {
        return partition < usersFloors.length ? usersFloors[partition] : 0;
    }

    /** A partition's floor when the range that begins at a position was first numbered by position, or 0 if that is not known. */
    public long floorWhenRenumbered(int partition, long from) {
        return renumbered == null || renumbered.from != from
                ? 0
                : withFloors(renumbered.floor, renumbered.floors).floor(partition);
    }

    /** Every message below this position is hidden. It never falls, since a new partition has no message from before it was added. */
    public long lowestFloor() {
        long lowest = Long.MAX_VALUE;
        int partition = 0;
        for (Span span : spans) {
            for (; partition < span.partitions; partition++) {
                lowest = Math.min(lowest, Math.max(span.from, floor(partition)));
            }
        }
        return lowest;
    }

    /** No partition's floor is below this. It falls when a partition is added. */
    public long commonFloor() {
        return IntStream.range(0, partitions()).mapToLong(this::floor).min().orElse(floor);
    }

    /** No message at or above this position is hidden. */
    public long highestFloor() {
        return Arrays.stream(floors).reduce(floor, Math::max);
    }

    /** With the floors that apply to Weft's readers, which never fall either. Kafka's consumers get this record's own. */
    public Topic forReaders() {
        return reach == null ? this : withFloorsUpTo(reach.position);
    }

    /** Whether a cleaning is due now, which will let more of a user's floor reach Weft's readers. */
    public boolean isCleanedAtOnce() {
        return reach != null
                && settings.compactionLagMs() == 0
                && reach.askedTo > forReaders().highestFloor();
    }

    /** With no floor above a position, except as far as all partitions are hidden. */
    public Topic withFloorsUpTo(long position) {
        long limit = Math.max(position, lowestFloor());
        return withFloors(
                        floor,
                        Arrays.stream(floors).map(own -> Math.min(own, limit)).toArray())
                .withReach(null);
    }

    public boolean hides(long position, int partitioning) {
        return position < floor(partitionOf(position, partitioning));
    }

    /** Whether a partition's floor may hide a key's last message, while another partition has an older one above its own. */
    public boolean mayHideSuccessors() {
        return settings.compact() && hasUnevenFloors();
    }

    public boolean hasUnevenFloors() {
        return highestFloor() > lowestFloor();
    }

    /** Below this position it had one partition. */
    public long splitFrom() {
        return spans.stream()
                .filter(span -> span.partitions > 1)
                .mapToLong(Span::from)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    public boolean isDeleted() {
        return deleted != NOT_DELETED;
    }

    public Topic withVersion(long newVersion) {
        return new Topic(
                name,
                newVersion,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                settings,
                deleted,
                renumbered,
                reach,
                usersFloors,
                born);
    }

    public Topic withSpans(List<Span> newSpans) {
        return new Topic(
                name,
                version,
                created,
                base,
                newSpans,
                earlierSpans,
                floor,
                floors,
                settings,
                deleted,
                renumbered,
                reach,
                usersFloors,
                born);
    }

    public Topic withFloors(long newFloor, long[] newFloors) {
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                newFloor,
                newFloors,
                settings,
                deleted,
                renumbered,
                reach,
                usersFloors,
                born);
    }

    public Topic withSettings(TopicSettings newSettings) {
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                newSettings,
                deleted,
                renumbered,
                reach,
                usersFloors,
                born);
    }

    public Topic renumberedFrom(long from, long start) {
        Renumbered now = new Renumbered(from, Math.max(floor, start), floors);
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                settings,
                deleted,
                now,
                reach,
                usersFloors,
                born);
    }

    public Topic withReach(@Nullable Reach next) {
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                settings,
                deleted,
                renumbered,
                next,
                usersFloors,
                born);
    }

    public Topic withUsersFloors(long[] next) {
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                settings,
                deleted,
                renumbered,
                reach,
                next,
                born);
    }

    public Topic withBorn(long next) {
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                settings,
                deleted,
                renumbered,
                reach,
                usersFloors,
                next);
    }

    public Topic withDeleted(long position) {
        return new Topic(
                name,
                version,
                created,
                base,
                spans,
                earlierSpans,
                floor,
                floors,
                settings,
                position,
                renumbered,
                reach,
                usersFloors,
                born);
    }
}
