package io.weft.core.consensus;

import static io.weft.core.consensus.RaftContext.TIMEOUT_TICKS;

import io.weft.core.consensus.Messages.Beat;
import io.weft.core.consensus.Messages.Body;
import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.TakeOver;
import io.weft.core.context.ProgressJudge;
import io.weft.core.context.ProgressJudge.Progress;
import io.weft.protocol.net.OncePerTurn;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leading: the callers that wait for entries and barriers, the beats, and handing over.
 *
 * <p>A barrier passes once a majority has echoed a beat that was sent after it was asked for. The library's own queries
 * are not used: they join a round that began earlier, so a deposed leader can answer one.
 */
final class Leader {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
    private static final long LONGEST_SEAT_STEP_NS = 250_000_000;
    private static final int OVERDUE_TICKS = TIMEOUT_TICKS / 2 + 1;
    private static final int LOST_TICKS = 2 * TIMEOUT_TICKS;
    private static final int HAND_OVER_TICKS = 4 * TIMEOUT_TICKS;

    /** Further barriers fail while this many wait. */
    private static final int MAX_BARRIERS = 65_536;

    private record Waiter(long mark, Consumer<Boolean> onDone) {}

    private record Heard(long tick, long round) {}

    private final RaftContext context;
    private final RaftInstance instance;
    private final Runnable onChange;
    private final Runnable onStranded;
    private final Seats seats;
    private final EagerFollowers eagerFollowers;
    private final ProgressJudge<Identity> commits = new ProgressJudge<>();
    private final OncePerTurn broadcast;
    private final OncePerTurn confirm;
    private final ArrayDeque<Waiter> entries = new ArrayDeque<>();
    private final ArrayDeque<Waiter> barriers = new ArrayDeque<>();
    private final ArrayDeque<Waiter> settling = new ArrayDeque<>();
    private final Map<Identity, Heard> heard = new HashMap<>();

    /** By node: when a follower last showed that something which it was sent has not arrived. */
    private final Map<Integer, Long> lostAtTick = new HashMap<>();

    /** By node: when a follower last asked for votes, and so showed that it runs and gets no beats. */
    private final Map<Integer, Long> askedAtTick = new HashMap<>();

    /** The rounds of the ticks' beats that no majority has echoed yet, and the fewest that there were just after an echo. */
    private final ArrayDeque<Long> unconfirmed = new ArrayDeque<>();

    /** The log's end when this leader began, or began again after a hand-over that failed. Nothing is added until it has committed. */
    private long readyIndex;

    private int leastLagTicks = LOST_TICKS;
    private IntPredicate heirs = node -> true;
    private long ticks;
    private long announcedIndex;

    /** The log's end at the last tick. A follower may get an entry only then, however long a tick is. */
    private long sentIndex;

    private long syncedIndex;
    private boolean syncing;
    private long round;
    private long confirmedRound;
    private int handOverTicksLeft;
    private @Nullable Identity firstAsked;

    /**
     * A majority's echoes are overdue, so this leader says nothing until they have come. If it is deaf or its link is choked, its
     * followers can then elect another. If they were only stalled, they find its last beats waiting, and their echoes end this.
     */
    private boolean quiet;

    private boolean ended;

    Leader(RaftContext context, RaftInstance instance, Runnable onChange, Runnable onStranded) {
        this.onStranded = onStranded;
        this.context = context;
        this.instance = instance;
        this.onChange = onChange;
        this.seats = new Seats(instance, this);
        this.eagerFollowers = new EagerFollowers(context, instance);
        this.readyIndex = instance.lastIndex();
        this.broadcast = new OncePerTurn(context.loop(), instance::broadcast);
        this.confirm = new OncePerTurn(context.loop(), this::beat);
    }

    /** Whether all that it began with has committed, and the lead is not being handed over. */
    boolean isReady() {
        return instance.leads() && instance.commitIndex() >= readyIndex && handOverTicksLeft == 0;
    }

    Seats seats() {
        return seats;
    }

    boolean replicate(byte[] entry, Consumer<Boolean> onDone) {
        long index = isReady() ? instance.append(entry) : 0;
        if (index != 0) {
            entries.add(new Waiter(index, onDone));
            eagerFollowers.onAppend();
            broadcast.request();
        }
        return index != 0;
    }

    boolean isDue(Identity follower) {
        return !quiet && (handOverTicksLeft > 0 || eagerFollowers.includes(follower));
    }

    void onApply(long index) {
        eagerFollowers.onCommit(index);
        Waiter first = entries.peek();
        if (first != null && first.mark == index) {
            entries.remove().onDone.accept(true);
        }
    }

    boolean barrier(Consumer<Boolean> onDone) {
        if (!isReady() || barriers.size() >= MAX_BARRIERS) {
            return false;
        }
        barriers.add(new Waiter(round + 1, onDone));
        if (confirmedRound == round) {
            confirm.request();
        }
        return true;
    }

    /** The same, but it begins only once the whole log so far has committed, which each tick looks for. */
    boolean settle(Consumer<Boolean> onDone) {
        if (!isReady() || settling.size() >= MAX_BARRIERS) {
            return false;
        }
        settling.add(new Waiter(instance.lastIndex(), onDone));
        passSettled();
        return true;
    }

    private void passSettled() {
        while (!settling.isEmpty() && settling.element().mark <= instance.commitIndex()) {
            Consumer<Boolean> onDone = settling.remove().onDone;
            if (!barrier(onDone)) {
                onDone.accept(false);
            }
        }
    }

    void beat() {
        if (ended || quiet) {
            return;
        }
        round++;
        for (Identity peer : seats.audience()) {
            if (!peer.equals(instance.self())) {
                send(peer, new Beat(round));
            }
        }
        passBarriers();
    }

    void onEcho(Identity from, long echoed) {
        Heard before = heard.get(from);
        if (before != null && echoed > before.round + 1) {
            lostAtTick.put(from.node(), ticks);
        }
        heard.put(from, new Heard(ticks, Math.max(echoed, before == null ? 0 : before.round)));
        passBarriers();
    }

    void onMismatch(Identity from) {
        lostAtTick.put(from.node(), ticks);
    }

    void onAskVote(Identity from) {
        lostAtTick.put(from.node(), ticks);
        askedAtTick.put(from.node(), ticks);
    }

    private void passBarriers() {
        List<Identity> voters = instance.members().seats();
        long[] rounds = voters.stream().mapToLong(this::echoedRound).sorted().toArray();
        confirmedRound = Math.max(confirmedRound, rounds[rounds.length / 2]);
        if (unconfirmed.removeIf(sent -> sent <= confirmedRound)) {
            leastLagTicks = Math.min(leastLagTicks, unconfirmed.size());
            quiet &= !unconfirmed.isEmpty();
        }
        while (!barriers.isEmpty() && barriers.element().mark <= confirmedRound) {
            barriers.remove().onDone.accept(true);
        }
        if (!barriers.isEmpty() && confirmedRound == round) {
            confirm.request();
        }
    }

    private long echoedRound(Identity voter) {
        Heard last = heard.get(voter);
        return voter.equals(instance.self()) ? round : last == null ? 0 : last.round;
    }

    /** For how many ticks a member has not echoed, counting from when this leader first knew of it. */
    long silentTicks(Identity member) {
        if (member.equals(instance.self())) {
            return 0;
        }
        return member.isVacant()
                ? Long.MAX_VALUE
                : ticks - heard.computeIfAbsent(member, m -> new Heard(ticks, 0)).tick;
    }

    boolean isLive(Identity member) {
        return echoedRound(member) > 0 && silentTicks(member) < TIMEOUT_TICKS / 2;
    }

    boolean isLiveOn(int node) {
        return instance.members().seats().stream().anyMatch(seat -> seat.node() == node && isLive(seat));
    }

    /** Whether a member on this node still answers from another address, so that a second process claims to be it. */
    boolean isLiveElsewhere(int node, String address) {
        return instance.members().all().stream()
                .anyMatch(member -> member.node() == node
                        && isLive(member)
                        && !context.links().address(member).equals(address));
    }

    /** Whether the committed members leave this identity out. */
    boolean hasRemoved(Identity identity) {
        return isReady()
                && !instance.isChangingMembers()
                && !instance.members().all().contains(identity);
    }

    void tick() {
        ticks++;
        sentIndex = instance.lastIndex();
        int starvedTicks = context.timeout().starvedTicks();
        Members members = instance.members();
        if (members.seats().stream()
                        .filter(v -> silentTicks(v) < LOST_TICKS + starvedTicks)
                        .count()
                < members.majority()) {
            instance.stepDown(instance.term());
            return;
        }
        if (isStranded(starvedTicks)) {
            LOG.warn(
                    "This node gives up the lead, because its entries do not reach the other voters. Check its links and their MTU");
            onStranded.run();
            return;
        }
        quiet |= unconfirmed.size() - leastLagTicks >= OVERDUE_TICKS + starvedTicks;
        if (quiet) {
            return;
        }
        heard.keySet().retainAll(members.all());
        passSettled();
        unconfirmed.add(round + 1);
        beat();
        if (ticks % TIMEOUT_TICKS == 0 || announcedIndex < instance.lastIndex()) {
            announcedIndex = instance.commitIndex();
            instance.announce();
        }
        if (handOverTicksLeft == 0) {
            stepSeats(context.tickNs());
        } else if (--handOverTicksLeft > 0) {
            nudgeSuccessor();
        } else {
            readyIndex = instance.lastIndex();
            onChange.run();
        }
    }

    /**
     * Whether its entries do not get to a majority although its beats do, as when its links lose large packets, and the others can elect one of
     * themselves. It cannot hand over then. A follower that only waits for its disk misses no beat and refuses no entry.
     * One whose beats are all stuck behind an entry sends no echo, but asks for votes.
     */
    private boolean isStranded(int starvedTicks) {
        long committed = instance.commitIndex();
        // This outlasts the replacement of a silent connection.
        int recentTicks = 3 * (TIMEOUT_TICKS + starvedTicks);
        if (commits.check(instance.self(), Progress.moving(committed, instance.lastIndex() > committed)) + 1
                < 2 * recentTicks) {
            return false;
        }
        List<Identity> followers = instance.members().seats().stream()
                .filter(voter -> !voter.equals(instance.self()) && !voter.isVacant())
                .filter(voter -> silentTicks(voter) < recentTicks
                        || askedAtTick.getOrDefault(voter.node(), 0L) > ticks - recentTicks)
                .toList();
        long supplied = followers.stream()
                .filter(follower -> lostAtTick.getOrDefault(follower.node(), 0L) <= ticks - recentTicks)
                .count();
        int majority = instance.members().majority();
        return followers.size() >= majority && 1 + supplied < majority;
    }

    Map<Integer, Progress> storedEntries() {
        if (!syncing) {
            syncing = true;
            long index = instance.lastIndex();
            context.store().whenSynced(() -> {
                syncing = false;
                syncedIndex = index;
            });
        }
        Map<Integer, Progress> stored = new TreeMap<>();
        for (Identity seat : instance.members().seats()) {
            long index = seat.equals(instance.self()) ? syncedIndex : instance.matchIndex(seat);
            stored.putIfAbsent(seat.node(), new Progress(index, sentIndex));
        }
        return stored;
    }

    /** A long election timeout makes ticks rare, which is no reason to seat a voter slowly. */
    private void stepSeats(long untilTickNs) {
        if (!ended && !quiet && handOverTicksLeft == 0) {
            seats.step();
            if (untilTickNs > LONGEST_SEAT_STEP_NS) {
                context.loop().schedule(LONGEST_SEAT_STEP_NS, () -> stepSeats(untilTickNs - LONGEST_SEAT_STEP_NS));
            }
        }
    }

    /**
     * Stops taking entries, and asks a voter to take over. It does so only if it has them all, which it usually has by the time
     * the request arrives. False if there is none.
     */
    boolean handOver(IntPredicate eligible) {
        Identity successor = successor(eligible);
        if (successor != null && handOverTicksLeft == 0) {
            heirs = eligible;
            handOverTicksLeft = HAND_OVER_TICKS;
            context.loop().execute(onChange);
            instance.announce();
            firstAsked = successor;
            askToTakeOver(successor);
        }
        return successor != null;
    }

    /** It is asked again as soon as it is known to have the whole log. If that fails, each tick asks the best follower. */
    void onAppended() {
        if (firstAsked != null && handOverTicksLeft > 0 && hasWholeLog(firstAsked)) {
            askToTakeOver(firstAsked);
            firstAsked = null;
        }
    }

    private void nudgeSuccessor() {
        Identity successor = successor(heirs);
        if (successor != null && hasWholeLog(successor)) {
            askToTakeOver(successor);
        }
    }

    private boolean hasWholeLog(Identity follower) {
        return instance.matchIndex(follower) == instance.lastIndex();
    }

    private void askToTakeOver(Identity successor) {
        send(successor, new TakeOver(instance.term(), instance.lastIndex()));
    }

    private @Nullable Identity successor(IntPredicate eligible) {
        return instance.members().seats().stream()
                .filter(voter ->
                        !voter.equals(instance.self()) && (quiet || isLive(voter)) && eligible.test(voter.node()))
                .max(Comparator.comparingLong(instance::matchIndex))
                .orElse(null);
    }

    private void send(Identity to, Body body) {
        context.links().send(new Envelope(instance.self(), to, instance.term(), body));
    }

    /** Callers hear of it in a later task, after those who listen for a change of leader. */
    void end() {
        ended = true;
        entries.addAll(barriers);
        entries.addAll(settling);
        barriers.clear();
        settling.clear();
        context.loop().execute(() -> entries.forEach(waiter -> waiter.onDone.accept(false)));
    }
}
