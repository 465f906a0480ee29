package io.weft.core.recovery;

import io.weft.core.api.FrontRoutes;
import io.weft.core.archive.ArchiveRegistry;
import io.weft.core.catalog.Catalog;
import io.weft.core.catalog.Losses;
import io.weft.core.history.Lineage;
import io.weft.core.history.Rollback;
import io.weft.core.root.Refusal;
import io.weft.core.root.Root;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.ArchiveBounds;
import io.weft.core.view.Partner;
import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.BackupMessages.BeginBackup;
import io.weft.protocol.admin.BackupMessages.KeepBackup;
import io.weft.protocol.admin.BackupMessages.ReleaseHold;
import io.weft.protocol.admin.BackupMessages.RenewBackup;
import io.weft.protocol.admin.RecoveryMessages.ReadSnapshot;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.admin.RecoveryMessages.SnapshotPage;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hands out the leader's state to backups, a page at a time. It keeps one snapshot, so backups take turns. */
public final class BackupSource {
    private static final int PAGE_BYTES = 1 << 20;

    private final Root root;
    private final Catalog catalog;
    private final ArchiveRegistry archive;
    private long ticket;
    private byte[] bytes = {};
    private Loop.@Nullable Timer expiry;

    private BackupSource(Root root, Catalog catalog, ArchiveRegistry archive) {
        this.archive = archive;
        this.root = root;
        this.catalog = catalog;
    }

    public static void addTo(Root root, Catalog catalog, ArchiveRegistry archive) {
        root.query(ReadSnapshot.class, new BackupSource(root, catalog, archive)::read);
    }

    public static void addFrontRoutes(FrontRoutes front) {
        front.onRequest(BeginBackup.class, FrontRoutes.asAdmin(request -> request));
        front.onRequest(ReadSnapshot.class, FrontRoutes.asAdmin(request -> request));
        front.onRequest(RenewBackup.class, FrontRoutes.asAdmin(request -> request));
        front.onRequest(KeepBackup.class, FrontRoutes.asAdmin(request -> request));
        front.onRequest(ReleaseHold.class, FrontRoutes.asAdmin(request -> request));
    }

    private SnapshotPage read(ReadSnapshot request) {
        if (bytes.length == 0 || request.ticket() != ticket) {
            if (bytes.length > 0) {
                throw new Refusal(Failure.Code.UNAVAILABLE, "another backup is reading the root's state");
            }
            if (request.offset() != 0) {
                throw new Refusal(Failure.Code.TRIMMED, "the root no longer has that snapshot");
            }
            bytes = Wire.toBytes(Snapshot.class, take(request));
            ticket = request.ticket();
        }
        int from = Math.max(0, Math.min(request.offset(), bytes.length));
        int to = Math.min(bytes.length, from + PAGE_BYTES);
        SnapshotPage page = new SnapshotPage(bytes.length, Arrays.copyOfRange(bytes, from, to));
        if (expiry != null) {
            expiry.cancel();
        }
        expiry = root.loop().schedule(to == bytes.length ? 0 : Times.IDLE_NS, () -> bytes = new byte[0]);
        return page;
    }

    private Snapshot take(ReadSnapshot request) {
        RootState state = root.state();
        Lineage lineage = state.view().fact(Lineage.class);
        if (lineage == null) {
            throw new Refusal(Failure.Code.INVALID, Upgrade.UNFINISHED.message());
        }
        if (Partner.isReadOnly(state.view())) {
            throw new Refusal(Failure.Code.INVALID, "this cluster only serves readers: back up its primary");
        }
        Rollback rollback = Rollback.in(state.view());
        if (rollback != null) {
            throw new Refusal(Failure.Code.INVALID, "the cluster waits for " + rollback.waitingFor());
        }
        if (archive.isAdopting()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "the cluster is still copying the files of the one that it was restored from, and cannot hold those."
                            + " If `weft status` names one as missing, put it back, or give it up with `weft admin recover`");
        }
        if (request.run() == 0 && !archive.prepareBackup(request.ticket())) {
            throw new Refusal(Failure.Code.UNAVAILABLE, "the archive has yet to hold its files for the backup");
        }
        List<Losses.Listed> listed = catalog.losses().list();
        if (listed.stream().anyMatch(Losses.Listed::lost)) {
            throw new Refusal(
                    Failure.Code.INVALID, "some segments have no copy on a node that is up: see `weft status`");
        }
        Kind first = request.run() == 0 ? Kind.CHECKPOINTS : Kind.BATCHES;
        List<SegmentCopy> segments = listed.stream()
                .sorted(Comparator.comparing(each -> each.segment().kind() != first))
                .map(each -> new SegmentCopy(each.segment().id(), each.segment().length(), each.nodes()))
                .toList();
        return new Snapshot(
                lineage.history(),
                lineage.era(),
                state.faults(),
                ArchiveBounds.logStart(state.view()),
                state.end(),
                root.voters(),
                segments,
                root.snapshot(),
                request.run());
    }
}
