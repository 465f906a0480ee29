package io.weft.node;

import static io.weft.core.host.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.node.ThreadedBlockFile.Route;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.net.netty.Transport;
import java.io.FileNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockFileTest {
    private static final int WRITES = 300;
    private static final int SLOT_BYTES = 3 * BLOCK_BYTES;

    private final Transport transport = new Transport(Credentials.NONE, Throwable::printStackTrace);
    private final NettyLoop loop = transport.newLoop("test");
    private final Random random = new Random(1);

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        transport.close();
    }

    @ParameterizedTest
    @NullSource
    @EnumSource
    void manyWritesInFlightGrowAFileAndThenOverwriteIt(Route threads) throws Exception {
        Path path = Files.createFile(folder.resolve("file"));
        try (BlockFile file =
                threads == null ? new FileDisk(folder).openBlocks("file") : new ThreadedBlockFile(path, threads)) {
            for (int pass = 0; pass < 3; pass++) {
                byte[] expected = writeEverySlot(file);
                ByteBuf read = BlockBuffers.allocate(expected.length + BLOCK_BYTES);
                request(done -> file.read(loop, 0, read, BLOCK_BYTES, done)).join();
                request(done -> file.read(loop, BLOCK_BYTES, read, expected.length, done))
                        .join();

                assertThat(ByteBufUtil.getBytes(read)).isEqualTo(expected);
                assertThat(Files.readAllBytes(path)).isEqualTo(expected);
                assertThat(read.release()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {IoRing.EAGAIN, IoRing.EINTR, IoRing.EBUSY})
    void aRequestThatTheKernelCouldNotTakeJustThenIsMadeAgain(int error) throws Exception {
        assumeTrue(RingBlockFile.AVAILABLE);
        Path path = Files.createFile(folder.resolve("file"));
        Random faults = new Random(1);
        RingBlockFile.Kernel unsteady = (on, direction, descriptor, offset, bytes, onResult) -> {
            if (faults.nextBoolean()) {
                onResult.accept(-error);
            } else {
                RingBlockFile.Kernel.REAL.submit(on, direction, descriptor, offset, bytes, onResult);
            }
        };
        try (BlockFile file = new RingBlockFile(path, unsteady)) {
            byte[] expected = writeEverySlot(file);

            assertThat(Files.readAllBytes(path)).isEqualTo(expected);
        }
    }

    @Test
    void aMissingFileIsNotCreated() throws Exception {
        Disk disk = new FileDisk(folder);

        assertThatThrownBy(() -> disk.openBlocks("missing")).isInstanceOf(FileNotFoundException.class);
    }

    @Test
    void aStartWaitsUntilNoEarlierRingHasAFileOpen() throws Exception {
        assumeTrue(RingBlockFile.AVAILABLE);
        Path path =
                Files.createFile(Files.createDirectory(folder.resolve("inner")).resolve("file"));
        FutureTask<DataFolder> start = new FutureTask<>(() -> new DataFolder(folder, "test", 1));
        BlockFile earlier = new RingBlockFile(path);
        new Thread(start).start();

        assertThatThrownBy(() -> start.get(300, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        earlier.close();
        start.get(1, TimeUnit.MINUTES).close();
    }

    private byte[] writeEverySlot(BlockFile file) {
        byte[] expected = new byte[WRITES * SLOT_BYTES];
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        List<ByteBuf> buffers = new ArrayList<>();
        for (int slot = 0; slot < WRITES; slot++) {
            int offset = slot * SLOT_BYTES;
            byte[] bytes = new byte[SLOT_BYTES - (random.nextBoolean() ? 0 : random.nextInt(BLOCK_BYTES))];
            random.nextBytes(bytes);
            System.arraycopy(bytes, 0, expected, offset, bytes.length);
            List<ByteBuf> pieces = random.nextBoolean()
                    ? List.of(BlockBuffers.allocate(bytes.length).writeBytes(bytes))
                    : List.of(Unpooled.copiedBuffer(bytes, 0, 7), Unpooled.copiedBuffer(bytes, 7, bytes.length - 7));
            buffers.addAll(pieces);
            writes.add(request(done -> file.write(loop, offset, pieces, done)));
        }
        writes.forEach(CompletableFuture::join);
        assertThat(buffers).allMatch(ByteBuf::release);
        return expected;
    }

    private CompletableFuture<Void> request(Consumer<BlockFile.Completion> call) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.execute(() -> call.accept(failure -> {
            if (failure == null && loop.isCurrent()) {
                done.complete(null);
            } else {
                done.completeExceptionally(new AssertionError("failed, or ended on another thread", failure));
            }
        }));
        return done.orTimeout(1, TimeUnit.MINUTES);
    }
}
