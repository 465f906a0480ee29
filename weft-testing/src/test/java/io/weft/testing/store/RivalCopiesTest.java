package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimDisk.Operation;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 4 has two files for one segment, and then the only other broker loses its disk. */
class RivalCopiesTest {
    private final SimCluster cluster = FilledCluster.withBrokers(2);
    private final SimMachine broker = cluster.machine(4);
    private final SimDisk first = broker.disk();

    @Test
    void aRepairedCopyOutlivesTheBadFileThatItCouldNotReplace() {
        FilledCluster filled = fill();
        String bad = largestCopy(filled);
        first.failWhere((operation, path) -> operation != Operation.OPEN && path.equals(bad));
        filled.settle().settle();
        assertThat(filled.files(4, ".open")).isNotEmpty();

        broker.kill();

        assertTheBrokerHasEverything(filled);
    }

    @Test
    void aDamagedCopyOnADiskThatReturnsDoesNotHideTheRepairedOne() {
        broker.addDisk("second");
        FilledCluster filled = fill();
        broker.kill();
        filled.files(4, ".segment").forEach(path -> first.flipBit(path, 50));
        first.failWhere((operation, path) -> true);
        cluster.start(4);
        filled.settle().settle();

        broker.kill();
        first.failWhere((operation, path) -> false);

        assertTheBrokerHasEverything(filled);
    }

    @ParameterizedTest
    @CsvSource({".open, false", ".open, true", ".part, false", ".100.part, true"})
    void eachRecordIsTakenFromAFileThatHasItIntact(String suffix, boolean bothAreDamaged) throws IOException {
        FilledCluster filled = fill();
        broker.kill();
        String sealed = largestCopy(filled);
        String rival = sealed.replace(".segment", suffix);
        ByteBuf bytes = bytesOf(sealed);
        try (Disk.File file = open(rival)) {
            file.write(0, bytes);
            file.sync();
        }
        first.flipBit(sealed, 50);
        if (bothAreDamaged) {
            first.flipBit(rival, bytes.readableBytes() / 2);
        }

        assertTheBrokerHasEverything(filled);
        assertThat(first.paths()).doesNotContain(rival);
        assertThat(bytesOf(sealed)).isEqualTo(bytes);
    }

    private FilledCluster fill() {
        return new FilledCluster(cluster).publish(100).settle();
    }

    private void assertTheBrokerHasEverything(FilledCluster filled) {
        filled.destroy(5);
        List.of(4, 5).forEach(cluster::start);
        filled.settle().readAll();
    }

    private String largestCopy(FilledCluster filled) {
        return Collections.max(
                filled.files(4, ".segment"),
                Comparator.comparingInt(path -> bytesOf(path).readableBytes()));
    }

    private ByteBuf bytesOf(String path) {
        try (Disk.File file = open(path)) {
            ByteBuf bytes = Unpooled.buffer((int) file.size());
            file.read(0, bytes, (int) file.size());
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Disk.File open(String path) throws IOException {
        return first.folder("data/segments").open(path.substring(path.lastIndexOf('/') + 1));
    }
}
