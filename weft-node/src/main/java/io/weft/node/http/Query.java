package io.weft.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A URL's parameters. One that is unknown is refused, since a misspelt condition must not become a plain publish. */
final class Query {
    private final Map<String, List<String>> values;

    /** For a look before it is known which parameters the request may have. */
    Query(String uri) {
        // Each character stands for one byte, so that a key can be any bytes.
        values = new QueryStringDecoder(uri, ISO_8859_1, true, Integer.MAX_VALUE, true).parameters();
    }

    Query(String uri, String... own) {
        this(uri);
        requireOnly(own);
    }

    private void requireOnly(String... own) {
        List<String> known =
                Stream.concat(Stream.of(own), Stream.of(HistoryCheck.PARAMETER)).toList();
        for (String name : values.keySet()) {
            if (!known.contains(name)) {
                throw Problem.INVALID.because("there is no parameter '" + name + "': use " + String.join(", ", known));
            }
        }
    }

    static void requireNone(String uri) {
        new Query(uri).requireOnly();
    }

    /** The name that a part of a URL's path stands for. */
    static String nameInPath(String part) {
        return utf8(
                "the name in the URL",
                new QueryStringDecoder("/" + part, ISO_8859_1).path().substring(1));
    }

    private static String utf8(String what, String text) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        if (!MessagePrinter.isUtf8(bytes, bytes.length)) {
            throw Problem.INVALID.because(what + " is not UTF-8");
        }
        return new String(bytes, UTF_8);
    }

    static long parseNumber(String name, String text, long least, long most) {
        try {
            long number = Long.parseLong(text);
            if (number >= least && number <= most) {
                return number;
            }
        } catch (NumberFormatException e) {
            // It gets the same answer as a number out of range.
        }
        throw Problem.INVALID.because(name + " is '" + text + "': give a number from " + least
                + (most == Long.MAX_VALUE ? "" : " to " + most));
    }

    List<String> all(String name) {
        return values.getOrDefault(name, List.of());
    }

    Optional<String> text(String name) {
        if (all(name).size() > 1) {
            throw Problem.INVALID.because("give " + name + " only once");
        }
        return all(name).stream().findFirst();
    }

    Optional<byte[]> bytes(String name) {
        return text(name).map(text -> text.getBytes(ISO_8859_1));
    }

    /** A name that may be in any script. */
    Optional<String> name(String parameter) {
        return text(parameter).map(text -> utf8(parameter, text));
    }

    Optional<Long> number(String name, long least, long most) {
        return text(name).map(text -> parseNumber(name, text, least, most));
    }

    Optional<Long> number(String name) {
        return number(name, 0, Long.MAX_VALUE);
    }

    boolean flag(String name) {
        return switch (text(name).orElse("false").toLowerCase(Locale.ROOT)) {
            case "true", "1", "" -> true;
            case "false", "0" -> false;
            default -> throw Problem.INVALID.because(name + " must be true or false");
        };
    }
}
