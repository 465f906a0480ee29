package io.weft.client.publish;

import io.weft.client.publish.Batch.State;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One publisher's state machine. It owns the batches from when they leave the {@link Outbox} until their outcomes are
 * delivered, and keeps these true:
 *
 * <ul>
 *   <li>Batches are numbered in send order, and keep their identity, number and bytes however often they are sent. Only
 *       the {@link Splitter} changes their boundaries. They move to a new identity only if the old one can order none of them.
 *   <li>Outcomes are delivered in that order, and confirmed to the shard only afterwards.
 *   <li>A batch is reported lost only on its shard's word, or if it never left this process, or its identity had expired before it did.
 *   <li>After an unknown outcome, no batch is acknowledged.
 * </ul>
 *
 * <p>Only the oldest batch has a deadline. An idle publisher has no timer, and only {@link IdleRenewals} visits it.
 */
public final class Pipeline implements Waiters.Waiter, Batch.Owner {
    private static final int QUIET_BATCHES = 3;

    private final PipelineHome home;
    private final Brokers brokers;
    private final Loop loop;
    private final Options options;
    private final Outbox outbox;
    private final LinkPool links;
    private final BrokerChooser chooser;
    private final InFlight inFlight;
    private final CreditRequests requests = new CreditRequests(this);
    private final Deadlines deadlines;
    private final Retries retries;
    private final DeadlineTimer deadline;
    private final DeadlineTimer resume;
    private final CompletableFuture<Void> retired = new CompletableFuture<>();

    private volatile PublisherIdentity identity;
    /** While set, the identity has been abandoned, and the window waits to be numbered afresh. */
    private boolean reopening;

    private volatile @Nullable Failure endedBy;
    private long nextSequence;
    private long takenNs;
    private boolean woken;

    Pipeline(
            PipelineHome home,
            Brokers brokers,
            BufferBudget budget,
            Options options,
            PublisherIdentity identity,
            LinkPool links) {
        this.home = home;
        this.brokers = brokers;
        this.loop = brokers.loop;
        this.options = options;
        this.identity = identity;
        this.inFlight = new InFlight(options.keptOutcomes());
        this.links = links;
        this.chooser = new BrokerChooser(brokers, links, options.spread(), options.ownConnections());
        this.outbox = new Outbox(loop, budget, options, () -> home.call(this));
        this.deadlines = new Deadlines(brokers, options, inFlight);
        this.retries = new Retries(this, loop, options, inFlight, outbox, deadlines, home.checksums());
        this.deadline = new DeadlineTimer(brokers.timers, this::onDeadline);
        this.resume = new DeadlineTimer(brokers.timers, this::run);
        if (options.ownConnections()) {
            // Left to the first batch, a crowd that starts together would wait for all of its connections at once.
            chooser.connect(id(), loop.nowNs());
        }
    }

    public Outbox outbox() {
        return outbox;
    }

    /** The current identity, for any thread. */
    public Opened opened() {
        return identity.opened();
    }

    /** For any thread. */
    public boolean hasEnded() {
        return endedBy != null;
    }

    /** From any thread: waits for all outcomes, and then ends the identity if the cluster can be told soon. */
    public CompletableFuture<Void> close() {
        if (outbox.close()) {
            outbox.flush().thenRun(() -> loop.execute(this::retire));
        }
        return retired.copy();
    }

    @Override
    public long id() {
        return opened().publisher();
    }

    @Override
    public long confirmed() {
        return inFlight.confirmed(nextSequence);
    }

    /** Reads this object, so that it is in the cache when it is needed. The result only keeps the reads alive. */
    long touch() {
        return nextSequence + (endedBy == null ? 0 : 1);
    }

    /** The same for its parts. */
    long touchParts() {
        return inFlight.touch() + outbox.touch() + chooser.touch() + deadlines.touch() + deadline.touch() + id();
    }

    InFlight inFlight() {
        return inFlight;
    }

    /** Has {@link #run} called at the end of the turn, when all of the turn's reports are in. */
    @Override
    public void wake() {
        if (!woken) {
            woken = true;
            home.runAfterTurn(this);
        }
    }

    void onWoken() {
        woken = false;
        run();
    }

    @Override
    public void onTurn(Batch batch, Link link, long nowNs) {
        send(batch, link, nowNs);
        if (nextBatch(nowNs) != null) {
            waitAt(link);
        }
        pump(nowNs);
    }

    void onReport(Link link, byte code, long sequence, long value, long nowNs) {
        int index = inFlight.indexOf(sequence);
        if (identity.isAbandoned() || index < 0 || inFlight.get(index).isSettled()) {
            return;
        }
        Batch batch = inFlight.get(index);
        boolean current = link == batch.link;
        switch (code) {
            case Outcomes.ORDERED, Outcomes.STAGED, Outcomes.LOST -> {
                if (current && batch.givenUpFor == null) {
                    link.observe(batch, batch.state == State.SENT, nowNs);
                }
                batch.position = value;
                batch.moveTo(code == Outcomes.LOST ? State.LOST : State.ORDERED);
            }
            case Outcomes.UNKNOWN, Outcomes.FENCED, Outcomes.INVALID, Outcomes.ABORTED -> {
                if (code == Outcomes.INVALID && batch.doubtfulOverlaps-- > 0) {
                    link.question(Submissions.ASK, this, batch);
                } else {
                    deliver(nowNs);
                    onIdentityEnded(batch, code, value, nowNs);
                }
            }
            case Outcomes.HELD, Outcomes.STILL_HELD -> {
                if (current && code == Outcomes.HELD && batch.givenUpFor == null) {
                    link.observeHeld(batch, nowNs);
                }
                deadlines.onMissing(value);
                batch.onHeld(current && code == Outcomes.HELD, brokers.counts);
            }
            case BrokerOutcomes.SHARD_BEHIND -> inFlight.narrowReach(index + 1);
            default -> retries.onSentBack(index, link, new BrokerRefusal(code, value), nowNs);
        }
        wake();
    }

    /** Ends the publisher for a cause outside it. What it had sent has an unknown outcome. */
    void abort(Failure cause) {
        deliver(loop.nowNs());
        end(cause);
    }

    /** A batch that was held is stored, so it is asked about later. Any other is sent again. */
    @Override
    public void onLinkDown(Batch batch) {
        if (batch.state == State.HELD) {
            batch.moveTo(State.HELD);
        } else {
            inFlight.requeue(inFlight.indexOf(batch.sequence));
        }
        wake();
    }

    /** Whether it can carry on after expiry depends on the oldest batch, which gets an answer of its own. */
    private void onIdentityEnded(Batch batch, byte code, long value, long nowNs) {
        boolean expired = code == Outcomes.UNKNOWN && options.name().isEmpty();
        if (expired && inFlight.peek(0) != batch) {
            return;
        }
        if (expired && identity.isWithin(batch.firstSentNs, value, loop, nowNs)) {
            identity.abandon();
            for (int i = 0; i < inFlight.size(); i++) {
                inFlight.requeue(i);
            }
        } else {
            end(PublishErrors.ending(code, value, options.name()));
        }
    }

    private void run() {
        long nowNs = loop.nowNs();
        deliver(nowNs);
        pump(nowNs);
    }

    private void pump(long nowNs) {
        if (endedBy != null) {
            failUnsent(endedBy, nowNs);
            return;
        }
        Batch batch = nextBatch(nowNs);
        while (batch != null && sendOrWait(batch, nowNs)) {
            batch = nextBatch(nowNs);
        }
        if (batch == null) {
            requests.leaveAll();
        }
        if (inFlight.size() > 0 && !reopening) {
            deadline.ringBy(deadlines.nextNs(nowNs));
        }
    }

    /** Returns whether the batch has gone. */
    private boolean sendOrWait(Batch batch, long nowNs) {
        batch.isQuiet = isQuiet();
        Link link = chooser.choose(id(), inFlight, batch, batch.lastLink, nowNs);
        if (link == null) {
            links.stranded().add(this, false, 0);
            home.context().refresh();
            resume.ringBy(nowNs + Times.RETRY_NS);
            return false;
        } else if (link.isFree(batch, nowNs)) {
            send(batch, link, nowNs);
            return true;
        }
        boolean first = requests.isEmpty();
        if (first || nowNs >= requests.nextAskNs(brokers.latency)) {
            Link next = first ? link : chooser.another(id(), inFlight, requests, true, nowNs);
            while (next != null) {
                waitAt(next);
                // Where the connection waits for a call already, a quiet publisher can join at no cost.
                next = isQuiet() ? chooser.another(id(), inFlight, requests, false, nowNs) : null;
                next = next == null || next.waiters().isEmpty() ? null : next;
            }
            requests.onAsked(nowNs);
        }
        resume.ringBy(requests.nextAskNs(brokers.latency));
        return false;
    }

    private boolean isQuiet() {
        return inFlight.size() <= QUIET_BATCHES && outbox.isDrained();
    }

    private void waitAt(Link link) {
        Batch batch = inFlight.get(inFlight.firstQueued());
        long unsentBytes = Math.min(outbox.bufferedBytes() - inFlight.bytes(), Submissions.MOST_WANTED_BYTES);
        requests.join(link, batch.sends == 0 && !isQuiet(), batch.payloadBytes() + (int) Math.max(0, unsentBytes));
    }

    @Override
    public @Nullable Batch nextBatch(long nowNs) {
        Batch batch = next(nowNs);
        while (batch != null && needsNoSending(batch, nowNs)) {
            batch = next(nowNs);
        }
        if (batch != null && batch.leftOn != null && nowNs < brokers.resendsFromNs) {
            links.stranded().add(this, false, 0);
            resume.ringBy(brokers.resendsFromNs);
            return null;
        }
        return batch;
    }

    /** Deals with a batch that a silent broker turns out to have, or that has timed out before it could leave. */
    private boolean needsNoSending(Batch batch, long nowNs) {
        if (batch.leftOn != null && Objects.requireNonNull(batch.lastLink).takesBack(this, batch, nowNs)) {
            wake();
            return true;
        }
        if (batch.sends == 0) {
            deadlines.giveUpIfLate(inFlight.size() - 1, nowNs);
            if (batch.givenUpFor != null && inFlight.size() == 1) {
                takeBack(batch, nowNs);
                return true;
            }
        }
        return false;
    }

    /** The oldest batch that may be sent now, which may be a new one. */
    private @Nullable Batch next(long nowNs) {
        if (nowNs < deadlines.pausedUntilNs()) {
            resume.ringBy(deadlines.pausedUntilNs());
            return null;
        }
        int firstQueued = inFlight.firstQueued();
        if (reopening || endedBy != null || firstQueued >= inFlight.reach()) {
            return null;
        }
        Batch batch = firstQueued < inFlight.size() ? inFlight.get(firstQueued) : take(nowNs);
        // A batch that has never left is the last. So if it is also the oldest, nothing is under way.
        if (batch != null
                && (identity.isAbandoned() || (inFlight.get(0).sends == 0 && identity.mayExpire(loop, nowNs)))) {
            renew(deadlines.timeoutNs(inFlight.get(0)));
            return null;
        }
        return batch;
    }

    /** An unfilled batch goes at once while little is on its way, and otherwise a fraction of a round trip later. */
    private @Nullable Batch take(long nowNs) {
        Batch batch = outbox.take(nowNs, inFlight.size() < 2 ? nowNs : takenNs + brokers.latency.paceNs());
        if (batch == null) {
            resume.ringBy(outbox.openDueNs());
            return null;
        }
        takenNs = nowNs;
        inFlight.add(batch);
        number(batch);
        return batch;
    }

    /** Whether it has nothing under way, and would soon lose its place. */
    boolean needsRenewal(long nowNs) {
        return !reopening && endedBy == null && inFlight.size() == 0 && identity.mayExpire(loop, nowNs);
    }

    /** A batch that comes meanwhile waits in the outbox, and no longer than its timeout. */
    void renewIdle(long nowNs) {
        renew(nowNs + options.deliveryTimeoutNs());
    }

    private void renew(long deadlineNs) {
        reopening = true;
        identity.renew(home.context(), options, deadlineNs, this::onReopened, this::onNotReopened);
    }

    private void onReopened(PublisherIdentity fresh) {
        if (endedBy != null) {
            fresh.close(home.context(), 0, () -> {});
            return;
        }
        home.rename(this, fresh.opened());
        identity = fresh;
        reopening = false;
        nextSequence = 0;
        deadlines.onRenumbered();
        for (int i = 0; i < inFlight.size(); i++) {
            number(inFlight.get(i));
        }
        run();
    }

    /** The oldest batch waits for room until its timeout, and is then lost. The next one tries again. */
    private void onNotReopened(Failure cause) {
        reopening = false;
        long retryNs = loop.nowNs() + Times.RETRY_NS;
        if (inFlight.size() > 0
                && cause.code() == Failure.Code.FULL
                && retryNs + Times.SHORT_CALL_NS < deadlines.timeoutNs(inFlight.get(0))) {
            deadlines.pauseUntil(retryNs);
        } else if (inFlight.size() > 0) {
            inFlight.get(0).givenUpFor = cause;
            inFlight.get(0).moveTo(State.LOST);
        }
        run();
    }

    private void number(Batch batch) {
        batch.stamp(id(), nextSequence, home.checksums());
        nextSequence += batch.messages;
    }

    private void send(Batch batch, Link link, long nowNs) {
        brokers.onSend(batch.sends > 0, batch.bufferedBytes, nowNs);
        batch.onSend(link, nowNs);
        link.send(this, batch, nowNs);
    }

    private void onDeadline() {
        long nowNs = loop.nowNs();
        deliver(nowNs);
        if (inFlight.size() > 0 && !reopening) {
            Batch oldest = inFlight.get(0);
            if (oldest.sends > 0 && deadlines.isHopeless(nowNs)) {
                end(PublishErrors.unanswered(brokers.trouble()));
            } else {
                deadlines.act(nowNs, batch -> ask(batch, nowNs));
                if (oldest.sends == 0 && oldest.givenUpFor != null) {
                    takeBack(oldest, nowNs);
                }
            }
        }
        pump(nowNs);
    }

    /** No batch is taken while another waits to be sent. So one that never left is the last, and its number is free. */
    private void takeBack(Batch unsent, long nowNs) {
        nextSequence = unsent.sequence;
        unsent.moveTo(State.LOST);
        deliver(nowNs);
    }

    private void ask(Batch batch, long nowNs) {
        Link other = chooser.choose(id(), inFlight, batch, batch.link, nowNs);
        if (other != null) {
            other.question(Submissions.ASK, this, batch);
        }
    }

    private void deliver(long nowNs) {
        int batches = 0;
        long messages = 0;
        long bytes = 0;
        boolean stopped = false;
        while (inFlight.size() > 0 && inFlight.get(0).isSettled() && !stopped) {
            Batch batch = inFlight.removeOldest();
            batches++;
            messages += batch.messages;
            inFlight.keepOutcome(batch);
            deadlines.onDelivered(batch, nowNs);
            bytes += batch.bufferedBytes;
            if (batch.sends > 0) {
                identity.usedAt(batch.createdNs);
            }
            stopped = batch.state == State.LOST && options.stopAtLoss();
            Failure cause = Objects.requireNonNullElse(batch.givenUpFor, PublishErrors.STOPPED);
            batch.tell(batch.state == State.ORDERED ? null : cause, true);
        }
        if (batches > 0) {
            deadlines.onProgress(nowNs);
            inFlight.widenReach(batches);
            outbox.delivered(messages, bytes);
        }
        if (stopped) {
            end(PublishErrors.STOPPED);
        }
    }

    private void end(Failure cause) {
        if (endedBy != null) {
            return;
        }
        endedBy = cause;
        requests.leaveAll();
        links.stranded().remove(this);
        inFlight.failAll(cause, outbox);
        failUnsent(cause, loop.nowNs());
    }

    private void failUnsent(Failure cause, long nowNs) {
        outbox.failAll(cause, nowNs);
        resume.ringBy(outbox.openDueNs());
    }

    /**
     * An ended publisher with a name confirms nothing more, so the outcomes that it missed are kept for the name's next one.
     * One without gives up its place.
     */
    private void retire() {
        boolean wasEnded = endedBy != null;
        end(PublishErrors.CLOSED);
        deadline.cancel();
        resume.cancel();
        if (options.ownConnections()) {
            links.close();
        }
        if (wasEnded && !options.name().isEmpty()) {
            onRetired();
        } else {
            identity.close(home.context(), confirmed(), this::onRetired);
        }
    }

    private void onRetired() {
        home.forget(this);
        retired.complete(null);
    }
}
