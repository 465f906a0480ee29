package io.weft.cli.pipe;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the first lines of the input with what a name has published already. */
final class Resumption {
    private final long count;
    private final List<Fingerprint> known;
    private final long topicHash;
    private final boolean trusted;
    /** The batch within which the count ends, if nothing else covers all lines. The input is then read to its end. */
    private final @Nullable Fingerprint lastBatch;

    private final List<Line> readAhead = new ArrayList<>();

    /** The input's sum at each count at which a known fingerprint begins or ends. */
    private final NavigableMap<Long, Long> sums = new TreeMap<>();

    private Fingerprint input = Fingerprint.emptyAt(0);
    private long nextSumAt;

    /**
     * {@code known} may cover only some of the {@code count} messages. The rest are skipped only if {@code trusted}, or if the
     * input agrees with a fingerprint that reaches {@code beyond} them.
     */
    Resumption(long count, List<Fingerprint> known, Optional<Fingerprint> beyond, String topic, boolean trusted) {
        this.count = count;
        this.trusted = trusted;
        this.known = new ArrayList<>(known);
        this.topicHash = Fingerprint.hash(topic);
        this.lastBatch = trusted || covered(known) == count ? null : beyond.orElse(null);
        sums.put(count, 0L);
        Stream.concat(known.stream(), Stream.ofNullable(lastBatch)).forEach(part -> {
            sums.put(part.from(), 0L);
            sums.put(part.to(), 0L);
        });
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
        return input.to() < (lastBatch == null ? count : lastBatch.to());
    }

    /** The lines after the count that it has taken, which have yet to be published. */
    List<Line> readAhead() {
        return readAhead;
    }

    void onLine(Line line) {
        if (input.to() >= count) {
            readAhead.add(line.copy());
        }
        input = input.plus(line.hash(topicHash));
        if (input.to() == nextSumAt) {
            noteSum();
        }
    }

    /** Once it wants no more, or the input has ended: throws unless the lines agree, and returns their fingerprint. */
    Fingerprint check() {
        if (input.to() < count) {
            throw refusal("the name has had " + count + " lines ordered, and the input has only " + input.to());
        }
        for (Fingerprint part : known) {
            if (!agreesWith(part)) {
                throw refusal(
                        "lines " + (part.from() + 1) + " to " + part.to() + " are not what the name has published");
            }
        }
        if (lastBatch != null) {
            if (wantsMore() || !agreesWith(lastBatch)) {
                throw uncheckable("the last run ended after " + count + " lines, which can only be checked together"
                        + " with those up to " + lastBatch.to() + ", and these are not what it had");
            }
            known.add(lastBatch);
        }
        long uncovered = count - covered(known);
        if (uncovered > 0 && !trusted) {
            throw uncheckable(uncovered + " of the " + count + " lines to skip cannot be checked, since their publisher"
                    + " kept no fingerprint and they were not found in the log within --timeout");
        }
        return new Fingerprint(0, count, sumAt(count));
    }

    private boolean agreesWith(Fingerprint part) {
        return sumAt(part.to()) - sumAt(part.from()) == part.sum();
    }

    /** How many of the lines to skip lie in some of these. */
    private long covered(List<Fingerprint> parts) {
        long covered = 0;
        long coveredTo = 0;
        for (Fingerprint part :
                parts.stream().sorted(Comparator.comparing(Fingerprint::from)).toList()) {
            covered += Math.max(0, Math.min(count, part.to()) - Math.max(coveredTo, part.from()));
            coveredTo = Math.max(coveredTo, part.to());
        }
        return covered;
    }

    private void noteSum() {
        sums.put(input.to(), input.sum());
        nextSumAt = Objects.requireNonNullElse(sums.higherKey(input.to()), -1L);
    }

    private long sumAt(long lines) {
        return Objects.requireNonNull(sums.get(lines));
    }
}
