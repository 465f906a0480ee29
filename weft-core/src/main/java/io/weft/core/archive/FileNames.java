package io.weft.core.archive;

import io.weft.protocol.net.History;
import io.weft.protocol.wire.Wire;
import java.util.HexFormat;

/**
 * A file's name is {@code HISTORY/GENERATION-SALT-NUMBER}, and before format 5 it has no salt. That is drawn for each job, so no two
 * write the same name, even if a root has been copied or rolled back. A {@link FileLabel} follows, unless it is a page.
 */
final class FileNames {
    /** The folder of marks, with which a cluster tells others that it lists a history's objects. They are of generation 0, so any hold keeps them. */
    static final String MARKS = "shared/";

    private FileNames() {}

    /** How the names of the marks for a history's folder begin. */
    static String marksOf(String folder) {
        return start(MARKS, 0) + folder.replace('/', '-');
    }

    static String mark(String folder, String prefixOfJob) {
        return marksOf(folder) + prefixOfJob.replace('/', '-') + "mark";
    }

    static String prefix(History history, long generation, long salt) {
        return start(HexFormat.of().formatHex(Wire.toBytes(History.class, history)) + "/", generation)
                + (salt == 0 ? "" : HexFormat.of().toHexDigits(salt) + "-");
    }

    /** It sorts after the names of earlier generations in a history's folder, and before all others. */
    static String start(String folder, long generation) {
        return folder + HexFormat.of().toHexDigits(generation, 12) + "-";
    }

    static boolean isPrefix(String name) {
        return name.endsWith("-");
    }

    static long generationOf(String name) {
        return HexFormat.fromHexDigitsToLong(name, name.indexOf('/') + 1, name.indexOf('-'));
    }

    /** That of the job which wrote it. */
    static String prefixOf(String name) {
        return name.substring(0, name.lastIndexOf('-') + 1);
    }

    static String folderOf(String name) {
        return name.substring(0, name.indexOf('/') + 1);
    }
}
