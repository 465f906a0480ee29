package io.weft.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.host.Disk;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A voter's file on a disk that garbles the blocks that it was writing when it lost power. */
class LogFileTest {
    private static final String CLUSTER = "cluster";

    private final SimWorld world = new SimWorld(1);
    private final SimMachine machine = world.machine("n1:1");
    private final Disk folder = machine.disk().folder("root/raft");
    private final Loop loop = machine.newLoop();
    private int synced;

    @ParameterizedTest
    @CsvSource({"0, 10", "1, 10", "7, 10", "7, 1000", "7, 5000"})
    void aGarbledAppendTakesNoEarlierEntryWithIt(int entries, int entryBytes) throws IOException {
        machine.disk().garbleTornBlocks();
        LogFile file = create();
        loop.execute(() -> appendWhile(file, entryBytes, () -> {
            // The write goes through, and the sync does not.
            machine.disk().cutPowerAfter(synced == entries ? 1 : -1);
            return true;
        }));
        world.runUntil("the cut", Duration.ofSeconds(1), () -> !machine.isRunning());

        LogFile.Found found = LogFile.read(folder, CLUSTER);
        assertThat(synced).isEqualTo(entries);
        assertThat(found.damaged()).isFalse();
        assertThat(Objects.requireNonNull(found.image()).entries()).hasSize(entries);
    }

    @Test
    void aLogOfSmallSyncsAsksForASnapshotBeforeItIsLarge() throws IOException {
        LogFile file = create();
        loop.execute(() -> appendWhile(file, 10, () -> !file.isSpent() && synced < 20_000));
        world.runUntil("the appends have ended", Duration.ofSeconds(60), () -> file.isSpent() || synced == 20_000);
        file.growHeadroom();

        assertThat(synced).isGreaterThan(1000);
        assertThat(file.size()).isBetween(8L << 20, 9L << 20);
    }

    @Test
    void aLargeImageIsNotTakenAgainForAFewTimesItsSizeOfAppends() throws IOException {
        Image first = Image.first(List.of("n1:1"));
        List<Change.Piece> state = Collections.nCopies(48, new Change.Piece(new byte[64 << 10]));
        Image large = new Image(first.term(), first.base(), state, List.of());
        LogFile file = new LogFile(folder, new LogGrowth(() -> 0), CLUSTER, 1, large, 2L * LogFile.HEADROOM_BYTES);
        file.publish(List.of());
        int entryBytes = 128 << 10;

        while (!file.isSpent()) {
            file.growHeadroom();
            int before = synced;
            loop.execute(() -> file.append(loop, entry(entryBytes), true, failure -> synced++));
            world.runUntil("the append", Duration.ofSeconds(1), () -> synced > before);
        }

        assertThat((long) synced * entryBytes).isBetween(16L << 20, 20L << 20);
    }

    @Test
    void anAppendBeyondTheEndWaitsWhileZerosAreAddedThere() throws IOException {
        LogFile file = create();

        assertThat(file.append(loop, entry((int) file.size()), false, failure -> {}))
                .isFalse();
    }

    private LogFile create() throws IOException {
        Image first = Image.first(List.of("n1:1"));
        LogFile file = new LogFile(folder, new LogGrowth(() -> 0), CLUSTER, 1, first, 2L * LogFile.HEADROOM_BYTES);
        file.publish(List.of());
        return file;
    }

    private List<Change> entry(int bytes) {
        return List.of(new Entry(Image.FIRST_INDEX + 1 + synced, 1, Unpooled.wrappedBuffer(new byte[bytes]), null));
    }

    private void appendWhile(LogFile file, int entryBytes, BooleanSupplier condition) {
        assertThatCode(file::growHeadroom).doesNotThrowAnyException();
        if (condition.getAsBoolean()) {
            file.append(loop, entry(entryBytes), true, failure -> {
                assertThat(failure).isNull();
                synced++;
                appendWhile(file, entryBytes, condition);
            });
        }
    }
}
