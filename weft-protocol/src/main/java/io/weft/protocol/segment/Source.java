package io.weft.protocol.segment;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher.Fetch;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica of a {@link Fetcher}, and the requests that it has not answered. */
final class Source {
    /** A reader that is behind waits for its own requests. It must not take that for slowness and turn to the disks. */
    private static final long QUEUED_NS_A_BYTE = 20;

    private static final int SHUNNED_COST = 1 << 30;
    private static final int[] NO_RANGES = {};

    private final Fetcher fetcher;
    private final Loop loop;
    final Endpoint endpoint;
    final Map<Integer, Attempt> attempts = new LinkedHashMap<>();
    final SourceHealth health;
    private final FilterNumbers filters = new FilterNumbers();
    private @Nullable Session session;
    private long outstandingBytes;
    private boolean wasLate;
    private boolean probing;

    Source(Fetcher fetcher, Endpoint endpoint) {
        this.fetcher = fetcher;
        this.loop = fetcher.loop;
        this.health = new SourceHealth(fetcher.replicas, loop.nowNs());
        this.endpoint = endpoint;
    }

    /** Bytes outstanding only break ties. */
    long cost(long nowNs) {
        return outstandingBytes / 64 + health.slownessNs(nowNs) + rank(nowNs);
    }

    /** With equal queues, each replica gets as much as it can send. */
    long bulkCost(long nowNs) {
        return outstandingBytes + rank(nowNs);
    }

    private long rank(long nowNs) {
        return fetcher.remoteness.applyAsInt(endpoint.address()) * Patience.LEAST_NS / 2
                + (wasLate || probing || health.isShunned(nowNs) ? SHUNNED_COST : 0);
    }

    boolean isAsked(Fetch fetch) {
        return attempts.values().stream().anyMatch(attempt -> attempt.fetch == fetch);
    }

    /** Whether none of its requests can be late just now. */
    boolean isIdleOrQueued() {
        return attempts.isEmpty()
                || (session != null
                        && session.connection().isKeptWaiting()
                        && attempts.keySet().stream().allMatch(id -> id >= 0));
    }

    /** Asks for a segment that never exists. */
    void probe() {
        if (!probing) {
            probing = true;
            FetchMessages.fetch(connect().connection(), fetcher.nextId++, 0, 0, Records.HEADER_BYTES, -1, NO_RANGES);
            fetcher.keepTicking();
        }
    }

    private Session connect() {
        if (session == null) {
            Routes routes = new Routes()
                    .onFrame(FrameType.BYTES, this::onBytes)
                    .onArriving(from -> health.onArriving())
                    .onNotice(
                            FetchMessages.FetchDenied.class,
                            (from, denied) -> drop(from, new Failure(Failure.Code.DENIED, denied.message())))
                    .onClose(this::drop);
            session = Session.connect(loop, endpoint, routes);
            filters.clear();
        }
        return session;
    }

    Attempt ask(Fetch fetch, int length) {
        Session open = connect();
        long nowNs = loop.nowNs();
        if (attempts.isEmpty()) {
            health.restart(nowNs);
        }
        int id = (fetcher.nextId++ & (FetchMessages.OF_STANDBY - 1))
                | (fetch.atTail ? FetchMessages.UNPACED : fetcher.pacing);
        int bytes = length + FetchMessages.lengthOf(fetch.further);
        fetcher.allOutstandingBytes += bytes;
        Attempt attempt = new Attempt(fetch, bytes, nowNs, fetcher.allOutstandingBytes * QUEUED_NS_A_BYTE);
        attempts.put(id, attempt);
        outstandingBytes += bytes;
        int filter = fetch.filter == null ? -1 : filters.numberOf(fetch.filter, open);
        FetchMessages.fetch(open.connection(), id, fetch.segment, fetch.offset, length, filter, fetch.further);
        fetcher.keepTicking();
        return attempt;
    }

    private void onBytes(Session from, ByteBuf body) {
        MalformedException.require(body.readableBytes() >= Integer.BYTES, "truncated BYTES frame");
        probing = false;
        Attempt attempt = attempts.remove(body.readInt());
        if (attempt == null) {
            return;
        }
        long waitedNs = loop.nowNs() - attempt.sentNs;
        fetcher.patience.onAnswer(waitedNs);
        health.onAnswer(Math.max(0, waitedNs - attempt.queuedNs), loop.nowNs());
        fetcher.allOutstandingBytes -= attempt.length;
        outstandingBytes -= attempt.length;
        if (attempt.fetch.filter != null) {
            checkSelections(attempt, body);
        } else if (body.readableBytes() != attempt.length) {
            attempt.moveOn();
        } else if (!attempt.fetch.isOver()) {
            check(from, attempt, body);
        }
    }

    private void checkSelections(Attempt attempt, ByteBuf body) {
        Fetch fetch = attempt.fetch;
        if (fetch.isOver() || fetcher.selections.check(body, fetch.segment, fetch.offset) < 0) {
            attempt.moveOn();
        } else {
            fetch.finish(body.slice());
        }
    }

    private void check(Session from, Attempt attempt, ByteBuf body) {
        Fetch fetch = attempt.fetch;
        int intact = fetch.end == Fetcher.UNCHECKED
                ? attempt.length
                : FetchMessages.intactPrefix(fetcher.records, body, fetch.segment, fetch.offset, fetch.further);
        if (intact == attempt.length || (intact > 0 && fetch.end > 0)) {
            fetch.finish(body.slice(body.readerIndex(), intact));
            return;
        }
        int claimed = Records.claimedLength(body, body.readerIndex());
        if (claimed > attempt.length && claimed <= Math.min(Records.MAX_BYTES, fetch.end - fetch.offset)) {
            // On a slow link every attempt is overtaken.
            if (!attempt.overtaken || fetch.awaitedBytes() < claimed) {
                ask(fetch, claimed).overtaken = attempt.overtaken;
            }
            return;
        }
        from.tell(new FetchMessages.Damaged(fetch.segment));
        attempt.moveOn();
    }

    /** A source must be late at two ticks in a row, so that a pause of this loop is not held against it. */
    void watch(long nowNs, long patienceNs) {
        if (session != null) {
            health.observe(session.connection(), nowNs);
        }
        boolean silent = health.isSilent(nowNs, patienceNs);
        // One that is answering may only have a long queue, and asking twice would lengthen the others'.
        long overdueNs = silent ? 0 : 4 * patienceNs;
        boolean queued = session != null && session.connection().isKeptWaiting();
        List<Attempt> overdue = Attempt.overdue(attempts, queued, nowNs - overdueNs);
        boolean late = !overdue.isEmpty();
        if (session != null
                && (Attempt.areWasted(attempts.values(), late, session.connection(), nowNs)
                        || (late && health.quietNs(nowNs) > Patience.LAST_NS))) {
            session.close();
        }
        if (late && wasLate) {
            health.shun(nowNs);
            for (Attempt attempt : overdue) {
                long waitedNs = nowNs - attempt.sentNs;
                if (!attempt.overtaken
                        && (silent
                                || waitedNs > Patience.LAST_NS
                                || fetcher.hedges.trySpendAll(attempt.length, nowNs))) {
                    attempt.moveOn();
                }
            }
        }
        wasLate = late;
    }

    private void drop(Session from, Failure cause) {
        if (from != session) {
            return;
        }
        disconnect();
        health.shun(loop.nowNs());
        List<Attempt> open = List.copyOf(attempts.values());
        attempts.clear();
        fetcher.allOutstandingBytes -= outstandingBytes;
        outstandingBytes = 0;
        wasLate = false;
        for (Attempt attempt : open) {
            if (cause.code() == Failure.Code.DENIED) {
                attempt.fetch.fail(cause);
            }
            attempt.moveOn();
        }
    }

    boolean closeIfIdle(long nowNs) {
        boolean idle = attempts.isEmpty() && health.quietNs(nowNs) > Times.FORGET_NS;
        if (idle) {
            disconnect();
        }
        return idle;
    }

    void disconnect() {
        probing = false;
        if (session != null) {
            session.close();
            session = null;
        }
    }
}
