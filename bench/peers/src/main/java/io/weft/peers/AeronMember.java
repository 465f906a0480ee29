package io.weft.peers;

import static io.weft.peers.AeronLayout.UDP;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.archive.client.ArchiveException;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.weft.peers.AeronLayout.Port;
import java.io.File;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/** One member's process: media driver, an archive that syncs, consensus module and {@link AeronService}. */
public final class AeronMember {
    private static final int SEGMENT_BYTES = 128 << 20;

    private AeronMember() {}

    /** Takes the member's number, its data folder, and KEY=VALUE for each setting of the layout. */
    public static void main(String[] arguments) throws InterruptedException {
        int id = Integer.parseInt(arguments[0]);
        File data = new File(arguments[1]);
        AeronLayout layout = AeronLayout.of(Arrays.stream(arguments, 2, arguments.length)
                .map(each -> each.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
        File marks = new File(layout.folder(id) + "-marks");
        String anyPort = UDP + "|endpoint=127.0.0.1:0";
        AeronArchive.Context local = new AeronArchive.Context()
                .aeronDirectoryName(layout.folder(id))
                .controlRequestChannel("aeron:ipc?term-length=64k")
                .controlResponseChannel("aeron:ipc?term-length=64k");
        Archive.Context archive = new Archive.Context()
                .aeronDirectoryName(layout.folder(id))
                .archiveDir(new File(data, "archive"))
                .markFileDir(marks)
                .controlChannel(UDP + "|endpoint=" + layout.endpoint(id, Port.ARCHIVE))
                .archiveClientContext(new AeronArchive.Context().controlResponseChannel(anyPort))
                .replicationChannel(anyPort)
                .recordingEventsEnabled(false)
                .fileSyncLevel(1)
                .catalogFileSyncLevel(1)
                .segmentFileLength(SEGMENT_BYTES)
                .fileIoMaxLength(16 << 20)
                .threadingMode(ArchiveThreadingMode.DEDICATED)
                .recorderIdleStrategySupplier(layout::idle)
                .replayerIdleStrategySupplier(SleepingMillisIdleStrategy::new)
                .idleStrategySupplier(SleepingMillisIdleStrategy::new)
                .errorHandler(Throwable::printStackTrace);
        ConsensusModule.Context consensus = new ConsensusModule.Context()
                .clusterMemberId(id)
                .appointedLeaderId(0) // A second election at the start would cut the client off.
                .clusterMembers(members(layout))
                .clusterDir(new File(data, "cluster"))
                .markFileDir(marks)
                .fileSyncLevel(1)
                .ingressChannel(AeronLayout.INGRESS)
                .egressChannel(UDP + "|term-length=4m")
                .logChannel(UDP + "|term-length=128m|fc=min|rcv-wnd=" + layout.windowBytes())
                .consensusChannel(UDP + "|term-length=1m")
                .replicationChannel(anyPort)
                .followerCatchupChannel(UDP)
                .leaderArchiveControlChannel(UDP + "|term-length=64k")
                .sessionTimeoutNs(TimeUnit.HOURS.toNanos(1))
                .archiveContext(local.clone())
                .idleStrategySupplier(layout::idle)
                .errorHandler(Throwable::printStackTrace);
        ClusteredMediaDriver.launch(layout.driver(id).errorHandler(Throwable::printStackTrace), archive, consensus);
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .aeronDirectoryName(layout.folder(id))
                .clusterDir(new File(data, "cluster"))
                .markFileDir(marks)
                .archiveContext(local.clone())
                .clusteredService(new AeronService(layout.feed(id)))
                .idleStrategySupplier(layout::idle)
                .errorHandler(Throwable::printStackTrace));
        trim(AeronArchive.connect(local.clone().idleStrategy(new SleepingMillisIdleStrategy())), layout.keptBytes());
    }

    private static String members(AeronLayout layout) {
        return IntStream.range(0, layout.members())
                .mapToObj(member -> Arrays.stream(Port.values(), 0, Port.FEED.ordinal())
                        .map(use -> layout.endpoint(member, use))
                        .collect(Collectors.joining(",", member + ",", "")))
                .collect(Collectors.joining("|"));
    }

    /**
     * Deletes old segments of the log, which is the only recording. The archive cannot reuse a file, and deleting one
     * delays syncs, so this waits for a pause in the load for as long as it can. A real service would need snapshots too.
     */
    private static void trim(AeronArchive archive, long keptBytes) throws InterruptedException {
        for (long start = 0, before = 0; ; Thread.sleep(200)) {
            try {
                long end = archive.getRecordingPosition(0);
                long wanted = (end - (end == before ? SEGMENT_BYTES : keptBytes)) / SEGMENT_BYTES * SEGMENT_BYTES;
                before = end;
                if (wanted > start) {
                    archive.purgeSegments(0, wanted);
                    start = wanted;
                }
            } catch (ArchiveException e) {
                // There is no recording yet, or a deletion is under way.
            }
        }
    }
}
