package io.weft.node;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;

/** The calls of 64-bit Linux that Java lacks. Each returns -1 if it fails. */
final class Libc {
    static {
        Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    private Libc() {}

    static native long syscall(long number, long a, long b, long c, long d, long e, long f);

    static native int open(String path, int flags);

    static native int flock(int descriptor, int operation);

    static native int posix_fadvise(int descriptor, long offset, long bytes, int advice);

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
}
