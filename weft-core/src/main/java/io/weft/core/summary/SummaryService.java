package io.weft.core.summary;

import static io.weft.core.summary.TallyMessages.WHOLE_TOPIC;
import static io.weft.protocol.summary.SummaryMessages.MAX_PARTITIONS_ASKED;
import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.micrometer.core.instrument.Counter;
import io.weft.client.read.ReadContext;
import io.weft.core.cluster.Agent;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.FrontRoutes;
import io.weft.core.cluster.Upgrade;
import io.weft.core.host.Host;
import io.weft.core.summary.TallyMessages.AskStoredSummary;
import io.weft.core.summary.TallyMessages.AskTally;
import io.weft.core.summary.TallyMessages.PartitionTopics;
import io.weft.core.summary.TallyMessages.StoredSummary;
import io.weft.core.summary.TallyMessages.Tallied;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.summary.SummaryMessages.AskSummaries;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.SetPartitions;
import io.weft.protocol.summary.SummaryMessages.Summaries;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import io.weft.protocol.summary.Track;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@code SUMMARY} service, which every node runs on a loop of its own. It tallies the node's recent batches for others.
 * It answers a client with the root's summaries, and the brokers' tallies of what has come since.
 */
public final class SummaryService {
    private static final int MAX_REQUEST_BYTES = 4 << 20;
    private static final int MAX_OPEN_QUESTIONS = 64;

    private final Loop loop;
    private final Sessions brokers;
    private final Counter scanned;
    private final List<RecentBatches> lanes = new ArrayList<>();
    private @Nullable Cluster joined;
    private @Nullable ReadContext reading;
    private int openQuestions;

    public SummaryService(Host host, Agent agent) {
        loop = host.newLoop("summary");
        scanned = host.metrics().counter("weft.summary.scanned");
        brokers = new Sessions(loop, new Routes());
        Routes routes = new Routes()
                .limitRequests(MAX_REQUEST_BYTES, host.memory().share(MemoryUse.REQUESTS))
                .onRequest(AskTally.class, this::tally)
                .onRequest(SetPartitions.class, this::setPartitions)
                .onRequest(AskSummaries.class, this::summarize);
        agent.onJoined(loop, cluster -> joined = cluster);
        agent.onJoined(() -> host.serve(Service.SUMMARY, List.of(new Host.Lane(loop, routes))));
    }

    /** The notes for one more of the broker's lanes. Call it while the node is wired. */
    public RecentBatches newLane() {
        RecentBatches lane = new RecentBatches();
        lanes.add(lane);
        return lane;
    }

    /** From any loop. {@code onDone} runs on this one. */
    void poll(AskTally request, Consumer<Optional<Tally>> onDone) {
        whenJoined(() -> BrokerPoll.start(cluster(), brokers, request, onDone));
    }

    /** From any loop. {@code onDone} runs on this one. */
    void scan(long from, long to, List<Partitioned> topics, Consumer<Optional<Tally>> onDone) {
        whenJoined(() -> {
            if (reading == null) {
                reading =
                        ReadContext.ranked(loop, () -> List.of(cluster().self().address()));
            }
            scanned.increment((double) (to - from));
            new RangeScan(reading, from, to, topics, onDone);
        });
    }

    private void whenJoined(Runnable task) {
        loop.execute(() -> {
            if (joined == null) {
                loop.schedule(100_000_000, () -> whenJoined(task));
            } else {
                task.run();
            }
        });
    }

    private void tally(AskTally request, Reply<Tallied> reply) {
        if (FrontRoutes.isAdmin(reply)) {
            Tally tally = new Tally(request.to() - request.from(), request.topics(), request.collecting());
            long check = 0;
            for (RecentBatches lane : lanes) {
                lane.releaseBelow(request.collecting() ? request.from() : 0);
                check += lane.addTo(tally, Math.max(0, request.from()), request.to());
            }
            reply.send(new Tallied(check, tally.tracks()));
        }
    }

    private void setPartitions(SetPartitions request, Reply<Done> reply) {
        if (FrontRoutes.isAdmin(reply) && isUpgraded(reply)) {
            cluster().askRoot(new PartitionTopics(request.topics()), reply::send, reply::fail);
        }
    }

    private void summarize(AskSummaries request, Reply<Summaries> reply) {
        Principal sender = reply.session().connection().principal();
        List<Partitioned> topics = request.topics();
        if (topics.stream().mapToLong(Partitioned::partitions).sum() > MAX_PARTITIONS_ASKED
                || topics.stream().map(Partitioned::topic).distinct().count() < topics.size()) {
            reply.fail(
                    Failure.Code.FULL, "ask for each topic once, and " + MAX_PARTITIONS_ASKED + " partitions at most");
        } else if (!topics.stream().allMatch(topic -> mayRead(sender, topic.topic()))) {
            reply.fail(Failure.Code.DENIED, "these credentials may not read those topics. Ask for some with --read");
        } else if (isUpgraded(reply)) {
            summarize(topics, reply::send, reply::fail);
        }
    }

    private void summarize(List<Partitioned> topics, Consumer<Summaries> onReply, Consumer<Failure> onFailure) {
        if (openQuestions == MAX_OPEN_QUESTIONS) {
            onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, "too many are asking this node for summaries"));
            return;
        }
        openQuestions++;
        cluster()
                .askRoot(
                        new AskStoredSummary(topics),
                        stored -> poll(new AskTally(stored.covered(), stored.end(), topics, false), tail -> {
                            openQuestions--;
                            onReply.accept(withTail(stored, topics, tail.orElse(null)));
                        }),
                        failure -> {
                            openQuestions--;
                            onFailure.accept(failure);
                        });
    }

    private static Summaries withTail(StoredSummary stored, List<Partitioned> topics, @Nullable Tally tail) {
        List<TopicSummary> summaries = new ArrayList<>();
        for (int i = 0; i < topics.size(); i++) {
            String name = topics.get(i).topic();
            TopicSummary old = stored.topics().get(i);
            List<Track> partitions = new ArrayList<>(old.partitions());
            Track unknown = old.unknown();
            if (name.equals(WHOLE_LOG)) {
                partitions.set(0, join(partitions.get(0), Track.of(stored.covered(), stored.end())));
            } else if (tail == null) {
                unknown = join(unknown, Track.of(Math.max(stored.start(), stored.covered()), stored.end()));
            } else {
                for (int at = 0; at < partitions.size(); at++) {
                    Track recent = tail.track(name, partitions.size() == 1 ? WHOLE_TOPIC : at);
                    partitions.set(at, join(partitions.get(at), recent));
                }
            }
            summaries.add(new TopicSummary(partitions, unknown));
        }
        return new Summaries(stored.start(), stored.end(), summaries);
    }

    private static Track join(Track older, Track newer) {
        return newer.runs() == 0
                ? older
                : new TrackBuilder().add(older).add(newer).build();
    }

    private static boolean mayRead(Principal sender, String topic) {
        return topic.equals(WHOLE_LOG) ? sender.mayAll(Right.READ) : sender.may(Right.READ, topic);
    }

    private boolean isUpgraded(Reply<?> reply) {
        if (!cluster().view().upgraded()) {
            reply.fail(Failure.Code.INVALID, Upgrade.UNFINISHED.message());
        }
        return cluster().view().upgraded();
    }

    private Cluster cluster() {
        return Objects.requireNonNull(joined);
    }
}
