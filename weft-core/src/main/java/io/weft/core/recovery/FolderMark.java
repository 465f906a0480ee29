package io.weft.core.recovery;

import io.weft.core.history.Origin;
import io.weft.core.host.Disk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Origin} of a folder of segments. It is the name of an empty file there, so it takes no room, and no torn write or
 * flipped bit in a file can change it. Every call blocks.
 */
final class FolderMark {
    private static final Pattern NAME = Pattern.compile("origin\\.([0-9a-f]{16})\\.([0-9a-f]{16})\\.([0-9a-f]{8})");

    private FolderMark() {}

    static @Nullable Origin read(Disk folder) throws IOException {
        return folder.list().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Origin(
                        HexFormat.fromHexDigitsToLong(name.group(1)),
                        HexFormat.fromHexDigitsToLong(name.group(2)),
                        HexFormat.fromHexDigits(name.group(3)),
                        true))
                .findFirst()
                .orElse(null);
    }

    static void write(Disk folder, Origin origin) throws IOException {
        Origin before = read(folder);
        if (before == null) {
            folder.open(name(origin)).close();
        } else if (!name(before).equals(name(origin))) {
            folder.rename(name(before), name(origin));
        }
        folder.syncFolder();
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    static String name(Origin origin) {
        return "origin.%016x.%016x.%08x".formatted(origin.backup(), origin.log(), origin.number());
    }
}
