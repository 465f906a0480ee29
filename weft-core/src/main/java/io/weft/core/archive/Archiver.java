package io.weft.core.archive;

import static java.util.Objects.requireNonNull;

import io.weft.client.read.ReadContext;
import io.weft.client.read.ReadLoop;
import io.weft.core.archive.JobMessages.Assignment;
import io.weft.core.archive.JobMessages.Assignments;
import io.weft.core.archive.JobMessages.Enlist;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.segment.StoreSettings;
import io.weft.core.topicindex.Indexers;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Partner;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.topicindex.TopicIndexClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A node's part of the archive: it enlists with the root, and runs the jobs that the view assigns to it. Until the cluster uses the
 * archive it sends nothing, and it starts its threads only for its first jobs.
 *
 * <p>Nodes of release 0.3 could not read the role in a member's record, so the root learns of it only here. Files from then do not list
 * it either, so every sequencer enlists to stand in.
 */
public final class Archiver {
    static final long TICK_NS = Times.HOUSEKEEPING_NS;

    /** Jobs share these threads, since they wait for the store half of the time. Tidying has one more. */
    private static final int SHARED_WORKERS = 2;

    private final Host host;
    private final Agent agent;
    private final LocalIndex epochs;
    private final Cluster cluster;
    private final Map<Integer, CompletableFuture<Worker>> workers = new TreeMap<>();
    private final Map<Long, CompletableFuture<Job>> jobs = new TreeMap<>();
    private ClusterView seen = ClusterView.EMPTY;
    private long enlistedIncarnation = -1;

    /** What the jobs on one loop share. {@code fileBytes} is what a job may hold of unfinished files. */
    record Worker(
            Host host,
            Cluster cluster,
            LocalIndex epochs,
            Manifest manifest,
            ReadContext reads,
            ReadLoop archiveReads,
            TopicIndexClient index,
            TopicFollower topics,
            long fileBytes) {
        /** Five jobs may each hold a file, and a little more of what they read. */
        private static final int FILES_IN_MEMORY = 12;

        private static final long MOST_FILE_BYTES = 64L << 20;

        static Worker on(Host host, Cluster cluster, LocalIndex epochs) {
            Loop loop = cluster.loop();
            return new Worker(
                    host,
                    cluster,
                    epochs,
                    new Manifest(host, cluster, new Fetcher(loop, epochs.locator(loop))),
                    ReadContext.ranked(loop, () -> List.of(cluster.self().address())),
                    ReadLoop.inNode(
                            loop, cluster.self().address(), host.memory().share(MemoryUse.ARCHIVE_WRITES)),
                    Indexers.clientOf(cluster),
                    new TopicFollower(cluster::askRoot),
                    Math.min(
                            MOST_FILE_BYTES,
                            host.memory().share(MemoryUse.ARCHIVE_WRITES).limitBytes() / FILES_IN_MEMORY));
        }
    }

    private Archiver(Host host, Agent agent, LocalIndex epochs, Cluster cluster) {
        this.host = host;
        this.agent = agent;
        this.epochs = epochs;
        this.cluster = cluster;
    }

    /** It only watches the view on the given loop. */
    public static void start(Host host, Agent agent, LocalIndex epochs, Loop loop) {
        host.metrics().counter(JobFiles.WRITTEN_BYTES);
        agent.onJoined(loop, cluster -> {
            Archiver archiver = new Archiver(host, agent, epochs, cluster);
            cluster.onChange(archiver::onChange);
            archiver.onChange();
        });
    }

    private void onChange() {
        enlist();
        if (cluster.view().facts() != seen.facts()) {
            seen = cluster.view();
            Optional.ofNullable(seen.fact(Assignments.class)).ifPresent(this::follow);
        }
    }

    private void enlist() {
        Member self = cluster.self();
        if (Partner.isReadOnly(cluster.view())) {
            enlistedIncarnation = -1;
            return;
        } else if (enlistedIncarnation == self.incarnation()) {
            return;
        }
        String url = host.settings().get(StoreSettings.ARCHIVE_URL);
        if (!url.isEmpty() || ArchiveBounds.in(cluster.view()).inUse()) {
            enlistedIncarnation = self.incarnation();
            boolean hasRole = host.settings().get(NodeSettings.ROLES).contains(NodeSettings.Role.ARCHIVER);
            cluster.askRoot(
                    new Enlist(self.id(), self.incarnation(), hasRole, url),
                    done -> {},
                    failure -> cluster.loop().schedule(TICK_NS / 10, () -> {
                        enlistedIncarnation = -1;
                        enlist();
                    }));
        }
    }

    /** An earlier run's assignment may still be in the view. The root has fenced it, and refuses its first question. */
    private void follow(Assignments assignments) {
        Set<Long> ended = new TreeSet<>(jobs.keySet());
        for (Assignment each : assignments.running()) {
            if (each.node() == cluster.self().id() && !ended.remove(each.generation())) {
                jobs.put(
                        each.generation(),
                        worker(each.slot() == Task.Kind.TIDY.firstSlot ? SHARED_WORKERS : each.slot() % SHARED_WORKERS)
                                .thenApply(worker -> Job.start(worker, each.generation())));
            }
        }
        ended.forEach(generation -> requireNonNull(jobs.remove(generation)).thenAccept(Job::cancel));
    }

    private CompletableFuture<Worker> worker(int number) {
        return workers.computeIfAbsent(number, key -> {
            CompletableFuture<Worker> started = new CompletableFuture<>();
            agent.onJoined(host.newLoop("archiver-" + number), own -> started.complete(Worker.on(host, own, epochs)));
            return started;
        });
    }
}
