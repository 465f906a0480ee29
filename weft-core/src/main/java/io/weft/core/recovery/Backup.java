package io.weft.core.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.context.Binding;
import io.weft.client.context.ClientContext;
import io.weft.client.read.ReadLoop;
import io.weft.core.host.Disk;
import io.weft.core.host.Steps;
import io.weft.protocol.admin.RecoveryMessages.ReadSnapshot;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.admin.RecoveryMessages.SnapshotPage;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster into a {@link BackupFolder}, as one of its clients. It takes the root's state at one moment,
 * and then the bytes that this refers to, which never change. So it holds nothing up, and copies only what the folder
 * lacks, or no longer has undamaged. If a segment is deleted before it has been copied, it goes round again with a later state.
 */
public final class Backup {
    private static final int MOST_ROUNDS = 20;
    private static final int SEGMENTS_AT_ONCE = 16;
    private static final int STEP_BYTES = 2 << 20;
    private static final long TIMEOUT_NS = 60_000_000_000L;

    private final Loop loop;
    private final ReadLoop cluster;
    private final Fetcher fetcher;
    private final BackupFolder folder;
    private final Map<Long, Integer> copied = new HashMap<>();
    private @Nullable Snapshot snapshot;
    private int rounds;
    private boolean overtaken;

    private Backup(ClientContext client, BackupFolder folder) {
        this.loop = client.loop();
        this.cluster = ReadLoop.of(List.of(client)).get(0);
        this.fetcher = new Fetcher(loop, cluster::askIndex);
        this.folder = folder;
    }

    /** The loop blocks on the folder, so give it no other work. Find the cause of a failure with {@link Steps#cause}. */
    public static CompletableFuture<Snapshot> take(
            Loop loop, List<String> seeds, History expected, BackupFolder folder) {
        return CompletableFuture.supplyAsync(() -> new ClientContext(loop, seeds, new Binding(expected)), loop)
                .thenCompose(client -> {
                    Backup backup = new Backup(client, folder);
                    return backup.run().whenComplete((done, thrown) -> {
                        backup.fetcher.close();
                        backup.cluster.close();
                        client.close();
                    });
                });
    }

    private CompletableFuture<Snapshot> run() {
        snapshot = onDisk(() -> Optional.ofNullable(folder.manifest())).orElse(null);
        if (snapshot != null) {
            snapshot.segments().forEach(segment -> copied.put(segment.id(), folder.intactBytes(segment)));
        }
        return Steps.repeat(loop, this::round)
                .thenApply(done -> onDisk(() -> {
                    folder.finish(Objects.requireNonNull(snapshot));
                    return Objects.requireNonNull(snapshot);
                }));
    }

    /** Returns whether another round is needed. */
    private CompletableFuture<Boolean> round() {
        if (++rounds > MOST_ROUNDS) {
            throw stopped("retention deletes the log faster than it can be copied: use a faster disk or link");
        }
        overtaken = false;
        return unlessOvertaken(readSnapshot().thenCompose(taken -> {
                    if (snapshot != null && !snapshot.history().equals(taken.history())) {
                        throw stopped("the folder has a backup of another history, " + snapshot.history()
                                + ": use an empty one");
                    } else if (snapshot != null && taken.end() < snapshot.end()) {
                        throw stopped("the folder's backup ends at " + snapshot.end() + " and the log at " + taken.end()
                                + ", so the cluster was rolled back. Keep that backup, and use an empty folder");
                    }
                    snapshot = taken;
                    Iterator<SegmentCopy> left = taken.segments().iterator();
                    return CompletableFuture.allOf(Stream.generate(
                                    () -> Steps.forEach(loop, () -> left, segment -> unlessOvertaken(copy(segment))))
                            .limit(SEGMENTS_AT_ONCE)
                            .toArray(CompletableFuture<?>[]::new));
                }))
                .thenApply(done -> overtaken);
    }

    private CompletableFuture<Void> unlessOvertaken(CompletableFuture<Void> work) {
        return work.exceptionallyCompose(thrown -> {
            if (Steps.cause(thrown).code() != Failure.Code.TRIMMED) {
                return CompletableFuture.failedFuture(thrown);
            }
            overtaken = true;
            return completedFuture(null);
        });
    }

    private CompletableFuture<Snapshot> readSnapshot() {
        long ticket = loop.random().nextLong();
        ByteBuf bytes = Unpooled.buffer();
        return Steps.repeat(loop, () -> {
                    CompletableFuture<SnapshotPage> page = new CompletableFuture<>();
                    cluster.askFront(
                            new ReadSnapshot(ticket, bytes.writerIndex()), page::complete, Steps.failing(page));
                    return page.thenApply(next -> bytes.writeBytes(next.bytes()).writerIndex() < next.totalBytes());
                })
                .thenApply(done -> Wire.read(bytes, Snapshot.class));
    }

    private CompletableFuture<Void> copy(SegmentCopy segment) {
        int[] offset = {copied.getOrDefault(segment.id(), 0)};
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
                .thenAccept(done -> copied.put(segment.id(), onDisk(() -> {
                    file.sync();
                    folder.keepDraft(segment.id());
                    return offset[0];
                })))
                .whenComplete((done, thrown) -> onDisk(() -> {
                    file.close();
                    return file;
                }));
    }

    private CompletableFuture<ByteBuf> fetch(SegmentCopy segment, int offset) {
        return Steps.fetch(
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
