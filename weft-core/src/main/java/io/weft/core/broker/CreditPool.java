package io.weft.core.broker;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.quota.Throttle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Decides who may upload to a lane. A refusal would come after the bytes had crossed the link, and those of a crowd would leave
 * no room for the copies that drain the queue. So overload waits in the clients.
 *
 * <p>The pool's size is the {@link DelayLimit}. A batch draws on it from its call until it is synced, and is called whenever
 * anything is left, so it may have any size.
 *
 * <ul>
 *   <li>While nobody waits, every connection has credit <em>ahead</em>, which is overcommitted.
 *   <li>Otherwise a client says what it has waiting, and is <em>called</em> in the order of the {@link CallQueue}.
 *   <li>A frame that comes without a call, when there is no room, waits unread in the same queue. That is all the credit that
 *       clients of release 0.3 know.
 *   <li>A call that is not soon used is <em>overdue</em>, and no longer counts, so slow and dead clients hold nobody up.
 *   <li>A user with a quota pays for a batch when it is called, and is called only while its allowance lasts.
 * </ul>
 */
final class CreditPool {
    /** Credit ahead adds up to this many times what is free, for the connections that are busy. Frames on it are read up to as many pools. */
    private static final int OVERCOMMIT = 2;

    /**
     * What all idle connections may hold, in pools. A crowd that wakes uploads that at once, mostly to one broker, and until it is
     * through nothing else crosses the link.
     */
    private static final int IDLE_OVERCOMMIT = 4;

    /** However large the crowd is. Asking would take about as much of the link as a smaller batch does. */
    private static final int LEAST_AHEAD_BYTES = 4 << 10;

    /** Small batches are called for together, up to this part of the pool. */
    private static final int CALLS_IN_POOL = 32;

    /** Uploads that share a link all end late, so few large ones may be overdue: so many, or a ring's worth. */
    private static final int SLOW_UPLOADS = 4;

    private static final long OVERDUE_NS = 20 * BrokerLane.TICK_NS;
    private static final long STALLED_NS = OVERDUE_NS / 4;
    private static final long FORGOTTEN_NS = 10 * OVERDUE_NS;

    /** Idle connections may also hold what the lane has taken in about this long, so those of a steady crowd need not ask. */
    private static final long RECENT_NS = 4 * FORGOTTEN_NS;

    private static final double STRETCH = 1.5;
    private static final int SATURATED_TICKS = 40;

    private final Loop loop;
    private final Ring ring;
    private final BooleanSupplier disksFull;
    private final DelayLimit size;
    private final int idleUnits;
    private final int leastAheadUnits;
    private final Throttle quotas;
    private final CallQueue queue;
    /** Those whose turn has come for a large batch, while too many uploads are slow. */
    private final Set<Credit> large = new LinkedHashSet<>();

    private final List<Credit> trials = new ArrayList<>();
    private final List<Credit> owing = new ArrayList<>();
    private final OncePerTurn calls;
    private int awaitedUnits;
    private long overdueUnits;
    private int overdueLarge;

    /** What a client may be late by, for the queues of this node's own link. */
    private long slackNs;

    private long nextTrialNs = Long.MIN_VALUE;
    private double recentUnits;
    private long recentAtNs;
    private int peakUnits;
    private double narrowing = 1;
    /** For how many ticks in a row there has been no room to spare. */
    private int fullTicks;

    private long saturatedUntilNs = Long.MIN_VALUE;

    /** @param disksFull whether every batch is refused, which clients should hear at once */
    CreditPool(Loop loop, Ring ring, Throttle quotas, BooleanSupplier disksFull) {
        this.quotas = quotas;
        this.queue = new CallQueue(quotas, this::call);
        this.loop = loop;
        this.ring = ring;
        this.recentAtNs = loop.nowNs();
        this.disksFull = disksFull;
        this.size = new DelayLimit(ring.capacity(), ring.unitBytes());
        this.idleUnits = BrokerOutcomes.units(BrokerOutcomes.IDLE_CREDIT_BYTES, ring.unitBytes());
        this.leastAheadUnits = BrokerOutcomes.units(LEAST_AHEAD_BYTES, ring.unitBytes());
        this.calls = new OncePerTurn(loop, this::call);
    }

    double sizeBytes() {
        return size.units() * ring.unitBytes();
    }

    int waiting() {
        return queue.size() + large.size();
    }

    /** Whether clients have long been waiting. They would have gone elsewhere if there were room. */
    boolean isSaturated(long nowNs) {
        return nowNs < saturatedUntilNs;
    }

    boolean isAtRest() {
        return owing.isEmpty() && waiting() == 0 && queue.held() == 0 && !isSaturated(loop.nowNs());
    }

    Credit open(LaneClient client) {
        return new Credit(client, queue.onOpened(client.principal()));
    }

    void close(Credit credit) {
        large.remove(credit);
        await(credit, 0, 0, false);
        queue.onClosed(credit);
        onRoom();
    }

    /** What a connection may send from now on, which it is about to be told. */
    int offer(Credit credit) {
        int ahead = aheadUnits(credit);
        credit.ahead = Math.max(credit.ahead, ahead);
        credit.told = Math.max(credit.called, ahead);
        return credit.told;
    }

    /** Whether it should be told before its next outcome, which may be far off. */
    boolean runsLow(Credit credit) {
        return credit.isBusy && credit.told < aheadUnits(credit) / 2;
    }

    /** Whether it sends regardless of its quota, in frames that are small enough to be read at once. */
    boolean ignoresQuota(Credit credit) {
        return credit.beyondQuota > leastAheadUnits;
    }

    /** Whether a frame is read now. If not, its connection is woken in its turn. */
    boolean mayBegin(Credit credit, int units) {
        if (credit.begun > 0) {
            return true;
        }
        queue.checkQuota(credit.user);
        boolean passes = credit.unread == 0 && (hasRoomFor(credit, units) || overdraws(credit, units));
        if (passes) {
            await(credit, credit.called, units, false);
        } else {
            credit.unread = units;
            await(credit, 0, 0, false);
            requeue(credit);
        }
        return passes;
    }

    private boolean hasRoomFor(Credit credit, int units) {
        boolean promised = credit.called > 0 || credit.ahead >= units - 1;
        return (credit.called > 0 && !credit.overdue)
                || ((promised ? freeUnits(OVERCOMMIT) > 0 : isAmple() && !credit.user.isPaused())
                        && !isOneTooMany(credit, units));
    }

    /** A connection that waits may take one turn early, for a quiet publisher among its busy ones. */
    private boolean overdraws(Credit credit, int units) {
        if (credit.overdrawn || !credit.place.waits() || units > idleUnits || freeUnits(OVERCOMMIT) <= 0) {
            return false;
        }
        credit.overdrawn = true;
        queue.serve(credit, units);
        return true;
    }

    void onBatch(Credit credit, int bytes) {
        int units = BrokerOutcomes.units(bytes, ring.unitBytes());
        quotas.spend(credit.user.name, bytes);
        if (credit.user.isPaused() && credit.awaitedUnits() == 0 && credit.ahead == 0) {
            credit.beyondQuota += units;
        }
        if (credit.begun > idleUnits) {
            credit.uploadNs = loop.nowNs() - credit.begunNs;
        }
        credit.received += units;
        credit.lastBatch = units;
        credit.told = Math.max(0, credit.told - units);
        credit.ahead = Math.max(0, credit.ahead - units);
        credit.wanted = Math.max(0, credit.wanted - units);
        credit.progressNs = loop.nowNs();
        credit.isBusy = credit.lastBatchNs > credit.progressNs - OVERDUE_NS - slackNs;
        credit.isSteady = credit.lastBatchNs > credit.progressNs - RECENT_NS;
        credit.lastBatchNs = credit.progressNs;
        recentUnits += units;
        await(credit, Math.max(0, credit.called - units), 0, false);
        if (credit.neededUnits() == 0) {
            requeue(credit);
        }
    }

    /** A client has sent so much in all, and has so much more waiting. A call that its first batch does not fit goes back. */
    void onWant(Credit credit, int sent, int first, int all) {
        credit.received = sent;
        credit.wantedFirst = first;
        credit.wanted = all;
        int kept = credit.called < first ? 0 : Math.min(credit.called, all);
        credit.place.refund(credit.called - kept);
        await(credit, kept, 0, false);
        requeue(credit);
    }

    void onFrameEnd(Credit credit) {
        credit.heardNs = loop.nowNs();
        if (credit.begun > 0 || (credit.overdue && credit.called == 0)) {
            await(credit, credit.called, 0, false);
        }
        notePeak();
        requeue(credit);
    }

    void onStored(long delayNs, int batchUnits) {
        size.onStored(delayNs, batchUnits);
    }

    /**
     * Once clients wait everywhere, the pools decide who takes what. Equal ones would give a slow broker so many batches that its link
     * fills outwards, and has no use for its way in.
     */
    void setLinkSkew(double skew) {
        narrowing = skew > 1 && isSaturated(loop.nowNs()) ? skew * Math.sqrt(skew) : 1;
    }

    /** Some of the pool or of the ring may have come free. */
    void onRoom() {
        if (waiting() > 0) {
            calls.request();
        }
    }

    /**
     * @param delayNs what storing takes now
     * @param unqueuedNs the same, leaving out the queues of links
     */
    void onTick(long delayNs, long unqueuedNs, long nowNs) {
        size.steer(peakUnits, unqueuedNs, nowNs);
        recentUnits *= Math.exp((double) (recentAtNs - nowNs) / RECENT_NS);
        recentAtNs = nowNs;
        fullTicks = isAmple() && large.isEmpty() ? 0 : fullTicks + 1;
        if (fullTicks > SATURATED_TICKS) {
            saturatedUntilNs = nowNs + FORGOTTEN_NS;
        }
        peakUnits = 0;
        notePeak();
        slackNs = 4 * delayNs;
        if (delayNs > STALLED_NS + 2 * unqueuedNs) {
            // A stall of all lanes would otherwise leave the slowest with as long a backlog as the quickest.
            size.closeTo(recentUnits * STALLED_NS / RECENT_NS);
        }
        owing.removeIf(credit -> !goesOnOwing(credit, nowNs));
        onRoom();
    }

    /** If this node's own link is full then all uploads are slow, and so is storing. More calls would only slow them further. */
    private boolean goesOnOwing(Credit credit, long nowNs) {
        long lateNs = nowNs - credit.progressNs - slackNs;
        boolean uploading = credit.client.isUploading(nowNs);
        boolean isSmall = credit.awaitedUnits() <= idleUnits;
        if (credit.awaitedUnits() > 0 && lateNs > (uploading && isSmall ? FORGOTTEN_NS : OVERDUE_NS)) {
            boolean gone = lateNs > FORGOTTEN_NS && !uploading;
            await(credit, gone ? 0 : credit.called, gone ? 0 : credit.begun, true);
            requeue(credit);
        }
        credit.listed = credit.awaitedUnits() > 0;
        return credit.listed;
    }

    private void call() {
        while (freeUnits(1) > 0 || (queue.size() > 0 && queue.first().isQuiet() && freeUnits(1, 0) > 0)) {
            if (!large.isEmpty() && !areUploadsSlow()) {
                Credit credit = large.iterator().next();
                large.remove(credit);
                if (credit.user.isPaused()) {
                    requeue(credit);
                } else if (!isSilent(credit)) {
                    call(credit, credit.neededUnits());
                }
            } else if (queue.size() > 0) {
                callFirst();
            } else {
                break;
            }
        }
        notePeak();
    }

    private void callFirst() {
        Credit credit = queue.first();
        queue.checkQuota(credit.user);
        if (credit.user.isPaused() || isSilent(credit)) {
            return;
        }
        int units = credit.neededUnits();
        if (credit.unread == 0) {
            int most = Math.min(credit.wanted - credit.called, Math.min(freeUnits(1), poolUnits() / CALLS_IN_POOL));
            units *= Math.max(1, Math.min(most, allowedUnits(credit)) / units);
        }
        queue.serve(credit, units);
        if (isOneTooMany(credit, credit.neededUnits()) && !getsTrial(credit)) {
            large.add(credit);
        } else {
            call(credit, units);
        }
    }

    /** A client that waits says so twice a second. One that has stopped is passed over until it speaks, or a dead crowd would be called one by one. */
    private boolean isSilent(Credit credit) {
        boolean silent = credit.unread == 0 && loop.nowNs() - credit.heardNs > FORGOTTEN_NS + slackNs;
        if (silent) {
            await(credit, credit.called, credit.begun, true);
            requeue(credit);
        }
        return silent;
    }

    private void call(Credit credit, int units) {
        credit.beyondQuota = 0;
        if (credit.unread > 0) {
            credit.unread = 0;
            await(credit, 0, units, false);
            credit.client.resumeReading();
        } else {
            await(credit, credit.called + units, credit.begun, false);
            credit.overdrawn = false;
            credit.client.tellCredit();
            requeue(credit);
        }
    }

    private void requeue(Credit credit) {
        queue.setBacklog(credit, credit.neededUnits() == 0 ? 0 : Math.max(credit.unread, credit.wanted));
        if (credit.neededUnits() == 0) {
            queue.remove(credit);
            if (!large.isEmpty()) {
                large.remove(credit);
            }
        } else if (!large.contains(credit)) {
            queue.add(credit);
        }
        onRoom();
    }

    /** The one place that changes what the pool expects of a connection. */
    private void await(Credit credit, int called, int begun, boolean overdue) {
        if (credit.awaitedUnits() == 0 || (credit.overdue && !overdue)) {
            credit.progressNs = loop.nowNs();
        }
        if (credit.begun == 0 && begun > 0) {
            credit.begunNs = loop.nowNs();
        }
        quotas.reserve(credit.user.name, (long) (Math.max(called, begun) - credit.awaitedUnits()) * ring.unitBytes());
        queue.checkQuota(credit.user);
        count(credit, -1);
        credit.called = called;
        credit.begun = begun;
        credit.overdue = overdue;
        count(credit, 1);
        if (!credit.listed && credit.awaitedUnits() > 0) {
            credit.listed = true;
            owing.add(credit);
        }
    }

    private void count(Credit credit, int sign) {
        int units = credit.awaitedUnits();
        if (!credit.overdue) {
            awaitedUnits += sign * units;
        } else if (units > idleUnits) {
            overdueUnits += sign * units;
            overdueLarge += sign;
        }
    }

    /** A connection has no more ahead than it is likely to use, so what an idle crowd holds is small. */
    private int aheadUnits(Credit credit) {
        if (!isAmple() || credit.unread > 0 || credit.user.isPaused()) {
            return 0;
        }
        int share = Math.max(1, OVERCOMMIT * freeUnits(1) / Math.max(OVERCOMMIT, ring.writers() + 1));
        double ofAll = Math.max(IDLE_OVERCOMMIT * poolUnits(), loop.nowNs() - recentAtNs < RECENT_NS ? recentUnits : 0);
        int ofCrowd = (int) Math.max(leastAheadUnits, ofAll / Math.max(1, queue.connections()));
        // Most connections may send elsewhere. The last batches of those that send here add up to no more than the
        // recent ones.
        int ofSteady = credit.isSteady ? Math.min(credit.lastBatch, idleUnits) : 0;
        int whenIdle = Math.min(idleUnits + 2 * credit.lastBatch, Math.max(ofCrowd, ofSteady));
        return Math.min(Math.min(share, allowedUnits(credit)), whenIdle + 2 * credit.client.unansweredUnits());
    }

    /** A connection's part of what its user's quota has to spare. */
    private int allowedUnits(Credit credit) {
        long bytes = quotas.spareBytes(credit.user.name);
        return bytes >= Integer.MAX_VALUE
                ? Integer.MAX_VALUE
                : (int) Math.max(0, bytes) / ring.unitBytes() / Math.max(1, credit.user.connections());
    }

    private boolean isAmple() {
        return queue.size() == 0 && freeUnits(1) > 0;
    }

    /** One that is much smaller than the slow uploads does not wait for them, nor one whose last was quick. */
    private boolean isOneTooMany(Credit credit, int units) {
        boolean isQuick = credit.uploadNs >= 0 && credit.uploadNs <= FORGOTTEN_NS;
        return units > idleUnits && !isQuick && areUploadsSlow() && units > overdueUnits / overdueLarge / SLOW_UPLOADS;
    }

    /** Only an upload shows that a connection is quick. So now and then a new one passes the slow crowd, if few such are under way. */
    private boolean getsTrial(Credit credit) {
        if (credit.uploadNs >= 0 || loop.nowNs() < nextTrialNs) {
            return false;
        }
        nextTrialNs = loop.nowNs() + FORGOTTEN_NS;
        trials.removeIf(tried -> tried.awaitedUnits() == 0);
        return trials.size() < SLOW_UPLOADS && trials.add(credit);
    }

    private boolean areUploadsSlow() {
        return overdueLarge >= SLOW_UPLOADS && overdueUnits >= ring.capacity();
    }

    /** The last quarter of the ring is for quiet connections, and for what is on its way already. */
    private int freeUnits(int pools) {
        return freeUnits(pools, pools > 1 ? 0 : ring.capacity() / 4);
    }

    private int freeUnits(int pools, int reservedUnits) {
        int room = Math.min(pools * poolUnits() - ring.writingUnits(), ring.freeUnits() - reservedUnits);
        return (disksFull.getAsBoolean() ? poolUnits() : room) - awaitedUnits;
    }

    /** It stretches for a short backlog, which would otherwise spill to slower brokers. Nothing would clear a long one, so there the queue is kept short. */
    private int poolUnits() {
        return (int) (size.units() / narrowing * (queue.backlogUnits() < OVERCOMMIT * size.units() ? STRETCH : 1));
    }

    private void notePeak() {
        peakUnits = Math.max(peakUnits, ring.writingUnits() + awaitedUnits);
    }
}
