package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Vacate;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The seats of the {@link EndedVoters} that this node's cold start went on without, until a leader has vacated them. */
final class EndedSeats {
    private final RaftContext context;
    private final List<Identity> seats = new ArrayList<>();

    EndedSeats(RaftContext context) {
        this.context = context;
    }

    void add(List<Identity> ended) {
        seats.addAll(ended);
    }

    /** Asks the replica's leader, if there is one. Call it again now and then, since that one may fail first. */
    void askToVacate(@Nullable Replica replica) {
        Identity leader = replica == null ? null : replica.instance().leader();
        if (replica == null || leader == null) {
            return;
        }
        seats.retainAll(replica.instance().members().seats());
        seats.remove(leader);
        if (!seats.isEmpty()) {
            OneCall.send(
                    context.loop(),
                    new Endpoint(context.links().address(leader), Service.RAFT),
                    new Vacate(List.copyOf(seats)),
                    RaftContext.TIMEOUT_TICKS * context.tickNs(),
                    done -> {},
                    failure -> {});
        }
    }
}
