package io.weft.client.publish;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The way to one broker, for any number of publishers.
 *
 * <p>It owns the connection, the list of batches that await an answer on it, and the publishers that wait for room in its
 * window. It carries batches only while the broker is heard from. A broker answers every ping however busy its disks and
 * shards are, and while a frame is arriving, so a long wait for outcomes is not silence. After silence, the batches go back to their publishers and the
 * connection stays, since outcomes may still come.
 */
final class Link implements Receiver, Batch.Carrier {
    private static final long MS = 1_000_000L;
    private static final long CONNECT_NS = 2_000 * MS;
    private static final long WEIGHT_KEPT_NS = 500 * MS;
    /** How long it stays connected unwanted. One that is down is tried for a sixth of that. */
    private static final long IDLE_NS = 60_000 * MS;
    /** Smaller batches share a frame. Larger ones go to the socket from their own buffer. */
    private static final int COPIED_BYTES = 2 << 10;

    private static final int FRAME_BYTES = 64 << 10;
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
    private final Broker broker;
    private final BrokerHealth health;
    private final Loop loop;
    private final Dispatcher dispatcher;
    private final Waiters stranded;
    private final Endpoint endpoint;
    private final DeadlineTimer alarm;
    private final OncePerTurn flush;
    private final Waiters waiters = new Waiters();
    private final Upload upload = new Upload();
    private final Backoff reconnect = new Backoff(50 * MS, 2 * CONNECT_NS);
    private State state = State.IDLE;
    private @Nullable Connection connection;
    private @Nullable ByteBuf frame;
    private int lastFrameBytes;
    private @Nullable Batch newest;
    private int windowUnits;
    private int unitBytes = 1;
    private int usedUnits;
    private int usedBatches;
    private int usedBytes;
    /** What quiet publishers have sent out of turn since a waiter was last served. */
    private int unitsOutOfTurn;

    private int weight;
    private long wantedNs;
    private long quietSinceNs;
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
        this.alarm = new DeadlineTimer(brokers.timers, this::onAlarm);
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

    /** What part of the batches its lane wants as a preferred broker. */
    int weight() {
        return weight;
    }

    /** Scales a delay up by what is on its way, which the broker may not have seen yet. */
    long weigh(long delayNs) {
        return delayNs + delayNs / DOUBLING_UNITS * usedUnits;
    }

    /** How long one more publisher would wait for its turn, if each batch on its way takes this long. */
    long waitNs(long roundTripNs) {
        return roundTripNs * (waiters.size() + 1) / Math.max(1, usedBatches);
    }

    /** Whether a batch may go now. A publisher with nothing on its way may go a little beyond the window, out of turn. */
    boolean isFree(boolean quiet) {
        return (hasRoom(windowUnits) && waiters.isEmpty())
                || (quiet && unitsOutOfTurn < windowUnits / 4 && hasRoom(Integer.MAX_VALUE));
    }

    /** Whether so much is on its way, here or on the loop's other links, that the cost of each batch matters. */
    boolean isCrowded() {
        return usedUnits >= CROWDED_UNITS || brokers.busyLinks >= CROWDED_UNITS;
    }

    /** The delay that kept a batch away may be old news, and with no batches only a ping brings new. */
    void refreshDelay(long nowNs) {
        if (isUp() && newest == null && broker.askedNs < nowNs - brokers.latency.pingNs() - health.delayNs(nowNs)) {
            broker.askedNs = nowNs;
            ping(nowNs);
        }
    }

    /** The same for its weight, which changes slowly. */
    void refreshWeight(long nowNs) {
        if (newest == null && nowNs - quietSinceNs > WEIGHT_KEPT_NS) {
            quietSinceNs = nowNs;
            ping(nowNs);
        }
    }

    Waiters waiters() {
        return waiters;
    }

    /** Sends a batch, or the request to give it up, and keeps it until it is answered. */
    void send(Batch.Owner owner, Batch batch, long nowNs) {
        int length = batch.givenUpFor == null ? batch.bytes.readableBytes() : 0;
        if (batch.givenUpFor != null) {
            question(Submissions.GIVE_UP, owner, batch);
        } else {
            ByteBuf out = frame();
            Submissions.writeBatchPrefix(out, owner.confirmed(), length, batch.crc);
            if (length <= COPIED_BYTES) {
                out.writeBytes(batch.bytes, 0, length);
            } else {
                frame = null;
                Objects.requireNonNull(connection).send(out, batch.bytes.retainedSlice());
            }
        }
        if (newest == null) {
            brokers.busyLinks++;
            quietSinceNs = nowNs;
            alarm.ringBy(nowNs + brokers.latency.pingNs());
        } else {
            newest.next = batch;
        }
        batch.previous = newest;
        newest = batch;
        batch.link = this;
        batch.owner = owner;
        batch.units = BrokerOutcomes.units(length, unitBytes);
        health.onSent(nowNs);
        unitsOutOfTurn = usedUnits < windowUnits ? 0 : unitsOutOfTurn + batch.units;
        usedUnits += batch.units;
        usedBatches++;
        usedBytes += batch.bytes.readableBytes();
        batch.uploadBytes = usedBytes;
    }

    void question(byte kind, Batch.Owner owner, Batch batch) {
        Submissions.writeQuestion(frame(), kind, owner.confirmed(), owner.id(), batch.sequence, batch.messages);
    }

    @Override
    public void discount(Batch batch) {
        if (batch.units > 0) {
            health.onSettled();
            usedUnits -= batch.units;
            usedBatches--;
            usedBytes -= batch.bytes.readableBytes();
            batch.units = 0;
        }
    }

    @Override
    public void remove(Batch batch) {
        discount(batch);
        if (batch.previous != null) {
            batch.previous.next = batch.next;
        }
        if (batch.next != null) {
            batch.next.previous = batch.previous;
        } else {
            newest = batch.previous;
            brokers.busyLinks -= newest == null ? 1 : 0;
        }
        batch.previous = null;
        batch.next = null;
        batch.link = null;
        if (!waiters.isEmpty()) {
            flush.request();
        }
    }

    /** A shard's answer has come for a batch that was sent here. The first of each frame is a sample of the way. */
    void observe(Batch batch, boolean ordered, long nowNs) {
        if (residenceNs >= 0) {
            health.onPath(Math.max(0, nowNs - batch.sentNs - residenceNs), nowNs);
            if (ordered) {
                brokers.latency.onOutcome(nowNs - batch.sentNs, health.delayNs(nowNs), nowNs);
            }
        }
    }

    /** Comes after each report, whoever it was for. */
    void onReport(byte code, long nowNs) {
        residenceNs = -1;
        if (code == Outcomes.ORDERED || code == Outcomes.LOST || code == Outcomes.HELD || code == Outcomes.STALE) {
            health.onOutcome(nowNs);
        }
    }

    void close() {
        disconnect();
        alarm.cancel();
        state = State.IDLE;
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        int release = Objects.requireNonNull(connection).peerRelease();
        int reportBytes = body.readableBytes() - BrokerOutcomes.headerBytes(release);
        require(
                type == FrameType.OUTCOMES && reportBytes >= 0 && reportBytes % BrokerOutcomes.BYTES == 0,
                "bad outcomes");
        windowUnits = Math.max(1, BrokerOutcomes.windowUnits(body));
        unitBytes = Math.max(1, BrokerOutcomes.unitBytes(body));
        brokers.compare(BrokerOutcomes.brokersDigest(body));
        long nowNs = loop.nowNs();
        boolean wasUp = isUp();
        state = State.UP;
        reconnect.reset();
        quietSinceNs = nowNs;
        broker.onHeard(nowNs);
        if (BrokerOutcomes.hasLoad(release)) {
            onLoad(BrokerOutcomes.delayUs(body), BrokerOutcomes.residenceUs(body), BrokerOutcomes.weight(body), nowNs);
        } else {
            // All of its time counts as the way there and back.
            onLoad(0, reportBytes == 0 ? BrokerOutcomes.PONG : 0, 0, nowNs);
        }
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

    private void onLoad(int delayUs, int residenceUs, int newWeight, long nowNs) {
        health.onHeard(Math.max(0, delayUs) * 1000L);
        if (residenceUs == BrokerOutcomes.PONG && pingedNs != DeadlineTimer.NEVER) {
            health.onPath(nowNs - pingedNs, nowNs);
        }
        upload.onHeard(residenceUs == BrokerOutcomes.ARRIVING, nowNs);
        pingedNs = DeadlineTimer.NEVER;
        residenceNs = residenceUs * 1000L;
        weight = newWeight;
        brokers.underused = weight > 0;
    }

    private boolean hasRoom(int units) {
        return isUp() && usedUnits < units && Objects.requireNonNull(connection).isWritable();
    }

    private void serveWaiters() {
        while (hasRoom(windowUnits) && !waiters.isEmpty()) {
            Waiters.Waiter next = waiters.next();
            if (next != null) {
                next.onTurn();
            }
        }
    }

    private void connect(long nowNs) {
        Connection opened = loop.connect(endpoint, this);
        connection = opened;
        quietSinceNs = nowNs;
        pingedNs = DeadlineTimer.NEVER;
        opened.send(opened.frame(FrameType.BATCHES, 0));
        alarm.ringBy(nowNs + CONNECT_NS);
    }

    private void disconnect() {
        if (frame != null) {
            frame.release();
            frame = null;
        }
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private void goDown(Failure cause) {
        state = State.DOWN;
        pingedNs = DeadlineTimer.NEVER;
        health.onDown();
        brokers.onLinkDown(endpoint.address(), cause);
        while (newest != null) {
            Objects.requireNonNull(newest.owner).onLinkDown(newest);
        }
        waiters.wakeAll();
        stranded.wakeAll();
    }

    private void onAlarm() {
        long nowNs = loop.nowNs();
        long quietNs = nowNs - quietSinceNs;
        if (newest == null && nowNs - wantedNs >= (isUp() ? IDLE_NS : IDLE_NS / 6)) {
            close();
        } else if (connection == null) {
            connect(nowNs);
        } else if (isUp()) {
            watch(nowNs);
        } else if (quietNs >= 3 * CONNECT_NS) {
            onClose(silence());
        } else {
            if (state == State.CONNECTING && quietNs >= CONNECT_NS) {
                goDown(silence());
            }
            alarm.ringBy(nowNs + CONNECT_NS);
        }
    }

    private void watch(long nowNs) {
        long pingNs = brokers.latency.pingNs();
        long patienceNs = Math.max(brokers.latency.silenceNs(nowNs), upload.patienceNs());
        // A broker with thousands of connections is slow to come round to each. Pings and resends would slow it more.
        long sinceNs = Math.max(quietSinceNs, Math.min(broker.heardNs, quietSinceNs + CONNECT_NS));
        long quietNs = nowNs - sinceNs;
        noteSuspicion(nowNs);
        if (newest == null) {
            alarm.ringBy(wantedNs + IDLE_NS);
        } else if (quietNs >= patienceNs && pingedNs <= nowNs - pingNs) {
            broker.leftForSilence = true;
            goDown(silence());
            alarm.ringBy(nowNs + CONNECT_NS);
        } else if (quietNs >= pingNs) {
            if (pingedNs != DeadlineTimer.NEVER) {
                broker.probe(nowNs);
            }
            ping(nowNs);
            alarm.ringBy(nowNs + Math.max(pingNs / 2, Math.min(pingNs, patienceNs - quietNs)));
        } else {
            alarm.ringBy(sinceNs + pingNs);
        }
    }

    /** Its publishers are less patient with a suspect broker, so they must set their timers again. */
    private void noteSuspicion(long nowNs) {
        boolean suspect = health.isSuspect(nowNs);
        for (Batch batch = newest; suspect && !wasSuspect && batch != null; batch = batch.previous) {
            Objects.requireNonNull(batch.owner).wake();
        }
        wasSuspect = suspect;
    }

    private Failure silence() {
        return new Failure(Failure.Code.UNREACHABLE, "it does not answer");
    }

    private void ping(long nowNs) {
        pingedNs = Math.min(pingedNs, nowNs);
        health.onPing(nowNs);
        Connection open = Objects.requireNonNull(connection);
        open.send(open.frame(FrameType.BATCHES, 0));
    }

    private ByteBuf frame() {
        if (frame != null && frame.writerIndex() >= FRAME_BYTES - COPIED_BYTES - Submissions.QUESTION_BYTES) {
            sendFrame();
        }
        if (frame == null) {
            frame = Objects.requireNonNull(connection).frame(FrameType.BATCHES, Math.max(256, lastFrameBytes));
            flush.request();
        }
        return frame;
    }

    private void flush() {
        serveWaiters();
        sendFrame();
    }

    private void sendFrame() {
        if (frame != null) {
            lastFrameBytes = Math.min(frame.writerIndex(), FRAME_BYTES);
            Objects.requireNonNull(connection).send(frame);
            frame = null;
        }
    }
}
