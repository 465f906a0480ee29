package io.weft.core.summary;

import io.weft.core.cluster.Cluster;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.summary.TallyMessages.AskTally;
import io.weft.core.summary.TallyMessages.Tallied;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Asks every broker for its tally of a range, and adds them up. The sum is believed only if the checks show that it counts
 * each position once. Brokers hear of positions a little after the root gives them out, so it asks a few times.
 */
final class BrokerPoll {
    private static final long TIMEOUT_NS = 400_000_000;
    private static final long FIRST_PAUSE_NS = 2_000_000;
    /** The answers of hundreds of brokers at once would fill the link of the root's leader, and hold up its commits. */
    private static final int ASKED_AT_ONCE = 64;

    private final Cluster cluster;
    private final Sessions sessions;
    private final AskTally request;
    private final Consumer<Optional<Tally>> onDone;
    private final long deadlineNs;
    private long pauseNs = FIRST_PAUSE_NS;

    private BrokerPoll(Cluster cluster, Sessions sessions, AskTally request, Consumer<Optional<Tally>> onDone) {
        this.cluster = cluster;
        this.sessions = sessions;
        this.request = request;
        this.onDone = onDone;
        this.deadlineNs = cluster.loop().nowNs() + TIMEOUT_NS;
    }

    /** {@code onDone} gets nothing if the brokers do not know the whole range. */
    static void start(Cluster cluster, Sessions sessions, AskTally request, Consumer<Optional<Tally>> onDone) {
        new BrokerPoll(cluster, sessions, request, onDone).new Attempt().ask();
    }

    private final class Attempt {
        private final Tally sum = request.newTally();
        private long missing = Tally.check(request.from(), request.to());
        private final Queue<Member> unasked = new ArrayDeque<>();
        private int unanswered;

        void ask() {
            List<Member> brokers = cluster.view().members().values().stream()
                    .filter(member -> member.up() && member.has(Role.BROKER))
                    .toList();
            if (request.from() == request.to() || brokers.isEmpty()) {
                onDone.accept(missing == 0 ? Optional.of(sum) : Optional.empty());
                return;
            }
            unanswered = brokers.size();
            unasked.addAll(brokers);
            for (int i = 0; i < ASKED_AT_ONCE; i++) {
                askNext();
            }
        }

        private void askNext() {
            Member broker = unasked.poll();
            if (broker != null) {
                sessions.to(new Endpoint(broker.address(), Service.SUMMARY))
                        .call(request, TIMEOUT_NS, this::add, failure -> add(new Tallied(0, List.of())));
            }
        }

        private void add(Tallied tallied) {
            if (missing == 0) {
                return;
            }
            sum.add(tallied.tracks());
            missing -= tallied.check();
            if (missing == 0) {
                onDone.accept(Optional.of(sum));
            } else if (--unanswered == 0) {
                retry();
            } else {
                askNext();
            }
        }

        private void retry() {
            if (cluster.loop().nowNs() + pauseNs >= deadlineNs) {
                onDone.accept(Optional.empty());
            } else {
                cluster.loop().schedule(pauseNs, new Attempt()::ask);
                pauseNs *= 4;
            }
        }
    }
}
