package io.weft.core.archive;

import io.weft.core.archive.file.FileInfo;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What the end of a file's name says of it, so that it can be listed again when the manifest has lost it. Release 0.4 wrote none.
 *
 * @param history the {@link Lineage#number} of the one in which it was written
 * @param isThinned whether compaction or floors may have left messages out of it
 */
record FileLabel(int history, long series, FileInfo info, boolean isThinned) {
    private static final int FIELDS = 8;
    private static final Pattern NAME =
            Pattern.compile("[0-9a-f]+/[0-9a-f]{12}-[0-9a-f-]+(\\.[0-9a-z]{1,12}){" + FIELDS + "}");

    static Optional<FileLabel> in(String name) {
        if (!NAME.matcher(name).matches()) {
            return Optional.empty();
        }
        long[] fields = Arrays.stream(name.split("\\.", -1))
                .skip(1)
                .mapToLong(field -> Long.parseLong(field, Character.MAX_RADIX))
                .toArray();
        FileInfo info = new FileInfo(fields[2], fields[3], fields[4], (int) fields[5], (int) fields[6]);
        return Optional.of(new FileLabel((int) fields[0], fields[1], info, fields[7] != 0));
    }

    String suffix() {
        return LongStream.of(
                        history,
                        series,
                        info.from(),
                        info.to(),
                        info.bytes(),
                        info.footerBytes(),
                        Integer.toUnsignedLong(info.footerCrc()),
                        isThinned ? 1 : 0)
                .mapToObj(field -> "." + Long.toString(field, Character.MAX_RADIX))
                .collect(Collectors.joining());
    }
}
