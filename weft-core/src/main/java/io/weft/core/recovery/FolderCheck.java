package io.weft.core.recovery;

import io.weft.core.context.Cluster;
import io.weft.core.history.Lineage;
import io.weft.core.history.Origin;
import io.weft.core.history.Rollback;
import io.weft.core.history.SkippedSegments;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.MemberMessages.AcceptRollback;
import io.weft.core.segment.StoreSettings;
import io.weft.core.store.DiskLoops;
import io.weft.core.store.DiskSet;
import io.weft.core.store.DiskStore;
import io.weft.core.view.ClusterView;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a broker does between joining and using its folder of segments. It keeps true that no copy is served, counted or deleted
 * under a root of another {@link Origin}, or under one that has forgotten it.
 *
 * <p>A segment is written only after its registration has committed, and the view is from after this node joined. So a copy
 * that the root never registered proves that it has lost state, and would give positions out again, as does a {@link SeenView}
 * that it never had. That holds only for a folder
 * that is known to be this cluster's. Any other stops its own node and nothing else.
 */
public final class FolderCheck {
    private static final Logger LOG = LoggerFactory.getLogger(FolderCheck.class);
    private static final String UNMARKED = "another cluster, which an earlier release ran";

    private final Host host;
    private final Cluster cluster;
    private final Disk folder;
    private final DiskSet disks;
    private final DiskStore store;
    private final Runnable onPassed;
    private boolean waiting;

    /** The cluster's loop serves nobody yet, so it may block. */
    public FolderCheck(Host host, Cluster cluster, DiskSet disks, DiskStore store, Runnable onPassed) {
        this.disks = disks;
        this.host = host;
        this.cluster = cluster;
        this.folder = store.folder();
        this.store = store;
        this.onPassed = onPassed;
    }

    /** Runs {@code onPassed} once the disk has passed or has been left out, or stops the node. */
    public void start() {
        Origin origin = Objects.requireNonNull(Origin.of(cluster.view()));
        onDisk(() -> {
            Origin mark = FolderMark.read(folder);
            if (store.isEmpty() || (mark != null && mark.isSameAs(origin))) {
                checkForRollback(origin, true);
            } else if (mark != null || origin.marked()) {
                refuse(mark == null ? UNMARKED : mark.describe(), origin);
            } else {
                compareCopies(origin);
            }
        });
    }

    private void compareCopies(Origin origin) {
        new CopySample(cluster, store)
                .compare()
                .whenComplete((found, thrown) -> cluster.loop().execute(() -> {
                    if (thrown != null) {
                        cluster.loop().schedule(Times.SHORT_RETRY_NS, this::start);
                    } else if (found == CopySample.Finding.FOREIGN) {
                        refuse(UNMARKED, origin);
                    } else {
                        onDisk(() -> checkForRollback(origin, found == CopySample.Finding.OWN));
                    }
                }));
    }

    private void refuse(String found, Origin origin) {
        host.halt(
                "its segments are of " + found + ", and this is " + origin.describe() + ". None has been deleted. Give"
                        + " the node its own folders, or start it with empty ones. After a restore, all nodes must have one run of"
                        + " the backup");
    }

    private interface DiskWork {
        void run() throws IOException;
    }

    private void onDisk(DiskWork work) {
        try {
            work.run();
        } catch (IOException e) {
            if (disks.leaveOut(store, e)) {
                onPassed.run();
            } else {
                host.halt("cannot check the folder of segments: " + e.getMessage());
            }
        }
    }

    private void checkForRollback(Origin origin, boolean isOwn) throws IOException {
        ClusterView view = cluster.view();
        long[] forgotten = SkippedSegments.unregistered(view, store.segments());
        boolean accepted = host.settings().get(StoreSettings.ACCEPT_LOSS);
        Lineage lineage = view.fact(Lineage.class);
        SeenView seen = new SeenView(folder);
        boolean rolledBack = forgotten.length > 0 || seen.isForgottenBy(view);
        if (accepted && lineage != null && (rolledBack || Rollback.in(view) != null)) {
            // The new history has every forgotten id below its first, so the keeper finds those segments gone.
            Runnable again = () -> cluster.loop().schedule(Times.SHORT_RETRY_NS, this::start);
            cluster.askRoot(
                    new AcceptRollback(
                            lineage.history(), cluster.loop().random().nextLong(1, Long.MAX_VALUE)),
                    done -> again.run(),
                    failure -> again.run());
        } else if (Rollback.in(view) != null
                && (!rolledBack || (isOwn && cluster.self().has(Role.ROOT)))) {
            // Whatever it stored for this root would stop the log again under the voters' latest disks. And a node that
            // may
            // vote stays, since the root knows already, and needs its voters to accept the loss.
            if (!waiting) {
                waiting = true;
                LOG.warn("This broker serves nothing while the log is stopped for a rollback: see `weft status`");
            }
            cluster.loop().schedule(Times.SLOW_TICK_NS, this::start);
        } else if (!rolledBack) {
            mark(origin, seen);
        } else if (accepted) {
            for (long segment : forgotten) {
                store.delete(segment);
            }
            mark(origin, seen);
        } else if (!isOwn) {
            host.halt("the root does not know " + forgotten.length + " segments that this broker has, in a folder that"
                    + " an earlier release left. None has been deleted. If it is of another cluster, give the node its"
                    + " own folders or empty ones. If it is its own, the root has forgotten them: bring back the voters'"
                    + " latest disks, or start once with accept.root.loss=true to give those messages up"
                    + Rollback.FURTHER_COST);
        } else {
            Rollback.report(
                    cluster.loop(),
                    Rollback.reportOf(view, cluster.self().id(), 0),
                    cluster::rootLeader,
                    () -> host.halt("the root has forgotten "
                            + (forgotten.length > 0
                                    ? forgotten.length + " segments that this broker has"
                                    : "messages or commits that this broker saw it order")
                            + ", so"
                            + " all its voters were restored from old copies. Stop them and bring back their latest"
                            + " disks, or start once with accept.root.loss=true to give those messages up"
                            + Rollback.FURTHER_COST));
        }
    }

    /** A full disk may have no room even for a name. Copies that it has are served meanwhile, but it gets no first one. */
    private void mark(Origin origin, SeenView seen) {
        try {
            FolderMark.write(folder, origin);
        } catch (IOException e) {
            LOG.warn("Cannot mark the folder of segments as this cluster's: {}", e.getMessage());
            if (store.size() == 0) {
                if (disks.leaveOut(store, e)) {
                    onPassed.run();
                } else {
                    cluster.loop().schedule(Times.LONG_RETRY_NS, this::start);
                }
                return;
            }
        }
        store.keepMark(FolderMark.name(origin), FolderMark::isName);
        seen.follow(cluster, new DiskLoops(host, cluster.loop(), "store-seen", 1));
        onPassed.run();
    }
}
