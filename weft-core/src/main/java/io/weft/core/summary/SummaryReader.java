package io.weft.core.summary;

import static io.weft.core.summary.TallyMessages.WHOLE_TOPIC;
import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.micrometer.core.instrument.Counter;
import io.weft.client.read.BatchLookup;
import io.weft.client.read.ReadContext;
import io.weft.core.cluster.Cluster;
import io.weft.core.host.Host;
import io.weft.core.summary.TallyMessages.AskStoredCounts;
import io.weft.core.summary.TallyMessages.AskStoredSummary;
import io.weft.core.summary.TallyMessages.AskStoredTotals;
import io.weft.core.summary.TallyMessages.AskTally;
import io.weft.core.summary.TallyMessages.StoredCounts;
import io.weft.core.summary.TallyMessages.StoredSummary;
import io.weft.core.summary.TallyMessages.StoredTotals;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.summary.SummaryMessages.NamedCount;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.Summaries;
import io.weft.protocol.summary.SummaryMessages.TopicCounts;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import io.weft.protocol.summary.Track;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds out what the log holds: from the root's summaries, from the brokers for what has come since, or by reading it. */
final class SummaryReader {
    static final Failure UNCOUNTED = new Failure(
            Failure.Code.UNAVAILABLE,
            "some messages are still being counted, as after a failure or an upgrade: ask for the totals again later");

    private static final long LOOKUP_NS = 1_000_000_000;

    private final Cluster cluster;
    private final Sessions brokers;
    private final ReadContext reading;
    private final Counter scanned;
    private final ReadAhead ahead;
    private final Map<Long, RangeScan> scans = new TreeMap<>();
    private long nextScan;
    private boolean closed;

    /** From any loop: runs a task on the summary's loop, once the node has joined. */
    interface Runner {
        void execute(Consumer<SummaryReader> task);
    }

    SummaryReader(Host host, Cluster cluster) {
        this.cluster = cluster;
        this.brokers = new Sessions(cluster.loop(), new Routes());
        this.reading =
                ReadContext.ranked(cluster.loop(), () -> List.of(cluster.self().address()));
        reading.includeUndeleted();
        this.ahead = new ReadAhead();
        this.scanned = host.metrics().counter("weft.summary.scanned");
    }

    private SummaryReader(SummaryReader other) {
        this.cluster = other.cluster;
        this.brokers = other.brokers;
        this.reading = other.reading;
        this.ahead = other.ahead;
        this.scanned = other.scanned;
    }

    /** One with the same connections, whose scans can be ended apart from this one's. */
    SummaryReader fork() {
        return new SummaryReader(this);
    }

    /** Its scans fail, and so do later ones. */
    void endScans() {
        closed = true;
        List.copyOf(scans.values()).forEach(RangeScan::cancel);
    }

    void poll(AskTally request, Consumer<Optional<Tally>> onDone) {
        BrokerPoll.start(cluster, brokers, request, onDone);
    }

    Cluster cluster() {
        return cluster;
    }

    /**
     * Moves a cut between two scans out of any batch, since both would fetch all of that. It goes towards a limit, which may lie on
     * either side, and no further. Any cut is safe, so it stays if the index is slow.
     */
    void cutBetweenBatches(long cut, long limit, LongConsumer onCut) {
        if (cut == limit) {
            onCut.accept(cut);
        } else if (cut < limit) {
            BatchLookup.start(reading, cut - 1, LOOKUP_NS, batch -> onCut.accept(Math.min(limit, batch.end())));
        } else {
            BatchLookup.start(reading, cut, LOOKUP_NS, batch -> onCut.accept(Math.max(limit, batch.first())));
        }
    }

    void scan(long from, long to, long timeoutNs, RangeScan.Visitor visitor, Consumer<Boolean> onDone) {
        scan(from, to, List.of(), timeoutNs, visitor, onDone);
    }

    /** If topics are named, it may leave out the messages of others. */
    void scan(
            long from,
            long to,
            List<String> topics,
            long timeoutNs,
            RangeScan.Visitor visitor,
            Consumer<Boolean> onDone) {
        if (closed) {
            onDone.accept(false);
            return;
        }
        scanned.increment((double) (to - from));
        Filter filter = topics.isEmpty() || topics.size() > Filter.MAX_TOPICS ? null : new Filter(topics, Slots.ALL);
        long number = nextScan++;
        scans.put(number, new RangeScan(reading, ahead, from, to, filter, timeoutNs, visitor, whole -> {
            scans.remove(number);
            onDone.accept(whole);
        }));
    }

    /** The topics must differ. */
    void summarize(List<Partitioned> topics, Consumer<Summaries> onReply, Consumer<Failure> onFailure) {
        if (topics.isEmpty()) {
            onReply.accept(new Summaries(0, 0, List.of()));
            return;
        }
        cluster.askRoot(
                new AskStoredSummary(topics),
                stored -> poll(
                        new AskTally(stored.covered(), stored.end(), topics, false),
                        tail -> onReply.accept(withTail(stored, topics, tail.orElse(null)))),
                onFailure);
    }

    /** How many messages each topic has had. It fails unless every kept message is counted. Before format 3 it calls none inexact. */
    void count(Consumer<TopicCounts> onReply, Consumer<Failure> onFailure) {
        if (cluster.view().hasFormat(3)) {
            cluster.askRoot(new AskStoredCounts(), stored -> addTail(stored, onReply, onFailure), onFailure);
        } else {
            cluster.askRoot(
                    new AskStoredTotals(),
                    totals -> addTail(new StoredCounts(totals, List.of()), onReply, onFailure),
                    onFailure);
        }
    }

    private void addTail(StoredCounts counts, Consumer<TopicCounts> onReply, Consumer<Failure> onFailure) {
        StoredTotals stored = counts.totals();
        poll(new AskTally(stored.covered(), stored.end(), List.of(), false), tail -> {
            if (tail.isEmpty()) {
                onFailure.accept(UNCOUNTED);
                return;
            }
            Map<String, Long> totals = new TreeMap<>();
            stored.topics().forEach(topic -> totals.put(topic.name(), topic.messages()));
            tail.get()
                    .tracks()
                    .forEach(named -> totals.merge(named.topic(), named.track().countFrom(0), Long::sum));
            onReply.accept(new TopicCounts(
                    totals.entrySet().stream()
                            .map(topic -> new NamedCount(topic.getKey(), topic.getValue()))
                            .toList(),
                    counts.inexact()));
        });
    }

    private static Summaries withTail(StoredSummary stored, List<Partitioned> topics, @Nullable Tally tail) {
        List<TopicSummary> summaries = new ArrayList<>();
        for (int i = 0; i < topics.size(); i++) {
            String name = topics.get(i).topic();
            TopicSummary old = stored.topics().get(i);
            List<Track> partitions = new ArrayList<>(old.partitions());
            Track unknown = old.unknown();
            long blindEnd = old.blindEnd();
            if (name.equals(WHOLE_LOG)) {
                partitions.set(0, join(partitions.get(0), Track.of(stored.covered(), stored.end())));
            } else if (tail == null) {
                unknown = join(unknown, Track.of(Math.max(stored.start(), stored.covered()), stored.end()));
                blindEnd = stored.start() > stored.covered() ? stored.start() : blindEnd;
            } else {
                for (int at = 0; at < partitions.size(); at++) {
                    Track recent = tail.track(name, partitions.size() == 1 ? WHOLE_TOPIC : at);
                    partitions.set(at, join(partitions.get(at), recent));
                }
            }
            summaries.add(new TopicSummary(partitions, unknown, blindEnd, old.edge(), old.partitionsSet()));
        }
        return new Summaries(stored.start(), stored.end(), summaries);
    }

    private static Track join(Track older, Track newer) {
        return newer.runs() == 0
                ? older
                : new TrackBuilder().add(older).add(newer).build();
    }
}
