package io.weft.core.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.replica.FreeFiles.Use;
import io.weft.protocol.record.Records;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimDisk.Operation;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One copy on a disk that garbles every block that it was writing when it lost power. */
class JournalReplayTest {
    private static final long SEGMENT = 7;
    private static final byte[] BYTES = new byte[20_000];

    static {
        new Random(1).nextBytes(BYTES);
    }

    /** With 4,064 bytes the first append ends with a block, and with 100 all are in the block of the header. */
    @ParameterizedTest
    @CsvSource({"100, true", "100, false", "1500, true", "4064, false", "5000, true"})
    void confirmedBytesOutliveACutAtEveryStepAndAnotherAtEveryStepOfTheReplay(int appendBytes, boolean cached) {
        boolean wasCut = true;
        for (int step = 0; wasCut; step++) {
            for (int replayStep = 0; replayStep < 6; replayStep++) {
                Replica replica = new Replica(step * 6L + replayStep);
                replica.disk.cutPowerAfter(step);
                wasCut = !replica.run(copies -> {
                    CopyWriter writer = new CopyWriter(copies, SEGMENT, Use.BATCHES, cached);
                    for (int i = 0; i < 3; i++) {
                        replica.append(writer, appendBytes);
                    }
                    copies.seal(Objects.requireNonNull(copies.pin(SEGMENT)), replica.confirmed);
                    copies.syncFolder();
                    // The segment has closed, and this append counts for nothing.
                    writer.appendAndSync(replica.next(100), replica.confirmed + 100);
                });
                replica.machine.cutPower();
                replica.disk.cutPowerAfter(replayStep);
                replica.run(copies -> {});
                replica.assertWholeAfterPowerCut();
            }
        }
    }

    @Test
    void aStartSyncsWhatAKilledProcessWasWritingBeforeItDeletesTheTailFile() {
        Replica replica = new Replica(1);
        assertThat(replica.run(copies -> {
                    CopyWriter writer = new CopyWriter(copies, SEGMENT, Use.BATCHES, true);
                    replica.append(writer, 100);
                    replica.disk.failWhere((operation, path) -> {
                        replica.disk.failNextSyncs(operation == Operation.WRITE && path.endsWith(".open") ? 1 : 0);
                        return false;
                    });
                    assertThatIOException().isThrownBy(() -> replica.append(writer, 100));
                    replica.disk.failWhere((operation, path) -> false);
                }))
                .isTrue();
        replica.machine.kill();
        assertThat(replica.run(LocalCopies::syncFolder)).isTrue();
        assertThat(replica.disk.paths()).noneMatch(path -> path.contains("tail"));
        replica.assertWholeAfterPowerCut();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageThatSealingSavedIsNotReplayedIntoAMendedCopy(boolean syncFails) {
        for (int seed = 0; seed < 20; seed++) {
            Replica replica = new Replica(seed, false);
            assertThat(replica.run(copies -> {
                        CopyWriter writer = new CopyWriter(copies, SEGMENT, Use.BATCHES, true);
                        replica.append(writer, 100);
                        Copy copy = Objects.requireNonNull(copies.pin(SEGMENT));
                        Disk.File file = copies.open(copy);
                        file.write(SegmentFiles.HEADER_BYTES, Unpooled.wrappedBuffer(new byte[10_000]));
                        copies.seal(copy, 100);
                        copies.syncFolder();

                        // These are the steps of a repair.
                        Copy mended = copies.create(SEGMENT, Use.REPAIR, true);
                        copies.open(mended).write(SegmentFiles.HEADER_BYTES, Unpooled.wrappedBuffer(BYTES, 0, 100));
                        copies.open(mended).write(0, SegmentFiles.header(SEGMENT));
                        copies.open(mended).sync();
                        replica.disk.failNextSyncs(syncFails ? 1 : 0);
                        copies.discard(SEGMENT);
                        replica.disk.failNextSyncs(0);
                        copies.onSynced(mended, 100);
                        assertThat(copies.add(mended)).isTrue();
                        copies.seal(mended, 100);
                        copies.syncFolder();
                    }))
                    .isTrue();
            replica.assertWholeAfterPowerCut();
        }
    }

    @Test
    void norIsItFromATailFileThatAStartCouldNotDelete() {
        mendBesideALeftOverTailFile(List.of(Operation.DELETE), BYTES);
    }

    @Test
    void norFromOneThatItCouldNotOpenEither() {
        // Repair copies only intact records.
        ByteBuf record = Unpooled.copiedBuffer(BYTES, 0, 100);
        int payloadBytes = 100 - Records.HEADER_BYTES;
        int crc = new Records().crc(record, Records.HEADER_BYTES, payloadBytes);
        Records.setHeader(record, 0, SEGMENT, 0, payloadBytes, crc);

        mendBesideALeftOverTailFile(List.of(Operation.OPEN, Operation.DELETE), ByteBufUtil.getBytes(record));
    }

    private static void mendBesideALeftOverTailFile(List<Operation> failing, byte[] bytes) {
        for (int seed = 0; seed < 20; seed++) {
            Replica replica = new Replica(seed, false);
            replica.content = bytes;
            assertThat(replica.run(copies -> {
                        replica.append(new CopyWriter(copies, SEGMENT, Use.BATCHES, true), 100);
                        Copy copy = Objects.requireNonNull(copies.pin(SEGMENT));
                        copies.open(copy).write(SegmentFiles.HEADER_BYTES, Unpooled.wrappedBuffer(new byte[10_000]));
                        copies.seal(copy, 100);
                        copies.syncFolder();
                    }))
                    .isTrue();
            replica.machine.cutPower();
            replica.disk.failWhere((operation, path) -> failing.contains(operation) && path.contains("/tail."));
            replica.replayMayFail = failing.contains(Operation.OPEN);
            assertThat(replica.run(copies -> {
                        Copy mended = copies.create(SEGMENT, Use.REPAIR, true);
                        copies.open(mended).write(SegmentFiles.HEADER_BYTES, Unpooled.wrappedBuffer(bytes, 0, 100));
                        copies.open(mended).write(0, SegmentFiles.header(SEGMENT));
                        copies.open(mended).sync();
                        copies.discard(SEGMENT);
                        copies.onSynced(mended, 100);
                        assertThat(copies.add(mended)).isTrue();
                        copies.seal(mended, 100);
                        copies.syncFolder();
                    }))
                    .isTrue();
            replica.disk.failWhere((operation, path) -> false);
            replica.replayMayFail = false;
            replica.assertWholeAfterPowerCut();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTailFileThatIsDeletedOrUnreadableIsReplaced(boolean deleted) {
        Replica replica = new Replica(1);
        assertThat(replica.run(copies -> {
                    CopyWriter writer = new CopyWriter(copies, SEGMENT, Use.BATCHES, true);
                    replica.append(writer, 100);
                    replica.append(writer, 100);
                    if (deleted) {
                        copies.folder().delete("tail.0");
                        copies.syncFolder();
                    } else {
                        replica.disk.spoilBlock("data/segments/tail.0", 0);
                    }
                    copies.tend(Duration.ofSeconds(1).toNanos());
                    replica.disk.cutPowerInNextRewrite();
                    replica.append(writer, 100);
                }))
                .as("the power lasted")
                .isFalse();
        replica.assertWholeAfterPowerCut();
    }

    private interface Work {
        void run(LocalCopies copies) throws IOException;
    }

    private static final class Replica {
        private final SimWorld world;
        private final SimMachine machine;
        private final SimDisk disk;
        private byte[] content = BYTES;
        private int confirmed;
        private boolean replayMayFail;

        Replica(long seed) {
            this(seed, true);
        }

        Replica(long seed, boolean garbles) {
            world = new SimWorld(seed);
            machine = world.machine("n1:1");
            disk = machine.disk();
            if (garbles) {
                disk.garbleTornBlocks();
            }
        }

        /** Starts a process, which replays and then does the work. Returns whether the power lasted. */
        boolean run(Work work) {
            boolean[] done = {false};
            machine.newLoop().execute(() -> {
                try {
                    LocalCopies copies = new LocalCopies(disk.folder("data/segments"), new Settings(Map.of()));
                    replay(copies);
                    work.run(copies);
                    done[0] = true;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            world.runUntil("the work has ended", Duration.ofSeconds(1), () -> done[0] || !machine.isRunning());
            return done[0];
        }

        private void replay(LocalCopies copies) throws IOException {
            try {
                JournalReplay.run(copies);
            } catch (IOException e) {
                if (!replayMayFail) {
                    throw e;
                }
            }
        }

        List<ByteBuf> next(int bytes) {
            return new ArrayList<>(List.of(Unpooled.wrappedBuffer(content, confirmed, bytes)));
        }

        void append(CopyWriter writer, int bytes) throws IOException {
            writer.appendAndSync(next(bytes), confirmed + bytes);
            confirmed += bytes;
        }

        void assertWholeAfterPowerCut() {
            machine.cutPower();
            disk.cutPowerAfter(-1);
            assertThat(run(copies -> {
                        if (confirmed > 0) {
                            assertWhole(copies.open(Objects.requireNonNull(copies.pin(SEGMENT), "the copy")));
                        }
                    }))
                    .isTrue();
        }

        private void assertWhole(Disk.File file) throws IOException {
            ByteBuf stored = Unpooled.buffer(confirmed);
            file.read(SegmentFiles.HEADER_BYTES, stored, confirmed);
            assertThat(SegmentFiles.readHeader(file)).isEqualTo(SEGMENT);
            assertThat(ByteBufUtil.getBytes(stored)).isEqualTo(Arrays.copyOf(content, confirmed));
        }
    }
}
