package io.weft.client.publish;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The way to one broker, for any number of publishers.
 *
 * <p>It owns the connection, the list of batches that await an answer on it, and the publishers that wait for its credit. It
 * carries batches only while the broker is heard from. A broker answers every ping however busy its disks and shards are, and speaks
 * while a frame is arriving or waits unread, so a long wait is not silence. After silence, the batches go back to their publishers.
 * The connection stays for a while, and if the broker speaks again, it keeps those that nobody else has called for.
 */
final class Link implements Receiver, Batch.Carrier {
    private static final long MS = 1_000_000L;
    static final long CONNECT_NS = 2_000 * MS;
    /** A broker that has nothing of ours is watched this often, while publishers wait for its call. They ask others too. */
    private static final long CALL_WATCH_NS = CONNECT_NS / 4;

    private static final int CROWDED_UNITS = 64;
    /** This much on its way counts as doubling a late broker's latency. */
    private static final int DOUBLING_UNITS = 256;

    private enum State {
        IDLE,
        CONNECTING,
        UP,
        DOWN
    }

    /** Passes the reports in a range of a frame to their publishers. */
    interface Dispatcher {
        void onReports(Link link, ByteBuf frame, int from, long nowNs);
    }

    private final Brokers brokers;
    private final RemoteBroker broker;
    private final BrokerHealth health;
    private final Loop loop;
    private final Dispatcher dispatcher;
    private final Waiters stranded;
    private final Endpoint endpoint;
    private final DeadlineTimer alarm;
    /** Apart from the other, which each batch brings forward, so that it is set only once in a minute. */
    private final DeadlineTimer idleAlarm;

    private final OncePerTurn flush;
    private final Unanswered unanswered = new Unanswered();
    private final CreditTurns turns;
    private final Waiters waiters;
    private final Upload upload = new Upload();
    private final Backoff reconnect = new Backoff(50 * MS, 2 * CONNECT_NS);
    private State state = State.IDLE;
    private @Nullable Uplink uplink;
    private LeftCopies copies = LeftCopies.NONE;

    private long wantedNs;
    private long quietSinceNs;
    /** While it is down: since when it has not been heard. */
    private long silentSinceNs;

    private long pingedNs = DeadlineTimer.NEVER;
    /** While a frame is handled: how long its first report's batch was in the broker, or negative once that is used. */
    private long residenceNs;

    private boolean wasSuspect;

    /** @param stranded publishers to wake whenever it goes up or down */
    Link(Brokers brokers, Dispatcher dispatcher, Waiters stranded, Endpoint endpoint) {
        this.brokers = brokers;
        this.broker = brokers.at(endpoint.address());
        this.health = broker.health;
        this.loop = brokers.loop;
        this.dispatcher = dispatcher;
        this.stranded = stranded;
        this.endpoint = endpoint;
        this.turns = new CreditTurns(brokers, unanswered, broker.window, this::serveWaiters);
        this.waiters = turns.waiters;
        this.alarm = new DeadlineTimer(brokers.timers, this::onAlarm);
        this.idleAlarm = new DeadlineTimer(brokers.timers, this::onAlarm);
        this.flush = new OncePerTurn(loop, this::flush);
    }

    /** Connects if need be. */
    Link want(long nowNs) {
        wantedNs = nowNs;
        if (state == State.IDLE) {
            state = State.CONNECTING;
            connect(nowNs);
        }
        return this;
    }

    boolean isUp() {
        return state == State.UP;
    }

    boolean isDown() {
        return state == State.DOWN;
    }

    @Override
    public BrokerHealth health() {
        return health;
    }

    @Override
    public boolean isUploading(long nowNs) {
        return upload.isUnderWay(nowNs);
    }

    @Override
    public boolean wasHeardSince(long sinceNs) {
        return uplink != null && uplink.credit.heardNs() > sinceNs;
    }

    @Override
    public void onReplaced() {
        copies = copies == LeftCopies.NONE ? copies : LeftCopies.REPLACED;
    }

    RemoteBroker broker() {
        return broker;
    }

    /** Scales a delay up by what is on its way, which the broker may not have seen yet. */
    long weigh(long delayNs) {
        return delayNs + delayNs / DOUBLING_UNITS * unanswered.units;
    }

    /** How long one more publisher would wait for its turn, if each batch on its way takes this long. */
    long waitNs(long roundTripNs) {
        return roundTripNs * (waiters.size() + 1) / Math.max(1, unanswered.batches);
    }

    /** Whether a batch may go now. */
    boolean isFree(Batch batch, long nowNs) {
        return isUp() && turns.isFree(uplink(), batch, nowNs);
    }

    /** Whether a batch may go now, and would cost no write of its own. */
    boolean isGathering(Batch batch, long nowNs) {
        return uplink != null && uplink.isGathering(batch.payloadBytes()) && isFree(batch, nowNs);
    }

    /** Whether its broker has room to spare, and would call at once for a batch that the credit does not cover. */
    boolean hasSpare(long nowNs) {
        return isUp() && turns.hasSpare(uplink(), nowNs);
    }

    /** Whether so much is on its way, here or on the loop's other links, that the cost of each batch matters. */
    boolean isCrowded() {
        return unanswered.units >= CROWDED_UNITS || brokers.busyLinks >= CROWDED_UNITS;
    }

    /** The delay that kept a batch away may be old news, and with no batches only a ping brings new. */
    void refreshDelay(long nowNs) {
        if (isUp() && unanswered.isEmpty() && broker.mayAskDelay(nowNs)) {
            ping(nowNs);
        }
    }

    /** The same for its weight, which changes slowly. */
    void refreshWeight(long nowNs) {
        if (unanswered.isEmpty() && broker.mayAskWeight(nowNs)) {
            quietSinceNs = nowNs;
            ping(nowNs);
        }
    }

    Waiters waiters() {
        return waiters;
    }

    void addWaiter(Waiters.Waiter waiter, boolean hasBacklog, int waitingBytes) {
        waiters.add(waiter, hasBacklog, uplink().credit.units(waitingBytes));
        flush.request();
    }

    void removeWaiter(Waiters.Waiter waiter) {
        waiters.remove(waiter);
        flush.request();
    }

    /** Sends a batch, or the request to give it up, and keeps it until it is answered. */
    void send(Batch.Owner owner, Batch batch, long nowNs) {
        if (batch.givenUpFor != null) {
            question(Submissions.GIVE_UP, owner, batch);
        } else {
            uplink().batch(owner, batch);
            turns.onSent();
            batch.windowBytes = batch.payloadBytes();
            batch.onTheWayBytes = broker.window.add(batch.windowBytes);
            if (batch.windowBytes > BrokerOutcomes.IDLE_CREDIT_BYTES && broker.window.isShared()) {
                // The answer frees the window. Otherwise the thin link would idle while the batch is stored.
                uplink().ping();
                upload.onPinged(nowNs);
            }
        }
        keep(owner, batch, nowNs);
    }

    @Override
    public boolean takesBack(Batch.Owner owner, Batch batch, long nowNs) {
        boolean has = isUp() && batch.leftOn == uplink && batch.givenUpFor == null;
        if (has) {
            batch.leftOn = null;
            batch.state = Batch.State.SENT;
            batch.actedNs = nowNs;
            keep(owner, batch, nowNs);
        }
        return has;
    }

    private void keep(Batch.Owner owner, Batch batch, long nowNs) {
        if (unanswered.isEmpty()) {
            brokers.busyLinks++;
            expectAnswer(nowNs);
        }
        unanswered.add(batch, uplink().credit.units(batch.payloadBytes()));
        batch.link = this;
        batch.owner = owner;
        health.onSent(nowNs);
    }

    /** Silence counts from now, unless the broker owes a word already. */
    private void expectAnswer(long nowNs) {
        quietSinceNs = unanswered.isEmpty() && pingedNs == DeadlineTimer.NEVER ? nowNs : quietSinceNs;
        alarm.ringBy(nowNs + brokers.latency.firstPingNs());
    }

    void question(byte kind, Batch.Owner owner, Batch batch) {
        uplink().question(kind, owner, batch);
    }

    @Override
    public void discount(Batch batch) {
        leaveWindow(batch);
        if (unanswered.discount(batch)) {
            health.onSettled();
        }
    }

    @Override
    public void remove(Batch batch) {
        discount(batch);
        unanswered.remove(batch);
        brokers.busyLinks -= unanswered.isEmpty() ? 1 : 0;
        batch.link = null;
        if (!waiters.isEmpty()) {
            flush.request();
        }
    }

    /** A shard's answer has come for a batch that was sent here. The first of each frame is a sample of the way. */
    void observe(Batch batch, boolean ordered, long nowNs) {
        if (residenceNs >= 0) {
            long pathNs = Math.max(0, nowNs - batch.sentNs - residenceNs);
            health.onPath(pathNs, nowNs);
            brokers.latency.onPath(health, pathNs);
            broker.window.onCrossed(pathNs, batch.onTheWayBytes);
            if (ordered) {
                brokers.latency.onOutcome(nowNs - batch.sentNs, health.delayNs(nowNs), nowNs);
            }
        }
    }

    /** Behind a late batch all are held, so only these answers can show that a congestion has ended. */
    void observeHeld(Batch batch, long nowNs) {
        if (residenceNs >= 0) {
            brokers.latency.onPath(health, Math.max(0, nowNs - batch.sentNs - residenceNs));
        }
    }

    /** Comes after each report, whoever it was for. */
    void onReport(byte code, long nowNs) {
        residenceNs = -1;
        if (code == Outcomes.ORDERED
                || code == Outcomes.STAGED
                || code == Outcomes.LOST
                || code == Outcomes.HELD
                || code == Outcomes.STALE) {
            health.onOutcome(nowNs);
        }
    }

    void close() {
        disconnect();
        alarm.cancel();
        idleAlarm.cancel();
        state = State.IDLE;
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        int reportBytes = body.readableBytes() - BrokerOutcomes.HEADER_BYTES;
        require(
                type == FrameType.OUTCOMES && reportBytes >= 0 && reportBytes % BrokerOutcomes.BYTES == 0,
                "bad outcomes");
        long nowNs = loop.nowNs();
        boolean wasUp = isUp();
        if (isDown()) {
            brokers.onSilenceEnded(nowNs - silentSinceNs, nowNs);
        }
        uplink().credit.onHeader(body, nowNs);
        brokers.compare(BrokerOutcomes.brokersDigest(body));
        state = State.UP;
        copies = LeftCopies.NONE;
        reconnect.reset();
        quietSinceNs = nowNs;
        turns.endReservation();
        broker.onHeard(nowNs);
        brokers.heardNs = nowNs;
        onLoad(BrokerOutcomes.delayUs(body), BrokerOutcomes.residenceUs(body), BrokerOutcomes.weight(body), nowNs);
        dispatcher.onReports(this, body, body.writerIndex() - reportBytes, nowNs);
        if (!wasUp) {
            stranded.wakeAll();
        }
        serveWaiters();
    }

    @Override
    public void onWritable() {
        serveWaiters();
    }

    @Override
    public void onClose(Failure cause) {
        disconnect();
        goDown(cause);
        alarm.cancel();
        alarm.ringBy(loop.nowNs() + reconnect.nextNs(loop.random()));
    }

    private void onLoad(int delayUs, int residenceUs, int weight, long nowNs) {
        health.onHeard(Math.max(0, delayUs) * 1000L);
        if (residenceUs == BrokerOutcomes.PONG && pingedNs != DeadlineTimer.NEVER) {
            health.onPath(nowNs - pingedNs, nowNs);
            broker.window.onPong(nowNs - pingedNs);
            unanswered.onPong(pingedNs, this::leaveWindow);
        }
        long uploadPingedNs = upload.takeAnsweredPing(residenceUs);
        if (uploadPingedNs != DeadlineTimer.NEVER) {
            unanswered.onPong(uploadPingedNs, this::leaveWindow);
        }
        upload.onHeard(residenceUs == BrokerOutcomes.ARRIVING, nowNs);
        pingedNs = DeadlineTimer.NEVER;
        residenceNs = residenceUs * 1000L;
        broker.weight = weight;
        brokers.underused = weight > 0;
    }

    private void leaveWindow(Batch batch) {
        broker.window.remove(batch.windowBytes);
        batch.windowBytes = 0;
    }

    private void serveWaiters() {
        long nowNs = loop.nowNs();
        if (isUp() && turns.serve(this, uplink(), nowNs)) {
            expectAnswer(nowNs);
            pingedNs = Math.min(pingedNs, nowNs);
        }
    }

    private void connect(long nowNs) {
        uplink = new Uplink(brokers, loop.connect(endpoint, this), flush::request);
        uplink.ping();
        copies = LeftCopies.NONE;
        quietSinceNs = nowNs;
        pingedNs = DeadlineTimer.NEVER;
        alarm.ringBy(nowNs + CONNECT_NS);
    }

    private void disconnect() {
        turns.endReservation();
        if (uplink != null) {
            uplink.close();
            uplink = null;
        }
    }

    private void goDown(Failure cause) {
        silentSinceNs = uplink == null ? loop.nowNs() : isDown() ? silentSinceNs : quietSinceNs;
        state = State.DOWN;
        idleAlarm.cancel();
        pingedNs = DeadlineTimer.NEVER;
        health.onDown();
        turns.endReservation();
        brokers.onLinkDown(endpoint.address(), cause);
        for (Batch newest = unanswered.newest; newest != null; newest = unanswered.newest) {
            if (uplink != null && newest.state == Batch.State.SENT && newest.givenUpFor == null) {
                newest.leftOn = uplink;
                copies = LeftCopies.WANTED;
            }
            Objects.requireNonNull(newest.owner).onLinkDown(newest);
        }
        waiters.wakeAll();
        stranded.wakeAll();
    }

    private void onAlarm() {
        long nowNs = loop.nowNs();
        long quietNs = nowNs - quietSinceNs;
        if (unanswered.isEmpty()
                && waiters.isEmpty()
                && nowNs - wantedNs >= (isUp() ? Times.FORGET_NS : Times.FORGET_NS / 6)) {
            close();
        } else if (uplink == null) {
            connect(nowNs);
        } else if (isUp()) {
            watch(nowNs);
        } else if (quietNs >= copies.patienceNs) {
            onClose(PublishErrors.SILENCE);
        } else {
            if (state == State.CONNECTING && quietNs >= CONNECT_NS) {
                goDown(PublishErrors.SILENCE);
            }
            alarm.ringBy(nowNs + CONNECT_NS);
        }
    }

    private void watch(long nowNs) {
        long pingNs = brokers.latency.pingNs();
        long patienceNs = Math.max(brokers.latency.silenceNs(nowNs), upload.patienceNs(nowNs));
        long firstPingNs = Math.max(brokers.latency.firstPingNs(), upload.firstPingNs(nowNs));
        // A broker with thousands of connections is slow to come round to each. Pings and resends would slow it more.
        long sinceNs = Math.max(quietSinceNs, Math.min(broker.heardNs, quietSinceNs + CONNECT_NS));
        long quietNs = nowNs - sinceNs;
        noteSuspicion(nowNs);
        if (unanswered.isEmpty() && waiters.isEmpty()) {
            idleAlarm.ringBy(wantedNs + Times.FORGET_NS);
        } else if (unanswered.isEmpty() && pingedNs == DeadlineTimer.NEVER) {
            watchForCall(nowNs);
        } else if (quietNs >= patienceNs && pingedNs <= nowNs - pingNs) {
            broker.silentSinceNs = sinceNs;
            goDown(PublishErrors.SILENCE);
            alarm.ringBy(nowNs + CONNECT_NS / 2);
        } else if (quietNs >= firstPingNs) {
            if (pingedNs != DeadlineTimer.NEVER || quietNs >= 2 * pingNs) {
                broker.probe(nowNs);
            }
            ping(nowNs);
            alarm.ringBy(nowNs + Math.max(pingNs / 2, Math.min(pingNs, patienceNs - quietNs)));
        } else {
            alarm.ringBy(sinceNs + firstPingNs);
        }
    }

    private void watchForCall(long nowNs) {
        boolean due = nowNs - quietSinceNs >= CALL_WATCH_NS;
        if (due) {
            turns.repeatWant();
            flush.request();
        }
        alarm.ringBy((due ? nowNs : quietSinceNs) + CALL_WATCH_NS);
    }

    /** Its publishers are less patient with a suspect broker, so they must set their timers again. */
    private void noteSuspicion(long nowNs) {
        boolean suspect = health.isSuspect(nowNs);
        for (Batch batch = unanswered.newest; suspect && !wasSuspect && batch != null; batch = batch.previous) {
            Objects.requireNonNull(batch.owner).wake();
        }
        wasSuspect = suspect;
    }

    private void ping(long nowNs) {
        pingedNs = Math.min(pingedNs, nowNs);
        health.onPing(nowNs);
        uplink().ping();
    }

    private void flush() {
        serveWaiters();
        if (uplink != null) {
            uplink.flush();
        }
    }

    private Uplink uplink() {
        return Objects.requireNonNull(uplink);
    }
}
