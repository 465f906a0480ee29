package io.weft.node;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads text as editors and shells save it: UTF-8 with or without a byte order mark, or UTF-16 with one. */
public final class TextFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private TextFile() {}

    public static String read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int first = bytes.length < 2 ? 0 : (bytes[0] & 0xff) << 8 | bytes[1] & 0xff;
        return new String(bytes, first == 0xfeff ? UTF_16 : first == 0xfffe ? UTF_16LE : UTF_8)
                .replace(BYTE_ORDER_MARK, "");
    }
}
