package io.weft.testing.sim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.BlockFile;
import io.weft.core.host.Disk;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimDisk.Operation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link BlockFile} on a {@link SimDisk}. A caller that breaks the interface's rules fails the test. */
final class SimBlockFile implements BlockFile {
    private final SimWorld world;
    private final SimDisk disk;
    private final String path;
    private final SimFile file;
    private int inFlight;
    private boolean closed;

    SimBlockFile(SimWorld world, SimDisk disk, String path, SimFile file) {
        this.world = world;
        this.disk = disk;
        this.path = path;
        this.file = file;
    }

    @Override
    public void write(Loop loop, long offset, List<ByteBuf> pieces, Completion completion) {
        begin(offset);
        Write write = new Write(loop, offset, pieces, completion);
        require(disk.writesInFlight().stream().noneMatch(write::overlaps), "two writes in flight overlap");
        disk.writesInFlight().add(write);
        long durationNs = disk.nextSyncNs() + write.blocks.length / 4;
        world.at(world.localNs() + world.random().nextLong(durationNs / 2 + 1), write::arrive);
        world.at(world.localNs() + durationNs, write::finish);
    }

    @Override
    public void read(Loop loop, long offset, ByteBuf into, int length, Completion completion) {
        begin(offset | length | into.writerIndex());
        require(length <= into.writableBytes(), "the buffer has no room");
        loop.schedule(disk.nextReadNs() + length / 4, () -> {
            IOException failure = null;
            try {
                disk.before(Operation.READ, path);
                file.read(offset, into, length, false);
            } catch (IOException e) {
                failure = e;
            }
            end(completion, failure);
        });
    }

    @Override
    public void close() {
        require(inFlight == 0, "closed with a request in flight");
        closed = true;
    }

    private void begin(long boundaries) {
        require(!closed, "the file is closed");
        require(Disk.restOfBlock(boundaries) == 0, "not whole blocks");
        inFlight++;
    }

    private void end(Completion completion, @Nullable IOException failure) {
        inFlight--;
        completion.onDone(failure);
    }

    private void require(boolean rule, String broken) {
        if (!rule) {
            throw new IllegalStateException(path + ": " + broken);
        }
    }

    private static byte[] gather(List<ByteBuf> pieces) {
        int bytes = pieces.stream().mapToInt(ByteBuf::readableBytes).sum();
        byte[] blocks = new byte[bytes + Disk.restOfBlock(bytes)];
        ByteBuf filling = Unpooled.wrappedBuffer(blocks).clear();
        pieces.forEach(piece -> filling.writeBytes(piece, piece.readerIndex(), piece.readableBytes()));
        return blocks;
    }

    /** A write first arrives in the disk's cache and then becomes durable. It gets no further once its process has ended. */
    final class Write {
        private final SimHost host = world.runningHost();
        private final Loop loop;
        private final long offset;
        private final List<ByteBuf> pieces;
        private final byte[] blocks;
        private final Completion completion;
        private @Nullable IOException failure;

        private Write(Loop loop, long offset, List<ByteBuf> pieces, Completion completion) {
            this.loop = loop;
            this.offset = offset;
            this.pieces = pieces;
            this.blocks = gather(pieces);
            this.completion = completion;
        }

        /** One in three is made whole. The others are torn with their file, if they have arrived. */
        void losePower(RandomGenerator random) {
            if (random.nextInt(3) == 0) {
                file.sync(offset, blocks.length);
            }
        }

        private boolean overlaps(Write other) {
            return other.host == host
                    && other.file() == file
                    && other.offset < offset + blocks.length
                    && offset < other.offset + other.blocks.length;
        }

        private SimFile file() {
            return file;
        }

        private void arrive() {
            if (host.isAlive() && !disk.cutsPowerNow()) {
                try {
                    disk.requireWritable(path, file, offset, blocks.length);
                    file.write(offset, Unpooled.wrappedBuffer(blocks));
                } catch (IOException e) {
                    failure = e;
                }
            }
        }

        private void finish() {
            if (host.isAlive() && !disk.cutsPowerNow(path)) {
                require(Arrays.equals(blocks, gather(pieces)), "a buffer changed while it was being written");
                if (failure == null) {
                    sync();
                }
                loop.execute(() -> end(completion, failure));
            }
            disk.writesInFlight().remove(this);
        }

        private void sync() {
            try {
                disk.requireSync();
                file.sync(offset, blocks.length);
            } catch (IOException e) {
                failure = e;
            }
        }
    }
}
