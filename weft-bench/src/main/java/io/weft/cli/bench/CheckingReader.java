package io.weft.cli.bench;

import io.weft.cli.check.History;
import io.weft.protocol.time.Times;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One member of a reader, on a thread of its own. It checks every byte that it gets, and records and times messages a
 * run at a time: consecutive positions that hold consecutive messages of one publisher, due together.
 */
final class CheckingReader implements Driver.Deliveries {
    private static final Duration POLL = Duration.ofMillis(50);

    private final Run run;
    private final List<String> topics;
    private final Driver.Subscription subscription;
    private final int member;
    private final boolean late;
    private final boolean laggard;
    private final AtomicLongArray membersBehind;
    private final History history;
    private final Payloads payloads = new Payloads();
    private final Tally tally = new Tally();
    private Driver.Source source;
    private long reader;
    private Interval window = new Interval(0, 0, 0);
    private Tally.Ticker ticker;
    private long newlyPassed;
    private long lastDeliveryNs = Long.MIN_VALUE;

    private long lastDueNs;

    private long position;
    private int messages;
    private long bytes;
    private long publisher;
    private long sequence;
    private long dueNs;

    /** @param membersBehind shared by the reader's members: how far each is from the end, once that is known */
    CheckingReader(Run run, Driver.Subscription subscription, int member, AtomicLongArray membersBehind) {
        this.run = run;
        topics = Mix.topics(run.workload);
        this.subscription = subscription;
        this.member = member;
        late = subscription.index() < run.workload.get(Workload.LATE_READERS);
        laggard = subscription.index() < run.workload.laggards();
        this.membersBehind = membersBehind;
        membersBehind.set(member, Long.MAX_VALUE);
        history = run.history.stream();
        ticker = new Tally.Ticker(run.timeline, window);
        source = run.driver.openSource(subscription, member);
        recordOpening();
    }

    private void recordOpening() {
        reader = run.newIdentity();
        String group = subscription.kind() == Workload.Read.PLAIN ? "" : subscription.name();
        history.readerOpened(reader, group, !isExclusive(), subscription.tags(), source.from());
    }

    private boolean isExclusive() {
        return subscription.kind() == Workload.Read.PLAIN || subscription.kind() == Workload.Read.GROUP;
    }

    Tally follow() {
        try {
            window = run.window.join();
            ticker = new Tally.Ticker(run.timeline, window);
            if (late) {
                run.sleepUntil(window.fromNs());
            }
            lastDueNs = window.startNs();
            int crashes = 0;
            while (readerBehind() > 0 && System.nanoTime() < run.readersDeadlineNs() && !run.isAborted()) {
                if (laggard && !late && crashNs(crashes) < Math.min(System.nanoTime(), window.toNs())) {
                    crashes++;
                    source.crash();
                    source = run.driver.openSource(subscription, member);
                    recordOpening();
                }
                poll();
            }
            finish(readerBehind());
            return tally;
        } finally {
            source.close();
        }
    }

    /** One member dies each second. The crashing readers take turns, and so do the members of each. */
    private long crashNs(int earlierCrashes) {
        long turn = (long) earlierCrashes * subscription.members() + member;
        int place = subscription.index() - run.workload.get(Workload.LATE_READERS);
        return window.fromNs() + (turn * run.workload.get(Workload.CRASHING_READERS) + place) * Interval.SECOND_NS;
    }

    private void poll() {
        try {
            source.poll(POLL, this);
            endRun();
            if (run.readersDeadlineNs() != Long.MAX_VALUE) {
                membersBehind.set(member, source.behind());
            }
        } catch (RuntimeException e) {
            endRun();
            run.onClientError(tally, e);
            LockSupport.parkNanos(Times.TICK_NS);
        }
        run.readerLag.onPassed(subscription.index(), newlyPassed);
        newlyPassed = 0;
        long nowNs = System.nanoTime();
        Tally.Second second = ticker.at(nowNs);
        // One that gets nothing is behind too, unless it may only be standing by.
        if (late && (subscription.members() == 1 || !isExclusive())) {
            second.lateNs = Math.max(second.lateNs, Math.min(nowNs, window.toNs()) - lastDueNs);
        }
    }

    /** An exclusive group is as far on as its active member, and one that shares as its slowest. */
    private long readerBehind() {
        long behind = membersBehind.get(0);
        for (int i = 1; i < membersBehind.length(); i++) {
            behind = isExclusive() ? Math.min(behind, membersBehind.get(i)) : Math.max(behind, membersBehind.get(i));
        }
        return behind;
    }

    private void finish(long behind) {
        if (isExclusive() || behind == 0) {
            history.reached(reader, isExclusive() ? source.position() : source.end());
        }
        if (behind > 0) {
            long nowNs = System.nanoTime();
            tally.readerStallNs = Math.max(tally.readerStallNs, nowNs - Math.max(lastDeliveryNs, window.fromNs()));
            if (member == 0) {
                // A reader that could not learn where the end is counts as one message short.
                onUndelivered(behind == Long.MAX_VALUE ? 1 : behind, nowNs - window.toNs());
            }
        }
        ticker.flush();
    }

    @Override
    public void onMessage(long at, String topic, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        Payloads.Finding finding = payloads.check(key, value);
        boolean foreign = finding == Payloads.Finding.FOREIGN;
        if (!foreign && (finding == Payloads.Finding.DAMAGED || !isItsTopic(topic))) {
            history.damaged(reader, at);
        }
        long itsPublisher = foreign ? History.FOREIGN : payloads.publisher();
        long itsSequence = foreign ? at : payloads.sequence();
        long itsDueNs = foreign ? 0 : payloads.dueNs();
        if (at != position + messages
                || itsPublisher != publisher
                || itsSequence != sequence + messages
                || itsDueNs != dueNs
                || messages == 0) {
            endRun();
            position = at;
            publisher = itsPublisher;
            sequence = itsSequence;
            dueNs = itsDueNs;
        }
        messages++;
        bytes += value == null ? 0 : value.remaining();
    }

    private boolean isItsTopic(String topic) {
        return payloads.tag() < topics.size() && topic.equals(topics.get(payloads.tag()));
    }

    @Override
    public void onTrimmed(long missed, long firstKept) {
        endRun();
        history.trimmed(reader, firstKept);
        newlyPassed += missed;
        onUndelivered(missed, System.nanoTime() - Math.max(lastDeliveryNs, window.startNs()));
    }

    private void onUndelivered(long positions, long waitedAtLeastNs) {
        tally.gaps.add(new Tally.Gap(subscription, reader, positions, waitedAtLeastNs));
    }

    private void endRun() {
        if (messages == 0) {
            return;
        }
        long nowNs = System.nanoTime();
        history.read(reader, position, messages, publisher, sequence, History.NO_DIGEST);
        Tally.Second second = ticker.at(nowNs);
        second.delivered += messages;
        if (window.contains(nowNs)) {
            tally.delivered += messages;
            tally.deliveredBytes += bytes;
        }
        // Another process's due times are on another clock, so all that is known is the time between deliveries.
        long waitingSinceNs = lastDeliveryNs == Long.MIN_VALUE ? nowNs : lastDeliveryNs;
        if (run.canTime(publisher) && laggard) {
            lastDueNs = dueNs;
            second.lateNs = Math.max(second.lateNs, nowNs - dueNs);
        } else if (run.canTime(publisher)) {
            newlyPassed += messages;
            waitingSinceNs = Math.max(lastDeliveryNs, dueNs);
            Tally.record(second.delivery, nowNs - dueNs, messages);
            second.deliveryMaxNs = Math.max(second.deliveryMaxNs, nowNs - dueNs);
            if (window.contains(dueNs)) {
                Tally.record(tally.delivery, nowNs - dueNs, messages);
            }
        }
        if (!laggard) {
            tally.readerStallNs = Math.max(tally.readerStallNs, nowNs - Math.max(waitingSinceNs, window.fromNs()));
        }
        lastDeliveryNs = nowNs;
        messages = 0;
        bytes = 0;
    }
}
