package io.weft.core.archive;

import io.weft.protocol.net.History;
import io.weft.protocol.wire.Wire;
import java.util.HexFormat;

/** A file's name is {@code HISTORY/GENERATION-NUMBER}. So no two jobs write the same name, even in a cluster and its restored copy. */
final class FileNames {
    private FileNames() {}

    static String prefix(History history, long generation) {
        return HexFormat.of().formatHex(Wire.toBytes(History.class, history)) + "/"
                + HexFormat.of().toHexDigits(generation, 12) + "-";
    }

    static boolean isPrefix(String name) {
        return name.endsWith("-");
    }

    static long generationOf(String name) {
        return HexFormat.fromHexDigitsToLong(name, name.indexOf('/') + 1, name.indexOf('-'));
    }

    static boolean haveSameHistory(String name, String other) {
        return other.startsWith(name.substring(0, name.indexOf('/') + 1));
    }
}
