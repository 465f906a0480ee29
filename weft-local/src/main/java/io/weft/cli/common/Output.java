package io.weft.cli.common;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Prints results to standard output, and words errors. */
public final class Output {
    /** What would start a new line, steer a terminal or turn the text around. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]");

    private Output() {}

    /** Makes users' text safe to print, with the escapes of JSON. */
    public static String printable(Object text) {
        return UNPRINTABLE
                .matcher(String.valueOf(text))
                .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
    }

    /** Prints records, lists and maps as one line of JSON, with names in snake case. */
    public static void json(Object value) throws IOException {
        System.out.println(printable(new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writeValueAsString(value)));
    }

    /** Prints rows in aligned columns, under a header of space-separated names. */
    public static void table(String header, List<? extends List<?>> rows) {
        List<String> names = List.of(header.split(" "));
        int[] widths = names.stream().mapToInt(String::length).toArray();
        for (List<?> row : rows) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], printable(row.get(i)).length());
            }
        }
        print(names, widths);
        rows.forEach(row -> print(row, widths));
    }

    /** What to tell the user about an exception. */
    public static String describe(Throwable thrown) {
        Throwable cause = thrown.getCause();
        if (cause != null
                && (thrown instanceof ExecutionException
                        || thrown instanceof CompletionException
                        || thrown instanceof UncheckedIOException && cause instanceof IOException)) {
            return describe(cause);
        }
        if (thrown instanceof FileSystemException file && file.getReason() == null) {
            String kind = thrown.getClass().getSimpleName().replace("Exception", "");
            return file.getFile() + ": "
                    + kind.replaceAll("(?<=.)(\\p{Lu})", " $1").toLowerCase(Locale.ROOT);
        }
        return thrown.getMessage() == null
                ? thrown + " (set WEFT_DEBUG=1 for details)"
                : thrown.getMessage().lines().map(Output::printable).collect(Collectors.joining("\n"));
    }

    private static void print(List<?> row, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int i = 0; i < widths.length; i++) {
            String cell = printable(row.get(i));
            line.append(cell).append(" ".repeat(widths[i] - cell.length() + 2));
        }
        System.out.println(line.toString().stripTrailing());
    }
}
