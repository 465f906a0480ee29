package io.weft.core.archive.file;

import io.weft.protocol.wire.Sized;

/** What it takes to open a file. It has its topics' messages from position {@code from} up to {@code to}. */
@Sized
public record FileInfo(long from, long to, long bytes, int footerBytes, int footerCrc) {
    public Part footer() {
        return new Part(bytes - footerBytes, footerBytes, footerCrc);
    }
}
