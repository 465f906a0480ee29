package io.weft.kafka.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.client.KafkaGroups;
import io.weft.client.TopicAdmin;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.kafka.common.Futures;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Rebased;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topic.TopicSettings;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The listener's copy of the root's topics, with {@link #WHOLE_LOG}. Any thread may use it, and its futures complete on the
 * control loop.
 *
 * <p>It may be a moment behind. Whoever needs a topic as of some position learns that position first, and then calls {@link #refresh},
 * or {@link #await} with the version that an indexer gave.
 */
public final class TopicTable {
    /** The read-only topic that has every message. */
    public static final String WHOLE_LOG = KafkaGroups.WHOLE_LOG;

    private static final Topic WHOLE = Topic.of(WHOLE_LOG, 0, Topic.NO_BASE, 1, TopicSettings.NONE);

    private final Loop loop;
    private final TopicAdmin admin;
    private final TopicFollower follower;
    private final OldEntries oldEntries;
    private final RecentChanges recentChanges = new RecentChanges();
    private final Supplier<CompletableFuture<Void>> settling = Futures.shared(this::settle);

    /** The client must have only this loop. */
    public TopicTable(Loop loop, Weft weft, int nodeId) {
        this.loop = loop;
        this.admin = weft.admin().topics();
        this.follower = admin.follower();
        this.oldEntries = new OldEntries(weft.groups(), nodeId);
        follower.onChange((before, after) -> {
            recentChanges.add(follower.version(), before, after);
            if (before != null && (after == null || after.base() != Topic.NO_BASE)) {
                oldEntries.forget(before.name());
            }
        });
        loop.execute(this::poll);
    }

    /** Null if the topic does not exist, as far as is known here. */
    public @Nullable Topic topic(String name) {
        Topic topic = record(name);
        return topic == null || topic.isDeleted() ? null : topic;
    }

    /** Also that of a deleted topic. */
    public @Nullable Topic record(String name) {
        Topic topic = follower.topic(name);
        return name.equals(WHOLE_LOG) ? WHOLE : topic != null && oldEntries.isSettled(topic) ? topic : null;
    }

    /** The root's records by name, with the deleted ones. */
    public Collection<Topic> all() {
        return follower.all();
    }

    /** As of the last {@link #refresh}. */
    public @Nullable Rebased rebased() {
        return follower.rebased();
    }

    /** As of the last {@link #refresh}. */
    public boolean wasCreatedInFormat7(Topic topic) {
        return follower.wasCreatedInFormat7(topic);
    }

    /** Whether a request for a topic can be handled without a {@link #refresh}. */
    public boolean isResolved(String topic) {
        return topic(topic) != null || !Topics.isValid(topic);
    }

    /** 0 for a topic that does not exist. */
    public int partitions(String name) {
        Topic topic = topic(name);
        return topic == null ? 0 : topic.partitions();
    }

    /** See {@link Topic#spacedPartitions}. */
    public int spacedPartitions(String name) {
        Topic topic = record(name);
        return topic == null ? 0 : topic.spacedPartitions();
    }

    /** False if a topic that is known here lacks a partition, or takes fewer bytes. Refusing for that needs a {@link #refresh} first. */
    public boolean takes(String name, int partition, int batchBytes) {
        Topic topic = topic(name);
        return topic == null
                || (partition < topic.partitions()
                        && batchBytes <= topic.settings().maxBatchBytes());
    }

    /** False if no message of an earlier topic of this name can be in the log. */
    public boolean mayHaveBeenDeleted(String name) {
        Topic topic = topic(name);
        return topic == null || topic.hasForebear();
    }

    /** Throws unless a topic takes a producer's batch. As in Kafka, its limit is on the batch as it was sent. */
    public void checkBatch(String name, int batchBytes) {
        Topic topic = topic(name);
        if (topic != null && topic.settings().conditional()) {
            throw Errors.INVALID_RECORD.exception(
                    "the topic " + name + " is conditional: publish to it with Weft's publishIf");
        }
        long most = topic == null ? TopicSettings.UNLIMITED : topic.settings().maxBatchBytes();
        if (batchBytes > most) {
            throw Errors.MESSAGE_TOO_LARGE.exception(
                    "the batch has " + batchBytes + " bytes, and the topic's max.message.bytes is " + most);
        }
    }

    public TimestampLimits timestampLimits(String name, long nowMs) {
        Topic topic = topic(name);
        return topic == null ? TimestampLimits.NONE : TimestampLimits.of(topic.settings(), nowMs);
    }

    /** Whether a principal may know of a topic. The whole log shows each reader only its own topics. */
    public static boolean maySee(Principal principal, String topic) {
        return topic.equals(WHOLE_LOG)
                ? principal.mayAny(Right.READ)
                : principal.may(Right.READ, topic) || principal.may(Right.PUBLISH, topic);
    }

    /** Why a partition cannot be used, if it cannot. */
    public Errors check(Principal principal, Right right, String topic, int partition) {
        if (Topics.isReserved(topic) && right == Right.PUBLISH) {
            return Errors.INVALID_TOPIC_EXCEPTION;
        } else if (topic.equals(WHOLE_LOG) ? !principal.mayAny(right) : !principal.may(right, topic)) {
            return Errors.TOPIC_AUTHORIZATION_FAILED;
        }
        return partition >= 0 && partition < partitions(topic) ? Errors.NONE : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }

    /** Afterwards this has every change that was made before the call. */
    public CompletableFuture<Void> refresh() {
        return Futures.on(
                loop,
                () -> sync().thenCompose(synced -> unsettled().isEmpty() ? completedFuture(null) : settling.get()));
    }

    /** Afterwards this has every change up to a version of the root's table. It is complete at once if it has those already. */
    public CompletableFuture<Void> await(long version) {
        return follower.version() >= version ? completedFuture(null) : refresh();
    }

    /** On the control loop. It never fails, and waits no longer than a poll would take to come. */
    CompletableFuture<Void> refreshIfQuick() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Loop.Timer late = loop.schedule(Times.POLL_NS, () -> done.complete(null));
        refresh().whenComplete((fresh, thrown) -> done.complete(null));
        return done.thenRun(late::cancel);
    }

    /** The names of the topics that a principal may see. {@link #WHOLE_LOG} is not among them, since most clients' patterns would match it. */
    List<String> names(Principal principal) {
        return all().stream()
                .map(Topic::name)
                .filter(name -> !name.equals(WHOLE_LOG) && topic(name) != null && maySee(principal, name))
                .sorted()
                .toList();
    }

    /** Creates those of the topics that are missing, as far as they fit and are not withheld. */
    CompletableFuture<Void> use(Collection<String> topics, Principal owner) {
        List<String> missing = topics.stream().filter(name -> !isResolved(name)).toList();
        return missing.isEmpty()
                ? completedFuture(null)
                : admin.useUnlessWithheld(missing, owner.name()).thenCompose(done -> refresh());
    }

    RecentChanges recentChanges() {
        return recentChanges;
    }

    TopicAdmin admin() {
        return admin;
    }

    private CompletableFuture<Void> sync() {
        CompletableFuture<Void> synced = new CompletableFuture<>();
        follower.sync(() -> synced.complete(null), failure -> synced.completeExceptionally(new WeftException(failure)));
        return synced;
    }

    private CompletableFuture<Void> settle() {
        return oldEntries.settle(unsettled()).thenCompose(stored -> sync());
    }

    private List<Topic> unsettled() {
        return follower.version() > 0
                ? List.of()
                : all().stream().filter(topic -> !oldEntries.isSettled(topic)).toList();
    }

    private void poll() {
        // Before the root has adopted the topics, each answer has them all, so it asks less often.
        refresh()
                .whenComplete((done, thrown) ->
                        loop.schedule(follower.version() == 0 ? Times.HOUSEKEEPING_NS : Times.POLL_NS, this::poll));
    }
}
