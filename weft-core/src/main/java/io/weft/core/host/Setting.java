package io.weft.core.host;

import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One key of a node's settings. Each role declares its own, beside its code.
 *
 * @param parser throws {@link IllegalArgumentException} with what it expected
 */
public record Setting<T>(String key, String defaultText, String description, Function<String, T> parser) {
    /** What the word {@code unlimited} stands for in a size or a duration. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final int LONGEST_URL = 512;
    private static final Pattern AMOUNT = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*([a-z]*)");
    private static final Map<String, Long> BYTES = Map.ofEntries(
            Map.entry("", 1L),
            Map.entry("b", 1L),
            Map.entry("kb", 1_000L),
            Map.entry("mb", 1_000_000L),
            Map.entry("gb", 1_000_000_000L),
            Map.entry("tb", 1_000_000_000_000L),
            Map.entry("kib", 1L << 10),
            Map.entry("mib", 1L << 20),
            Map.entry("gib", 1L << 30),
            Map.entry("tib", 1L << 40));
    private static final Map<String, Long> NANOS = Map.of(
            "us", 1_000L,
            "ms", 1_000_000L,
            "s", 1_000_000_000L,
            "m", 60_000_000_000L,
            "h", 3_600_000_000_000L,
            "d", 86_400_000_000_000L);

    public static Setting<String> text(String key, String defaultText, String description) {
        return new Setting<>(key, defaultText, description, text -> text);
    }

    /** An address of some pattern, or empty. It is read without a last slash. */
    public static Setting<String> url(String key, String pattern, String expected, String description) {
        return new Setting<>(key, "", description, text -> {
            expect(text.isEmpty() || (text.length() <= LONGEST_URL && text.matches(pattern + "/?")), expected);
            return text.replaceFirst("/$", "");
        });
    }

    public static Setting<Boolean> flag(String key, boolean defaultValue, String description) {
        return new Setting<>(key, String.valueOf(defaultValue), description, text -> {
            expect(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"), "true or false");
            return Boolean.valueOf(text);
        });
    }

    public static Setting<Integer> number(String key, int defaultValue, int least, int most, String description) {
        return new Setting<>(key, String.valueOf(defaultValue), description, text -> {
            long value = text.matches("\\d{1,10}") ? Long.parseLong(text) : Long.MIN_VALUE;
            expect(value >= least && value <= most, "a whole number from " + least + " to " + most);
            return (int) value;
        });
    }

    public static Setting<Long> bytes(String key, String defaultText, long least, long most, String description) {
        return new Setting<>(key, defaultText, description, text -> {
            long value = amount(text, BYTES, "a size such as 4096, 64MiB or 10GB");
            expect(value >= least, "at least " + least + " bytes");
            expect(value <= most, "at most " + most + " bytes");
            return value;
        });
    }

    /** A duration, which is read in nanoseconds. Use this only if any value from a nanosecond to unlimited works. */
    public static Setting<Long> duration(String key, String defaultText, String description) {
        return new Setting<>(key, defaultText, description, Setting::nanos);
    }

    /** A duration within bounds, for one that paces a timer or that the cluster waits for. */
    public static Setting<Long> duration(
            String key, String defaultText, String least, String most, String description) {
        String range = most.equals("unlimited") ? least + " or more" : least + " to " + most;
        return new Setting<>(key, defaultText, description + ". It takes " + range, text -> {
            long valueNs = nanos(text);
            expect(valueNs >= nanos(least) && valueNs <= nanos(most), range);
            return valueNs;
        });
    }

    private static long nanos(String text) {
        expect(!text.endsWith("M"), "m for minutes, or d for days: M could mean months");
        long valueNs = amount(text, NANOS, "a duration with its unit, such as 250ms, 30s, 5m, 12h or 7d");
        expect(valueNs > 0, "a duration above zero");
        return valueNs;
    }

    private static long amount(String text, Map<String, Long> units, String expected) {
        if (text.equalsIgnoreCase("unlimited")) {
            return UNLIMITED;
        }
        Matcher matcher = AMOUNT.matcher(text.toLowerCase(Locale.ROOT));
        long unit = matcher.matches() ? units.getOrDefault(matcher.group(2), 0L) : 0;
        expect(unit > 0, expected);
        return Math.round(Double.parseDouble(matcher.group(1)) * unit);
    }

    private static void expect(boolean condition, String expected) {
        if (!condition) {
            throw new IllegalArgumentException("expected " + expected);
        }
    }
}
