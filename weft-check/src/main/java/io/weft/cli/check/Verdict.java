package io.weft.cli.check;

import java.util.List;
import java.util.Map;

/**
 * What a check found, and how much it covered.
 *
 * @param broken how often each promise was broken; promises that held are absent
 * @param examples the first few violations of each promise, in words
 * @param waived the promises that the history exempted itself from
 * @param acknowledged messages, as are the other counts
 * @param acknowledgedAndRead acknowledged messages that some reader got
 */
public record Verdict(
        Map<Promise, Long> broken,
        List<String> examples,
        List<Promise> waived,
        long acknowledged,
        long acknowledgedAndRead,
        long lost,
        long unknown,
        long delivered) {

    public long violations() {
        return broken.values().stream().mapToLong(Long::longValue).sum();
    }

    /** A summary, and then one line for each example. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(String.format(
                "%,d violations in %,d acknowledged messages (%,d of them read), %,d lost, %,d unknown, %,d deliveries",
                violations(), acknowledged, acknowledgedAndRead, lost, unknown, delivered));
        if (!waived.isEmpty()) {
            text.append("\nnot checked: ")
                    .append(waived.stream().map(Promise::label).toList());
        }
        examples.forEach(example -> text.append("\n  ").append(example));
        return text.toString();
    }
}
