package io.weft.core.membership;

import io.weft.core.membership.MemberMessages.ReportStall;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Follows up this node's work that has stalled at the leader or at a shard's owner. If a {@link LinkTrial} finds the link broken, it tells the leader,
 * through voters, since it may not reach the leader. It goes on trying and telling until the link carries full-sized frames again. So the report
 * outlasts both the work and the leader, and the root stores nothing.
 */
final class StallWitness {
    /** About so many members begin a trial in each failure timeout, however many have stalled. */
    private static final int CROWD = 32;

    /** What a node without a view assumes. */
    private static final int UNKNOWN_MEMBERS = 512;

    private static final int MOST_DOUBLINGS = 3;

    private final ClusterHandle cluster;
    private final Loop loop;
    private final Set<String> suspects = new HashSet<>();
    private long timeoutNs;
    private int acquittals;
    private long acquittedNs;

    StallWitness(ClusterHandle cluster, long timeoutNs, Routes routes) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.timeoutNs = timeoutNs;
        this.acquittedNs = loop.nowNs() - 2 * Times.RECENT_FAILURE_NS;
        routes.onRequest(LinkTrial.Echo.class, (echo, reply) -> LinkTrial.answer(cluster, echo, reply));
        routes.onRequest(ReportStall.class, (report, reply) -> {
            reply.send(new Done());
            Endpoint leader = cluster.rootLeader();
            if (leader != null) {
                send(leader, report);
            }
        });
    }

    void setTimeout(long newTimeoutNs) {
        timeoutNs = newTimeoutNs;
    }

    void suspect(String address) {
        if (address.isEmpty() || address.equals(cluster.self().address()) || !suspects.add(address)) {
            return;
        }
        loop.schedule(
                cluster.self().id() % turns() * timeoutNs,
                () -> LinkTrial.screen(loop, address, timeoutNs, passed -> {
                    if (passed || !isInCharge(address)) {
                        acquit(address, timeoutNs);
                    } else {
                        tryLink(address);
                    }
                }));
    }

    /** In an overload all work stalls, and the echoes must not add to it. So the suspect is left alone for a time that grows while acquittals recur. */
    private void acquit(String address, long firstRestNs) {
        acquittals =
                loop.nowNs() - acquittedNs < 2 * Times.RECENT_FAILURE_NS ? Math.min(acquittals + 1, MOST_DOUBLINGS) : 0;
        acquittedNs = loop.nowNs();
        loop.schedule(firstRestNs << acquittals, () -> suspects.remove(address));
    }

    /** The usual cause of a stall is a node that has failed, and by now its work has moved. */
    private boolean isInCharge(String address) {
        Member member = cluster.view().upAt(address);
        return address.equals(cluster.leader().address())
                || (member != null && cluster.view().shards().stream().anyMatch(shard -> shard.node() == member.id()));
    }

    private int turns() {
        int members = cluster.view().members().size();
        return 1 + (members == 0 ? UNKNOWN_MEMBERS : members) / CROWD;
    }

    private void tryLink(String suspect) {
        List<String> voters = cluster.leader().voters();
        String self = cluster.self().address();
        List<String> others = voters.stream()
                .filter(voter -> !voter.equals(self) && !voter.equals(suspect))
                .toList();
        int needed = Math.max(1, voters.size() / 2 + (voters.contains(self) ? 0 : 1));
        long beganNs = loop.nowNs();
        LinkTrial.run(loop, suspect, others, needed, timeoutNs, vouchers -> {
            if (vouchers.isEmpty()) {
                acquit(suspect, voters.size() * timeoutNs);
                return;
            }
            long pauseNs = 2L * turns() * timeoutNs;
            ReportStall report = new ReportStall(cluster.self().id(), suspect, 3 * (loop.nowNs() - beganNs + pauseNs));
            vouchers.forEach(voter -> send(new Endpoint(voter, Service.PEER), report));
            loop.schedule(pauseNs, () -> tryLink(suspect));
        });
    }

    private void send(Endpoint to, ReportStall report) {
        OneCall.send(loop, to, report, Times.CALL_NS, done -> {}, failure -> {});
    }
}
