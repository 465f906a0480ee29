package io.weft.node;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.weft.node.AbstractBlockFile.Direction;
import io.weft.protocol.net.netty.NettyLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;

/**
 * One loop's io_uring, for files. The loop's epoll reports completions, so no other thread of the process takes part. Each request is
 * submitted at once, so the submission queue has one entry. The layouts are those of {@code linux/io_uring.h}.
 */
final class IoRing implements EpollIoHandle {
    static final int EINTR = 4;
    static final int EAGAIN = 11;
    static final int EBUSY = 16;

    private static final int SYS_SETUP = 425;
    private static final int SYS_ENTER = 426;
    private static final int SETUP_CQSIZE = 1 << 3;
    private static final int ENTER_GETEVENTS = 1;
    private static final int SQ_CQ_OVERFLOW = 1 << 1;
    private static final int FEAT_NATIVE_WORKERS = 1 << 9;
    private static final byte OP_READ = 22;
    private static final byte OP_WRITE = 23;
    private static final long OFF_SQES = 0x10000000;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;

    private static final int PARAMS_BYTES = 120;
    private static final int PARAMS_CQ_ENTRIES = 4;
    private static final int PARAMS_FLAGS = 8;
    private static final int PARAMS_FEATURES = 20;
    private static final int PARAMS_SQ_TAIL = 44;
    private static final int PARAMS_SQ_FLAGS = 56;
    private static final int PARAMS_CQ_HEAD = 80;
    private static final int PARAMS_CQ_TAIL = 84;
    private static final int PARAMS_CQES = 100;

    private static final int SQE_BYTES = 64;
    private static final int SQE_FD = 4;
    private static final int SQE_OFFSET = 8;
    private static final int SQE_ADDRESS = 16;
    private static final int SQE_LENGTH = 24;
    private static final int SQE_USER_DATA = 32;
    private static final int CQE_BYTES = 16;
    private static final int CQE_RESULT = 8;

    /** The kernel keeps any further completions until there is room. */
    private static final int CQ_ENTRIES = 128;

    private static final VarHandle INT = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final ThreadLocal<IoRing> OF_THREAD = new ThreadLocal<>();

    private final FileDescriptor descriptor;
    private final ByteBuffer rings;
    private final ByteBuffer entry;
    private final int sqTail;
    private final int sqFlags;
    private final int cqHead;
    private final int cqTail;
    private final int cqes;
    private final Long2ObjectOpenHashMap<IntConsumer> inFlight = new Long2ObjectOpenHashMap<>();
    private long submitted;
    private int completed;

    IoRing() throws IOException {
        try (Memory params = new Memory(PARAMS_BYTES)) {
            params.clear();
            params.setInt(PARAMS_FLAGS, SETUP_CQSIZE);
            params.setInt(PARAMS_CQ_ENTRIES, CQ_ENTRIES);
            long ring = Libc.check(Libc.syscall(SYS_SETUP, 1, Pointer.nativeValue(params), 0, 0, 0, 0));
            descriptor = new FileDescriptor((int) ring);
            sqTail = params.getInt(PARAMS_SQ_TAIL);
            sqFlags = params.getInt(PARAMS_SQ_FLAGS);
            cqHead = params.getInt(PARAMS_CQ_HEAD);
            cqTail = params.getInt(PARAMS_CQ_TAIL);
            cqes = params.getInt(PARAMS_CQES);
            try {
                if ((params.getInt(PARAMS_FEATURES) & FEAT_NATIVE_WORKERS) == 0) {
                    throw new IOException("Linux is older than 5.12");
                }
                rings = map(0, cqes + CQ_ENTRIES * CQE_BYTES);
                entry = map(OFF_SQES, SQE_BYTES);
            } catch (IOException e) {
                descriptor.close();
                throw e;
            }
        }
    }

    /** The calling loop's ring, which is closed when the loop ends. */
    static IoRing of(NettyLoop loop) throws IOException {
        IoRing ring = OF_THREAD.get();
        if (ring == null) {
            ring = new IoRing();
            ((IoEventLoop) loop.eventLoop())
                    .register(ring)
                    .syncUninterruptibly()
                    .getNow()
                    .submit(EpollIoOps.EPOLLIN);
            loop.pollInLongTurns(ring::takeCompletions);
            OF_THREAD.set(ring);
        }
        return ring;
    }

    /** Whether a result only says that the kernel could not do it just then. */
    static boolean isPassing(int result) {
        return result == -EAGAIN || result == -EINTR || result == -EBUSY;
    }

    /** Starts to transfer the buffer's remaining bytes. The result is how many were, or the negated number of an error. */
    void submit(Direction direction, int file, long offset, ByteBuffer bytes, IntConsumer onResult) {
        entry.put(0, direction == Direction.READ ? OP_READ : OP_WRITE)
                .putInt(SQE_FD, file)
                .putLong(SQE_OFFSET, offset)
                .putLong(SQE_ADDRESS, address(bytes) + bytes.position())
                .putInt(SQE_LENGTH, bytes.remaining())
                .putLong(SQE_USER_DATA, submitted);
        INT.setRelease(rings, sqTail, (int) submitted + 1);
        long taken = enter(1, 0);
        if (taken != 1) {
            int error = taken < 0 ? Native.getLastError() : EAGAIN;
            INT.setRelease(rings, sqTail, (int) submitted);
            onResult.accept(-error);
            return;
        }
        inFlight.put(submitted++, onResult);
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        takeCompletions();
    }

    private void takeCompletions() {
        for (int tail = (int) INT.getAcquire(rings, cqTail); completed != tail; ) {
            int at = cqes + (completed & (CQ_ENTRIES - 1)) * CQE_BYTES;
            IntConsumer onResult = inFlight.remove(rings.getLong(at));
            int result = rings.getInt(at + CQE_RESULT);
            INT.setRelease(rings, cqHead, ++completed);
            onResult.accept(result);
        }
        if (((int) INT.getAcquire(rings, sqFlags) & SQ_CQ_OVERFLOW) != 0) {
            enter(0, ENTER_GETEVENTS);
        }
    }

    @Override
    public FileDescriptor fd() {
        return descriptor;
    }

    @Override
    public void close() throws IOException {
        if (descriptor.isOpen()) {
            Libc.munmap(address(rings), rings.capacity());
            Libc.munmap(address(entry), entry.capacity());
            descriptor.close();
        }
    }

    private long enter(int requests, int flags) {
        return Libc.syscall(SYS_ENTER, descriptor.intValue(), requests, 0, flags, 0, 0);
    }

    private ByteBuffer map(long offset, int bytes) throws IOException {
        long address = Libc.check(Libc.mmap(0, bytes, PROT_READ_WRITE, MAP_SHARED, descriptor.intValue(), offset));
        return new Pointer(address).getByteBuffer(0, bytes);
    }

    private static long address(ByteBuffer bytes) {
        return Pointer.nativeValue(Native.getDirectBufferPointer(bytes));
    }
}
