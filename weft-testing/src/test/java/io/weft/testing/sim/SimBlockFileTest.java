package io.weft.testing.sim;

import static io.weft.core.host.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimBlockFileTest {
    private static final ByteBuf OLD = Unpooled.wrappedBuffer(new byte[BLOCK_BYTES]);
    private static final ByteBuf NEW = Unpooled.copiedBuffer("x".repeat(BLOCK_BYTES), StandardCharsets.US_ASCII);

    @Test
    void aPowerCutKeepsWhatWasDoneAndLeavesEachOtherWriteInAnyState() throws IOException {
        Set<List<String>> outcomes = new HashSet<>();
        for (int seed = 0; seed < 500; seed++) {
            SimWorld world = new SimWorld(seed);
            SimMachine machine = world.machine("a:1");
            machine.disk().garbleSomeTornBlocks();
            List<Integer> done = startWrites(machine, 2);
            world.run(Duration.ofNanos(world.random().nextLong(400_000)));
            machine.cutPower();
            world.run(Duration.ofSeconds(1));

            List<String> states = List.of(state(machine, 0), state(machine, 1));
            assertThat(done).allMatch(block -> states.get(block).equals("whole"));
            outcomes.add(states);
        }
        assertThat(outcomes).hasSize(3 * 3);
    }

    @Test
    void writesQueueOnADiskWithFewOperationsASecond() throws IOException {
        SimWorld world = new SimWorld(1);
        SimMachine machine = world.machine("a:1");
        List<Integer> done = startWrites(machine, 100);
        machine.disk().setOperationsPerSecond(50);
        world.run(Duration.ofSeconds(1));

        assertThat(done).hasSize(50);
    }

    private static List<Integer> startWrites(SimMachine machine, int count) throws IOException {
        Disk disk = machine.disk().folder("data");
        Disk.File filled = disk.open("file");
        filled.write(0, Unpooled.wrappedBuffer(new byte[count * BLOCK_BYTES]));
        filled.sync();
        disk.syncFolder();
        BlockFile file = disk.openBlocks("file");
        Loop loop = machine.newLoop();
        List<Integer> done = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int block = i;
            loop.execute(() -> file.write(loop, (long) block * BLOCK_BYTES, List.of(NEW), failure -> done.add(block)));
        }
        return done;
    }

    private static String state(SimMachine machine, int block) throws IOException {
        ByteBuf read = Unpooled.buffer(BLOCK_BYTES);
        machine.disk().folder("data").open("file").read((long) block * BLOCK_BYTES, read, BLOCK_BYTES);
        return read.equals(NEW) ? "whole" : read.equals(OLD) ? "missing" : "garbled";
    }
}
