package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which messages of a reader's topics are hidden. They are still in the log, so the reader finds out what it has lost by meeting
 * one. It passes over those that it has <i>accepted</i>: that were hidden when it asked for whatever is kept, or when it was told.
 *
 * <p>It belongs to the application's thread, except that answers arrive on the reader's loop. It asks only while there is something
 * to deliver, so an idle reader costs nothing.
 */
public final class Floors {
    private final ReadLoop home;
    private final List<String> topics;
    private final AtomicInteger awaited = new AtomicInteger();
    private volatile Table latest = Table.NONE;
    private volatile Table accepted = Table.NONE;
    private volatile long dueNs;
    private volatile ReadBounds bounds = new ReadBounds(0, 0, 0, List.of(), false);

    /** What it has accepted, for the archive's servers. It holds null from a seek to what is kept until the bounds have been found. */
    private volatile AtomicReference<@Nullable List<Offset>> passedMarks = new AtomicReference<>(List.of());

    /** What a reader must do with a message. */
    public enum Fate {
        KEPT,
        PASSED,
        LOST
    }

    /** The topics that have floors. Nothing from {@code end} on is hidden. */
    private record Table(Map<String, Topic> topics, long end) {
        static final Table NONE = new Table(Map.of(), 0);

        boolean hides(String name, long position, int partitioning) {
            Topic topic = topics.get(name);
            return topic != null && topic.hides(position, partitioning);
        }
    }

    /** With no topics, nothing is ever hidden. */
    public Floors(ReadLoop home, List<String> topics) {
        this.home = home;
        this.topics = topics;
    }

    /** The first question, on the reader's loop. */
    public Call<Floors> load() {
        return (onLoaded, onFailure) -> ask(() -> onLoaded.accept(this), onFailure);
    }

    /** No message from this position on is hidden. */
    public long end() {
        return latest.end;
    }

    /** Below this position, every message of its topics is hidden. */
    public long lowest() {
        Table table = latest;
        return topics.stream()
                .map(table.topics::get)
                .mapToLong(topic -> topic == null ? 0 : topic.lowestFloor())
                .min()
                .orElse(0);
    }

    /** Below this position, marks pass over every message of its topics. */
    public long lowestUnder(PassedFloors passed) {
        return topics.stream()
                .mapToLong(name -> {
                    Topic topic = latest.topics.get(name);
                    return topic == null ? passed.floor(name) : passed.in(topic).lowestFloor();
                })
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public Fate fate(String topic, long position, int partitioning) {
        if (!latest.hides(topic, position, partitioning)) {
            return Fate.KEPT;
        }
        return accepted.hides(topic, position, partitioning) ? Fate.PASSED : Fate.LOST;
    }

    public List<String> topics() {
        return topics;
    }

    /** Takes the bounds with which the reader opens. */
    public void beginWithin(ReadBounds found) {
        bounds = found;
    }

    public ReadBounds bounds() {
        return bounds;
    }

    boolean hasArchive() {
        return bounds.hasArchive();
    }

    /** Below this position it began by reading from the archive. */
    public long archiveEnd() {
        return bounds.start() < bounds.archiveEnd() ? bounds.archiveEnd() : 0;
    }

    /** A seek replaces it, so an earlier source's answer changes nothing. */
    AtomicReference<@Nullable List<Offset>> passedMarks() {
        return passedMarks;
    }

    public void accept() {
        accepted = latest;
        passedMarks = new AtomicReference<>(marks(0));
    }

    public void accept(PassedFloors passed) {
        passedMarks = new AtomicReference<>(passed.marks());
        Table table = latest;
        accepted =
                new Table(table.topics.values().stream().collect(Collectors.toMap(Topic::name, passed::in)), table.end);
    }

    /** Those of {@link PassedFloors}, for a group that begins at a position now. */
    public List<Offset> marks(long position) {
        return marks(bounds, position);
    }

    List<Offset> marks(ReadBounds found, long position) {
        return PassedFloors.joined(
                List.of(found.gone(), PassedFloors.marks(new TreeMap<>(latest.topics).values(), position)), position);
    }

    /** The marks of what it has accepted above a position. */
    List<Offset> acceptedAbove(long position) {
        return PassedFloors.marks(new TreeMap<>(accepted.topics).values(), position);
    }

    /** Whether nothing may be delivered until an answer has come. */
    public boolean isAwaited() {
        return awaited.get() > 0;
    }

    /** A seek may go back to what has just been hidden. {@code toKept} is for one that asks for whatever is kept from there. */
    public void onSeek(boolean toKept, Inbox inbox) {
        passedMarks = new AtomicReference<>(toKept ? null : List.of());
        accepted = toKept ? accepted : Table.NONE;
        await(() -> accepted = toKept ? latest : Table.NONE, inbox);
    }

    /** So may the slots that a member takes over after a long wait. */
    public void onNewSlots(Inbox inbox) {
        if (home.loop().nowNs() >= dueNs) {
            await(() -> {}, inbox);
        }
    }

    private void await(Runnable then, Inbox inbox) {
        if (!topics.isEmpty()) {
            awaited.incrementAndGet();
            Runnable release = () -> {
                then.run();
                awaited.decrementAndGet();
                inbox.signal();
            };
            home.loop().execute(() -> ask(release, failure -> release.run()));
        }
    }

    public void onDelivered() {
        if (!topics.isEmpty() && home.loop().nowNs() >= dueNs) {
            dueNs = Long.MAX_VALUE;
            home.loop().execute(() -> ask(() -> {}, failure -> {}));
        }
    }

    /** While a node of release 0.3 runs, no topic has a floor. */
    private void ask(Runnable onAnswered, Consumer<Failure> onFailure) {
        if (topics.isEmpty()) {
            onAnswered.run();
            return;
        }
        home.askFront(
                new DescribeTopics(topics, true),
                described -> {
                    take(described.topics());
                    onAnswered.run();
                },
                failure -> {
                    take(List.of());
                    if (failure.equals(Request.TOO_NEW)) {
                        onAnswered.run();
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    /** Answers may overtake each other. */
    private void take(List<Topic> records) {
        Map<String, Topic> newest = Stream.concat(latest.topics.values().stream(), records.stream())
                .collect(Collectors.toMap(
                        Topic::name, topic -> topic, BinaryOperator.maxBy(Comparator.comparingLong(Topic::version))));
        latest = new Table(
                newest,
                newest.values().stream().mapToLong(Topic::highestFloor).max().orElse(0));
        // Until then, a running reader may still deliver a message that has been hidden.
        dueNs = home.loop().nowNs() + Times.CACHED_NS;
    }
}
