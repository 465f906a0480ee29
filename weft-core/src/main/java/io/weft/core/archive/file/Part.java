package io.weft.core.archive.file;

import io.weft.protocol.wire.Sized;

/** Bytes of a file that are checked and expanded together: their expanded length (4), and a frame of Zstandard. */
@Sized
public record Part(long offset, int bytes, int crc) {
    public long end() {
        return offset + bytes;
    }
}
