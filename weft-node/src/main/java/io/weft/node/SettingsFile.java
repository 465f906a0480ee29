package io.weft.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A file of {@code key = value} lines. A {@code #} at the start of a line or after a space begins a comment. */
public final class SettingsFile {
    private static final char NO_BREAK_SPACE = '\u00A0';

    private SettingsFile() {}

    /** Reads the keys in their order. Any line ending and spacing will do, as will UTF-16 with a byte order mark. */
    public static Map<String, String> read(Path file) throws IOException {
        Map<String, String> values = new LinkedHashMap<>();
        List<String> lines = text(file).lines().toList();
        for (int i = 0; i < lines.size(); i++) {
            String line = strip(lines.get(i).replaceFirst("(^|\\h)#.*", ""));
            if (line.isEmpty()) {
                continue;
            }
            int equals = line.indexOf('=');
            if (equals < 1) {
                throw new IOException(file + ", line " + (i + 1) + ": expected KEY = VALUE");
            }
            String key = strip(line.substring(0, equals));
            String value = strip(line.substring(equals + 1)).replace(NO_BREAK_SPACE, ' ');
            if (value.matches("\".*\"|'.*'")) {
                throw new IOException(file + ", line " + (i + 1) + ": write the value of " + key + " without quotes");
            }
            if (values.put(key, value) != null) {
                throw new IOException(file + ", line " + (i + 1) + ": " + key + " is set twice. Keep one");
            }
        }
        return values;
    }

    /** Replaces the file in one step, durably. */
    public static void write(Path file, Map<String, String> values) throws IOException {
        StringBuilder text = new StringBuilder();
        values.forEach(
                (key, value) -> text.append(key).append(" = ").append(value).append('\n'));
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        Files.writeString(draft, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        FileDisk.sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }

    private static String text(Path file) throws IOException {
        try {
            return TextFile.read(file);
        } catch (NoSuchFileException e) {
            throw new IOException("there is no settings file " + file + ". `weft init` writes them", e);
        }
    }

    private static String strip(String text) {
        return text.replaceAll("^\\h+|\\h+$", "");
    }
}
