package io.weft.core.replica;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Settings;
import io.weft.core.replica.FreeFiles.Use;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Simulated disk jobs never overlap, so this takes by hand the steps that two disk loops can take at once. */
class CopyWriterTest {
    private static final long SEGMENT = 1;
    private static final int BYTES = 100;

    private boolean done;

    /** A failed write-back is reported to one sync only, and it may have dropped the pages of the other. */
    @Test
    void anAppendIsNotConfirmedIfACheckpointTookTheErrorOfItsFile() {
        SimWorld world = new SimWorld(1);
        SimMachine machine = world.machine("n1:1");
        machine.newLoop().execute(() -> {
            try {
                failACheckpointAndAppend(machine.disk());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        world.runUntil("the append has been refused", Duration.ofSeconds(1), () -> done);
    }

    private void failACheckpointAndAppend(SimDisk disk) throws IOException {
        disk.forgetFailedWrites();
        LocalCopies copies = new LocalCopies(disk.folder("data/segments"), new Settings(Map.of()));
        CopyWriter writer = new CopyWriter(copies, SEGMENT, Use.BATCHES, true);
        writer.appendAndSync(records(), BYTES);
        Copy copy = Objects.requireNonNull(copies.pin(SEGMENT));
        copies.append(copy, SegmentFiles.HEADER_BYTES + BYTES, records());

        disk.failNextSyncs(1);
        assertThatIOException().isThrownBy(() -> copies.checkpoint(copy));
        assertThatIOException().isThrownBy(() -> writer.appendAndSync(records(), 2 * BYTES));
        done = true;
    }

    private static List<ByteBuf> records() {
        return new ArrayList<>(List.of(Unpooled.wrappedBuffer(new byte[BYTES])));
    }
}
