package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.Letter;
import io.weft.core.consensus.Messages.Standing;
import io.weft.core.history.Origin;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which process may speak for each seat. A leader gives every process an identity of its own, but a cold start hands out the old
 * ones, and every cluster begins with the same. So letters name their process and their log's origin, and a voter heeds only those
 * of its own origin that come from the seat's holder.
 *
 * <p>Nothing is stored. A voter learns the holders from the answers in its own cold start, or from the leader that it joins, and
 * of later ones because each {@linkplain SeatTaking tells every witness} first.
 */
final class SeatHolders {
    static final int FIRST_RELEASE = 5;

    /** No process has this boot. It holds the seats that a cold start went on without. */
    private static final long NOBODY = 1;

    /** From now on only the process with this {@link Standing#boot} speaks for the seat. */
    @Tag(0x6C19D4A2)
    record Hold(Identity seat, long boot) implements Request<Held> {}

    record Held(boolean already) {}

    @Tag(0x2F83B65D)
    record AskHolders() implements Request<Holders> {}

    record Holders(List<Hold> holds) {}

    /** A node will not heed the process with this boot, which has to come back by the restart rule. */
    @Tag(0x71E5A93C)
    record Unheeded(int by, long boot, boolean wasAnswer) {}

    private final Map<Identity, Long> holders = new LinkedHashMap<>();

    /** Those that have come since the leader was asked, which may not have had them. */
    private Map<Identity, Long> recent = new LinkedHashMap<>();

    private long boot;
    private long origin;
    private boolean isRunning;
    private boolean needsLeaders;

    void serve(Routes routes) {
        routes.onRequest(Hold.class, (hold, reply) -> {
            recent.put(hold.seat, hold.boot);
            Long before = holders.put(hold.seat, hold.boot);
            reply.send(new Held(before != null && before == hold.boot));
        });
        routes.onRequest(
                AskHolders.class,
                (ask, reply) -> reply.send(new Holders(holders.entrySet().stream()
                        .map(holder -> new Hold(holder.getKey(), holder.getValue()))
                        .toList())));
    }

    long boot() {
        return boot;
    }

    /** This node begins to wait under a new boot. */
    void onRestart(long newBoot) {
        boot = newBoot;
        origin = 0;
        isRunning = false;
        needsLeaders = false;
        holders.clear();
        recent = new LinkedHashMap<>();
    }

    /** This node takes its seat on the strength of these answers. */
    void onColdStart(Identity own, Members members, Map<Integer, Standing> heard) {
        holders.put(own, boot);
        for (Identity seat : members.seats()) {
            Standing answer = heard.get(seat.node());
            holders.putIfAbsent(seat, answer == null ? NOBODY : answer.boot());
        }
    }

    /** This node runs a log. Call it again now and then, since a new log has no origin yet. */
    void onRunning(@Nullable Origin known) {
        isRunning = true;
        origin = origin == 0 && known != null ? known.log() : origin;
    }

    /** A learner is told of no cold start, and a voter that this one went on without may have reached the others. */
    void onNewLeader(boolean isVoter) {
        needsLeaders |= !isVoter || holders.containsValue(NOBODY);
    }

    /** Takes over what the replica's leader knows, if that is needed. Call it again now and then, since it may fail. */
    void askLeader(RaftContext context, Replica replica) {
        Identity leader = replica.instance().leader();
        if (!needsLeaders
                || leader == null
                || replica.instance().leads()
                || !context.links().runsRelease(leader.node(), FIRST_RELEASE)) {
            return;
        }
        Map<Identity, Long> sinceAsked = new LinkedHashMap<>();
        recent = sinceAsked;
        OneCall.send(
                context.loop(),
                new Endpoint(context.links().address(leader), Service.RAFT),
                new AskHolders(),
                RaftContext.TIMEOUT_TICKS * context.tickNs(),
                told -> {
                    if (recent == sinceAsked) {
                        told.holds.forEach(hold -> holders.put(hold.seat, hold.boot));
                        holders.putAll(sinceAsked);
                        needsLeaders = false;
                    }
                },
                failure -> {});
    }

    Letter sign(String address, Envelope envelope) {
        return new Letter(address, envelope, boot, origin);
    }

    /** Earlier releases sign nothing. A node that runs no log is only woken by letters. */
    boolean heeds(Letter letter) {
        if (!isRunning || letter.boot() == 0) {
            return true;
        }
        Long holder = holders.get(letter.envelope().from());
        return (holder == null || holder == letter.boot())
                && (origin == 0 || letter.origin() == 0 || origin == letter.origin());
    }
}
