package io.weft.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.context.Binding;
import io.weft.client.context.ClientContext;
import io.weft.client.read.ReadLoop;
import io.weft.core.host.Disk;
import io.weft.core.host.Steps;
import io.weft.protocol.admin.BackupMessages.BackupLease;
import io.weft.protocol.admin.BackupMessages.BeginBackup;
import io.weft.protocol.admin.BackupMessages.KeepBackup;
import io.weft.protocol.admin.BackupMessages.ReleaseHold;
import io.weft.protocol.admin.BackupMessages.RenewBackup;
import io.weft.protocol.admin.RecoveryMessages.ReadSnapshot;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Copies a running cluster into a {@link BackupFolder}, as one of its clients. It has the cluster hold what it has, takes the root's
 * state at one moment, and then the bytes that this refers to, which never change. It copies only what the folder lacks, or no
 * longer has undamaged.
 *
 * <p>It never turns to a later state, which might have the very trim that it is to protect against. If a segment has gone all the
 * same, it fails, and the folder's earlier backup stays.
 */
public final class Backup {
    private static final int SEGMENTS_AT_ONCE = 16;
    private static final int STEP_BYTES = 2 << 20;
    private static final long TIMEOUT_NS = 60_000_000_000L;

    private final Loop loop;
    private final ReadLoop cluster;
    private final Fetcher fetcher;
    private final BackupFolder folder;
    private final long run;
    private final Map<Long, SegmentCopy> inFolder = new HashMap<>();

    /** In the snapshot's order. */
    private final Map<Long, SegmentCopy> uncopied = new LinkedHashMap<>();

    private Backup(ClientContext client, BackupFolder folder) {
        this.loop = client.loop();
        this.cluster = ReadLoop.of(List.of(client)).get(0);
        this.fetcher = new Fetcher(loop, this::locate);
        this.run = loop.random().nextLong(1, Long.MAX_VALUE);
        this.folder = folder;
    }

    /** The loop blocks on the folder, so give it no other work. Find the cause of a failure with {@link Steps#cause}. */
    public static CompletableFuture<Snapshot> take(
            Loop loop, List<String> seeds, History expected, BackupFolder folder) {
        return completedFuture(new Binding(expected))
                .thenComposeAsync(
                        binding -> {
                            ClientContext client = new ClientContext(loop, seeds, binding);
                            Backup backup = new Backup(client, folder);
                            return backup.run().whenComplete((done, thrown) -> {
                                backup.fetcher.close();
                                backup.cluster.close();
                                client.close();
                            });
                        },
                        loop);
    }

    private CompletableFuture<Snapshot> run() {
        Optional<Snapshot> earlier = onDisk(() -> Optional.ofNullable(folder.manifest()));
        earlier.ifPresent(last -> last.segments().forEach(segment -> inFolder.put(segment.id(), segment)));
        return beginAs(0)
                .thenCompose(lease -> readSnapshot(run)
                        .thenCompose(taken -> {
                            earlier.ifPresent(last -> requireSuccessor(last, taken));
                            onDisk(() -> {
                                folder.keepOnly(inFolder.values());
                                return taken;
                            });
                            return copyUnder(lease, taken).thenApply(done -> taken);
                        })
                        .exceptionallyCompose(thrown -> release(run, false).thenCompose(done -> failedFuture(thrown))))
                .thenCompose(taken -> {
                    onDisk(() -> {
                        folder.finish(taken);
                        return taken;
                    });
                    return release(earlier.map(Snapshot::run).orElse(0L), true).thenApply(done -> taken);
                });
    }

    private CompletableFuture<BackupLease> beginAs(long number) {
        return ask(new BeginBackup(run, false, number))
                .thenCompose(lease -> lease.run() == run ? completedFuture(lease) : beginAs(lease.number()));
    }

    /** If this fails, the cluster only keeps more than it must, and its status shows that. */
    private CompletableFuture<Done> release(long released, boolean replaced) {
        return ask(new ReleaseHold(released, replaced)).exceptionally(thrown -> new Done());
    }

    private static void requireSuccessor(Snapshot last, Snapshot taken) {
        if (!last.history().equals(taken.history())) {
            throw stopped("the folder has a backup of another history, " + last.history() + ": use an empty one");
        } else if (taken.end() < last.end()) {
            throw stopped("the folder's backup ends at " + last.end() + " and the log at " + taken.end()
                    + ", so the cluster was rolled back. Keep that backup, and use an empty folder");
        }
    }

    /** A new leader does not have the snapshot of the last. */
    private CompletableFuture<Snapshot> readSnapshot(long heldRun) {
        long ticket = loop.random().nextLong();
        ByteBuf bytes = Unpooled.buffer();
        return Steps.repeat(
                        loop,
                        () -> ask(new ReadSnapshot(ticket, bytes.writerIndex(), heldRun))
                                .thenApply(
                                        next -> bytes.writeBytes(next.bytes()).writerIndex() < next.totalBytes()))
                .thenApply(done -> Wire.read(bytes, Snapshot.class))
                .exceptionallyCompose(thrown -> Steps.cause(thrown).code() == Failure.Code.TRIMMED
                        ? readSnapshot(heldRun)
                        : failedFuture(thrown));
    }

    private CompletableFuture<Done> copyUnder(BackupLease lease, Snapshot taken) {
        long end = taken.segments().stream().mapToLong(SegmentCopy::id).max().orElse(0) + 1;
        CompletableFuture<Done> copied = copyAll(taken);
        Runnable renew = () -> ask(
                new RenewBackup(lease, uncopied.keySet().stream().findFirst().orElse(end), end));
        renew.run();
        Loop.Timer renewals = loop.every(Times.HOUSEKEEPING_NS, renew);
        return copied.whenComplete((done, thrown) -> renewals.cancel()).thenCompose(done -> ask(new KeepBackup(lease)));
    }

    /** No segment is begun after one has failed. */
    private CompletableFuture<Done> copyAll(Snapshot taken) {
        taken.segments().forEach(segment -> uncopied.put(segment.id(), segment));
        Queue<SegmentCopy> left = new ArrayDeque<>(taken.segments());
        Supplier<CompletableFuture<Boolean>> next =
                () -> left.isEmpty() ? completedFuture(false) : copyAndNote(left.remove());
        return Steps.all(Stream.generate(() -> Steps.repeat(loop, next).whenComplete((done, thrown) -> left.clear()))
                        .limit(SEGMENTS_AT_ONCE)
                        .toList())
                .thenApply(done -> new Done());
    }

    private CompletableFuture<Boolean> copyAndNote(SegmentCopy segment) {
        return copy(segment).thenApply(done -> uncopied.remove(segment.id(), segment));
    }

    /** The root does not know where a segment is that it has let go. Its copies may have moved since the snapshot. */
    private void locate(Locate request, Consumer<Locate.Replicas> onReply, Consumer<Failure> onFailure) {
        cluster.askIndex(request, onReply, failure -> {
            if (failure.code() == Failure.Code.TRIMMED) {
                cluster.askFront(new Status(), report -> onReply.accept(brokersOf(report)), onFailure);
            } else {
                onFailure.accept(failure);
            }
        });
    }

    private static Locate.Replicas brokersOf(Status.Report report) {
        return new Locate.Replicas(report.nodes().stream()
                .filter(node -> node.up() && node.roles().contains("broker"))
                .map(Status.Node::address)
                .toList());
    }

    private <R> CompletableFuture<R> ask(Request<R> request) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        cluster.askFront(request, reply::complete, Steps.failing(reply));
        return reply;
    }

    private CompletableFuture<Void> copy(SegmentCopy segment) {
        int[] offset = {
            Optional.ofNullable(inFolder.get(segment.id()))
                    .map(folder::intactBytes)
                    .orElse(0)
        };
        if (offset[0] > 0 && offset[0] >= segment.length()) {
            return completedFuture(null);
        }
        Disk.File file = onDisk(() -> folder.draft(segment.id(), offset[0]));
        return Steps.repeat(
                        loop,
                        () -> offset[0] >= segment.length()
                                ? completedFuture(false)
                                : fetch(segment, offset[0])
                                        .thenApply(records -> onDisk(() -> {
                                            file.write(offset[0], records);
                                            offset[0] += records.readableBytes();
                                            return true;
                                        })))
                .thenAccept(done -> onDisk(() -> {
                    file.sync();
                    folder.keepDraft(segment.id());
                    return file;
                }))
                .whenComplete((done, thrown) -> onDisk(() -> {
                    file.close();
                    return file;
                }));
    }

    private CompletableFuture<ByteBuf> fetch(SegmentCopy segment, int offset) {
        return Steps.fetchPatiently(
                loop, fetcher, new RecordRef(segment.id(), offset, segment.length() - offset), STEP_BYTES, TIMEOUT_NS);
    }

    private interface DiskWork<T> {
        T run() throws IOException;
    }

    private static <T> T onDisk(DiskWork<T> work) {
        try {
            return work.run();
        } catch (IOException e) {
            throw stopped("cannot use the backup's folder: " + e.getMessage());
        }
    }

    private static Steps.Stopped stopped(String message) {
        return new Steps.Stopped(new Failure(Failure.Code.INVALID, message));
    }
}
