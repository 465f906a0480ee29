package io.weft.cli.pipe;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Compares the first lines of the input with what a name has published already. */
final class Resumption {
    private final long count;
    private final List<Fingerprint> known;
    private final long topicHash;
    private final boolean trusted;

    /** The input's sum at each count at which a known fingerprint begins or ends. */
    private final NavigableMap<Long, Long> sums = new TreeMap<>();

    private Fingerprint input = Fingerprint.emptyAt(0);
    private long nextSumAt;

    /** {@code known} may cover only some of the {@code count} messages. The rest are skipped only if {@code trusted}. */
    Resumption(long count, List<Fingerprint> known, String topic, boolean trusted) {
        this.count = count;
        this.trusted = trusted;
        this.known =
                known.stream().sorted(Comparator.comparing(Fingerprint::from)).toList();
        this.topicHash = Fingerprint.hash(topic);
        for (Fingerprint part : known) {
            sums.put(part.from(), 0L);
            sums.put(part.to(), 0L);
        }
        noteSum();
    }

    static UncheckedIOException refusal(String why) {
        return refusal(
                why,
                "Resume with the same input, --topic and --key-separator as before, or give other input a name of its own");
    }

    static UncheckedIOException uncheckable(String why) {
        return refusal(why, "If this is the input that the name had, add --trust-input for this run");
    }

    private static UncheckedIOException refusal(String why, String advice) {
        return new UncheckedIOException(
                new IOException("cannot resume: " + why + ". Nothing was published. " + advice));
    }

    boolean wantsMore() {
        return input.to() < count;
    }

    void onLine(Line line) {
        input = input.plus(line.hash(topicHash));
        if (input.to() == nextSumAt) {
            noteSum();
        }
    }

    /** Once it wants no more, or the input has ended: throws unless the lines agree, and returns their fingerprint. */
    Fingerprint check() {
        if (wantsMore()) {
            throw refusal("the name has had " + count + " lines ordered, and the input has only " + input.to());
        }
        long covered = 0;
        long coveredTo = 0;
        for (Fingerprint part : known) {
            if (sumAt(part.to()) - sumAt(part.from()) != part.sum()) {
                throw refusal(
                        "lines " + (part.from() + 1) + " to " + part.to() + " are not what the name has published");
            }
            covered += Math.max(0, part.to() - Math.max(coveredTo, part.from()));
            coveredTo = Math.max(coveredTo, part.to());
        }
        if (covered < count && !trusted) {
            throw uncheckable(
                    (count - covered) + " of the " + count + " lines to skip cannot be checked, since their publisher"
                            + " kept no fingerprint and they were not found in the log within --timeout");
        }
        return input;
    }

    private void noteSum() {
        sums.put(input.to(), input.sum());
        nextSumAt = Objects.requireNonNullElse(sums.higherKey(input.to()), -1L);
    }

    private long sumAt(long lines) {
        return Objects.requireNonNull(sums.get(lines));
    }
}
