package io.weft.core.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.cluster.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.host.Host;
import io.weft.core.index.EpochMessages.AddSpan;
import io.weft.core.index.EpochMessages.TrimEpochs;
import io.weft.core.root.Leadership;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.segment.SegmentWriter;
import io.weft.core.segment.Shortage;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's work on the {@link EpochLog}: it copies epochs into segments, folds the directory, and trims.
 *
 * <p>It has one record under way at a time, and derives the next from committed state alone. So a failure of any kind
 * needs no recovery, and a new leader simply carries on.
 */
final class Archiver {
    private static final long PERIOD_NS = 500_000_000;
    private static final int BLOCK_BYTES = 512 << 10;

    private final Cluster cluster;
    private final Leadership leadership;
    private final EpochLog log;
    private final int pageSpans;
    private final SegmentWriter writer;
    private final Fetcher fetcher;
    private final Archive archive;
    private final ByteBuf encoded = Unpooled.buffer();
    private @Nullable ArchiveRecord underWay;

    Archiver(Host host, Cluster cluster, Leadership leadership, EpochLog log) {
        this.cluster = cluster;
        this.leadership = leadership;
        this.log = log;
        this.pageSpans = host.settings().get(IndexSettings.PAGE_SPANS);
        this.writer = new SegmentWriter(host, cluster, SegmentInfo.Kind.EPOCHS, 0, this::onStored);
        this.fetcher = new Fetcher(cluster.loop(), cluster::askRoot);
        this.archive = new Archive(fetcher, 8L * BLOCK_BYTES, this::trim);
    }

    void start() {
        leadership.every(PERIOD_NS, () -> {
            store(1);
            trim();
            if (writer.isFull()) {
                declare(Shortage.in(cluster.view()).next(bytes(log.unarchived(Long.MAX_VALUE))));
            } else if (underWay == null) {
                declare(Shortage.NONE);
            }
        });
        leadership.onEnd(() -> {
            writer.close();
            fetcher.close();
        });
    }

    /** Stores a page if one is due, or else a block if at least so many bytes of epochs wait. */
    private void store(int leastBytes) {
        if (underWay != null || !leadership.isActive()) {
            return;
        }
        List<Span> run = fullRun(log.directory().spans());
        List<Epoch> epochs = log.unarchived(BLOCK_BYTES);
        if (!run.isEmpty() || bytes(epochs) >= leastBytes) {
            underWay = run.isEmpty() ? ArchiveRecord.block(epochs) : ArchiveRecord.page(run);
            Wire.write(encoded.clear(), ArchiveRecord.class, underWay);
            writer.append(encoded, 0);
        }
    }

    private static long bytes(List<Epoch> epochs) {
        return epochs.stream().mapToLong(EpochWindow::bytes).sum();
    }

    /** A new leader's writer has met no full disk yet, so a shortage ends only when a record is stored, or none waits. */
    private void declare(Shortage shortage) {
        if (!shortage.equals(Shortage.in(cluster.view())) && cluster.view().upgraded()) {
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

    private void onStored(long token, long segment, int offset, int length) {
        declare(Shortage.NONE);
        Span span = Objects.requireNonNull(underWay).storedAt(new RecordRef(segment, offset, length));
        if (!log.directory()
                .spans()
                .containsAll(Objects.requireNonNull(underWay).spans())) {
            // A recovery has replaced some of the page's spans, or a trim has dropped them.
            underWay = null;
            return;
        }
        leadership.submit(
                new AddSpan(span),
                done -> {
                    underWay = null;
                    store(BLOCK_BYTES);
                },
                failure -> {
                    underWay = null;
                    if (failure.code() == Failure.Code.NOT_FOUND && leadership.isActive()) {
                        writer.leave(segment);
                    }
                });
    }

    /** Keeps the epoch that holds the trim point, and all later ones. */
    private void trim() {
        EpochMessages.Directory directory = log.directory();
        if (!leadership.isActive() || log.trimLimit() <= directory.firstEpoch()) {
            return;
        }
        long keep = directory.endEpoch();
        if (Key.POSITION.searchSpans(directory.spans(), log.start())
                < directory.spans().size()) {
            keep = archive.find(directory.spans(), Key.POSITION, log.start()) instanceof Lookup.Found found
                    ? found.epochs().get(0).number()
                    : 0;
        }
        if (keep > directory.firstEpoch()) {
            leadership.submit(new TrimEpochs(keep));
        }
    }
}
