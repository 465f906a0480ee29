package io.weft.core.epochlog;

import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.AddSpan;
import io.weft.core.epochlog.EpochMessages.StoreBlock;
import io.weft.core.epochlog.EpochMessages.StoreRewound;
import io.weft.core.epochlog.EpochMessages.TrimEpochs;
import io.weft.core.history.Rewinds;
import io.weft.core.host.Host;
import io.weft.core.root.Leadership;
import io.weft.core.view.Shortage;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;

/**
 * The leader's work on the {@link EpochLog}: it copies epochs into segments, folds the directory, and trims. Large
 * blocks are stored by a {@link FollowerArchiver}.
 *
 * <p>It has one record under way at a time, and derives the next from committed state alone. So a failure of any kind
 * needs no recovery, and a new leader simply carries on.
 */
final class EpochArchiver {
    static final int BLOCK_BYTES = 512 << 10;

    private static final long ALONE_NS = 5_000_000_000L;

    /** A smaller block costs the leader's link too little to be worth a request. */
    private static final int DELEGATED_BYTES = BLOCK_BYTES / 8;

    private final Cluster cluster;
    private final Leadership leadership;
    private final EpochLog log;
    private final int pageSpans;
    private final ArchiveWriter writer;
    private final Fetcher fetcher;
    private final Archive archive;
    private final Sessions sessions;
    private boolean underWay;
    private int failedFollowers;
    private long aloneUntilNs;
    private long closedSegment;
    /** The first epoch that waited when the period began. Its block follows a page or a refusal at once. */
    private long dueEpoch = -1;

    EpochArchiver(Host host, Cluster cluster, Leadership leadership, EpochLog log) {
        this.cluster = cluster;
        this.leadership = leadership;
        this.log = log;
        this.pageSpans = host.settings().get(IndexSettings.PAGE_SPANS);
        this.writer = new ArchiveWriter(host, cluster);
        this.sessions = new Sessions(cluster.loop(), new Routes());
        this.aloneUntilNs = cluster.loop().nowNs();
        this.fetcher = new Fetcher(cluster.loop(), cluster::askRoot);
        this.archive = new Archive(cluster.loop(), fetcher, 8L * BLOCK_BYTES, this::trim);
    }

    void start() {
        // A shard's new owner may wait for the last leader's epochs, so the first block does not wait for a period.
        storeAll();
        leadership.every(Times.SLOW_TICK_NS, () -> {
            storeAll();
            trim();
            if (writer.isFull()) {
                declare(Shortage.in(cluster.view()).next(bytes(log.unarchived(Long.MAX_VALUE))));
            } else if (!underWay) {
                declare(Shortage.NONE);
            }
        });
        leadership.onEnd(() -> {
            writer.close();
            fetcher.close();
            sessions.close();
        });
    }

    private void storeAll() {
        List<Epoch> first = log.unarchived(1);
        dueEpoch = first.isEmpty() ? -1 : first.get(0).number();
        store();
    }

    /** Stores a page if one is due, or else a block if it is full or due. */
    private void store() {
        if (underWay || !leadership.isActive()) {
            return;
        }
        List<Span> run = fullRun(log.directory().spans());
        List<Epoch> epochs = log.unarchived(BLOCK_BYTES);
        long bytes = bytes(epochs);
        underWay = !run.isEmpty()
                || bytes >= BLOCK_BYTES
                || (bytes > 0 && epochs.get(0).number() <= dueEpoch);
        if (!run.isEmpty()) {
            writer.store(ArchiveRecord.page(run), span -> commit(span, run));
        } else if (underWay && !(bytes >= DELEGATED_BYTES && delegate(epochs))) {
            writer.store(ArchiveRecord.block(epochs), span -> commit(span, List.of()));
        }
    }

    /** After a failure the leader writes by itself for a while, which also tells it of full disks, and then asks the next. */
    private boolean delegate(List<Epoch> epochs) {
        List<String> followers = cluster.rootFollowers();
        boolean isAlone = cluster.loop().nowNs() - aloneUntilNs < 0
                || !Shortage.in(cluster.view()).equals(Shortage.NONE);
        if (isAlone || followers.isEmpty()) {
            return false;
        }
        StoreBlock block = new StoreBlock(
                epochs.get(0).number(), epochs.get(epochs.size() - 1).number() + 1, closedSegment);
        int rewinds = Rewinds.in(cluster.view());
        Request<Span> order = rewinds == 0 ? block : new StoreRewound(rewinds, block);
        sessions.to(new Endpoint(followers.get(failedFollowers % followers.size()), Service.ROOT))
                .call(order, Times.SHORT_CALL_NS, span -> commit(span, List.of()), failure -> {
                    sessions.close();
                    failedFollowers++;
                    aloneUntilNs = cluster.loop().nowNs() + ALONE_NS;
                    underWay = false;
                    store();
                });
        return true;
    }

    private static long bytes(List<Epoch> epochs) {
        return epochs.stream().mapToLong(EpochWindow::bytes).sum();
    }

    /** A new leader's writer has met no full disk yet, so a shortage ends only when a record is stored, or none waits. */
    private void declare(Shortage shortage) {
        if (!shortage.equals(Shortage.in(cluster.view()))) {
            leadership.submit(new Shortage.Declare(shortage));
        }
    }

    private List<Span> fullRun(List<Span> spans) {
        for (int first = 0; first + pageSpans <= spans.size(); first++) {
            if (spans.get(first).level() == spans.get(first + pageSpans - 1).level()) {
                return spans.subList(first, first + pageSpans);
            }
        }
        return List.of();
    }

    private void commit(Span span, List<Span> folded) {
        declare(Shortage.NONE);
        if (!log.directory().spans().containsAll(folded)) {
            // A recovery has replaced some of the page's spans, or a trim has dropped them.
            underWay = false;
            return;
        }
        leadership.submit(
                new AddSpan(span),
                done -> {
                    underWay = false;
                    store();
                },
                failure -> {
                    underWay = false;
                    if (failure.code() == Failure.Code.NOT_FOUND && leadership.isActive()) {
                        closedSegment = span.ref().segment();
                        writer.leave(closedSegment);
                        store();
                    }
                });
    }

    /** Keeps the epoch that holds the trim point, and all later ones. */
    private void trim() {
        EpochMessages.Directory directory = log.directory();
        if (!leadership.isActive() || log.trimLimit() <= directory.firstEpoch() || log.keepsFirstEpochs()) {
            return;
        }
        long keep = directory.endEpoch();
        if (Key.POSITION.searchSpans(directory.spans(), log.start())
                < directory.spans().size()) {
            keep = archive.find(directory.spans(), Key.POSITION, log.start()) instanceof EpochLookup.Found found
                    ? found.epochs().get(0).number()
                    : 0;
        }
        if (keep > directory.firstEpoch()) {
            leadership.submit(new TrimEpochs(keep));
        }
    }
}
