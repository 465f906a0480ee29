package io.weft.node;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import io.weft.protocol.net.netty.Sockets;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** The calls of 64-bit Linux that Java lacks. Each returns -1 if it fails. */
final class Libc {
    static final boolean AVAILABLE = load();
    static final int O_RDWR = 2;
    static final int O_CLOEXEC = 0x80000;

    private Libc() {}

    static native long syscall(long number, long a, long b, long c, long d, long e, long f);

    static native int open(String path, int flags);

    static native int flock(int descriptor, int operation);

    static native int posix_fadvise(int descriptor, long offset, long bytes, int advice);

    static native int fallocate(int descriptor, int mode, long offset, long bytes);

    static native int close(int descriptor);

    static native long mmap(long address, long bytes, int protection, int flags, int descriptor, long offset);

    static native int munmap(long address, long bytes);

    static native String strerror(int error);

    /** Returns the result of the call that this thread has just made, unless it failed. */
    static long check(long result) throws IOException {
        if (result == -1) {
            throw new IOException(strerror(Native.getLastError()));
        }
        return result;
    }

    /** After a failure the file may have a part of the blocks. */
    static boolean allocate(Path file, long bytes) throws IOException {
        int descriptor = (int) check(open(file.toString(), O_RDWR | O_CLOEXEC));
        boolean allocated = fallocate(descriptor, 0, 0, bytes) == 0;
        check(close(descriptor));
        return allocated;
    }

    /** Netty's epoll shows that this is Linux, and that the JVM lets native code load. */
    private static boolean load() {
        if (!Sockets.usesEpoll() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
            return false;
        }
        try {
            Native.register(Libc.class, Platform.C_LIBRARY_NAME);
            return true;
        } catch (LinkageError e) {
            LoggerFactory.getLogger(Libc.class)
                    .info("Threads write to the disk, since JNA cannot be loaded: {}", e.getMessage());
            return false;
        }
    }
}
