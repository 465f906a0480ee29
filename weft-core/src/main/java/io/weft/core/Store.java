package io.weft.core;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.weft.core.archive.NameRecords;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.context.SettingsInForce;
import io.weft.core.epoch.EpochSource;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Steps;
import io.weft.core.recovery.FolderCheck;
import io.weft.core.repair.CopyChecker;
import io.weft.core.repair.CopyManager;
import io.weft.core.repair.CopyOfferer;
import io.weft.core.repair.DiskWatch;
import io.weft.core.repair.KeptCheckpoints;
import io.weft.core.repair.RepairHeadroom;
import io.weft.core.repair.Repairer;
import io.weft.core.repair.RoomReporter;
import io.weft.core.repair.Scrubber;
import io.weft.core.repair.Thinner;
import io.weft.core.replica.AppendLane;
import io.weft.core.replica.FetchLane;
import io.weft.core.replica.FirstReader;
import io.weft.core.replica.Pusher;
import io.weft.core.segment.StoreMessages;
import io.weft.core.segment.StoreMessages.AskIntact;
import io.weft.core.segment.StoreMessages.AskReplayed;
import io.weft.core.segment.StoreMessages.Intact;
import io.weft.core.segment.StoreMessages.OldCheckpoints;
import io.weft.core.segment.StoreMessages.ReadOldCheckpoints;
import io.weft.core.segment.StoreSettings;
import io.weft.core.standby.SegmentReceiver;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.core.store.DiskStore;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wires a broker's replica of the segment store. Each lane has one loop for appends, which it shares with the lane's publishers, and a few
 * for fetches. A system loop is for the appends that are not batches, and for keeping, repair and scrubbing.
 */
public final class Store {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);

    /** One append lane can feed many readers, whose sends cost more than its writes. */
    private static final int FETCH_LOOPS_FOR_A_LANE = 4;

    private final Host host;
    private final Agent agent;
    private final DiskSet copies;
    private final Pusher pusher;
    private final EpochSource epochs;
    private final List<Loop> lanes;
    private final boolean replayed;
    /** Why an earlier release's journals have not been replayed yet. It belongs to the system loop. */
    private @Nullable Failure unreplayed;

    private Store(Host host, Agent agent, DiskSet copies, Pusher pusher, EpochSource epochs, List<Loop> lanes) {
        this.epochs = epochs;
        this.host = host;
        this.agent = agent;
        this.copies = copies;
        this.pusher = pusher;
        this.replayed = replayJournals();
        this.lanes = lanes;
        Gauge.builder("weft.store.segments", copies, DiskSet::size).register(host.metrics());
        Gauge.builder("weft.store.failed.disks", () -> copies.failedDisks().size())
                .register(host.metrics());
        FunctionCounter.builder("weft.store.written.bytes", copies, DiskSet::writtenBytes)
                .register(host.metrics());
    }

    /** Reads the folder of segments, and serves {@code STORE} and {@code FETCH} once the node has joined. Returns the lanes' loops. */
    public static List<Loop> start(Host host, Agent agent, Pusher pusher, EpochSource epochs) {
        List<Loop> lanes = IntStream.range(0, host.settings().get(NodeSettings.LANES))
                .mapToObj(number -> host.newLoop("lane-" + number))
                .toList();
        Loop system = host.newLoop("store-system");
        // The loop serves nobody yet, so it may block.
        system.execute(() -> {
            try {
                Store store = new Store(host, agent, new DiskSet(host), pusher, epochs, lanes);
                agent.onJoined(
                        system,
                        cluster ->
                                store.checkFolders(cluster, store.copies.disks().iterator()));
            } catch (IOException e) {
                host.halt("cannot read the folder of segments: " + e.getMessage());
            }
        });
        return lanes;
    }

    private void checkFolders(Cluster cluster, Iterator<DiskStore> disks) {
        if (disks.hasNext()) {
            new FolderCheck(host, cluster, copies, disks.next(), () -> checkFolders(cluster, disks)).start();
        } else {
            startSystem(cluster);
        }
    }

    private Done replayOnEachDisk() throws IOException {
        for (DiskStore disk : copies.disks()) {
            disk.replayOldJournals();
        }
        return new Done();
    }

    /** A node must start on a full disk. The copies that it could not complete count as missing until there is room. */
    private boolean replayJournals() {
        try {
            replayOnEachDisk();
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot replay the journal, so its copies count as missing until that works: {}", e.getMessage());
            onReplayFailed(e);
            return false;
        }
    }

    private void onReplayFailed(IOException cause) {
        unreplayed = new Failure(
                Failure.Code.FULL,
                "its journal still holds data, and cannot be replayed (" + cause.getMessage()
                        + "). Free 16 MiB for each lane or mend its disk, and it goes on by itself");
    }

    /** The keeper's disk loop does it, so no copy is sealed or replaced meanwhile. */
    private void replayLater(Loop loop, DiskLoops managerDisk) {
        loop.schedule(
                Times.LONG_RETRY_NS,
                () -> managerDisk.submit(
                        this::replayOnEachDisk,
                        done -> {
                            unreplayed = null;
                            LOG.info("The journal has been replayed");
                        },
                        failure -> {
                            onReplayFailed(failure);
                            replayLater(loop, managerDisk);
                        }));
    }

    private void startSystem(Cluster cluster) {
        Loop loop = cluster.loop();
        DiskLoops managerDisk = new DiskLoops(host, loop, "store-keeper", 1);
        DiskLoops bulkDisk = new DiskLoops(host, loop, "store-repair", 1);
        SettingsInForce.follow(
                cluster, host.settings(), inForce -> copies.disks().forEach(disk -> disk.follow(inForce)));
        CopyChecker checker = new CopyChecker(copies, loop.allocator());
        long retentionBytes = host.settings().get(StoreSettings.RETENTION_BYTES);
        KeptCheckpoints kept = new KeptCheckpoints(cluster, copies);
        CopyManager manager = new CopyManager(cluster, copies, checker, managerDisk, kept, retentionBytes);
        new RepairHeadroom(cluster, copies, manager, managerDisk).start(host.settings());
        new RoomReporter(cluster, copies, manager, managerDisk, host.background()).start();
        new CopyOfferer(host, cluster, manager, checker, managerDisk, bulkDisk).start();
        Scrubber scrubber = new Scrubber(host, loop, copies, manager, checker, bulkDisk);
        manager.onWasteful(
                new Thinner(host, loop, copies, manager, scrubber, checker, epochs, managerDisk)::onWasteful);
        LongConsumer onSuspect = segment -> loop.execute(() -> scrubber.suspect(segment));
        copies.start(loop, managerDisk, new DiskWatch(cluster, copies)::onHealthChange, onSuspect);
        Repairer repairer = new Repairer(host, cluster, copies, manager, checker, managerDisk);
        Routes routes = SegmentReceiver.beside(
                        new AppendLane(host, cluster, copies, Use.SYSTEM, "store-system"),
                        host,
                        cluster,
                        copies,
                        repairer)
                .onRequest(StoreMessages.Repair.class, repairer::onOrder)
                .onNotice(StoreMessages.CopyReplaced.class, (session, notice) -> manager.reconsider(notice.segment()))
                .onRequest(AskReplayed.class, (AskReplayed ask, Reply<Done> reply) -> {
                    if (unreplayed == null) {
                        reply.send(new Done());
                    } else {
                        reply.fail(unreplayed);
                    }
                })
                .onRequest(
                        ReadOldCheckpoints.class,
                        (ReadOldCheckpoints ask, Reply<OldCheckpoints> reply) -> bulkDisk.submit(
                                kept.reading(ask), reply::send, failure -> reply.fail(AppendLane.failure(failure))))
                .onRequest(
                        NameRecords.ListCopies.class,
                        (NameRecords.ListCopies ask, Reply<NameRecords.Listed> reply) ->
                                reply.send(NameRecords.list(copies, ask)))
                .onRequest(
                        NameRecords.ReadNames.class,
                        (NameRecords.ReadNames ask, Reply<NameRecords.Named> reply) -> bulkDisk.submit(
                                () -> NameRecords.read(copies, ask),
                                reply::send,
                                failure -> reply.fail(AppendLane.failure(failure))))
                .onRequest(AskIntact.class, (AskIntact ask, Reply<Intact> reply) -> {
                    if (unreplayed != null && copies.has(ask.segment())) {
                        // A recovery would cut the segment where the copy ends, and the journal may have the rest.
                        reply.fail(
                                Failure.Code.INVALID,
                                "nothing is given up while node "
                                        + cluster.self().id() + " runs: " + unreplayed.message());
                        return;
                    }
                    bulkDisk.submit(
                            () -> new Intact(checker.intactEnd(ask.segment(), ask.offset(), ask.length())),
                            reply::send,
                            failure -> reply.fail(AppendLane.failure(failure)));
                });
        if (!replayed) {
            replayLater(loop, managerDisk);
        }
        serveFetches(onSuspect);
        serveAppends(new Host.Lane(loop, routes));
    }

    private void serveFetches(LongConsumer onSuspect) {
        List<Host.Lane> fetchLanes = new ArrayList<>();
        for (int i = 0; i < FETCH_LOOPS_FOR_A_LANE * lanes.size(); i++) {
            Loop loop = host.newLoop("fetch-" + i);
            Routes routes = new FetchLane(host, loop, copies, "fetch-" + i, onSuspect).routes();
            fetchLanes.add(new Host.Lane(loop, pusher.addTo(routes, loop)));
        }
        int fetchLoops = fetchLanes.size();
        FirstReader first = new FirstReader(pusher, lanes.get(0));
        fetchLanes.add(first.lane());
        host.serve(Service.FETCH, fetchLanes, asked -> first.takes(asked) ? fetchLoops : asked % fetchLoops);
    }

    /** A writer does not know how many lanes a replica has, so every lane number is given its loop here. */
    private void serveAppends(Host.Lane system) {
        List<CompletableFuture<Host.Lane>> starting = lanes.stream()
                .map(loop -> CompletableFuture.supplyAsync(() -> appendLane(loop), loop)
                        .thenApplyAsync(lane -> lane, system.loop()))
                .toList();
        Steps.await(
                system.loop(),
                Steps.all(starting),
                started -> {
                    List<Host.Lane> byNumber = new ArrayList<>();
                    for (int number = 0; number < StoreMessages.SYSTEM_LANE; number++) {
                        byNumber.add(started.get(number % started.size()));
                    }
                    byNumber.add(system);
                    host.serve(Service.STORE, byNumber);
                },
                failure -> host.halt("cannot start a lane: " + failure.message()));
    }

    private Host.Lane appendLane(Loop loop) {
        String name = "store-" + lanes.indexOf(loop);
        Cluster cluster = agent.cluster(loop);
        AppendLane appends = new AppendLane(host, cluster, copies, Use.BATCHES, name);
        return new Host.Lane(loop, SegmentReceiver.beside(appends, host, cluster, copies, null));
    }
}
