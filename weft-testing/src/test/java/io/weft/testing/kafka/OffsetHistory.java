package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.kafka.OffsetModel.Entry;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * What listeners have answered, with what was known when each request began and ended. Once the log is at rest, every answer is
 * checked against an {@link OffsetModel} of it.
 */
final class OffsetHistory {
    private final List<Consumer<OffsetModel>> checks = new ArrayList<>();
    private final Map<String, Long> sentAt = new HashMap<>();
    private final Map<TopicPartition, Long> highestLatest = new HashMap<>();
    private final Map<TopicPartition, Long> highestEarliest = new HashMap<>();
    private final Map<TopicPartition, Long> askedFloors = new HashMap<>();
    private final Map<TopicPartition, Long> sureFloors = new HashMap<>();
    private final Map<String, Integer> counts = new TreeMap<>();
    private long clock;
    private long end;
    private long askedStart;
    private long sureStart;

    /**
     * What an answer about a partition must take in, since it was so before the request.
     *
     * @param start the position below which its records were gone
     */
    record Before(TopicPartition partition, long start, long end, long earliest, long latest) {}

    Before before(TopicPartition partition) {
        return new Before(
                partition,
                Math.max(sureStart, sureFloors.getOrDefault(partition, 0L)),
                end,
                highestEarliest.getOrDefault(partition, 0L),
                highestLatest.getOrDefault(partition, 0L));
    }

    /** A value for a record that is about to be sent. */
    String newValue() {
        String value = "v" + ++clock;
        sentAt.put(value, clock);
        return value;
    }

    void onOrdered(long position) {
        end = Math.max(end, position + 1);
    }

    /** Returns what to run once the trim has succeeded. */
    Runnable onTrimAsked(long position) {
        askedStart = Math.max(askedStart, position);
        return () -> {
            sureStart = Math.max(sureStart, position);
            count("trim");
        };
    }

    Runnable onFloorAsked(TopicPartition partition, long position) {
        askedFloors.merge(partition, position, Math::max);
        return () -> {
            sureFloors.merge(partition, position, Math::max);
            count("floor");
        };
    }

    void onProduced(TopicPartition partition, List<String> values, long offset) {
        highestLatest.merge(partition, offset + values.size(), Math::max);
        note("produce", model -> {
            Entry first = model.withValue(values.get(0));
            assertThat(first.partition()).isEqualTo(partition);
            assertThat(model.from(partition, offset, values.size()))
                    .extracting(Entry::value)
                    .isEqualTo(values);
            assertThat(offset).isEqualTo(first.offset());
        });
    }

    void onLatest(Before before, long latest) {
        long now = clock;
        highestLatest.merge(before.partition, latest, Math::max);
        note("latest", model -> {
            assertThat(latest)
                    .as("latest, after %s", before)
                    .isGreaterThanOrEqualTo(Math.max(before.latest, model.afterLast(before.partition, before.end)));
            if (latest > 0) {
                assertThat(model.from(before.partition, latest - 1, 1))
                        .as("the record below the latest offset %d of %s", latest, before.partition)
                        .singleElement()
                        .matches(last -> last.offset() == latest - 1 && sentAt.getOrDefault(last.value(), 0L) <= now);
            }
        });
    }

    void onEarliest(Before before, long earliest) {
        long gone = highestStart(before.partition);
        highestEarliest.merge(before.partition, earliest, Math::max);
        note(
                "earliest",
                model -> assertThat(earliest)
                        .as("earliest, after %s", before)
                        .isBetween(
                                Math.max(before.earliest, model.afterLast(before.partition, before.start)),
                                model.afterLast(before.partition, gone)));
    }

    /** The answer must be the first kept record that is as late. */
    void onTime(Before before, long timeMs, long offset, long timestampMs) {
        long gone = highestStart(before.partition);
        note("time", model -> {
            long position = offset < 0
                    ? before.end
                    : found(model, before, offset, timestampMs).position();
            assertThat(offset < 0 || timestampMs >= timeMs).isTrue();
            assertThat(model.between(before.partition, gone, position))
                    .as("before offset %d, for the time %d", offset, timeMs)
                    .noneMatch(entry -> entry.timestampMs() >= timeMs);
        });
    }

    void onLatestTime(Before before, long offset, long timestampMs) {
        long gone = highestStart(before.partition);
        note("latest time", model -> {
            long position =
                    offset < 0 ? 0 : found(model, before, offset, timestampMs).position();
            assertThat(model.between(before.partition, gone, before.end))
                    .as("beside offset %d, whose time %d is the highest", offset, timestampMs)
                    .noneMatch(entry -> entry.timestampMs() > timestampMs
                            || (entry.timestampMs() == timestampMs && entry.position() < position));
        });
    }

    void onFetched(Before before, Fetched fetched) {
        long gone = highestStart(before.partition);
        if (fetched.error() == Errors.OFFSET_OUT_OF_RANGE) {
            note(
                    "out of range",
                    model -> assertThat(fetched.from())
                            .as("%s", fetched)
                            .isLessThan(model.afterLast(before.partition, gone)));
        } else if (fetched.error() == Errors.NONE) {
            note("fetch", model -> {
                assertThat(fetched.from())
                        .as("%s was not out of range", fetched)
                        .isGreaterThanOrEqualTo(model.afterLast(before.partition, before.start));
                assertThat(fetched.records())
                        .as("from offset %d of %s", fetched.from(), before.partition)
                        .isEqualTo(model
                                .from(
                                        before.partition,
                                        fetched.from(),
                                        fetched.records().size())
                                .stream()
                                .map(entry -> new Seen(entry.offset(), entry.position(), entry.timestampMs()))
                                .toList());
            });
            if (fetched.watermark() >= 0) {
                assertThat(fetched.watermark())
                        .isGreaterThanOrEqualTo(fetched.records().isEmpty() ? 0 : fetched.next());
                onLatest(before, fetched.watermark());
            }
        } else {
            assertThat(fetched.error().exception()).isInstanceOf(RetriableException.class);
        }
    }

    void check(OffsetModel model) {
        checks.forEach(check -> check.accept(model));
    }

    /** How many answers of each kind it has. */
    Map<String, Integer> counts() {
        return counts;
    }

    private static Entry found(OffsetModel model, Before before, long offset, long timestampMs) {
        Entry entry = model.from(before.partition, offset, 1).get(0);
        assertThat(List.of(entry.offset(), entry.timestampMs())).containsExactly(offset, timestampMs);
        assertThat(entry.position()).isGreaterThanOrEqualTo(before.start);
        return entry;
    }

    private long highestStart(TopicPartition partition) {
        return Math.max(askedStart, askedFloors.getOrDefault(partition, 0L));
    }

    private void note(String kind, Consumer<OffsetModel> check) {
        count(kind);
        checks.add(check);
    }

    private void count(String kind) {
        counts.merge(kind, 1, Integer::sum);
    }
}
