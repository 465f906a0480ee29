package io.weft.core.archive;

import io.weft.core.archive.file.FileInfo;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.wire.Sized;
import java.util.List;

/**
 * A file as the manifest lists it. The files of one series do not overlap.
 *
 * @param series {@link #WHOLE_LOG}, or that of a {@link KeptTopic}
 * @param topics a {@link TopicFilter}, in the whole log's series
 */
@Sized
public record FileEntry(long series, FileInfo info, StoredFile stored, long[] topics) {
    public static final long WHOLE_LOG = 0;

    /** This plus its number is the series of a {@link Hold}. Its files' ends only tell them apart. */
    static final long HELD = 1L << 62;

    /** The manifest's order. It goes by a file's end, so the first key after a position is of the file that holds it. */
    @Sized
    public record Key(long series, long to) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return series != other.series ? Long.compare(series, other.series) : Long.compare(to, other.to);
        }
    }

    public Key key() {
        return new Key(series, info.to());
    }

    PositionRange range() {
        return new PositionRange(info.from(), info.to());
    }

    FileEntry endingAt(long to) {
        return new FileEntry(
                series,
                new FileInfo(info.from(), to, info.bytes(), info.footerBytes(), info.footerCrc()),
                stored,
                topics);
    }

    static long bytesOf(List<FileEntry> files) {
        return files.stream().mapToLong(file -> file.info.bytes()).sum();
    }
}
