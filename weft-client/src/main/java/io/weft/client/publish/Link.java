package io.weft.client.publish;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Receiver;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Reports;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.wire.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The way to one broker, for any number of publishers.
 *
 * <p>It owns the connection, the list of batches that await an answer on it, and the publishers that wait for room in its
 * window. It carries batches only while the broker is heard from. A broker answers every ping however busy its disks and
 * shards are, so a long wait for outcomes is not silence. After silence, the batches go back to their publishers and the
 * connection stays, since outcomes may still come.
 */
final class Link implements Receiver {
    private static final long MS = 1_000_000L;
    private static final long PING_NS = 40 * MS;
    private static final long STUCK_NS = 100 * MS;
    private static final long CONNECT_NS = 2_000 * MS;
    private static final long IDLE_NS = 60_000 * MS;
    /** How long a broker's passing silence is allowed for afterwards, and how long a lost one is tried unwanted. */
    private static final long MEMORY_NS = 10_000 * MS;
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

    /** What a loop's links to one broker know together. */
    static final class Broker {
        private long heardNs = Long.MIN_VALUE;
        private long probedNs = Long.MIN_VALUE;
        private boolean leftForSilence;
    }

    private final PublishLoop home;
    private final Broker broker;
    private final Loop loop;
    private final Links group;
    private final Endpoint endpoint;
    private final Alarm alarm;
    private final OncePerTurn flush;
    private final Waiters waiters = new Waiters();
    private final Lag lag = new Lag();
    private State state = State.IDLE;
    private @Nullable Connection connection;
    private @Nullable ByteBuf frame;
    private int lastFrameBytes;
    private @Nullable Batch newest;
    private int windowUnits;
    private int unitBytes = 1;
    private int usedUnits;
    private long wantedNs;
    private long quietSinceNs;
    /** When it last brought an outcome, or began to owe one. */
    private long progressNs;

    private boolean everHeard;
    private long allowanceNs;
    private long allowanceUntilNs = Long.MIN_VALUE;
    private long latencyNs;
    private long slowUntilNs = Long.MIN_VALUE;
    /** Whether a batch has had to be taken elsewhere since the last outcome. */
    private boolean failedLast;

    private boolean wasOvertaken;
    private boolean sampled;
    private int failures;

    Link(PublishLoop home, Links group, Endpoint endpoint) {
        this.home = home;
        this.broker = home.broker(endpoint.address());
        this.loop = home.loop();
        this.group = group;
        this.endpoint = endpoint;
        this.alarm = new Alarm(home.timers(), this::onAlarm);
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

    /** A broker that is cut off from the others answers pings, and orders nothing while they do. */
    boolean isSlow(long nowNs) {
        return nowNs < slowUntilNs || (usedUnits > 0 && group.progressNs() > progressNs + STUCK_NS);
    }

    /** Whether it brings no outcomes at all. That is worse than being slow, as all seem after a stall of the root. */
    boolean isStuck(long nowNs) {
        return (failedLast && nowNs < slowUntilNs) || owesLongBefore(nowNs);
    }

    /** Whether batches that were sent elsewhere well after this one's last outcome have had theirs. */
    boolean isOvertaken() {
        return owesLongBefore(group.answeredSentNs());
    }

    private boolean owesLongBefore(long timeNs) {
        return usedUnits > 0 && timeNs > progressNs + STUCK_NS && home.latency().isSlow(timeNs - progressNs);
    }

    /**
     * 0 if outcomes come in the usual time, and otherwise their microseconds, scaled up by what is on its way. Each call
     * forgets a little, so that a broker which is left out is tried again.
     */
    long weighLateness() {
        if (!home.latency().isLate(latencyNs)) {
            return 0;
        }
        latencyNs -= latencyNs / 32;
        return latencyNs / 1000 * (DOUBLING_UNITS + usedUnits) / DOUBLING_UNITS;
    }

    /** Whether a batch may go now, with nobody passed over. */
    boolean isFree() {
        return hasRoom() && waiters.isEmpty();
    }

    /** Whether so much is on its way, here or on the loop's other links, that the cost of each batch matters. */
    boolean isCrowded() {
        return usedUnits >= CROWDED_UNITS || home.busyLinks() >= CROWDED_UNITS;
    }

    Lag lag() {
        return lag;
    }

    Waiters waiters() {
        return waiters;
    }

    /** Sends a batch, or the request to give it up, and keeps it until it is answered. */
    void send(Pipeline pipeline, Batch batch, long nowNs) {
        int length = batch.givenUpFor == null ? batch.bytes.readableBytes() : 0;
        if (batch.givenUpFor != null) {
            question(Submissions.GIVE_UP, pipeline, batch);
        } else {
            ByteBuf out = frame();
            Submissions.writeBatchPrefix(out, pipeline.confirmed(), length, batch.crc);
            if (length <= COPIED_BYTES) {
                out.writeBytes(batch.bytes, 0, length);
            } else {
                frame = null;
                Objects.requireNonNull(connection).send(out, batch.bytes.retainedSlice());
            }
        }
        if (newest == null) {
            home.countBusyLink(1);
            quietSinceNs = nowNs;
            alarm.ringBy(nowNs + PING_NS);
        } else {
            newest.next = batch;
        }
        batch.previous = newest;
        newest = batch;
        batch.link = this;
        batch.pipeline = pipeline;
        batch.units = Reports.units(length, unitBytes);
        progressNs = usedUnits == 0 ? nowNs : progressNs;
        usedUnits += batch.units;
    }

    void question(byte kind, Pipeline pipeline, Batch batch) {
        Submissions.writeQuestion(frame(), kind, pipeline.confirmed(), pipeline.id(), batch.sequence, batch.messages);
    }

    /** Frees a batch's part of the window. */
    void discount(Batch batch) {
        usedUnits -= batch.units;
        batch.units = 0;
    }

    void remove(Batch batch) {
        discount(batch);
        if (batch.previous != null) {
            batch.previous.next = batch.next;
        }
        if (batch.next != null) {
            batch.next.previous = batch.previous;
        } else {
            newest = batch.previous;
            home.countBusyLink(newest == null ? -1 : 0);
        }
        batch.previous = null;
        batch.next = null;
        batch.link = null;
        if (!waiters.isEmpty()) {
            flush.request();
        }
    }

    /** Takes one sample from each frame. A broker that is much slower than the others is passed over for a while. */
    void observe(long sampleNs, long nowNs) {
        if (!sampled) {
            sampled = true;
            failedLast = false;
            progressNs = nowNs;
            group.onProgress(nowNs - sampleNs, nowNs);
            home.latency().add(sampleNs);
            lag.add(sampleNs);
            latencyNs += (sampleNs - latencyNs) / 4;
            if (home.latency().isSlow(Math.min(latencyNs, sampleNs))) {
                passOver(sampleNs, nowNs);
            }
        }
    }

    /** A batch that was sent here has not reached its shard. */
    void onUndelivered(long publisher, Batch batch, long nowNs) {
        failedLast = true;
        lag.onTakenAway(publisher, batch, nowNs);
        passOver(nowNs - batch.sentNs, nowNs);
    }

    /** Tries this broker again only after many times the wait that it caused. */
    private void passOver(long waitedNs, long nowNs) {
        slowUntilNs = nowNs + Math.min(8 * waitedNs, CONNECT_NS);
    }

    void close() {
        disconnect();
        alarm.cancel();
        state = State.IDLE;
    }

    @Override
    public void onFrame(FrameType type, ByteBuf body) {
        int reportBytes = body.readableBytes() - Reports.HEADER_BYTES;
        require(type == FrameType.OUTCOMES && reportBytes >= 0 && reportBytes % Reports.BYTES == 0, "bad outcomes");
        windowUnits = Math.max(1, Reports.windowUnits(body));
        unitBytes = Math.max(1, Reports.unitBytes(body));
        home.compareBrokers(Reports.brokersDigest(body));
        long nowNs = loop.nowNs();
        boolean wasUp = isUp();
        if (!wasUp) {
            comeUp(nowNs);
        }
        quietSinceNs = nowNs;
        broker.heardNs = nowNs;
        if (broker.leftForSilence) {
            broker.leftForSilence = false;
            home.latency().onFalseAlarm(nowNs);
        }
        sampled = false;
        int runBytes = Prefetcher.RUN * Reports.BYTES;
        for (int at = body.readerIndex() + Reports.HEADER_BYTES; at < body.writerIndex(); at += runBytes) {
            onReports(body, at, Math.min(at + runBytes, body.writerIndex()), nowNs);
        }
        if (!wasUp) {
            group.onLinkChange();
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
        long pauseNs = Math.min(25 * MS << Math.min(failures++, 8), CONNECT_NS);
        alarm.cancel();
        alarm.ringBy(loop.nowNs() + pauseNs + loop.random().nextLong(pauseNs));
    }

    private void onReports(ByteBuf body, int from, int to, long nowNs) {
        for (int at = from; at < to; at += Reports.BYTES) {
            home.prefetcher().add(home.pipeline(Reports.publisher(body, at)), Reports.sequence(body, at));
        }
        home.prefetcher().readForReports();
        for (int at = from; at < to; at += Reports.BYTES) {
            Pipeline pipeline = home.pipeline(Reports.publisher(body, at));
            byte code = Reports.code(body, at);
            if (code == Outcomes.ORDERED || code == Outcomes.STALE || code == Outcomes.HELD) {
                lag.onReport(Reports.publisher(body, at), Reports.sequence(body, at), nowNs);
            }
            if (pipeline != null && code != Outcomes.STALE) {
                pipeline.onReport(this, code, Reports.sequence(body, at), Reports.value(body, at), nowNs);
            }
        }
    }

    private boolean hasRoom() {
        return isUp()
                && usedUnits < windowUnits
                && Objects.requireNonNull(connection).isWritable();
    }

    private void serveWaiters() {
        while (hasRoom() && !waiters.isEmpty()) {
            Pipeline next = waiters.next();
            if (next != null) {
                next.onTurn(this);
            }
        }
    }

    private void connect(long nowNs) {
        connection = loop.connect(endpoint, this);
        everHeard = false;
        quietSinceNs = nowNs;
        ping();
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

    private void comeUp(long nowNs) {
        long waitedNs = nowNs - quietSinceNs;
        if (everHeard && waitedNs < CONNECT_NS) {
            allowanceNs = waitedNs;
            allowanceUntilNs = nowNs + MEMORY_NS;
        }
        everHeard = true;
        state = State.UP;
        failures = 0;
    }

    private void goDown(Failure cause) {
        state = State.DOWN;
        home.onLinkDown(endpoint.address(), cause);
        while (newest != null) {
            Objects.requireNonNull(newest.pipeline).onLinkDown(newest);
        }
        waiters.wakeAll();
        group.onLinkChange();
    }

    private void onAlarm() {
        long nowNs = loop.nowNs();
        long quietNs = nowNs - quietSinceNs;
        if (newest == null && nowNs - wantedNs >= (isUp() ? IDLE_NS : MEMORY_NS)) {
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
        long patienceNs = home.latency().silenceNs(nowNs) + (nowNs < allowanceUntilNs ? allowanceNs : 0);
        // A broker with thousands of connections is slow to come round to each. Pings and resends would slow it more.
        long sinceNs = Math.max(quietSinceNs, Math.min(broker.heardNs, quietSinceNs + CONNECT_NS));
        long quietNs = nowNs - sinceNs;
        noteOvertaking();
        if (newest == null) {
            alarm.ringBy(wantedNs + IDLE_NS);
        } else if (quietNs >= patienceNs) {
            ping();
            broker.leftForSilence = true;
            goDown(silence());
            alarm.ringBy(nowNs + CONNECT_NS);
        } else if (quietNs >= PING_NS) {
            ping();
            probe(nowNs);
            alarm.ringBy(Math.min(nowNs + PING_NS, sinceNs + patienceNs));
        } else {
            alarm.ringBy(sinceNs + PING_NS);
        }
    }

    /** Its publishers may have set their alarms by a latency that is over. */
    private void noteOvertaking() {
        boolean overtaken = isOvertaken();
        boolean isNews = overtaken && !wasOvertaken;
        wasOvertaken = overtaken;
        for (Batch batch = newest; isNews && batch != null; batch = batch.previous) {
            Objects.requireNonNull(batch.pipeline).wake();
        }
    }

    /** A ping waits behind the batches, so on a full link only another connection can show that the broker is there. */
    private void probe(long nowNs) {
        if (nowNs >= broker.probedNs + PING_NS / 2) {
            broker.probedNs = nowNs;
            Link probe = home.probes().to(endpoint.address()).want(nowNs);
            if (probe.isUp()) {
                probe.ping();
            }
        }
    }

    private Failure silence() {
        return new Failure(Failure.Code.UNREACHABLE, "it does not answer");
    }

    private void ping() {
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
