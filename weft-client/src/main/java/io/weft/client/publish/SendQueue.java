package io.weft.client.publish;

import io.weft.client.context.ClientContext;
import io.weft.client.publish.Batch.State;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.time.Times;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings batches that belong to no {@link Pipeline} to brokers, through the same credit and choice of brokers as a publisher's. It keeps
 * no order among them, and sends each again until its owner withdraws it.
 */
final class SendQueue implements Waiters.Waiter {
    private static final int FIRST_RESEND_TICKS = 8;
    private static final int LAST_RESEND_TICKS = 128;
    private static final int SPREAD = 3;

    private final ClientContext context;
    private final Brokers brokers;
    private final LinkPool links;
    private final BrokerChooser chooser;
    private final CreditRequests requests = new CreditRequests(this);
    private final OncePerTurn pump;

    // To the chooser it is one publisher, with no batches that a new one could overtake.
    private final long chooserId;
    private final InFlight noneInFlight = new InFlight(0);

    private final Set<Entry> queued = new LinkedHashSet<>();
    private long queuedBytes;

    SendQueue(ClientContext context, Brokers brokers, int lane, Link.Dispatcher onReports) {
        this.context = context;
        this.brokers = brokers;
        this.links = new LinkPool(brokers, onReports, lane);
        this.chooser = new BrokerChooser(brokers, links, SPREAD, false);
        this.pump = new OncePerTurn(brokers.loop, this::pump);
        this.chooserId = brokers.loop.random().nextLong(Long.MAX_VALUE);
    }

    /** Sends again what a broker has sent back, or has left unanswered for long. */
    void resendOverdue(Collection<? extends Entry> entries, long nowNs) {
        long firstNs = FIRST_RESEND_TICKS * Times.FAST_TICK_NS
                + brokers.latency.congestionNs()
                + 2 * brokers.latency.busyRoundTripNs();
        long lastNs = Math.max(firstNs, LAST_RESEND_TICKS * Times.FAST_TICK_NS);
        for (Entry entry : entries) {
            Batch batch = entry.batch;
            if (batch.link == null
                    || (nowNs - batch.sentNs > Backoff.pauseNs(firstNs, lastNs, batch.sends - 1)
                            && !batch.link.isUploading(nowNs))) {
                entry.enqueue();
            }
        }
    }

    void close() {
        requests.leaveAll();
        links.close();
    }

    @Override
    public void wake() {
        pump.request();
    }

    @Override
    public @Nullable Batch nextBatch(long nowNs) {
        return queued.isEmpty() ? null : queued.iterator().next().batch;
    }

    @Override
    public void onTurn(Batch batch, Link link, long nowNs) {
        sendFirst(link, nowNs);
        if (queued.isEmpty()) {
            wake();
        } else {
            waitAt(link);
        }
    }

    /** A turn's batches go to one broker for as long as it has room, so that they share a frame and a sync. */
    private void pump() {
        long nowNs = brokers.loop.nowNs();
        Link link = null;
        for (Batch batch = nextBatch(nowNs); batch != null; batch = nextBatch(nowNs)) {
            if (link == null || link == batch.lastLink || !link.isFree(batch, nowNs)) {
                link = chooser.choose(chooserId, noneInFlight, batch, batch.lastLink, nowNs);
            }
            if (link == null) {
                links.stranded().add(this, false, 0);
                context.refresh();
                return;
            } else if (!link.isFree(batch, nowNs)) {
                waitAt(link);
                return;
            }
            sendFirst(link, nowNs);
        }
        requests.leaveAll();
    }

    private void waitAt(Link link) {
        requests.join(link, queued.size() > 1, (int) Math.min(queuedBytes, Submissions.MOST_WANTED_BYTES));
    }

    private void sendFirst(Link link, long nowNs) {
        Entry entry = queued.iterator().next();
        Batch batch = entry.batch;
        entry.dequeue();
        entry.onSend();
        brokers.onSend(batch.sends > 0, batch.bufferedBytes, nowNs);
        batch.onSend(link, nowNs);
        link.send(entry, batch, nowNs);
    }

    /** A batch, as its link sees it. */
    abstract static class Entry implements Batch.Owner {
        final Batch batch;
        private final SendQueue queue;

        Entry(SendQueue queue, Batch batch) {
            this.queue = queue;
            this.batch = batch;
        }

        /** One more copy is about to leave. */
        abstract void onSend();

        final void enqueue() {
            batch.moveTo(State.QUEUED);
            queue.queuedBytes += queue.queued.add(this) ? batch.bufferedBytes : 0;
            wake();
        }

        final void withdraw() {
            dequeue();
            batch.moveTo(State.QUEUED);
        }

        /** The link that has it has sent it back. Returns false if that is for good. */
        final boolean retries(byte code) {
            if (code == Outcomes.RESEND) {
                enqueue();
            } else if (Retries.isPassing(code, batch)) {
                batch.moveTo(State.QUEUED);
            } else {
                return false;
            }
            return true;
        }

        @Override
        public final void onLinkDown(Batch sent) {
            enqueue();
        }

        @Override
        public final void wake() {
            queue.wake();
        }

        private void dequeue() {
            queue.queuedBytes -= queue.queued.remove(this) ? batch.bufferedBytes : 0;
        }
    }
}
