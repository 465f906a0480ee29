package io.weft.node;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.util.List;

/** Writes a file from its start through the page cache, where there is no direct I/O. */
final class CachedAppender implements Disk.Appender {
    private final Disk.File file;
    private long end;

    CachedAppender(Disk.File file) {
        this.file = file;
    }

    @Override
    public void appendAndSync(List<ByteBuf> pieces) throws IOException {
        file.append(end, pieces);
        for (int i = 0; i < pieces.size(); i++) {
            end += pieces.get(i).readableBytes();
        }
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
