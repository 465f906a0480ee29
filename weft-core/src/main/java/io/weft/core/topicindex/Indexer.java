package io.weft.core.topicindex;

import io.micrometer.core.instrument.Counter;
import io.weft.core.context.Cluster;
import io.weft.core.epochlog.Digest;
import io.weft.core.epochlog.DigestFeed;
import io.weft.core.epochlog.DigestFeeds;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.host.Host;
import io.weft.core.host.Steps;
import io.weft.core.topic.TopicRegistry.ReviveTopic;
import io.weft.core.topicindex.IndexMessages.IndexState;
import io.weft.core.topicindex.IndexMessages.Progress;
import io.weft.core.view.Partner;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the topics of some buckets behind the committed order, and answers for them.
 *
 * <p>It keeps true that a bucket's newest sample, the delta that is being stored and the tail's delta hold each of its messages
 * below the feed's position once. It counts no position before it has the root's changes up to there: the root marks each with
 * an empty epoch, at which the feed stands until the root has been asked. Nothing that orders or reads messages waits for it.
 */
final class Indexer {
    /** For an answer, a sample or a step of a replay. */
    static final long PATIENCE_NS = 40 * Times.TICK_NS;

    static final Failure STOPPED = new Failure(Failure.Code.UNAVAILABLE, "the topic's indexer is moving: try again");

    private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);

    private final Cluster cluster;
    private final Loop loop;
    private final IndexerState state;
    private final RootSync root;
    private final Runnable onVoid;
    private final SampleGrid grid;
    private final long mostDeltaBytes;
    private final DigestFeeds feeds;
    private final Samples samples;
    private final Replays replays;
    private final Sampler sampler;
    private final Tail tail;
    private final Lookups lookups;
    private final ArchivedLookups archived;
    private final DigestFeed feed;
    private final Counter counted;

    /** Some buckets' samples reach this far, so nothing is answered before the feed has. */
    private final long firstAnswered;

    /** The versions of deleted topics that have had a message, by name. No sample passes one before the root knows. */
    private final Map<String, Long> unrevived = new TreeMap<>();

    private final Job storing = new Job();
    private final Job preparing = new Job();
    private @Nullable Delta ended;
    private Runnable onProgress = () -> {};
    private long preparedTrim = -1;
    private long standsSinceNs = Long.MAX_VALUE;

    /** Versions of the table of topics: the one by which the tail counts, and the last whose deletions have been looked into. */
    private long countedVersion;

    private long checkedVersion = -1;
    private boolean stopped;

    /** {@code onVoid} runs if it cannot go on, and another must begin from the root's samples. */
    Indexer(
            Host host,
            Cluster cluster,
            LocalIndex epochs,
            ArchivedCounts archive,
            IndexerState state,
            RootSync root,
            long memoryBytes,
            Runnable onVoid) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.state = state;
        this.root = root;
        this.onVoid = onVoid;
        this.mostDeltaBytes = memoryBytes / 2;
        this.feeds = new DigestFeeds(epochs, loop, state::listedTopics);
        this.samples = new Samples(loop, new Fetcher(loop, epochs.locator(loop)).unpaced(), memoryBytes / 4);
        this.replays = new Replays(loop, feeds, host.metrics().counter("weft.indexer.replayed"));
        this.sampler = new Sampler(host, cluster, state, samples, replays, memoryBytes / 8);
        this.counted = host.metrics().counter("weft.indexer.counted");
        long from = state.counted().min().orElseThrow();
        this.firstAnswered = state.counted().max().orElseThrow();
        this.countedVersion = state.topicsVersion();
        this.grid = new SampleGrid(host.settings().get(Indexers.SAMPLE_MESSAGES), from, loop.nowNs());
        this.tail = new Tail(state, from, this::revive);
        this.archived = new ArchivedLookups(cluster, archive, memoryBytes / 8);
        this.lookups = new Lookups(state, samples, replays, tail, memoryBytes / 8);
        this.feed = feeds.open(from, state.owned()::get, this::needsRows, this::pull);
        samples.prefetch(state.owned().stream().mapToObj(state::bucket).toList());
    }

    /** The task runs whenever {@link #position} may have risen. */
    void onProgress(Runnable task) {
        onProgress = task;
    }

    /** How far it can answer, or -1 if not yet. */
    long position() {
        return feed.position() < firstAnswered ? -1 : feed.position();
    }

    long memoryBytes() {
        return deltaBytes() + samples.memoryBytes();
    }

    byte[] copyOfSample(RecordRef ref) {
        return samples.copyOf(ref);
    }

    /** Whether a sample is due that has not been stored. */
    boolean lacksSample() {
        return ended != null || deltaBytes() > mostDeltaBytes / 4 * 3;
    }

    boolean canStore() {
        return !sampler.isStuck();
    }

    Progress progress() {
        return new Progress(feed.position(), !canStore() || deltaBytes() > mostDeltaBytes);
    }

    /** Someone waits for a position. */
    void hurry() {
        feed.hurry();
    }

    CompletableFuture<Answer> answer(Question question) {
        List<Delta> deltas = ended == null ? List.of(tail.delta()) : List.of(ended, tail.delta());
        return archived.answer(
                question,
                state.topicOf(Topics.id(question.topic())),
                state.start(),
                asked -> BatchLookups.answer(
                        cluster, asked, counted -> lookups.answer(counted, deltas, feed.position())));
    }

    /** Takes a later answer of the root. */
    void update(IndexState later) {
        if (state.update(later)) {
            tail.forgetTopics();
            countedVersion = state.topicsVersion();
            pull();
        } else {
            onVoid.run();
        }
    }

    void onTick() {
        unrevived.forEach(this::askToRevive);
        checkDeletions();
        pull();
    }

    void stop() {
        stopped = true;
        feed.close();
        replays.close();
        sampler.close();
        feeds.close();
        samples.close();
    }

    private void pull() {
        if (stopped) {
            return;
        }
        if (state.plan().trimPoint() > 0) {
            grid.fitTo(state.plan().trimPoint(), feed.position() - state.start());
        }
        for (Digest next = feed.peek(); next != null && deltaBytes() <= mostDeltaBytes; next = feed.peek()) {
            if (next.isMarker() && next.epoch() >= root.nextEpoch()) {
                root.refresh();
                break;
            } else if (next.isBatch() && awaitsStore(next)) {
                break;
            } else if (next.isBatch()) {
                count(next);
            }
            feed.advance();
        }
        sampleIfDue(feed.position());
        counted.increment(tail.takeMessages());
        if (feed.isTrimmed()) {
            onVoid.run();
            return;
        }
        onProgress.run();
        store();
    }

    /** A sample at the trim point saves a replay, so the feed waits there for the one before it, but not for long. */
    private boolean awaitsStore(Digest batch) {
        boolean isThere =
                ended != null && grid.isTrimDueAt(batch.endPosition() - 1) && !Partner.isReadOnly(cluster.view());
        standsSinceNs = isThere ? Math.min(standsSinceNs, loop.nowNs()) : Long.MAX_VALUE;
        return isThere && loop.nowNs() - standsSinceNs < PATIENCE_NS / 2;
    }

    private boolean needsRows(Digest batch) {
        return tail.needsRows(batch, grid.dueAt(batch.endPosition() - 1));
    }

    private void count(Digest batch) {
        long due = ended == null ? grid.dueAt(batch.endPosition() - 1) : -1;
        if (due > batch.position()) {
            tail.count(batch, due);
        }
        sampleIfDue(batch.endPosition() - 1);
        tail.count(batch, batch.endPosition());
        grid.pass(batch.endPosition() - 1);
    }

    /** While a delta is being stored, the grid's positions go by. */
    private void sampleIfDue(long position) {
        long due = grid.dueAt(position);
        if (ended == null && due >= 0) {
            cut(due);
            grid.onTaken(loop.nowNs());
        }
    }

    private void cut(long position) {
        ended = tail.cut(position);
        grid.pass(position);
    }

    /** Samples go on while a trim is prepared, or a slow replay would leave a longer one for the next trim. */
    private void store() {
        if (stopped || !unrevived.isEmpty() || Partner.isReadOnly(cluster.view())) {
            return;
        }
        IndexPlan plan = state.plan();
        long position = feed.position();
        boolean trimWaits = plan.trimPoint() > state.start() && plan.trimNumber() != preparedTrim;
        boolean lacksSamples = trimWaits && plan.trimPoint() > (ended == null ? tail.delta() : ended).from();
        boolean isFull = deltaBytes() > mostDeltaBytes / 4 * 3;
        if (ended == null && (isFull || (lacksSamples && position >= plan.trimPoint()))) {
            cut(position);
        }
        if (ended != null && storing.isIdle()) {
            long bytesBefore = sampler.writtenBytes();
            storing.await(sampler.store(ended, grid.stride()), () -> {
                grid.onStored(sampler.writtenBytes() - bytesBefore);
                ended = null;
            });
        } else if (ended == null && lacksSamples) {
            feed.hurry();
        }
        if (trimWaits && !lacksSamples && preparing.isIdle()) {
            preparing.await(sampler.prepareTrim(plan), () -> preparedTrim = plan.trimNumber());
        }
    }

    private long deltaBytes() {
        return tail.delta().memoryBytes() + (ended == null ? 0 : ended.memoryBytes());
    }

    /** Work of which one runs at a time. After a failure it rests for a tick. */
    private final class Job {
        private boolean running;

        boolean isIdle() {
            return !running;
        }

        void await(CompletableFuture<?> work, Runnable onDone) {
            running = true;
            Steps.await(
                    loop,
                    work,
                    done -> {
                        running = false;
                        onDone.run();
                        pull();
                    },
                    failure -> {
                        LOG.debug("The topic index will store its samples again: {}", failure.message());
                        loop.schedule(Times.TICK_NS, () -> running = false);
                    });
        }
    }

    /** The tail notices only the messages that it counts once it knows of their topic's deletion. */
    private void checkDeletions() {
        if (checkedVersion == countedVersion || position() < 0) {
            return;
        }
        for (Topic topic : state.deletedAfter(checkedVersion)) {
            List<Lookup> since =
                    List.of(Lookup.atPosition(Lookup.WHOLE_TOPIC, topic.deleted()), Lookup.end(Lookup.WHOLE_TOPIC));
            Steps.await(
                    loop,
                    answer(new Question(topic.name(), since)),
                    found -> {
                        if (found.places().get(1).messages()
                                > found.places().get(0).messages()) {
                            revive(topic);
                        }
                    },
                    failure -> checkedVersion = Math.min(checkedVersion, topic.version() - 1));
        }
        checkedVersion = countedVersion;
    }

    private void revive(Topic topic) {
        if (!Objects.equals(unrevived.put(topic.name(), topic.version()), topic.version())) {
            askToRevive(topic.name(), topic.version());
        }
    }

    private void askToRevive(String name, long version) {
        cluster.askRoot(new ReviveTopic(name, version), done -> unrevived.remove(name, version), failure -> {});
    }
}
