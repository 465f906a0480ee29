package io.weft.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.replica.FreeFiles.Free;
import io.weft.core.replica.FreeFiles.Use;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How long a broker keeps the files that trims free. Its retention has room for three spare ones. */
class FreeFilesTest {
    private static final Map<String, String> SETTINGS =
            Map.of("retention.bytes", "48MiB", "segment.bytes", "1MiB", "faults", "0", "lanes", "1");
    private static final int LASTING = 3;
    private static final long MS = 1_000_000;
    private static final long START_NS = 60_000 * MS;

    private boolean done;

    private interface Steps {
        void run(Disk disk, FreeFiles files) throws IOException;
    }

    @Test
    void aBusyLogReusesAllThatOneTrimFrees() {
        onADisk((disk, files) -> {
            reuseOne(disk, files);
            List<String> freed = free(disk, files, 10);
            for (int i = 0; i < freed.size(); i++) {
                files.tend(START_NS + i * 50 * MS);
                assertThat(files.take(Use.BATCHES, false).name()).isIn(freed);
            }
        });
    }

    @Test
    void theSurplusGoesAfterASecond() {
        onADisk((disk, files) -> {
            reuseOne(disk, files);
            List<String> freed = free(disk, files, 10);
            files.tend(START_NS);
            files.tend(START_NS + 1_100 * MS);
            assertThat(disk.list()).filteredOn(freed::contains).hasSize(LASTING);
        });
    }

    @Test
    void anIdleLogKeepsNoSurplus() {
        onADisk((disk, files) -> {
            List<String> freed = free(disk, files, 10);
            files.tend(START_NS);
            assertThat(disk.list()).filteredOn(freed::contains).hasSize(LASTING);
        });
    }

    @Test
    void theSurplusOfALargeTrimIsBounded() {
        onADisk((disk, files) -> {
            reuseOne(disk, files);
            List<String> freed = free(disk, files, 100);
            files.tend(START_NS);
            assertThat(disk.list()).filteredOn(freed::contains).hasSize(32);
        });
    }

    private static void reuseOne(Disk disk, FreeFiles files) throws IOException {
        free(disk, files, 1);
        files.take(Use.BATCHES, false);
    }

    private static List<String> free(Disk disk, FreeFiles files, int count) throws IOException {
        List<Free> freed = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String name = files.newName();
            freed.add(new Free(name, disk.open(name), 0, false, START_NS));
        }
        files.give(freed);
        return freed.stream().map(Free::name).toList();
    }

    private void onADisk(Steps steps) {
        SimWorld world = new SimWorld(1);
        SimMachine machine = world.machine("n1:1");
        machine.newLoop().execute(() -> {
            try {
                Disk disk = machine.disk().folder("data/segments");
                steps.run(disk, new FreeFiles(disk, new Settings(SETTINGS)));
                done = true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        world.runUntil("the steps have run", Duration.ofSeconds(10), () -> done);
    }
}
