package io.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.store.SegmentStore.Use;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start completes the copies that release 0.3 was writing. */
class JournalReplayTest {
    private final LoneStore lone = new LoneStore(1, "1MiB");

    /** Each folder is what release 0.3 left when the power garbled the block that it was appending to. */
    @ParameterizedTest
    @ValueSource(strings = {"journal", "journal-header", "tail", "tail-header"})
    void whatAnEarlierReleaseConfirmedOutlivesACutAtEveryStepOfItsReplay(String folder) throws IOException {
        int step = 0;
        for (boolean lasted = false; !lasted; step++) {
            LoneStore one = new LoneStore(step, "1MiB");
            plantCut(one, folder);
            one.disk.garbleTornBlocks();
            one.disk.cutPowerAfter(step);
            lasted = one.start();
            one.restart();
            assertReplayed(one, folder);
        }
        assertThat(step).isGreaterThan(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal", "journal-header", "tail", "tail-header"})
    void itOutlivesAStartThatCannotReadTheCopy(String folder) throws IOException {
        plantCut(lone, folder);
        failReads(SegmentFiles::isOpenName);
        lone.start();

        failReads(name -> false);
        lone.idle(5000);

        assertReplayed(lone, folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal", "journal-header", "tail", "tail-header"})
    void itOutlivesAStartThatCannotReadTheJournal(String folder) throws IOException {
        plantCut(lone, folder);
        failReads(JournalFiles::isName);
        lone.start();
        lone.idle(1000);

        failReads(name -> false);
        lone.restart();

        assertReplayed(lone, folder);
    }

    private void failReads(Predicate<String> name) {
        lone.disk.failWhere((operation, path) ->
                operation == SimDisk.Operation.READ && name.test(path.substring(path.lastIndexOf('/') + 1)));
    }

    private static SortedMap<String, byte[]> cutFiles(String folder) throws IOException {
        return StoredCluster.files(StoredCluster.FOLDER.resolve("cut/0.3.0.zip"))
                .subMap(folder + "/", folder + "0");
    }

    private static void plantCut(LoneStore one, String folder) throws IOException {
        for (Map.Entry<String, byte[]> file : cutFiles(folder).entrySet()) {
            StoredCopies.plant(
                    one.folder(),
                    file.getKey().substring(folder.length() + 1),
                    Unpooled.wrappedBuffer(file.getValue()));
        }
    }

    private static void assertReplayed(LoneStore one, String folder) throws IOException {
        String[] confirmed =
                cutFiles(folder).tailMap(folder + "/confirmed.").firstKey().split("\\.");
        long segment = Long.parseLong(confirmed[1]);
        int length = Integer.parseInt(confirmed[2]);
        one.run(() -> assertThat(StoredRecords.intactRun(
                        one.store.readMedium(segment), ByteBufAllocator.DEFAULT, segment, 0, length))
                .isEqualTo(length));
        assertThat(one.files("")).noneMatch(JournalFiles::isName);
    }

    /** A tail file may have saved bytes that were damaged, and outlast the copy's repair. */
    @Test
    void anOldTailFileIsNotReplayedOverIntactRecords() {
        ByteBuf record = OldJournals.record(7, 0, LoneStore.bytesOf(7, 0, 100));
        ByteBuf damaged = SegmentFiles.header(7).writeZero(record.readableBytes());
        lone.start();
        lone.run(() -> {
            SegmentStore.Import mended = lone.store.beginImport(7, Use.REPAIR);
            mended.write(0, record);
            mended.finish(record.readableBytes());
            StoredCopies.plant(lone.folder(), "tail.0", OldJournals.tail(7, record.readableBytes(), damaged));
        });

        lone.restart();
        lone.run(
                () -> assertThat(StoredRecords.intactRun(lone.store.readMedium(7), ByteBufAllocator.DEFAULT, 7, 0, 112))
                        .isEqualTo(112));
    }

    @Test
    void aStartSyncsWhatAnEarlierReleaseWasWritingBeforeItDeletesTheTailFile() throws IOException {
        ByteBuf record = OldJournals.record(7, 0, LoneStore.bytesOf(7, 0, 100));
        int length = record.readableBytes();
        ByteBuf block = SegmentFiles.header(7).writeBytes(record.duplicate());
        for (int seed = 0; seed < 20; seed++) {
            LoneStore one = new LoneStore(seed, "1MiB");
            one.disk.garbleTornBlocks();
            StoredCopies.plantOpenFile(one.folder(), 7, record.duplicate());
            StoredCopies.plant(one.folder(), "tail.0", OldJournals.tail(7, length, block.duplicate()));
            // The process was killed in its next append, which rewrites the block.
            try (Disk.File file = one.folder().open(SegmentFiles.openName(7))) {
                file.write(block.readableBytes(), LoneStore.bytesOf(7, length, 100));
            }

            one.start();
            one.run(one.folder()::syncFolder);
            assertThat(one.files("")).noneMatch(JournalFiles::isName);

            one.restart();
            one.run(() -> assertThat(
                            StoredRecords.intactRun(one.store.readMedium(7), ByteBufAllocator.DEFAULT, 7, 0, length))
                    .isEqualTo(length));
        }
    }
}
