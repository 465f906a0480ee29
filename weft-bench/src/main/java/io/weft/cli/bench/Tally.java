package io.weft.cli.bench;

import io.weft.cli.check.Checker;
import io.weft.cli.check.History;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * What was counted and timed. Each thread of a run fills one of its own, and they are added up. Times are in
 * microseconds. Rates count what <em>finished</em> in the window, and latencies what <em>fell due</em> in it.
 */
final class Tally {
    final Histogram ack = new Histogram(3);
    final Histogram delivery = new Histogram(3);
    final Histogram sendLag = new Histogram(3);
    final List<Fairness.Account> accounts = new ArrayList<>();
    final List<Gap> gaps = new ArrayList<>();
    long offered;
    long acked;
    long ackedBytes;
    long delivered;
    long deliveredBytes;
    long unsent;
    long unanswered;
    long undelivered;
    long clientErrors;
    long publisherStallNs;
    long readerStallNs;

    /** Positions that a member of a reader lost to retention, or had not reached at the end. */
    record Gap(Driver.Subscription subscription, long reader, long positions, long waitedAtLeastNs) {}

    static void record(Histogram histogram, long latencyNs, long messages) {
        histogram.recordValueWithCount(Math.max(0, latencyNs) / 1000, messages);
    }

    void add(Tally other) {
        ack.add(other.ack);
        delivery.add(other.delivery);
        sendLag.add(other.sendLag);
        accounts.addAll(other.accounts);
        offered += other.offered;
        acked += other.acked;
        ackedBytes += other.ackedBytes;
        delivered += other.delivered;
        deliveredBytes += other.deliveredBytes;
        unsent += other.unsent;
        unanswered += other.unanswered;
        gaps.addAll(other.gaps);
        clientErrors += other.clientErrors;
        publisherStallNs = Math.max(publisherStallNs, other.publisherStallNs);
        readerStallNs = Math.max(readerStallNs, other.readerStallNs);
    }

    /**
     * Counts and times the messages in the gaps. Only the history shows how many of them passed a reader's filter, or were not
     * read by another member. It knows this process's messages alone, so a reader with a gap is at least one short.
     */
    void countUndelivered(Checker history) {
        gaps.stream().collect(Collectors.groupingBy(Gap::subscription)).forEach((subscription, its) -> {
            long positions = Math.max(1, its.stream().mapToLong(Gap::positions).sum());
            boolean wantsAll = subscription.tags() == History.ALL_TAGS && subscription.members() == 1;
            long messages = wantsAll ? positions : Math.max(1, history.missedBy(its.get(0).reader));
            undelivered += messages;
            for (Gap gap : its) {
                record(delivery, gap.waitedAtLeastNs, Math.round((double) gap.positions / positions * messages));
            }
        });
    }

    /** The run second by second, by when things finished. Shared by all threads. A second costs about 40 KiB. */
    static final class Timeline {
        private final TreeMap<Integer, Second> seconds = new TreeMap<>();

        synchronized void add(int number, Second part) {
            Second whole = seconds.computeIfAbsent(number, unused -> new Second());
            whole.ack.add(part.ack);
            whole.delivery.add(part.delivery);
            whole.delivered += part.delivered;
            whole.deliveryMaxNs = Math.max(whole.deliveryMaxNs, part.deliveryMaxNs);
            whole.lateNs = Math.max(whole.lateNs, part.lateNs);
        }

        synchronized Result.Second at(int number) {
            Second second = seconds.getOrDefault(number, new Second());
            return new Result.Second(
                    number,
                    second.ack.getTotalCount(),
                    second.delivered,
                    second.ack.getValueAtPercentile(99) / 1e3,
                    second.ack.getMaxValue() / 1e3,
                    second.delivery.getValueAtPercentile(99) / 1e3,
                    second.deliveryMaxNs / 1000 / 1e3,
                    second.lateNs / 1000 / 1e3);
        }

        synchronized List<Result.Second> all() {
            return seconds.keySet().stream().map(this::at).toList();
        }
    }

    static final class Second {
        final Histogram ack = new Histogram(2);
        final Histogram delivery = new Histogram(2);
        long delivered;
        long deliveryMaxNs;
        long lateNs;
    }

    /** One thread's part of the current second, which it hands to the timeline when the second is over. */
    static final class Ticker {
        private final Timeline timeline;
        private final Interval window;
        private Second second = new Second();
        private int number;

        Ticker(Timeline timeline, Interval window) {
            this.timeline = timeline;
            this.window = window;
            number = window.second(window.startNs());
        }

        Second at(long timeNs) {
            if (window.second(timeNs) > number) {
                flush();
                number = window.second(timeNs);
            }
            return second;
        }

        void flush() {
            timeline.add(number, second);
            second = new Second();
        }
    }
}
