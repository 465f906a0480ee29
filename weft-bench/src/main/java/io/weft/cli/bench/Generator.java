package io.weft.cli.bench;

import io.weft.cli.check.History;
import io.weft.cli.check.Outcome;
import io.weft.protocol.time.Times;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One thread that drives some of the publishers, and owns all their state. The client's threads only stamp an outcome
 * with the time and put it in the inbox.
 *
 * <p>A batch that cannot be sent when it is due waits in its own publisher's backlog, at 16 bytes, with its clock
 * running, and holds up no other publisher. A publisher that ends is replaced, and its backlog goes to the new one.
 */
final class Generator {
    private static final int OPENS_AT_ONCE = 2000;
    private static final int BATCHES_PER_TURN = 256;
    /** This many publishers are read ahead of their use, so that their cache misses overlap. */
    private static final int RUN = 32;

    private static final long RETRY_NS = 100_000;
    /**
     * Waking costs as much as making ten small batches. So a thread whose batches fall due within {@link #RETRY_NS} of each
     * other sleeps at least this long. Their clocks run meanwhile.
     */
    private static final long BUSY_SLEEP_NS = 4 * RETRY_NS;

    private static final long IDLE_NS = 5_000_000;

    private final Run run;
    private final Mix mix;
    private final SplittableRandom random;
    private final Weighted publishers;
    private final double share;
    private final double meanBatch;
    private final long inFlightLimitBytes;
    private final List<Slot> slots = new ArrayList<>();
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final Queue<Answer> answers = new MpscUnboundedAtomicArrayQueue<>(1024);
    private final Answer[] answersAhead = new Answer[RUN];
    private final Slot[] slotsAhead = new Slot[RUN];
    private final Queue<Slot> waiting = new ArrayDeque<>();
    private final List<Slot> blocked = new ArrayList<>();
    private final List<Identity> retiring = new ArrayList<>();
    private final Payloads payloads;
    private final History history;
    private final Tally tally = new Tally();
    private Interval window = new Interval(0, 0, 0);
    private Tally.Ticker ticker;
    private long inFlightBytes;
    private final long[] newlyAcknowledged;
    private int opening;
    private long nextRetryNs;
    private @Nullable Throwable openFailure;
    private int nextSlot = RUN;

    /** Keeps the compiler from dropping the reads ahead. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    Generator(Run run, Mix mix, PublisherCrowd crowd, long inFlightLimitBytes, SplittableRandom random) {
        this.run = run;
        this.mix = mix;
        this.random = random;
        share = crowd.share();
        meanBatch = crowd.meanBatch();
        this.inFlightLimitBytes = inFlightLimitBytes;
        publishers = new Weighted(crowd.frequencies());
        newlyAcknowledged = new long[run.workload.tags()];
        payloads = new Payloads(run.workload.get(Workload.COMPRESSIBLE));
        history = run.history.stream();
        ticker = new Tally.Ticker(run.timeline, window);
        for (int batch : crowd.batches()) {
            Slot slot = new Slot(batch);
            slots.add(slot);
            tally.accounts.add(slot.account);
        }
    }

    /** Opens every publisher, or throws the client's reason. */
    void openAll() {
        for (int next = 0; (next < slots.size() || opening > 0) && !run.isAborted(); ) {
            if (next < slots.size() && opening < OPENS_AT_ONCE) {
                open(slots.get(next++));
            } else if (!takeInbox()) {
                LockSupport.parkNanos(RETRY_NS);
            }
            if (openFailure != null) {
                throw new CompletionException(openFailure);
            }
        }
    }

    Tally drive() {
        window = run.window.join();
        ticker = new Tally.Ticker(run.timeline, window);
        run.sleepUntil(window.startNs());
        int rate = run.workload.get(Workload.RATE);
        double batchesPerS = share * rate / meanBatch;
        Schedule schedule = new Schedule(run.workload, batchesPerS, random.split());
        long leastSleepNs = batchesPerS * RETRY_NS > 1e9 ? BUSY_SLEEP_NS : 0;
        double churnPerNs =
                run.workload.get(Workload.CHURN) / 1e9 * slots.size() / run.workload.get(Workload.PUBLISHERS);
        long churned = 0;
        long dueNs = window.startNs() + (rate == 0 ? 0 : schedule.nextNs());
        long deadlineNs = window.toNs() + run.drainNs();
        for (long nowNs = System.nanoTime(); nowNs < deadlineNs && !run.isAborted(); nowNs = System.nanoTime()) {
            boolean busy = tend(nowNs);
            boolean paused = rate == 0 && readersAreFarBehind();
            for (int i = 0; i < BATCHES_PER_TURN && !paused; i++) {
                if (rate == 0 ? nowNs >= window.toNs() || !hasRoom() : dueNs > nowNs || dueNs >= window.toNs()) {
                    break;
                }
                Slot slot = drawSlot();
                if (rate > 0) {
                    onDue(slot, dueNs);
                    dueNs = window.startNs() + schedule.nextNs();
                    busy = true;
                } else if (!slot.waiting) {
                    onDue(slot, System.nanoTime());
                    busy = true;
                }
            }
            for (; churned < (Math.min(nowNs, window.toNs()) - window.startNs()) * churnPerNs; churned++) {
                open(slots.get(random.nextInt(slots.size())));
            }
            boolean allDue = rate == 0 ? nowNs >= window.toNs() : dueNs >= window.toNs();
            if (allDue && inFlightBytes == 0 && waiting.isEmpty()) {
                break;
            }
            if (!busy) {
                long idleNs = rate == 0 || !waiting.isEmpty() ? RETRY_NS : IDLE_NS;
                LockSupport.parkNanos(
                        rate == 0 || allDue ? idleNs : Math.min(idleNs, Math.max(leastSleepNs, dueNs - nowNs)));
            }
        }
        for (; rate > 0 && dueNs < window.toNs() && !run.isAborted(); dueNs = window.startNs() + schedule.nextNs()) {
            int batch = drawSlot().batch;
            tally.offered += window.contains(dueNs) ? batch : 0;
            onUnsent(dueNs, batch, deadlineNs); // This thread could not keep up.
        }
        giveUp();
        run.sleepUntil(window.toNs());
        return tally;
    }

    /** Takes outcomes, and goes back to the publishers that wait. Returns whether there were outcomes. */
    private boolean tend(long nowNs) {
        boolean any = takeInbox();
        ticker.at(nowNs);
        if (nowNs >= nextRetryNs) {
            sendBacklogs();
            retiring.removeIf(identity -> identity.flights.isEmpty() && close(identity));
            nextRetryNs = System.nanoTime() + RETRY_NS;
        }
        return any;
    }

    private boolean takeInbox() {
        int taken = 0;
        for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
            task.run();
            taken++;
        }
        while (answers.peek() != null) {
            taken += takeAnswers();
        }
        return taken > 0;
    }

    private int takeAnswers() {
        int count = 0;
        while (count < RUN && answers.peek() != null) {
            answersAhead[count++] = answers.remove();
        }
        for (int i = 0; i < count; i++) {
            sink += answersAhead[i].flight.sentNs;
        }
        for (int i = 0; i < count; i++) {
            Identity identity = answersAhead[i].flight.identity;
            sink += identity.slot.lastAckNs + (identity.flights.peek() == null ? 0 : 1);
        }
        for (int i = 0; i < count; i++) {
            Answer answer = answersAhead[i];
            onOutcome(answer.flight, answer.messages, answer.outcome, answer.position, answer.timeNs);
        }
        return count;
    }

    private Slot drawSlot() {
        if (nextSlot == RUN) {
            nextSlot = 0;
            for (int i = 0; i < RUN; i++) {
                slotsAhead[i] = slots.get(publishers.draw(random));
            }
            for (Slot slot : slotsAhead) {
                Identity identity = slot.identity;
                sink += identity == null ? 0 : identity.flights.size();
            }
            for (Slot slot : slotsAhead) {
                sink += slot.identity == null ? 0 : slot.identity.sender.touch();
            }
        }
        return slotsAhead[nextSlot++];
    }

    private boolean readersAreFarBehind() {
        long lag = run.readerLag.after(newlyAcknowledged);
        return lag > mix.messagesIn(inFlightLimitBytes / share, meanBatch);
    }

    private boolean hasRoom() {
        return inFlightBytes < inFlightLimitBytes;
    }

    private void onDue(Slot slot, long dueNs) {
        tally.offered += window.contains(dueNs) ? slot.batch : 0;
        slot.account.wanted += slot.batch;
        slot.account.wantedEarly += dueNs - window.fromNs() < window.toNs() - dueNs ? slot.batch : 0;
        for (int left = slot.batch; left > 0; left -= mix.mostInBatch()) {
            int messages = Math.min(left, mix.mostInBatch());
            Identity identity = slot.identity;
            if (slot.waiting || identity == null || !hasRoom() || !waiting.isEmpty() && mustQueue()) {
                slot.backlog.add(dueNs, messages);
                await(slot);
            } else if (!send(identity, build(identity, dueNs, messages))) {
                await(slot);
            }
        }
    }

    /** Near the limit, room goes to those who have waited for it. */
    private boolean mustQueue() {
        return inFlightBytes > inFlightLimitBytes / 2;
    }

    private void await(Slot slot) {
        if (!slot.waiting) {
            slot.waiting = true;
            waiting.add(slot);
        }
    }

    /** Each turn is one batch. Longer ones would make a round take seconds, which would count as the cluster's stall. */
    private void sendBacklogs() {
        for (int turns = waiting.size() + BATCHES_PER_TURN; turns > 0 && !waiting.isEmpty() && hasRoom(); turns--) {
            Slot slot = waiting.remove();
            if (!sendOldest(slot)) {
                blocked.add(slot);
            } else if (slot.backlog.isEmpty()) {
                slot.waiting = false;
            } else {
                waiting.add(slot);
            }
        }
        waiting.addAll(blocked);
        blocked.clear();
    }

    /** Returns false if the publisher can take nothing now. */
    private boolean sendOldest(Slot slot) {
        Identity identity = slot.identity;
        if (identity == null) {
            if (System.nanoTime() >= slot.reopenNs) {
                open(slot);
            }
            return false;
        }
        if (identity.refused != null) {
            return send(identity, identity.refused);
        }
        return slot.backlog.isEmpty() || send(identity, build(identity, slot.backlog.dueNs(), slot.backlog.remove()));
    }

    private Flight build(Identity identity, long dueNs, int messages) {
        Flight flight = new Flight(identity, dueNs, messages, mix.drawTopic(random));
        for (int i = 0; i < messages; i++) {
            int bytes = mix.drawBytes(random);
            payloads.make(identity.number, flight.sequence + i, flight.topic, dueNs, mix.drawKey(random), bytes);
            identity.sender.add(flight.topic, payloads.key(), payloads.value(), bytes);
            flight.bytes += bytes;
        }
        return flight;
    }

    private boolean send(Identity identity, Flight flight) {
        flight.sentNs = System.nanoTime();
        if (!identity.sender.trySend(flight)) {
            identity.refused = flight;
            return false;
        }
        identity.refused = null;
        identity.nextSequence += flight.messages;
        identity.flights.add(flight);
        inFlightBytes += flight.bytes + Mix.BATCH_OVERHEAD_BYTES;
        if (window.contains(flight.dueNs)) {
            Tally.record(tally.sendLag, flight.sentNs - flight.dueNs, flight.messages);
        }
        return true;
    }

    private void onOutcome(Flight flight, int messages, Outcome outcome, long position, long timeNs) {
        Identity identity = flight.identity;
        history.published(
                identity.number,
                flight.sequence + flight.answered,
                messages,
                flight.topic % Long.SIZE,
                History.NO_DIGEST,
                outcome,
                position,
                flight.sentNs,
                timeNs);
        flight.answered += messages;
        if (flight.answered >= flight.messages && identity.flights.remove(flight)) {
            inFlightBytes -= flight.bytes + Mix.BATCH_OVERHEAD_BYTES;
        }
        Slot slot = identity.slot;
        noteStall(slot, flight.dueNs, timeNs);
        if (window.contains(flight.dueNs)) {
            Tally.record(tally.ack, timeNs - flight.dueNs, messages);
        }
        if (outcome == Outcome.ACKNOWLEDGED) {
            newlyAcknowledged[flight.topic % Long.SIZE] += messages;
            slot.lastAckNs = timeNs;
            slot.failingSinceNs = Long.MAX_VALUE;
            Tally.record(ticker.at(timeNs).ack, timeNs - flight.dueNs, messages);
            if (window.contains(timeNs)) {
                tally.acked += messages;
                tally.ackedBytes += flight.bytes * messages / flight.messages;
                slot.account.acked += messages;
            } else if (timeNs < window.fromNs()) {
                slot.account.wanted -= messages;
                slot.account.wantedEarly -= messages;
            }
            return;
        }
        slot.failingSinceNs = Math.min(slot.failingSinceNs, flight.dueNs);
        if (outcome == Outcome.UNKNOWN && slot.identity == identity) {
            replace(slot, null);
        }
    }

    /** A publisher is stalled while it has something due and gets no acknowledgement. */
    private void noteStall(Slot slot, long dueNs, long timeNs) {
        long sinceNs = Math.max(Math.min(dueNs, slot.failingSinceNs), Math.max(slot.lastAckNs, window.fromNs()));
        tally.publisherStallNs = Math.max(tally.publisherStallNs, timeNs - sinceNs);
    }

    /** Opens a new publisher for the slot. One that is there carries on until then. */
    private void open(Slot slot) {
        if (slot.opening) {
            return;
        }
        slot.opening = true;
        opening++;
        CompletableFuture<Driver.Sender> opened = run.driver.openSender();
        opened.whenComplete((sender, failure) -> inbox.add(() -> {
            slot.opening = false;
            opening--;
            if (failure == null) {
                replace(slot, new Identity(slot, run.newIdentity(), sender));
            } else if (run.window.isDone()) {
                slot.reopenNs = System.nanoTime() + Times.TICK_NS;
                run.onClientError(tally, failure);
            } else {
                openFailure = failure;
            }
        }));
    }

    private void replace(Slot slot, @Nullable Identity successor) {
        Identity old = slot.identity;
        slot.identity = successor;
        if (old != null) {
            if (old.refused != null) {
                slot.backlog.addFirst(old.refused.dueNs, old.refused.messages);
            }
            retiring.add(old);
        }
    }

    /** Charges whatever is left with the time that it has waited so far. */
    private void giveUp() {
        takeInbox();
        long nowNs = System.nanoTime();
        for (Slot slot : slots) {
            replace(slot, null);
            while (!slot.backlog.isEmpty()) {
                noteStall(slot, slot.backlog.dueNs(), nowNs);
                onUnsent(slot.backlog.dueNs(), slot.backlog.remove(), nowNs);
            }
        }
        for (Identity identity : retiring) {
            for (Flight flight : List.copyOf(identity.flights)) {
                tally.unanswered += flight.messages - flight.answered;
                onOutcome(flight, flight.messages - flight.answered, Outcome.UNKNOWN, -1, nowNs);
            }
            close(identity);
        }
        ticker.flush();
    }

    private void onUnsent(long dueNs, int messages, long nowNs) {
        tally.unsent += messages;
        if (window.contains(dueNs)) {
            Tally.record(tally.ack, nowNs - dueNs, messages);
        }
    }

    private boolean close(Identity identity) {
        history.finished(identity.number);
        identity.sender.close();
        return true;
    }

    /** A place in the workload, which a succession of publishers fills. */
    private static final class Slot {
        final DueBatches backlog = new DueBatches();
        final Fairness.Account account = new Fairness.Account();
        final int batch;

        @Nullable
        Identity identity;

        boolean waiting;
        boolean opening;
        long reopenNs = Long.MIN_VALUE;
        long lastAckNs = Long.MIN_VALUE;
        long failingSinceNs = Long.MAX_VALUE;

        Slot(int batch) {
            this.batch = batch;
        }
    }

    private static final class Identity {
        final Slot slot;
        final long number;
        final Driver.Sender sender;
        final Queue<Flight> flights = new ArrayDeque<>(2);
        long nextSequence;
        /** Built, and still with the sender, which had no room for it. */
        @Nullable
        Flight refused;

        Identity(Slot slot, long number, Driver.Sender sender) {
            this.slot = slot;
            this.number = number;
            this.sender = sender;
        }
    }

    private record Answer(Flight flight, int messages, Outcome outcome, long position, long timeNs) {}

    private final class Flight implements Driver.Answers {
        final Identity identity;
        final long sequence;
        final long dueNs;
        final int messages;
        final int topic;
        long bytes;
        long sentNs;
        int answered;

        Flight(Identity identity, long dueNs, int messages, int topic) {
            this.identity = identity;
            this.sequence = identity.nextSequence;
            this.dueNs = dueNs;
            this.messages = messages;
            this.topic = topic;
        }

        @Override
        public void onOutcome(int count, Outcome outcome, long firstPosition) {
            answers.add(new Answer(this, count, outcome, firstPosition, System.nanoTime()));
        }
    }
}
