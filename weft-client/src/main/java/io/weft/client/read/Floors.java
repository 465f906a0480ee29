package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.wire.Failure;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which messages of a reader's topics are hidden. They are still in the log, so the reader finds out what it has lost by meeting
 * one. It passes over its {@link AcceptedLosses}.
 *
 * <p>It belongs to the application's thread, except that answers arrive on the reader's loop. It asks only while there is something
 * to deliver, so an idle reader costs nothing.
 */
public final class Floors {
    private final ReadLoop home;
    private final List<String> topics;
    private final AtomicInteger awaited = new AtomicInteger();
    private volatile Table latest = Table.NONE;
    private volatile Map<String, Long> creations = Map.of();
    private volatile long dueNs;
    private volatile boolean hasArchive;
    private volatile boolean flagsReplaced;
    private volatile boolean awaitsCleaning;
    private volatile long compactedTo;
    private volatile LastMessage lastMessage;
    private volatile ReadBounds bounds = new ReadBounds(0, 0, 0, List.of(), false);

    /** What a reader must do with a message. */
    public enum Fate {
        KEPT,
        PASSED,
        LOST
    }

    /** At least the topics that have floors. Nothing from {@code end} on is hidden. See also {@link #compactionsBegun}. */
    private record Table(Map<String, Topic> topics, long end, long compactionsBegun) {
        static final Table NONE = new Table(Map.of(), 0, 0);
    }

    /** With no topics, nothing is ever hidden. */
    public Floors(ReadLoop home, List<String> topics) {
        this.home = home;
        this.topics = topics;
        this.lastMessage = new LastMessage(home, topics, Long.MAX_VALUE);
    }

    /** The first question, on the reader's loop. A member also finds out where its topics were {@link #created}. */
    public Call<Floors> load(boolean inGroup) {
        return (onLoaded, onFailure) -> ask(!inGroup, () -> onLoaded.accept(this), onFailure);
    }

    /**
     * The same for a reader that accepts what is gone. It gives a floor's cleaning some time, since it would be told of messages that were
     * deleted before it began if that floor reached it later.
     */
    public Call<Floors> loadSettled(boolean inGroup) {
        return (onLoaded, onFailure) ->
                askUntil(home.loop().nowNs() + Times.LONG_CALL_NS, !inGroup, () -> onLoaded.accept(this), onFailure);
    }

    /** For a reader without a group, whose bookmarks need to know where topics were {@link #created}. Without an answer they excuse less. */
    public Call<Floors> loadCreations() {
        return (onLoaded, onFailure) -> home.askFront(
                new DescribeTopics(topics, false),
                described -> {
                    creations = described.topics().stream().collect(Collectors.toMap(Topic::name, Topic::firstCreated));
                    onLoaded.accept(this);
                },
                failure -> onLoaded.accept(this));
    }

    /** Null unless the topic has floors, or the reader is a member. */
    public @Nullable Topic topic(String name) {
        return latest.topics.get(name);
    }

    /** Where a topic's messages begin, or {@link Long#MAX_VALUE} if that is not known. */
    long created(String name) {
        Topic topic = latest.topics.get(name);
        return topic == null ? creations.getOrDefault(name, Long.MAX_VALUE) : topic.firstCreated();
    }

    /** No message from this position on is hidden. */
    public long end() {
        return latest.end;
    }

    /** How often it has seen a topic with floors become compacted. That can give a reader a border. */
    public long compactionsBegun() {
        return latest.compactionsBegun;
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

    public Fate fate(String name, long position, int partitioning, PassedFloors passed) {
        Topic topic = latest.topics.get(name);
        if (topic == null || !topic.hides(position, partitioning)) {
            return Fate.KEPT;
        }
        return position < passed.floor(topic, topic.partitionOf(position, partitioning)) ? Fate.PASSED : Fate.LOST;
    }

    /**
     * For a hidden tombstone: whether another partition may have shown an older value of its key. Only a reader whose marks are from
     * before format 6 meets such a one, since any other gets there only what clean files have.
     */
    public boolean mayHaveShownValue(String name, long position, PassedFloors passed) {
        Topic topic = latest.topics.get(name);
        return topic != null
                && topic.settings().compact()
                && position >= passed.in(topic).lowestFloor();
    }

    public List<String> topics() {
        return topics;
    }

    /** Takes the bounds with which the reader opens. */
    public void beginWithin(ReadBounds found) {
        bounds = found;
        hear(found);
    }

    /** Takes the position at which the reader stops. */
    public void endAt(long until) {
        if (!topics.isEmpty() && until > bounds.start() && until <= bounds.end()) {
            lastMessage = new LastMessage(home, topics, until);
            lastMessage.askLater();
        }
    }

    public LastMessage lastMessage() {
        return lastMessage;
    }

    void hear(ReadBounds found) {
        if (found.hasArchive()) {
            hasArchive = true;
        }
    }

    /** What the reader has fetched may lack messages that others have replaced below this position. */
    public long compactedTo() {
        return compactedTo;
    }

    void onCompacted(long position) {
        if (position > compactedTo) {
            compactedTo = position;
        }
    }

    public ReadBounds bounds() {
        return bounds;
    }

    public boolean hasArchive() {
        return hasArchive;
    }

    /** Below this position it began by reading from the archive. */
    public long archiveEnd() {
        return bounds.start() < bounds.archiveEnd() ? bounds.archiveEnd() : 0;
    }

    /** Passes over all that was gone when the reader opened. */
    public PassedFloors gone() {
        return gone(bounds);
    }

    PassedFloors gone(ReadBounds found) {
        return hidden().and(new PassedFloors(found.gone())).above(0);
    }

    PassedFloors hidden() {
        Collection<Topic> known = latest.topics.values();
        return PassedFloors.of(known)
                .and(PassedFloors.cleanUnder(flagsReplaced ? known : List.of()))
                .above(0);
    }

    /** Asks for the floors, and then for the bounds. */
    public Call<ReadBounds> findBounds() {
        return (onFound, onFailure) ->
                loadSettled(false).start(loaded -> ReadBounds.find(home, topics).start(onFound, onFailure), onFailure);
    }

    /** Whether nothing may be delivered until an answer has come. */
    public boolean isAwaited() {
        return awaited.get() > 0;
    }

    /** For a reader that begins to fetch, perhaps after a long rest. */
    public void refreshIfStale(Inbox inbox) {
        if (home.loop().nowNs() >= dueNs && !isAwaited()) {
            refresh(inbox);
        }
    }

    /** For a seek, which may go back to what has just been hidden. */
    public void refresh(Inbox inbox) {
        if (!topics.isEmpty()) {
            awaited.incrementAndGet();
            Runnable release = () -> {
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

    private void ask(Runnable onAnswered, Consumer<Failure> onFailure) {
        ask(true, onAnswered, onFailure);
    }

    private void askUntil(long endNs, boolean onlyWithFloors, Runnable onAnswered, Consumer<Failure> onFailure) {
        Runnable check = () -> {
            if (awaitsCleaning && home.loop().nowNs() < endNs) {
                home.loop().schedule(Times.FAST_TICK_NS, () -> askUntil(endNs, onlyWithFloors, onAnswered, onFailure));
            } else {
                onAnswered.run();
            }
        };
        ask(onlyWithFloors, check, onFailure);
    }

    private void ask(boolean onlyWithFloors, Runnable onAnswered, Consumer<Failure> onFailure) {
        if (topics.isEmpty()) {
            onAnswered.run();
            return;
        }
        home.askFront(
                new DescribeTopics(topics, onlyWithFloors),
                described -> {
                    flagsReplaced = flagsReplaced || described.flagsReplaced();
                    awaitsCleaning = described.topics().stream().anyMatch(Topic::isCleanedAtOnce);
                    take(described.topics());
                    onAnswered.run();
                },
                failure -> {
                    take(List.of());
                    onFailure.accept(failure);
                });
    }

    /** Answers may overtake each other. */
    private void take(List<Topic> records) {
        Map<String, Topic> newest = Stream.concat(
                        latest.topics.values().stream(), records.stream().map(Topic::forReaders))
                .collect(Collectors.toMap(
                        Topic::name, topic -> topic, BinaryOperator.maxBy(Comparator.comparingLong(Topic::version))));
        long begun = latest.topics.values().stream()
                .filter(old -> !old.settings().compact()
                        && newest.getOrDefault(old.name(), old).settings().compact())
                .filter(old -> old.highestFloor() > 0)
                .count();
        latest = new Table(
                newest,
                newest.values().stream().mapToLong(Topic::highestFloor).max().orElse(0),
                latest.compactionsBegun + begun);
        // Until then, a running reader may still deliver a message that has been hidden.
        dueNs = home.loop().nowNs() + Times.CACHED_NS;
    }
}
