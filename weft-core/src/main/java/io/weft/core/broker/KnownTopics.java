package io.weft.core.broker;

import io.weft.core.context.Cluster;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.time.Times;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The topics that the root has confirmed to one lane. A batch with any other is stored as usual, but its descriptor waits for
 * the root's answer. So the root has a topic before its first message has a position, and a conditional
 * topic gets only conditional batches.
 *
 * <p>A lane that has to ask often fetches the names of all topics, so that the root's work does not grow with lanes times topics.
 *
 * <p>Once the root has said that a user has no room, its new topics are refused before they are stored. That answer is good only
 * for a moment, since a node that is paused or cut off misses changes. Batches that wait keep their slots, which bounds them.
 */
final class KnownTopics {
    static final int ALL_KNOWN = -1;

    /** A request has the topics of whole batches, until it has this many. */
    private static final int TOPICS_AT_ONCE = 4096;

    /** A request costs the root about as much as listing this many topics. */
    private static final int TOPICS_FOR_A_REQUEST = 16;
    /** A lane with a handful of topics never lists them. */
    private static final int REQUESTS_BEFORE_LISTING = 16;

    /** Hears the root's answer for a batch that waited. */
    interface Listener {
        /** {@code refusedTopic} is the number in the batch of the topic that the refusal is for, or {@link #ALL_KNOWN}. */
        void onRegistered(Slot slot, byte refusal, int refusedTopic);
    }

    private record Waiting(Slot slot, String user, List<String> topics) {}

    private final Cluster cluster;
    private final Listener listener;

    /** With whether each is conditional. */
    private final Map<String, Boolean> registered = new HashMap<>();

    /** The users who have no room, and when the root was asked about that. */
    private final Map<String, Long> fullAtNs = new HashMap<>();

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final List<Waiting> postponed = new ArrayList<>();
    private final Backoff backoff = new Backoff(Times.CACHED_NS / 128, Times.CACHED_NS / 2);

    /** Counts deletions and changes of the quota. An answer that was on its way during one is not remembered. */
    private long changes;

    /** The ids of all topics, as of the last answer that found no room. */
    private LongSet existing = LongSet.of();

    private long knownDeletion;
    private int quota;
    private int requestsSinceListing;
    private boolean registering;

    KnownTopics(Cluster cluster, Listener listener) {
        this.cluster = cluster;
        this.listener = listener;
        TopicRegistration.TopicsDeleted.follow(cluster, this::forget);
    }

    void setQuota(int topics) {
        if (topics != quota) {
            if (topics > quota) {
                fullAtNs.clear();
            }
            quota = topics;
            changes++;
        }
    }

    /** The view's version at the last deletion of topics that this has heard of. */
    long knownDeletion() {
        return knownDeletion;
    }

    private void forget() {
        TopicRegistration.TopicsDeleted deletion = cluster.view().fact(TopicRegistration.TopicsDeleted.class);
        if (deletion != null
                && deletion.previous() == knownDeletion
                && !deletion.topics().isEmpty()) {
            deletion.topics().forEach(registered::remove);
        } else {
            registered.clear();
        }
        knownDeletion = TopicRegistration.TopicsDeleted.versionIn(cluster.view());
        fullAtNs.clear();
        changes++;
    }

    boolean refuses(String user, String topic) {
        Long askedNs = fullAtNs.get(user);
        return askedNs != null
                && cluster.loop().nowNs() - askedNs < Times.CACHED_NS
                && !registered.containsKey(topic)
                && !existing.contains(Topics.id(topic));
    }

    /** Returns whether a batch's descriptor must wait. If so, the listener hears of its slot once, later. */
    boolean holds(BatchReader batch, Slot slot) {
        slot.knownDeletion = knownDeletion;
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            if (!takes(registered, batch.topicName(topic), slot)) {
                waiting.add(new Waiting(
                        slot,
                        slot.client().principal().name(),
                        IntStream.range(0, batch.topicCount())
                                .mapToObj(batch::topicName)
                                .toList()));
                registerSoon();
                return true;
            }
        }
        return false;
    }

    private void registerSoon() {
        if (!registering) {
            registering = true;
            cluster.loop().afterTurn(this::register);
        }
    }

    /** Sets a batch aside for a moment, so that those of other topics do not wait for it. */
    private void postpone(Waiting batch) {
        postponed.add(batch);
        if (postponed.size() == 1) {
            cluster.loop().schedule(Times.SHORT_RETRY_NS, () -> {
                waiting.addAll(postponed);
                postponed.clear();
                registerSoon();
            });
        }
    }

    private static boolean takes(Map<String, Boolean> known, String topic, Slot slot) {
        Boolean conditional = known.get(topic);
        return conditional != null && conditional == KeyedBatches.isKeyed(slot.publisher);
    }

    /** Asks about the batches of the user who has waited longest. */
    private void register() {
        String user = waiting.element().user;
        Set<String> asked = new LinkedHashSet<>();
        int batches = 0;
        for (Waiting batch : waiting) {
            if (asked.size() >= TOPICS_AT_ONCE) {
                break;
            }
            if (batch.user.equals(user)) {
                asked.addAll(batch.topics);
                batch.slot.knownDeletion = knownDeletion;
            }
            batches++;
        }
        listIfWorthIt();
        int covered = batches;
        long changesBefore = changes;
        long nowNs = cluster.loop().nowNs();
        cluster.askRoot(
                TopicRegistration.RegisterTopics.of(List.copyOf(asked), quota, user, cluster.view()),
                all -> {
                    backoff.reset();
                    boolean isCurrent = changes == changesBefore;
                    Map<String, Boolean> listed = new HashMap<>();
                    (all.hasRoom() ? asked : all.topics()).forEach(topic -> listed.put(topic, false));
                    all.conditional().forEach(topic -> listed.put(topic, true));
                    all.deleted().forEach(listed::remove);
                    all.unsettled().forEach(listed::remove);
                    if (isCurrent) {
                        fullAtNs.values().removeIf(askedNs -> nowNs - askedNs >= Times.CACHED_NS);
                        fullAtNs.compute(user, (same, before) -> all.hasRoom() ? null : nowNs);
                        listed.forEach((topic, conditional) -> registered.put(topic.intern(), conditional));
                        existing = all.hasRoom() ? existing : new LongOpenHashSet(all.existing());
                    }
                    release(user, covered, listed, all, isCurrent);
                },
                failure -> cluster.loop().schedule(backoff.nextNs(), this::register));
    }

    /** A list from the time of the deletion that it knows has no topic that it will not be told to forget. */
    private void listIfWorthIt() {
        if (++requestsSinceListing > REQUESTS_BEFORE_LISTING + registered.size() / TOPICS_FOR_A_REQUEST
                && cluster.view().hasFormat(6)) {
            requestsSinceListing = Integer.MIN_VALUE;
            cluster.askRoot(
                    new TopicRegistration.AskLiveTopics(),
                    live -> {
                        requestsSinceListing = 0;
                        if (live.deletion() == knownDeletion) {
                            live.names().forEach(topic -> registered.put(topic.intern(), false));
                        }
                    },
                    failure -> requestsSinceListing = 0);
        }
    }

    /** A user's batches among the first {@code covered} were asked about. Others go too, if their topics are known by now. */
    private void release(
            String user,
            int covered,
            Map<String, Boolean> listed,
            TopicRegistration.Registered answer,
            boolean mayRefuse) {
        Set<String> deletedConditional = Set.copyOf(answer.deleted());
        Set<String> unsettled = Set.copyOf(answer.unsettled());
        for (int i = 0, count = waiting.size(); i < count; i++) {
            Waiting batch = waiting.remove();
            boolean wasAsked = i < covered && batch.user.equals(user);
            Map<String, Boolean> known = wasAsked ? listed : registered;
            int missing = IntStream.range(0, batch.topics.size())
                    .filter(topic -> !takes(known, batch.topics.get(topic), batch.slot))
                    .findFirst()
                    .orElse(ALL_KNOWN);
            String name = missing == ALL_KNOWN ? "" : batch.topics.get(missing);
            if (wasAsked && unsettled.contains(name)) {
                postpone(batch);
            } else if (missing == ALL_KNOWN || (wasAsked && mayRefuse)) {
                boolean hasKind = known.containsKey(name) || deletedConditional.contains(name);
                listener.onRegistered(
                        batch.slot,
                        hasKind ? BrokerOutcomes.WRONG_KIND_OF_TOPIC : BrokerOutcomes.TOO_MANY_TOPICS,
                        missing);
            } else {
                waiting.add(batch);
            }
        }
        registering = !waiting.isEmpty();
        if (registering) {
            register();
        }
    }
}
