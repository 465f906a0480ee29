package io.weft.core.topic;

import static io.weft.protocol.topic.TopicMessages.TOPICS_AT_ONCE;
import static io.weft.protocol.topic.TopicSettings.UNLIMITED;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.SettingsInForce;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.segment.StoreSettings;
import io.weft.core.shard.ShardSettings;
import io.weft.core.topic.AgeMarks.SavedMarks;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Upgrade;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.AskExpired;
import io.weft.protocol.topic.TopicMessages.Expired;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Raises the floors of topics that have a retention of their own. That hides messages in the log, and lets the archive drop them.
 *
 * <p>As for the log, age is no time of day. Each leader advances a clock by its own monotonic one, while some topic has a
 * {@code retention.time}. So a message may be hidden late, but never early. Each command goes by the settings that it finds.
 *
 * <p>The same clock tells for how long a conditional request may still be repeated.
 */
public final class TopicRetention implements RootPart {
    private final RootState root;
    private final TopicRegistry topics;
    private final LongSupplier logClockMs;
    private final String address;
    private final BooleanSupplier hasPins;
    private AgeMarks marks = new AgeMarks();

    /** The log had this end before the clock showed this time. */
    @Tag(0x70C1A030)
    record AgeTopics(long clockMs, long end) implements Request<Done>, Upgrade.Format4 {}

    @Tag(0x70C1A031)
    record ShrinkTopics(List<Shrink> topics) implements Request<Done>, Upgrade.Format4 {}

    /** The floors at which the partitions of the topic that was {@code created} then still keep so many bytes each. */
    @Sized
    record Shrink(String topic, long created, long bytes, long[] floors) {}

    /** {@code address} is this node's. */
    public TopicRetention(
            RootState root, TopicRegistry topics, LongSupplier logClockMs, String address, BooleanSupplier hasPins) {
        this.hasPins = hasPins;
        this.logClockMs = logClockMs;
        this.root = root;
        this.topics = topics;
        this.address = address;
    }

    @Override
    public String name() {
        return "topic-retention";
    }

    @Override
    public void register(Requests requests) {
        requests.command(AgeTopics.class, command -> age(command, TOPICS_AT_ONCE));
        requests.command(ShrinkTopics.class, this::shrink);
        requests.query(AskExpired.class, ask -> new Expired(expiredEnd()));
    }

    /** Format 4 did not note since when the log has had its {@code retention.time}, but the log's own clock runs only then. */
    @Override
    public void onFormatRaised(int format) {
        if (format == 5 && logRetentionMs() != UNLIMITED) {
            marks.setLogLimitedFor(logClockMs.getAsLong());
        }
    }

    /** A clock that has gone back hides nothing early. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, SavedMarks.class, marks.save());
    }

    @Override
    public void load(ByteBuf in) {
        marks = new AgeMarks(Wire.read(in, SavedMarks.class));
    }

    @Override
    public void lead(Leadership leadership) {
        leadership.every(Times.SLOW_TICK_NS, new Clock(leadership)::tick);
        new DeletionCheck(leadership, root, topics, address, hasPins).start();
        new SizeWatch(leadership, root, topics, address).start();
    }

    /** Whatever the old primary has hidden meanwhile is hidden here too, before anything is served. */
    @Override
    public void onTimeUnseen(long unseenMs) {
        if (isClockNeeded()) {
            marks.add(marks.clockMs() + 1, root.end());
            age(new AgeTopics(marks.clockMs() + unseenMs, root.end()), Long.MAX_VALUE);
        }
    }

    private boolean isClockNeeded() {
        long logMs = logRetentionMs();
        return (marks.isLogLimited() && logMs == UNLIMITED)
                || (topics.hasConditional() && expiredEnd() < root.end())
                || topics.withRetention().stream()
                        .anyMatch(topic ->
                                topic.settings().retentionMs(logMs) != UNLIMITED || due(topic, logMs) > topic.floor());
    }

    /** A command changes only so many topics, so that epochs are not held up. Those that are furthest behind go first. */
    private Done age(AgeTopics command, long mostTopics) {
        marks.add(command.clockMs, command.end);
        marks.setLogLimited(root.view().hasFormat(5) && logRetentionMs() != UNLIMITED);
        long logMs = inheritedMs();
        TopicEditor editor = topics.editor();
        topics.withRetention().stream()
                .filter(topic -> due(topic, logMs) > topic.floor())
                .sorted(Comparator.comparingLong(Topic::version))
                .limit(mostTopics)
                .toList()
                .forEach(topic -> editor.put(editor.raised(topic, due(topic, logMs), new long[0])));
        return new Done();
    }

    /** The clock also runs for other topics, so the log's time hides nothing until it has been set for that long. */
    private long inheritedMs() {
        long logMs = logRetentionMs();
        return root.view().hasFormat(5) && marks.logLimitedMs() < logMs ? UNLIMITED : logMs;
    }

    private long logRetentionMs() {
        long retentionNs = SettingsInForce.of(root.view()).get(StoreSettings.RETENTION_TIME);
        return retentionNs == UNLIMITED ? UNLIMITED : TimeUnit.NANOSECONDS.toMillis(retentionNs);
    }

    private long expiredEnd() {
        long expiryNs = SettingsInForce.of(root.view()).get(ShardSettings.NAME_EXPIRY);
        return marks.olderThan(TimeUnit.NANOSECONDS.toMillis(expiryNs));
    }

    private long due(Topic topic, long logMs) {
        long due = topic.settings().followsLog()
                ? ArchiveBounds.logStart(root.view())
                : marks.olderThan(topic.settings().retentionMs(logMs));
        return due > topic.created() ? due : 0;
    }

    private Done shrink(ShrinkTopics command) {
        TopicEditor editor = topics.editor();
        for (Shrink shrink : command.topics) {
            Topic topic = topics.find(shrink.topic);
            if (topic != null
                    && !topic.isDeleted()
                    && topic.created() == shrink.created
                    && topic.partitions() >= shrink.floors.length
                    && topic.settings().retentionBytes() <= shrink.bytes) {
                editor.put(editor.raised(topic, 0, shrink.floors));
            }
        }
        return new Done();
    }

    private final class Clock {
        private final Leadership leadership;
        private long clockNs = TimeUnit.MILLISECONDS.toNanos(marks.clockMs());
        private long tickedNs;

        Clock(Leadership leadership) {
            this.leadership = leadership;
            this.tickedNs = leadership.loop().nowNs();
        }

        /** A long gap between ticks is a pause, in which nobody could read. */
        void tick() {
            long nowNs = leadership.loop().nowNs();
            if (isClockNeeded()) {
                clockNs += Math.min(nowNs - tickedNs, 2 * Times.SLOW_TICK_NS);
                leadership.submit(new AgeTopics(TimeUnit.NANOSECONDS.toMillis(clockNs), root.end()));
            }
            tickedNs = nowNs;
        }
    }
}
