package io.weft.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
        List<String> known =
                Stream.concat(Stream.of(own), Stream.of(HistoryCheck.PARAMETER)).toList();
        for (String name : values.keySet()) {
            if (!known.contains(name)) {
                throw Problem.INVALID.because("there is no parameter '" + name + "': use " + String.join(", ", known));
            }
        }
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

    Optional<Long> number(String name) {
        return text(name).map(text -> parseNumber(name, text, 0, Long.MAX_VALUE));
    }

    boolean flag(String name) {
        return switch (text(name).orElse("false").toLowerCase(Locale.ROOT)) {
            case "true", "1", "" -> true;
            case "false", "0" -> false;
            default -> throw Problem.INVALID.because(name + " must be true or false");
        };
    }
}
